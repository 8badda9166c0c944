package io.sunlog.core.state.context;

import static io.sunlog.core.model.support.Invariants.checkInvariant;

import io.sunlog.core.model.quorum.Membership;
import io.sunlog.core.model.support.Limits;
import io.sunlog.core.tuning.TuningPolicy;
import java.util.Objects;

/**
 * What one start of a replica is given.
 *
 * @param self this replica's index in {@code membership}
 * @param bootId random for each start, and never 0
 * @param policy the policy of the configuration file
 * @param strictRestart whether a start waits for every holder that a rollback can need. That ends
 *     the loss in journal/rollback-witnesses.md. It is off by default, because {@code N - f}
 *     replicas then elect no leader after a restart of one of them. Turn it on if volumes can be
 *     rolled back, and an outage is better than a lost write
 * @param softwareVersion for monitoring only
 */
public record ReplicaOptions(
    Membership membership,
    int self,
    long bootId,
    TuningPolicy policy,
    Limits limits,
    boolean strictRestart,
    String softwareVersion) {
  /** Creates the options of a replica whose messages do not depend on how it was built. */
  public ReplicaOptions(
      Membership membership, int self, long bootId, TuningPolicy policy, Limits limits) {
    this(membership, self, bootId, policy, limits, false, "");
  }

  public ReplicaOptions {
    Objects.checkIndex(self, membership.getReplicaCount());
    policy.validateFor(membership);
    checkInvariant(bootId != 0, "bootId must not be 0");
  }
}
