package io.sunlog.core.consensus.lease;

import io.sunlog.core.execution.Applier;
import io.sunlog.core.execution.machine.SelectedQueries;
import io.sunlog.core.model.log.CommandBatch;
import io.sunlog.core.model.log.Grant;
import io.sunlog.core.model.log.LogPosition;
import io.sunlog.core.model.message.Proposal;
import io.sunlog.core.model.quorum.Membership;
import io.sunlog.core.model.request.QueryBatch;
import io.sunlog.core.model.support.Timeouts;
import io.sunlog.core.state.LocalState;
import io.sunlog.core.state.context.LoadMeter;
import io.sunlog.core.state.context.ReplicaContext;
import io.sunlog.statemachine.StateMachine;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Holds this replica's grants.
 *
 * <p>The leader appends a command on a scope of an active grant only after it was registered here
 * as an intent. The applied state and the intents therefore cover every write that could have
 * committed.
 */
public final class LeaseHolder {
  private final ReplicaContext context;
  private final LocalState local;
  private final Applier applier;
  private final Leases leases;
  private final GrantWitness witness;
  private final PendingIntents intents;
  private final ReplicaContext.Stopwatch sinceScan;
  private int observedLeader = Membership.NO_REPLICA;

  public LeaseHolder(
      ReplicaContext context,
      LocalState local,
      Applier applier,
      Leases leases,
      GrantWitness witness,
      LoadMeter loadMeter) {
    this.context = context;
    this.local = local;
    this.applier = applier;
    this.leases = leases;
    this.witness = witness;
    intents = new PendingIntents(context, applier, loadMeter::recordRegionalReads);
    sinceScan = context.createStopwatch();
  }

  public GrantWitness getWitness() {
    return witness;
  }

  /** Returns whether {@code grant} names this start of this replica. */
  public boolean isOwnGrant(Grant grant) {
    return grant.getHolder() == context.getSelf()
        && witness.canReachWitness(grant, context.getSelf());
  }

  /**
   * Returns whether the start that holds {@code grant} is this replica or a connected peer. A
   * witness that has released the grant no longer uses that peer, which may have just failed.
   */
  public boolean canReachHolder(Grant grant) {
    return isOwnGrant(grant)
        || (witness.canReachWitness(grant, grant.getHolder()) && !witness.hasReleased(grant));
  }

  /** Registers {@code batch} under this replica's {@code grant}. Returns null if it is full. */
  public @Nullable Proposal registerIntent(Grant grant, CommandBatch batch) {
    return intents.getSizeBytes() >= context.getLimits().maxBacklogBytes()
        ? null
        : intents.registerIntent(grant.getPosition(), batch);
  }

  /** Notes the arrival of {@code queries}, and selects those of this replica's grants. */
  public HeldReads admitReads(SelectedQueries queries, boolean leased) {
    QueryBatch batch = queries.batch();
    @Nullable Grant[] grantsBySlot = new Grant[batch.getScopeCount()];
    for (int slot = 0; slot < grantsBySlot.length; slot++) {
      Grant grant = queries.containsSlot(slot) ? findGrant(batch.getScope(slot)) : null;
      grantsBySlot[slot] = grant != null && isOwnGrant(grant) ? grant : null;
    }
    return new HeldReads(batch, grantsBySlot, leased, intents.getLastId());
  }

  /** Returns the open grant that has {@code scope}, or null. */
  public @Nullable Grant findGrant(long scope) {
    return scope == StateMachine.GLOBAL_SCOPE
        ? null
        : local.log().getGrants().findByScope(local.terms().getTerm(), scope);
  }

  /**
   * Answers those of {@code reads} whose grants this replica can confirm too, and leaves the others
   * to another strategy. The other replicas have confirmed the grants since the reads arrived.
   */
  public void offerReads(HeldReads reads) {
    reads.retainGrants(
        grant ->
            witness.confirmsGrant(grant.getPosition())
                && hasAppliedActivation(grant.getPosition())
                && (!reads.isLeased() || leases.confirmsGrant(grant.getPosition())));
    SelectedQueries queries = reads.selectQueries();
    if (queries != null) {
      intents.offerReads(queries, reads.lastIntentId);
    }
  }

  /** Passes to {@code output} the intents to send again. A new leader gets them before new ones. */
  public void resendIntents(Consumer<Proposal> output) {
    boolean leaderChanged = observedLeader != local.terms().getLeader();
    if (sinceScan.restartIfElapsed(Timeouts.HEARTBEAT_INTERVAL_NANOS) || leaderChanged) {
      observedLeader = local.terms().getLeader();
      intents.resendIntents(witness::findOpenGrant, leaderChanged, output);
    }
  }

  /** Drops the applied intents, and answers the reads that waited for them. */
  public void flush() {
    intents.dropAppliedIntents();
  }

  private boolean hasAppliedActivation(LogPosition grant) {
    Grant applied = applier.getState().getGrants().findByPosition(grant);
    return applied != null && applied.isActive();
  }
}
