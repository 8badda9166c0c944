package io.sunlog.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import io.sunlog.api.v1.AddSectionsRequest;
import io.sunlog.api.v1.BlockSeatsRequest;
import io.sunlog.api.v1.CreateEventRequest;
import io.sunlog.api.v1.CreateHoldRequest;
import io.sunlog.api.v1.ExchangeSeatsRequest;
import io.sunlog.api.v1.PurchaseHoldRequest;
import io.sunlog.api.v1.Response;
import io.sunlog.api.v1.SeatChange;
import io.sunlog.api.v1.SeatUpdate;
import io.sunlog.api.v1.Section;
import io.sunlog.api.v1.UnblockSeatsRequest;
import io.sunlog.client.AsyncInventory;
import io.sunlog.client.ClientOptions;
import io.sunlog.client.Inventory;
import io.sunlog.client.SeatStates;
import io.sunlog.client.SeatStream;
import io.sunlog.client.SunlogClient;
import io.sunlog.client.Transport;
import java.io.BufferedReader;
import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.zip.GZIPInputStream;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Follows seats on whole clusters in this process, through the Java client and as raw events. */
@Timeout(120)
class SeatStreamTest {
  private static final String STREAM_PATH = "/v1/events/gala/seats/stream";
  private static final String ORIGIN = "https://shop.example.org";

  private final Deque<AutoCloseable> resources = new ArrayDeque<>();
  private final List<SunlogServer> servers = new ArrayList<>();
  @TempDir Path directory;
  private List<ServerConfiguration> configurations;
  private Inventory inventory;

  private static final class Watcher implements SeatStream.Listener {
    final SeatStates seats = new SeatStates();
    final List<SeatChange> changes = new CopyOnWriteArrayList<>();
    final AtomicInteger snapshotCount = new AtomicInteger();
    final CompletableFuture<Response> end = new CompletableFuture<>();

    @Override
    public void onUpdate(long index, SeatUpdate update) {
      snapshotCount.addAndGet(update.getStates().isEmpty() ? 0 : 1);
      changes.addAll(update.getChangesList());
      seats.applyUpdate(update);
    }

    @Override
    public void onEnd(Response cause) {
      end.complete(cause);
    }

    void waitForStates(String expected) {
      await()
          .pollInterval(Duration.ofMillis(5))
          .atMost(Duration.ofSeconds(30))
          .until(() -> seats.getStates().equals(expected));
    }
  }

  @AfterEach
  void closeResources() throws Exception {
    while (!resources.isEmpty()) {
      resources.pop().close();
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"STREAM", "HTTP"})
  void reportsEveryKindOfChange(Transport transport) throws Exception {
    startCluster(1, 8);
    Watcher watcher = startWatcher(transport, configurations);
    watcher.waitForStates("ffffffff");

    var hold = inventory.createHold(createHold(600, 0, 1));
    watcher.waitForStates("hhffffff");
    var purchase =
        PurchaseHoldRequest.newBuilder()
            .setEventId("gala")
            .setBuyer("ana")
            .setHoldId(hold.getValueOrThrow().getHoldId());
    String orderId = inventory.purchaseHold(purchase.build()).getValueOrThrow().getOrderId();
    watcher.waitForStates("ssffffff");
    inventory.exchangeSeats(
        ExchangeSeatsRequest.newBuilder()
            .setEventId("gala")
            .setBuyer("ana")
            .setOrderId(orderId)
            .addAllSeats(List.of(1, 2))
            .build());
    watcher.waitForStates("fssfffff");
    inventory.refundSeats("gala", orderId, "ana", List.of(1));
    watcher.waitForStates("ffsfffff");
    String holdId = inventory.createHold(createHold(600, 7)).getValueOrThrow().getHoldId();
    inventory.releaseHold("gala", holdId, "ana");
    inventory.createHold(createHold(1, 6));
    inventory.blockSeats(
        BlockSeatsRequest.newBuilder().setEventId("gala").setFrom(3).setCount(3).build());
    inventory.unblockSeats(UnblockSeatsRequest.newBuilder().setEventId("gala").addSeats(5).build());
    watcher.waitForStates("ffsbbfff");

    assertThat(watcher.snapshotCount).hasValue(1);
    assertThat(watcher.changes).hasSize(11);
    assertThat(watcher.changes.getFirst().getIndex()).isEqualTo(hold.getIndex());

    // The range has a sold seat, which stays sold.
    inventory.unblockSeats(UnblockSeatsRequest.newBuilder().setEventId("gala").setCount(4).build());
    watcher.waitForStates("ffsfbfff");
    inventory.addSections(
        AddSectionsRequest.newBuilder()
            .setEventId("gala")
            .addSections(Section.newBuilder().setName("box").setSeats(2))
            .build());
    watcher.waitForStates("ffsfbfffff");
    inventory.forceDeleteEvent("gala");
    assertThat(watcher.end.get().getReason()).isEqualTo("event_not_found");
  }

  /** WRONG-330. */
  @Test
  void streamEndsAtADeletionAlthoughTheEventIsCreatedAgain() throws Exception {
    startCluster(1, 4);
    var writer = connectClient(Transport.STREAM, configurations).getAsyncInventory();
    for (int seatCount = 4; seatCount < 8; seatCount++) {
      Watcher watcher = startWatcher(Transport.STREAM, configurations);
      watcher.waitForStates("f".repeat(seatCount));

      var deletion = writer.forceDeleteEvent("gala");
      var section = Section.newBuilder().setName("box").setSeats(seatCount + 1);
      var creation = CreateEventRequest.newBuilder().setEventId("gala").addSections(section);
      // The two writes can enter the log in either order.
      if (writer.createEvent(creation.build()).join().getIndex() < deletion.join().getIndex()) {
        inventory.createEvent(creation.build()).getValueOrThrow();
      }

      assertThat(watcher.end)
          .succeedsWithin(Duration.ofSeconds(30))
          .returns("event_not_found", Response::getReason);
      assertThat(watcher.seats.getStates()).hasSize(seatCount);
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"STREAM", "HTTP"})
  void watchersThatJoinALargeEventDuringASaleSurviveTheirReplica(Transport transport)
      throws Exception {
    int seatCount = 250_000;
    startCluster(3, seatCount);
    AsyncInventory buyer = connectClient(Transport.STREAM, configurations).getAsyncInventory();
    Random random = new Random(1);
    List<Watcher> watchers = new ArrayList<>();
    for (int round = 0; round < 12; round++) {
      var holds =
          IntStream.range(0, 300)
              .mapToObj(_ -> buyer.createHold(createHold(600, random.nextInt(seatCount))))
              .toArray(CompletableFuture[]::new);
      if (round < 6) {
        watchers.add(startWatcher(transport, configurations.subList(round % 2, 3)));
      } else if (round == 8) {
        servers.get(1).close();
      }
      CompletableFuture.allOf(holds).join();
    }

    StringBuilder expected = new StringBuilder();
    for (int from = 0; from < seatCount; from += 100_000) {
      expected.append(inventory.getSeatRange("gala", from, 0).getValueOrThrow().getStates());
    }
    assertThat(expected.chars().filter(state -> state == 'h').count()).isGreaterThan(3000);
    watchers.forEach(watcher -> watcher.waitForStates(expected.toString()));
  }

  @Test
  void lastEventIdResumesWithTheChangesAtAReplicaWithoutWatchers() throws Exception {
    startCluster(3, 4);
    long firstIndex = inventory.createHold(createHold(600, 0)).getIndex();
    List<String> snapshot = readEvent(openStream(0, ""));
    assertThat(snapshot).contains("event: snapshot");
    assertThat(snapshot.getLast()).matches("data: \\{\"index\":\\d+,\"states\":\"hfff\"}");
    String id = snapshot.get(snapshot.size() - 2).substring("id: ".length());
    long index = inventory.createHold(createHold(600, 2, 3)).getIndex();

    for (String position : List.of(id, Long.toString(firstIndex))) {
      assertThat(readEvent(openStream(position.equals(id) ? 1 : 2, position)))
          .contains("event: change")
          .endsWith("data: {\"index\":%d,\"seats\":[2,3],\"state\":\"held\"}".formatted(index));
    }
  }

  @Test
  void positionOfAnotherLogOrHistoryGetsASnapshot() throws Exception {
    startCluster(1, 4);
    long index = inventory.createHold(createHold(600, 0)).getIndex();
    for (String id : List.of(index + "-0", Long.toString(1L << 52))) {
      assertThat(readEvent(openStream(0, id)).getLast()).endsWith("\"states\":\"hfff\"}");
    }
  }

  @Test
  void compressedStreamIsOneValidGzipBody() throws Exception {
    startCluster(1, 50_000);
    var response = sendRequest(0, "Accept-Encoding", "br, gzip;q=0.5");
    assertThat(response.headers().allValues("content-encoding")).containsExactly("gzip");
    inventory.forceDeleteEvent("gala");

    byte[] body = response.body().readAllBytes();
    assertThat(body.length).isLessThan(1000);
    assertThat(
            new String(new GZIPInputStream(new ByteArrayInputStream(body)).readAllBytes(), UTF_8))
        .contains("f".repeat(50_000), "event: end\ndata: {\"outcome\":\"rejected\"");
  }

  @Test
  void refusesBadRequestsAndOtherOrigins() throws Exception {
    startCluster(1, 2_000_001);
    assertThat(sendRequest(0, "Origin", ORIGIN + ".net").statusCode()).isEqualTo(403);
    assertThat(sendRequest(0, "Last-Event-ID", "x").statusCode()).isEqualTo(400);
    assertThat(sendRequest(0, "Origin", ORIGIN))
        .returns(413, HttpResponse::statusCode)
        .returns(List.of(ORIGIN), each -> each.headers().allValues("access-control-allow-origin"));
    try (RawHttpClient http = new RawHttpClient(configurations.getFirst().httpAddress())) {
      assertThat(http.sendGet("/v1/events/none/seats/stream").getText("reason"))
          .isEqualTo("event_not_found");
    }
  }

  @Test
  void securedReplicaTakesPreflightsWithoutATokenAndAReadTokenInTheUrl() throws Exception {
    ServerConfiguration configuration =
        TestConfigurations.addSecurity(
            TestConfigurations.allowOrigin(
                TestConfigurations.createCluster(directory, 1).getFirst(), ORIGIN),
            directory,
            Instant.now().plusSeconds(3600),
            "secret");
    resources.push(SunlogServer.start(configuration));
    SSLContext tls = SSLContext.getInstance("TLS");
    tls.init(null, InsecureTrustManagerFactory.INSTANCE.getTrustManagers(), null);
    String preflight =
        "OPTIONS "
            + STREAM_PATH
            + " HTTP/1.1\r\nHost: a\r\nAccess-Control-Request-Method: GET\r\nOrigin: ";
    Map<String, Integer> expectedStatuses =
        Map.of(
            preflight + ORIGIN + "\r\n\r\n",
            200,
            preflight + ORIGIN + ".net\r\n\r\n",
            401,
            RawHttpClient.formatRequest("GET", STREAM_PATH, ""),
            401,
            RawHttpClient.formatRequest("GET", STREAM_PATH + "?access_token=other", ""),
            401,
            RawHttpClient.formatRequest("GET", STREAM_PATH + "?access_token=secret", ""),
            404,
            RawHttpClient.formatRequest("GET", "/v1/events?access_token=secret", ""),
            401);
    InetSocketAddress address = configuration.httpAddress();
    for (Map.Entry<String, Integer> expected : expectedStatuses.entrySet()) {
      try (RawHttpClient http =
          new RawHttpClient(
              tls.getSocketFactory().createSocket(address.getAddress(), address.getPort()))) {
        http.sendText(expected.getKey());
        RawHttpClient.Answer answer = http.readAnswer();
        assertThat(answer.status()).as(expected.getKey()).isEqualTo(expected.getValue());
        assertThat(answer.headers().get("access-control-allow-origin"))
            .isEqualTo(answer.status() == 200 ? ORIGIN : null);
      }
    }
  }

  @Test
  void lastReplicaServesTheMapWithinItsBoundWithATagAndCompression() throws Exception {
    startCluster(3, 5000);
    inventory.createHold(createHold(600, 1));
    String expected = "fh" + "f".repeat(4998);
    List<ServerConfiguration> survivor = configurations.subList(0, 1);
    Inventory grpc =
        connectClient(Transport.GRPC, survivor)
            .getInventory()
            .withMaxStaleness(Duration.ofMinutes(5));
    await()
        .until(
            () -> {
              var read = grpc.getSeatRange("gala", 0, 0).response();
              return read.hasStalenessMs() && read.getSeatRange().getStates().equals(expected);
            });
    servers.subList(1, 3).forEach(SunlogServer::close);

    for (Transport transport : Transport.values()) {
      Response read =
          connectClient(transport, survivor)
              .getInventory()
              .withMaxStaleness(Duration.ofMinutes(5))
              .getSeatRange("gala", 0, 0)
              .response();
      assertThat(read.getReadStrategy()).isEqualTo("stale");
      assertThat(read.getStalenessMs()).isPositive();
      assertThat(read.getSeatRange().getStates()).isEqualTo(expected);
    }
    String path = "/v1/events/gala/seats?max_staleness_ms=300000";
    var compressed = sendRequest(0, path, "Accept-Encoding", "gzip");
    assertThat(
            new ObjectMapper()
                .readTree(new GZIPInputStream(compressed.body()))
                .get("states")
                .asText())
        .isEqualTo(expected);
    String tag = compressed.headers().firstValue("etag").orElseThrow();
    assertThat(sendRequest(0, path, "If-None-Match", tag).statusCode()).isEqualTo(304);
    assertThat(sendRequest(0, path + "&from=1", "If-None-Match", tag).statusCode()).isEqualTo(200);
    assertThat(
            sendRequest(0, path, "Accept-Encoding", "gzip;q=0")
                .headers()
                .allValues("content-encoding"))
        .isEmpty();
    assertThat(sendRequest(0, path.replace("=", "=-"), "Accept", "*/*").statusCode())
        .isEqualTo(400);
  }

  private void startCluster(int replicaCount, int seatCount) throws Exception {
    configurations =
        TestConfigurations.createCluster(directory, replicaCount).stream()
            .map(each -> TestConfigurations.allowOrigin(each, ORIGIN))
            .toList();
    for (ServerConfiguration configuration : configurations) {
      servers.add(SunlogServer.start(configuration));
      resources.push(servers.getLast());
    }
    inventory = connectClient(Transport.STREAM, configurations).getInventory();
    inventory
        .createEvent(
            CreateEventRequest.newBuilder()
                .setEventId("gala")
                .addSections(Section.newBuilder().setName("floor").setSeats(seatCount))
                .build())
        .getValueOrThrow();
  }

  private SunlogClient connectClient(Transport transport, List<ServerConfiguration> replicas) {
    List<String> addresses =
        replicas.stream()
            .map(each -> transport == Transport.HTTP ? each.httpAddress() : each.grpcAddress())
            .map(Addresses::formatAddress)
            .toList();
    SunlogClient client =
        SunlogClient.connect(new ClientOptions(addresses).setTransport(transport));
    resources.push(client);
    return client;
  }

  private Watcher startWatcher(Transport transport, List<ServerConfiguration> replicas) {
    Watcher watcher = new Watcher();
    resources.push(connectClient(transport, replicas).openSeatStream("gala", watcher));
    return watcher;
  }

  private static CreateHoldRequest createHold(int ttlSeconds, Integer... seats) {
    return CreateHoldRequest.newBuilder()
        .setEventId("gala")
        .setBuyer("ana")
        .setTtlS(ttlSeconds)
        .addAllSeats(List.of(seats))
        .build();
  }

  private HttpResponse<InputStream> sendRequest(int replica, String header, String value)
      throws Exception {
    return sendRequest(replica, STREAM_PATH, header, value);
  }

  private HttpResponse<InputStream> sendRequest(
      int replica, String path, String header, String value) throws Exception {
    HttpClient client = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    resources.push(client::shutdownNow);
    String address = Addresses.formatAddress(configurations.get(replica).httpAddress());
    return client.send(
        HttpRequest.newBuilder(URI.create("http://" + address + path))
            .header(header, value)
            .build(),
        HttpResponse.BodyHandlers.ofInputStream());
  }

  private BufferedReader openStream(int replica, String lastEventId) throws Exception {
    return new BufferedReader(
        new InputStreamReader(sendRequest(replica, "Last-Event-ID", lastEventId).body(), UTF_8));
  }

  private static List<String> readEvent(BufferedReader stream) {
    return stream.lines().takeWhile(line -> !line.isEmpty()).toList();
  }
}
