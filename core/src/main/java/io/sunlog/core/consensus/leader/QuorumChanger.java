package io.sunlog.core.consensus.leader;

import static io.sunlog.core.model.support.Invariants.checkInvariant;

import io.sunlog.core.consensus.replication.Replicator;
import io.sunlog.core.execution.Applier;
import io.sunlog.core.model.log.LogEntry;
import io.sunlog.core.model.log.OperatorCommand;
import io.sunlog.core.model.log.Payload;
import io.sunlog.core.model.quorum.Membership;
import io.sunlog.core.model.quorum.QuorumConfiguration;
import io.sunlog.core.state.context.ProtocolEvent;
import io.sunlog.core.state.context.ReplicaContext;
import io.sunlog.core.state.durable.LogView;
import io.sunlog.core.tuning.TuningPolicy.Setting;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Moves a leader's quorum sizes toward a target, one safe configuration entry at a time. */
public final class QuorumChanger {
  private final ReplicaContext context;
  private final LogView log;
  private final Replicator replicator;
  private final Applier applier;
  private @Nullable QuorumConfiguration target;

  /** The index of the last entry that asks for a minimum. */
  private long requestIndex;

  /** The highest minimum that an entry asks for, among those that may be unapplied. */
  private int requestedMinimum;

  public QuorumChanger(
      ReplicaContext context, LogView log, Replicator replicator, Applier applier) {
    this.context = context;
    this.log = log;
    this.replicator = replicator;
    this.applier = applier;
    long index = applier.getAppliedIndex();
    while (index < log.getLastIndex()) {
      LogEntry entry = log.getEntry(index + 1);
      index = entry.getLastIndex();
      if (!entry.hasCommands()) {
        observeEntry(index, entry.decodePayload());
      }
    }
  }

  /** Observes a protocol entry that has yet to be applied. */
  void observeEntry(long index, Payload payload) {
    Map<Setting, Integer> values =
        switch (payload) {
          case Payload.InitialSettings initial -> initial.values();
          case Payload.OperatorChange(_, _, OperatorCommand.SetPolicy policy, _) -> policy.values();
          default -> Map.of();
        };
    Integer minimum = values.get(Setting.MIN_REPLICATION_QUORUM);
    if (minimum != null) {
      requestedMinimum = Math.max(minimum, getUnappliedMinimum());
      requestIndex = index;
    }
  }

  /**
   * Aims for {@code replicationQuorum}, within the legal range. It does not raise {@code w} beyond
   * {@code caughtUpCount} replicas, since lowering it again would take a commit at that size. The
   * policy's minimum is the exception: no commit may do without it.
   */
  public void setTarget(int replicationQuorum, int caughtUpCount) {
    Membership membership = context.getMembership();
    int size =
        Math.clamp(
            replicationQuorum,
            membership.getMinReplicationQuorum(),
            membership.getMaxReplicationQuorum());
    int presentSize = log.getQuorums().replicationQuorum();
    target =
        membership.getStableConfiguration(
            size > caughtUpCount ? Math.min(size, presentSize) : size);
  }

  /**
   * Returns whether {@code w} has reached {@code min_replication_quorum}, also that of an unapplied
   * entry, which another replica may have acknowledged.
   */
  boolean isMinimumInForce() {
    return log.getQuorums().replicationQuorum()
        >= Math.max(getMinimumSize(), getUnappliedMinimum());
  }

  private int getUnappliedMinimum() {
    return applier.getAppliedIndex() < requestIndex ? requestedMinimum : 0;
  }

  private int getMinimumSize() {
    return applier.getPolicy().getLowestReplicationQuorum(context.getMembership());
  }

  /** Appends the next step once the last one, and an entry of this leader, are committed. */
  public void appendNextStep() {
    QuorumConfiguration present = log.getQuorums();
    if (Objects.requireNonNullElse(target, present).replicationQuorum() < getMinimumSize()) {
      target = context.getMembership().getStableConfiguration(getMinimumSize());
    }
    if (target == null
        || target.equals(present)
        || !replicator.isEstablished()
        || !log.isConfigurationCommitted()) {
      return;
    }
    QuorumConfiguration next = present.getNextStep(target, context.getReplicaCount());
    checkInvariant(
        present.crossIntersects(next, context.getReplicaCount()),
        "consecutive configurations do not intersect");
    long index = replicator.appendEntry(new Payload.Configuration(next));
    context.reportEvent(
        ProtocolEvent.QUORUM_CHANGE_APPENDED,
        "w=" + next.replicationQuorum() + " r=" + next.readQuorum() + " at index " + index);
  }
}
