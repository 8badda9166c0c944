package io.sunlog.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.sunlog.server.RawHttpClient.Answer;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Uses the box office with the JSON of docs/reference/inventory.md and docs/reference/api.md. */
@Timeout(120)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class BoxOfficeHttpTest {
  private static final String SEAT_MAP =
      """
      'categories':[{'name':'P1'},{'name':'P2'},{'name':'wheelchair','restricted':true}],
      'sections':[
        {'name':'Stalls','category':'P1','rows':[
          {'name':'A','seats':10,'aisles_after':[6],
           'category_ranges':[{'first':1,'last':2,'category':'wheelchair'}]},
          {'name':'B','seats':12,'first_number':101,'number_step':2},
          {'name':'C','seats':3,'category':'P2','labels':['12','12A','14']}]},
        {'name':'Standing','category':'P2','seats':500}]
      """;

  private static SunlogServer server;
  private static RawHttpClient http;
  private static String clientId;
  private static int sequence;

  @BeforeAll
  @Timeout(120)
  static void startServer(@TempDir Path directory) throws Exception {
    ServerConfiguration configuration = TestConfigurations.createCluster(directory, 1).getFirst();
    server = SunlogServer.start(configuration);
    http = new RawHttpClient(configuration.httpAddress());
    while (http.sendGet("/readyz").status() != 200) {
      Thread.sleep(10);
    }
    clientId = http.sendPost("/v1/clients", "").getText("client_id");
  }

  @AfterAll
  static void stopServer() throws Exception {
    http.close();
    server.close();
  }

  /** Runs first, because it expects the ids of a new log. */
  @Test
  @Order(1)
  void everyChangeOfASeatIsNamedInItsOwnFeedEntry() throws Exception {
    String event = "/v1/events/gala";
    sendWrite("/v1/events", "'event_id':'gala','on_sale':false," + SEAT_MAP);
    assertFields(sendWrite(event + "/block", "'from':2,'count':3").body(), "'changed_count':3");
    sendWrite(event + "/open", "'event_id':'gala'");
    String holdId = sendWrite(event + "/holds", "'buyer':'ana','count':2").getText("hold_id");
    String purchase = event + "/holds/" + holdId + "/purchase";
    String orderId =
        sendWrite(purchase, "'buyer':'ana','payment_reference':'p1'").getText("order_id");
    Answer repeated = sendWrite(purchase, "'buyer':'ana'");
    assertThat(repeated.status()).isEqualTo(409);
    assertFields(
        repeated.body(), "'reason':'hold_not_found','seats':[6,7],'order_id':'" + orderId + "'");
    String order = event + "/orders/" + orderId;
    sendWrite(order + "/exchange", "'buyer':'ana','count':3,'category':'P2'");
    sendWrite(order + "/refund", "'buyer':'ana','seats':[22]");
    holdId =
        sendWrite(event + "/holds", "'buyer':'ben','count':2,'category':'wheelchair'")
            .getText("hold_id");
    sendWrite(event + "/holds/" + holdId + "/release", "'buyer':'ben'");
    sendWrite(event + "/sections", "'sections':[{'name':'Box','category':'P1','seats':4}]");
    sendWrite(event + "/holds", "'buyer':'ben','seats':[526],'ttl_s':1");
    while (http.sendGet(event + "/seats/526").getText("state").equals("held")) {
      Thread.sleep(20);
    }
    sendWrite(event + "/cancel", "'event_id':'gala'");

    JsonNode entries = http.sendGet("/v1/log?from=1&event=gala").body().get("entries");
    assertFields(entries.at("/6/write/result"), "'freed_seats':[6,7],'sold_seats':[22,23,24]");
    assertFields(
        entries.at("/7/write/result"),
        "'seats':[22],'remaining_seats':[23,24],'payment_reference':'p1'");
    assertFields(entries.at("/9/write/result"), "'seats':[0,1]");
    assertFields(entries.at("/10/write/result"), "'first_seat':525,'seats':4");
    assertFields(entries.at("/12/expiry/expired_holds/0"), "'seats':[526]");
    assertFields(
        http.sendGet(event + "/seats/23").body(),
        "'state':'sold','section':'Stalls','row':'C','label':'12A','category':'P2'");
    assertFields(http.sendGet(event + "/seats/11").body(), "'row':'B','label':'103'");
    assertFields(http.sendGet(event + "/seats/2").body(), "'state':'blocked'");
    assertFields(http.sendGet(event).body(), "'cancelled':true,'free':524,'sold':2,'blocked':3");
    assertFields(
        http.sendGet(event).body().at("/categories/0"), "'seats':24,'free':21,'blocked':3");
    assertFields(http.sendGet(event + "/orders").body().at("/orders/0"), "'seats':[23,24]");
  }

  @Test
  void mapOfAnArenaIsOneSmallPageThatCreatesAnEqualEvent() throws IOException {
    String rows =
        IntStream.range(0, 15)
            .mapToObj(
                row -> "{'name':'%c','seats':%d,'aisles_after':[6]}".formatted('A' + row, 13 + row))
            .collect(Collectors.joining(","));
    String sections =
        IntStream.range(101, 161)
            .mapToObj(section -> "{'name':'%d','rows':[%s]}".formatted(section, rows))
            .collect(Collectors.joining(","));
    sendWrite("/v1/events", "'event_id':'arena','sections':[" + sections + "]");

    JsonNode map = http.sendGet("/v1/events/arena/map").body();
    sendWrite("/v1/events", "'event_id':'copy','sections':" + map.get("sections"));

    assertThat(map.toString()).hasSizeLessThan(42_000).doesNotContain("next_page_token");
    assertFields(http.sendGet("/v1/events/copy").body(), "'seats':18000");
    assertThat(http.sendGet("/v1/events/copy/map").body().get("sections"))
        .isEqualTo(map.get("sections"));
  }

  @Test
  void invalidRequestsNameTheFieldAndValue() throws IOException {
    String create = "'event_id':'bad','sections':[{'name':'s','rows':[{'name':'A','seats':4,%s}]}]";
    String order = "/v1/events/gala/orders/o1";

    assertInvalid(
        sendWrite("/v1/events", create.formatted("'aisles_after':[4]")),
        "section \"s\": row \"A\": aisles_after must be between 1 and 3, but is 4");
    assertInvalid(sendWrite("/v1/events", create.formatted("'category':'VIP'")), "\"VIP\"");
    assertInvalid(sendWrite("/v1/events", create.formatted("'number_step':-1")), "number -2");
    assertInvalid(sendWrite("/v1/events/gala/block", "'from':3"), "count");
    assertInvalid(sendWrite(order + "/refund", "'buyer':'ana','seats':[]"), "seats is empty");
    assertInvalid(
        sendWrite(order + "/exchange", "'buyer':'ana','count':1,'returned_seats':[]"),
        "returned_seats is empty");
    assertInvalid(http.sendGet("/v1/events/gala/orders?buyer="), "buyer must be 1 to 256");
    assertInvalid(http.sendGet("/v1/events/gala/map?page_token=o1"), "\"o1\"");
  }

  /** Go encodes an empty selection, a nil slice, as null. */
  @Test
  void nullSeatsDoNotSelectTheWholeOrder() throws IOException {
    String order = "/v1/events/gala/orders/o1";

    assertInvalid(sendWrite(order + "/refund", "'buyer':'ana','seats':null"), "seats is empty");
    assertInvalid(
        sendWrite(order + "/exchange", "'buyer':'ana','count':1,'returned_seats':null"),
        "returned_seats is empty");
  }

  @Test
  void sellsBlockedSeatsWithoutFreeingThemAlsoBeforeTheSale() throws IOException {
    String event = "/v1/events/premiere";
    String fields = "'buyer':'press','from_blocked':true,";
    sendWrite(
        "/v1/events", "'event_id':'premiere','on_sale':false,'sections':[{'name':'s','seats':6}]");
    sendWrite(event + "/block", "'from':0,'count':4");

    assertFields(
        sendWrite(event + "/orders", fields + "'seats':[3,4]").body(),
        "'reason':'seat_unavailable'");
    Answer order = sendWrite(event + "/orders", fields + "'seats':[1,0]");
    assertFields(order.body(), "'outcome':'ok','seats':[0,1]");
    String exchange = event + "/orders/" + order.getText("order_id") + "/exchange";
    assertFields(
        sendWrite(exchange, fields + "'seats':[1,2]").body(), "'freed_seats':[0],'sold_seats':[2]");
    assertFields(http.sendGet(event + "/seats").body(), "'states':'fssbff'");
    assertFields(http.sendGet(event).body(), "'free':3,'sold':2,'blocked':1");
    assertInvalid(sendWrite(event + "/orders", fields + "'count':1"), "from_blocked needs seats");
    sendWrite(event + "/cancel", "'event_id':'premiere'");
    assertFields(
        sendWrite(event + "/orders", fields + "'seats':[3]").body(), "'reason':'event_cancelled'");
    sendWrite(event + "/delete", "'force':true");
  }

  @Test
  void opensAScheduledSaleAndReadsItsTotalsAlone() throws Exception {
    String event = "/v1/events/final";
    String creation = "'event_id':'final','opens_at':'2100-05-01T10:00:00+09:00'," + SEAT_MAP;
    assertInvalid(sendWrite("/v1/events", creation + ",'region':'atlantis'"), "region must be");
    assertInvalid(sendWrite("/v1/events", creation + ",'on_sale':true"), "opens_at excludes");
    sendWrite("/v1/events", creation);
    sendWrite(event + "/block", "'from':2,'count':3");
    assertFields(http.sendGet(event).body(), "'on_sale':false,'opens_at':'2100-05-01T01:00:00Z'");

    sendWrite(event + "/update", "'opens_at':'2001-01-01T00:00:00Z'");
    while (!http.sendGet(event + "?sections=true").body().get("on_sale").asBoolean()) {
      Thread.sleep(10);
    }
    sendWrite(event + "/holds", "'buyer':'ana','count':2");
    sendWrite(event + "/orders", "'buyer':'ben','count':1");
    sendWrite(event + "/sections", "'sections':[{'name':'Boxes','seats':5}]");

    JsonNode totals = http.sendGet(event + "?sections=false").body();
    assertFields(
        totals,
        "'seats':530,'free':524,'held':2,'sold':1,'blocked':3,'sections':[],'categories':[]");
    assertThat(totals.has("opens_at")).isFalse();
    assertInvalid(http.sendGet(event + "?sections=no"), "sections must be true or false");
    sendWrite(event + "/delete", "'force':true");
  }

  private static void assertInvalid(Answer answer, String expectedText) {
    assertThat(answer.status()).isEqualTo(400);
    assertThat(answer.getText("message")).contains(expectedText);
  }

  private static void assertFields(JsonNode actual, String expectedFields) throws IOException {
    JsonNode expected = new ObjectMapper().readTree("{" + expectedFields.replace('\'', '"') + "}");
    for (Map.Entry<String, JsonNode> field : expected.properties()) {
      assertThat(actual.get(field.getKey()))
          .as("%s of %s", field.getKey(), actual)
          .isEqualTo(field.getValue());
    }
  }

  private static Answer sendWrite(String url, String fields) throws IOException {
    return http.sendPost(
        url, "{'client_id':'" + clientId + "','sequence':" + ++sequence + "," + fields + "}");
  }
}
