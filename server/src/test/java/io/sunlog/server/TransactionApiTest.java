package io.sunlog.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.TextFormat;
import io.sunlog.api.FeedEntries;
import io.sunlog.api.v1.CreateOrderRequest;
import io.sunlog.api.v1.ListBuyerOrdersRequest;
import io.sunlog.api.v1.LogEntry;
import io.sunlog.api.v1.Order;
import io.sunlog.api.v1.OrderPage;
import io.sunlog.api.v1.ReadLogRequest;
import io.sunlog.api.v1.Request;
import io.sunlog.api.v1.Response;
import io.sunlog.api.v1.SeatUpdate;
import io.sunlog.client.ChangeFeed;
import io.sunlog.client.ClientOptions;
import io.sunlog.client.Inventory;
import io.sunlog.client.SeatStates;
import io.sunlog.client.SeatStream;
import io.sunlog.client.SunlogClient;
import io.sunlog.client.Transport;
import io.sunlog.server.RawHttpClient.Answer;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Uses transactions and groups through each transport, the change feed and the seat stream. */
@Timeout(120)
class TransactionApiTest {
  private static ServerConfiguration configuration;
  private static SunlogServer server;
  private static RawHttpClient http;
  private static String clientId;
  private static int sequence;

  @BeforeAll
  @Timeout(120)
  static void startServer(@TempDir Path directory) throws Exception {
    configuration = TestConfigurations.createCluster(directory, 1).getFirst();
    server = SunlogServer.start(configuration);
    http = new RawHttpClient(configuration.httpAddress());
    await().atMost(Duration.ofSeconds(60)).until(() -> http.sendGet("/readyz").status() == 200);
    clientId = http.sendPost("/v1/clients", "").getText("client_id");
  }

  @AfterAll
  static void stopServer() throws Exception {
    http.close();
    server.close();
  }

  @Test
  void answersInTheDocumentedJson() throws IOException {
    createEvent("gig");
    String writes =
        """
        'writes':[{'operation':'create_hold','event_id':'gig','buyer':'ana','seats':[1]},
                  {'buyer':'ana','count':1,'event_id':'gig','operation':'create_order'},
                  {'operation':'open_event','event_id':'gig'}]\
        """;
    Answer answer = sendWrite("/v1/transactions", writes);
    Answer repeated = sendWrite("/v1/transactions", writes);

    assertThat(
            answer
                .body()
                .get("results")
                .toString()
                .replace(answer.getText("index"), "I")
                .replace('"', '\''))
        .isEqualTo(
            "[{'outcome':'ok','index':I,'result':'hold_result','hold_id':'hI','seats':[1],'expires_in_s':600},"
                + "{'outcome':'ok','index':I,'result':'order_result','order_id':'oI-1','seats':[0]},"
                + "{'outcome':'ok','index':I}]");
    assertThat(http.sendGet("/v1/events/gig/orders/o" + answer.getText("index") + "-1").status())
        .isEqualTo(200);
    assertThat(repeated.status()).isEqualTo(409);
    assertThat(List.of(repeated.getText("reason"), repeated.getText("failed_write")))
        .containsExactly("seat_unavailable", "0");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          "" | the number of writes must be between 1 and 100, but is 0
          7 | writes[0] must be a JSON object
          {'event_id':'e'} | writes[0]: operation must be the name of a write
          {'operation':'open_event','event_id':'e'},{'operation':'create_hold','event_id':'e','count':1} | writes[1]: buyer must be
          {'operation':'open_event','event_id':'e','seats':[1]} | writes[0]: unknown field
          {'operation':'delete_event','event_id':'e','force':true} | but is delete_event
          {'operation':'get_seat','event_id':'e'} | but is get_seat
          {'operation':'execute_transaction','writes':[]} | but is execute_transaction
          {'operation':'open_event','event_id':'e','sequence':1} | belong to the transaction
          {'operation':'block_seats','event_id':'e','count':1001} | writes[0]: count in a transaction
          """)
  void namesTheInvalidWriteAndField(String writes, String expectedMessage) throws IOException {
    Answer answer = sendWrite("/v1/transactions", "'writes':[" + writes + "]");

    assertThat(answer.status()).isEqualTo(400);
    assertThat(answer.getText("message")).contains(expectedMessage);
  }

  @Test
  void refusesMoreThan10000RequestedSeats() throws IOException {
    String hold = "{'operation':'create_hold','event_id':'e','buyer':'ana','count':1000}";
    Answer answer =
        sendWrite("/v1/transactions", "'writes':[" + (hold + ",").repeat(10) + hold + "]");

    assertThat(answer.status()).isEqualTo(400);
    assertThat(answer.getText("message")).contains("seats", "writes", "11000");
  }

  @ParameterizedTest
  @EnumSource
  void feedReaderOfVersion1GetsPlainWritesOrAnError(Transport transport) throws Exception {
    String once = "once-" + transport;
    String twice = "twice-" + transport;
    createEvent(once);
    long from = createEvent(twice) + 1;
    try (SunlogClient client = connectClient(transport);
        ChangeFeed latest = openFeed(client, from, twice, FeedEntries.LATEST_VERSION);
        ChangeFeed ofOnce = openFeed(client, from, once, 0);
        ChangeFeed ofTwice = openFeed(client, from, twice, 0);
        ChangeFeed ofAll = openFeed(client, from, "", 0)) {
      List<Request> writes =
          List.of(createOrder(twice, 0), createOrder(once, 1), createOrder(twice, 2));
      // The streams have reached the end of the feed, and get the next entries from its cache.
      for (ChangeFeed feed : List.of(latest, ofOnce, ofTwice, ofAll)) {
        feed.pollEntries(Duration.ofMillis(100));
      }
      var rejected =
          client
              .getInventory()
              .executeTransaction(List.of(createOrder(twice, 0), createOrder(once, 9)));
      var committed = client.getInventory().executeTransaction(writes);

      assertThat(rejected.response().getTransactionResult().getFailedWrite()).isEqualTo(1);
      List<LogEntry> entries = pollEntries(latest, 2);
      assertThat(FeedEntries.listAppliedWrites(entries.getFirst())).isEmpty();
      assertThat(entries.getLast().getWrite().getRequest().getExecuteTransaction().getWritesList())
          .isEqualTo(writes);
      assertThat(entries.getLast().getWrite().getResult().getTransactionResult())
          .isEqualTo(committed.getValueOrThrow());
      List<LogEntry> plain = pollEntries(ofOnce, 2);
      assertThat(plain)
          .map(entry -> entry.getWrite().getRequest())
          .containsExactly(createOrder(once, 9), writes.get(1));
      assertThat(plain.getFirst().getWrite().getResult().getReason()).isEqualTo("seat_not_found");
      assertThat(plain.getLast().getWrite().getResult())
          .isEqualTo(committed.getValueOrThrow().getResults(1));
      for (ChangeFeed feed : List.of(ofTwice, ofAll)) {
        assertThatThrownBy(() -> pollEntries(feed, 100))
            .hasMessageContainingAll("feed_version_required", "index " + committed.getIndex());
        assertThat(feed.getNextIndex()).isLessThanOrEqualTo(committed.getIndex());
      }
    }
  }

  @Test
  void seatStreamShowsOnlyItsEventsPartOfACommittedTransaction() throws Exception {
    createEvent("watched");
    createEvent("unwatched");
    SeatStates seats = new SeatStates();
    SeatStream.Listener listener =
        new SeatStream.Listener() {
          @Override
          public void onUpdate(long index, SeatUpdate update) {
            seats.applyUpdate(update);
          }

          @Override
          public void onEnd(Response cause) {}
        };
    try (SunlogClient client = connectClient(Transport.STREAM);
        SeatStream _ = client.openSeatStream("watched", listener)) {
      await().until(() -> seats.getStates().equals("ffff"));

      client
          .getInventory()
          .executeTransaction(List.of(createOrder("watched", 0), createOrder("absent", 0)));
      client
          .getInventory()
          .executeTransaction(
              List.of(
                  createOrder("unwatched", 2),
                  createOrder("watched", 1),
                  createOrder("watched", 3)))
          .getValueOrThrow();

      await().untilAsserted(() -> assertThat(seats.getStates()).isEqualTo("fsfs"));
    }
  }

  @ParameterizedTest
  @EnumSource
  void groupLimitsABuyerWhoseOrdersAreListedAcrossEvents(Transport transport) throws Exception {
    String name = "tour-" + transport;
    try (SunlogClient client = connectClient(transport)) {
      Inventory inventory = client.getInventory();
      inventory.createGroup(name, 1).getValueOrThrow();
      inventory.updateGroup(name, 3).getValueOrThrow();
      List<String> reasons = new ArrayList<>();
      for (String eventId : List.of(name + "-b", name + "-a")) {
        sendWrite(
            "/v1/events",
            "'event_id':'%s','group':'%s','sections':[{'name':'a','seats':4}]"
                .formatted(eventId, name));
        var order =
            CreateOrderRequest.newBuilder().setEventId(eventId).setBuyer(name).setCount(1).build();
        reasons.add(inventory.createOrder(order).getReason());
        reasons.add(inventory.createOrder(order).getReason());
      }
      var list = ListBuyerOrdersRequest.newBuilder().setBuyer(name).setLimit(2);
      OrderPage first = inventory.listBuyerOrders(list.build()).getValueOrThrow();
      OrderPage last =
          inventory
              .listBuyerOrders(list.setPageToken(first.getNextPageToken()).build())
              .getValueOrThrow();

      assertThat(reasons).containsExactly("", "", "", "buyer_limit");
      assertThat(first.getOrdersList())
          .map(Order::getEventId)
          .containsExactly(name + "-a", name + "-b");
      assertThat(last.getOrdersList()).flatMap(Order::getSeatsList).containsExactly(1);
      assertThat(last.getNextPageToken()).isEmpty();
      assertThat(inventory.getGroup(name).getValueOrThrow().getEventIdsList())
          .containsExactly(name + "-a", name + "-b");
      assertThat(inventory.getEventTotals(name + "-a").getValueOrThrow().getGroup())
          .isEqualTo(name);
      assertThat(inventory.deleteGroup(name).getReason()).isEqualTo("group_not_empty");
    }
    assertThat(http.sendGet("/v1/orders").getText("message")).startsWith("buyer must be");
    assertThat(http.sendGet("/v1/orders?buyer=ana&page_token=e~7").getText("message"))
        .startsWith("page_token");
  }

  private static SunlogClient connectClient(Transport transport) {
    InetSocketAddress address =
        transport == Transport.HTTP ? configuration.httpAddress() : configuration.grpcAddress();
    return SunlogClient.connect(
        new ClientOptions(List.of("127.0.0.1:" + address.getPort())).setTransport(transport));
  }

  private static ChangeFeed openFeed(SunlogClient client, long from, String eventId, int version) {
    return client.openChangeFeed(
        ReadLogRequest.newBuilder()
            .setFrom(from)
            .setEvent(eventId)
            .setFeedVersion(version)
            .build());
  }

  private static List<LogEntry> pollEntries(ChangeFeed feed, int count)
      throws InterruptedException {
    List<LogEntry> entries = new ArrayList<>();
    while (entries.size() < count) {
      entries.addAll(feed.pollEntries(Duration.ofSeconds(1)));
    }
    return entries;
  }

  private static Request createOrder(String eventId, int seat) throws TextFormat.ParseException {
    return TextFormat.parse(
        "create_order {event_id: '%s' buyer: 'ana' seats: %d}".formatted(eventId, seat),
        Request.class);
  }

  private static long createEvent(String eventId) throws IOException {
    return sendWrite(
            "/v1/events", "'event_id':'" + eventId + "','sections':[{'name':'a','seats':4}]")
        .body()
        .get("index")
        .asLong();
  }

  private static Answer sendWrite(String url, String fields) throws IOException {
    return http.sendPost(
        url, "{'client_id':'" + clientId + "','sequence':" + ++sequence + "," + fields + "}");
  }
}
