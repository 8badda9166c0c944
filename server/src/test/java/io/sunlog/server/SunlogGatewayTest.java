package io.sunlog.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import io.sunlog.api.v1.AppendRecordRequest;
import io.sunlog.api.v1.CreateEventRequest;
import io.sunlog.api.v1.CreateOrderRequest;
import io.sunlog.api.v1.LogEntry;
import io.sunlog.api.v1.ReadLogRequest;
import io.sunlog.api.v1.Response;
import io.sunlog.api.v1.SeatUpdate;
import io.sunlog.api.v1.Section;
import io.sunlog.api.v1.StreamResult;
import io.sunlog.api.v1.StreamSeatsRequest;
import io.sunlog.client.ChangeFeed;
import io.sunlog.client.ClientOptions;
import io.sunlog.client.Inventory;
import io.sunlog.client.SeatStates;
import io.sunlog.client.SeatStream;
import io.sunlog.client.SunlogClient;
import io.sunlog.client.Transport;
import io.sunlog.node.transport.LoopbackAddresses;
import io.sunlog.server.security.ClientSecurity;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Uses whole clusters in this process through their gateways. */
@Timeout(120)
class SunlogGatewayTest {
  private final Deque<AutoCloseable> resources = new ArrayDeque<>();
  private final List<SunlogServer> servers = new ArrayList<>();
  private final List<String> replicaAddresses = new ArrayList<>();
  private final List<SunlogGateway> gateways = new ArrayList<>();
  private final List<GatewayConfiguration> configurations = new ArrayList<>();
  private final List<ServerConfiguration> replicaConfigurations = new ArrayList<>();
  private final List<String> replicaIds = new ArrayList<>();
  @TempDir Path directory;

  private static final class Watcher implements SeatStream.Listener {
    final SeatStates seats = new SeatStates();
    final CompletableFuture<Response> end = new CompletableFuture<>();
    final AtomicInteger updateCount = new AtomicInteger();
    final AtomicInteger interruptionCount = new AtomicInteger();
    volatile String resumeToken = "";

    @Override
    public void onInterruption(Response cause) {
      interruptionCount.incrementAndGet();
    }

    @Override
    public void onUpdate(long index, SeatUpdate update) {
      resumeToken = update.getResumeToken();
      updateCount.incrementAndGet();
      seats.applyUpdate(update);
    }

    @Override
    public void onEnd(Response cause) {
      end.complete(cause);
    }

    boolean hasResponse() {
      return end.isDone() || updateCount.get() > 0;
    }

    void waitForStates(String expected) {
      await()
          .atMost(Duration.ofSeconds(30))
          .untilAsserted(() -> assertThat(seats.getStates()).isEqualTo(expected));
    }
  }

  @AfterEach
  void closeResources() throws Exception {
    while (!resources.isEmpty()) {
      resources.pop().close();
    }
  }

  @ParameterizedTest
  @EnumSource
  void servesRequestsSeatsAndTheFeed(Transport transport) throws Exception {
    startCluster(1, 1);
    SunlogClient client = connectClient(transport);
    Inventory inventory = client.getInventory();
    assertThat(startWatcher(client).end.get().getReason()).isEqualTo("event_not_found");

    createEvent(inventory, "gala");
    Watcher watcher = startWatcher(client);
    watcher.waitForStates("ffff");
    ChangeFeed feed = client.openChangeFeed(ReadLogRequest.newBuilder().setEvent("gala").build());
    resources.push(feed);
    assertThat(pollEntries(feed, 1).getFirst().getWrite().getRequest().hasCreateEvent()).isTrue();

    createEvent(inventory, "other");
    String orderId = inventory.createOrder(createOrder(1)).getValueOrThrow().getOrderId();
    watcher.waitForStates("fsff");
    assertThat(inventory.getSeat("gala", 1).getValueOrThrow().getOrderId()).isEqualTo(orderId);
    assertThat(pollEntries(feed, 1))
        .extracting(entry -> entry.getWrite().getResult().getOrderResult().getOrderId())
        .containsExactly(orderId);

    // This watcher's barrier is past the event's last change.
    inventory.appendRecord(ByteString.copyFromUtf8("x")).getValueOrThrow();
    startWatcher(client).waitForStates("fsff");
  }

  @ParameterizedTest
  @EnumSource
  void replicasAndGatewaysServeNamedStreams(Transport transport) throws Exception {
    startCluster(1, 1);
    SunlogClient gateway = connectClient(transport);
    SunlogClient replica = SunlogClient.connect(replicaAddresses.getFirst());
    resources.push(replica);
    Inventory inventory = gateway.getInventory();
    var append = AppendRecordRequest.newBuilder().setStream("gala").setExpectedIndex(0);
    var filter = ReadLogRequest.newBuilder().setStream("gala").build();
    List<Long> indexes = new ArrayList<>();
    indexes.add(inventory.appendRecord(append.build()).getValueOrThrow().getLastIndex());
    try (ChangeFeed ofGateway = gateway.openChangeFeed(filter);
        ChangeFeed ofReplica = replica.openChangeFeed(filter)) {
      // The later entries come from the cache of each server.
      List<ChangeFeed> liveFeeds = List.of(ofGateway, ofReplica);
      for (ChangeFeed feed : liveFeeds) {
        assertThat(pollEntries(feed, 1)).extracting(LogEntry::getIndex).isEqualTo(indexes);
      }

      Response mismatch = inventory.appendRecord(append.build()).response();
      assertThat(mismatch.getReason()).isEqualTo("index_mismatch");
      assertThat(mismatch.getStreamResult().getLastIndex()).isEqualTo(indexes.getFirst());
      createEvent(inventory, "gala");
      assertThat(inventory.appendRecord(ByteString.EMPTY).response().hasStreamResult()).isFalse();
      inventory.appendRecord(append.clone().setStream("other").build()).getValueOrThrow();
      var deletion =
          inventory.appendRecord(
              append.setExpectedIndex(indexes.getFirst()).setDeleteStream(true).build());
      assertThat(deletion.getValueOrThrow())
          .isEqualTo(StreamResult.newBuilder().setLastIndex(0).build());
      indexes.add(deletion.getIndex());

      for (ChangeFeed feed : liveFeeds) {
        assertThat(pollEntries(feed, 1))
            .extracting(entry -> entry.getWrite().getRequest().getAppendRecord())
            .containsExactly(append.build());
      }
    }
    assertThat(inventory.readLog(filter).getValueOrThrow().getEntriesList())
        .extracting(LogEntry::getIndex)
        .isEqualTo(indexes);
    assertThat(
            inventory
                .readLog(ReadLogRequest.newBuilder().setEvent("gala").build())
                .getValueOrThrow()
                .getEntriesList())
        .hasSize(1);
    assertThat(
            inventory.readLog(filter.toBuilder().setEvent("gala").build()).response().getMessage())
        .startsWith("stream excludes event");
    assertThat(
            inventory
                .appendRecord(append.clone().setExpectedIndex(-1).build())
                .response()
                .getMessage())
        .startsWith("expected_index must be");
    assertThat(inventory.appendRecord(append.clearStream().build()).response().getMessage())
        .startsWith("stream must be");
  }

  @Test
  void keepsTheIdentityOfAWrite() throws Exception {
    startCluster(1, 2);
    try (RawHttpClient first = new RawHttpClient(configurations.get(0).httpAddress());
        RawHttpClient second = new RawHttpClient(configurations.get(1).httpAddress())) {
      String clientId = first.sendPost("/v1/clients", "").body().get("client_id").asText();
      String body = "{\"client_id\": \"" + clientId + "\", \"sequence\": 1, \"data\": \"eA==\"}";
      var answer = first.sendPost("/v1/log", body);

      assertThat(answer.status()).isEqualTo(200);
      assertThat(second.sendPost("/v1/log", body).body()).isEqualTo(answer.body());
      var anonymous = second.sendPost("/v1/log", "{\"data\": \"eA==\"}");
      assertThat(anonymous.status()).isEqualTo(400);
      assertThat(anonymous.body().get("message").asText()).contains("client_id");
      assertThat(second.sendGet("/v1/status").body().get("id").asText()).isEqualTo("gateway-1");
    }
  }

  @Test
  void continuesWithoutAReplicaAndADrainedGateway() throws Exception {
    startCluster(3, 2);
    SunlogClient client = connectClient(Transport.STREAM);
    Inventory inventory = client.getInventory();
    createEvent(inventory, "gala");
    Watcher watcher = startWatcher(client);
    watcher.waitForStates("ffff");

    String leader = client.getAdmin().getStatus().get().getValueOrThrow().getLeader();
    servers.get(replicaIds.indexOf(leader)).close();
    inventory.createOrder(createOrder(0)).getValueOrThrow();
    gateways.getFirst().drainAndClose();
    inventory.createOrder(createOrder(3)).getValueOrThrow();

    watcher.waitForStates("sffs");
  }

  @Test
  void anonymousChangeRunsUnderAClientId() throws Exception {
    startCluster(1, 1);
    try (RawHttpClient http = new RawHttpClient(configurations.getFirst().httpAddress())) {
      long revision = http.sendGet("/v1/admin/policy").body().get("revision").asLong();
      String change = "{'objective': 'mean', 'expected_revision': " + revision + "}";

      assertThat(http.sendPost("/v1/admin/policy", change.replace('\'', '"')).status())
          .isEqualTo(200);
      assertThat(http.sendGet("/v1/admin/policy").body().get("revision").asLong())
          .isEqualTo(revision + 1);
    }
  }

  @ParameterizedTest
  @EnumSource
  void clientOfAnotherClusterGetsNoAnswer(Transport transport) throws Exception {
    startCluster(1, 1);
    createEvent(connectClient(transport).getInventory(), "gala");
    GatewayConfiguration gateway = configurations.getFirst();
    String address =
        Addresses.formatAddress(
            transport == Transport.HTTP ? gateway.httpAddress() : gateway.grpcAddress());
    var options = new ClientOptions(List.of(address)).setTransport(transport);
    try (SunlogClient client =
        SunlogClient.connect(options.setClusterId("other").setTimeout(Duration.ofMillis(500)))) {
      await()
          .untilAsserted(
              () ->
                  assertThat(client.getInventory().getSeat("gala", 0).response().getMessage())
                      .contains("serves the cluster 'test', expected 'other'"));
    }
  }

  @Test
  void gatewayOfAnotherClusterIsNotReady() throws Exception {
    startCluster(1, 0);
    List<InetSocketAddress> addresses = LoopbackAddresses.findUnusedAddresses(2);
    resources.push(
        new SunlogGateway(
            new GatewayConfiguration(
                "other",
                "gateway",
                addresses.get(0),
                addresses.get(1),
                ClientSecurity.NONE,
                replicaAddresses,
                null)));

    try (RawHttpClient http = new RawHttpClient(addresses.get(1))) {
      var answer = http.sendPost("/v1/clients", "");
      assertThat(answer.getText("outcome")).isEqualTo("unknown");
      assertThat(answer.getText("message")).contains("serves the cluster 'test'");
      assertThat(http.sendGet("/readyz").status()).isEqualTo(503);
    }
  }

  @Test
  void gatewayReloadsTheAddressOfAMovedReplica() throws Exception {
    startCluster(1, 0);
    List<InetSocketAddress> addresses = LoopbackAddresses.findUnusedAddresses(3);
    List<String> texts = addresses.stream().map(Addresses::formatAddress).toList();
    String document =
        """
        cluster_id: test
        gateway_id: a-gateway-1
        listen: {grpc: "%s", http: "%s"}
        replicas: ["%s"]
        """
            .formatted(texts.get(0), texts.get(1), texts.get(2));
    Path file = Files.writeString(directory.resolve("gateway.yaml"), document);
    resources.push(new SunlogGateway(GatewayConfiguration.load(file, /* insecure= */ false)));

    Files.writeString(file, document.replace(texts.get(2), replicaAddresses.getFirst()));

    try (RawHttpClient http = new RawHttpClient(addresses.get(1))) {
      await().atMost(Duration.ofSeconds(30)).until(() -> http.sendGet("/readyz").status() == 200);
      await()
          .atMost(Duration.ofSeconds(30))
          .until(() -> http.sendGet("/v1/events").status() == 200);
    }
  }

  @Test
  void gatewayRefusesALargeReadItself() throws Exception {
    startCluster(1, 1);

    var read = connectClient(Transport.GRPC).getInventory().getSeat("e".repeat(1 << 20), 0);

    assertThat(read.response().getReason()).isEqualTo("too_large");
  }

  @Test
  void idleSeatStreamKeepsItsConnection() throws Exception {
    startCluster(1, 1);
    SunlogClient client = connectClient(Transport.STREAM);
    createEvent(client.getInventory(), "gala");
    Watcher watcher = startWatcher(client);
    watcher.waitForStates("ffff");

    // Five heartbeats take longer than the client's timeout for silence, 6 s.
    await().atMost(Duration.ofSeconds(60)).until(() -> watcher.updateCount.get() > 5);

    assertThat(watcher.interruptionCount).hasValue(0);
  }

  /** WRONG-330: the gateway's upstream stream misses the deletion, and resumes after it. */
  @Test
  void watcherGetsTheEndOfAnEventThatWasCreatedAgainDuringAnUpstreamReconnection()
      throws Exception {
    startCluster(1, 0);
    SunlogClient direct = SunlogClient.connect(replicaAddresses.getFirst());
    resources.push(direct);
    TcpForwarder link = new TcpForwarder(replicaConfigurations.getFirst().grpcAddress());
    resources.push(link);
    startGateway(List.of(Addresses.formatAddress(link.getAddress())));
    createEvent(direct.getInventory(), "gala");
    direct.getInventory().createOrder(createOrder(1)).getValueOrThrow();
    Watcher watcher = startWatcher(connectClient(Transport.STREAM));
    watcher.waitForStates("fsff");

    link.setCut(true);
    direct.getInventory().forceDeleteEvent("gala").getValueOrThrow();
    createEvent(direct.getInventory(), "gala");
    // The replica has published the deletion once it has admitted a later watcher.
    startWatcher(direct).waitForStates("ffff");
    link.setCut(false);

    // On a busy host the gateway's barrier can time out first, which also ends the connection.
    await()
        .atMost(Duration.ofSeconds(30))
        .until(() -> watcher.end.isDone() || watcher.seats.getStates().equals("ffff"));
    if (watcher.interruptionCount.get() == 0) {
      assertThat(watcher.seats.getStates()).isEqualTo("fsff");
      assertThat(watcher.end.get().getReason()).isEqualTo("event_not_found");
    }
    startWatcher(connectClient(Transport.STREAM)).waitForStates("ffff");
  }

  /** WRONG-330. The replica has followed no event since before the deletion. */
  @Test
  void streamThatResumesOnAReplicaEndsOnlyIfItsEventWasDeleted() throws Exception {
    startCluster(1, 0);
    SunlogClient direct = SunlogClient.connect(replicaAddresses.getFirst());
    resources.push(direct);
    String deletedToken = recreateEvent(direct);

    Watcher resumed = resumeWatcher(direct, deletedToken);

    await().atMost(Duration.ofSeconds(30)).until(resumed::hasResponse);
    assertThat(resumed.updateCount).hasValue(0);
    assertThat(resumed.end.get().getReason()).isEqualTo("event_not_found");
    Watcher current = startWatcher(direct);
    current.waitForStates("ffff");
    Watcher resumedAgain = resumeWatcher(direct, current.resumeToken);
    await().atMost(Duration.ofSeconds(30)).until(resumedAgain::hasResponse);
    assertThat(resumedAgain.end).isNotDone();
  }

  /** WRONG-330. */
  @Test
  void streamThatResumesOnAGatewayEndsIfItsEventWasDeleted() throws Exception {
    startCluster(1, 1);
    SunlogClient direct = SunlogClient.connect(replicaAddresses.getFirst());
    resources.push(direct);

    Watcher resumed = resumeWatcher(connectClient(Transport.STREAM), recreateEvent(direct));

    await().atMost(Duration.ofSeconds(30)).until(resumed::hasResponse);
    assertThat(resumed.end).isDone();
    Watcher current = startWatcher(connectClient(Transport.STREAM));
    current.waitForStates("ffff");
    Watcher resumedAgain = resumeWatcher(connectClient(Transport.STREAM), current.resumeToken);
    await().atMost(Duration.ofSeconds(30)).until(resumedAgain::hasResponse);
    assertThat(resumedAgain.end).isNotDone();
  }

  @Test
  void refusesAnUpstreamTokenWithoutSecurity() throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("gateway.yaml"),
            """
            cluster_id: test
            gateway_id: a-gateway-1
            listen: {grpc: "127.0.0.1:1", http: "127.0.0.1:2"}
            replicas: ["127.0.0.1:3"]
            token_file: admin.token
            """);

    assertThatThrownBy(() -> GatewayConfiguration.load(file, /* insecure= */ true))
        .hasMessageContainingAll("token_file", "needs a security section");
  }

  private void startCluster(int replicaCount, int gatewayCount) throws IOException {
    for (ServerConfiguration replica : TestConfigurations.createCluster(directory, replicaCount)) {
      servers.add(SunlogServer.start(replica));
      resources.push(servers.getLast());
      replicaConfigurations.add(replica);
      replicaIds.add(replica.node().getReplicaId());
      replicaAddresses.add(Addresses.formatAddress(replica.grpcAddress()));
    }
    for (int index = 0; index < gatewayCount; index++) {
      startGateway(replicaAddresses);
    }
  }

  private void startGateway(List<String> upstreamAddresses) throws IOException {
    List<InetSocketAddress> addresses = LoopbackAddresses.findUnusedAddresses(2);
    configurations.add(
        new GatewayConfiguration(
            "test",
            "gateway-" + gateways.size(),
            addresses.get(0),
            addresses.get(1),
            ClientSecurity.NONE,
            upstreamAddresses,
            null));
    gateways.add(new SunlogGateway(configurations.getLast()));
    resources.push(gateways.getLast());
    try (RawHttpClient http = new RawHttpClient(addresses.get(1))) {
      await().atMost(Duration.ofSeconds(60)).until(() -> http.sendGet("/readyz").status() == 200);
    }
  }

  /** Creates, deletes and creates the event, and returns a resume token of the deleted one. */
  private static String recreateEvent(SunlogClient client) {
    createEvent(client.getInventory(), "gala");
    Watcher watcher = new Watcher();
    try (SeatStream _ = client.openSeatStream("gala", watcher)) {
      watcher.waitForStates("ffff");
    }
    client.getInventory().forceDeleteEvent("gala").getValueOrThrow();
    createEvent(client.getInventory(), "gala");
    return watcher.resumeToken;
  }

  private Watcher resumeWatcher(SunlogClient client, String resumeToken) {
    Watcher watcher = new Watcher();
    var request = StreamSeatsRequest.newBuilder().setEventId("gala").setResumeToken(resumeToken);
    resources.push(client.openSeatStream(request.build(), watcher));
    return watcher;
  }

  private SunlogClient connectClient(Transport transport) {
    List<String> addresses =
        configurations.stream()
            .map(each -> transport == Transport.HTTP ? each.httpAddress() : each.grpcAddress())
            .map(Addresses::formatAddress)
            .toList();
    SunlogClient client =
        SunlogClient.connect(new ClientOptions(addresses).setTransport(transport));
    resources.push(client);
    return client;
  }

  private Watcher startWatcher(SunlogClient client) {
    Watcher watcher = new Watcher();
    resources.push(client.openSeatStream("gala", watcher));
    return watcher;
  }

  private static List<LogEntry> pollEntries(ChangeFeed feed, int count)
      throws InterruptedException {
    List<LogEntry> entries = new ArrayList<>();
    while (entries.size() < count) {
      entries.addAll(feed.pollEntries(Duration.ofSeconds(1)));
    }
    return entries;
  }

  private static void createEvent(Inventory inventory, String eventId) {
    inventory
        .createEvent(
            CreateEventRequest.newBuilder()
                .setEventId(eventId)
                .addSections(Section.newBuilder().setName("floor").setSeats(4))
                .build())
        .getValueOrThrow();
  }

  private static CreateOrderRequest createOrder(int seat) {
    return CreateOrderRequest.newBuilder()
        .setEventId("gala")
        .setBuyer("ana")
        .addSeats(seat)
        .build();
  }
}
