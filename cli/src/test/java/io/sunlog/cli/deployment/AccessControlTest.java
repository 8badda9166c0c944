package io.sunlog.cli.deployment;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.grpc.ManagedChannel;
import io.grpc.health.v1.HealthCheckRequest;
import io.grpc.health.v1.HealthCheckResponse.ServingStatus;
import io.grpc.health.v1.HealthGrpc;
import io.grpc.netty.NettyChannelBuilder;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.sunlog.api.v1.BlockSeatsRequest;
import io.sunlog.api.v1.CreateEventRequest;
import io.sunlog.api.v1.CreateOrderRequest;
import io.sunlog.api.v1.GetStatusRequest;
import io.sunlog.api.v1.ListAccessCodesRequest;
import io.sunlog.api.v1.ListEventsRequest;
import io.sunlog.api.v1.ListHoldsRequest;
import io.sunlog.api.v1.ListOrdersRequest;
import io.sunlog.api.v1.ReadLogRequest;
import io.sunlog.api.v1.Section;
import io.sunlog.api.v1.SetPolicyRequest;
import io.sunlog.api.v1.SunlogGrpc;
import io.sunlog.cli.Execution;
import io.sunlog.client.ChangeFeed;
import io.sunlog.client.Inventory;
import io.sunlog.client.Result;
import io.sunlog.client.SunlogClient;
import io.sunlog.client.Transport;
import io.sunlog.client.security.Credentials;
import java.io.IOException;
import java.io.OutputStream;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Calls one secured replica with valid, weak, absent and foreign credentials. */
@Timeout(120)
class AccessControlTest {
  private static final ByteString RECORD = ByteString.copyFromUtf8("record");
  private static final ListEventsRequest LIST_EVENTS = ListEventsRequest.getDefaultInstance();
  private static final SetPolicyRequest PAUSE =
      SetPolicyRequest.newBuilder().setPaused(true).build();

  private static TestDeployment deployment;
  private static TestDeployment otherDeployment;

  @BeforeAll
  static void startServer(@TempDir Path directory) throws Exception {
    deployment = new TestDeployment(directory.resolve("own"), 1);
    deployment.writeFiles(
        """
        tokens:
          read: {role: read}
          feed: {role: feed}
          write: {role: write}
          admin: {role: admin}
          limited: {role: read, requests_per_second: 1}
        """);
    deployment.startServer(0);
    otherDeployment = new TestDeployment(directory.resolve("other"), 1);
    otherDeployment.writeFiles("");
    assertThat(connectAs("read", Transport.STREAM).waitUntilReady(Duration.ofSeconds(30))).isTrue();
  }

  @AfterAll
  static void stopServer() {
    deployment.close();
  }

  @ParameterizedTest
  @EnumSource
  void theReadRoleNeitherWritesNorSeesBuyers(Transport transport) throws IOException {
    SunlogClient client = connectAs("read", transport);
    Inventory inventory = client.getInventory();

    assertThat(inventory.listEvents(LIST_EVENTS)).isInstanceOf(Result.Ok.class);
    assertThat(inventory.getSeat("absent", 0)).isInstanceOf(Result.Rejected.class);
    assertRefused(inventory.appendRecord(RECORD), "forbidden");
    assertRefused(inventory.getHold("e", "h1"), "forbidden");
    assertRefused(inventory.getOrder("e", "o1"), "forbidden");
    assertRefused(
        inventory.listHolds(ListHoldsRequest.newBuilder().setEventId("e").build()), "forbidden");
    assertRefused(
        inventory.listOrders(ListOrdersRequest.newBuilder().setEventId("e").build()), "forbidden");
    assertRefused(inventory.readLog(ReadLogRequest.getDefaultInstance()), "forbidden");
    try (ChangeFeed feed = client.openChangeFeed(1)) {
      assertThatThrownBy(() -> feed.pollEntries(Duration.ofSeconds(30)))
          .hasMessageContaining(
              "read_log needs the role feed, but the token read has the role read");
    }
  }

  @ParameterizedTest
  @EnumSource
  void onlyTheAdminRoleOperatesTheCluster(Transport transport) throws Exception {
    SunlogClient writer = connectAs("write", transport);

    assertThat(writer.getInventory().appendRecord(RECORD)).isInstanceOf(Result.Ok.class);
    try (ChangeFeed feed = writer.openChangeFeed(1)) {
      assertThat(feed.pollEntries(Duration.ofSeconds(30))).isNotEmpty();
    }
    assertRefused(writer.getAdmin().setPolicy(PAUSE).join(), "forbidden");
    assertRefused(writer.getAdmin().moveLeader("a-1").join(), "forbidden");
    assertRefused(writer.getAdmin().recoverCluster(false).join(), "forbidden");
    assertThat(connectAs("admin", transport).getAdmin().setPolicy(PAUSE).join())
        .isInstanceOf(Result.Ok.class);
  }

  @ParameterizedTest
  @EnumSource
  void theFeedRoleReadsTheFeedAndOrdersButCannotWrite(Transport transport) throws Exception {
    SunlogClient client = connectAs("feed", transport);
    Inventory inventory = client.getInventory();

    try (ChangeFeed feed = client.openChangeFeed(1)) {
      assertThat(feed.pollEntries(Duration.ofSeconds(30))).isNotEmpty();
    }
    assertThat(inventory.getOrder("absent", "o1")).isInstanceOf(Result.Rejected.class);
    assertRefused(inventory.appendRecord(RECORD), "forbidden");
    assertRefused(inventory.deleteEvent("absent"), "forbidden");
  }

  @ParameterizedTest
  @EnumSource
  void cancellingNeedsTheAdminRoleAndBlockingTheWriteRole(Transport transport) throws IOException {
    Inventory writer = connectAs("write", transport).getInventory();
    var block = BlockSeatsRequest.newBuilder().setEventId("absent").setCount(1).build();

    assertThat(connectAs("read", transport).getInventory().getSeatMap("absent", ""))
        .isInstanceOf(Result.Rejected.class);
    assertRefused(connectAs("feed", transport).getInventory().blockSeats(block), "forbidden");
    var codes = ListAccessCodesRequest.newBuilder().setEventId("absent").build();
    Inventory reader = connectAs("read", transport).getInventory();
    assertThat(reader.listChannels("absent")).isInstanceOf(Result.Rejected.class);
    assertRefused(reader.listAccessCodes(codes), "forbidden");
    assertThat(writer.listAccessCodes(codes)).isInstanceOf(Result.Rejected.class);
    assertThat(writer.blockSeats(block)).isInstanceOf(Result.Rejected.class);
    assertRefused(writer.cancelEvent("absent"), "forbidden");
    assertThat(connectAs("admin", transport).getInventory().cancelEvent("absent"))
        .isInstanceOf(Result.Rejected.class);
  }

  @ParameterizedTest
  @EnumSource
  void deletingAnEventWithOrdersNeedsForceAndTheAdminRole(Transport transport) throws IOException {
    Inventory writer = connectAs("write", transport).getInventory();
    Inventory admin = connectAs("admin", transport).getInventory();
    var event =
        CreateEventRequest.newBuilder()
            .setEventId("sold-out")
            .addSections(Section.newBuilder().setName("floor").setSeats(2))
            .build();
    var order =
        CreateOrderRequest.newBuilder().setEventId("sold-out").setBuyer("ann").setCount(2).build();
    writer.createEvent(event).getValueOrThrow();
    writer.createOrder(order).getValueOrThrow();

    assertThat(writer.deleteEvent("sold-out").response().getReason()).isEqualTo("event_not_empty");
    assertThat(admin.deleteEvent("sold-out").response().getReason()).isEqualTo("event_not_empty");
    assertRefused(writer.forceDeleteEvent("sold-out"), "forbidden");
    assertThat(writer.getEvent("sold-out").getValueOrThrow().getSold()).isEqualTo(2);
    assertThat(admin.forceDeleteEvent("sold-out")).isInstanceOf(Result.Ok.class);

    writer.createEvent(event).getValueOrThrow();
    assertThat(writer.deleteEvent("sold-out")).isInstanceOf(Result.Ok.class);
  }

  @Test
  void backupNeedsTheAdminRole() throws IOException {
    SunlogClient writer = connectAs("write", Transport.STREAM);
    assertThatThrownBy(() -> writer.getAdmin().writeBackup(OutputStream.nullOutputStream()))
        .hasMessageContaining(
            "backup needs the role admin, but the token write has the role write");
  }

  @ParameterizedTest
  @EnumSource
  void anotherClustersTokenOrAuthorityIsRefused(Transport transport) throws IOException {
    Credentials otherToken =
        Credentials.readFiles(deployment.getCaFile(), otherDeployment.getTokenFile("admin"));
    Credentials otherAuthority =
        Credentials.readFiles(otherDeployment.getCaFile(), deployment.getTokenFile("admin"));

    Inventory inventory = deployment.connectClient(0, transport, otherToken).getInventory();
    assertRefused(inventory.listEvents(LIST_EVENTS), "unauthenticated");
    assertRefused(inventory.appendRecord(RECORD), "unauthenticated");
    assertRefused(
        deployment
            .connectClient(0, transport, otherAuthority)
            .getInventory()
            .listEvents(LIST_EVENTS),
        "untrusted_certificate");
  }

  @Test
  void withoutATokenHttpServesOnlyTheHealthChecks() throws Exception {
    for (String path :
        new String[] {"/v1/status", "/v1/events", "/v1/log", "/metrics", "/absent"}) {
      HttpResponse<String> response = sendGet(path, "Basic abc");
      assertThat(response.statusCode()).as(path).isEqualTo(401);
      assertThat(response.headers().firstValue("www-authenticate")).contains("Bearer");
      assertThat(sendGet(path, null).statusCode()).as(path).isEqualTo(401);
    }
    assertThat(sendGet("/livez", null).statusCode()).isEqualTo(200);
    assertThat(sendGet("/readyz", null).statusCode()).isEqualTo(200);
    assertThat(sendGet("/v1/log", formatAuthorization("read")).statusCode()).isEqualTo(403);
  }

  @Test
  void withoutATokenGrpcServesOnlyTheHealthService() throws Exception {
    ManagedChannel channel =
        NettyChannelBuilder.forTarget(deployment.getAddress(0, Transport.GRPC))
            .sslContext(deployment.readCredentials("read").getGrpcContext())
            .build();
    try {
      assertThatThrownBy(
              () ->
                  SunlogGrpc.newBlockingStub(channel)
                      .getStatus(GetStatusRequest.getDefaultInstance()))
          .hasMessageContaining("UNAUTHENTICATED");
      TestDeployment.waitUntil(
          () ->
              HealthGrpc.newBlockingStub(channel)
                      .check(HealthCheckRequest.getDefaultInstance())
                      .getStatus()
                  == ServingStatus.SERVING);
    } finally {
      channel.shutdownNow();
    }
  }

  @Test
  void aTokenIsRefusedBeyondItsRate() throws Exception {
    String authorization = formatAuthorization("limited");
    assertThat(sendGet("/v1/events", authorization).statusCode()).isEqualTo(200);
    TestDeployment.waitUntil(
        () -> sendGet("/v1/events", authorization).body().contains("requests_per_second of 1"));
    assertThat(sendGet("/v1/status", authorization).statusCode()).isEqualTo(200);
  }

  @Test
  void commandsTakeTheCredentialFiles() {
    assertThat(executePause("admin").exitCode()).isZero();
    assertThat(executePause("write").error()).contains("set_policy needs the role admin");
  }

  @Test
  void aClientWithoutCredentialsIsToldThatItMayNeedThem() {
    SunlogClient client = deployment.connectClient(0, Transport.STREAM, null);
    assertThat(
            client
                .getAdmin()
                .getStatus(client.getEndpoints().getFirst())
                .join()
                .response()
                .getMessage())
        .contains("requires TLS and a token");
  }

  private static Execution executePause(String tokenName) {
    return Execution.executeCommand(
        "controller",
        "pause",
        "--endpoints",
        deployment.getAddress(0, Transport.GRPC),
        "--ca-file",
        deployment.getCaFile().toString(),
        "--token-file",
        deployment.getTokenFile(tokenName).toString());
  }

  private static SunlogClient connectAs(String tokenName, Transport transport) throws IOException {
    return deployment.connectClient(0, transport, deployment.readCredentials(tokenName));
  }

  private static void assertRefused(Result<?> result, String reason) {
    assertThat(result).isInstanceOf(Result.Invalid.class);
    assertThat(result.response().getReason()).isEqualTo(reason);
  }

  private static String formatAuthorization(String tokenName) throws IOException {
    return "Bearer " + Files.readString(deployment.getTokenFile(tokenName)).strip();
  }

  @Test
  void refusalReachesAClientThatIsStillSendingOverTls() throws Exception {
    URI address = URI.create("https://" + deployment.getAddress(0, Transport.HTTP));
    byte[] body = new byte[16 << 20];
    String head =
        "POST /v1/log HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\nContent-Length: "
            + body.length;
    try (Socket socket =
        createSslContext().getSocketFactory().createSocket(address.getHost(), address.getPort())) {
      socket.getOutputStream().write((head + "\r\n\r\n").getBytes(UTF_8));
      socket.getOutputStream().write(body);

      assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
          .startsWith("HTTP/1.1 401");
    }
  }

  private static SSLContext createSslContext() throws Exception {
    JdkSslContext context =
        (JdkSslContext)
            SslContextBuilder.forClient()
                .sslProvider(SslProvider.JDK)
                .trustManager(deployment.getCaFile().toFile())
                .build();
    return context.context();
  }

  private static HttpResponse<String> sendGet(String path, String authorization) throws Exception {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(
            URI.create("https://" + deployment.getAddress(0, Transport.HTTP) + path));
    if (authorization != null) {
      request.header("Authorization", authorization);
    }
    try (HttpClient client = HttpClient.newBuilder().sslContext(createSslContext()).build()) {
      return client.send(request.build(), HttpResponse.BodyHandlers.ofString());
    }
  }
}
