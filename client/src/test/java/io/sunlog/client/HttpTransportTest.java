package io.sunlog.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.TextFormat;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.sunlog.api.v1.CreateEventRequest;
import io.sunlog.api.v1.CreateHoldRequest;
import io.sunlog.api.v1.EventSummary;
import io.sunlog.api.v1.ListHoldsRequest;
import io.sunlog.api.v1.LogEntry;
import io.sunlog.api.v1.ReadLogRequest;
import io.sunlog.api.v1.Request;
import io.sunlog.api.v1.Response;
import io.sunlog.api.v1.SeatState;
import io.sunlog.api.v1.Section;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** JSON in this class uses single quotes for double quotes. */
class HttpTransportTest extends ClientFixture {
  private record Exchange(String request, HttpExchange http) {
    void respondWith(int status, String json) throws IOException {
      byte[] body = json.replace('\'', '"').getBytes(UTF_8);
      http.sendResponseHeaders(status, body.length);
      http.getResponseBody().write(body);
      http.close();
    }
  }

  private final BlockingQueue<Exchange> exchanges = new LinkedBlockingQueue<>();
  private final BlockingQueue<Exchange> probes = new LinkedBlockingQueue<>();
  private final List<HttpServer> servers = new ArrayList<>();
  private final Set<Integer> silentPorts = ConcurrentHashMap.newKeySet();
  private SunlogClient client;

  @BeforeEach
  void connectToServer() throws Exception {
    client = connectHttpClient(startServer());
  }

  @AfterEach
  void stopServers() {
    servers.forEach(server -> server.stop(0));
  }

  private SunlogClient connectHttpClient(String... addresses) throws InterruptedException {
    return connectClient(
        new ClientOptions(List.of(addresses))
            .setTransport(Transport.HTTP)
            .setConnectionsPerReplica(1)
            .setTimeout(Duration.ofSeconds(50)));
  }

  private String startServer() throws IOException {
    var server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/", this::handleRequest);
    server.start();
    servers.add(server);
    return "http://127.0.0.1:" + server.getAddress().getPort();
  }

  private void handleRequest(HttpExchange http) throws IOException {
    if (silentPorts.contains(http.getLocalAddress().getPort())) {
      return;
    }
    String body = new String(http.getRequestBody().readAllBytes(), UTF_8).replace('"', '\'');
    String request = (http.getRequestMethod() + " " + http.getRequestURI() + " " + body).strip();
    Exchange exchange = new Exchange(request, http);
    switch (request) {
      case "GET /v1/status", "GET /v1/status?cached=true" -> {
        probes.add(exchange);
        exchange.respondWith(
            200,
            "{'outcome':'ok','id':'r','leader':null,'ready':true,'read_strategies':{'a':'quorum'}}");
      }
      case "POST /v1/clients {}" -> exchange.respondWith(200, "{'outcome':'ok','client_id':'c'}");
      default -> exchanges.add(exchange);
    }
  }

  @Test
  void leavesTwoSilentReplicasWithinTheDefaultTimeout() throws Exception {
    List<String> addresses = List.of(startServer(), startServer(), startServer());
    SunlogClient failoverClient =
        connectClient(new ClientOptions(addresses).setTransport(Transport.HTTP));
    addresses
        .subList(0, 2)
        .forEach(address -> silentPorts.add(Endpoint.parseAddress(address).port()));

    var results =
        addresses.stream()
            .map(address -> failoverClient.createSession().acquireClientId())
            .toList();

    assertThat(results).allMatch(result -> result.join().getValueOrThrow().equals("c"));
  }

  @Test
  void mapsAWriteAndItsResult() throws Exception {
    var hold = CreateHoldRequest.newBuilder().setEventId("a/b c").setBuyer("é").setAdjacent(false);
    var result = client.getAsyncInventory().createHold(hold.addSeats(0).addSeats(4).build());
    Exchange exchange = exchanges.take();
    exchange.respondWith(
        200, "{'outcome':'ok','index':9,'hold_id':'h','seats':[0,4],'expires_in_s':5,'new':1}");

    assertThat(exchange.request())
        .isEqualTo(
            "POST /v1/events/a%2Fb%20c/holds {'client_id':'c','sequence':1,"
                + "'first_unanswered_sequence':1,'buyer':'é','seats':[0,4],'adjacent':false}");
    assertThat(result.get().response())
        .isEqualTo(
            TextFormat.parse(
                "outcome: OUTCOME_OK index: 9 hold_result {hold_id: 'h' seats: [0, 4] expires_in_s:"
                    + " 5}",
                Response.class));
  }

  @Test
  void mapsReadsRejectionsAndMaps() throws Exception {
    var seat = client.getAsyncInventory().getSeat("e", 0);
    Exchange exchange = exchanges.take();
    exchange.respondWith(200, "{'outcome':'ok','index':3,'state':'sold','order_id':'o'}");
    assertThat(exchange.request()).isEqualTo("GET /v1/events/e/seats/0");
    assertThat(seat.get().getValueOrThrow().getState()).isEqualTo(SeatState.SEAT_STATE_SOLD);

    var request = ListHoldsRequest.newBuilder().setEventId("e").setBuyer("a&b+").setLimit(2);
    var holds = client.getAsyncInventory().listHolds(request.build());
    exchange = exchanges.take();
    exchange.respondWith(404, "{'outcome':'rejected','reason':'event_not_found','index':3}");
    assertThat(exchange.request()).isEqualTo("GET /v1/events/e/holds?buyer=a%26b%2B&limit=2");
    assertThat(holds.get()).isInstanceOf(Result.Rejected.class);
    assertThat(holds.get().response().hasHoldPage()).isFalse();

    assertThat(client.getAdmin().getStatus().get().getValueOrThrow().getReadStrategiesMap())
        .containsEntry("a", "quorum");
  }

  @Test
  void writesEveryDeclaredFieldOfASection() throws Exception {
    var section = Section.newBuilder().setName("a").setSeats(4).setRowLength(2);
    var full = section.clone().setCategory("c");
    full.addRowsBuilder().setName("A").addAislesAfter(1);
    assertThat(full.getAllFields()).containsOnlyKeys(Section.getDescriptor().getFields());
    var event =
        CreateEventRequest.newBuilder().setEventId("e").addSections(section).addSections(full);
    var unused = client.getAsyncInventory().createEvent(event.build());

    assertThat(exchanges.take().request())
        .endsWith(
            "'sections':[{'name':'a','seats':4,'row_length':2},"
                + "{'name':'a','seats':4,'row_length':2,'category':'c',"
                + "'rows':[{'name':'A','aisles_after':[1]}]}]}");
  }

  @Test
  void mapsSectionsAndSkipsUnknownFields() throws Exception {
    var event = client.getAsyncInventory().getEvent("e");
    exchanges.take().respondWith(200, "{'outcome':'ok','sections':[{'sold':4294967296}]}");
    exchanges.take().respondWith(200, "{'outcome':'ok','sections':[{'sold':1}");
    exchanges
        .take()
        .respondWith(
            200,
            """
            {'new':{'seats':[1]},'sections':[{'name':'a','first_seat':1,'seats':12,'row_length':2,
             'free':3,'held':4,'sold':5,'new':6}],'seats':12,'outcome':'ok'}
            """);

    assertThat(event.get().getValueOrThrow())
        .isEqualTo(
            TextFormat.parse(
                """
                seats: 12
                sections {name: 'a' first_seat: 1 seats: 12 row_length: 2 free: 3 held: 4 sold: 5}
                """,
                EventSummary.class));
  }

  @Test
  void retriesUnchangedAfterAProxyErrorAndAClosedSocket() throws Exception {
    var result = client.getAsyncInventory().appendRecord(ByteString.copyFromUtf8("hi"));
    Exchange first = exchanges.take();
    first.respondWith(400, "<html>Bad request</html>");
    Exchange second = exchanges.take();
    second.http().close();
    Exchange third = exchanges.take();
    third.respondWith(200, "{'outcome':'ok','index':4}");

    assertThat(first.request())
        .endsWith("'sequence':1,'first_unanswered_sequence':1,'data':'aGk='}");
    assertThat(List.of(second.request(), third.request())).containsOnly(first.request());
    assertThat(result.get().getIndex()).isEqualTo(4);
  }

  @Test
  void failsOverWhenTheServerStops() throws Exception {
    var result = connectHttpClient(startServer(), startServer()).getAsyncInventory().openEvent("e");
    Exchange first = exchanges.take();
    first.http().getHttpContext().getServer().stop(0);
    Exchange retry = exchanges.take();
    retry.respondWith(200, "{'outcome':'ok','index':4}");

    assertThat(retry.request()).isEqualTo(first.request());
    assertThat(result.get()).isInstanceOf(Result.Ok.class);
  }

  @Test
  void keepsProbingWhileThePoolIsBusy() throws Exception {
    var first = client.getAsyncInventory().getSeat("e", 1);
    var second = client.getAsyncInventory().getSeat("e", 2);
    Exchange held = exchanges.take();
    probes.clear();
    waitUntil(() -> probes.size() >= 3);
    assertThat(exchanges).isEmpty();

    held.respondWith(200, "{'outcome':'ok','index':1,'state':'free'}");
    exchanges.take().respondWith(200, "{'outcome':'ok','index':2,'state':'free'}");
    assertThat(List.of(first.get().getIndex(), second.get().getIndex())).containsExactly(1L, 2L);
  }

  @Test
  void followsTheChangeFeedByPolling() throws Exception {
    try (ChangeFeed feed = client.openChangeFeed(5)) {
      while (exchanges.isEmpty()) {
        assertThat(feed.pollEntries(Duration.ofMillis(20))).isEmpty();
      }
      exchanges
          .take()
          .respondWith(
              200,
              """
              {'outcome':'ok','index':9,'next_index':6,'entries':[{'index':5,'kind':'write',
               'write':{'client_id':'c','sequence':2,
                        'request':{'operation':'create_order','event_id':'e','seats':[1]},
                        'result':{'outcome':'ok','index':5,'order_id':'o','seats':[1]}}}]}
              """);

      assertThat(feed.pollEntries(Duration.ofSeconds(40)))
          .containsExactly(
              TextFormat.parse(
                  """
                  index: 5 write {client_id: 'c' sequence: 2
                    request {create_order {event_id: 'e' seats: 1}}
                    result {outcome: OUTCOME_OK index: 5 order_result {order_id: 'o' seats: 1}}}
                  """,
                  LogEntry.class));
      assertThat(feed.pollEntries(Duration.ZERO)).isEmpty();
      assertThat(exchanges.take().request()).isEqualTo("GET /v1/log?from=6");
    }
  }

  @Test
  void bytesOfAnotherResponseAreNoProgressOfAPage() throws Exception {
    var options = new ClientOptions(List.of(startServer())).setTransport(Transport.HTTP);
    SunlogClient feedClient = connectClient(options);
    Request.Builder read = Request.newBuilder();
    read.getGetSeatBuilder().setEventId("e");
    Endpoint endpoint = feedClient.getEndpoints().get(0);
    var unused = feedClient.executeAt(endpoint, read.build(), response -> response);
    HttpExchange otherResponse = exchanges.take().http();
    otherResponse.sendResponseHeaders(200, 1 << 20);
    var request = ReadLogRequest.newBuilder().setFrom(5).build();

    try (PageSource source = feedClient.openPageSource(endpoint, request)) {
      for (int count = 0; count < 20; count++) {
        otherResponse.getResponseBody().write(' ');
        otherResponse.getResponseBody().flush();
        assertThat(source.pollResponse(Duration.ofMillis(20).toNanos())).isNull();
        assertThat(source.getTransferNanos()).isZero();
      }
    }
  }

  @Test
  void feedRequestsOneEntryAfterAPageOutlastsTheClientTimeout() throws Exception {
    var options = new ClientOptions(List.of(startServer())).setTransport(Transport.HTTP);
    SunlogClient feedClient = connectClient(options.setTimeout(Duration.ofSeconds(3)));
    try (ChangeFeed feed = feedClient.openChangeFeed(5)) {
      while (exchanges.isEmpty()) {
        assertThat(feed.pollEntries(Duration.ofMillis(20))).isEmpty();
      }
      HttpExchange slowPage = exchanges.take().http();
      slowPage.sendResponseHeaders(200, 1 << 20);
      while (exchanges.isEmpty()) {
        slowPage.getResponseBody().write(' ');
        slowPage.getResponseBody().flush();
        assertThat(feed.pollEntries(Duration.ofMillis(20))).isEmpty();
      }

      assertThat(exchanges.take().request()).isEqualTo("GET /v1/log?from=5&limit=1");
    }
  }

  @Test
  void arrivingResponseOutlastsTheAttemptTimeoutWhileProbesAreAnswered() throws Exception {
    var result = client.getAsyncInventory().getSeat("e", 1);
    HttpExchange slowResponse = exchanges.take().http();
    slowResponse.sendResponseHeaders(200, 0);

    for (int count = 0; count < 10; count++) {
      slowResponse.getResponseBody().write(' ');
      slowResponse.getResponseBody().flush();
      Thread.sleep(1000);
    }
    slowResponse.getResponseBody().write("{\"outcome\":\"ok\",\"index\":7}".getBytes(UTF_8));
    slowResponse.close();
    waitUntil(() -> result.isDone() || !exchanges.isEmpty());

    assertThat(exchanges).isEmpty();
    assertThat(result.get().getIndex()).isEqualTo(7);
  }

  @Test
  void closedPageSourceStopsTheDownloadOfItsPage() throws Exception {
    HttpExchange slowPage;
    var request = ReadLogRequest.newBuilder().setFrom(5).build();
    try (PageSource source = client.openPageSource(client.getEndpoints().get(0), request)) {
      assertThat(source.pollResponse(0)).isNull();
      slowPage = exchanges.take().http();
      slowPage.sendResponseHeaders(200, 1 << 20);
    }

    assertThatThrownBy(
            () -> {
              for (int count = 0; count < 400; count++) {
                slowPage.getResponseBody().write(' ');
                slowPage.getResponseBody().flush();
                Thread.sleep(50);
              }
            })
        .isInstanceOf(IOException.class);
  }

  @Test
  void changeFeedReportsAReplicaThatAnswersOnlyProbes() throws Exception {
    var options = new ClientOptions(List.of(startServer())).setTransport(Transport.HTTP);
    SunlogClient feedClient = connectClient(options.setTimeout(Duration.ofSeconds(1)));
    try (ChangeFeed feed =
        new ChangeFeed(feedClient, ReadLogRequest.getDefaultInstance(), Duration.ofMillis(500))) {
      assertThatThrownBy(() -> feed.pollEntries(Duration.ofSeconds(40)))
          .hasMessageStartingWith("unknown: feed_unavailable");
    }
  }
}
