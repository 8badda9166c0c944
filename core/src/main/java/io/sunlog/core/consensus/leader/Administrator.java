package io.sunlog.core.consensus.leader;

import io.sunlog.core.admin.Tuner;
import io.sunlog.core.consensus.replication.Replicator;
import io.sunlog.core.consensus.replication.TermConfirmer;
import io.sunlog.core.execution.Applier;
import io.sunlog.core.execution.machine.OperatorState;
import io.sunlog.core.execution.machine.SaleSchedule;
import io.sunlog.core.model.log.OperatorCommand;
import io.sunlog.core.model.log.Payload;
import io.sunlog.core.model.request.Outcome;
import io.sunlog.core.model.support.Timeouts;
import io.sunlog.core.state.context.ReplicaContext;
import io.sunlog.core.state.durable.LogView;
import io.sunlog.core.tuning.TuningPolicy;
import java.util.ArrayDeque;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;

/**
 * The leader's part in operators' requests: it seeds the cluster-wide settings, appends changes,
 * answers reads of the policy, and pursues a leader move. It drops a request if it stops leading or
 * is at its limit, and the gateway then repeats that.
 */
public final class Administrator {
  /** The log time for which the leader pursues a move whose target cannot take over. */
  private static final long MOVE_TIMEOUT_MILLIS = 10_000;

  private static final int MAX_PENDING_COUNT = 256;

  /** Is answered once {@code probeRound} has confirmed the term, and {@code index} is applied. */
  private record PolicyRead(long probeRound, long index, Consumer<Outcome> callback) {}

  private final ReplicaContext context;
  private final LogView log;
  private final Applier applier;
  private final LeaderRole leaderRole;
  private final Tuner tuner;
  private final ReplicaContext.Stopwatch sinceProbe;
  private final ArrayDeque<PolicyRead> reads = new ArrayDeque<>();
  private final ArrayDeque<Payload.OperatorChange> queuedChanges = new ArrayDeque<>();

  /** The changes that are queued, or appended and not yet applied. */
  private final Set<Payload.OperatorChange> pendingChanges = new HashSet<>();

  private long lastProbeRound = TermConfirmer.NO_ROUND;
  private boolean settingsAppended;

  public Administrator(
      ReplicaContext context, LogView log, Applier applier, LeaderRole leaderRole, Tuner tuner) {
    this.context = context;
    this.log = log;
    this.applier = applier;
    this.leaderRole = leaderRole;
    this.tuner = tuner;
    sinceProbe = context.createStopwatch();
  }

  /** Appends {@code change} at the next flush. Applying it gives its result. */
  public void submitChange(Payload.OperatorChange change) {
    if (leaderRole.isLeading()
        && pendingChanges.size() < MAX_PENDING_COUNT
        && pendingChanges.add(change)) {
      queuedChanges.addLast(change);
    }
  }

  /** Passes the settings that include every acknowledged change to {@code callback}. */
  public void readPolicy(Consumer<Outcome> callback) {
    if (leaderRole.isLeading() && reads.size() < MAX_PENDING_COUNT) {
      sendProbe();
      reads.addLast(new PolicyRead(lastProbeRound, log.getLastIndex(), callback));
    }
  }

  public void explainPlan(Consumer<Outcome> callback) {
    if (leaderRole.isLeading()) {
      callback.accept(new Outcome.Completed(log.getCommitIndex(), tuner.explainPlan()));
    }
  }

  /** Observes that {@code change} is applied, and has changed the state if {@code tookEffect}. */
  public void handleAppliedChange(Payload.OperatorChange change, boolean tookEffect) {
    if (!pendingChanges.remove(change.withObjection(""))
        || !tookEffect
        || !leaderRole.isLeading()) {
      return;
    }
    if (change.command() instanceof OperatorCommand.CancelAnnouncements(int replica)) {
      tuner.cancelAnnouncements(context.getMembership().getRegion(replica));
    } else if (change.command().equals(new OperatorCommand.MoveLeader(context.getSelf()))) {
      tuner.recordManualMove(context.getSelf());
    }
  }

  /** Does the work for which the applied state is current enough. */
  public void flush() {
    if (!leaderRole.isLeading()) {
      reads.clear();
      queuedChanges.clear();
      pendingChanges.clear();
      settingsAppended = false;
      return;
    }
    if (applier.getAppliedIndex() < getReplicator().getTakeoverIndex()) {
      return;
    }
    OperatorState state = applier.getOperatorState();
    if (!state.isSeeded() && !settingsAppended) {
      appendInitialSettings(state);
    }
    while (!queuedChanges.isEmpty()) {
      Payload.OperatorChange change = queuedChanges.removeFirst();
      appendEntry(change.withObjection(findObjection(change.command())));
    }
    if (state.isSeeded()) {
      answerReads(state);
    }
    if (state.getPendingMove() instanceof OperatorState.PendingMove(int target, long startMillis)
        && log.getLogTimeMillis() - startMillis < MOVE_TIMEOUT_MILLIS) {
      leaderRole.moveLeaderIfPossible(target);
    }
  }

  /** The policy in force has the file's values, and the pins that an earlier release logged. */
  private void appendInitialSettings(OperatorState state) {
    Map<TuningPolicy.Setting, Integer> values = new EnumMap<>(TuningPolicy.Setting.class);
    for (TuningPolicy.Setting setting : TuningPolicy.Setting.CLUSTER_WIDE) {
      if (!state.getSettings().containsKey(setting)) {
        values.put(setting, applier.getPolicy().getValue(setting));
      }
    }
    appendEntry(new Payload.InitialSettings(values));
    settingsAppended = true;
  }

  /** Returns what only the leader knows to speak against {@code command}, or an empty string. */
  private String findObjection(OperatorCommand command) {
    if (command instanceof OperatorCommand.MoveLeader(int target) && target != context.getSelf()) {
      String reason = leaderRole.findMoveRefusalReason(target);
      return reason == null ? "" : context.getReplicaId(target) + " " + reason;
    }
    if (command instanceof OperatorCommand.AnnounceSale(int replica, long openingMillis)
        && mayEvictPendingSale(new SaleSchedule.Sale(replica, openingMillis))) {
      return "too many announced sales are pending by the median of the replicas' clocks; check the"
          + " clock of "
          + context.getReplicaId(context.getSelf());
    }
    return command instanceof OperatorCommand.SetPolicy(var values)
            && values.containsKey(TuningPolicy.Setting.PINNED_READ_STRATEGY)
        ? applier.getPolicy().withValues(values).describeReadStrategyConflict()
        : "";
  }

  /** The log applies the limit by this leader's wall clock, which may be fast. */
  private boolean mayEvictPendingSale(SaleSchedule.Sale sale) {
    int unappliedCount = pendingChanges.size() - queuedChanges.size();
    return applier
        .getOperatorState()
        .getSales()
        .mayEvictPendingSale(sale, unappliedCount, context.getMedianWallTimeMillis());
  }

  private void answerReads(OperatorState state) {
    while (!reads.isEmpty()
        && applier.getAppliedIndex() >= reads.getFirst().index()
        && getReplicator().getTermConfirmer().isConfirmed(reads.getFirst().probeRound())) {
      reads
          .removeFirst()
          .callback()
          .accept(new Outcome.PolicyRead(state.getRevision(), state.getSettings()));
    }
    if (!reads.isEmpty() && sinceProbe.hasElapsed(Timeouts.HEARTBEAT_INTERVAL_NANOS)) {
      sendProbe();
    }
  }

  private void appendEntry(Payload payload) {
    leaderRole.appendEntry(payload);
    context.requestFlushBy(context.getNowNanos());
  }

  private void sendProbe() {
    sinceProbe.restart();
    getReplicator().getTermConfirmer().sendProbe(++lastProbeRound);
  }

  private Replicator getReplicator() {
    return Objects.requireNonNull(leaderRole.getReplicator());
  }
}
