package io.sunlog.core.leader;

import io.sunlog.core.apply.Applier;
import io.sunlog.core.context.ReplicaContext;
import io.sunlog.core.control.SettingsRounds;
import io.sunlog.core.control.Tuner;
import io.sunlog.core.execution.ChangeHistory;
import io.sunlog.core.log.LogEntry;
import io.sunlog.core.log.LogPosition;
import io.sunlog.core.log.Payload;
import io.sunlog.core.log.Ticket;
import io.sunlog.core.replication.TermConfirmer;
import io.sunlog.core.request.Outcome;
import io.sunlog.core.request.Request;
import io.sunlog.core.state.ReplicatedLog;
import io.sunlog.core.support.Timeouts;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Decides operators' requests on the leader. It takes one at a time, when the applied {@link
 * ChangeHistory} covers every change in the log, so each outcome rests on committed entries.
 */
public final class Administrator {

  private static final int MAX_QUEUED_CHANGES = 256;

  /** Covers the error of a ticket's time, besides that of the transit from its gateway. */
  static final long TICKET_ERROR_MILLIS = 100;

  private static final String AMBIGUOUS_ORDER_REASON =
      "a conflicting change has run, and may have been submitted after this request, which had no"
          + " effect; check the status, and repeat the request if it is still needed";

  private record DeferredAnswer(long dueNanos, Consumer<Outcome> callback, Outcome outcome) {}

  private static final class QueuedChange {
    final Request.Change change;

    /** Null if the request asks for one. */
    final @Nullable Ticket ticket;

    final Request.@Nullable CallerWait callerWait;
    final Consumer<Outcome> callback;
    final long arrivalNanos;
    @Nullable String refusalReason;

    /** For a request for a ticket, the first round of probes after its arrival. */
    long probeRound;

    /** For a change of the policy, the round that its entries wait for. */
    SettingsRounds.@Nullable Round settingsRound;

    /** Whether the last attempt to decide the change ended because that round was unfinished. */
    boolean awaitsRound;

    QueuedChange(
        Request.Change change,
        @Nullable Ticket ticket,
        Request.@Nullable CallerWait callerWait,
        Consumer<Outcome> callback,
        long arrivalNanos) {
      this.change = change;
      this.ticket = ticket;
      this.callerWait = callerWait;
      this.callback = callback;
      this.arrivalNanos = arrivalNanos;
    }
  }

  private final ReplicaContext context;
  private final ReplicatedLog log;
  private final Applier applier;
  private final LeaderRole leaderRole;
  private final Tuner tuner;
  private final SettingsRounds settingsRounds;
  private final ChangeExecutor executor;
  private final ArrayDeque<QueuedChange> queue = new ArrayDeque<>();
  private final ArrayDeque<DeferredAnswer> deferredAnswers = new ArrayDeque<>();
  private final ReplicaContext.Stopwatch sinceFileComparison;
  private final ReplicaContext.Stopwatch sinceProbe;
  private long lastProbeRound = TermConfirmer.NO_ROUND;
  private LogPosition lastChangePosition = LogPosition.ORIGIN;

  public Administrator(
      ReplicaContext context,
      ReplicatedLog log,
      Applier applier,
      LeaderRole leaderRole,
      Tuner tuner,
      SettingsRounds settingsRounds) {
    this.context = context;
    this.log = log;
    this.applier = applier;
    this.leaderRole = leaderRole;
    this.tuner = tuner;
    this.settingsRounds = settingsRounds;
    sinceFileComparison = context.createStopwatch();
    sinceProbe = context.createStopwatch();
    executor = new ChangeExecutor(context, applier, leaderRole, tuner, settingsRounds);
  }

  /**
   * Executes {@code request} if this replica leads. The callback may never be called: the gateway
   * then repeats the request at the next leader, which is how a move completes.
   */
  public void executeRequest(Request.Administration request, Consumer<Outcome> callback) {
    if (!leaderRole.isLeading()) {
      return;
    }
    switch (request) {
      case Request.PrepareChange(Request.Change change) ->
          queueChange(new QueuedChange(change, null, null, callback, context.getNowNanos()));
      case Request.ExecuteChange(Request.Change change, Ticket ticket, var wait) ->
          queueChange(new QueuedChange(change, ticket, wait, callback, context.getNowNanos()));
      case Request.Change _ -> callback.accept(new Outcome.Refused("the change has no ticket"));
      case Request.ExplainPlan _ ->
          callback.accept(new Outcome.Completed(log.getCommitIndex(), tuner.explainPlan()));
    }
  }

  /** Answers the changes that have been applied, and executes the next. */
  public void advanceChanges() {
    while (!deferredAnswers.isEmpty()
        && context.getNowNanos() - deferredAnswers.getFirst().dueNanos() >= 0) {
      DeferredAnswer answer = deferredAnswers.removeFirst();
      answer.callback().accept(answer.outcome());
    }
    if (leaderRole.isLeading()
        && isHistoryCurrent()
        && sinceFileComparison.restartIfElapsed(Timeouts.HEARTBEAT_INTERVAL_NANOS)
        && (executor.recordFileEdits() || executor.recordUnloggedSale())) {
      lastChangePosition = log.getLastPosition();
    }
    while (!queue.isEmpty() && leaderRole.isLeading() && isHistoryCurrent()) {
      QueuedChange next = findNextChange();
      if (next == null) {
        break;
      }
      next.awaitsRound = false;
      Ticket ticket = next.ticket;
      Outcome outcome = ticket == null ? issueTicket(next) : findOutcome(next, ticket);
      if (outcome != null) {
        queue.removeFirstOccurrence(next);
        answerChange(next, outcome);
      } else if (ticket == null) {
        if (sinceProbe.hasElapsed(Timeouts.HEARTBEAT_INTERVAL_NANOS)) {
          sendProbe();
        }
        break;
      } else if (isSuperseded(next.change, ticket)) {
        // The outcome depends on the present time, so the entry records it for all copies.
        executor.appendRefusal(computeLatestTicket(next, ticket));
        lastChangePosition = log.getLastPosition();
      } else if (executor.isDelayed(next.change)) {
        break;
      } else if (hasUnfinishedRound(next)) {
        next.awaitsRound = true;
      } else {
        next.refusalReason =
            executor.executeChange(next.change, addUncertainty(next, ticket), next.settingsRound);
        lastChangePosition = log.getLastPosition();
      }
    }
    if (!queue.isEmpty() && !leaderRole.isLeading()) {
      queue.clear();
    }
  }

  /**
   * Returns the first change that awaits no settings round, or null. Changes that affect the
   * leadership keep their order, as each can decide whether the next is valid.
   */
  private @Nullable QueuedChange findNextChange() {
    boolean leadershipChangeWaits = false;
    for (QueuedChange queued : queue) {
      boolean affectsLeadership = ChangeExecutor.affectsLeadership(queued.change);
      if (queued.awaitsRound && hasUnfinishedRound(queued)) {
        leadershipChangeWaits |= affectsLeadership;
      } else if (!affectsLeadership || !leadershipChangeWaits) {
        return queued;
      }
    }
    return null;
  }

  private boolean hasUnfinishedRound(QueuedChange queued) {
    if (queued.settingsRound == null || queued.ticket == null) {
      return false;
    }
    long ageMillis = executor.computeAgeMillis(queued.ticket);
    return !settingsRounds.isFinished(queued.settingsRound, ageMillis);
  }

  /**
   * Acknowledges a change only once its ticket is older than the error of any ticket's time. A
   * change that is submitted after the acknowledgement thus has a later ticket.
   */
  private void answerChange(QueuedChange queued, Outcome outcome) {
    long waitMillis = 0;
    if (queued.ticket != null
        && outcome instanceof Outcome.Completed
        && context.isProtocolEnabled(3)) {
      // A gateway may measure a longer round trip than this leader has yet.
      long errorMillis = TICKET_ERROR_MILLIS + Ticket.MAX_TRANSIT_MILLIS;
      errorMillis += applier.getState().getChangeHistory().findUncertaintyMillis(queued.ticket);
      waitMillis = errorMillis - executor.computeAgeMillis(queued.ticket);
    }
    if (waitMillis > 0) {
      deferredAnswers.addLast(
          new DeferredAnswer(
              context.getNowNanos() + waitMillis * Timeouts.MILLISECOND, queued.callback, outcome));
    } else {
      queued.callback.accept(outcome);
    }
  }

  private void queueChange(QueuedChange change) {
    if (queue.size() + deferredAnswers.size() >= MAX_QUEUED_CHANGES) {
      change.callback.accept(new Outcome.Unknown(Outcome.Reason.OVERLOADED));
    } else {
      if (change.ticket == null) {
        sendProbe();
        change.probeRound = lastProbeRound;
      } else if (change.change instanceof Request.ChangePolicy && context.isProtocolEnabled(3)) {
        change.settingsRound = settingsRounds.startRound();
      }
      queue.addLast(change);
      advanceChanges();
    }
  }

  private void sendProbe() {
    sinceProbe.restart();
    getTermConfirmer().sendProbe(++lastProbeRound);
  }

  private TermConfirmer getTermConfirmer() {
    return Objects.requireNonNull(leaderRole.getReplicator()).getTermConfirmer();
  }

  private boolean isHistoryCurrent() {
    long appliedIndex = applier.getAppliedIndex();
    return appliedIndex >= Objects.requireNonNull(leaderRole.getReplicator()).getTakeoverIndex()
        && (appliedIndex >= lastChangePosition.index() || !log.contains(lastChangePosition));
  }

  /**
   * Dates the ticket at the request's arrival, as the gateway subtracts only the transit. Returns
   * null until the term is confirmed: a deposed leader's ticket would precede the changes that its
   * successor has already acknowledged.
   */
  private @Nullable Outcome issueTicket(QueuedChange queued) {
    String refusalReason = executor.findRefusalReason(queued.change);
    if (refusalReason == null && !getTermConfirmer().isConfirmed(queued.probeRound)) {
      return null;
    }
    long queuedMillis = (context.getNowNanos() - queued.arrivalNanos) / Timeouts.MILLISECOND;
    return refusalReason != null
        ? new Outcome.Refused(refusalReason)
        : new Outcome.TicketIssued(
            new Ticket(
                log.getLastPosition().term(),
                context.isProtocolEnabled(3)
                    ? tuner.getHosts().issueTicketTime() - queuedMillis
                    : log.getLogTimeMillis(),
                context.getRandom().nextLong()),
            Outcome.TicketIssued.NO_AGE,
            queued.arrivalNanos);
  }

  /** Returns the outcome that the applied log determines, or null if the change has yet to run. */
  private @Nullable Outcome findOutcome(QueuedChange queued, Ticket ticket) {
    ChangeHistory history = applier.getState().getChangeHistory();
    LogEntry entry = history.findEntry(ticket, _ -> true);
    if (entry != null && hasFailed(entry, history)) {
      if (history.findEntry(ticket, Payload.PolicyChange.class::isInstance) != null) {
        // An election kept some of its entries, and the others have since become invalid.
        return new Outcome.Unknown(Outcome.Reason.SUPERSEDED);
      }
      return createFailureOutcome(queued, ticket, entry, history);
    }
    if (entry != null && hasAllEntries(queued.change, ticket)) {
      return new Outcome.Completed(
          entry.getIndex(), executor.findWarning(queued.change).getBytes(StandardCharsets.UTF_8));
    }
    return isSuperseded(queued.change, ticket)
            && (entry != null || !isOrderAmbiguous(queued, ticket))
        ? new Outcome.Unknown(Outcome.Reason.SUPERSEDED)
        : null;
  }

  /** Returns the outcome of a change that had no effect, according to its {@code entry}. */
  private Outcome createFailureOutcome(
      QueuedChange queued, Ticket ticket, LogEntry entry, ChangeHistory history) {
    boolean hasConflict = context.isProtocolEnabled(3) && isSuperseded(queued.change, ticket);
    if (hasConflict
        && history.wasSupersededWhenAppended(
            entry.getIndex(), payload -> executor.isConflict(queued.change, payload))) {
      return new Outcome.Unknown(Outcome.Reason.SUPERSEDED);
    }
    String reason =
        queued.refusalReason != null
            ? queued.refusalReason
            : executor.findRefusalReason(queued.change);
    return new Outcome.Refused(
        Objects.requireNonNullElse(
            reason,
            hasConflict
                ? AMBIGUOUS_ORDER_REASON
                : "the cluster changed during the request, which had no effect; repeat it"));
  }

  /**
   * Returns whether all conflicting changes have a later term but no later time, or are later only
   * by the subtracted part of the caller's wait. The result is independent of the present time.
   */
  private boolean isOrderAmbiguous(QueuedChange queued, Ticket ticket) {
    long errorMillis = queued.callerWait == null ? 0 : queued.callerWait.subtractedMillis();
    return context.isProtocolEnabled(3)
        && !applier
            .getState()
            .getChangeHistory()
            .isSupersededByTime(
                ticket, errorMillis, payload -> executor.isConflict(queued.change, payload));
  }

  /**
   * Returns {@code ticket} with the latest time at which {@code queued} can have been submitted.
   */
  private Ticket computeLatestTicket(QueuedChange queued, Ticket ticket) {
    long ageMillis = executor.computeAgeMillis(ticket);
    long errorMillis =
        queued.callerWait == null ? 0 : queued.callerWait.computeMaxErrorMillis(ageMillis);
    // A ticket without an age predates a backward step of the time, so only its term counts.
    return new Ticket(
        ticket.term(),
        ageMillis > 0 ? ticket.logTimeMillis() + errorMillis : 0,
        ticket.randomBits());
  }

  /**
   * Returns {@code ticket} with the time by which a delayed reply may have dated it too early, so
   * that a conflicting change from that interval is refused. A tolerated error is omitted.
   */
  private Ticket addUncertainty(QueuedChange queued, Ticket ticket) {
    if (queued.callerWait == null || !executor.isProtocol3InLog()) {
      return ticket;
    }
    long ageAtArrivalMillis =
        executor.computeAgeMillis(ticket)
            - (context.getNowNanos() - queued.arrivalNanos) / Timeouts.MILLISECOND;
    long uncertaintyMillis = queued.callerWait.computeMaxErrorMillis(ageAtArrivalMillis);
    return uncertaintyMillis > TICKET_ERROR_MILLIS
        ? ticket.withUncertainty(uncertaintyMillis)
        : ticket;
  }

  private boolean isSuperseded(Request.Change change, Ticket ticket) {
    return applier
        .getState()
        .getChangeHistory()
        .isSuperseded(
            ticket, context.isProtocolEnabled(3), payload -> executor.isConflict(change, payload));
  }

  /** This leader's first entry is applied, so an earlier handoff can no longer complete. */
  private static boolean hasFailed(LogEntry entry, ChangeHistory history) {
    return entry.decodePayload() instanceof Payload.OperatorAction action
        && switch (action.kind()) {
          case REFUSE_REQUEST -> true;
          case MOVE_LEADER -> !history.isFollowedByTakeover(entry.getIndex());
          case KEEP_LEADER, ANNOUNCE_SALE, CANCEL_ANNOUNCEMENTS -> false;
        };
  }

  private boolean hasAllEntries(Request.Change change, Ticket ticket) {
    return !(change instanceof Request.ChangePolicy policy)
        || policy.values().keySet().stream()
            .allMatch(setting -> executor.hasChangedSetting(ticket, setting));
  }
}
