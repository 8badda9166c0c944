package io.sunlog.checker;

import static io.sunlog.checker.Descriptions.describeOperation;
import static io.sunlog.checker.Descriptions.describeResult;

import io.sunlog.api.StalenessField;
import io.sunlog.api.WriteIdentity;
import io.sunlog.api.v1.HoldResult;
import io.sunlog.api.v1.LogEntry;
import io.sunlog.api.v1.Request;
import io.sunlog.api.v1.Response;
import io.sunlog.checker.HoldLifetimes.Lifetime;
import io.sunlog.checker.PendingReads.PendingRead;
import io.sunlog.checker.Violation.Kind;
import io.sunlog.checker.WriteMatcher.InvokedWrite;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Consumer;

/**
 * Visits invocations and completions in time order, and replays the log only as far as completed
 * operations require.
 *
 * <p>The replay therefore always stands at the lowest index that a newly invoked operation may
 * take. A read takes the first state from there on that gives its answer. Placing a read earlier
 * never constrains another operation more, so this greedy placement fails only if every placement
 * does.
 *
 * <p>A failed search leaves the replay ahead of {@link #bound}. Reads invoked during that time
 * cannot be compared with the earlier states, and are counted as ignored; the history has a
 * violation by then.
 */
final class RealTimeSweep {
  private final long clockOffsetNanos;
  private final ViolationLog violations;
  private final WriteMatcher writes;
  private final LogReplay replay;
  private final Queue<Completion> completions =
      new PriorityQueue<>(Comparator.comparingLong(Completion::completeNanos));

  /** The events for which a {@code CreateEvent} that may succeed has been invoked. */
  private final Set<String> createdEventIds = new HashSet<>();

  /** The holds for which an {@code ExtendHold} has been invoked. */
  private final Set<String> extendedHoldIds = new HashSet<>();

  /** The holds that expired during the current completion's replay. */
  private final List<Lifetime> expiredLifetimes = new ArrayList<>();

  private final Consumer<Lifetime> expiryListener = expiredLifetimes::add;

  /** The highest index that a completed operation requires. */
  private LowerBound bound;

  /** The highest index of a completed write. */
  private LowerBound writeBound;

  private long readCount;
  private long writeCount;
  private long unknownCount;
  private long ignoredReadCount;

  private sealed interface Completion {
    long completeNanos();
  }

  private record WriteCompletion(long completeNanos, InvokedWrite write) implements Completion {}

  /** The bounds are those at the read's invocation. */
  private record ReadCompletion(
      long completeNanos, PendingRead read, LowerBound bound, LowerBound writeBound)
      implements Completion {}

  private RealTimeSweep(
      BiFunction<WriteMatcher, ViolationLog, LogReplay> replayFactory, CheckOptions options) {
    clockOffsetNanos = options.clockOffset().toNanos();
    violations = new ViolationLog(options.maxReportedViolations());
    writes = new WriteMatcher(violations);
    replay = replayFactory.apply(writes, violations);
    bound = new LowerBound(replay.getAppliedIndex(), null);
    writeBound = bound;
  }

  /** Checks {@code operations}, which are in invocation order, against {@code feed}. */
  static CheckResult checkHistory(
      Iterator<RoutedOperation> operations, Iterator<LogEntry> feed, CheckOptions options) {
    RealTimeSweep sweep =
        new RealTimeSweep((writes, violations) -> new LogReplay(feed, writes, violations), options);
    operations.forEachRemaining(routed -> sweep.invokeOperation(routed.operation()));
    return sweep.finishCheck();
  }

  /** Creates a sweep that never searches: only {@link #applyEntry} advances its replay. */
  static RealTimeSweep createForPartition(long initialIndex, CheckOptions options) {
    return new RealTimeSweep(
        (writes, violations) -> new LogReplay(initialIndex, writes, violations), options);
  }

  /**
   * Applies the entry of {@code routed} at the completion of its cause, or after all operations if
   * that is null, and records the sizes in it.
   */
  void applyEntry(RoutedEntry routed) {
    LogEntry entry = routed.entry;
    Operation cause = routed.cause;
    if (cause == null) {
      completeAllOperations();
    } else {
      completeOperationsBefore(cause.completeNanos());
    }
    InventoryModel model = replay.getModel();
    ModelledSize previous = model.getSize();
    if (entry.hasWrite()) {
      routed.eventBytes = model.getEventBytes(Requests.getEventId(entry.getWrite().getRequest()));
    }
    replay.applyEntry(entry, expiryListener);
    raiseBound(new LowerBound(entry.getIndex(), cause));
    expiredLifetimes.clear();
    routed.addedSize = model.getSize().subtractSize(previous);
  }

  boolean hasViolation() {
    return !violations.counts.isEmpty();
  }

  private void completeOperationsBefore(long timeNanos) {
    while (!completions.isEmpty() && completions.element().completeNanos() < timeNanos) {
      completeOperation(completions.remove());
    }
  }

  void invokeOperation(Operation operation) {
    completeOperationsBefore(operation.invokeNanos() - clockOffsetNanos);
    Response response = operation.response();
    if (response == null || !(Responses.isDecided(response) || Responses.isInvalid(response))) {
      unknownCount++;
    }
    if (WriteIdentity.isWrite(operation.request())) {
      invokeWrite(operation);
    } else {
      invokeRead(operation);
    }
  }

  private void invokeWrite(Operation operation) {
    writeCount++;
    InvokedWrite write = writes.addInvocation(operation, bound);
    forEachResult(write, (request, result) -> checkRemainingTime(operation, request, result));
    boolean isDecided = Responses.isDecided(write.response);
    if (isDecided) {
      completions.add(new WriteCompletion(operation.completeNanos(), write));
    }
    boolean maySucceed =
        isDecided ? Responses.isOk(write.response) : !Responses.isInvalid(write.response);
    for (Request request : Requests.listWrites(operation.request())) {
      if (request.hasExtendHold()) {
        extendedHoldIds.add(request.getExtendHold().getHoldId());
      }
    }
    if (maySucceed && operation.request().hasCreateEvent()) {
      createdEventIds.add(operation.request().getCreateEvent().getEventId());
    }
  }

  /** Visits the request and the result of {@code write}, or of each write of a transaction. */
  private static void forEachResult(InvokedWrite write, BiConsumer<Request, Response> visitor) {
    List<Request> requests = Requests.listWrites(write.operation.request());
    List<Response> results = Responses.listResults(write.response);
    for (int ordinal = 0; ordinal < Math.min(requests.size(), results.size()); ordinal++) {
      visitor.accept(requests.get(ordinal), results.get(ordinal));
    }
  }

  private void checkRemainingTime(Operation write, Request request, Response response) {
    if (response.getHoldResult().getExpiresInS() > 0
        && replay.getAppliedIndex() <= bound.index()
        && replay.hasExpired(Requests.getEventId(request), response.getHoldResult().getHoldId())) {
      reportRemainingTime(write, response, "had expired before the invocation");
    }
  }

  private void reportRemainingTime(Operation write, Response response, String finding) {
    violations.report(
        Kind.OVERSTATED_LIFETIME,
        () ->
            describeOperation(write)
                + " returned "
                + describeResult(response)
                + ", but that hold "
                + finding);
  }

  private void invokeRead(Operation operation) {
    readCount++;
    Response response = operation.response();
    if (response == null || !(Responses.isDecided(response) || Responses.isInvalid(response))) {
      return;
    }
    checkStaleness(operation, response);
    if (Responses.isInvalid(response)
        || !Requests.isInventoryRead(operation.request())
        || (replay.isPartial() && Requests.readsAllEvents(operation.request()))
        || replay.getAppliedIndex() > bound.index()) {
      ignoredReadCount++;
      return;
    }
    PendingRead read = replay.getPendingReads().addRead(operation, response);
    if (read != null) {
      completions.add(new ReadCompletion(operation.completeNanos(), read, bound, writeBound));
    }
  }

  private void checkStaleness(Operation read, Response response) {
    if (!response.hasStalenessMs()) {
      return;
    }
    int maxMillis = StalenessField.readFrom(read.request());
    if (maxMillis == 0 || response.getStalenessMs() > maxMillis) {
      violations.report(
          Kind.STALE_READ,
          () ->
              "%s has staleness_ms %d, but max_staleness_ms is %d"
                  .formatted(describeOperation(read), response.getStalenessMs(), maxMillis));
    }
  }

  private void completeOperation(Completion completion) {
    switch (completion) {
      case WriteCompletion write -> completeWrite(write.write());
      case ReadCompletion read -> completeRead(read);
    }
    expiredLifetimes.clear();
  }

  private void checkInitialLifetime(Operation write, Request request, Response response) {
    HoldResult hold = response.getHoldResult();
    if (request.hasCreateHold()
        && hold.getExpiresInS() > Requests.getTtlSeconds(request)
        && !extendedHoldIds.contains(hold.getHoldId())) {
      reportRemainingTime(write, response, "was never extended");
    }
  }

  private void completeWrite(InvokedWrite write) {
    forEachResult(
        write, (request, result) -> checkInitialLifetime(write.operation, request, result));
    long index = write.response.getIndex();
    while (write.executionIndex == 0 && replay.getAppliedIndex() < index && replay.hasNextEntry()) {
      replay.applyNextEntry(expiryListener);
    }
    if (write.executionIndex == 0) {
      long lastIndex = replay.getAppliedIndex();
      writes.reportLostWrite(
          write,
          () ->
              lastIndex < index
                  ? "the feed ends at index " + lastIndex
                  : "it is not at that index");
    } else if (write.executionIndex == index && index > writeBound.index()) {
      writeBound = new LowerBound(index, write.operation);
      raiseBound(writeBound);
    }
  }

  private void completeRead(ReadCompletion completion) {
    PendingRead read = completion.read();
    if (!read.waiting) {
      return;
    }
    Request request = read.operation.request();
    if (replay.isPartial() && !createdEventIds.contains(Requests.getEventId(request))) {
      read.waiting = false;
      ignoredReadCount++;
      return;
    }
    while (read.waiting && replay.hasNextEntry() && !replay.isNextEntryUninvoked()) {
      replay.applyNextEntry(expiryListener);
    }
    if (read.waiting) {
      read.waiting = false;
      reportRead(completion);
    } else {
      raiseBound(new LowerBound(replay.getAppliedIndex(), read.operation));
    }
  }

  /** Records that the log reached {@code candidate} before its cause completed. */
  private void raiseBound(LowerBound candidate) {
    Operation cause = candidate.cause();
    if (cause == null || candidate.index() <= bound.index()) {
      return;
    }
    bound = candidate;
    for (Lifetime lifetime : expiredLifetimes) {
      long earlyNanos = lifetime.endNanos() - cause.completeNanos() - clockOffsetNanos;
      if (earlyNanos > 0) {
        violations.report(
            Kind.EARLY_EXPIRY,
            () ->
                "hold "
                    + lifetime.holdId()
                    + " expired at least "
                    + earlyNanos
                    + " ns before the end of its ttl of "
                    + lifetime.ttlSeconds()
                    + " s: "
                    + describeOperation(cause)
                    + " follows the expiry in the log");
      }
    }
  }

  /** Reports a read with no valid position. Its {@code index} only selects the explanation. */
  private void reportRead(ReadCompletion completion) {
    PendingRead read = completion.read();
    long readIndex = read.response.getIndex();
    long firstIndex = completion.bound().index();
    long lastIndex = replay.getAppliedIndex();
    Kind kind;
    String explanation;
    if (readIndex < completion.writeBound().index()) {
      kind = Kind.STALE_READ;
      explanation = "; " + completion.writeBound().describeCause();
    } else if (readIndex < firstIndex) {
      kind = Kind.READ_INVERSION;
      explanation = "; " + completion.bound().describeCause();
    } else if (readIndex > lastIndex) {
      kind = Kind.FUTURE_READ;
      explanation =
          replay.hasNextEntry()
              ? "; the write at index " + (lastIndex + 1) + " had not been invoked"
              : "; the feed ends at index " + lastIndex;
    } else {
      kind = Kind.WRONG_READ;
      explanation = "";
    }
    violations.report(
        kind,
        () ->
            describeOperation(read.operation)
                + " returned "
                + describeResult(read.response)
                + " with index "
                + readIndex
                + ", which matches no state from index "
                + firstIndex
                + " "
                + describeResult(read.initialAnswer)
                + " to index "
                + lastIndex
                + explanation);
  }

  private void completeAllOperations() {
    while (!completions.isEmpty()) {
      completeOperation(completions.remove());
    }
  }

  CheckResult finishCheck() {
    completeAllOperations();
    while (replay.hasNextEntry()) {
      replay.applyNextEntry(_ -> {});
    }
    writes.reportPhantomWrites();
    return new CheckResult(
        readCount,
        writeCount,
        unknownCount,
        ignoredReadCount,
        replay.getEntryCount(),
        violations.counts,
        violations.firstViolations);
  }
}
