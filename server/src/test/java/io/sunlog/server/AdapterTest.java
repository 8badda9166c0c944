package io.sunlog.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.grpc.ManagedChannel;
import io.grpc.health.v1.HealthCheckRequest;
import io.grpc.health.v1.HealthCheckResponse.ServingStatus;
import io.grpc.health.v1.HealthGrpc;
import io.grpc.netty.NettyChannelBuilder;
import io.sunlog.api.v1.RequestBatch;
import io.sunlog.api.v1.Response;
import io.sunlog.api.v1.SunlogGrpc;
import io.sunlog.core.model.clock.CallerTime;
import io.sunlog.core.model.clock.ClockToken;
import io.sunlog.core.model.log.ClientId;
import io.sunlog.core.model.request.Outcome;
import io.sunlog.core.model.request.Request;
import io.sunlog.core.tuning.ReadStrategy;
import io.sunlog.inventory.Result;
import io.sunlog.inventory.ResultCodec;
import io.sunlog.server.RawHttpClient.Answer;
import io.sunlog.server.grpc.GrpcServer;
import io.sunlog.server.http.HttpServer;
import io.sunlog.server.monitoring.TrafficHistory;
import io.sunlog.server.network.ClientNetwork;
import io.sunlog.server.security.ClientSecurity;
import io.sunlog.server.service.FeedService;
import io.sunlog.server.service.RequestService;
import io.sunlog.server.translation.ClientIdCodec;
import io.sunlog.server.translation.ClockTokenCodec;
import java.io.IOException;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Tests the adapters on outcomes and orderings that a healthy cluster does not produce. */
@Timeout(120)
class AdapterTest {
  private static final int MAX_CONNECTIONS = 3;
  private static final String SESSION = formatSession("test");

  private final ManualNode node = new ManualNode();
  private final Deque<AutoCloseable> resources = new ArrayDeque<>();
  private ServerConfiguration configuration;
  private RawHttpClient http;
  private GrpcServer grpcServer;
  private HttpServer httpServer;

  @BeforeEach
  void startAdapters(@TempDir Path directory) throws IOException {
    configuration = TestConfigurations.createCluster(directory, 1).getFirst();
    ClientNetwork network =
        registerResource(new ClientNetwork(MAX_CONNECTIONS, node.getEventLoopMigrator(), () -> 0));
    FeedService feed = registerResource(new FeedService(node, configuration.node()));
    TrafficHistory traffic = new TrafficHistory(configuration.node().membership());
    RequestService service = new RequestService(node, configuration.node(), feed, network, traffic);
    grpcServer =
        registerResource(
            new GrpcServer(configuration.grpcAddress(), service, network, ClientSecurity.NONE));
    Monitoring monitoring =
        registerResource(
            new Monitoring(node, configuration, traffic, service.getStreamHub(), Map::of));
    httpServer =
        registerResource(
            new HttpServer(
                configuration.httpAddress(),
                service,
                monitoring.getResources(),
                network,
                ClientSecurity.NONE));
    http = connectHttp();
  }

  @AfterEach
  void closeResources() throws Exception {
    for (AutoCloseable resource : resources) {
      resource.close();
    }
  }

  @Test
  void outcomesMapToStatusCodes() throws Exception {
    assertThat(completeWrite(new Outcome.Unknown(Outcome.Reason.TIMEOUT)).status()).isEqualTo(504);
    assertThat(completeWrite(new Outcome.SessionExpired()).status()).isEqualTo(410);
    Answer overloaded = completeWrite(new Outcome.Unknown(Outcome.Reason.OVERLOADED));
    assertThat(overloaded.status()).isEqualTo(503);
    assertThat(overloaded.headers()).containsKey("retry-after");
    assertThat(overloaded.getText("outcome")).isEqualTo("unknown");
    assertThat(overloaded.getText("reason")).isEqualTo("overloaded");
  }

  @Test
  void requestWithoutCreditIsRefusedBeforeItsTranslation() throws IOException {
    node.hasCredit = false;

    assertThat(http.sendPost("/v1/log", "{'client_id':'malformed'}").getText("reason"))
        .isEqualTo("overloaded");
    assertThat(http.sendGet("/v1/events/e").getText("reason")).isEqualTo("overloaded");
    assertThat(http.sendGet("/v1/status").status()).isEqualTo(200);
    assertThat(node.submissions).isEmpty();
  }

  @Test
  void streamWithoutCreditRefusesReadsAndWritesButAnswersStatusRequests() throws Exception {
    node.hasCredit = false;
    ManagedChannel channel =
        NettyChannelBuilder.forAddress(configuration.grpcAddress()).usePlaintext().build();
    resources.push(channel::shutdownNow);
    var call = SunlogGrpc.newBlockingV2Stub(channel).withCompression("gzip").execute();
    RequestBatch.Builder batch = RequestBatch.newBuilder();
    batch.addRequestsBuilder().setRequestId(4).getGetSeatBuilder().setEventId("e");
    batch.addRequestsBuilder().setRequestId(5).getGetStatusBuilder();
    batch.addRequestsBuilder().setRequestId(6).getAppendRecordBuilder();

    call.write(batch.build());

    assertThat(call.read().getResponsesList())
        .map(response -> response.getRequestId() + response.getReason())
        .containsExactly("4overloaded", "5", "6overloaded");
    assertThat(node.submissions).isEmpty();
  }

  @Test
  void webPagesOfOtherSitesAreRefused() throws IOException {
    assertInvalid(getStatusWith("Host: localhost:1\r\nOrigin: http://localhost:2"), 403, "Origin");
    assertInvalid(getStatusWith("Host: localhost:1\r\nOrigin: null"), 403, "Origin");
    assertInvalid(getStatusWith("Host: rebound.example:1"), 403, "Host", "rebound.example");
    assertInvalid(getStatusWith("Host: 127.0.0.1.example"), 403, "Host");
    assertInvalid(getStatusWith("Host: a.example:1\r\nOrigin: http://a.example:1"), 403, "Host");
    assertThat(getStatusWith("Host: localhost:1\r\nOrigin: http://localhost:1").status())
        .isEqualTo(200);
    assertThat(getStatusWith("Host: 127.0.0.1:1").status()).isEqualTo(200);
    assertThat(getStatusWith("Host: [::1]:1").status()).isEqualTo(200);
  }

  private Answer getStatusWith(String headers) throws IOException {
    http.sendText("GET /v1/status HTTP/1.1\r\n" + headers + "\r\n\r\n");
    return http.readAnswer();
  }

  @Test
  void statusAndLivenessNeedNoQuorum() throws IOException {
    assertThat(http.sendGet("/livez").status()).isEqualTo(200);
    assertThat(http.sendGet("/readyz").status()).isEqualTo(503);
    JsonNode status = http.sendGet("/v1/status").body();
    assertThat(status.get("role").asText()).isEqualTo("learner");
    assertThat(status.get("leader").isNull()).isTrue();
    assertThat(status.get("commit_index").isNumber()).isTrue();
  }

  @Test
  void invalidRequestsNameTheFieldAndNeverReachTheReplica() throws IOException {
    String holds = "/v1/events/e/holds";
    String start = "{" + SESSION + ",'buyer':'b',";
    assertInvalid(http.sendPost(holds, start + "'count':'2'}"), 400, "count", "\"2\"");
    assertInvalid(http.sendPost(holds, start + "'count':1.5}"), 400, "count", "1.5");
    assertInvalid(
        http.sendPost(holds, start + "'seats':[4294967297]}"), 400, "seats", "4294967297");
    assertInvalid(
        http.sendPost(holds, start + "'seats':[1],'count':1}"), 400, "seats excludes count");
    assertInvalid(http.sendPost(holds, start + "'count':1,'ttl_s':0}"), 400, "ttl_s", "is 0");
    assertInvalid(http.sendPost(holds, start + "'count':1,'ttl':5}"), 400, "unknown field \"ttl\"");
    assertInvalid(
        http.sendPost(holds, start + "'count':1,'event_id':'f'}"), 400, "event_id", "twice");
    assertInvalid(http.sendPost(holds, start + "'count':1,'section':'\\ud800'}"), 400, "section");
    assertInvalid(http.sendPost(holds, start + "'buyer':'c'}"), 400, "Duplicate", "buyer");
    assertInvalid(http.sendPost(holds, start + "'seats':" + "[".repeat(5000)), 400, "nesting");
    assertInvalid(http.sendPost(holds, "buyer=b"), 400, "not valid JSON");
    assertInvalid(
        http.sendPost(holds, "{" + formatSession("other") + "}"), 400, "client_id", "not issued");
    assertInvalid(http.sendPost(holds, "{" + SESSION.replace(":1", ":0") + "}"), 400, "sequence");
    assertInvalid(
        http.sendPost("/v1/log", "{" + SESSION + ",'data':'" + "A".repeat(90_000) + "'}"),
        413,
        "data");
    assertInvalid(http.sendPost(holds, " ".repeat(2 << 20)), 413, "body");
    assertInvalid(http.sendPost("/v1/admin/policy", "{'paused':true,'leader':'x'}"), 400, "leader");
    assertInvalid(http.sendGet("/v1/events/e/seats/x"), 400, "seat", "\"x\"");
    assertInvalid(http.sendGet("/v1/events/%zz"), 400, "zz");
    assertInvalid(http.sendGet("/v1/log?limit=-1"), 400, "limit", "-1");
    assertInvalid(http.sendGet("/v1/clients"), 405, "takes POST");
    http.sendText("POST /v1/clients HTTP/1.1\r\nHost: localhost\r\nOrigin: http://other\r\n\r\n");
    assertInvalid(http.readAnswer(), 403, "Origin");
    http.sendText("not HTTP at all\r\n\r\n");
    assertInvalid(http.readAnswer(), 400, "malformed");
    assertThat(http.isAtEndOfInput()).isTrue();
    assertThat(node.submissions).isEmpty();
  }

  @Test
  void wrongTypeIsNamedAndNotQuotedAsAString() throws IOException {
    String holds = "/v1/events/e/holds";
    assertInvalid(http.sendPost(holds, "{'buyer':42}"), 400, "buyer", "is the number 42");
    assertInvalid(http.sendPost(holds, "{'count':true}"), 400, "count", "is true");
    assertInvalid(http.sendPost(holds, "{'count':[1]}"), 400, "count", "is an array");
    assertInvalid(http.sendPost(holds, "{'seats':{}}"), 400, "seats", "is an object");
  }

  @Test
  void queryThatIsNotUtf8IsInvalid() throws IOException {
    assertInvalid(http.sendGet("/v1/events/e/holds?buyer=zo%EB"), 400, "zo%EB", "not UTF-8");
  }

  @RepeatedTest(20) // The half-close races with the responses.
  void pipelinedRequestsAreAnsweredInOrderAfterAHalfClose() throws Exception {
    int groupSize = 100;
    http.sendText(
        RawHttpClient.formatRequest("GET", "/v1/events/e/seats/1", "").repeat(3 * groupSize));
    http.closeOutput();
    for (int group = 0; group < 3; group++) {
      List<ManualNode.Submission> submissions = takeSubmissions(groupSize);
      for (int i = groupSize - 1; i >= 0; i--) {
        submissions.get(i).callback().accept(createAnswer(i, new Result.Seat(0, 0)));
      }
      for (int i = 0; i < groupSize; i++) {
        assertThat(http.readAnswer().body().get("index").asLong()).isEqualTo(i);
      }
    }
    assertThat(http.isAtEndOfInput()).isTrue();
  }

  @Test
  void pipelinedWriteRunsAloneOnItsConnection() throws Exception {
    String read = RawHttpClient.formatRequest("GET", "/v1/events/e/seats/1", "");
    String write = RawHttpClient.formatRequest("POST", "/v1/events/e/open", "{" + SESSION + "}");
    http.sendText(read + read + write + write + read + read);

    for (int groupSize : new int[] {2, 1, 1, 2}) {
      List<ManualNode.Submission> group = takeSubmissions(groupSize);
      // Requests that start together are submitted before the loop reads another connection's.
      try (RawHttpClient other = new RawHttpClient(configuration.httpAddress())) {
        assertThat(other.sendGet("/livez").status()).isEqualTo(200);
      }
      assertThat(node.submissions).isEmpty();
      for (ManualNode.Submission submission : group) {
        assertThat(submission.request() instanceof Request.Read).isEqualTo(groupSize == 2);
        submission.callback().accept(new Outcome.Unknown(Outcome.Reason.TIMEOUT));
      }
      for (int index = 0; index < groupSize; index++) {
        assertThat(http.readAnswer().status()).isEqualTo(504);
      }
    }
  }

  @Test
  void continueFollowsTheResponseToAPendingRequest() throws Exception {
    http.sendText(
        RawHttpClient.formatRequest("GET", "/v1/events/e/seats/1", "")
            + "POST /v1/log HTTP/1.1\r\nHost: localhost\r\nExpect: 100-continue\r\n"
            + "Content-Length: 2\r\n\r\n");
    node.submissions.take().callback().accept(createAnswer(1, new Result.Seat(0, 0)));

    assertThat(http.readAnswer().status()).isEqualTo(200);
    assertThat(http.readAnswer().status()).isEqualTo(100);
    http.sendText("{}");
    assertInvalid(http.readAnswer(), 400, "client_id");
  }

  @Test
  void absoluteTargetReplacesTheHostHeader() throws IOException {
    http.sendText("GET HTTP://localhost:1/v1/status HTTP/1.1\r\nHost: other.example\r\n\r\n");
    assertThat(http.readAnswer().getText("role")).isEqualTo("learner");
    http.sendText("GET http://other.example/v1/status HTTP/1.1\r\nHost: localhost\r\n\r\n");
    assertInvalid(http.readAnswer(), 403, "other.example");
    assertThat(http.sendGet("http://localhost/livez").status()).isEqualTo(200);
    assertInvalid(http.sendGet("http://localhost/v1/log?limit=-1"), 400, "limit");
    assertInvalid(http.sendGet("http://user@localhost/livez"), 400, "user@localhost");
  }

  @Test
  void onlyHttp10MayOmitTheHostHeader() throws IOException {
    assertInvalid(getStatusWith("Accept: */*"), 400, "one Host header, but has 0");
    assertInvalid(getStatusWith("Host: localhost\r\nHost: localhost"), 400, "but has 2");
    assertInvalid(getStatusWith("Host: localhost:1/a b"), 400, "localhost:1/a b");
    http.sendText("OPTIONS /livez HTTP/1.0\r\n\r\n");
    assertThat(http.readAnswer().status()).isEqualTo(200);
  }

  @Test
  void wrongMethodGetsTheAllowedOnes() throws IOException {
    http.sendText(RawHttpClient.formatRequest("DELETE", "/v1/log", ""));
    Answer answer = http.readAnswer();

    assertInvalid(answer, 405, "takes GET or POST, not DELETE");
    assertThat(answer.headers()).containsEntry("allow", "GET, POST, HEAD");
    assertInvalid(http.sendPost("/livez", ""), 405, "takes GET or OPTIONS, not POST");
    assertInvalid(http.sendPost("/v1/absent", ""), 404, "does not exist");
  }

  @Test
  void everyResponseHasADate() throws IOException {
    for (String path : List.of("/livez", "/v1/status", "/absent")) {
      assertThat(http.sendGet(path).headers().get("date"))
          .matches("[A-Z][a-z]{2}, [0-9]{2} [A-Z][a-z]{2} 2[0-9]{3} [0-9:]{8} GMT");
    }
  }

  @Test
  void largeResponsesArriveWholeAndInOrderBeforeTheConnectionCloses() throws Exception {
    http.sendText(RawHttpClient.formatRequest("GET", "/v1/events/e/seats/1", "").repeat(3));
    http.closeOutput();
    List<String> states = List.of("fhs.fsh".repeat(1_000_000), "f", "hsf".repeat(50_000));
    List<ManualNode.Submission> submissions = takeSubmissions(states.size());
    for (int index = 0; index < states.size(); index++) {
      byte[] bytes = states.get(index).getBytes(StandardCharsets.US_ASCII);
      submissions.get(index).callback().accept(createAnswer(1, new Result.SeatRange(0, bytes)));
    }

    // The socket buffers fill meanwhile, so that the server must wait for writability.
    Thread.sleep(300);
    for (String expected : states) {
      assertThat(http.readAnswer().getText("states").equals(expected)).isTrue();
    }
    assertThat(http.isAtEndOfInput()).isTrue();
  }

  @Test
  void refusalReachesAClientThatIsStillSendingItsLastRequest() throws IOException {
    String request = RawHttpClient.formatRequest("POST", "/v1/log", " ".repeat(16 << 20));

    http.sendText(request.replace("Host:", "Connection: close\r\nHost:"));

    assertInvalid(http.readAnswer(), 413, "body");
    assertThat(http.isAtEndOfInput()).isTrue();
  }

  @Test
  void compactedFeedNamesTheFirstIndexKept() throws Exception {
    http.sendText(RawHttpClient.formatRequest("GET", "/v1/log?from=3", ""));
    node.submissions
        .take()
        .callback()
        .accept(new Outcome.Answered(10, ReadStrategy.LEADER, 0, new byte[0]));
    Answer answer = http.readAnswer();
    assertInvalid(answer, 400, "first index kept is 11");
    assertThat(answer.body().get("next_index").asLong()).isEqualTo(11);
  }

  @Test
  void connectionsBeyondTheCapAreClosed() throws IOException {
    openConnectionsUpToTheCap();
    Socket grpcSocket = registerResource(new Socket());
    grpcSocket.connect(configuration.grpcAddress());
    grpcSocket.setSoTimeout(60_000);
    assertThat(connectHttp().isAtEndOfInput()).isTrue();
    // Only the HTTP/2 preface and GOAWAY precede the end of the stream.
    assertThat(grpcSocket.getInputStream().readAllBytes()).hasSizeLessThan(256);
    assertThat(http.sendGet("/livez").status()).isEqualTo(200);
  }

  @Test
  void connectionsBeyondTheCapGetOnlyHealthChecks() throws IOException {
    openConnectionsUpToTheCap();
    for (int i = 0; i < 200; i++) {
      // The client leaves these open, so they are more than the server keeps.
      Answer refusal = connectHttp().sendGet("/v1/events/e/seats/0");
      assertThat(refusal.status()).isEqualTo(503);
      assertThat(refusal.getText("message")).contains("cap of " + MAX_CONNECTIONS);
    }

    assertThat(connectHttp().sendGet("/livez").status()).isEqualTo(200);
    assertThat(connectHttp().sendGet("/readyz").status())
        .isEqualTo(http.sendGet("/readyz").status());
    ManagedChannel channel =
        NettyChannelBuilder.forAddress(configuration.grpcAddress()).usePlaintext().build();
    resources.push(channel::shutdownNow);
    var health = HealthGrpc.newBlockingStub(channel).check(HealthCheckRequest.getDefaultInstance());
    assertThat(health.getStatus()).isIn(ServingStatus.SERVING, ServingStatus.NOT_SERVING);
    assertThatThrownBy(() -> SunlogGrpc.newBlockingV2Stub(channel).execute().read())
        .hasMessageContainingAll("UNAVAILABLE", "cap of " + MAX_CONNECTIONS);
  }

  private void openConnectionsUpToTheCap() throws IOException {
    for (int i = 1; i < MAX_CONNECTIONS; i++) {
      assertThat(connectHttp().sendGet("/livez").status()).isEqualTo(200);
    }
  }

  @Test
  void streamAnswersEveryRequestOnceBeyondItsInFlightLimit() throws Exception {
    ManagedChannel channel =
        NettyChannelBuilder.forAddress(configuration.grpcAddress()).usePlaintext().build();
    resources.push(channel::shutdownNow);
    var call = SunlogGrpc.newBlockingV2Stub(channel).execute();
    int batchSize = 140_000;
    for (int batchIndex = 0; batchIndex < 3; batchIndex++) {
      RequestBatch.Builder batch = RequestBatch.newBuilder();
      for (int i = 0; i < batchSize; i++) {
        batch
            .addRequestsBuilder()
            .setRequestId((long) batchIndex * batchSize + i)
            .getGetSeatBuilder()
            .setEventId("e");
      }
      call.write(batch.build());
    }
    call.halfClose();
    Set<Long> requestIds = new HashSet<>();
    for (int batchCount : new int[] {2, 1}) {
      takeSubmissions(batchCount * batchSize)
          .forEach(
              submission -> submission.callback().accept(createAnswer(7, new Result.Seat(5, 0))));
      int expectedCount = requestIds.size() + batchCount * batchSize;
      while (requestIds.size() < expectedCount) {
        for (Response response : call.read().getResponsesList()) {
          assertThat(requestIds.add(response.getRequestId())).isTrue();
          assertThat(response.getSeat().getHoldId()).isEqualTo("h5");
        }
      }
    }
    assertThat(call.read()).isNull();
  }

  @Test
  void drainClosesAnHttpConnectionAfterItsPendingAnswers() throws Exception {
    http.sendText(RawHttpClient.formatRequest("GET", "/v1/events/e/seats/1", "").repeat(2));
    List<ManualNode.Submission> submissions = takeSubmissions(2);
    httpServer.startDrain();
    submissions.forEach(each -> each.callback().accept(createAnswer(7, new Result.Seat(0, 0))));

    assertThat(http.readAnswer().headers()).doesNotContainKey("connection");
    assertThat(http.readAnswer().headers()).containsEntry("connection", "close");
    assertThat(http.isAtEndOfInput()).isTrue();
  }

  @Test
  void drainEndsAStreamAfterItsPendingAnswers() throws Exception {
    ManagedChannel channel =
        NettyChannelBuilder.forAddress(configuration.grpcAddress()).usePlaintext().build();
    resources.push(channel::shutdownNow);
    var call = SunlogGrpc.newBlockingV2Stub(channel).execute();
    RequestBatch.Builder batch = RequestBatch.newBuilder();
    batch.addRequestsBuilder().setRequestId(4).getGetSeatBuilder().setEventId("e");
    call.write(batch.build());
    ManualNode.Submission submission = node.submissions.take();
    grpcServer.startDrain();
    submission.callback().accept(createAnswer(7, new Result.Seat(5, 0)));

    assertThat(call.read().getResponses(0).getRequestId()).isEqualTo(4);
    assertThatThrownBy(call::read).hasMessage("UNAVAILABLE: the replica is draining");
  }

  @Test
  void aReadReturnsATokenFromItsArrivalAndPassesOneToTheReplica() throws Exception {
    ClockToken before = node.issueClockToken();
    http.sendText(RawHttpClient.formatRequest("GET", "/v1/events/e/seats/5", ""));
    ManualNode.Submission first = node.submissions.take();
    ClockToken after = node.issueClockToken();
    assertThat(getCallerTime(first)).isNull();
    first.callback().accept(createAnswer(7, new Result.Seat(5, 0)));
    Answer answer = http.readAnswer();
    assertThat(answer.body().get("clock_min_age_ms").asInt()).isBetween(200, 3000);

    String url = "/v1/events?clock_token=" + answer.getText("clock_token") + "&clock_elapsed_ms=";
    http.sendText(RawHttpClient.formatRequest("GET", url + 700, ""));
    CallerTime time = getCallerTime(node.submissions.take());
    assertThat(time.elapsedNanos()).isEqualTo(700_000_000);
    assertThat(time.token().issueNanos()).isBetween(before.issueNanos(), after.issueNanos());
    assertThat(time.isUsableBy(before.bootId())).isTrue();
    http.sendText(RawHttpClient.formatRequest("GET", url + Long.MAX_VALUE, ""));
    assertThat(getCallerTime(node.submissions.take()).isUsableBy(before.bootId())).isFalse();
  }

  @Test
  void malformedClockFieldsAreInvalid() throws Exception {
    String token = http.sendGet("/v1/status").getText("clock_token");
    String altered =
        token.substring(0, 20) + (token.charAt(20) == 'A' ? 'B' : 'A') + token.substring(21);
    for (String text : List.of("!", "abcd", altered)) {
      assertInvalid(
          http.sendGet("/v1/events?clock_elapsed_ms=1&clock_token=" + text),
          400,
          "clock_token",
          text);
    }
    String url = "/v1/events?clock_token=" + token;
    assertInvalid(http.sendGet(url), 400, "clock_elapsed_ms is required");
    assertInvalid(http.sendGet(url + "&clock_elapsed_ms=-1"), 400, "clock_elapsed_ms", "-1");
    assertInvalid(http.sendGet("/v1/events?clock_elapsed_ms=1"), 400, "clock_token is required");
    assertThat(node.submissions).isEmpty();
  }

  @Test
  void aBatchSharesOneClockTokenAndAMalformedOneFailsOnlyItsReads() throws Exception {
    ManagedChannel channel =
        NettyChannelBuilder.forAddress(configuration.grpcAddress()).usePlaintext().build();
    resources.push(channel::shutdownNow);
    var call = SunlogGrpc.newBlockingV2Stub(channel).execute();
    var foreignToken = new ClockToken(99, -5);
    RequestBatch.Builder batch =
        RequestBatch.newBuilder()
            .setClockToken(ClockTokenCodec.formatToken(foreignToken))
            .setClockElapsedMs(700);
    batch.addRequestsBuilder().getGetSeatBuilder().setEventId("e");
    batch.addRequestsBuilder().getGetSeatBuilder().setEventId("e");
    call.write(batch.build());
    List<Boolean> tokenPresence = new ArrayList<>();
    for (ManualNode.Submission submission : takeSubmissions(2)) {
      assertThat(getCallerTime(submission)).isEqualTo(new CallerTime(foreignToken, 700_000_000));
      submission.callback().accept(createAnswer(7, new Result.Seat(5, 0)));
      tokenPresence.add(!call.read().getResponses(0).getClockToken().isEmpty());
    }
    assertThat(tokenPresence).containsExactly(true, false);

    batch.setClockToken("malformed").getRequestsBuilder(1).getCreateClientBuilder();
    call.write(batch.build());
    assertThat(call.read().getResponses(0).getMessage()).contains("clock_token", "malformed");
    assertThat(node.submissions.take().request()).isInstanceOf(Request.IssueClientId.class);
  }

  private static CallerTime getCallerTime(ManualNode.Submission submission) {
    return ((Request.Read) submission.request()).callerTime();
  }

  private static String formatSession(String clusterId) {
    return "'client_id':'"
        + new ClientIdCodec(clusterId).formatClientId(new ClientId(1, 2))
        + "','sequence':1";
  }

  private static Outcome createAnswer(long index, Result result) {
    return new Outcome.Answered(index, ReadStrategy.LEADER, 0, ResultCodec.encodeResult(result));
  }

  private static void assertInvalid(Answer answer, int expectedStatus, String... expectedParts) {
    assertThat(answer.getText("message")).contains(expectedParts);
    assertThat(answer.getText("outcome")).isEqualTo("invalid");
    assertThat(answer.status()).isEqualTo(expectedStatus);
  }

  private Answer completeWrite(Outcome outcome) throws Exception {
    http.sendText(
        RawHttpClient.formatRequest("POST", "/v1/events/e/open", "\uFEFF{" + SESSION + "}"));
    node.submissions.take().callback().accept(outcome);
    return http.readAnswer();
  }

  private List<ManualNode.Submission> takeSubmissions(int count) throws InterruptedException {
    List<ManualNode.Submission> submissions = new ArrayList<>();
    while (submissions.size() < count) {
      submissions.add(node.submissions.take());
    }
    return submissions;
  }

  private RawHttpClient connectHttp() throws IOException {
    return registerResource(new RawHttpClient(configuration.httpAddress()));
  }

  private <T extends AutoCloseable> T registerResource(T resource) {
    resources.push(resource);
    return resource;
  }
}
