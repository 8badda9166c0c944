package io.sunlog.bench.relay;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.OutputStream;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Checks only lower bounds on time, which a slow machine cannot break. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class DelayRelayTest {
  private static final int SILENCE_MS = 200;
  private static final Impairment CUT_A_TO_B = new Impairment("a", "b", true, 0);
  private static final Impairment CUT_B_TO_A = new Impairment("b", "a", true, 0);

  private final DelayRelay relay = new DelayRelay(2);
  private final List<AutoCloseable> resources = new ArrayList<>();

  private record Listener(ServerSocket server, int relayPort) {}

  private record Connection(Socket client, Socket server) {}

  @AfterEach
  void closeResources() throws Exception {
    for (AutoCloseable resource : resources) {
      resource.close();
    }
    relay.close();
  }

  private <T extends AutoCloseable> T registerResource(T resource) {
    resources.add(resource);
    return resource;
  }

  private Listener openListener(String source, String target, double rttMs) throws IOException {
    ServerSocket server = registerResource(new ServerSocket(0, 10, DelayRelay.HOST));
    var route = new RelayConfiguration.Route(0, server.getLocalPort(), source, target, rttMs);
    return new Listener(server, relay.addRoute(route, 100));
  }

  private Socket connectClient(Listener listener) throws IOException {
    return registerResource(new Socket(DelayRelay.HOST, listener.relayPort));
  }

  private Connection openConnection(String source, String target, double rttMs) throws IOException {
    Listener listener = openListener(source, target, rttMs);
    return new Connection(connectClient(listener), registerResource(listener.server.accept()));
  }

  private static Duration transferByte(Socket sender, Socket receiver) throws IOException {
    long startNanos = System.nanoTime();
    sender.getOutputStream().write(7);
    assertThat(receiver.getInputStream().read()).isEqualTo(7);
    return Duration.ofNanos(System.nanoTime() - startNanos);
  }

  private static void assertSilent(Socket receiver) throws IOException {
    receiver.setSoTimeout(SILENCE_MS);
    assertThatThrownBy(receiver.getInputStream()::read).isInstanceOf(SocketTimeoutException.class);
    receiver.setSoTimeout(0);
  }

  private void waitForConnectionCount(int expectedCount) throws InterruptedException {
    while (relay.getStatistics().connectionCount() != expectedCount) {
      Thread.sleep(5);
    }
  }

  @Test
  void delaysEachDirectionByHalfTheRoundTripPlusExtraDelay() throws IOException {
    Connection connection = openConnection("a", "b", 60);
    assertThat(transferByte(connection.client, connection.server).toMillis())
        .isGreaterThanOrEqualTo(30);
    assertThat(transferByte(connection.server, connection.client).toMillis())
        .isGreaterThanOrEqualTo(30);
    relay.addFault(List.of(new Impairment("b", "a", false, 150)));
    assertThat(transferByte(connection.server, connection.client).toMillis())
        .isGreaterThanOrEqualTo(180);
  }

  @Test
  void keepsByteOrderUnderJitterAndForwardsAHalfClose() throws Exception {
    Connection connection = openConnection("a", "b", 10);
    byte[] payload = new byte[3 * DelayLine.MAX_QUEUED_BYTES];
    new Random(1).nextBytes(payload);
    FutureTask<byte[]> received =
        new FutureTask<>(connection.server.getInputStream()::readAllBytes);
    Thread.ofPlatform().start(received);
    connection.client.getOutputStream().write(payload);
    connection.client.shutdownOutput();
    assertThat(Arrays.mismatch(received.get(), payload)).isEqualTo(-1);
    transferByte(connection.server, connection.client);
    connection.server.close();
    assertThat(connection.client.getInputStream().read()).isEqualTo(-1);
    waitForConnectionCount(0);
  }

  @Test
  void holdsBytesAndCloseUntilAllCutsHeal() throws IOException {
    Connection connection = openConnection("a", "b", 2);
    long firstFault = relay.addFault(List.of(CUT_A_TO_B, CUT_B_TO_A));
    long secondFault = relay.addFault(List.of(CUT_A_TO_B));
    connection.client.getOutputStream().write(new byte[] {1, 2, 3});
    connection.client.close();
    assertSilent(connection.server);
    relay.removeFault(firstFault);
    assertSilent(connection.server);
    relay.removeFault(secondFault);
    assertThat(connection.server.getInputStream().readAllBytes()).containsExactly(1, 2, 3);
  }

  @Test
  void oneWayCutStopsTheSenderOnConnectionsOfBothDirections() throws IOException {
    Connection outbound = openConnection("a", "b", 2);
    Connection unrelated = openConnection("client", "a", 2);
    relay.addFault(List.of(CUT_A_TO_B));
    Connection inbound = openConnection("b", "a", 2);
    outbound.client.getOutputStream().write(1);
    inbound.server.getOutputStream().write(2);
    transferByte(outbound.server, outbound.client);
    transferByte(inbound.client, inbound.server);
    transferByte(unrelated.server, unrelated.client);
    assertSilent(outbound.server);
    assertSilent(inbound.client);
    relay.removeAllFaults();
    assertThat(outbound.server.getInputStream().read()).isEqualTo(1);
    assertThat(inbound.client.getInputStream().read()).isEqualTo(2);
  }

  @Test
  void connectDuringACutArrivesAfterTheHealUnlessItWasAbandoned() throws Exception {
    Listener listener = openListener("a", "b", 2);
    relay.addFault(List.of(CUT_A_TO_B, CUT_B_TO_A));
    Socket abandoned = connectClient(listener);
    Socket surviving = connectClient(listener);
    abandoned.getOutputStream().write(1);
    surviving.getOutputStream().write(2);
    waitForConnectionCount(2);
    abandoned.close();
    waitForConnectionCount(1);
    listener.server.setSoTimeout(SILENCE_MS);
    assertThatThrownBy(listener.server::accept).isInstanceOf(SocketTimeoutException.class);

    relay.removeAllFaults();
    listener.server.setSoTimeout(0);
    assertThat(registerResource(listener.server.accept()).getInputStream().read()).isEqualTo(2);
    listener.server.setSoTimeout(SILENCE_MS);
    assertThatThrownBy(listener.server::accept).isInstanceOf(SocketTimeoutException.class);
  }

  /** The kernel resets the connections of a killed process that have unread input. */
  @Test
  void forwardsAResetAsACloseAfterTheBytesInFlight() throws IOException {
    Connection connection = openConnection("a", "b", 100);
    connection.client.getOutputStream().write(new byte[] {1, 2, 3});
    connection.client.setSoLinger(true, 0);
    connection.client.close();
    assertThat(connection.server.getInputStream().readAllBytes()).containsExactly(1, 2, 3);
  }

  @Test
  void closesTheClientWhenTheTargetRefuses() throws Exception {
    Listener listener = openListener("a", "b", 2);
    listener.server.close();
    assertThat(connectClient(listener).getInputStream().read()).isEqualTo(-1);
    waitForConnectionCount(0);
  }

  @Test
  void blocksASenderWhoseReceiverDoesNotRead() throws Exception {
    Listener listener = openListener("a", "b", 2);
    SocketChannel client =
        registerResource(
            SocketChannel.open(new InetSocketAddress(DelayRelay.HOST, listener.relayPort)));
    Socket server = registerResource(listener.server.accept());
    client.configureBlocking(false);
    ByteBuffer block = ByteBuffer.allocateDirect(1 << 16);
    long sentBytes = 0;
    for (int blockedCount = 0; blockedCount < 20; ) {
      int length = client.write(block.clear());
      sentBytes += length;
      assertThat(sentBytes).isLessThan(16L * DelayLine.MAX_QUEUED_BYTES);
      blockedCount = length == 0 ? blockedCount + 1 : 0;
      Thread.sleep(length == 0 ? 10 : 0);
    }
    client.close();
    assertThat(server.getInputStream().transferTo(OutputStream.nullOutputStream()))
        .isEqualTo(sentBytes);
  }

  @Test
  void capIsSharedByAllLinksOfAPartyInEachDirection() throws IOException {
    Connection first = openConnection("a", "b", 2);
    Connection second = openConnection("c", "a", 2);
    relay.addCaps(List.of(new BandwidthCap("a", List.of("b", "c"), 1)));

    // At 1 Mbit/s, twice 20,000 bytes take 320 ms.
    assertThat(transferBytes(Map.of(first.client, first.server, second.server, second.client)))
        .isGreaterThanOrEqualTo(Duration.ofMillis(320));
    assertThat(transferBytes(Map.of(first.server, first.client, second.client, second.server)))
        .isGreaterThanOrEqualTo(Duration.ofMillis(320));
  }

  private static Duration transferBytes(Map<Socket, Socket> receiverBySender) throws IOException {
    byte[] payload = new byte[20_000];
    long startNanos = System.nanoTime();
    for (Socket sender : receiverBySender.keySet()) {
      sender.getOutputStream().write(payload);
    }
    for (Socket receiver : receiverBySender.values()) {
      assertThat(receiver.getInputStream().readNBytes(payload.length)).isEqualTo(payload);
    }
    return Duration.ofNanos(System.nanoTime() - startNanos);
  }

  @Test
  void resetClearsOnlyTheIntervalHistogram() throws IOException {
    Connection connection = openConnection("a", "b", 2);
    transferByte(connection.client, connection.server);
    relay.resetStatistics();
    transferByte(connection.server, connection.client);
    RelayStatistics statistics = relay.getStatistics();
    assertThat(statistics.total().count()).isEqualTo(2);
    assertThat(statistics.sinceReset().count()).isEqualTo(1);
    assertThat(statistics.byteCount()).isEqualTo(2);
  }
}
