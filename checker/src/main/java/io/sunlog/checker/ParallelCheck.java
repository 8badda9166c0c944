package io.sunlog.checker;

import io.sunlog.api.v1.LogEntry;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Verifies, on many threads, the one placement that the responses themselves claim: that the log
 * had reached each response's {@code index} when the response arrived.
 *
 * <p>That fixes the time of every entry without a model, so the events can be checked apart. If
 * this placement is valid, so is the earliest one, which {@link RealTimeSweep} searches for. If it
 * is not, another may be, and only that search gives a verdict.
 */
final class ParallelCheck {
  private static final int PARTITION_COUNT = 16;
  private static final int STEPS_PER_ROUND = 16_384;
  private static final int MAX_PENDING_ROUNDS = 4;

  private final Iterator<RoutedEntry> feed;
  private final long clockOffsetNanos;
  private final Executor executor;
  private final boolean isPartial;
  private final List<EventPartition> partitions;
  private final CrossEventRules crossEventRules;

  /** The uncompleted operations that will raise the bound, by time. Their indexes ascend too. */
  private final TreeMap<Long, RoutedOperation> completions = new TreeMap<>();

  private final ArrayDeque<CompletableFuture<?>> pendingRounds = new ArrayDeque<>();
  private List<RoutedEntry> roundEntries = new ArrayList<>();
  private int roundStepCount;
  private @Nullable RoutedEntry nextEntry;
  private long boundIndex;
  private long entryCount;
  private boolean isInconclusive;

  private ParallelCheck(Iterator<RoutedEntry> feed, CheckOptions options, Executor executor) {
    this.feed = feed;
    this.executor = executor;
    clockOffsetNanos = options.clockOffset().toNanos();
    nextEntry = feed.hasNext() ? feed.next() : null;
    long initialIndex = LogReplay.getInitialIndex(nextEntry == null ? null : nextEntry.entry);
    boundIndex = initialIndex;
    isPartial = initialIndex > 0;
    crossEventRules = new CrossEventRules(isPartial);
    partitions =
        Stream.generate(() -> new EventPartition(initialIndex, options))
            .limit(PARTITION_COUNT)
            .toList();
  }

  /**
   * Returns the result of a history without violations, or nothing if this check cannot show that.
   *
   * @param operations in invocation order
   */
  static Optional<CheckResult> verifyHistory(
      Iterator<RoutedOperation> operations,
      Iterator<RoutedEntry> feed,
      CheckOptions options,
      Executor executor) {
    ParallelCheck check = new ParallelCheck(feed, options, executor);
    while (!check.isInconclusive && operations.hasNext()) {
      check.invokeOperation(operations.next());
    }
    return check.finishCheck();
  }

  private void invokeOperation(RoutedOperation operation) {
    long certainlyPastNanos = operation.invokeNanos() - clockOffsetNanos;
    while (!completions.isEmpty() && completions.firstKey() < certainlyPastNanos) {
      completeNextOperation();
    }
    if (operation.index() > boundIndex) {
      addCompletion(operation);
    } else if (operation.hasRemainingTime()) {
      // A resend, whose hold's expiry the model may have forgotten at this placement.
      isInconclusive = true;
    }
    isInconclusive |= (operation.readsAllEvents() && !isPartial) || operation.linksEvents();
    addStep(operation.eventHash(), operation);
  }

  private void addCompletion(RoutedOperation operation) {
    long time = operation.completeNanos();
    var earlier = completions.floorEntry(time);
    if (earlier != null && earlier.getValue().index() >= operation.index()) {
      return;
    }
    completions.put(time, operation);
    for (var later = completions.higherEntry(time);
        later != null && later.getValue().index() <= operation.index();
        later = completions.higherEntry(time)) {
      completions.remove(later.getKey());
    }
  }

  private void completeNextOperation() {
    RoutedOperation operation = completions.pollFirstEntry().getValue();
    addEntries(operation.index(), operation.operation());
  }

  private void addEntries(long lastIndex, @Nullable Operation cause) {
    while (!isInconclusive && nextEntry != null && nextEntry.entry.getIndex() <= lastIndex) {
      RoutedEntry routed = nextEntry;
      LogEntry entry = routed.entry;
      nextEntry = feed.hasNext() ? feed.next() : null;
      isInconclusive = LogReplay.getPreviousIndex(entry) != boundIndex || routed.linksEvents;
      boundIndex = entry.getIndex();
      entryCount++;
      routed.cause = cause;
      roundEntries.add(routed);
      if (entry.hasClusterVersion() || entry.hasRecovery()) {
        partitions.forEach(partition -> partition.addStep(routed));
      } else {
        addStep(routed.eventHash, routed);
      }
    }
  }

  private void addStep(int eventHash, EventPartition.Step step) {
    partitions.get(Math.floorMod(eventHash, PARTITION_COUNT)).addStep(step);
    if (++roundStepCount == STEPS_PER_ROUND) {
      submitRound();
      awaitRounds(MAX_PENDING_ROUNDS);
    }
  }

  private void submitRound() {
    List<CompletableFuture<?>> predecessors = new ArrayList<>(pendingRounds);
    partitions.forEach(partition -> predecessors.add(partition.submitSteps(executor)));
    List<RoutedEntry> entries = roundEntries;
    pendingRounds.add(
        CompletableFuture.allOf(predecessors.toArray(CompletableFuture<?>[]::new))
            .thenRunAsync(() -> entries.forEach(crossEventRules::addEntry), executor));
    roundEntries = new ArrayList<>();
    roundStepCount = 0;
  }

  private void awaitRounds(int maxPendingCount) {
    while (pendingRounds.size() > maxPendingCount) {
      pendingRounds.remove().join();
    }
    isInconclusive |= partitions.stream().anyMatch(EventPartition::hasViolation);
  }

  private Optional<CheckResult> finishCheck() {
    while (!completions.isEmpty()) {
      completeNextOperation();
    }
    addEntries(Long.MAX_VALUE, null);
    submitRound();
    awaitRounds(0);
    List<CheckResult> results = partitions.stream().map(EventPartition::finishCheck).toList();
    if (isInconclusive
        || !results.stream().allMatch(CheckResult::isLinearizable)
        || !crossEventRules.areSatisfied()) {
      return Optional.empty();
    }
    return Optional.of(
        new CheckResult(
            results.stream().mapToLong(CheckResult::reads).sum(),
            results.stream().mapToLong(CheckResult::writes).sum(),
            results.stream().mapToLong(CheckResult::unknown).sum(),
            results.stream().mapToLong(CheckResult::ignoredReads).sum(),
            entryCount,
            Map.of(),
            List.of()));
  }
}
