package io.sunlog.server.translation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.TextFormat;
import io.sunlog.api.ProtoOutput;
import io.sunlog.api.WriteIdentity;
import io.sunlog.api.v1.Request;
import io.sunlog.api.v1.Response;
import io.sunlog.checker.InventoryModel;
import io.sunlog.core.model.request.Outcome.Answered;
import io.sunlog.core.tuning.ReadStrategy;
import io.sunlog.inventory.Command;
import io.sunlog.inventory.CommandCodec;
import io.sunlog.inventory.Inventory;
import io.sunlog.inventory.QueryCodec;
import io.sunlog.inventory.Result;
import io.sunlog.inventory.ResultCodec;
import java.io.IOException;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Compares the inventory, through its translation, with the checker's independent model. */
class InventoryModelTest {
  private final Random random = new Random(1);
  private final Inventory inventory = new Inventory();
  private final InventoryModel model = new InventoryModel();
  private long index;
  private long timeMillis;

  @Test
  void randomRequestsGetTheSameResponses() throws IOException {
    Set<String> reasons = new HashSet<>();
    for (int step = 0; step < 100_000; step++) {
      timeMillis += random.nextInt(300);
      if (random.nextInt(10) == 0) {
        inventory.getDueCommands(timeMillis + 500).forEach(this::compareExpiry);
      }
      Request request = TextFormat.parse(generateRequest(), Request.class);
      Response expected;
      byte[] result;
      if (WriteIdentity.isWrite(request)) {
        expected = model.applyWrite(++index, timeMillis, request);
        result =
            inventory.apply(
                index,
                timeMillis,
                CommandCodec.encodeCommand(CommandTranslator.parseCommand(request)));
      } else {
        expected = model.executeRead(request);
        result =
            inventory.executeQuery(QueryCodec.encodeQuery(QueryTranslator.parseQuery(request)));
      }
      assertThat(ResultTranslator.formatResult(0, result, Long.MAX_VALUE).build())
          .as("step %d: %s", step, request)
          .isEqualTo(expected);
      ProtoOutput output = new ProtoOutput(0);
      AnswerEncoder.encodeAnswer(
          new Answered(index, ReadStrategy.LEASE, Long.MAX_VALUE, result), output);
      assertThat(Response.parser().parseFrom(output.getArray(), 0, output.getSize()))
          .isEqualTo(expected.toBuilder().setIndex(index).setReadStrategy("lease").build());
      reasons.add(expected.getReason());
    }
    assertThat(reasons)
        .contains(
            "",
            "event_exists",
            "event_not_found",
            "event_closed",
            "seat_not_found",
            "section_not_found",
            "buyer_limit",
            "seat_unavailable",
            "hold_expired",
            "hold_not_found",
            "order_not_found",
            "wrong_buyer");
  }

  private void compareExpiry(byte[] command) {
    Command.ExpireHolds expiry = (Command.ExpireHolds) CommandCodec.decodeCommand(command);
    Result.Expired expired =
        (Result.Expired) ResultCodec.decodeResult(inventory.apply(++index, timeMillis, command));
    assertThat(formatHoldIds(expired.holdIds()))
        .isEqualTo(
            model
                .applyExpiry(timeMillis, expiry.eventId(), formatHoldIds(expiry.holdIds()))
                .getExpiredHoldIdsList());
  }

  private static List<String> formatHoldIds(long[] ids) {
    return Arrays.stream(ids).mapToObj(ReservationIds.HOLD::formatId).toList();
  }

  private String generateRequest() {
    String event = " {event_id: '" + pickText("a", "a", "a", "B") + "' ";
    String buyer = event + "buyer: '" + pickText("ana", "ana", "ben") + "' ";
    long id = Math.max(1, index - random.nextInt(12));
    String hold = "hold_id: 'h" + id + "' ";
    String order = "order_id: 'o" + id + "' ";
    String ttl = "ttl_s: " + (1 + random.nextInt(3)) + "}";
    String selection =
        random.nextBoolean()
            ? "seats: [" + (20 + random.nextInt(20)) + ", " + random.nextInt(20) + "] "
            : "count: "
                + (1 + random.nextInt(4))
                + pickText(" ", " section: 'x' ", " section: 'y' ", " section: 'z' ")
                + pickText("", "adjacent: false ");
    return switch (random.nextInt(24)) {
      case 0, 1 ->
          "create_event"
              + event
              + generateSection("x")
              + generateSection("y")
              + pickText("}", "max_seats_per_buyer: 6}", "on_sale: false}");
      case 2 ->
          pickText("open_event", "open_event", "open_event", "close_event", "delete_event")
              + event
              + "}";
      case 3, 4, 5, 6 -> "create_hold" + buyer + selection + ttl;
      case 7 -> "create_order" + buyer + selection + "payment_reference: 'p'}";
      case 8, 9 -> "purchase_hold" + buyer + hold + "payment_reference: 'q'}";
      case 10 -> "release_hold" + buyer + hold + "}";
      case 11 -> "extend_hold" + buyer + hold + ttl;
      case 12, 13, 14, 15 -> "refund_order" + buyer + order + "}";
      case 16 -> "get_seat" + event + "seat: " + random.nextInt(40) + "}";
      case 17 ->
          "get_seat_range"
              + event
              + "from: "
              + random.nextInt(40)
              + " count: "
              + random.nextInt(20)
              + "}";
      case 18 -> "get_event" + event + "}";
      case 19 -> "get_hold" + event + hold + "}";
      case 20 -> "get_order" + event + order + "}";
      case 21 -> "list_holds" + buyer + pickText("}", "limit: 1}", "page_token: 'h" + id + "'}");
      case 22 -> "list_orders" + buyer + pickText("}", "limit: 1}", "page_token: 'o" + id + "'}");
      default -> "list_events {" + pickText("}", "limit: 1}", "page_token: 'B'}");
    };
  }

  private String generateSection(String name) {
    return "sections {name: '%s' seats: %d row_length: %d} "
        .formatted(name, 5 + random.nextInt(25), random.nextInt(7));
  }

  private String pickText(String... choices) {
    return choices[random.nextInt(choices.length)];
  }
}
