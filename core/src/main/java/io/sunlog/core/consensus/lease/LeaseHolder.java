package io.sunlog.core.consensus.lease;

import io.sunlog.core.execution.Applier;
import io.sunlog.core.execution.machine.SelectedQueries;
import io.sunlog.core.model.log.CommandBatch;
import io.sunlog.core.model.log.Grant;
import io.sunlog.core.model.log.LogPosition;
import io.sunlog.core.model.message.Proposal;
import io.sunlog.core.model.quorum.Membership;
import io.sunlog.core.model.support.Timeouts;
import io.sunlog.core.state.LocalState;
import io.sunlog.core.state.context.LoadMeter;
import io.sunlog.core.state.context.ReplicaContext;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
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
  /**
   * Queries that have arrived under {@code grant}.
   *
   * @param leased whether a lease replaces the confirmations of the other witnesses
   * @param lastIntentNumber the last one at their arrival. Later intents are concurrent with them
   */
  public record Reads(
      SelectedQueries queries, LogPosition grant, boolean leased, long lastIntentNumber) {}

  private final ReplicaContext context;
  private final LocalState local;
  private final Applier applier;
  private final Leases leases;
  private final GrantWitness witness;
  private final LoadMeter loadMeter;
  private final ReplicaContext.Stopwatch sinceScan;

  /** Entries are made on demand, and removed once the grant has ended permanently. */
  private final Map<LogPosition, HeldGrant> heldGrants = new LinkedHashMap<>();

  private int observedLeader = Membership.NO_REPLICA;
  private long intentBytes;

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
    this.loadMeter = loadMeter;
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
    if (intentBytes >= context.getLimits().maxBacklogBytes()) {
      return null;
    }
    intentBytes += Proposal.getSizeBytes(batch);
    return Objects.requireNonNull(findHeldGrant(grant.getPosition())).registerIntent(batch);
  }

  /** Notes the arrival of {@code queries}. Returns null unless this replica holds {@code grant}. */
  public @Nullable Reads admitReads(SelectedQueries queries, LogPosition grant, boolean leased) {
    HeldGrant held = findHeldGrant(grant);
    return held == null ? null : new Reads(queries, grant, leased, held.getLastNumber());
  }

  /**
   * Answers {@code reads} if this replica can confirm their grant too, and otherwise leaves them to
   * another strategy. The other replicas have confirmed it since the reads arrived.
   */
  public void offerReads(Reads reads) {
    HeldGrant held = findHeldGrant(reads.grant());
    if (held != null
        && witness.confirmsGrant(reads.grant())
        && hasAppliedActivation(reads.grant())
        && (!reads.leased() || leases.confirmsGrant(reads.grant()))) {
      held.offerReads(reads.queries(), reads.lastIntentNumber());
    }
  }

  /** Passes to {@code output} the intents to send again. A new leader gets them before new ones. */
  public void resendIntents(Consumer<Proposal> output) {
    boolean leaderChanged = observedLeader != local.terms().getLeader();
    if (!sinceScan.restartIfElapsed(Timeouts.HEARTBEAT_INTERVAL_NANOS) && !leaderChanged) {
      return;
    }
    observedLeader = local.terms().getLeader();
    heldGrants.keySet().removeIf(position -> findOwnGrant(position) == null);
    for (HeldGrant held : heldGrants.values()) {
      held.resendIntents(
          Objects.requireNonNull(findOwnGrant(held.getPosition())), leaderChanged, output);
    }
    updateIntentBytes();
  }

  /** Drops the applied intents, and answers the reads that waited for them. */
  public void flush() {
    heldGrants.values().forEach(HeldGrant::dropAppliedIntents);
    updateIntentBytes();
  }

  private boolean hasAppliedActivation(LogPosition grant) {
    Grant applied = applier.getState().getGrants().findByPosition(grant);
    return applied != null && applied.isActive();
  }

  private void updateIntentBytes() {
    intentBytes = 0;
    for (HeldGrant held : heldGrants.values()) {
      intentBytes += held.getSizeBytes();
    }
  }

  private @Nullable HeldGrant findHeldGrant(LogPosition position) {
    return findOwnGrant(position) == null
        ? null
        : heldGrants.computeIfAbsent(
            position,
            _ -> new HeldGrant(context, applier, position, loadMeter::recordRegionalReads));
  }

  private @Nullable Grant findOwnGrant(LogPosition position) {
    Grant grant = witness.findOpenGrant(position);
    return grant != null && isOwnGrant(grant) ? grant : null;
  }
}
