package io.sunlog.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.sunlog.api.v1.Response;
import io.sunlog.api.v1.SeatUpdate;
import io.sunlog.client.ClientOptions;
import io.sunlog.client.SeatStream;
import io.sunlog.client.SunlogClient;
import io.sunlog.server.RawHttpClient.Answer;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Uses channels, transfers and check-ins through HTTP, the change feed and the seat stream. */
@Timeout(120)
class PresaleApiTest {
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
  void readsOfTheReadRoleShowTheChannelButNoCode() throws IOException {
    createEvent("gala");
    sendWrite("/gala/channels", "'name':'fans','from':1,'count':2");
    sendWrite("/gala/access-codes", "'codes':['secret'],'channel':'fans'");
    sendWrite("/gala/orders", "'buyer':'ana','count':1,'access_code':'secret'");

    assertThat(http.sendGet("/v1/events/gala/seats?channel=fans").getText("states"))
        .isEqualTo("-sf-");
    assertThat(http.sendGet("/v1/events/gala/seats?channel=public").getText("states"))
        .isEqualTo("f--f");
    assertThat(http.sendGet("/v1/events/gala/seats/1").getText("channel")).isEqualTo("fans");
    for (String path : List.of("", "/seats/1", "/seats", "/channels", "/map")) {
      assertThat(http.sendGet("/v1/events/gala" + path).body().toString())
          .contains("\"ok\"")
          .doesNotContain("secret");
    }
    assertThat(
            http.sendGet("/v1/events/gala/access-codes")
                .body()
                .get("codes")
                .toString()
                .replace('"', '\''))
        .isEqualTo("[{'code':'secret','channel':'fans','max_uses':1,'uses':1}]");
    assertThat(http.sendGet("/v1/events/gala/access-codes?code=").status()).isEqualTo(400);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          channels | 'seats':[1] | name must be 1 to 128 characters
          channels | 'name':'c','seats':[1000000] | seats must be between 0 and 999999, but is 1000000
          channels | 'name':'c','from':1,'count':1000000 | from + count - 1 must be between
          channels | 'name':'c','count':1,'from_channel':'d' | exclude from_channel
          channels | 'name':'c','from_channel':'public' | from_channel must not be
          channels | 'name':'public','presale':true | excludes presale and code_required
          access-codes | 'channel':'c' | the number of codes must be between 1 and 1000, but is 0
          access-codes | 'channel':'c','codes':['a','a'] | codes has the name
          access-codes | 'channel':'c','codes':[''] | codes must be 1 to 64 bytes
          access-codes | 'channel':'c','codes':['a'],'max_uses':-1 | max_uses must be between
          access-codes | 'codes':['a'] | channel must be
          holds | 'buyer':'b','count':1,'channel':'a b' | channel must be
          orders/o1/transfer | 'buyer':'b' | to_buyer must be 1 to 256 bytes
          orders/o1/transfer | 'buyer':'b','to_buyer':'c','seats':[] | seats is empty
          orders/o1/check-in | 'seats':[] | seats is empty
          orders/o1/check-in | 'seats':[1,1] | seats names seat 1 twice
          """)
  void namesTheInvalidField(String path, String fields, String expectedMessage) throws IOException {
    Answer answer = sendWrite("/e/" + path, fields);

    assertThat(answer.status()).isEqualTo(400);
    assertThat(answer.getText("message")).contains(expectedMessage);
  }

  @Test
  void feedOfVersion1EndsOnlyAtATransferThatIsOk() throws IOException {
    String feed = "/v1/log?event=moved&from=";
    String from = createEvent("moved").getText("index");
    String order =
        "/moved/orders/"
            + sendWrite("/moved/orders", "'buyer':'ana','count':2").getText("order_id");
    sendWrite(order + "/check-in", "'seats':[0]");
    sendWrite(order + "/transfer", "'buyer':'ana','to_buyer':'ben'");
    String index =
        sendWrite(order + "/transfer", "'buyer':'ana','to_buyer':'ben','seats':[1]")
            .getText("index");

    assertThat(http.sendGet(feed + from).body().findValuesAsText("operation"))
        .containsExactly("create_event", "create_order", "check_in", "transfer_order");
    assertThat(http.sendGet(feed + index).getText("reason")).isEqualTo("feed_version_required");
    assertThat(
            http.sendGet(feed + index + "&feed_version=2")
                .body()
                .findValue("result")
                .get("order_id")
                .asText())
        .isEqualTo("o" + index);
  }

  @Test
  void seatStreamSendsASnapshotAfterAChannelMoveAndNoChangeForATransfer() throws Exception {
    createEvent("watched");
    List<String> updates = new CopyOnWriteArrayList<>();
    SeatStream.Listener listener =
        new SeatStream.Listener() {
          @Override
          public void onUpdate(long index, SeatUpdate update) {
            if (!update.getStates().isEmpty()) {
              updates.add(update.getStates());
            }
            update
                .getChangesList()
                .forEach(change -> updates.add(change.getState() + " " + change.getSeatsList()));
          }

          @Override
          public void onEnd(Response cause) {}
        };
    var options = new ClientOptions(List.of("127.0.0.1:" + configuration.grpcAddress().getPort()));
    try (SunlogClient client = SunlogClient.connect(options);
        SeatStream _ = client.openSeatStream("watched", listener)) {
      await().until(() -> updates.size() == 1);
      sendWrite("/watched/channels", "'name':'fans','seats':[2]");
      await().until(() -> updates.size() == 2);
      String sold =
          sendWrite("/watched/orders", "'buyer':'ana','count':1,'channel':'fans'")
              .getText("order_id");
      String moved =
          sendWrite("/watched/orders/" + sold + "/transfer", "'buyer':'ana','to_buyer':'ben'")
              .getText("order_id");
      sendWrite("/watched/orders/" + moved + "/check-in", "'gate':'north'");
      sendWrite("/watched/orders/" + moved + "/refund", "'buyer':'ben'");

      await()
          .untilAsserted(
              () ->
                  assertThat(updates)
                      .containsExactly(
                          "ffff", "ffff", "SEAT_STATE_SOLD [2]", "SEAT_STATE_FREE [2]"));
    }
  }

  private static Answer createEvent(String eventId) throws IOException {
    return sendWrite("", "'event_id':'" + eventId + "','sections':[{'name':'a','seats':4}]");
  }

  private static Answer sendWrite(String path, String fields) throws IOException {
    String body = "{'client_id':'%s','sequence':%d,%s}".formatted(clientId, ++sequence, fields);
    return http.sendPost("/v1/events" + path, body.replace('\'', '"'));
  }
}
