package io.sunlog.checker;

import static io.sunlog.checker.TestRequests.parseOk;
import static io.sunlog.checker.TestRequests.parseRequest;
import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.api.WriteIdentity;
import io.sunlog.api.v1.LogEntry;
import io.sunlog.api.v1.Outcome;
import io.sunlog.api.v1.Request;
import io.sunlog.api.v1.Response;
import io.sunlog.checker.Violation.Kind;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Scripted histories, with times in milliseconds. Event e is created at index 2. */
final class PlantedViolationTest {
  private static final Request GET_SEAT = parseRequest("get_seat {event_id: 'e' seat: 0}");

  private final List<Operation> operations = new ArrayList<>();
  private final List<LogEntry> feed = new ArrayList<>();
  private final SequentialServer server = new SequentialServer(feed::add);
  private long sequence;

  @BeforeEach
  void createEvent() {
    runRequest(createWrite("create_event {event_id: 'e' sections {name: 'a' seats: 4}}"), 0, 1);
  }

  private Request createWrite(String text) {
    return new WriteIdentity("c", ++sequence, 0).applyTo(parseRequest(text));
  }

  private Request createSale(int seat) {
    return createWrite("create_order {event_id: 'e' buyer: 'x' seats: " + seat + "}");
  }

  private Request createHold() {
    return createWrite("create_hold {event_id: 'e' buyer: 'x' seats: 0 ttl_s: 1}");
  }

  private Response executeRequest(Request request) {
    return server.executeRequest(request, 0);
  }

  private void recordOperation(
      Request request, Response response, long invokeMillis, long completeMillis) {
    operations.add(
        new Operation(request, response, invokeMillis * 1_000_000, completeMillis * 1_000_000));
  }

  private Response runRequest(Request request, long invokeMillis, long completeMillis) {
    Response response = executeRequest(request);
    recordOperation(request, response, invokeMillis, completeMillis);
    return response;
  }

  private void editLastEntry(Consumer<LogEntry.Builder> editor) {
    LogEntry.Builder entry = feed.removeLast().toBuilder();
    editor.accept(entry);
    feed.add(entry.build());
  }

  @ParameterizedTest
  @CsvSource({"100, 100, false", "100, 79, true", "90, 100, true", "0, 100, true"})
  void staleReadMustKeepItsStalenessAndItsBound(
      int maxMillis, int stalenessMillis, boolean violates) {
    Request read = parseRequest("get_seat {event_id: 'e' max_staleness_ms: " + maxMillis + "}");
    Response answer = executeRequest(read).toBuilder().setStalenessMs(stalenessMillis).build();
    runRequest(createSale(0), 10, 20);
    recordOperation(read, answer, 100, 101);

    assertViolations(violates ? new Kind[] {Kind.STALE_READ} : new Kind[0]);
  }

  @Test
  void staleReadMustBeACommittedState() {
    Request read = parseRequest("get_seat_range {event_id: 'e' max_staleness_ms: 100}");
    runRequest(createSale(0), 10, 20);
    runRequest(createSale(1), 30, 40);
    Response.Builder answer = executeRequest(read).toBuilder().setStalenessMs(100);
    answer.getSeatRangeBuilder().setStates("fsff");
    recordOperation(read, answer.build(), 105, 106);

    assertViolations(Kind.WRONG_READ);
  }

  private CheckResult assertViolations(Kind... expected) {
    CheckResult result = HistoryChecker.checkHistory(operations, feed, CheckOptions.DEFAULT);
    assertThat(result.violations()).extracting(Violation::kind).containsExactly(expected);
    assertThat(result.violations())
        .allSatisfy(violation -> assertThat(violation.message()).hasLineCount(1));
    assertThat(result.isLinearizable()).isEqualTo(expected.length == 0);
    assertThat(ParallelCheckTest.verifyHistory(operations, feed, CheckOptions.DEFAULT))
        .isIn(Optional.empty(), Optional.of(result));
    return result;
  }

  @Test
  void rejectsStaleReadUnlessTheClockOffsetExplainsIt() {
    recordOperation(GET_SEAT, executeRequest(GET_SEAT), 25, 30);
    runRequest(createSale(0), 10, 20);
    assertThat(assertViolations(Kind.STALE_READ).violations().getFirst().message())
        .contains("get_seat", "SEAT_STATE_FREE", "create_order", "index 3");
    assertThat(isLinearizableWithOffset(4)).isFalse();
    assertThat(isLinearizableWithOffset(5)).isTrue();
  }

  private boolean isLinearizableWithOffset(long millis) {
    CheckOptions options = CheckOptions.DEFAULT.withClockOffset(Duration.ofMillis(millis));
    return HistoryChecker.checkHistory(operations, feed, options).isLinearizable();
  }

  @Test
  void reportsNoFurtherReadAfterOneStaleRead() {
    recordOperation(GET_SEAT, executeRequest(GET_SEAT), 25, 30);
    runRequest(createSale(0), 10, 20);
    runRequest(parseRequest("get_event {event_id: 'e'}"), 40, 50);
    runRequest(createSale(1), 10, 60);
    assertThat(assertViolations(Kind.STALE_READ).ignoredReads()).isEqualTo(1);
  }

  @Test
  void rejectsReadInversionAcrossSeats() {
    recordOperation(GET_SEAT, executeRequest(GET_SEAT), 40, 50);
    runRequest(createSale(0), 10, 20_000);
    runRequest(createSale(1), 10, 20_000);
    runRequest(parseRequest("get_seat {event_id: 'e' seat: 1}"), 20, 30);
    assertViolations(Kind.READ_INVERSION);
  }

  @Test
  void rejectsReadFromTheFuture() {
    runRequest(createSale(0), 30, 40);
    runRequest(GET_SEAT, 10, 20);
    assertViolations(Kind.FUTURE_READ);
  }

  @Test
  void rejectsAnswerOfNoState() {
    recordOperation(
        GET_SEAT, parseOk("index: 2 seat {state: SEAT_STATE_HELD hold_id: 'h7'}"), 10, 20);
    assertViolations(Kind.WRONG_READ);
  }

  @Test
  void acceptsReadWhoseIndexIsBelowItsPosition() {
    recordOperation(GET_SEAT, executeRequest(GET_SEAT), 30, 40);
    runRequest(createSale(1), 10, 20);
    assertViolations();
  }

  @Test
  void rejectsSaleThatAnotherEntryReplaced() {
    runRequest(createSale(0), 10, 20);
    editLastEntry(entry -> entry.getNoOpBuilder().setLeader("other"));
    assertThat(assertViolations(Kind.LOST_WRITE).getLostWriteCount()).isEqualTo(1);
  }

  @Test
  void rejectsSaleBeyondTheEndOfTheFeed() {
    runRequest(createSale(0), 10, 20);
    feed.removeLast();
    assertViolations(Kind.LOST_WRITE);
  }

  @Test
  void rejectsSaleAcknowledgedWithAnotherIndex() {
    Request sale = createSale(0);
    recordOperation(sale, executeRequest(sale).toBuilder().setIndex(9).build(), 10, 20);
    assertViolations(Kind.LOST_WRITE);
  }

  @Test
  void rejectsSaleLoggedWithAnotherBody() {
    runRequest(createSale(0), 10, 20);
    editLastEntry(
        entry -> entry.getWriteBuilder().getRequestBuilder().getCreateOrderBuilder().setBuyer("y"));
    assertViolations(Kind.LOST_WRITE, Kind.PHANTOM_WRITE);
  }

  @Test
  void rejectsResponseThatDiffersFromTheLog() {
    Request sale = createSale(0);
    executeRequest(sale);
    recordOperation(sale, parseOk("index: 3 order_result {order_id: 'o3' seats: 1}"), 10, 20);
    assertViolations(Kind.WRONG_RESULT);
  }

  @Test
  void rejectsDoubleSale() {
    runRequest(createSale(0), 10, 20);
    Request sale = createSale(0);
    executeRequest(sale);
    Response result = parseOk("index: 4 order_result {order_id: 'o4' seats: 0}");
    editLastEntry(entry -> entry.getWriteBuilder().setResult(result));
    recordOperation(sale, result, 10, 20);
    assertViolations(Kind.DOUBLE_SALE, Kind.WRONG_RESULT);
  }

  @Test
  void rejectsRetryThatExecutedAgain() {
    Request sale = createWrite("create_order {event_id: 'e' buyer: 'x' count: 1}");
    runRequest(sale, 10, 20);
    executeRequest(sale);
    assertThat(assertViolations(Kind.DUPLICATE_WRITE).getDuplicateWriteCount()).isEqualTo(1);
  }

  @Test
  void acceptsResendsAndReusedSequences() {
    Request sale = createSale(0);
    Response invalid = Response.newBuilder().setOutcome(Outcome.OUTCOME_INVALID).build();
    recordOperation(sale, invalid, 5, 6);
    Response first = runRequest(sale, 10, 20);
    server.skipDuplicate(sale, 0);
    recordOperation(sale, first, 30, 40);
    recordOperation(WriteIdentity.readFrom(sale).applyTo(createSale(1)), invalid, 50, 60);
    assertViolations();
  }

  @Test
  void rejectsFailuresThatTookEffect() {
    int seat = 0;
    for (Outcome outcome : List.of(Outcome.OUTCOME_INVALID, Outcome.OUTCOME_REJECTED)) {
      Request sale = createSale(seat++);
      Response failure = executeRequest(sale).toBuilder().clearResult().setOutcome(outcome).build();
      recordOperation(sale, failure, 10, 20);
    }
    assertThat(assertViolations(Kind.FALSE_FAILURE, Kind.FALSE_FAILURE).getFalseFailureCount())
        .isEqualTo(2);
  }

  @Test
  void acceptsUnknownWritesWithAndWithoutEffect() {
    recordOperation(createSale(1), null, 10, 20);
    Request lateSale = createSale(0);
    recordOperation(lateSale, null, 10, 20);
    runRequest(GET_SEAT, 30, 40);
    executeRequest(lateSale);
    runRequest(GET_SEAT, 50, 60);
    assertThat(assertViolations().unknown()).isEqualTo(2);
  }

  @Test
  void rejectsWriteThatNoClientSent() {
    executeRequest(createSale(0));
    assertViolations(Kind.PHANTOM_WRITE);
  }

  @Test
  void rejectsReorderedWrites() {
    runRequest(createSale(0), 30, 40);
    runRequest(createSale(1), 10, 20);
    assertViolations(Kind.REORDERED_WRITE);
  }

  @Test
  void rejectsSkippedAndRepeatedIndexes() {
    server.skipDuplicate(createSale(0), 0);
    feed.removeLast();
    runRequest(createSale(0), 10, 20);
    feed.add(feed.getLast());
    assertViolations(Kind.FEED_GAP, Kind.FEED_GAP);
  }

  @Test
  void rejectsExpiryBeforeTheDeadlineInLogTime() {
    runRequest(createHold(), 10, 20);
    server.expireHold("e", "h3", 999);
    assertViolations();
    editLastEntry(entry -> entry.getExpiryBuilder().addExpiredHoldIds("h3"));
    assertViolations(Kind.EARLY_EXPIRY);
  }

  @Test
  void rejectsExpiryBeforeTheTtlByTheClientsClock() {
    runRequest(createHold(), 10, 20);
    server.expireHold("e", "h3", 1000);
    runRequest(GET_SEAT, 30, 1010);
    assertViolations();
    runRequest(GET_SEAT, 30, 1009);
    assertViolations(Kind.EARLY_EXPIRY);
    assertThat(isLinearizableWithOffset(1)).isTrue();
  }

  @Test
  void rejectsRemainingTimeAboveTheTtlOrAfterTheExpiry() {
    Request hold = createHold();
    Response first = runRequest(hold, 10, 20);
    server.expireHold("e", "h3", 1000);
    runRequest(createSale(0), 2000, 2010);
    Response.Builder resent = first.toBuilder();
    resent.getHoldResultBuilder().setExpiresInS(0);
    recordOperation(hold, resent.build(), 2020, 2030);
    assertViolations();
    recordOperation(hold, first, 2040, 2050);
    assertViolations(Kind.OVERSTATED_LIFETIME);
    operations.removeLast();
    resent.getHoldResultBuilder().setExpiresInS(2);
    recordOperation(hold, resent.build(), 30, 40);
    assertViolations(Kind.OVERSTATED_LIFETIME);
  }

  @Test
  void rejectsSaleAtTheMemoryBudget() {
    server.skipDuplicate(createSale(0), 0);
    editLastEntry(entry -> entry.getMemoryBudgetBuilder().setInventoryBytes(3000));
    assertViolations();
    runRequest(createSale(0), 10, 20);
    assertViolations(Kind.WRONG_RESULT);
  }

  private Request createSecondEvent() {
    return createWrite("create_event {event_id: 'f' sections {name: 'a' seats: 4}}");
  }

  @Test
  void rejectsSequenceThatExecutedInTwoEvents() {
    Request sale = createSale(0);
    runRequest(sale, 10, 20);
    runRequest(WriteIdentity.readFrom(sale).applyTo(createSecondEvent()), 30, 40);

    assertViolations(Kind.LOST_WRITE, Kind.DUPLICATE_WRITE);
  }

  @Test
  void rejectsReadInversionAcrossEvents() {
    recordOperation(GET_SEAT, executeRequest(GET_SEAT), 40, 50);
    runRequest(createSale(0), 10, 20_000);
    runRequest(createSecondEvent(), 10, 20_000);
    runRequest(parseRequest("get_seat {event_id: 'f' seat: 1}"), 20, 30);

    assertViolations(Kind.READ_INVERSION);
  }

  @Test
  void rejectsReadInversionThatAnUnderstatedIndexHides() {
    Request getOtherSeat = parseRequest("get_seat {event_id: 'f' seat: 1}");
    recordOperation(getOtherSeat, executeRequest(getOtherSeat), 40, 50);
    runRequest(createSecondEvent(), 10, 20_000);
    runRequest(createSale(0), 10, 20_000);
    recordOperation(GET_SEAT, executeRequest(GET_SEAT).toBuilder().setIndex(2).build(), 20, 30);

    assertViolations(Kind.READ_INVERSION);
  }

  @Test
  void rejectsSaleAtAMemoryBudgetThatOnlyTwoEventsReach() {
    runRequest(createSecondEvent(), 2, 3);
    server.skipDuplicate(createSale(0), 0);
    editLastEntry(entry -> entry.getMemoryBudgetBuilder().setInventoryBytes(6000));
    runRequest(createSale(0), 10, 20);

    assertViolations(Kind.WRONG_RESULT);
  }

  @ParameterizedTest
  @CsvSource({"true", "false"})
  void rejectsTwoAppendsAtOneExpectedIndex(boolean isPartial) {
    if (isPartial) {
      executeRequest(createWrite("append_record {stream: 's'}"));
      operations.clear();
      feed.clear();
    }
    String append =
        "append_record {stream: 's' expected_index: " + (isPartial ? server.getIndex() : 0) + "}";
    assertThat(runRequest(createWrite(append), 10, 20).getReason()).isEmpty();
    assertThat(runRequest(createWrite(append), 10, 20).getReason()).isEqualTo("index_mismatch");
    assertViolations();

    Request lostUpdate = createWrite(append);
    Response.Builder accepted =
        Responses.createOk().setIndex(executeRequest(lostUpdate).getIndex());
    accepted.getStreamResultBuilder().setLastIndex(accepted.getIndex());
    editLastEntry(entry -> entry.getWriteBuilder().setResult(accepted));
    recordOperation(lostUpdate, accepted.build(), 10, 20);
    assertViolations(Kind.WRONG_RESULT);
  }

  @Test
  void rejectsNewStreamAtTheMemoryBudget() {
    server.skipDuplicate(createSale(0), 0);
    editLastEntry(entry -> entry.getMemoryBudgetBuilder().setInventoryBytes(3000));
    runRequest(createWrite("append_record {stream: 's'}"), 10, 20);

    assertViolations(Kind.WRONG_RESULT);
  }

  @Test
  void rejectsBudgetRejectionBelowTheBudget() {
    Request sale = createSale(0);
    Response rejection =
        Responses.createRejection(InventoryModel.BUDGET_REASON).toBuilder()
            .setIndex(executeRequest(sale).getIndex())
            .build();
    editLastEntry(entry -> entry.getWriteBuilder().setResult(rejection));
    recordOperation(sale, rejection, 10, 20);

    assertViolations(Kind.WRONG_RESULT);
  }

  @Test
  void ignoresOtherEventsOnlyInAPartialFeed() {
    operations.clear();
    feed.clear();
    executeRequest(createSale(0));
    runRequest(GET_SEAT, 10, 20);
    runRequest(createWrite("create_event {event_id: 'own' sections {name: 'a' seats: 1}}"), 10, 40);
    Request getOwnSeat = parseRequest("get_seat {event_id: 'own' seat: 0}");
    Response free = runRequest(getOwnSeat, 21, 30);
    executeRequest(createSale(1));
    runRequest(createWrite("create_order {event_id: 'own' buyer: 'x' seats: 0}"), 50, 60);
    assertThat(assertViolations().ignoredReads()).isEqualTo(1);

    recordOperation(getOwnSeat, free, 70, 80);
    executeRequest(createWrite("close_event {event_id: 'own'}"));
    assertViolations(Kind.STALE_READ, Kind.PHANTOM_WRITE);
  }
}
