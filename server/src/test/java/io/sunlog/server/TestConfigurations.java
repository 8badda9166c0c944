package io.sunlog.server;

import io.sunlog.core.quorum.Membership;
import io.sunlog.core.tuning.TuningPolicy;
import io.sunlog.node.NodeConfiguration;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Creates configurations of clusters on free loopback ports. */
final class TestConfigurations {
  private TestConfigurations() {}

  static List<ServerConfiguration> createCluster(Path directory, int replicaCount)
      throws IOException {
    return createCluster(
        directory, IntStream.range(0, replicaCount).mapToObj(i -> "region-" + i).toList());
  }

  /** Creates one replica in each of {@code regions}. */
  static List<ServerConfiguration> createCluster(Path directory, List<String> regions)
      throws IOException {
    int replicaCount = regions.size();
    List<ServerSocket> sockets = new ArrayList<>();
    List<InetSocketAddress> addresses = new ArrayList<>();
    for (int i = 0; i < 3 * replicaCount; i++) {
      sockets.add(new ServerSocket(0, 1, InetAddress.getLoopbackAddress()));
      addresses.add((InetSocketAddress) sockets.getLast().getLocalSocketAddress());
    }
    for (ServerSocket socket : sockets) {
      socket.close();
    }
    Membership membership =
        new Membership(
            IntStream.range(0, replicaCount)
                .mapToObj(i -> new Membership.Member("replica-" + i, regions.get(i)))
                .toList());
    return IntStream.range(0, replicaCount)
        .mapToObj(
            i ->
                new ServerConfiguration(
                    new NodeConfiguration(
                        "test",
                        membership,
                        i,
                        directory.resolve("replica-" + i),
                        addresses.get(i),
                        addresses.subList(0, replicaCount),
                        TuningPolicy.AUTOMATIC,
                        1L << 30,
                        Duration.ofDays(1),
                        io.sunlog.core.host.Limits.DEFAULT),
                    addresses.get(replicaCount + i),
                    addresses.get(2 * replicaCount + i)))
        .toList();
  }
}
