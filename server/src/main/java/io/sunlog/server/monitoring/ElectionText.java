package io.sunlog.server.monitoring;

import io.sunlog.core.model.message.LeaderLoss;
import io.sunlog.core.model.quorum.Membership;

/** The wording of an election's cause, for the status and the dashboard. */
final class ElectionText {
  private ElectionText() {}

  /** Returns a clause that states the cause of {@code loss}. */
  static String describeCause(Membership membership, LeaderLoss loss) {
    String leader =
        loss.leader() == Membership.NO_REPLICA ? "the leader" : membership.getId(loss.leader());
    return switch (loss.cause()) {
      case STARTUP -> "the cluster started";
      case LEADER_STOPPED -> leader + " stopped (its connections closed)";
      case LEADER_UNREACHABLE -> leader + " became unreachable";
      case LEADER_SLOW -> leader + " responded too slowly";
      case LEADER_DISK_STALLED -> "the disk of " + leader + " stalled";
      case LEADER_STEPPED_DOWN -> leader + " stepped down";
      case HANDOFF_FAILED -> "the target of a handoff from " + leader + " did not take over";
      case RECOVERY -> "an operator confirmed a recovery";
    };
  }
}
