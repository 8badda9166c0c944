package io.sunlog.simulator.cluster;

import io.sunlog.core.log.AppliedEntry;
import io.sunlog.core.log.LogEntry;
import io.sunlog.core.log.Payload;
import io.sunlog.core.quorum.Membership;
import io.sunlog.core.request.Outcome;
import io.sunlog.core.request.Request;
import io.sunlog.simulator.invariant.InvariantViolation;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Matches each operator's entry to a distinct request that was not refused, and was not answered
 * before the submission of a change that the entry would undo. It ignores the entries' tickets.
 */
final class OperatorMonitor {
  private record Effect(String subject, int value) {}

  /** All attempts at one change. */
  private static final class Operation {
    final List<Effect> effects;
    final List<Call> calls = new ArrayList<>();
    final long submitNanos;
    long firstAnswerNanos = Long.MAX_VALUE;

    Operation(List<Effect> effects, long submitNanos) {
      this.effects = effects;
      this.submitNanos = submitNanos;
    }

    boolean hasOutcome(Predicate<Outcome> condition) {
      return calls.stream().anyMatch(call -> call.isDone() && condition.test(call.getOutcome()));
    }

    boolean isCompletedAt(long index) {
      return hasOutcome(
          outcome ->
              outcome instanceof Outcome.Completed completed
                  && index <= completed.index()
                  && (index == completed.index() || effects.size() > 1));
    }

    boolean isUndecided() {
      return !hasOutcome(outcome -> !(outcome instanceof Outcome.Unknown));
    }
  }

  private record Match(Operation operation, Effect effect) {}

  private final Membership membership;

  /** By ticket, or by call for a change whose gateway gets the ticket. */
  private final Map<Object, Operation> operations = new LinkedHashMap<>();

  OperatorMonitor(Membership membership) {
    this.membership = membership;
  }

  void observeSubmission(Request request, Call call, long nowNanos) {
    Request change = request instanceof Request.ExecuteChange execute ? execute.change() : request;
    if (change instanceof Request.Change submitted) {
      operations
          .computeIfAbsent(
              getKey(request, call), _ -> new Operation(listEffects(submitted), nowNanos))
          .calls
          .add(call);
    }
  }

  void observeAnswer(Request request, Call call, Outcome outcome, long submitNanos, long nowNanos) {
    if (request instanceof Request.PrepareChange prepare
        && outcome instanceof Outcome.TicketIssued issued) {
      operations.put(issued.ticket(), new Operation(listEffects(prepare.change()), submitNanos));
    } else if (request instanceof Request.Administration) {
      Operation operation = operations.get(getKey(request, call));
      if (operation != null) {
        operation.firstAnswerNanos = Math.min(operation.firstAnswerNanos, nowNanos);
      }
    }
  }

  void checkEntries(List<AppliedEntry> records) {
    List<Match> matches = new ArrayList<>();
    for (int offset = 0; offset < records.size(); offset++) {
      Effect effect = findEffect(records, offset);
      if (effect != null) {
        matches.add(new Match(matchEntry(records.get(offset).entry(), effect, matches), effect));
      }
    }
  }

  private Operation matchEntry(LogEntry entry, Effect effect, List<Match> matches) {
    long undoneSubmitNanos =
        matches.stream()
            .filter(
                match ->
                    match.effect().subject().equals(effect.subject())
                        && !match.effect().equals(effect)
                        && !match.operation().isUndecided())
            .mapToLong(match -> match.operation().submitNanos)
            .max()
            .orElse(0);
    return operations.values().stream()
        .filter(
            operation ->
                operation.effects.contains(effect)
                    && !matches.contains(new Match(operation, effect))
                    && (operation.isCompletedAt(entry.getIndex()) || operation.isUndecided())
                    && operation.firstAnswerNanos >= undoneSubmitNanos)
        .min(
            Comparator.comparing(Operation::isUndecided)
                .thenComparingLong(operation -> operation.firstAnswerNanos))
        .orElseThrow(
            () ->
                new InvariantViolation(
                    InvariantViolation.Kind.OPERATOR_REQUEST_REPLAYED,
                    "entry %s with %s repeats a request, follows its refusal, or undoes a later one"
                        .formatted(entry, effect)));
  }

  private static Object getKey(Request request, Call call) {
    return request instanceof Request.ExecuteChange execute ? execute.ticket() : call;
  }

  private List<Effect> listEffects(Request.Change change) {
    return switch (change) {
      case Request.MoveLeader(int target) -> List.of(new Effect("leader", target));
      case Request.ChangePolicy policy ->
          policy.values().entrySet().stream()
              .map(entry -> new Effect(entry.getKey().name(), entry.getValue()))
              .toList();
      case Request.AnnounceSale sale -> List.of(createSaleEffect(sale.replica(), true));
      case Request.CancelAnnouncements(int replica) -> List.of(createSaleEffect(replica, false));
      case Request.Recover _ -> List.of();
    };
  }

  private @Nullable Effect findEffect(List<AppliedEntry> records, int offset) {
    LogEntry entry = records.get(offset).entry();
    return switch (entry.decodePayload()) {
      // No request causes the entry that records an edit of the files.
      case Payload.PolicyChange change when change.ticket() == null -> null;
      case Payload.PolicyChange change -> new Effect(change.setting().name(), change.value());
      case Payload.OperatorAction action ->
          switch (action.kind()) {
            // The handoff entry and the target's first entry follow a move that has taken effect.
            case MOVE_LEADER ->
                offset + 2 < records.size()
                        && records.get(offset + 2).entry().getTerm() == entry.getTerm()
                    ? new Effect("leader", action.replica())
                    : null;
            case KEEP_LEADER -> new Effect("leader", action.replica());
            case ANNOUNCE_SALE -> createSaleEffect(action.replica(), true);
            case CANCEL_ANNOUNCEMENTS -> createSaleEffect(action.replica(), false);
            case REFUSE_REQUEST -> null;
          };
      default -> null;
    };
  }

  private Effect createSaleEffect(int replica, boolean announced) {
    return new Effect("sale in " + membership.getRegion(replica), announced ? 1 : 0);
  }
}
