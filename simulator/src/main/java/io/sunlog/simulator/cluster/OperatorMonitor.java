package io.sunlog.simulator.cluster;

import io.sunlog.core.model.log.AppliedEntry;
import io.sunlog.core.model.log.ChangeResult;
import io.sunlog.core.model.log.ClientId;
import io.sunlog.core.model.log.OperatorCommand;
import io.sunlog.core.model.log.Payload;
import io.sunlog.core.model.quorum.Membership;
import io.sunlog.core.model.request.Outcome;
import io.sunlog.core.model.request.Request;
import io.sunlog.core.tuning.TuningPolicy.Setting;
import io.sunlog.simulator.invariant.InvariantViolation;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.function.Predicate;

/**
 * Compares the answers to operators' requests with the changes that took effect in the log. Each
 * such change needs a request of its own that was not reported as failed, and must not undo a
 * change after its expected revision. A read of the policy must include every acknowledged change.
 */
final class OperatorMonitor {
  private record SessionKey(ClientId clientId, long sequence, OperatorCommand command) {
    SessionKey(Payload.OperatorChange change) {
      this(change.id().clientId(), change.id().sequence(), change.command());
    }
  }

  /** All attempts at one change. The key of an anonymous one is its only call. */
  private record Operation(Object key, OperatorCommand command, List<Call> calls) {
    boolean hasOutcome(Predicate<Outcome> condition) {
      return calls.stream().anyMatch(call -> call.isDone() && condition.test(call.getOutcome()));
    }
  }

  /** A read that was submitted after a change at {@code minIndex} had been acknowledged. */
  private record Read(Call call, long minIndex) {}

  /** An entry that raised the revision, with the settings after it. */
  private record Revision(long index, Payload payload, Map<Setting, Integer> settings) {}

  private final Membership membership;
  private final Map<Object, Operation> operations = new LinkedHashMap<>();
  private final List<Read> reads = new ArrayList<>();

  OperatorMonitor(Membership membership) {
    this.membership = membership;
  }

  void observeSubmission(Request request, Call call) {
    switch (request) {
      case Request.ExecuteChange(Payload.OperatorChange change) ->
          addAttempt(new SessionKey(change), change.command(), call);
      case Request.AnonymousChange change -> addAttempt(call, change.command(), call);
      case Request.Change change -> {
        try {
          addAttempt(call, change.createCommand(membership, 0), call);
        } catch (IllegalArgumentException invalid) {
          // No entry may have it.
        }
      }
      case Request.ReadPolicy _ ->
          reads.add(new Read(call, listCompletedIndexes().stream().reduce(0L, Math::max)));
      default -> {}
    }
  }

  /** {@code isDiscarded} tells the indexes whose entries a recovery may have discarded. */
  void checkEntries(List<AppliedEntry> records, LongPredicate isDiscarded) {
    List<Revision> revisions = new ArrayList<>();
    List<Operation> unmatched = new ArrayList<>(operations.values());
    Map<Setting, Integer> settings = new EnumMap<>(Setting.class);
    long recoveryIndex = 0;
    for (AppliedEntry record : records) {
      long index = record.entry().getIndex();
      Payload payload = record.entry().decodePayload();
      recoveryIndex = payload instanceof Payload.Recovery ? index : recoveryIndex;
      if (payload instanceof Payload.InitialSettings initial) {
        initial.values().forEach(settings::putIfAbsent);
      } else if (payload instanceof Payload.OperatorChange change
          && ChangeResult.decodeResult(record.result()).tookEffectAt(index)) {
        unmatched.remove(matchEntry(index, change, unmatched, recoveryIndex > 0));
        checkRevision(index, change, revisions);
        if (change.command() instanceof OperatorCommand.SetPolicy policy) {
          settings.putAll(policy.values());
        }
      } else {
        continue;
      }
      revisions.add(new Revision(index, payload, Map.copyOf(settings)));
    }
    for (long index : listCompletedIndexes()) {
      require(
          isDiscarded.test(index) || revisions.stream().anyMatch(entry -> entry.index() == index),
          "a change was acknowledged at index %d, where none took effect".formatted(index));
    }
    for (Read read : reads) {
      // A read from before the last recovery can show a change that this has discarded.
      if (recoveryIndex == 0
          || (read.minIndex() > recoveryIndex && !isDiscarded.test(read.minIndex()))) {
        checkRead(read, revisions);
      }
    }
  }

  private void addAttempt(Object key, OperatorCommand command, Call call) {
    operations
        .computeIfAbsent(key, _ -> new Operation(key, command, new ArrayList<>()))
        .calls()
        .add(call);
  }

  private List<Long> listCompletedIndexes() {
    return operations.values().stream()
        .flatMap(operation -> operation.calls().stream())
        .filter(call -> call.isDone() && call.getOutcome() instanceof Outcome.Completed)
        .map(call -> call.getResponse().getIndex())
        .toList();
  }

  /** After a recovery, an entry may have another index than the one that was acknowledged. */
  private static Operation matchEntry(
      long index, Payload.OperatorChange change, List<Operation> unmatched, boolean recovered) {
    Predicate<Outcome> confirms =
        outcome -> outcome instanceof Outcome.Completed completed && completed.index() == index;
    Predicate<Outcome> contradicts =
        outcome ->
            outcome instanceof Outcome.Refused
                || outcome instanceof Outcome.RevisionMismatch
                || (outcome instanceof Outcome.Completed && !confirms.test(outcome) && !recovered);
    return unmatched.stream()
        .filter(
            operation ->
                operation.key() instanceof SessionKey key
                    ? key.equals(new SessionKey(change))
                    : omitOpening(operation.command()).equals(omitOpening(change.command())))
        .filter(operation -> !operation.hasOutcome(contradicts))
        .max(
            Comparator.comparing((Operation operation) -> operation.hasOutcome(confirms))
                .thenComparing(operation -> operation.key() instanceof SessionKey))
        .orElseThrow(
            () ->
                createViolation(
                    "%s at index %d repeats a request, or contradicts its answer"
                        .formatted(change, index)));
  }

  /** The opening of an anonymous announcement depends on its gateway's wall clock. */
  private static OperatorCommand omitOpening(OperatorCommand command) {
    return command instanceof OperatorCommand.AnnounceSale sale
        ? new OperatorCommand.AnnounceSale(sale.replica(), 0)
        : command;
  }

  private static void checkRevision(
      long index, Payload.OperatorChange change, List<Revision> revisions) {
    if (change.expectedRevision() != Payload.OperatorChange.ANY_REVISION) {
      require(
          revisions.stream()
              .skip(change.expectedRevision())
              .noneMatch(
                  revision ->
                      revision.payload() instanceof Payload.OperatorChange other
                          && canUndo(change.command(), other.command())),
          "%s at index %d undoes a change after its expected revision".formatted(change, index));
    }
  }

  private static boolean canUndo(OperatorCommand command, OperatorCommand other) {
    return switch (command) {
      case OperatorCommand.AnnounceSale sale ->
          other.equals(new OperatorCommand.CancelAnnouncements(sale.replica()));
      case OperatorCommand.CancelAnnouncements(int replica) ->
          other instanceof OperatorCommand.AnnounceSale sale && sale.replica() == replica;
      default -> !Collections.disjoint(getSettings(command), getSettings(other));
    };
  }

  private static Set<Setting> getSettings(OperatorCommand command) {
    return switch (command) {
      case OperatorCommand.SetPolicy policy -> policy.values().keySet();
      case OperatorCommand.MoveLeader _ -> Set.of(Setting.PINNED_LEADERS);
      default -> Set.of();
    };
  }

  private static void checkRead(Read read, List<Revision> revisions) {
    if (read.call().isDone() && read.call().getOutcome() instanceof Outcome.PolicyRead policy) {
      int offset = (int) policy.revision() - 1;
      require(
          offset >= 0
              && offset < revisions.size()
              && revisions.get(offset).index() >= read.minIndex()
              && revisions.get(offset).settings().equals(policy.settings()),
          "%s differs from the log, or lacks the change at index %d"
              .formatted(policy, read.minIndex()));
    }
  }

  private static void require(boolean condition, String violation) {
    if (!condition) {
      throw createViolation(violation);
    }
  }

  private static InvariantViolation createViolation(String message) {
    return new InvariantViolation(InvariantViolation.Kind.OPERATOR_REQUEST_REPLAYED, message);
  }
}
