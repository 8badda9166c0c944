package io.sunlog.simulator.scenario;

import static io.sunlog.api.v1.SeatState.SEAT_STATE_SOLD;
import static io.sunlog.core.state.context.ProtocolEvent.GRANT_APPENDED;
import static io.sunlog.core.state.context.ProtocolEvent.GRANT_RELEASED;
import static io.sunlog.simulator.scenario.Messages.hasType;
import static io.sunlog.simulator.scenario.Messages.isFrom;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.model.message.Message.Propose;
import io.sunlog.core.tuning.ReadStrategy;
import io.sunlog.simulator.cluster.Call;
import io.sunlog.simulator.cluster.InventoryRequests;
import io.sunlog.simulator.cluster.SimulatedNetwork.Rule;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Transactions whose events belong to several grants. */
class TransactionGrantTest extends GrantScenario {
  private static final String SECOND_EVENT = "second";
  private static final String THIRD_EVENT = "third";

  @ParameterizedTest
  @ValueSource(ints = {TOKYO_1, HOLDER, VIRGINIA_1})
  void grantsOfOneHolderSurviveATransaction(int gateway) {
    startClusterWithGrant();
    createGrantedEvent(SECOND_EVENT, HOLDER);

    awaitOk(submitBasket(gateway, SECOND_EVENT, EVENT_ID));

    for (String eventId : List.of(SECOND_EVENT, EVENT_ID)) {
      Call read = submitRead(HOLDER, eventId, SEAT);
      assertThat(awaitSeatState(read)).isEqualTo(SEAT_STATE_SOLD);
    }
    cluster.runFor(ofSeconds(1));
    assertThat(getStrategy(awaitOk(submitRead(HOLDER, SECOND_EVENT, SEAT))))
        .isEqualTo(ReadStrategy.REGIONAL);
    assertThat(getEvents(GRANT_RELEASED)).isEmpty();
    healAndCheckHistory();
  }

  @ParameterizedTest
  @ValueSource(ints = {TOKYO_1, HOLDER, VIRGINIA_1})
  void transactionRevokesOnlyTheLaterGrantOfAnotherHolder(int gateway) {
    startClusterWithGrant();
    createGrantedEvent(SECOND_EVENT, VIRGINIA_1);
    createGrantedEvent(THIRD_EVENT, VIRGINIA_1);

    awaitOk(submitBasket(gateway, SECOND_EVENT, EVENT_ID));

    assertThat(awaitSeatState(submitRead(VIRGINIA_1, SECOND_EVENT, SEAT)))
        .isEqualTo(SEAT_STATE_SOLD);
    assertThat(getEvents(GRANT_RELEASED)).hasSize(1);
    assertThat(getStrategy(awaitOk(submitRead(VIRGINIA_1, THIRD_EVENT, SEAT))))
        .isEqualTo(ReadStrategy.REGIONAL);
    assertThat(getStrategy(awaitOk(submitRead(HOLDER, EVENT_ID, OTHER_SEAT))))
        .isEqualTo(ReadStrategy.REGIONAL);
    healAndCheckHistory();
  }

  @Test
  void intentOfARevokedGrantDoesNotCoverTheHoldersOtherGrant() {
    startClusterWithGrant();
    createGrantedEvent(SECOND_EVENT, HOLDER);
    Rule intents = network.holdMessages(isFrom(HOLDER).and(hasType(Propose.class)));
    Call basket = submitBasket(TOKYO_1, EVENT_ID, SECOND_EVENT);
    pollUntil("the intent", () -> intents.getMatchCount() > 0);
    controller.revokeGrantsThrough(cluster.getStatus(TOKYO_1).grants().getFirst().index());
    cluster.awaitEvent(GRANT_RELEASED);
    cluster.runFor(ofMillis(300));
    assertThat(basket.isDone()).isFalse();

    intents.releaseMessages();
    awaitOk(basket);

    assertThat(awaitSeatState(submitRead(HOLDER, SECOND_EVENT, SEAT))).isEqualTo(SEAT_STATE_SOLD);
    assertThat(getStrategy(awaitOk(submitRead(HOLDER, SECOND_EVENT, OTHER_SEAT))))
        .isEqualTo(ReadStrategy.REGIONAL);
    assertThat(getEvents(GRANT_RELEASED)).hasSize(1);
    healAndCheckHistory();
  }

  @Test
  void revokedEventIsNotGrantedAgainAtOnce() {
    startClusterWithGrant();
    createGrantedEvent(SECOND_EVENT, VIRGINIA_1);
    awaitOk(submitBasket(TOKYO_1, EVENT_ID, SECOND_EVENT));

    controller.requestGrant(VIRGINIA_1, computeScope(SECOND_EVENT));
    cluster.runFor(ofSeconds(10));
    assertThat(getEvents(GRANT_APPENDED)).hasSize(2);

    controller.requestGrant(VIRGINIA_1, computeScope(SECOND_EVENT));
    cluster.awaitEvent(GRANT_APPENDED);
    healAndCheckHistory();
  }

  @Test
  void pendingTransactionDelaysOnlyTheReadsOfItsSeats() {
    startClusterWithGrant();
    createGrantedEvent(SECOND_EVENT, HOLDER);
    Call basket = submitBasket(HOLDER, EVENT_ID, SECOND_EVENT);
    cluster.runFor(ofMillis(20));

    Call conflicting = submitRead(HOLDER, SECOND_EVENT, SEAT);
    Call unrelated = submitRead(HOLDER, SECOND_EVENT, OTHER_SEAT);
    cluster.runFor(ofMillis(60));

    assertThat(unrelated.isOk()).isTrue();
    assertThat(List.of(basket, conflicting)).noneMatch(Call::isDone);
    awaitOk(basket);
    healAndCheckHistory();
  }

  @Test
  void batchOfSeveralRoutesLosesNoTransaction() {
    startClusterWithGrant();
    createGrantedEvent(SECOND_EVENT, VIRGINIA_1);
    awaitOk(submitWrite(TOKYO_1, InventoryRequests.createEvent(THIRD_EVENT, 2)));
    List<Call> calls = new ArrayList<>();
    for (String eventId : List.of(EVENT_ID, SECOND_EVENT, THIRD_EVENT)) {
      calls.add(submitBasket(SEOUL, eventId));
      calls.add(submitWrite(SEOUL, InventoryRequests.createOrder(eventId, "ben", OTHER_SEAT)));
    }

    calls.forEach(call -> assertThat(awaitOk(call).getLatency()).isLessThan(ofSeconds(1)));
    assertThat(getEvents(GRANT_RELEASED)).isEmpty();
    healAndCheckHistory();
  }

  private void createGrantedEvent(String eventId, int holder) {
    awaitOk(submitWrite(TOKYO_1, InventoryRequests.createEvent(eventId, 2)));
    controller.requestGrant(holder, computeScope(eventId));
    cluster.awaitEvent(GRANT_APPENDED);
    cluster.runFor(ofSeconds(1));
    assertThat(getStrategy(awaitOk(submitRead(holder, eventId, SEAT))))
        .isEqualTo(ReadStrategy.REGIONAL);
  }

  private Call submitBasket(int gateway, String... eventIds) {
    return submitWrite(
        gateway,
        InventoryRequests.createTransaction(
            Stream.of(eventIds)
                .map(eventId -> InventoryRequests.createOrder(eventId, "ana", SEAT))
                .toList()));
  }

  private Call submitRead(int gateway, String eventId, int seat) {
    return cluster.submitRequest(gateway, InventoryRequests.getSeat(eventId, seat));
  }
}
