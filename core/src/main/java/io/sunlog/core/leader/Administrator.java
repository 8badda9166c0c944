package io.sunlog.core.leader;

import io.sunlog.core.apply.Applier;
import io.sunlog.core.host.ReplicaContext;
import io.sunlog.core.host.Timeouts;
import io.sunlog.core.log.LogPosition;
import io.sunlog.core.log.Payload;
import io.sunlog.core.log.ReplicatedLog;
import io.sunlog.core.request.Outcome;
import io.sunlog.core.request.Request;
import io.sunlog.core.support.ReplicaSets;
import io.sunlog.core.tuning.Controller;
import io.sunlog.core.tuning.Tuner;
import io.sunlog.core.tuning.TuningPolicy;
import java.util.ArrayDeque;
import java.util.function.Consumer;

/** Executes operators' requests on the leader. */
public final class Administrator {
  private static final byte[] NO_DETAIL = {};
  private static final int MAX_PENDING_CHANGES = 64;

  private record PendingChange(LogPosition position, Consumer<Outcome> callback) {}

  private final ReplicaContext context;
  private final ReplicatedLog log;
  private final Applier applier;
  private final LeaderRole leaderRole;
  private final Tuner tuner;
  private final ArrayDeque<PendingChange> pendingChanges = new ArrayDeque<>();

  public Administrator(
      ReplicaContext context,
      ReplicatedLog log,
      Applier applier,
      LeaderRole leaderRole,
      Tuner tuner) {
    this.context = context;
    this.log = log;
    this.applier = applier;
    this.leaderRole = leaderRole;
    this.tuner = tuner;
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
      case Request.MoveLeader(int target) -> moveLeader(target, callback);
      case Request.ChangePolicy change -> changePolicy(change, callback);
      case Request.AnnounceSale sale -> callback.accept(announceSale(sale));
      case Request.CancelAnnouncements(int replica) ->
          callback.accept(cancelAnnouncements(replica));
      case Request.ExplainPlan _ ->
          callback.accept(new Outcome.Completed(log.getCommitIndex(), tuner.explainPlan()));
    }
  }

  /** Answers the policy changes that have been applied. */
  public void completeAppliedChanges() {
    while (!pendingChanges.isEmpty()
        && pendingChanges.getFirst().position().index() <= applier.getAppliedIndex()) {
      PendingChange change = pendingChanges.removeFirst();
      if (log.contains(change.position())) {
        change.callback().accept(new Outcome.Completed(change.position().index(), NO_DETAIL));
      }
    }
  }

  private void moveLeader(int target, Consumer<Outcome> callback) {
    int pinnedLeaders = applier.getPolicy().pinnedLeaders();
    if (target == context.getSelf()) {
      callback.accept(new Outcome.Completed(log.getLastIndex(), NO_DETAIL));
    } else if (!isReplica(target)) {
      callback.accept(refuseReplica(target));
    } else {
      String refusalReason =
          pinnedLeaders != TuningPolicy.UNPINNED && !ReplicaSets.contains(pinnedLeaders, target)
              ? "is not among the pinned leaders; unpin the leader first"
              : leaderRole.moveLeader(target);
      if (refusalReason != null) {
        callback.accept(new Outcome.Refused(context.getReplicaId(target) + " " + refusalReason));
      }
    }
  }

  private Outcome announceSale(Request.AnnounceSale sale) {
    if (!isReplica(sale.replica())) {
      return refuseReplica(sale.replica());
    }
    if (!sale.hasValidDelay()) {
      return new Outcome.Refused(
          "delayMillis must be from 0 to "
              + Request.AnnounceSale.MAX_DELAY_MILLIS
              + ", not "
              + sale.delayMillis());
    }
    String region = context.getMembership().getRegion(sale.replica());
    return tuner.announceSale(region, sale.delayMillis() * Timeouts.MILLISECOND)
        ? new Outcome.Completed(log.getCommitIndex(), NO_DETAIL)
        : new Outcome.Refused(
            "at most " + Controller.MAX_ANNOUNCEMENT_COUNT + " sales can be announced at a time");
  }

  private Outcome cancelAnnouncements(int replica) {
    if (!isReplica(replica)) {
      return refuseReplica(replica);
    }
    tuner.cancelAnnouncements(context.getMembership().getRegion(replica));
    return new Outcome.Completed(log.getCommitIndex(), NO_DETAIL);
  }

  private boolean isReplica(int index) {
    return index >= 0 && index < context.getReplicaCount();
  }

  private static Outcome refuseReplica(int index) {
    return new Outcome.Refused("there is no replica with index " + index);
  }

  private void changePolicy(Request.ChangePolicy change, Consumer<Outcome> callback) {
    TuningPolicy configured = context.getConfiguredPolicy();
    try {
      configured.withValue(change.setting(), change.value()).validateFor(context.getMembership());
    } catch (IllegalArgumentException e) {
      callback.accept(new Outcome.Refused(String.valueOf(e.getMessage())));
      return;
    }
    if (pendingChanges.size() >= MAX_PENDING_CHANGES) {
      callback.accept(new Outcome.Unknown(Outcome.Reason.OVERLOADED));
      return;
    }
    Payload entry =
        new Payload.PolicyChange(
            change.setting(), change.value(), configured.getValue(change.setting()), null);
    pendingChanges.addLast(new PendingChange(leaderRole.appendEntry(entry), callback));
  }
}
