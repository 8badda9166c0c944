package io.sunlog.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.api.v1.GetSeatRequest;
import io.sunlog.api.v1.SunlogGrpc;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Counts the useful work of a replica whose plain callers retry at once. Each test has one cause of
 * a collapse, so a fix also needs tools/retry-storm.
 */
@Timeout(60)
class RetryStormTest {
  private static final int CAPACITY_PER_ROUND = 4096;
  private static final int DEADLINE_ROUNDS = 3;
  private static final int TLS_HANDSHAKE_RECORD = 22;

  @TempDir private Path directory;
  private AdapterFixture fixture;

  @AfterEach
  void closeResources() throws Exception {
    fixture.closeResources();
  }

  /**
   * Time is counted in round trips, in each of which the stub opens as many streams as the replica
   * allows. It sends its oldest calls first, and cancels those that expire before an answer. A
   * GOAWAY frame makes it reconnect, and costs it no time.
   */
  @Test
  @ExpectedToFail(value = "HANG-170", withExceptions = AssertionError.class)
  void stubAtThreeTimesTheCapacityGetsMostOfTheCapacity() throws Exception {
    fixture = new AdapterFixture(TestConfigurations.createCluster(directory, 1).getFirst(), 100);
    RawGrpcClient client = connectGrpc();
    byte[] read = GetSeatRequest.newBuilder().setEventId("gala").build().toByteArray();
    Queue<Integer> deadlineRounds = new ArrayDeque<>();
    int timelyCallCount = 0;
    for (int round = 0; round < 2 * DEADLINE_ROUNDS; round++) {
      for (int count = 0; count < 3 * CAPACITY_PER_ROUND; count++) {
        deadlineRounds.add(round + DEADLINE_ROUNDS);
      }
      while (deadlineRounds.element() < round) {
        deadlineRounds.remove();
      }
      List<Integer> timelyStreamIds = new ArrayList<>();
      client.startBuffering();
      for (int count = 0;
          count < client.getMaxStreamCount() && !deadlineRounds.isEmpty();
          count++) {
        int streamId = client.startCall(SunlogGrpc.getGetSeatMethod());
        client.sendLastMessage(streamId, read);
        if (deadlineRounds.remove() == round) {
          client.cancelCall(streamId);
        } else {
          timelyStreamIds.add(streamId);
        }
      }
      timelyCallCount = timelyStreamIds.size();
      // The cancellation stands for the answer, which the raw client's window would not admit.
      for (int streamId : timelyStreamIds) {
        client.cancelCall(streamId);
      }
      client.exchangeSettingsUntilGoAway();
      if (client.getGoAwayStreamId() != null) {
        client = connectGrpc();
      }
    }

    assertThat(timelyCallCount)
        .as("calls of the last round that arrived before their deadlines")
        .isGreaterThanOrEqualTo(CAPACITY_PER_ROUND * 8 / 10);
  }

  @Test
  void connectionsThatTimedOutInTheAcceptQueueCostNoHandshake() throws Exception {
    ServerConfiguration plain = TestConfigurations.createCluster(directory, 1).getFirst();
    Instant expiry = Instant.now().plus(Duration.ofDays(1));
    fixture =
        new AdapterFixture(TestConfigurations.addSecurity(plain, directory, expiry, "token"), 100);
    InetSocketAddress address = fixture.configuration.httpAddress();
    byte[] hello = createClientHello();
    List<Socket> sockets = new ArrayList<>();
    CompletableFuture<Void> resumption = fixture.pauseEventLoops();
    try {
      while (sockets.size() < 40) {
        sockets.add(new Socket(address.getAddress(), address.getPort()));
        sockets.getLast().getOutputStream().write(hello);
        // The replica sees this as a close, but its reply remains observable.
        sockets.getLast().shutdownOutput();
      }
    } finally {
      resumption.complete(null);
    }

    assertThat(sockets.stream().filter(RetryStormTest::readServerHello).count()).isZero();
  }

  private RawGrpcClient connectGrpc() throws Exception {
    return new RawGrpcClient(fixture.connectSocket(fixture.configuration.grpcAddress()));
  }

  private static byte[] createClientHello() throws Exception {
    SSLEngine engine = SSLContext.getDefault().createSSLEngine();
    engine.setUseClientMode(true);
    ByteBuffer output = ByteBuffer.allocate(engine.getSession().getPacketBufferSize());
    engine.wrap(ByteBuffer.allocate(0), output);
    return Arrays.copyOf(output.array(), output.position());
  }

  /** Closes {@code socket}, and returns whether the replica has answered its handshake. */
  private static boolean readServerHello(Socket socket) {
    try (socket) {
      return socket.getInputStream().read() == TLS_HANDSHAKE_RECORD;
    } catch (IOException reset) {
      return false;
    }
  }
}
