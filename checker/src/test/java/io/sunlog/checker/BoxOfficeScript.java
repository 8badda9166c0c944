package io.sunlog.checker;

import static io.sunlog.checker.TestRequests.parseOk;
import static io.sunlog.checker.TestRequests.parseRequest;

import io.sunlog.api.v1.Outcome;
import io.sunlog.api.v1.Request;
import io.sunlog.api.v1.Response;
import java.util.Arrays;
import java.util.List;

/**
 * Requests on the example map of docs/reference/inventory.md, with the results that its rules give.
 * The first write has index 3. Row A is seats 0 to 9, B is 10 to 21, C is 22 to 24, and Standing 25
 * to 28.
 */
final class BoxOfficeScript {
  record Step(Request request, Response expected) {}

  private static final String MAP =
      """
      categories {name: 'P1'} categories {name: 'P2'} categories {name: 'W' restricted: true}
      sections {name: 'Stalls' category: 'P1' SEATS
        rows {name: 'A' seats: 10 aisles_after: 6 category_ranges {first: 1 last: 2 category: 'W'}}
        rows {name: 'B' seats: 12 first_number: 101 number_step: 2}
        rows {name: 'C' seats: 3 category: 'P2' labels: ['12', '12A', '14']}}
      sections {name: 'Standing' category: 'P2' seats: 4}
      """;

  private static final String STEPS =
      """
      create_event max_seats_per_buyer: 4 on_sale: false GIVEN_MAP => ;
      get_seat_map => seat_map {FILLED_MAP};
      get_seat seat: 11 => seat {state: SEAT_STATE_FREE section: 'Stalls' row: 'B' label: '103'
        category: 'P1'};
      get_seat seat: 25 => seat {state: SEAT_STATE_FREE category: 'P2'};
      block_seats from: 15 count: 7 => block_result {changed_count: 7};
      block_seats seats: [23, 15] => block_result {changed_count: 1};
      get_seat seat: 23 => seat {state: SEAT_STATE_BLOCKED section: 'Stalls' row: 'C' label: '12A'
        category: 'P2'};
      open_event => ;
      create_hold buyer: 'x' count: 3 => hold_result {hold_id: 'h7' seats: [10, 11, 12]
        expires_in_s: 600};
      create_hold buyer: 'y' count: 3 category: 'P1' => hold_result {hold_id: 'h8' seats: [2, 3, 4]
        expires_in_s: 600};
      create_hold buyer: 'z' count: 2 category: 'W' => hold_result {hold_id: 'h9' seats: [0, 1]
        expires_in_s: 600};
      purchase_hold buyer: 'x' hold_id: 'h7' payment_reference: 'p' =>
        order_result {order_id: 'o10' seats: [10, 11, 12]};
      create_order buyer: 'w' count: 4 => order_result {order_id: 'o11' seats: [6, 7, 8, 9]};
      create_order buyer: 'v' count: 1 category: 'P3' => reason: 'category_not_found';
      create_order buyer: 'v' seats: 15 => reason: 'seat_unavailable';
      block_seats seats: [5, 6] => reason: 'seat_unavailable';
      block_seats from: 28 count: 2 => reason: 'seat_not_found';
      unblock_seats from: 12 count: 5 => block_result {changed_count: 2};
      refund_order buyer: 'x' order_id: 'o10' seats {numbers: [9, 10]} => reason: 'seat_not_in_order';
      refund_order buyer: 'x' order_id: 'o10' seats {numbers: 11} =>
        refund_result {order_id: 'o10' seats: 11 remaining_seats: [10, 12] payment_reference: 'p'};
      purchase_hold buyer: 'x' hold_id: 'h7' => reason: 'hold_not_found'
        order {order_id: 'o10' buyer: 'x' seats: [10, 12] payment_reference: 'p'};
      purchase_hold buyer: 'y' hold_id: 'h7' => reason: 'hold_not_found';
      exchange_seats buyer: 'w' order_id: 'o11' returned_seats {numbers: 6} count: 2 => reason: 'buyer_limit';
      exchange_seats buyer: 'w' order_id: 'o11' returned_seats {numbers: 6} seats: 7 =>
        reason: 'seat_unavailable';
      exchange_seats buyer: 'w' order_id: 'o11' count: 4 category: 'P2' => exchange_result {
        order_id: 'o11' seats: [25, 26, 27, 28] freed_seats: [6, 7, 8, 9]
        sold_seats: [25, 26, 27, 28]};
      exchange_seats buyer: 'x' order_id: 'o10' seats: [13, 12] payment_reference: 'q' =>
        exchange_result {order_id: 'o10' seats: [12, 13] freed_seats: 10 sold_seats: 13
        payment_reference: 'p'};
      list_orders limit: 1 => order_page {next_page_token: 'o10'
        orders {order_id: 'o10' buyer: 'x' seats: [12, 13] payment_reference: 'p'}};
      list_holds page_token: 'h8' =>
        hold_page {holds {hold_id: 'h9' buyer: 'z' seats: [0, 1] deadline_log_time_ms: 600000}};
      add_sections sections {name: 'Stalls' seats: 1} => reason: 'section_exists';
      add_sections sections {name: 'Box' seats: 1} categories {name: 'W'} =>
        reason: 'category_exists';
      add_sections sections {name: 'Box' seats: 1 category: 'V'} => reason: 'category_not_found';
      add_sections sections {name: 'Box' category: 'V' rows {name: 'A' seats: 2}}
        categories {name: 'V'} categories {name: 'P1'} => added_sections {first_seat: 29 seats: 2};
      cancel_event => ;
      open_event => reason: 'event_cancelled';
      purchase_hold buyer: 'y' hold_id: 'h8' => reason: 'event_cancelled';
      extend_hold buyer: 'y' hold_id: 'h8' => reason: 'event_cancelled';
      exchange_seats buyer: 'x' order_id: 'o10' count: 1 => reason: 'event_cancelled';
      release_hold buyer: 'y' hold_id: 'h8' => released_hold {hold_id: 'h8' seats: [2, 3, 4]};
      refund_order buyer: 'w' order_id: 'o11' =>
        refund_result {order_id: 'o11' seats: [25, 26, 27, 28]};
      get_seat_range => seat_range {states: 'hhffffffffffssfffbbbbbfbfffffff'};
      get_event => event {event_id: 'e' cancelled: true max_seats_per_buyer: 4
        seats: 31 free: 21 held: 2 sold: 2 blocked: 6
        sections {name: 'Stalls' seats: 25 free: 15 held: 2 sold: 2 blocked: 6}
        sections {name: 'Standing' first_seat: 25 seats: 4 free: 4}
        sections {name: 'Box' first_seat: 29 seats: 2 free: 2}
        categories {name: 'P1' seats: 20 free: 13 sold: 2 blocked: 5}
        categories {name: 'P2' seats: 7 free: 6 blocked: 1}
        categories {name: 'W' restricted: true seats: 2 held: 2}
        categories {name: 'V' seats: 2 free: 2}}
      """;

  private BoxOfficeScript() {}

  static List<Step> parseSteps() {
    String text =
        STEPS
            .replace("GIVEN_MAP", MAP.replace("SEATS", ""))
            .replace("FILLED_MAP", MAP.replace("SEATS", "seats: 25"));
    return Arrays.stream(text.split(";", -1)).map(BoxOfficeScript::parseStep).toList();
  }

  private static Step parseStep(String text) {
    String[] parts = text.stripLeading().split("=>", 2);
    Response.Builder expected = parseOk(parts[1]).toBuilder();
    if (!expected.getReason().isEmpty()) {
      expected.setOutcome(Outcome.OUTCOME_REJECTED);
    }
    return new Step(
        parseRequest(parts[0].replaceFirst(" ", " {event_id: 'e' ") + "}"), expected.build());
  }
}
