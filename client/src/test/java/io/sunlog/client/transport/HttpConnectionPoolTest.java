package io.sunlog.client.transport;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.sunlog.api.v1.GetSeatRequest;
import io.sunlog.api.v1.Request;
import io.sunlog.api.v1.Response;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class HttpConnectionPoolTest implements Connection.Listener {
  private static final byte[] OK_RESPONSE =
      "HTTP/1.1 200 OK\r\ncontent-length: 16\r\n\r\n{\"outcome\":\"ok\"}".getBytes(UTF_8);

  private final EventLoopGroup group =
      new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
  private final EventLoop loop = group.next();
  private final BlockingQueue<String> events = new LinkedBlockingQueue<>();
  private final Set<Long> abandonedRequestIds = ConcurrentHashMap.newKeySet();
  private volatile long timeNanos;

  @AfterEach
  void stopEventLoop() {
    group.shutdownGracefully(0, 5, TimeUnit.SECONDS).awaitUninterruptibly();
  }

  @Test
  void usesTheOpenSocketWhenNoOtherCanBeOpened() throws Exception {
    Connection pool;
    Socket socket;
    try (var server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      String host = server.getInetAddress().getHostAddress();
      pool = new HttpConnectionPool(host, server.getLocalPort(), null, 8, false, group, loop, this);
      sendRequest(pool, 1);
      socket = server.accept();
    }
    try (socket) {
      var input = new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8));
      assertThat(readRequestLine(input)).isEqualTo("GET /v1/events/e/seats/1 HTTP/1.1");
      sendRequest(pool, 2);
      assertThat(events.poll(300, TimeUnit.MILLISECONDS)).isNull();

      socket.getOutputStream().write(OK_RESPONSE);
      assertThat(events.take()).isEqualTo("1 OUTCOME_OK");
      assertThat(readRequestLine(input)).isEqualTo("GET /v1/events/e/seats/2 HTTP/1.1");
      sendRequest(pool, 3);
    }
    assertThat(List.of(events.take(), events.take()))
        .contains("2 OUTCOME_UNKNOWN")
        .anyMatch(event -> event.startsWith("failure: Connection refused"));
  }

  @Test
  void replacesOnlyTheSilentSocketOfAnAbandonedRequest() throws Exception {
    try (var server = new ServerSocket(0, 8, InetAddress.getLoopbackAddress())) {
      server.setSoTimeout(10_000);
      String host = server.getInetAddress().getHostAddress();
      var pool =
          new HttpConnectionPool(host, server.getLocalPort(), null, 2, false, group, loop, this);
      sendRequest(pool, 1);
      try (Socket abandoned = server.accept()) {
        assertNextRequest(abandoned, 1);
        sendRequest(pool, 2);
        try (Socket pending = server.accept()) {
          assertNextRequest(pending, 2);
          abandonedRequestIds.add(1L);
          timeNanos = TimeUnit.SECONDS.toNanos(6);
          sendRequest(pool, 3);

          try (Socket replacement = server.accept()) {
            assertNextRequest(replacement, 3);
            assertThat(abandoned.getInputStream().read()).isEqualTo(-1);
            pending.getOutputStream().write(OK_RESPONSE);
            assertThat(events.take()).isEqualTo("2 OUTCOME_OK");
          }
        }
      }
    }
  }

  @Test
  void reusesTheSocketOfAnAbandonedRequestThatIsAnsweredLate() throws Exception {
    try (var server = new ServerSocket(0, 8, InetAddress.getLoopbackAddress())) {
      String host = server.getInetAddress().getHostAddress();
      var pool =
          new HttpConnectionPool(host, server.getLocalPort(), null, 1, false, group, loop, this);
      sendRequest(pool, 1);
      try (Socket socket = server.accept()) {
        assertNextRequest(socket, 1);
        abandonedRequestIds.add(1L);
        timeNanos = TimeUnit.SECONDS.toNanos(4);
        sendRequest(pool, 2);
        loop.submit(() -> {}).sync();
        socket.getOutputStream().write(OK_RESPONSE);

        assertNextRequest(socket, 2);
      }
    }
  }

  private static void assertNextRequest(Socket socket, int seat) throws IOException {
    var input = new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8));
    assertThat(readRequestLine(input)).isEqualTo("GET /v1/events/e/seats/" + seat + " HTTP/1.1");
  }

  private void sendRequest(Connection pool, int seat) {
    var read = GetSeatRequest.newBuilder().setEventId("e").setSeat(seat);
    loop.execute(
        () -> {
          pool.sendRequest(seat, Request.newBuilder().setGetSeat(read).build());
          pool.flushRequests();
        });
  }

  /** Reads a request without a body, and returns its first line. */
  private static String readRequestLine(BufferedReader input) {
    return input.lines().takeWhile(line -> !line.isEmpty()).toList().get(0);
  }

  @Override
  public boolean isPending(long requestId) {
    return !abandonedRequestIds.contains(requestId);
  }

  @Override
  public long getTimeNanos() {
    return timeNanos;
  }

  @Override
  public void onResponse(long requestId, Response response) {
    events.add(requestId + " " + response.getOutcome());
  }

  @Override
  public void onFailure(String cause) {
    events.add("failure: " + cause);
  }

  @Override
  public void onRefusal(Response refusal) {
    events.add("refusal: " + refusal.getReason());
  }
}
