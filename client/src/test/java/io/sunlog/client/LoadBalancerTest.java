package io.sunlog.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The only endpoint is a TCP load balancer, which gives its connections to replicas in turn. */
class LoadBalancerTest extends ClientFixture {
  private final ExecutorService executor = Executors.newCachedThreadPool();
  private final ServerSocket balancer = new ServerSocket(0, 8, InetAddress.getLoopbackAddress());
  private final List<FakeReplica> backends =
      List.of(startReplica("a", 0), startReplica("b", 0), startReplica("c", 0));

  LoadBalancerTest() throws IOException {}

  /** The first connection carries the probes. */
  @ParameterizedTest(name = "{0} with {1} connections, and replica {2} isolated")
  @CsvSource({"STREAM,1,0", "GRPC,1,0", "STREAM,2,1"})
  void writesLeaveAnIsolatedReplica(Transport transport, int connectionCount, int isolatedIndex)
      throws Exception {
    backends.forEach(backend -> backend.handler = request -> FakeReplica.OK);
    SunlogClient client = connectThroughBalancer(transport, connectionCount);
    FakeReplica isolated = backends.get(isolatedIndex);
    isolated.handler = null;
    isolated.ready = false;

    List<CompletableFuture<? extends Result<?>>> writes = new ArrayList<>();
    for (int count = 0; count < 4; count++) {
      writes.add(client.createSession().getAsyncInventory().appendRecord(ByteString.EMPTY));
    }

    assertThat(writes).allSatisfy(write -> assertThat(write.join().getReason()).isEmpty());
    assertThat(isolated.exchanges).isNotEmpty();
  }

  @Test
  void writeKeepsItsConnectionWhileNoReplicaIsReady() throws Exception {
    SunlogClient client = connectThroughBalancer(Transport.STREAM, 1);
    var write = client.createSession().getAsyncInventory().appendRecord(ByteString.EMPTY);
    FakeReplica.Exchange exchange = backends.get(0).takeExchange();

    backends.forEach(backend -> backend.ready = false);
    waitUntil(() -> backends.get(2).probeCount.get() > 0);
    exchange.respondWith(FakeReplica.OK);

    assertThat(write.join().getReason()).isEmpty();
    assertThat(backends).allMatch(backend -> backend.exchanges.isEmpty());
  }

  @AfterEach
  void stopBalancer() throws IOException {
    balancer.close();
    executor.shutdownNow();
  }

  private SunlogClient connectThroughBalancer(Transport transport, int connectionCount)
      throws InterruptedException {
    executor.execute(this::acceptConnections);
    return connectClient(
        new ClientOptions(List.of("127.0.0.1:" + balancer.getLocalPort()))
            .setTransport(transport)
            .setConnectionsPerReplica(connectionCount)
            .setTimeout(Duration.ofSeconds(7)));
  }

  private void acceptConnections() {
    try {
      for (int count = 0; ; count++) {
        Socket client = balancer.accept();
        String address = backends.get(count % backends.size()).getAddress();
        Socket replica =
            new Socket(balancer.getInetAddress(), Integer.parseInt(address.split(":", -1)[1]));
        executor.execute(() -> copyBytes(client, replica));
        executor.execute(() -> copyBytes(replica, client));
      }
    } catch (IOException expected) {
      // The test has ended.
    }
  }

  private static void copyBytes(Socket source, Socket target) {
    try (source;
        target) {
      target.setTcpNoDelay(true);
      source.getInputStream().transferTo(target.getOutputStream());
    } catch (IOException expected) {
      // One end has closed, or the test has ended.
    }
  }
}
