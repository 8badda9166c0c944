package io.sunlog.typescript;

import io.sunlog.node.NodeBuilder;
import io.sunlog.server.ServerConfiguration;
import io.sunlog.server.SunlogServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;

/**
 * Runs a replica until its input ends. Arguments: DIRECTORY INDEX GRPC_PORT HTTP_PORT PEER_PORT...
 */
final class ReplicaMain {
  static final String CLUSTER_ID = "typescript";
  static final String HOST = "127.0.0.1";

  private ReplicaMain() {}

  static void main(String[] arguments) throws IOException {
    List<Integer> ports = Arrays.stream(arguments).skip(2).map(Integer::valueOf).toList();
    var node = new NodeBuilder(CLUSTER_ID, "replica-" + arguments[1], Path.of(arguments[0]));
    for (int replica = 0; replica < ports.size() - 2; replica++) {
      node.addReplica("replica-" + replica, "local", HOST, ports.get(2 + replica));
    }
    SunlogServer.start(
        new ServerConfiguration(
            node.buildConfiguration(),
            new InetSocketAddress(InetAddress.ofLiteral(HOST), ports.get(0)),
            new InetSocketAddress(InetAddress.ofLiteral(HOST), ports.get(1))));
    System.in.readAllBytes();
    Runtime.getRuntime().halt(0);
  }
}
