package io.sunlog.checker;

import static io.sunlog.checker.TestRequests.parseOk;
import static io.sunlog.checker.TestRequests.parseRequest;
import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.api.v1.Response;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Examples from docs/reference/inventory.md. Event e has the rows 0-2, 3-5 and 6 (a), and 7-10 (b).
 */
final class InventoryModelTest {
  private final InventoryModel model = new InventoryModel();
  private long index;
  private long logTimeMillis = 5000;

  @BeforeEach
  void createEvent() {
    applyWrite(
        "create_event",
        "max_seats_per_buyer: 5 sections {name: 'a' seats: 7 row_length: 3} sections {name: 'b'"
            + " seats: 4}");
  }

  private Response applyWrite(String operation, String fields) {
    return model.applyWrite(
        ++index, logTimeMillis, parseRequest(operation + " {event_id: 'e' " + fields + "}"));
  }

  private Response executeRead(String operation, String fields) {
    return model.executeRead(parseRequest(operation + " {event_id: 'e' " + fields + "}"));
  }

  private List<Integer> holdSeats(String fields) {
    return applyWrite("create_hold", "buyer: 'b" + index + "' " + fields)
        .getHoldResult()
        .getSeatsList();
  }

  @Test
  void bestAvailableKeepsAdjacentSeatsInOneRow() {
    assertThat(holdSeats("seats: 1")).containsExactly(1);
    assertThat(holdSeats("count: 2")).containsExactly(3, 4);
    assertThat(holdSeats("count: 2")).containsExactly(7, 8);
    assertThat(applyWrite("create_hold", "buyer: 'x' count: 2 section: 'a'").getReason())
        .isEqualTo("seat_unavailable");
    assertThat(holdSeats("count: 1 section: 'b'")).containsExactly(9);
    assertThat(holdSeats("count: 5 adjacent: false")).containsExactly(0, 2, 5, 6, 10);
  }

  @Test
  void rejectionsFollowTheDocumentedOrder() {
    applyWrite("create_order", "buyer: 'x' seats: [0, 1, 2, 3]");
    assertThat(applyWrite("create_hold", "buyer: 'x' seats: [0, 11]").getReason())
        .isEqualTo("seat_not_found");
    assertThat(applyWrite("create_hold", "buyer: 'x' count: 2 section: 'c'").getReason())
        .isEqualTo("section_not_found");
    assertThat(applyWrite("create_hold", "buyer: 'x' seats: [0, 4]").getReason())
        .isEqualTo("buyer_limit");
    assertThat(applyWrite("create_hold", "buyer: 'y' seats: [0, 4]").getReason())
        .isEqualTo("seat_unavailable");
    applyWrite("close_event", "");
    assertThat(applyWrite("create_hold", "buyer: 'x' seats: 11").getReason())
        .isEqualTo("event_closed");
    assertThat(executeRead("get_seat_range", "").getSeatRange().getStates())
        .isEqualTo("ssssfffffff");
    assertThat(applyWrite("create_event", "sections {name: 'a' seats: 1}").getReason())
        .isEqualTo("event_exists");
    assertThat(applyWrite("delete_event", "").getReason()).isEqualTo("event_not_empty");
    applyWrite("delete_event", "force: true");
    assertThat(applyWrite("open_event", "").getReason()).isEqualTo("event_not_found");
  }

  @Test
  void holdIsPurchasedAndRefundedOnlyByItsBuyer() {
    assertThat(applyWrite("create_hold", "buyer: 'x' seats: [8, 2]"))
        .isEqualTo(parseOk("hold_result {hold_id: 'h2' seats: [2, 8] expires_in_s: 600}"));
    assertThat(applyWrite("purchase_hold", "buyer: 'y' hold_id: 'h2'").getReason())
        .isEqualTo("wrong_buyer");
    assertThat(applyWrite("purchase_hold", "buyer: 'x' hold_id: 'h02'").getReason())
        .isEqualTo("hold_not_found");
    assertThat(applyWrite("purchase_hold", "buyer: 'x' hold_id: 'h2' payment_reference: 'p'"))
        .isEqualTo(parseOk("order_result {order_id: 'o5' seats: [2, 8]}"));
    assertThat(executeRead("get_seat", "seat: 8"))
        .isEqualTo(parseOk("seat {state: SEAT_STATE_SOLD order_id: 'o5'}"));
    assertThat(executeRead("get_order", "order_id: 'o5'"))
        .isEqualTo(
            parseOk("order {order_id: 'o5' buyer: 'x' seats: [2, 8] payment_reference: 'p'}"));
    assertThat(executeRead("get_event", ""))
        .isEqualTo(
            parseOk(
                """
                event {event_id: 'e' on_sale: true max_seats_per_buyer: 5 seats: 11 free: 9 sold: 2
                  sections {name: 'a' seats: 7 row_length: 3 free: 6 sold: 1}
                  sections {name: 'b' first_seat: 7 seats: 4 free: 3 sold: 1}}
                """));
    assertThat(applyWrite("refund_order", "buyer: 'y' order_id: 'o5'").getReason())
        .isEqualTo("wrong_buyer");
    assertThat(applyWrite("refund_order", "buyer: 'x' order_id: 'o5'")).isEqualTo(parseOk(""));
    assertThat(executeRead("get_order", "order_id: 'o5'").getReason()).isEqualTo("order_not_found");
    assertThat(
            applyWrite("create_order", "buyer: 'x' count: 5 adjacent: false")
                .getOrderResult()
                .getSeatsList())
        .containsExactly(0, 1, 2, 3, 4);
  }

  @Test
  void holdExpiresAtItsExtendedDeadline() {
    applyWrite("create_hold", "buyer: 'x' seats: 0 ttl_s: 10");
    logTimeMillis = 6500;
    assertThat(
            applyWrite("extend_hold", "buyer: 'x' hold_id: 'h2' ttl_s: 1")
                .getHoldResult()
                .getExpiresInS())
        .isEqualTo(8);
    applyWrite("extend_hold", "buyer: 'x' hold_id: 'h2' ttl_s: 20");
    assertThat(model.applyExpiry(26_499, "e", List.of("h2")).getExpiredHoldIdsList()).isEmpty();
    assertThat(model.applyExpiry(26_500, "e", List.of("h9", "h2", "h2")).getExpiredHoldIdsList())
        .containsExactly("h2");
    assertThat(applyWrite("release_hold", "buyer: 'y' hold_id: 'h2'").getReason())
        .isEqualTo("hold_expired");
    assertThat(executeRead("get_hold", "hold_id: 'h2'").getReason()).isEqualTo("hold_not_found");
  }

  @Test
  void onlyTheLast8192ExpiriesAreRemembered() {
    for (int i = 0; i < 8193; i++) {
      String holdId = applyWrite("create_hold", "buyer: 'x' seats: 0").getHoldResult().getHoldId();
      model.applyExpiry(Long.MAX_VALUE, "e", List.of(holdId));
    }
    assertThat(applyWrite("release_hold", "buyer: 'x' hold_id: 'h2'").getReason())
        .isEqualTo("hold_not_found");
    assertThat(applyWrite("release_hold", "buyer: 'x' hold_id: 'h3'").getReason())
        .isEqualTo("hold_expired");
  }

  @Test
  void listsArePaged() {
    for (String buyer : List.of("x", "y", "x")) {
      applyWrite("create_order", "count: 1 buyer: '" + buyer + "'");
    }
    assertThat(executeRead("list_orders", "buyer: 'x' limit: 1"))
        .isEqualTo(
            parseOk(
                "order_page {orders {order_id: 'o2' buyer: 'x' seats: 0} next_page_token: 'o2'}"));
    assertThat(executeRead("list_orders", "buyer: 'x' limit: 1 page_token: 'o2'"))
        .isEqualTo(parseOk("order_page {orders {order_id: 'o4' buyer: 'x' seats: 2}}"));
    model.applyWrite(
        9,
        0,
        parseRequest("create_event {event_id: 'Z' on_sale: false sections {name: 'a' seats: 1}}"));
    assertThat(model.executeRead(parseRequest("list_events {limit: 1}")))
        .isEqualTo(parseOk("event_page {events {event_id: 'Z' seats: 1} next_page_token: 'Z'}"));
    assertThat(model.executeRead(parseRequest("list_events {page_token: 'Z'}")))
        .isEqualTo(parseOk("event_page {events {event_id: 'e' on_sale: true seats: 11}}"));
  }
}
