package io.sunlog.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.model.request.Request;
import io.sunlog.core.model.support.Limits;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class ConcurrentCloseTest {
  private static final int REQUEST_COUNT = 40_000;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void answersEachRequestOnceWhenSubmissionsRaceWithClose(
      boolean usesExecutionThread, @TempDir Path directory) throws IOException {
    AtomicIntegerArray outcomeCounts = new AtomicIntegerArray(REQUEST_COUNT);
    Limits limits = usesExecutionThread ? InProcessCluster.BACKGROUND_LIMITS : Limits.DEFAULT;
    try (InProcessCluster cluster = new InProcessCluster(directory, 1, limits);
        ExecutorService executor = Executors.newFixedThreadPool(4)) {
      cluster.startAllNodes();
      SunlogNode node = cluster.getNode(0);
      for (int count = 0; count < REQUEST_COUNT; count++) {
        int index = count;
        executor.execute(
            () ->
                node.submit(new Request.ReadBarrier(), _ -> outcomeCounts.incrementAndGet(index)));
        if (count == REQUEST_COUNT / 2) {
          executor.execute(node::close);
        }
      }
    }

    assertThat(IntStream.range(0, REQUEST_COUNT).map(outcomeCounts::get).distinct())
        .containsOnly(1);
  }
}
