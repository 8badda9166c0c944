package io.sunlog.simulator.scenario;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.api.v1.Request;
import io.sunlog.api.v1.Response;
import io.sunlog.core.model.request.Outcome;
import io.sunlog.simulator.cluster.Call;
import io.sunlog.simulator.cluster.InventoryRequests;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Buyers in different regions race across 20 events, while the leader is killed. */
class CrossEventRaceTest extends GrantScenario {
  private static final List<String> EVENT_IDS =
      IntStream.range(0, 20).mapToObj(number -> "match-" + number).toList();
  private static final int RACE_COUNT = 30;
  private static final int TOUR_LIMIT = 8;

  @Test
  void exactlyOneOfTwoBuyersGetsASeatForTheWholeSeason() {
    startSeason();
    List<Request> writes = new ArrayList<>();
    for (int seat = 0; seat < RACE_COUNT; seat++) {
      writes.add(holdSeason(EVENT_IDS, "ana", seat));
      writes.add(holdSeason(EVENT_IDS.reversed(), "ben", seat));
    }

    List<Response> responses = executeThroughLeaderKill(writes);

    for (int seat = 0; seat < RACE_COUNT; seat++) {
      List<Response> race = responses.subList(2 * seat, 2 * seat + 2);
      assertThat(race).map(Response::getReason).containsExactlyInAnyOrder("", "seat_unavailable");
      int winner = 2 * seat + (race.getFirst().getReason().isEmpty() ? 0 : 1);
      assertThat(responses.get(winner ^ 1).getTransactionResult().getFailedWrite()).isZero();
      Response purchase =
          awaitOk(submitWrite(SEOUL, purchaseHolds(writes.get(winner), responses.get(winner))))
              .getResponse();
      assertThat(purchase.getTransactionResult().getResultsList())
          .map(result -> result.getOrderResult().getOrderId())
          .hasSize(EVENT_IDS.size())
          .doesNotHaveDuplicates();
    }
    for (String eventId : EVENT_IDS) {
      Request.Builder read = Request.newBuilder();
      read.getGetSeatRangeBuilder().setEventId(eventId);
      assertThat(
              awaitOk(cluster.submitRequest(HOLDER, read.build()))
                  .getResponse()
                  .getSeatRange()
                  .getStates())
          .isEqualTo("s".repeat(RACE_COUNT));
    }
    healAndCheckHistory();
  }

  @Test
  void buyerGetsExactlyTheToursLimitByAnyKindOfWrite() {
    startSeason();
    Request.Builder group = Request.newBuilder();
    group.getCreateGroupBuilder().setGroupId("tour").setMaxSeatsPerBuyer(TOUR_LIMIT);
    awaitOk(submitWrite(TOKYO_1, group.build()));
    List<Request> writes = new ArrayList<>();
    for (String eventId : EVENT_IDS) {
      Request.Builder update = Request.newBuilder();
      update.getUpdateEventBuilder().setEventId(eventId).setGroup("tour");
      awaitOk(submitWrite(TOKYO_1, update.build()));
      Request order = InventoryRequests.createOrder(eventId, "ana", 0);
      writes.add(
          switch (writes.size() % 3) {
            case 0 -> order;
            case 1 -> InventoryRequests.createTransaction(List.of(order));
            default -> createTransferToAna(eventId);
          });
    }

    List<Response> responses = executeThroughLeaderKill(writes);

    assertThat(responses)
        .map(Response::getReason)
        .containsOnly("", "buyer_limit")
        .filteredOn(String::isEmpty)
        .hasSize(TOUR_LIMIT);
    assertThat(
            cluster
                .awaitCall(submitWrite(SEOUL, holdSeason(EVENT_IDS, "ben", 1)))
                .getResponse()
                .getTransactionResult()
                .getFailedWrite())
        .isEqualTo(TOUR_LIMIT);
    Request.Builder list = Request.newBuilder();
    list.getListBuyerOrdersBuilder().setBuyer("ana");
    assertThat(
            awaitOk(cluster.submitRequest(HOLDER, list.build()))
                .getResponse()
                .getOrderPage()
                .getOrdersList())
        .hasSize(TOUR_LIMIT);
    healAndCheckHistory();
  }

  private Request createTransferToAna(String eventId) {
    String seller = "seller-of-" + eventId;
    Call sale = awaitOk(submitWrite(TOKYO_1, InventoryRequests.createOrder(eventId, seller, 0)));
    Request.Builder transfer = Request.newBuilder();
    transfer
        .getTransferOrderBuilder()
        .setEventId(eventId)
        .setBuyer(seller)
        .setToBuyer("ana")
        .setOrderId(sale.getResponse().getOrderResult().getOrderId());
    return transfer.build();
  }

  /** Frankfurt holds a grant of one event, and Virginia of another. */
  private void startSeason() {
    startCluster();
    EVENT_IDS.forEach(
        eventId ->
            awaitOk(submitWrite(TOKYO_1, InventoryRequests.createEvent(eventId, RACE_COUNT))));
    controller.requestGrant(HOLDER, computeScope(EVENT_IDS.get(3)));
    controller.requestGrant(VIRGINIA_1, computeScope(EVENT_IDS.get(7)));
    cluster.runFor(ofMillis(1500));
  }

  /**
   * Sends pairs of writes from two regions, and kills the leader after half of them. Then it
   * resends each through a third region, until it is decided. An earlier answer must not change.
   */
  private List<Response> executeThroughLeaderKill(List<Request> writes) {
    List<Request> requests = writes.stream().map(session::assignSequence).toList();
    List<Call> firstAttempts = new ArrayList<>();
    for (Request request : requests) {
      firstAttempts.add(
          cluster.submitRequest(firstAttempts.size() % 2 == 0 ? FRANKFURT_2 : VIRGINIA_2, request));
      if (firstAttempts.size() % 2 == 0) {
        cluster.runFor(ofMillis(40));
      }
      if (firstAttempts.size() == requests.size() / 2) {
        assertThat(firstAttempts).anyMatch(Call::isOk).anyMatch(call -> !call.isDone());
        getReplica(TOKYO_1).killProcess();
      }
    }
    List<Response> responses = new ArrayList<>();
    for (Request request : requests) {
      Call retry = cluster.awaitCall(cluster.submitRequest(LONDON_2, request));
      while (retry.getOutcome() instanceof Outcome.Unknown) {
        retry = cluster.awaitCall(cluster.submitRequest(LONDON_2, request));
      }
      if (cluster.awaitCall(firstAttempts.get(responses.size())).getOutcome()
          instanceof Outcome.Written first) {
        assertThat(retry.getResponse().getIndex()).isEqualTo(first.index());
      }
      responses.add(retry.getResponse());
    }
    return responses;
  }

  private static Request holdSeason(List<String> eventIds, String buyer, int seat) {
    return InventoryRequests.createTransaction(
        eventIds.stream()
            .map(eventId -> InventoryRequests.createHold(eventId, buyer, seat, 600))
            .toList());
  }

  private static Request purchaseHolds(Request transaction, Response response) {
    List<Request> purchases = new ArrayList<>();
    for (Request write : transaction.getExecuteTransaction().getWritesList()) {
      Request.Builder purchase = Request.newBuilder();
      purchase
          .getPurchaseHoldBuilder()
          .setEventId(write.getCreateHold().getEventId())
          .setBuyer(write.getCreateHold().getBuyer())
          .setHoldId(
              response
                  .getTransactionResult()
                  .getResults(purchases.size())
                  .getHoldResult()
                  .getHoldId());
      purchases.add(purchase.build());
    }
    return InventoryRequests.createTransaction(purchases);
  }
}
