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
    startAndStopNode("a", "b", "c");

    assertThatIOException()
        .isThrownBy(() -> startAndStopNode("a", "c", "b"))
        .withMessageContaining("in the order [a, b, c], but the configuration has [a, c, b]");

    assertThatNoException().isThrownBy(() -> startAndStopNode("a", "b", "c"));
  }

  @Test
  void storesTheIndexOfARenamedPeer() throws IOException {
    startAndStopNode("a", "b", "c");
    startAndStopNode("a", "d", "c");

    assertThatIOException()
        .isThrownBy(() -> startAndStopNode("a", "e", "d"))
        .withMessageContaining("in the order [a, d, c]");
  }

  private void startAndStopNode(String... replicaIds) throws IOException {
    List<InetSocketAddress> addresses = LoopbackAddresses.findUnusedAddresses(replicaIds.length);
    NodeBuilder builder = new NodeBuilder("test", "a", directory);
    for (int index = 0; index < replicaIds.length; index++) {
      InetSocketAddress address = addresses.get(index);
      builder.addReplica(replicaIds[index], "region", address.getHostString(), address.getPort());
    }
    SunlogNode.start(builder.buildConfiguration(), CounterMachine.FACTORY).close();
  }
}
