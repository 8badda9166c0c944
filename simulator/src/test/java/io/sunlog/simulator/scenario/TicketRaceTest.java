package io.sunlog.simulator.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.TextFormat;
import io.sunlog.api.v1.Request;
import io.sunlog.api.v1.Response;
import io.sunlog.core.model.request.Outcome;
import io.sunlog.simulator.cluster.Call;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Pairs of writes from two regions race for each of 30 seats, while the leader is killed. */
class TicketRaceTest extends Scenario {
  private static final int RACE_COUNT = 30;

  @BeforeEach
  void createConcert() {
    startCluster();
    executeWrite("create_event max_seats_per_buyer: 2 sections {name: 'hall' seats: 30}");
  }

  @Test
  void nobodyTakesAPresaleSeatWithoutTheCodeBeforeOrAfterItIsFreed() {
    executeWrite("set_channel name: 'fans' count: 30 code_required: true");
    executeWrite("set_access_codes codes: 'early' channel: 'fans' max_uses: 30");
    IntFunction<String> intruder = seat -> "create_hold buyer: 'bot%d' seats: %<d".formatted(seat);

    List<Response> sales =
        runRaces(
            seat ->
                "create_hold buyer: 'fan%d' seats: %<d ttl_s: 60 access_code: 'early'"
                    .formatted(seat),
            intruder);

    assertEachRace(sales, "", "wrong_channel");
    for (int seat = 0; seat < RACE_COUNT; seat++) {
      String fields = " buyer: 'fan%d' ".formatted(seat);
      String holdId = "hold_id: '" + sales.get(2 * seat).getHoldResult().getHoldId() + "'";
      if (seat % 3 == 0) {
        executeWrite("release_hold" + fields + holdId);
      } else if (seat % 3 == 1) {
        executeWrite(
            "refund_order"
                + fields
                + formatOrderId(executeWrite("purchase_hold" + fields + holdId)));
      }
    }
    cluster.runFor(ofSeconds(60));
    assertThat(executeRead("get_seat_range channel: 'fans'").getSeatRange().getStates())
        .isEqualTo("f".repeat(RACE_COUNT));
    assertEachRace(
        runRaces(intruder, seat -> "create_order buyer: 'bot%d' count: 1".formatted(seat)),
        "wrong_channel",
        "seat_unavailable");
    assertThat(executeRead("list_access_codes").getAccessCodePage().getCodes(0).getUses()).isZero();
    healAndCheckHistory();
  }

  @Test
  void aCodeDoesNotSellItsSeatsToARequestForThePublicChannel() {
    executeWrite("set_channel name: 'fans' count: 30");
    executeWrite("set_access_codes codes: 'early' channel: 'fans' max_uses: 30");
    String request = "create_order buyer: 'fan%d' count: 1 access_code: 'early' channel: '%s'";

    List<Response> sales =
        runRaces(
            number -> request.formatted(number, "fans"),
            number -> request.formatted(number, "public"));

    assertEachRace(sales, "", "wrong_channel");
    healAndCheckHistory();
  }

  @Test
  void aSingleUseCodeSellsOneSeat() {
    executeWrite("close_event");
    executeWrite("set_channel name: 'fans' count: 30 presale: true");
    executeWrite(
        "set_access_codes channel: 'fans' codes: "
            + IntStream.range(0, RACE_COUNT).mapToObj("'code%d'"::formatted).toList());

    List<Response> responses =
        runRaces(
            "create_hold buyer: 'ana%d' count: 1 access_code: 'code%<d'"::formatted,
            "create_order buyer: 'ben%d' count: 1 access_code: 'code%<d'"::formatted);

    assertEachRace(responses, "", "code_exhausted");
    healAndCheckHistory();
  }

  @Test
  void aPollingBuyerGetsNoTransferredSeat() {
    List<String> orders = sellAllSeats();

    List<Response> responses =
        runRaces(
            seat ->
                "transfer_order buyer: 'ana%d' to_buyer: 'ben%<d' %s"
                    .formatted(seat, orders.get(seat)),
            "create_order buyer: 'bot%d' count: 1"::formatted);

    assertEachRace(responses, "", "seat_unavailable");
    for (int seat = 0; seat < RACE_COUNT; seat++) {
      assertThat(executeRead("list_orders buyer: 'ben" + seat + "'").getOrderPage().getOrdersList())
          .map(order -> order.getOrderId() + order.getSeatsList())
          .containsExactly(
              responses.get(2 * seat).getTransferResult().getOrderId() + List.of(seat));
      assertThat(executeWrite("check_in " + orders.get(seat)).getReason())
          .isEqualTo("order_not_found");
    }
    healAndCheckHistory();
  }

  @Test
  void concurrentTransfersKeepTheRecipientsLimit() {
    List<String> orders = sellAllSeats();
    IntFunction<String> transfer =
        seat ->
            "transfer_order buyer: 'ana%d' to_buyer: 'ben%d' %s"
                .formatted(seat, seat / 3, orders.get(seat));

    List<Response> responses = runRaces(transfer, transfer);

    assertThat(responses).filteredOn(Response::hasTransferResult).hasSize(2 * RACE_COUNT / 3);
    assertThat(responses)
        .map(Response::getReason)
        .containsOnly("", "order_not_found", "buyer_limit");
    healAndCheckHistory();
  }

  @Test
  void twoGatesAdmitEachTicketOnce() {
    List<String> orders = sellAllSeats();

    List<Response> responses =
        runRaces(
            seat -> "check_in gate: 'north' " + orders.get(seat),
            seat -> "check_in gate: 'south' " + orders.get(seat));

    assertEachRace(responses, "", "already_checked_in");
    healAndCheckHistory();
  }

  @Test
  void aTicketIsEitherAdmittedOrTransferred() {
    List<String> orders = sellAllSeats();

    List<Response> responses =
        runRaces(
            seat -> "check_in " + orders.get(seat),
            seat ->
                "transfer_order buyer: 'ana%d' to_buyer: 'ben%<d' %s"
                    .formatted(seat, orders.get(seat)));

    for (int seat = 0; seat < RACE_COUNT; seat++) {
      assertThat(
              responses.get(2 * seat).getReason() + "/" + responses.get(2 * seat + 1).getReason())
          .isIn("/already_checked_in", "order_not_found/");
    }
    healAndCheckHistory();
  }

  private static void assertEachRace(List<Response> responses, String... expectedReasons) {
    for (int race = 0; race < RACE_COUNT; race++) {
      assertThat(responses.subList(2 * race, 2 * race + 2))
          .map(Response::getReason)
          .containsExactlyInAnyOrder(expectedReasons);
    }
  }

  /** Returns the field {@code order_id} of each seat's order. */
  private List<String> sellAllSeats() {
    List<String> orders = new ArrayList<>();
    for (int seat = 0; seat < RACE_COUNT; seat++) {
      orders.add(
          formatOrderId(executeWrite("create_order buyer: 'ana%d' seats: %<d".formatted(seat))));
    }
    return orders;
  }

  /**
   * Kills the leader after half of the races, and then resends every write through a third region.
   */
  private List<Response> runRaces(IntFunction<String> first, IntFunction<String> second) {
    List<Request> requests = new ArrayList<>();
    List<Call> firstAttempts = new ArrayList<>();
    for (int race = 0; race < RACE_COUNT; race++) {
      for (int side = 0; side < 2; side++) {
        requests.add(
            session.assignSequence(parseRequest((side == 0 ? first : second).apply(race))));
        firstAttempts.add(
            cluster.submitRequest(
                (race + side) % 2 == 0 ? FRANKFURT_2 : VIRGINIA_2, requests.getLast()));
      }
      cluster.runFor(ofMillis(40));
      if (race == RACE_COUNT / 2) {
        assertThat(firstAttempts).anyMatch(Call::isDone).anyMatch(call -> !call.isDone());
        getReplica(cluster.findLeader()).killProcess();
      }
    }
    List<Response> responses = new ArrayList<>();
    for (Request request : requests) {
      Call retry = cluster.awaitCall(cluster.submitRequest(LONDON_2, request));
      while (retry.getOutcome() instanceof Outcome.Unknown) {
        retry = cluster.awaitCall(cluster.submitRequest(LONDON_2, request));
      }
      if (awaitOutcome(firstAttempts.get(responses.size())) instanceof Outcome.Written written) {
        assertThat(retry.getResponse().getIndex()).isEqualTo(written.index());
      }
      responses.add(retry.getResponse());
    }
    return responses;
  }

  private static String formatOrderId(Response sale) {
    return "order_id: '" + sale.getOrderResult().getOrderId() + "'";
  }

  private Response executeWrite(String text) {
    return cluster.awaitCall(submitWrite(SEOUL, parseRequest(text))).getResponse();
  }

  private Response executeRead(String text) {
    return awaitOk(cluster.submitRequest(SEOUL, parseRequest(text))).getResponse();
  }

  /** {@code text} is an operation and its fields other than {@code event_id}, in text format. */
  private static Request parseRequest(String text) {
    try {
      return TextFormat.parse(
          text.replaceFirst("\\w+", "$0 {event_id: 'concert'") + "}", Request.class);
    } catch (TextFormat.ParseException e) {
      throw new UncheckedIOException(e);
    }
  }
}
