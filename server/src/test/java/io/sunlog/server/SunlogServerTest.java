package io.sunlog.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.grpc.ManagedChannel;
import io.grpc.health.v1.HealthCheckRequest;
import io.grpc.health.v1.HealthCheckResponse.ServingStatus;
import io.grpc.health.v1.HealthGrpc;
import io.grpc.netty.NettyChannelBuilder;
import io.grpc.reflection.v1.ServerReflectionGrpc;
import io.grpc.reflection.v1.ServerReflectionRequest;
import io.sunlog.api.v1.CreateHoldRequest;
import io.sunlog.api.v1.LogEntry;
import io.sunlog.api.v1.Outcome;
import io.sunlog.api.v1.ReadLogRequest;
import io.sunlog.api.v1.RequestBatch;
import io.sunlog.api.v1.Response;
import io.sunlog.api.v1.SunlogGrpc;
import io.sunlog.server.RawHttpClient.Answer;
import java.io.IOException;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs whole clusters in this process, over real sockets and files. */
@Timeout(120)
class SunlogServerTest {
  private static final String EVENT =
      "'event_id':'gala','sections':[{'name':'floor','seats':10,'row_length':5}]";

  private final Deque<AutoCloseable> resources = new ArrayDeque<>();
  private final List<RawHttpClient> connections = new ArrayList<>();
  @TempDir Path directory;
  private List<ServerConfiguration> configurations;
  private String clientId;
  private int sequence;

  @AfterEach
  void stopCluster() throws Exception {
    while (!resources.isEmpty()) {
      resources.pop().close();
    }
    connections.clear();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void saleOverHttpSurvivesARestart(int replicaCount) throws Exception {
    createCluster(replicaCount);
    Answer hold = sendWrite("/v1/events/gala/holds", "'buyer':'zoë k','count':2");
    assertThat(hold.body().get("seats").toString()).isEqualTo("[0,1]");
    assertThat(hold.body().get("expires_in_s").intValue()).isEqualTo(600);
    RawHttpClient reader = connections.getLast();
    assertThat(reader.sendGet("/v1/events/gala/seats/1").getText("hold_id"))
        .isEqualTo(hold.getText("hold_id"));
    assertThat(reader.sendGet("/v1/events/gala/holds?buyer=zo%C3%AB+k").body().get("holds"))
        .hasSize(1);
    assertThat(sendWrite("/v1/events/gala/orders", "'buyer':'ben','seats':[1]").status())
        .isEqualTo(409);
    String purchaseUrl = "/v1/events/gala/holds/" + hold.getText("hold_id") + "/purchase";
    Answer order = sendWrite(purchaseUrl, "'buyer':'zoë k'");
    assertThat(reader.sendPost(purchaseUrl, formatWrite("'buyer':'ben'")).getText("reason"))
        .isEqualTo("sequence_reused");

    stopCluster();
    startCluster();
    reader = connections.getLast();
    assertThat(reader.sendPost(purchaseUrl, formatWrite("'buyer':'zoë k'")).body())
        .isEqualTo(order.body());
    assertThat(reader.sendGet("/v1/events/gala/seats?from=1&count=3").getText("states"))
        .isEqualTo("sff");
    assertThat(
            reader.sendGet("/v1/events/gala/orders/" + order.getText("order_id")).getText("buyer"))
        .isEqualTo("zoë k");
    assertThat(reader.sendGet("/v1/events/gala/holds/" + hold.getText("hold_id")).status())
        .isEqualTo(404);
    Answer summary = reader.sendGet("/v1/events/gala");
    assertThat(Stream.of("free", "held", "sold").map(summary::getText))
        .containsExactly("8", "0", "2");
    assertThat(summary.getText("read_strategy")).isIn("leader", "quorum");

    JsonNode entries = reader.sendGet("/v1/log?from=1").body().get("entries");
    assertThat(entries.valueStream().map(entry -> entry.get("index").intValue()))
        .isEqualTo(IntStream.rangeClosed(1, entries.size()).boxed().toList());
    assertThat(
            entries.findValues("skipped_write").stream().map(entry -> entry.get("reason").asText()))
        .contains("sequence_reused");
    assertThat(reader.sendGet("/v1/log?from=1&event=gala").body().findValuesAsText("operation"))
        .containsExactly("create_event", "create_hold", "create_order", "purchase_hold");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void holdOverGrpcExpiresInTheFeedStream(int replicaCount) throws Exception {
    createCluster(replicaCount);
    ManagedChannel channel =
        NettyChannelBuilder.forAddress(configurations.getLast().grpcAddress())
            .usePlaintext()
            .build();
    resources.push(channel::shutdownNow);
    var stub = SunlogGrpc.newBlockingV2Stub(channel);
    var feed = stub.streamLog(ReadLogRequest.newBuilder().setFrom(1).setEvent("gala").build());
    String holdId =
        stub.createHold(
                CreateHoldRequest.newBuilder()
                    .setClientId(clientId)
                    .setSequence(2)
                    .setEventId("gala")
                    .setBuyer("ana")
                    .addSeats(4)
                    .setTtlS(1)
                    .build())
            .getHoldResult()
            .getHoldId();
    List<LogEntry> entries = new ArrayList<>();
    while (entries.size() < 3) {
      Response page = feed.read();
      assertThat(page.getOutcome()).isEqualTo(Outcome.OUTCOME_OK);
      entries.addAll(page.getLogPage().getEntriesList());
    }
    assertThat(entries.get(2).getExpiry().getExpiredHoldIdsList()).containsExactly(holdId);
    assertThat(entries.get(2).getLogTimeMs() - entries.get(1).getLogTimeMs())
        .isGreaterThanOrEqualTo(1000);

    var stream = stub.execute();
    RequestBatch.Builder batch = RequestBatch.newBuilder();
    batch
        .addRequestsBuilder()
        .setRequestId(9)
        .getPurchaseHoldBuilder()
        .setClientId(clientId)
        .setSequence(3)
        .setEventId("gala")
        .setBuyer("ana")
        .setHoldId(holdId);
    stream.write(batch.build());
    assertThat(stream.read().getResponses(0).getReason()).isEqualTo("hold_expired");

    var health =
        HealthGrpc.newBlockingV2Stub(channel).watch(HealthCheckRequest.getDefaultInstance());
    ServingStatus status;
    do {
      status = health.read().getStatus();
    } while (status != ServingStatus.SERVING);
    var reflection = ServerReflectionGrpc.newBlockingV2Stub(channel).serverReflectionInfo();
    reflection.write(ServerReflectionRequest.newBuilder().setListServices("").build());
    assertThat(reflection.read().getListServicesResponse().toString())
        .contains(SunlogGrpc.SERVICE_NAME);
  }

  @Test
  void findsABuyerByEscapedOrUnescapedUtf8() throws Exception {
    createCluster(1);
    sendWrite("/v1/events/gala/orders", "'buyer':'Åsa à 山田','count':1");
    for (String buyer :
        List.of("%C3%85sa+%C3%A0+%E5%B1%B1%E7%94%B0", "Åsa+à+山田", "Åsa+%C3%A0+山田")) {
      Answer page = connections.getFirst().sendGet("/v1/events/gala/orders?buyer=" + buyer);
      assertThat(page.body().get("orders")).as(buyer).hasSize(1);
    }
  }

  @Test
  void resentChangeRunsOnce() throws Exception {
    createCluster(1);
    RawHttpClient http = connections.getFirst();
    String path = "/v1/admin/policy";
    String clientId = http.sendPost("/v1/clients", "{}").getText("client_id");
    String pause = "{'paused':true,'client_id':'" + clientId + "','sequence':1}";

    Answer first = http.sendPost(path, pause);

    assertThat(first.status()).isEqualTo(200);
    assertThat(http.sendPost(path, "{'paused':false}").status()).isEqualTo(200);
    assertThat(http.sendPost(path, pause).getText("index")).isEqualTo(first.getText("index"));
    assertThat(http.sendGet(path).body().get("policy").path("paused").asBoolean()).isFalse();
    assertThat(http.sendPost(path, pause.replace(":true", ":false")).getText("reason"))
        .isEqualTo("sequence_reused");
  }

  @Test
  void changeThatIsParsedLateDoesNotUndoLaterOne() throws Exception {
    createCluster(1);
    RawHttpClient earlier = connections.getFirst();
    String path = "/v1/admin/policy";
    String body =
        "{\"paused\":true,\"expected_revision\":%s}"
            .formatted(earlier.sendGet(path).getText("revision"));
    earlier.sendText(
        "POST %s HTTP/1.1\r\nHost: localhost\r\nExpect: 100-continue\r\nContent-Length: %d\r\n\r\n"
            .formatted(path, body.length()));
    assertThat(earlier.readAnswer().status()).isEqualTo(100);
    try (RawHttpClient later = new RawHttpClient(configurations.getFirst().httpAddress())) {
      assertThat(later.sendPost(path, "{'paused':false}").status()).isEqualTo(200);
    }

    earlier.sendText(body);

    assertThat(earlier.readAnswer().getText("reason")).isEqualTo("revision_mismatch");
  }

  @Test
  void pinRightAfterAnEditOfTheFileHoldsAtTheRestart() throws Exception {
    ServerConfiguration free = TestConfigurations.createCluster(directory, 1).getFirst();
    String document =
        """
        cluster_id: test
        replica_id: a
        data_directory: data
        listen: {peer: "127.0.0.1:%1$d", grpc: "127.0.0.1:%2$d", http: "127.0.0.1:%3$d"}
        replicas: [{id: a, region: a, peer: "127.0.0.1:%1$d"}]
        settings: {read_strategy: auto}
        """
            .formatted(
                free.node().peerAddresses().getFirst().getPort(),
                free.grpcAddress().getPort(),
                free.httpAddress().getPort());
    Path file = Files.writeString(directory.resolve("sunlog.yaml"), document);
    configurations = List.of(ServerConfiguration.load(file));
    startCluster();
    String path = "/v1/admin/policy";
    assertThat(connections.getFirst().sendPost(path, "{'paused':true}").status()).isEqualTo(200);

    Files.writeString(file, document.replace("auto", "leader"));
    assertThat(connections.getFirst().sendPost(path, "{'read_strategy':'quorum'}").status())
        .isEqualTo(200);
    stopCluster();
    configurations = List.of(ServerConfiguration.load(file));
    startCluster();

    JsonNode policy = connections.getFirst().sendGet("/v1/status").body().get("policy");
    assertThat(policy.get("pinned_read_strategy").asText()).isEqualTo("quorum");
  }

  @Test
  void operatorMovesTheLeaderAndPinsTheReadStrategy() throws Exception {
    createCluster(3);
    RawHttpClient http = connections.getFirst();
    assertThat(
            http.sendPost("/v1/admin/policy", "{'paused':true,'read_strategy':'quorum'}").status())
        .isEqualTo(200);
    int target = http.sendGet("/v1/status").getText("leader").equals("replica-1") ? 2 : 1;
    // The move is refused until a heartbeat shows the leader that the target is ready.
    Answer move;
    do {
      Thread.sleep(10);
      move = http.sendPost("/v1/admin/leader", "{'replica_id':'replica-" + target + "'}");
    } while (move.getText("reason").equals("refused"));
    assertThat(move.status()).isEqualTo(200);
    RawHttpClient leader = connections.get(target);
    while (!leader.sendGet("/v1/status").getText("role").equals("leader")) {
      Thread.sleep(10);
    }
    assertThat(leader.sendGet("/v1/log").body().findValuesAsText("target"))
        .contains("replica-" + target);
    assertThat(leader.sendGet("/v1/events/gala").getText("read_strategy")).isEqualTo("quorum");
    String region = leader.sendGet("/v1/status").getText("region");
    String announcement = "{'region':'" + region + "','delay_ms':3600000}";
    assertThat(http.sendPost("/v1/admin/announce", announcement).status()).isEqualTo(200);
    assertThat(
            http.sendPost("/v1/admin/announce", "{'region':'x','delay_ms':1}").getText("message"))
        .contains("region must be one of");
    Answer explanation = http.sendGet("/v1/admin/explain");
    assertThat(explanation.getText("text")).contains("Announced: " + region);
    assertThat(explanation.getText("text")).contains("paused");
    assertThat(
            new ObjectMapper()
                .readTree(explanation.getText("json"))
                .at("/pins/read_strategy")
                .asText())
        .isEqualTo("quorum");
  }

  @Test
  void occupiedPortIsReportedAndTheReplicaIsReleased() throws Exception {
    configurations = TestConfigurations.createCluster(directory, 1);
    try (ServerSocket occupant = new ServerSocket()) {
      occupant.bind(configurations.getFirst().httpAddress());
      assertThatThrownBy(() -> SunlogServer.start(configurations.getFirst()))
          .hasMessageContainingAll("listen.http", String.valueOf(occupant.getLocalPort()));
    }
    startCluster();
    assertThat(connections.getFirst().sendGet("/v1/events").body().get("events")).isEmpty();
  }

  private void createCluster(int replicaCount) throws Exception {
    configurations = TestConfigurations.createCluster(directory, replicaCount);
    startCluster();
    clientId = connections.getFirst().sendPost("/v1/clients", "").getText("client_id");
    assertThat(sendWrite("/v1/events", EVENT).getText("outcome")).isEqualTo("ok");
  }

  private void startCluster() throws Exception {
    for (ServerConfiguration configuration : configurations) {
      resources.push(SunlogServer.start(configuration));
      connections.add(new RawHttpClient(configuration.httpAddress()));
      resources.push(connections.getLast());
    }
    for (RawHttpClient connection : connections) {
      while (connection.sendGet("/readyz").status() != 200) {
        Thread.sleep(10);
      }
    }
  }

  private Answer sendWrite(String url, String fields) throws IOException {
    sequence++;
    return connections.getFirst().sendPost(url, formatWrite(fields));
  }

  private String formatWrite(String fields) {
    return "{'client_id':'" + clientId + "','sequence':" + sequence + "," + fields + "}";
  }
}
