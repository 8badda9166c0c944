package io.sunlog.node;

import static java.util.concurrent.TimeUnit.DAYS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sunlog.core.model.support.Limits;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TerminationFutureTest {
  @TempDir Path directory;

  @Test
  void callerCannotCompleteTheFutureOfAnotherCaller() throws IOException {
    try (InProcessCluster cluster = new InProcessCluster(directory, 1, Limits.DEFAULT)) {
      cluster.startAllNodes();
      SunlogNode node = cluster.getNode(0);
      CompletableFuture<Void> earlierFuture = node.getTerminationFuture();
      CompletableFuture<Void> timedFuture = node.getTerminationFuture().orTimeout(1, DAYS);

      assertThatThrownBy(node.getTerminationFuture().orTimeout(1, MILLISECONDS)::join)
          .hasCauseInstanceOf(TimeoutException.class);
      node.getTerminationFuture().completeOnTimeout(null, 1, MILLISECONDS).join();
      node.getTerminationFuture().cancel(false);
      node.getTerminationFuture().complete(null);
      node.getTerminationFuture().completeExceptionally(new IllegalStateException());
      node.getTerminationFuture().completeAsync(() -> null).join();
      node.getTerminationFuture().obtrudeValue(null);
      node.getTerminationFuture().obtrudeException(new IllegalStateException());

      assertThat(earlierFuture).isNotDone();
      assertThat(timedFuture).isNotDone();
      node.close();
      assertThat(earlierFuture).isCompleted();
      assertThat(timedFuture).isCompleted();
      assertThat(node.getTerminationFuture().orTimeout(1, DAYS)).isCompleted();
    }
  }
}
