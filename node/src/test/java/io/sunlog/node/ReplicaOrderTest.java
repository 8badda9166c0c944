package io.sunlog.node;

import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatNoException;

import io.sunlog.node.transport.LoopbackAddresses;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** HANG-811. */
class ReplicaOrderTest {
  @TempDir Path directory;

  @Test
  void refusesReorderedPeersAndStartsInTheStoredOrder() throws IOException {
    formCluster();

    assertThatIOException()
        .isThrownBy(() -> startAndStopNode("replica-0", "replica-2", "replica-1"))
        .withMessageContaining("in the order [replica-0, replica-1, replica-2], but");

    assertThatNoException()
        .isThrownBy(() -> startAndStopNode("replica-0", "replica-1", "replica-2"));
  }

  @Test
  void storesTheIndexOfARenamedPeer() throws IOException {
    formCluster();
    startAndStopNode("replica-0", "renamed", "replica-2");

    assertThatIOException()
        .isThrownBy(() -> startAndStopNode("replica-0", "other", "renamed"))
        .withMessageContaining("in the order [replica-0, renamed, replica-2]");
  }

  /** OTHER-881. */
  @Test
  void directoryWithoutEntriesAcceptsACorrectedOrder() throws IOException {
    startAndStopNode("replica-0", "replica-2", "replica-1");

    assertThatNoException().isThrownBy(this::formCluster);
  }

  private void formCluster() throws IOException {
    try (var cluster = new InProcessCluster(directory, 3, InProcessCluster.BACKGROUND_LIMITS)) {
      cluster.startAllNodes();
      cluster.addToCounter(0, 1);
    }
  }

  private void startAndStopNode(String... replicaIds) throws IOException {
    List<InetSocketAddress> addresses = LoopbackAddresses.findUnusedAddresses(replicaIds.length);
    NodeBuilder builder = new NodeBuilder("test", "replica-0", directory.resolve("replica-0"));
    for (int index = 0; index < replicaIds.length; index++) {
      InetSocketAddress address = addresses.get(index);
      builder.addReplica(replicaIds[index], "region", address.getHostString(), address.getPort());
    }
    SunlogNode.start(builder.buildConfiguration(), CounterMachine.FACTORY).close();
  }
}
