package io.sunlog.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.model.quorum.Membership;
import io.sunlog.core.model.request.Request;
import io.sunlog.core.tuning.TuningPolicy;
import io.sunlog.node.transport.LoopbackAddresses;
import io.sunlog.statemachine.Snapshot;
import io.sunlog.statemachine.StateMachine;
import io.sunlog.statemachine.StateMachineFactory;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
class LargeProxiedResultTest {
  /** Returns as many MiB as the first byte of a request says. */
  private static final class Generator implements StateMachine, StateMachineFactory {
    @Override
    public byte[] apply(long index, long logTimeMillis, byte[] command) {
      return executeQuery(command);
    }

    @Override
    public byte[] executeQuery(byte[] query) {
      byte[] result = new byte[(query[0] << 20) + 1];
      new SplittableRandom(query[0]).nextBytes(result);
      return result;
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

  @TempDir Path directory;
  private final Generator generator = new Generator();
  private final List<SunlogNode> nodes = new ArrayList<>();

  @AfterEach
  void stopNodes() {
    nodes.forEach(SunlogNode::close);
  }

  @Test
  void resultsBeyondTheFrameLimitAndTheSendBufferPassAProxy() throws Exception {
    try (var silentListener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      SunlogNode gateway = startProxyingGateway(silentListener.getLocalPort());
      NodeSession session = new NodeSession(gateway, Duration.ofSeconds(30));

      for (byte[] query : new byte[][] {{3}, {4}, {40}}) {
        assertThat(Arrays.mismatch(session.executeQuery(query), generator.executeQuery(query)))
            .isNegative();
      }
      byte[] command = {5};
      assertThat(Arrays.mismatch(session.executeCommand(command), generator.executeQuery(command)))
          .isNegative();
    }
  }

  /** Returns replica 2, which has no link to the leader, replica 0. */
  private SunlogNode startProxyingGateway(int silentPort) throws Exception {
    int[] ports =
        LoopbackAddresses.findUnusedAddresses(3).stream()
            .mapToInt(InetSocketAddress::getPort)
            .toArray();
    for (int replica = 0; replica < ports.length; replica++) {
      nodes.add(startNode(replica, ports));
    }
    while (!nodes.stream().allMatch(SunlogNode::isReady)) {
      Thread.sleep(10);
    }
    nodes.get(0).close();
    nodes.set(0, startNode(0, ports[0], ports[1], silentPort));
    nodes.get(2).close();
    nodes.set(2, startNode(2, silentPort, ports[1], ports[2]));
    while (!nodes.get(0).isLeader() || nodes.get(2).getStatus().proxy() == Membership.NO_REPLICA) {
      // Replica 2 may win the election, and has no link for a handoff to replica 0.
      int target = nodes.get(2).isLeader() ? 1 : 0;
      InProcessCluster.submitRequest(nodes.get(1), new Request.MoveLeader(target)).join();
      Thread.sleep(100);
    }
    return nodes.get(2);
  }

  private SunlogNode startNode(int self, int... ports) throws IOException {
    var builder =
        new NodeBuilder("test", "replica-" + self, directory.resolve("replica-" + self))
            .setPolicy(new TuningPolicy(false, 0, 0, null, true, true));
    for (int replica = 0; replica < ports.length; replica++) {
      builder.addReplica("replica-" + replica, "local", "127.0.0.1", ports[replica]);
    }
    return SunlogNode.start(builder.buildConfiguration(), generator);
  }
}
