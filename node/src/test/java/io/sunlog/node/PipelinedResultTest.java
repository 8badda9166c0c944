package io.sunlog.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.model.support.Limits;
import io.sunlog.statemachine.Snapshot;
import io.sunlog.statemachine.StateMachine;
import io.sunlog.statemachine.StateMachineFactory;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Entries whose results need several records of the change feed. */
final class PipelinedResultTest {
  private static final int COMMAND_COUNT = 40;
  private static final int RESULT_BYTES = 1 << 20;

  /** Returns a large result that starts with the command's index. */
  private static final class IndexMachine implements StateMachine, StateMachineFactory {
    @Override
    public byte[] apply(long index, long logTimeMillis, byte[] command) {
      return ByteBuffer.allocate(RESULT_BYTES).putLong(index).array();
    }

    @Override
    public byte[] executeQuery(byte[] query) {
      return query;
    }

    @Override
    public Snapshot captureSnapshot() {
      return _ -> {};
    }

    @Override
    public StateMachine createEmpty() {
      return this;
    }

    @Override
    public StateMachine restoreSnapshot(DataInputStream input) {
      return this;
    }
  }

  @Test
  void callerAndFeedGetEveryResultAlsoAfterARestart(@TempDir Path directory) throws IOException {
    try (InProcessCluster cluster = new InProcessCluster(directory, 1, Limits.DEFAULT)) {
      SunlogNode node = cluster.startNode(0, new IndexMachine());
      cluster.waitUntilReady();
      AsyncNodeSession session = new AsyncNodeSession(node, Duration.ofSeconds(60));

      // The commands wait for the session's id, and so form one batch.
      List<CompletableFuture<Long>> futures =
          Stream.generate(
                  () ->
                      session.submitCommand(new byte[1]).thenApply(PipelinedResultTest::readIndex))
              .limit(COMMAND_COUNT)
              .toList();
      List<Long> indexes = futures.stream().map(CompletableFuture::join).sorted().toList();

      assertThat(readResultIndexes(cluster, indexes.getLast())).isEqualTo(indexes);
      cluster.stopNode(0);
      cluster.startNode(0, new IndexMachine());
      assertThat(readResultIndexes(cluster, indexes.getLast())).isEqualTo(indexes);
    }
  }

  private static List<Long> readResultIndexes(InProcessCluster cluster, long lastIndex)
      throws IOException {
    SunlogNode node = cluster.getNode(0);
    cluster.waitUntil(() -> node.getLastFeedIndex() >= lastIndex);
    List<Long> indexes = new ArrayList<>();
    for (long nextIndex = 1; nextIndex <= lastIndex; ) {
      CommandPage page = node.readCommands(nextIndex, 1000);
      for (CommandPage.ExecutedCommand command : page.commands()) {
        assertThat(readIndex(command.result())).isEqualTo(command.index());
        indexes.add(command.index());
      }
      nextIndex = page.nextIndex();
    }
    return indexes;
  }

  private static long readIndex(byte[] result) {
    assertThat(result.length).isEqualTo(RESULT_BYTES);
    return ByteBuffer.wrap(result).getLong();
  }
}
