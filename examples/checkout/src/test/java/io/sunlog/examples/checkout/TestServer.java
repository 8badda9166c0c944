package io.sunlog.examples.checkout;

import io.sunlog.node.NodeConfiguration;
import io.sunlog.node.transport.LoopbackAddresses;
import io.sunlog.server.ServerConfiguration;
import io.sunlog.server.SunlogServer;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.List;

/**
 * A replica in the test's process, with its gRPC {@code endpoint} and its {@code httpEndpoint} on
 * free loopback ports.
 */
record TestServer(SunlogServer server, String endpoint, String httpEndpoint)
    implements AutoCloseable {
  static TestServer startServer(NodeConfiguration configuration) throws IOException {
    List<InetSocketAddress> addresses = LoopbackAddresses.findUnusedAddresses(2);
    InetSocketAddress grpcAddress = addresses.getFirst();
    InetSocketAddress httpAddress = addresses.getLast();
    return new TestServer(
        SunlogServer.start(new ServerConfiguration(configuration, grpcAddress, httpAddress)),
        "127.0.0.1:" + grpcAddress.getPort(),
        "127.0.0.1:" + httpAddress.getPort());
  }

  @Override
  public void close() {
    server.close();
  }
}
