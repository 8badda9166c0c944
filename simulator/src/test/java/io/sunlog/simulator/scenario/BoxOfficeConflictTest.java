package io.sunlog.simulator.scenario;

import static io.sunlog.simulator.scenario.Messages.announcesCommitOf;
import static io.sunlog.simulator.scenario.Messages.isTo;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.TextFormat;
import io.sunlog.api.v1.Request;
import io.sunlog.api.v1.Response;
import io.sunlog.checker.InventoryModel;
import io.sunlog.core.tuning.ReadStrategy;
import io.sunlog.simulator.cluster.Call;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A quorum read at a replica that has stored acknowledged writes, but not applied them. The rows
 * are seats 0 to 2, 3 to 7, 8 to 9 (restricted) and 10 to 13. An order has 10 and 11, and 12 is
 * blocked.
 */
class BoxOfficeConflictTest extends Scenario {
  private static final String CREATION =
      """
      create_event categories {name: 'P2'} categories {name: 'W' restricted: true}
      sections {name: 's' rows {name: 'A' seats: 3} rows {name: 'B' seats: 5 category: 'P2'}
        rows {name: 'C' seats: 2 category: 'W'} rows {name: 'D' seats: 4}}
      """;

  private String orderId = "";

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          block_seats seats: 0 | get_seat seat: 0; get_event
          block_seats from: 1 count: 5 | get_seat seat: 5; get_seat_range count: 2
          unblock_seats from: 9 count: 4 | get_seat seat: 12; get_event
          unblock_seats seats: 12; create_order BUYER seats: [12, 13] | get_seat seat: 13
          block_seats count: 3; create_hold BUYER count: 1 adjacent: false | get_seat seat: 3
          create_hold BUYER count: 1 category: 'W' | get_seat seat: 8; list_holds
          create_order BUYER count: 1 category: 'P2' adjacent: false | get_seat seat: 3; list_orders
          create_hold BUYER count: 2 | get_seat seat: 4
          create_hold BUYER count: 9 adjacent: false | get_seat seat: 13
          refund_order ORDER seats {numbers: 11} | get_seat seat: 11; get_order ORDER_ID; list_orders BUYER
          exchange_seats ORDER returned_seats {numbers: 10} seats: 0 | get_seat seat: 0; get_seat seat: 10
          exchange_seats ORDER count: 2 | get_seat seat: 3; get_order ORDER_ID; list_orders; get_event
          exchange_seats ORDER seats: 0; create_order BUYER seats: [11, 13] | get_seat seat: 13
          create_order BUYER seats: 12 from_blocked: true | get_seat seat: 12; get_event; list_orders
          exchange_seats ORDER seats: 12 from_blocked: true | get_seat seat: 12; get_seat seat: 10
          ADDITION | get_seat seat: 14; get_seat_range; get_seat_map; get_event; list_events
          ADDITION; create_order BUYER seats: [0, 14] | get_seat seat: 0
          set_channel name: 'fans' count: 3 | get_seat seat: 1; list_channels; get_seat_range channel: 'public'
          set_channel name: 'fans' count: 3; create_hold BUYER count: 1 adjacent: false | get_seat seat: 3
          set_channel name: 'fans'; set_access_codes codes: 'c' channel: 'fans' | list_access_codes
          transfer_order ORDER to_buyer: 'bob' | get_seat seat: 10; get_order ORDER_ID; list_orders buyer: 'bob'
          check_in ORDER_ID | get_order ORDER_ID; list_orders BUYER
          cancel_event | get_event; list_events
          """)
  void readWaitsForWritesThatChangeItsAnswer(String writes, String reads) throws IOException {
    createMappedEvent();
    assertReadsWait(writes, reads);
  }

  @Test
  void readWaitsForABestAvailableWriteInAChannel() throws IOException {
    createMappedEvent();
    awaitOk(submitWrite(TOKYO_1, parseRequests("set_channel name: 'fans' seats: 13").getFirst()));
    cluster.runFor(ofSeconds(1));
    assertReadsWait(
        "create_hold BUYER count: 1 channel: 'fans'", "get_seat seat: 13; list_channels");
  }

  private void assertReadsWait(String writes, String reads) throws IOException {
    List<Request> queries = parseRequests(reads);
    List<Response> oldAnswers = awaitResponses(submitReads(LONDON_1, queries));
    long nextIndex = cluster.getStatus(TOKYO_1).lastIndex() + 1;
    network.dropMessages(isTo(LONDON_1).and(announcesCommitOf(nextIndex)));

    List<Call> calls =
        parseRequests(writes).stream().map(write -> submitWrite(TOKYO_1, write)).toList();
    calls.forEach(this::awaitOk);
    List<Call> pendingReads = submitReads(LONDON_1, queries);
    cluster.runFor(ofMillis(400));
    network.releaseAllRules();

    List<Response> answers = awaitResponses(pendingReads);
    for (int i = 0; i < queries.size(); i++) {
      assertThat(InventoryModel.hasSameResult(answers.get(i), oldAnswers.get(i)))
          .as("whether %s got its old answer", queries.get(i))
          .isFalse();
    }
    healAndCheckHistory();
  }

  private void createMappedEvent() throws IOException {
    pinReadStrategy(ReadStrategy.QUORUM);
    startCluster();
    for (Request write :
        parseRequests(CREATION + "; block_seats seats: 12; create_order BUYER seats: [10, 11]")) {
      orderId = awaitOk(submitWrite(TOKYO_1, write)).getResponse().getOrderResult().getOrderId();
    }
    cluster.runFor(ofSeconds(1));
  }

  private List<Call> submitReads(int gateway, List<Request> reads) {
    return reads.stream().map(read -> cluster.submitRequest(gateway, read)).toList();
  }

  private List<Response> awaitResponses(List<Call> reads) {
    reads.forEach(this::awaitOutcome);
    assertThat(reads).map(Scenario::getStrategy).containsOnly(ReadStrategy.QUORUM);
    return reads.stream().map(Call::getResponse).toList();
  }

  /** Each item is an operation and its fields other than {@code event_id}, in text format. */
  private List<Request> parseRequests(String list) throws IOException {
    String expanded =
        list.replace("ADDITION", "add_sections sections {name: 't' seats: 2}")
            .replaceAll("ORDER\\b", "BUYER ORDER_ID")
            .replace("ORDER_ID", "order_id: '" + orderId + "'")
            .replace("BUYER", "buyer: 'ann'");
    List<Request> requests = new ArrayList<>();
    for (String item : expanded.split("; ", -1)) {
      String fields = item.equals("list_events") ? "" : "event_id: 'mapped'";
      requests.add(
          TextFormat.parse(item.replaceFirst("\\w+", "$0 {" + fields) + "}", Request.class));
    }
    return requests;
  }
}
