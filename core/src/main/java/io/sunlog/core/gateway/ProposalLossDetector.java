package io.sunlog.core.gateway;

import io.sunlog.core.model.message.Message;
import io.sunlog.core.model.quorum.Membership;
import io.sunlog.core.model.support.Timeouts;
import io.sunlog.core.state.LocalState;
import io.sunlog.core.state.context.ProtocolEvent;
import io.sunlog.core.state.context.ReplicaContext;

/**
 * Detects a link to the leader that carries heartbeats but loses proposals, as one with too small
 * an MTU does. See journal/hang-368-gateway-keeps-a-broken-route.md.
 */
final class ProposalLossDetector {
  /** Leaves a proxy the other half of the request timeout. */
  private static final long LOSS_TIMEOUT_NANOS = Timeouts.REQUEST_TIMEOUT_NANOS / 2;

  /** Only a large write can test the link, and it is then delayed again. */
  private static final long RETEST_INTERVAL_NANOS = 60_000 * Timeouts.MILLISECOND;

  private final ReplicaContext context;
  private final LocalState local;
  private final ReplicaContext.Stopwatch sinceDirectRoute;
  private final ReplicaContext.Stopwatch sinceLoss;
  private int observedLeader = Membership.NO_REPLICA;
  private int lossyLeader = Membership.NO_REPLICA;

  ProposalLossDetector(ReplicaContext context, LocalState local) {
    this.context = context;
    this.local = local;
    sinceDirectRoute = context.startStopwatch();
    sinceLoss = context.createStopwatch();
  }

  /** {@code direct} is whether this replica is in sync with the leader, and has no proxy. */
  void advanceTime(boolean direct) {
    if (!direct || observedLeader != local.terms().getLeader()) {
      observedLeader = local.terms().getLeader();
      sinceDirectRoute.restart();
    }
  }

  /** Returns whether the link to the present leader has recently lost a proposal. */
  boolean isLinkLossy() {
    return lossyLeader == local.terms().getLeader() && !sinceLoss.hasElapsed(RETEST_INTERVAL_NANOS);
  }

  /** Takes the age of a batch that is due to be proposed again. */
  void recordUnansweredProposal(long ageNanos, long appliedIndex) {
    if (ageNanos >= LOSS_TIMEOUT_NANOS
        && sinceDirectRoute.hasElapsed(LOSS_TIMEOUT_NANOS)
        && observedLeader != Membership.NO_REPLICA
        && local
            .peers()
            .isConnected(observedLeader, heartbeat -> isIdle(heartbeat, appliedIndex))) {
      if (!isLinkLossy()) {
        context.reportEvent(
            ProtocolEvent.ROUTE_CHANGED,
            "writes do not reach "
                + context.getReplicaId(observedLeader)
                + ", although heartbeats do");
      }
      lossyLeader = observedLeader;
      sinceLoss.restart();
    }
  }

  /**
   * A leader with a queue has entries that it has yet to apply, and that its feed therefore lacks.
   * So neither an overload nor a slow command counts as a loss.
   */
  private static boolean isIdle(Message.Heartbeat leader, long appliedIndex) {
    return leader.lastPosition().index() == appliedIndex
        && leader.feed().lastIndex() == appliedIndex;
  }
}
