package io.sunlog.core.consensus.lease;

import io.sunlog.core.execution.Applier;
import io.sunlog.core.execution.machine.SelectedQueries;
import io.sunlog.core.model.log.CommandBatch;
import io.sunlog.core.model.log.Grant;
import io.sunlog.core.model.log.LogPosition;
import io.sunlog.core.model.message.Message;
import io.sunlog.core.model.message.Proposal;
import io.sunlog.core.model.quorum.Membership;
import io.sunlog.core.model.support.Timeouts;
import io.sunlog.core.state.LocalState;
import io.sunlog.core.state.context.LoadMeter;
import io.sunlog.core.state.context.ReplicaContext;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Holds this replica's regional leases.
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
      LoadMeter loadMeter) {
    this.context = context;
    this.local = local;
    this.applier = applier;
    this.leases = leases;
    this.loadMeter = loadMeter;
    sinceScan = context.createStopwatch();
  }

  /** Returns whether {@code grant} names this start of this replica. */
  public boolean isOwnGrant(Grant grant) {
    return grant.getHolder() == context.getSelf() && grant.getHolderBootId() == context.getBootId();
  }

  /** Returns whether the start that {@code grant} names is this replica or a connected peer. */
  public boolean canReachHolder(Grant grant) {
    int holder = grant.getHolder();
    return holder == context.getSelf()
        ? isOwnGrant(grant)
        : local.peers().isConnected(holder)
            && local.peers().getBootId(holder) == grant.getHolderBootId();
  }

  /** Registers {@code batch} under this replica's {@code grant}. Returns null if it is full. */
  public @Nullable Proposal registerIntent(Grant grant, CommandBatch batch) {
    if (intentBytes >= context.getLimits().maxBacklogBytes()) {
      return null;
    }
    intentBytes += Proposal.getSizeBytes(batch);
    return Objects.requireNonNull(findHeldGrant(grant.getPosition())).registerIntent(batch);
  }

  /**
   * Answers {@code reads} if this replica can confirm {@code grant} too, and otherwise leaves them
   * to another strategy. Another replica has confirmed the grant since they arrived.
   */
  public void offerReads(SelectedQueries reads, LogPosition grant) {
    HeldGrant held = findHeldGrant(grant);
    if (held != null
        && !held.isReleased()
        && hasAppliedActivation(grant)
        && leases.confirmsGrant(grant)) {
      held.offerReads(reads);
    }
  }

  /** Stops answering reads under {@code grant} permanently, if this replica holds it. */
  public void releaseGrant(LogPosition grant) {
    HeldGrant held = findHeldGrant(grant);
    if (held != null) {
      held.release();
    }
  }

  /** Releases all open grants of this replica, and returns whether it has any. */
  public boolean releaseAllGrants() {
    List<Grant> ownGrants =
        local.log().getGrants().getGrants(local.terms().getTerm()).stream()
            .filter(this::isOwnGrant)
            .toList();
    ownGrants.forEach(grant -> releaseGrant(grant.getPosition()));
    return !ownGrants.isEmpty();
  }

  public boolean hasReleased(Grant grant) {
    HeldGrant held = heldGrants.get(grant.getPosition());
    return held != null && held.isReleased();
  }

  public void handleReleaseRequest(Message.ReleaseRequest request) {
    for (long index : request.grants()) {
      releaseGrant(new LogPosition(request.term(), index));
    }
    announceReleases();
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
    announceReleases();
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

  /** Repeats until the revocation arrives, as a later leader knows of no earlier release. */
  private void announceReleases() {
    int leader = local.terms().getLeader();
    long[] indexes =
        heldGrants.values().stream()
            .filter(held -> held.isReleased() && findOwnGrant(held.getPosition()) != null)
            .mapToLong(held -> held.getPosition().index())
            .toArray();
    if (indexes.length > 0 && leader != Membership.NO_REPLICA && leader != context.getSelf()) {
      context.sendMessage(leader, new Message.Release(local.terms().getTerm(), indexes));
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
    Grant grant =
        position.term() == local.terms().getTerm()
            ? local.log().getGrants().findByPosition(position)
            : null;
    return grant != null && isOwnGrant(grant) ? grant : null;
  }
}
