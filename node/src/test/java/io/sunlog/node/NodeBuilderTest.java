package io.sunlog.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.sunlog.node.storage.FeedRetention;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class NodeBuilderTest {
  private static NodeBuilder createBuilder(String replicaId) {
    return new NodeBuilder("test", replicaId, Path.of("data"))
        .addReplica("a", "tokyo", "127.0.0.1", 7000)
        .addReplica("b", "seoul", "192.0.2.1", 7001);
  }

  @Test
  void listensBeyondLoopbackWithoutTlsOnlyIfAllowed() {
    assertThat(createBuilder("a").buildConfiguration().listenAddress().toString())
        .isEqualTo("/127.0.0.1:7000");
    assertThatIllegalArgumentException()
        .isThrownBy(createBuilder("b")::buildConfiguration)
        .withMessageContaining("192.0.2.1 is not loopback");
    assertThat(createBuilder("b").allowPlaintext().buildConfiguration().self()).isEqualTo(1);
  }

  @Test
  void setsTheListenAddressAndTheFeedRetention() {
    InetSocketAddress listenAddress = new InetSocketAddress(InetAddress.getLoopbackAddress(), 7002);

    NodeConfiguration configuration =
        createBuilder("b")
            .setListenAddress(listenAddress)
            .setFeedRetention(1L << 30, Duration.ofHours(2))
            .buildConfiguration();

    assertThat(configuration.listenAddress()).isEqualTo(listenAddress);
    assertThat(configuration.peerAddresses().get(1).getPort()).isEqualTo(7001);
    assertThat(configuration.feedRetention())
        .isEqualTo(new FeedRetention(1L << 30, 1, Duration.ofHours(2)));
  }

  @Test
  void reportsTheHeapSoThatTheLeaderSetsAMemoryBudget() {
    assertThat(createBuilder("a").buildConfiguration().limits().heapBytes())
        .isEqualTo(Runtime.getRuntime().maxMemory());
  }

  @Test
  void namesAnUnknownReplicaId() {
    assertThatIllegalArgumentException()
        .isThrownBy(createBuilder("c")::buildConfiguration)
        .withMessage("replicaId c is not one of the added replicas [a, b]");
  }
}
