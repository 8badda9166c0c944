import io.sunlog.api.v1.LogEntry;
import io.sunlog.api.v1.Outcome;
import io.sunlog.api.v1.Request;
import io.sunlog.api.v1.Response;
import io.sunlog.api.v1.SeatState;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;

/** Shows that the checker can fail: it alters the start of a record once for each violation. */
final class Alterations {
  private static final long PREFIX_WINDOW_NANOS = 12 * Clock.SECOND;

  /** Any subset of the reads is a valid history, and a smaller one is checked sooner. */
  private static final int READ_SAMPLE_INTERVAL = 10;

  private final List<Observation> prefix = new ArrayList<>();
  private final Observation window;

  /** Keeps what clients knew {@link #PREFIX_WINDOW_NANOS} into the first window. */
  Alterations(List<Observation> record) {
    Observation firstWindow = findFirst(record, item -> item.kind() == Observation.Kind.WINDOW);
    long endNanos = firstWindow.startNanos() + PREFIX_WINDOW_NANOS;
    window = firstWindow.withTimes(firstWindow.startNanos(), endNanos);
    prefix.add(window);
    long readCount = 0;
    boolean logComplete = false;
    for (Observation item : record) {
      switch (item.kind()) {
        case LOG_ENTRY -> {
          logComplete =
              logComplete || item.parseEntry().getWallTimeMs() * Clock.MILLISECOND > endNanos;
          if (!logComplete) {
            prefix.add(item);
          }
        }
        case READ, WRITE, STATUS, FEED_PAGE, SEAT_UPDATE -> {
          boolean sampled =
              item.kind() != Observation.Kind.READ || readCount++ % READ_SAMPLE_INTERVAL == 0;
          if (item.endNanos() < endNanos && sampled) {
            prefix.add(item);
          } else if (item.kind() == Observation.Kind.WRITE && item.startNanos() < endNanos) {
            prefix.add(item.withResponse(createFailure(Outcome.OUTCOME_UNKNOWN, "timeout")));
          }
        }
        default -> {}
      }
    }
    long lastIndex =
        prefix.stream().filter(item -> item.kind() == Observation.Kind.LOG_ENTRY).count();
    record.stream()
        .filter(
            item ->
                item.kind() == Observation.Kind.RESTORED_READ
                    || item.kind() == Observation.Kind.RESTORED_WRITE)
        .filter(item -> item.context() <= lastIndex)
        .forEach(prefix::add);
  }

  /** Returns whether each alteration adds a violation of its kind. */
  boolean checkAll() {
    Findings baseline = Checker.checkRecord(prefix, false);
    System.out.printf(
        "%nalterations of the first %,d observations, which violate %s:%n",
        prefix.size(), baseline.listViolations());
    List<Findings.Violation> kinds = List.of(Findings.Violation.values());
    List<Findings> results =
        kinds.parallelStream().map(kind -> Checker.checkRecord(alterPrefix(kind), false)).toList();
    boolean allDetected = true;
    for (Findings.Violation kind : kinds) {
      Findings findings = results.get(kind.ordinal());
      boolean detected = findings.getViolationCount(kind) > baseline.getViolationCount(kind);
      System.out.printf(
          "%-24s%-10s%s%n", kind, detected ? "detected" : "MISSED", findings.listViolations());
      allDetected &= detected;
    }
    return allDetected;
  }

  private List<Observation> alterPrefix(Findings.Violation kind) {
    List<Observation> copy = new ArrayList<>(prefix);
    switch (kind) {
      case LOST_WRITE ->
          alterEntry(copy, Alterations::isSale, entry -> entry.getPaddingBuilder().clear());
      case PHANTOM_WRITE ->
          alterEntry(copy, Alterations::isSale, entry -> entry.getWriteBuilder().setSequence(-1));
      case DUPLICATE_WRITE -> {
        var first = findFirst(copy, matchEntry(WriteCheck::isClientWrite)).parseEntry().getWrite();
        alterEntry(copy, Alterations::isSale, entry -> entry.setWrite(first));
      }
      case CHANGED_RESULT -> alterSale(copy, sale -> sale.getOrderResultBuilder().addSeats(999));
      case FALSE_FAILURE ->
          alterSale(
              copy, sale -> sale.mergeFrom(createFailure(Outcome.OUTCOME_INVALID, "refused")));
      case DROPPED_RESULT ->
          alterSale(
              copy,
              sale -> sale.mergeFrom(createFailure(Outcome.OUTCOME_UNKNOWN, "session_expired")));
      case WRITE_ORDER ->
          alterFirst(copy, matchSale(), sale -> shiftTimes(sale, -5 * Clock.SECOND));
      // The answer and its index stay consistent, but the hold has long ended.
      case NONLINEARIZABLE_READ ->
          alterFirst(copy, matchShortHoldRead(), read -> shiftTimes(read, 8 * Clock.SECOND));
      case WRONG_READ_INDEX -> alterResponse(copy, matchShortHoldRead(), read -> read.setIndex(1));
      case EXCESS_STALENESS ->
          alterFirst(
              copy,
              matchExchange(
                  Observation.Kind.READ,
                  (request, response) ->
                      response.hasStalenessMs() && response.getStalenessMs() < 3000),
              read -> shiftTimes(read, 8 * Clock.SECOND));
      case DOUBLE_SALE -> acceptRejectedWrite(copy, kind, "seat_unavailable");
      case BUYER_LIMIT -> acceptRejectedWrite(copy, kind, "buyer_limit");
      case CHANNEL_RULE -> acceptRejectedWrite(copy, kind, "code_exhausted");
      case TICKET_RULE -> acceptRejectedWrite(copy, kind, "already_checked_in");
      case CONDITIONAL_APPEND -> acceptRejectedWrite(copy, kind, "index_mismatch");
      case TRANSACTION -> acceptRejectedWrite(copy, kind, "seat_unavailable");
      case WRONG_RESULT -> acceptRejectedWrite(copy, kind, "event_closed");
      case EARLY_EXPIRY ->
          alterEntry(
              copy,
              entry -> entry.getExpiry().getExpiredHoldsCount() > 0,
              entry -> entry.setWallTimeMs(entry.getWallTimeMs() - 3000));
      case EARLY_SCHEDULE ->
          alterEntry(
              copy,
              entry -> entry.hasWrite() && !WriteCheck.isClientWrite(entry),
              entry -> entry.setWallTimeMs(entry.getWrite().getSequence() - 10));
      case MISSED_SCHEDULE ->
          copy.replaceAll(
              item ->
                  matchEntry(Alterations::isColdOpening).test(item)
                      ? Observation.createFromEntry(
                          item.parseEntry().toBuilder().clearWrite().build())
                      : item);
      case DIVERGENT_FEED -> alterEntry(copy, Alterations::isSale, entry -> entry.setTerm(99));
      case STALE_FEED ->
          alterFirst(
              copy,
              matchExchange(
                  Observation.Kind.FEED_PAGE,
                  (request, page) -> page.getLogPage().getNextIndex() > page.getIndex()),
              page -> shiftTimes(page, 5 * Clock.SECOND));
      case WRONG_SEAT_STREAM ->
          alterResponse(
              copy,
              matchExchange(
                  Observation.Kind.SEAT_UPDATE,
                  (request, response) ->
                      response.getSeatUpdate().getChangesCount() == 1
                          && response.getSeatUpdate().getChanges(0).getState()
                              == SeatState.SEAT_STATE_SOLD),
              response -> response.getSeatUpdateBuilder().clearChanges());
      case STALE_SEAT_STREAM ->
          alterFirst(
              copy,
              item -> item.kind() == Observation.Kind.SEAT_UPDATE,
              update -> shiftTimes(update, 10 * Clock.SECOND));
      case WRONG_RESTORE ->
          alterResponse(
              copy,
              matchExchange(
                  Observation.Kind.RESTORED_READ,
                  (request, response) -> response.getOrderPage().getOrdersCount() > 0),
              response -> response.getOrderPageBuilder().removeOrders(0));
      case WRONG_RESTORED_RESULT ->
          alterResponse(
              copy,
              matchExchange(
                  Observation.Kind.RESTORED_WRITE, (request, response) -> Messages.isOk(response)),
              response -> response.setIndex(response.getIndex() + (1L << 38)));
      case SMALL_QUORUM ->
          alterEntry(
              copy,
              LogEntry::hasConfiguration,
              entry -> entry.getConfigurationBuilder().setReplicationQuorum(2));
      case EARLY_VOTER -> addEarlyVoter(copy);
      case WRITE_OUTAGE ->
          copy.replaceAll(
              item ->
                  item.kind() == Observation.Kind.WRITE
                          && item.source().equals(Caller.PINNED + "seoul-1")
                          && item.endNanos() > window.startNanos() + Clock.SECOND
                      ? item.withResponse(createFailure(Outcome.OUTCOME_UNKNOWN, "timeout"))
                      : item);
      case PLANNED_FAILURE ->
          alterSale(
              copy, sale -> sale.mergeFrom(createFailure(Outcome.OUTCOME_UNKNOWN, "no_leader")));
      case PLANNED_LATENCY ->
          copy.replaceAll(
              item ->
                  item.kind() == Observation.Kind.READ
                          && item.endNanos() > window.endNanos() - Clock.SECOND
                      ? item.withTimes(item.startNanos() - 2 * Clock.SECOND, item.endNanos())
                      : item);
      case INCOMPLETE ->
          copy.add(Observation.createNote(Observation.Kind.FAILED_STEP, "a step", 0));
    }
    return copy;
  }

  /** Makes the log and the client agree on a success, so that only the model can object. */
  private void acceptRejectedWrite(List<Observation> copy, Findings.Violation kind, String reason) {
    Predicate<LogEntry> filter =
        entry ->
            entry.getWrite().getResult().getReason().equals(reason)
                && ReplayCheck.classifyRule(
                        entry.getWrite().getRequest(), entry.getWrite().getResult())
                    == kind;
    long index = findFirst(copy, matchEntry(filter)).parseEntry().getIndex();
    Response success = Model.createOk().setIndex(index).build();
    alterEntry(copy, filter, entry -> entry.getWriteBuilder().setResult(success));
    copy.replaceAll(
        item ->
            item.kind() == Observation.Kind.WRITE && item.parseResponse().getIndex() == index
                ? item.withResponse(success)
                : item);
  }

  private void addEarlyVoter(List<Observation> copy) {
    Predicate<Observation> filter =
        item -> item.kind() == Observation.Kind.STATUS && item.startNanos() > window.startNanos();
    Observation sample = findFirst(copy, filter);
    copy.add(
        Observation.createNote(
            Observation.Kind.DISK_LOSS, sample.source(), sample.startNanos() - 1));
    alterResponse(copy, filter, response -> response.getStatusBuilder().setLastIndex(0));
  }

  /** Matches a linearizable read of a hold that expires within the prefix. */
  private Predicate<Observation> matchShortHoldRead() {
    Set<String> expiredIds =
        prefix.stream()
            .filter(item -> item.kind() == Observation.Kind.LOG_ENTRY)
            .flatMap(item -> item.parseEntry().getExpiry().getExpiredHoldIdsList().stream())
            .collect(Collectors.toSet());
    return matchExchange(
        Observation.Kind.READ,
        (request, response) ->
            !response.hasStalenessMs() && expiredIds.contains(response.getHold().getHoldId()));
  }

  /** Matches an order that was created in the window. */
  private Predicate<Observation> matchSale() {
    return matchExchange(Observation.Kind.WRITE, (request, response) -> response.hasOrderResult())
        .and(item -> item.startNanos() > window.startNanos());
  }

  private static boolean isSale(LogEntry entry) {
    return entry.getWrite().getResult().hasOrderResult();
  }

  private static boolean isColdOpening(LogEntry entry) {
    return entry.getWrite().getClientId().startsWith(Model.SCHEDULE_PREFIX + "cold");
  }

  private void alterSale(List<Observation> copy, Consumer<Response.Builder> change) {
    alterResponse(copy, matchSale(), change);
  }

  private static void alterResponse(
      List<Observation> copy, Predicate<Observation> filter, Consumer<Response.Builder> change) {
    alterFirst(
        copy,
        filter,
        item -> {
          Response.Builder response = item.parseResponse().toBuilder();
          change.accept(response);
          return item.withResponse(response.build());
        });
  }

  private static void alterEntry(
      List<Observation> copy, Predicate<LogEntry> filter, Consumer<LogEntry.Builder> change) {
    alterFirst(
        copy,
        matchEntry(filter),
        item -> {
          LogEntry.Builder entry = item.parseEntry().toBuilder();
          change.accept(entry);
          return Observation.createFromEntry(entry.build());
        });
  }

  private static void alterFirst(
      List<Observation> copy, Predicate<Observation> filter, UnaryOperator<Observation> change) {
    Observation item = findFirst(copy, filter);
    copy.set(copy.indexOf(item), change.apply(item));
  }

  private static Observation findFirst(List<Observation> items, Predicate<Observation> filter) {
    return items.stream()
        .filter(filter)
        .findFirst()
        .orElseThrow(() -> new IllegalArgumentException("the record has nothing to alter"));
  }

  private static Predicate<Observation> matchEntry(Predicate<LogEntry> filter) {
    return item -> item.kind() == Observation.Kind.LOG_ENTRY && filter.test(item.parseEntry());
  }

  private static Predicate<Observation> matchExchange(
      Observation.Kind kind, BiPredicate<Request, Response> filter) {
    return item -> item.kind() == kind && filter.test(item.parseRequest(), item.parseResponse());
  }

  private static Observation shiftTimes(Observation item, long nanos) {
    return item.withTimes(item.startNanos() + nanos, item.endNanos() + nanos);
  }

  private static Response createFailure(Outcome outcome, String reason) {
    return Response.newBuilder().setOutcome(outcome).setReason(reason).build();
  }
}
