package io.sunlog.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.awaitility.Awaitility.await;

import io.grpc.health.v1.HealthGrpc;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelConfig;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.Http2Headers;
import io.sunlog.api.v1.GetSeatRequest;
import io.sunlog.api.v1.SunlogGrpc;
import io.sunlog.server.security.Caller;
import io.sunlog.server.security.Role;
import io.sunlog.server.security.TokenFile;
import io.sunlog.server.security.TokenGrant;
import java.io.ByteArrayOutputStream;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.zip.GZIPOutputStream;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** SECURITY-340 and SECURITY-344: the work of callers without a token or with a rate limit. */
@Timeout(120)
class FloodTest {
  private static final String HEALTH_CHECK = "GET /livez HTTP/1.1\r\nHost: a\r\n\r\n";

  private AdapterFixture fixture;

  @BeforeEach
  void startAdapters(@TempDir Path directory) throws Exception {
    Map<String, TokenGrant> grants =
        Map.of(
            TokenFile.computeDigest("limited"), new TokenGrant("browser", Role.READ, 10),
            TokenFile.computeDigest("unlimited"),
                new TokenGrant("shop", Role.WRITE, TokenGrant.UNLIMITED_RATE));
    ServerConfiguration plain = TestConfigurations.createCluster(directory, 1).getFirst();
    Instant expiry = Instant.now().plus(Duration.ofDays(1));
    fixture =
        new AdapterFixture(TestConfigurations.addSecurity(plain, directory, expiry, grants), 1000);
  }

  @AfterEach
  void closeResources() throws Exception {
    fixture.closeResources();
  }

  @Test
  void resetCallsWithoutATokenPauseTheirConnection() throws Exception {
    Socket socket = connectGrpcSocket();
    RawGrpcClient client = new RawGrpcClient(socket);

    assertPauseAndResumption(socket, () -> sendResetCalls(client, new DefaultHttp2Headers()));
  }

  @Test
  void compressedCallsOfARateLimitedTokenPauseTheirConnection() throws Exception {
    ByteArrayOutputStream compressed = new ByteArrayOutputStream();
    try (var output = new GZIPOutputStream(compressed)) {
      output.write(new byte[4_000_000]);
    }
    byte[] message =
        ByteBufUtil.getBytes(
            Unpooled.buffer()
                .writeByte(1)
                .writeInt(compressed.size())
                .writeBytes(compressed.toByteArray()));
    Http2Headers headers = createHeaders("limited").add("grpc-encoding", "gzip");
    Socket socket = connectGrpcSocket();
    RawGrpcClient client = new RawGrpcClient(socket);

    assertPauseAndResumption(
        socket,
        () -> {
          client.sendData(client.startCall(SunlogGrpc.getGetSeatMethod(), headers), message);
          client.exchangeSettings();
          return null;
        });
  }

  @Test
  void exhaustedTokenIsRefusedOnlyCostlyRequests() throws Exception {
    Caller caller = fixture.configuration.getClientSecurity().authenticateCaller("Bearer limited");
    caller.chargeSeatMap(Integer.MAX_VALUE);
    String head = " HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer limited\r\nContent-Length: ";

    for (String request :
        List.of(
            "GET /v1/events/gala/map" + head + "0\r\n\r\n",
            "POST /v1/events" + head + "20000\r\n\r\n" + "x".repeat(20_000))) {
      RawHttpClient client = fixture.connectHttp();
      client.sendText(request);
      assertThat(client.readAnswer().getText("message")).contains("exceeds the CPU time");
    }
    var stub = SunlogGrpc.newBlockingStub(fixture.connectGrpc("limited")).withCompression("gzip");
    assertThat(stub.getSeat(GetSeatRequest.newBuilder().setEventId("gala").build()).getMessage())
        .contains("exceeds the CPU time");

    fixture.connectHttp().sendText("GET /v1/events/gala/seats/1" + head + "0\r\n\r\n");
    assertThat(fixture.node.submissions.take()).isNotNull();
  }

  @Test
  void tokenWithoutARateLimitMayCancelManyCalls() throws Exception {
    Socket socket = connectGrpcSocket();
    RawGrpcClient client = new RawGrpcClient(socket);
    client.startCall(SunlogGrpc.getGetSeatMethod(), createHeaders("unlimited"));
    ChannelConfig configuration = fixture.findConnection(socket).getChannel().config();

    for (int round = 0; round < 200; round++) {
      sendResetCalls(client, createHeaders("unlimited"));
      assertThat(configuration.isAutoRead()).isTrue();
    }
  }

  @Test
  void burstOfRequestsWithoutATokenClosesTheConnection() throws Exception {
    RawHttpClient client = fixture.connectHttp();

    client.sendText(HEALTH_CHECK.repeat(400));

    assertThatIOException()
        .isThrownBy(
            () -> {
              for (int count = 0; count < 400; count++) {
                client.readAnswer();
              }
            });
  }

  @Test
  void pipelinedPublicDocumentsAreChargedOneAtATime() throws Exception {
    String request = "GET /v1/openapi.json HTTP/1.1\r\nHost: a\r\n\r\n";
    RawHttpClient client = fixture.connectHttp();
    client.sendText(request);
    long sizeBytes = Long.parseLong(client.readAnswer().headers().get("content-length"));

    client.sendText(request.repeat(120));

    for (int count = 0; count < 120; count++) {
      assertThat(client.readAnswer().status()).isEqualTo(200);
      assertThat(fixture.memory.getUsedBytes()).isLessThan(3 * sizeBytes + (512 << 10));
    }
  }

  @Test
  void incompleteRequestsEndAfterFiveMinutesWithoutAFrame() throws Exception {
    RawGrpcClient client = new RawGrpcClient(connectGrpcSocket());
    Http2Headers headers = createHeaders("unlimited");
    byte[] prefix = {0, 0, 0, 0, 100};
    int uploadId = client.startCall(SunlogGrpc.getGetSeatMethod(), headers);
    client.sendData(uploadId, prefix);
    client.exchangeSettings();
    await().until(() -> fixture.memory.getUsedBytes() < 2000);
    client.sendData(client.startCall(SunlogGrpc.getGetSeatMethod(), headers), prefix);
    client.sendData(client.startCall(SunlogGrpc.getStreamSeatsMethod(), headers), prefix);
    client.startCall(HealthGrpc.getCheckMethod());
    client.exchangeSettings();

    fixture.clockNanos.addAndGet(Duration.ofMinutes(4).toNanos());
    client.sendData(uploadId, new byte[1]);
    client.exchangeSettings();
    fixture.clockNanos.addAndGet(Duration.ofMinutes(1).toNanos());
    await().until(() -> fixture.memory.getUsedBytes() < 2000);
    assertThat(fixture.memory.getUsedBytes()).isPositive();

    fixture.clockNanos.addAndGet(Duration.ofMinutes(4).toNanos());
    await().until(() -> fixture.memory.getUsedBytes() == 0);
  }

  /** Repeats {@code round}, which waits for the server, until the server stops reading. */
  private void assertPauseAndResumption(Socket socket, Callable<Void> round) throws Exception {
    Channel channel = fixture.findConnection(socket).getChannel();
    AtomicBoolean stopped = new AtomicBoolean();
    FutureTask<Void> flood =
        new FutureTask<>(
            () -> {
              while (!stopped.get()) {
                round.call();
              }
              return round.call();
            });
    Thread.ofPlatform().daemon().start(flood);
    try {
      await()
          .pollInterval(Duration.ofMillis(2))
          .atMost(Duration.ofSeconds(30))
          .until(() -> !channel.config().isAutoRead());
      assertThat(fixture.connectHttp().sendGet("/livez").status()).isEqualTo(200);
    } finally {
      stopped.set(true);
    }
    flood.get();
  }

  private static Void sendResetCalls(RawGrpcClient client, Http2Headers headers) throws Exception {
    client.startBuffering();
    for (int count = 0; count < 100; count++) {
      client.cancelCall(client.startCall(HealthGrpc.getWatchMethod(), headers));
    }
    client.exchangeSettings();
    return null;
  }

  private static Http2Headers createHeaders(String token) {
    return new DefaultHttp2Headers().add("authorization", "Bearer " + token);
  }

  private Socket connectGrpcSocket() throws Exception {
    var socket = (SSLSocket) fixture.connectSocket(fixture.configuration.grpcAddress());
    SSLParameters parameters = socket.getSSLParameters();
    parameters.setApplicationProtocols(new String[] {"h2"});
    socket.setSSLParameters(parameters);
    return socket;
  }
}
