package io.sunlog.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.model.request.Outcome;
import io.sunlog.core.model.request.Request;
import io.sunlog.core.model.support.Limits;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class OrderlyStopTest {
  @Test
  void recoveryKeepsTheWritesThatItsOnlySurvivorAcknowledgedBeforeItsStop(@TempDir Path directory)
      throws IOException {
    try (InProcessCluster cluster = new InProcessCluster(directory, 3, Limits.DEFAULT)) {
      cluster.startAllNodes();
      int survivor = cluster.waitForLeader();
      cluster.addToCounter(survivor, 7);
      cluster.stopNode(survivor);
      for (int replica = 0; replica < 3; replica++) {
        if (replica != survivor) {
          cluster.stopNode(replica);
          Files.move(directory.resolve("replica-" + replica), directory.resolve("lost-" + replica));
        }
      }
      for (int replica = 0; replica < 3; replica++) {
        cluster.startNode(replica);
      }

      SunlogNode node = cluster.getNode(survivor);
      cluster.waitUntil(
          () ->
              node.getStatus().ready()
                  || InProcessCluster.submitRequest(node, new Request.Recover(true)).join()
                      instanceof Outcome.Completed);

      assertThat(cluster.readCounter(survivor)).isEqualTo(7);
    }
  }
}
