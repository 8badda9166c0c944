package io.sunlog.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sunlog.api.v1.BackupRequest;
import io.sunlog.api.v1.CreateOrderRequest;
import io.sunlog.api.v1.GetStatusRequest;
import io.sunlog.api.v1.RequestBatch;
import io.sunlog.api.v1.SunlogGrpc;
import io.sunlog.server.RawHttpClient.Answer;
import io.sunlog.server.security.Role;
import io.sunlog.server.security.TokenFile;
import io.sunlog.server.security.TokenGrant;
import io.sunlog.server.security.TokenStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Tests which requests and connections a replica with tokens admits. */
@Timeout(120)
class RequestAdmissionTest {
  private static final int MAX_CONNECTIONS = 3;
  private static final String TOKEN = "token";

  private AdapterFixture fixture;

  @BeforeEach
  void startAdapters(@TempDir Path directory) throws Exception {
    ServerConfiguration plain = TestConfigurations.createCluster(directory, 1).getFirst();
    Instant expiry = Instant.now().plus(Duration.ofDays(1));
    fixture =
        new AdapterFixture(
            TestConfigurations.addSecurity(plain, directory, expiry, TOKEN), MAX_CONNECTIONS);
    // An admitted read or write is then answered with 503 at once.
    fixture.node.hasCredit = false;
  }

  @AfterEach
  void closeResources() throws Exception {
    fixture.closeResources();
  }

  @Test
  void tokenThatIsRemovedBeforeTheBodyExecutesNothing() throws Exception {
    replaceTokens(TOKEN, Role.ADMIN, TokenGrant.UNLIMITED_RATE);
    RawHttpClient client = startPost("/v1/events/e/delete");

    replaceTokens("other", Role.ADMIN, TokenGrant.UNLIMITED_RATE);
    client.sendText("{}");

    assertThat(client.readAnswer().status()).isEqualTo(401);
  }

  @Test
  void roleThatIsLoweredBeforeTheBodyApplies() throws Exception {
    fixture.node.hasCredit = true;
    replaceTokens(TOKEN, Role.ADMIN, TokenGrant.UNLIMITED_RATE);
    RawHttpClient client = startPost("/v1/events/e/cancel");

    replaceTokens(TOKEN, Role.WRITE, TokenGrant.UNLIMITED_RATE);
    client.sendText("{}");

    assertThat(client.readAnswer().status()).isEqualTo(403);
  }

  @Test
  void removalOfATokenEndsItsIdleStream() throws Exception {
    var call = SunlogGrpc.newBlockingV2Stub(fixture.connectGrpc(TOKEN)).execute();
    RequestBatch.Builder batch = RequestBatch.newBuilder();
    batch.addRequestsBuilder().getGetStatusBuilder();
    call.write(batch.build());
    assertThat(call.read().getResponses(0).hasStatus()).isTrue();

    replaceTokens("other", Role.READ, TokenGrant.UNLIMITED_RATE);

    assertThatThrownBy(() -> call.read(20, TimeUnit.SECONDS))
        .hasMessageContainingAll("UNAVAILABLE", "revoked");
  }

  @Test
  void removalOfATokenEndsItsSeatStream() throws Exception {
    RawHttpClient client = fixture.connectHttp();
    client.sendText(
        RawHttpClient.formatRequest("GET", "/v1/events/e/seats/stream?access_token=" + TOKEN, ""));
    // The barrier, and the reads of the seat count and of the seats.
    fixture.answerRequests(3, AdapterFixture.createSeatRange(1));
    assertThat(client.readAnswer().status()).isEqualTo(200);

    replaceTokens("other", Role.READ, TokenGrant.UNLIMITED_RATE);
    fixture.answerRequests(1, AdapterFixture.createSeatRange(1));

    assertThat(client.readRemainingText()).contains("event: snapshot", "event: end", "revoked");
  }

  @Test
  void tokenInAUrlMayHaveOnlyTheReadRole() throws Exception {
    replaceTokens(TOKEN, Role.WRITE, TokenGrant.UNLIMITED_RATE);

    assertThat(
            fixture
                .connectHttp()
                .sendGet("/v1/events/e/seats/stream?access_token=" + TOKEN)
                .status())
        .isEqualTo(403);
  }

  @Test
  void staleReadOfABatchIsNotRefusedForLackOfACredit() throws Exception {
    var call = SunlogGrpc.newBlockingV2Stub(fixture.connectGrpc(TOKEN)).execute();
    RequestBatch.Builder batch = RequestBatch.newBuilder();
    batch
        .addRequestsBuilder()
        .setRequestId(1)
        .getGetSeatRangeBuilder()
        .setEventId("e")
        .setCount(13);
    batch
        .addRequestsBuilder()
        .setRequestId(2)
        .getGetSeatRangeBuilder()
        .setEventId("e")
        .setMaxStalenessMs(1);
    call.write(batch.build());

    assertThat(call.read().getResponses(0).getReason()).isEqualTo("overloaded");
    fixture.answerRequests(1, AdapterFixture.createSeatRange(1));
    assertThat(call.read().getResponses(0).hasSeatRange()).isTrue();
  }

  @Test
  void connectionsWithoutATokenGiveWayToThoseWithOne() throws Exception {
    List<RawHttpClient> anonymousClients = new ArrayList<>();
    while (anonymousClients.size() < MAX_CONNECTIONS) {
      anonymousClients.add(fixture.connectHttp());
      assertThat(anonymousClients.getLast().sendGet("/livez").status()).isEqualTo(200);
    }
    RawHttpClient first = fixture.connectHttp();

    assertThat(sendGet(first, "/v1/status", "").status()).isEqualTo(200);
    assertThat(anonymousClients.getFirst().isAtEndOfInput()).isTrue();
    var stub = SunlogGrpc.newBlockingStub(fixture.connectGrpc(TOKEN));
    assertThat(stub.getStatus(GetStatusRequest.getDefaultInstance()).hasStatus()).isTrue();
    assertThat(sendGet(fixture.connectHttp(), "/v1/status", "").status()).isEqualTo(200);
    assertThat(sendGet(fixture.connectHttp(), "/v1/status", "").status()).isEqualTo(503);
    assertThat(sendGet(first, "/v1/status", "").status()).isEqualTo(200);
  }

  @Test
  void idleConnectionWithATokenGivesWayToANewOne() throws Exception {
    for (int count = 0; count < MAX_CONNECTIONS; count++) {
      assertThat(sendGet(fixture.connectHttp(), "/v1/status", "").status()).isEqualTo(200);
    }
    fixture.waitForQueuedTasks();

    fixture.clockNanos.addAndGet(Duration.ofSeconds(10).toNanos());

    assertThat(sendGet(fixture.connectHttp(), "/v1/status", "").status()).isEqualTo(200);
  }

  @ParameterizedTest
  @ValueSource(strings = {"/metrics", "/v1/dashboard"})
  void monitoringCountsTowardTheRate(String url) throws Exception {
    replaceTokens(TOKEN, Role.READ, 1);
    RawHttpClient client = fixture.connectHttp();
    List<String> messages = new ArrayList<>();

    client.sendText(formatGet(url, "").repeat(20));
    while (messages.size() < 20) {
      messages.add(client.readAnswer().getText("message"));
    }

    assertThat(messages).anyMatch(message -> message.contains("requests_per_second"));
    assertThat(sendGet(client, "/v1/status", "").status()).isEqualTo(200);
  }

  @Test
  void refusalsForTheRateAreCounted() throws Exception {
    fixture.node.hasCredit = true;
    replaceTokens(TOKEN, Role.ADMIN, 1);
    var stub = SunlogGrpc.newBlockingStub(fixture.connectGrpc(TOKEN));
    int overloadedCount = 0;

    // An admitted order is invalid, so it needs no outcome from the node.
    for (int count = 0; count < 30; count++) {
      String reason = stub.createOrder(CreateOrderRequest.getDefaultInstance()).getReason();
      overloadedCount += reason.equals("overloaded") ? 1 : 0;
    }

    assertThat(fixture.node.refusalCount.get()).isPositive().isEqualTo(overloadedCount);
  }

  @Test
  void backupsCountTowardTheRate() throws Exception {
    replaceTokens(TOKEN, Role.ADMIN, 1);
    var stub = SunlogGrpc.newBlockingStub(fixture.connectGrpc(TOKEN));
    List<String> messages = new ArrayList<>();

    while (messages.size() < 30) {
      messages.add(
          stub.streamBackup(BackupRequest.newBuilder().setFeedFrom(-1).build())
              .next()
              .getMessage());
    }

    assertThat(messages).anyMatch(message -> message.contains("requests_per_second"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "/v1/events/e/seats?from=0&from=5",
        "/v1/events/e/seats?from=5&from=5",
        "/v1/events/e/orders?buyer=&buyer=ada",
        "/v1/events/e/seats/5?seat=0",
        "/v1/dashboard?after=1&after=2"
      })
  void repeatedQueryFieldIsInvalid(String url) throws Exception {
    Answer answer = sendGet(fixture.connectHttp(), url, "");

    assertThat(answer.status()).isEqualTo(400);
    assertThat(answer.getText("message")).contains("is given twice");
  }

  @Test
  void getWithABodyIsInvalid() throws Exception {
    RawHttpClient client = fixture.connectHttp();

    Answer answer = sendGet(client, "/v1/events/e/orders", "{'buyer':'ada'}");
    client.sendText(
        formatGet("/v1/events/e/orders", "")
                .replace("Content-Length: 0", "Transfer-Encoding: chunked")
            + "2\r\n{}\r\n0\r\n\r\n");

    assertThat(answer.status()).isEqualTo(400);
    assertThat(answer.getText("message")).contains("query string", "body");
    assertThat(client.readAnswer().status()).isEqualTo(400);
    assertThat(sendGet(client, "/v1/status", "").status()).isEqualTo(200);
  }

  /** Returns a client whose request has been admitted, and lacks its body of two bytes. */
  private RawHttpClient startPost(String url) throws Exception {
    RawHttpClient client = fixture.connectHttp();
    client.sendText(
        "POST "
            + url
            + " HTTP/1.1\r\nHost: localhost\r\nContent-Length: 2\r\nExpect: 100-continue\r\n");
    client.sendText("Authorization: Bearer " + TOKEN + "\r\n\r\n");
    assertThat(client.readAnswer().status()).isEqualTo(100);
    return client;
  }

  private static Answer sendGet(RawHttpClient client, String url, String body) throws IOException {
    client.sendText(formatGet(url, body));
    return client.readAnswer();
  }

  private static String formatGet(String url, String body) {
    return RawHttpClient.formatRequest("GET", url, body)
        .replace("Host:", "Authorization: Bearer " + TOKEN + "\r\nHost:");
  }

  private void replaceTokens(String token, Role role, int requestsPerSecond) throws IOException {
    TokenStore tokens = fixture.configuration.getClientSecurity().tokens();
    TokenGrant grant = new TokenGrant("only", role, requestsPerSecond);
    Files.writeString(
        tokens.getFile(), TokenFile.formatGrants(Map.of(TokenFile.computeDigest(token), grant)));
    assertThat(tokens.reloadFile()).isTrue();
  }
}
