package io.sunlog.core.recovery;

import io.sunlog.core.model.disk.RecoveredState;
import io.sunlog.core.model.log.LogEntry;
import io.sunlog.core.model.log.LogPosition;
import io.sunlog.core.model.log.Payload;
import io.sunlog.core.model.message.DiskReport;
import io.sunlog.core.model.message.DurableWatermark;
import io.sunlog.core.model.message.Message;
import io.sunlog.core.model.message.VoterState;
import io.sunlog.core.model.support.ReplicaSets;
import io.sunlog.core.model.support.Timeouts;
import io.sunlog.core.state.LocalState;
import io.sunlog.core.state.context.ProtocolEvent;
import io.sunlog.core.state.context.ReplicaContext;
import io.sunlog.core.state.durable.LogListener;
import io.sunlog.core.state.durable.Metadata;
import io.sunlog.core.state.durable.TermState;
import io.sunlog.core.state.peer.PeerView;
import java.util.Objects;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a starting replica a learner until its disk is known to hold all that it ever promised.
 *
 * <p>There are three ways to become a voter: the peers verify the disk, a leader commits a rejoin
 * entry for this start, or all replicas elect a leader together. A peer that knows a later mark
 * makes it a learner again at any time.
 */
public final class Recovery implements LogListener {

  private static final long METADATA_SAVE_INTERVAL_NANOS = 1000 * Timeouts.MILLISECOND;

  private final ReplicaContext context;
  private final LocalState local;
  private final Metadata metadata;
  private final TermState terms;
  private final Runnable discardUncommittedEntries;
  private final DiskLifeCycle lifeCycle;
  private final DiskVerification verification;
  private final TransferReporter transferReporter;
  private final HolderBackoff holderBackoff;
  private final VoteLeaseTimeout withholdingTimeout;
  private final Bootstrap bootstrap;
  private final EpochGuard epochGuard;
  private final OwnEntries ownEntries;
  private final CommitWitnesses witnesses;
  private final ReplicaContext.Stopwatch sinceStart;
  private final ReplicaContext.Stopwatch sinceMetadataSave;
  private final ReplicaContext.Stopwatch sinceWitnessSample;
  private final ReplicaContext.Stopwatch sinceCommitReachable;
  private LogPosition sampledCommit = LogPosition.ORIGIN;
  private boolean unreachableCommitReported;

  /** The entry that lets this start rejoin, if one has arrived since the last demotion. */
  private @Nullable LogPosition rejoinEntry;

  private long lastUnvotableTerm;

  /**
   * Creates the owner of {@code metadata}.
   *
   * @param discardUncommittedEntries truncates the log after its commit index
   * @param forgetPeer discards all that a peer has reported
   */
  public Recovery(
      ReplicaContext context,
      LocalState local,
      Metadata metadata,
      TermState terms,
      Runnable discardUncommittedEntries,
      IntConsumer forgetPeer,
      RecoveredState recovered) {
    this.context = context;
    this.local = local;
    this.metadata = metadata;
    this.terms = terms;
    this.discardUncommittedEntries = discardUncommittedEntries;
    verification = new DiskVerification(context, local, metadata);
    transferReporter = new TransferReporter(context, local);
    holderBackoff = new HolderBackoff(context, local);
    withholdingTimeout = new VoteLeaseTimeout(context, local, terms);
    bootstrap = new Bootstrap(context, local, metadata, recovered.bootstrapPermitted());
    epochGuard = new EpochGuard(context, local, metadata, terms, forgetPeer, recovered);
    ownEntries = new OwnEntries(context, local.log(), metadata.hasOwnTail());
    witnesses = new CommitWitnesses(context, local, metadata);
    sinceCommitReachable = context.startStopwatch();
    sinceWitnessSample = context.startStopwatch();
    sinceStart = context.startStopwatch();
    sinceMetadataSave = context.startStopwatch();
    String damage = recovered.damage();
    String copyEvidence = recovered.copyEvidence();
    RollbackRepair repair =
        damage == null ? null : RollbackRepair.createIfPossible(context, local, recovered);
    lifeCycle = new DiskLifeCycle(metadata, local.disk(), damage != null, repair);
    if (damage != null) {
      context.reportEvent(ProtocolEvent.DISK_FLAGGED, damage);
    } else if (metadata.isRejoinRequired() && terms.getTerm() == 0) {
      context.reportEvent(
          ProtocolEvent.EMPTY_DISK_FLAGGED,
          "the data directory is new"
              + (bootstrap.isPermitted() ? "" : ", and has no permission to bootstrap a cluster"));
    } else if (metadata.isRejoinRequired()) {
      context.reportEvent(
          ProtocolEvent.DISK_FLAGGED, "the data directory has not rejoined since it was flagged");
    } else if (copyEvidence != null || metadata.isCopied()) {
      metadata.recordCopy();
      context.reportEvent(
          ProtocolEvent.DISK_COPY_DETECTED,
          "the data directory is a copy, so it needs replies from all peers, or a leader: "
              + Objects.requireNonNullElse(
                  copyEvidence, "it has not caught up since an earlier start"));
    }
  }

  public Bootstrap getBootstrap() {
    return bootstrap;
  }

  public EpochGuard getEpochGuard() {
    return epochGuard;
  }

  public OwnEntries getOwnEntries() {
    return ownEntries;
  }

  public CommitWitnesses getWitnesses() {
    return witnesses;
  }

  /** Records that data from {@code peer} is arriving, behind which its replies may be queued. */
  public void recordTransferProgress(int peer) {
    verification.recordContact(peer);
    transferReporter.recordTransfer(peer);
  }

  /** Records that data from the set {@code senders} is arriving at a peer. */
  public void recordReportedTransfers(int senders) {
    verification.recordReportedTransfers(senders);
  }

  public void recordHeartbeat(int peer) {
    verification.recordHeartbeat(peer);
    withholdingTimeout.recordHeartbeat(peer);
  }

  /** Records that this leader steps down because of a fault of its own. */
  public void recordResignation() {
    holderBackoff.recordResignation();
  }

  /** Records that fewer than {@code w} voters have this leader's handoff entry of {@code term}. */
  public void recordUnreplicatedHandoff(long term) {
    holderBackoff.recordUnreplicatedHandoff(term);
  }

  /** Returns whether this replica leaves the election to others, which may fetch its log. */
  public boolean isAwaitingTailFetch() {
    return holderBackoff.isActive();
  }

  /** Returns whether a more up-to-date log can end this disk's flag without a leader. */
  public boolean isRepairingRollback() {
    return lifeCycle.getState() instanceof DiskState.Repairing(_, RollbackRepair repair)
        && repair.isApplicable();
  }

  public boolean isVoter() {
    return lifeCycle.getState() instanceof DiskState.Voter;
  }

  /** Returns whether the promotion to voter has started or is complete. */
  boolean isPromoted() {
    return lifeCycle.isPromoted();
  }

  public boolean mayVoteIn(long term) {
    return isVoter() && term > lastUnvotableTerm;
  }

  /** Returns whether this replica may vote for a log that ends at {@code last}. */
  public boolean mayVoteForLog(LogPosition last) {
    return !metadata.getWitnessedCommit().isAfter(last) && mayElectLog(last);
  }

  /** Returns whether this replica must fetch a peer's log before an election can succeed. */
  public boolean needsLongerLog() {
    return !mayElectLog(local.log().getLastPosition()) || isCommitMissing(local.peers()::isHealthy);
  }

  /** Returns whether no connected replica has an entry that a heartbeat reported as committed. */
  public boolean isCommitUnreachable() {
    return isCommitMissing(local.peers()::isConnected);
  }

  private boolean isCommitMissing(IntPredicate isCounted) {
    LogPosition commit = metadata.getWitnessedCommit();
    PeerView peers = local.peers();
    return commit.isAfter(local.log().getLastPosition())
        && peers.countPeers(
                peer ->
                    isCounted.test(peer)
                        && peers.isConnected(
                            peer, heartbeat -> !commit.isAfter(heartbeat.lastPosition())))
            == 0;
  }

  /**
   * Returns false while the verification of this disk waits for a better log than one that ends at
   * {@code last}.
   */
  public boolean mayElectLog(LogPosition last) {
    return verification.mayElectLog(last);
  }

  public VoterState getVoterState() {
    if (isVoter()) {
      return VoterState.VOTER;
    }
    if (metadata.isRejoinRequired()) {
      return VoterState.REJOIN_REQUIRED;
    }
    return sinceStart.hasElapsed(Timeouts.CONNECT_TIMEOUT_NANOS) && !lifeCycle.isPromoted()
        ? VoterState.UNVERIFIED
        : VoterState.VERIFYING;
  }

  /** Returns the mark to tell peers. */
  public DurableWatermark getMark() {
    return lifeCycle.getMark();
  }

  /** Returns whether all replicas are connected, and still no normal election is possible. */
  public boolean needsUnanimousElection() {
    return local.peers().areAllConnected() && (areTooManyFlagged() || isCommitUnreachable());
  }

  private boolean areTooManyFlagged() {
    return ReplicaSets.countMembers(findFlaggedReplicas())
        > context.getMembership().getToleratedFailures();
  }

  /** A {@link RecoveryTakeover} needs too many flagged replicas for a normal election. */
  public void observeRecoveryVote(LogPosition candidatePosition) {
    if (metadata.getWitnessedCommit().isAfter(candidatePosition)
        && !areTooManyFlagged()
        && !metadata.isRejoinRequired()) {
      flagDisk("it has voted for a recovery that gives up a committed entry");
    }
  }

  /** Returns the set of the flagged replicas among this one and its connected peers. */
  public int findFlaggedReplicas() {
    PeerView peers = local.peers();
    return (metadata.isRejoinRequired() ? ReplicaSets.of(context.getSelf()) : ReplicaSets.EMPTY)
        | peers.findPeers(
            peer ->
                peers.isConnected(
                    peer, heartbeat -> heartbeat.voterState() == VoterState.REJOIN_REQUIRED));
  }

  /** See {@link EpochGuard#admitHeartbeat}. */
  public boolean admitHeartbeat(int sender, Message.Heartbeat heartbeat) {
    bootstrap.checkRestoredState(sender, heartbeat);
    return epochGuard.admitHeartbeat(sender, heartbeat, isVoter());
  }

  /**
   * Validates this replica's state against {@code reply}.
   *
   * @param lastSentNanos the {@code sentNanos} of this replica's last heartbeat
   */
  public void handleReply(int peer, Message.HeartbeatReply reply, long lastSentNanos) {
    DiskReport report = reply.disk();
    boolean laterMark = report.knownMark().isAfter(getMark());
    if (report.refused()
        || report.latestSentNanos() - lastSentNanos > 0
        || (laterMark && report.markOfSameStart())) {
      stopAsReverted(context.getReplicaId(peer) + " has seen a later state of this process");
    }
    withholdingTimeout.recordReply(peer, reply.sentNanos());
    if (lifeCycle.getState() instanceof DiskState.Repairing(_, RollbackRepair repair)) {
      repair.recordReport(peer, report);
    }
    if (metadata.isRejoinRequired()
        || (lifeCycle.getState() instanceof DiskState.Promoting promotion
            && promotion.rejoining())) {
      return;
    }
    if (laterMark) {
      flagDisk(
          "the data directory is at %s, but %s has seen %s"
              .formatted(getMark(), context.getReplicaId(peer), report.knownMark()));
    } else if (verification.recordReport(peer, report, lifeCycle.isPromoted())) {
      // A rollback can have lost a vote in the peer's term.
      terms.observeTerm(reply.term());
      lastUnvotableTerm = Math.max(lastUnvotableTerm, reply.term());
    }
  }

  /** Handoffs, grants and acknowledgements name the boot id, so only a new start is safe. */
  public void stopAsReverted(String evidence) {
    String reason = evidence + ": the machine was reverted with its memory";
    flagDiskAndDiscardOwnTail(reason);
    stopWhenDurable(reason + "; restart the replica, and it will rejoin");
  }

  /** Only a start that has acknowledged no uncommitted entry may continue after this. */
  void flagDiskAndDiscardOwnTail(String reason) {
    flagDisk(reason);
    if (metadata.hasOwnTail()) {
      // Peers may have other entries at these positions. A new term keeps the mark from decreasing.
      terms.observeTerm(local.log().getLastPosition().term() + 1);
      discardUncommittedEntries.run();
    }
  }

  /** Returns whether the replica only waits for its disk before it stops. */
  public boolean isStopping() {
    return lifeCycle.getState() instanceof DiskState.Stopping;
  }

  /**
   * Ends this replica's part in the protocol. Once its log and then its commit index are durable,
   * the disk's completion throws an {@link IllegalStateException} with {@code message}.
   */
  void stopWhenDurable(String message) {
    lifeCycle.startStop();
    Runnable stopReplica =
        () -> {
          throw new IllegalStateException(message);
        };
    local
        .disk()
        .runWhenDurable(
            () -> {
              saveCommitIndex();
              local.disk().runWhenDurable(stopReplica);
            });
  }

  @Override
  public void onProtocolEntryAppended(LogPosition position, Payload payload) {
    if (payload instanceof Payload.RejoinAll all
        && all.bootIds().get(context.getSelf()) == context.getBootId()) {
      rejoinEntry = position;
    }
  }

  /** Observes a committed entry, which was committed without this learner's acknowledgement. */
  public void handleCommittedEntry(LogEntry entry, Payload payload) {
    if (payload instanceof Payload.Rejoin(int replica, long bootId)
        && replica == context.getSelf()
        && bootId == context.getBootId()) {
      rejoinEntry = entry.getPosition();
    }
  }

  public void advanceTime() {
    bootstrap.advanceTime(isVoter());
    transferReporter.advanceTime();
    holderBackoff.advanceTime();
    if (!local.disk().isStalled()
        && (sinceMetadataSave.hasElapsed(METADATA_SAVE_INTERVAL_NANOS) || isWitnessWriteDue())) {
      sinceMetadataSave.restart();
      metadata.raiseDiskCounter(metadata.getDiskCounter() + 1);
      saveCommitIndex();
    }
    reportUnreachableCommit();
  }

  /** A log that reaches each reported commit within one interval needs no write of its own. */
  private boolean isWitnessWriteDue() {
    if (!sinceWitnessSample.restartIfElapsed(Timeouts.HEARTBEAT_INTERVAL_NANOS)) {
      return false;
    }
    LogPosition earlierCommit = sampledCommit;
    sampledCommit = metadata.getWitnessedCommit();
    return earlierCommit.isAfter(local.log().getLastPosition())
        && earlierCommit.isAfter(local.disk().getDurablePosition());
  }

  private void reportUnreachableCommit() {
    if (!terms.isLeaderSilentFor(Timeouts.MAX_LEASE_NANOS)
        || !local.peers().hasHealthyElectionQuorum()
        || !isCommitUnreachable()) {
      unreachableCommitReported = false;
      sinceCommitReachable.restart();
    } else if (!unreachableCommitReported
        && sinceCommitReachable.hasElapsed(Timeouts.FAILURE_TIMEOUT_NANOS)) {
      unreachableCommitReported = true;
      LogPosition commit = metadata.getWitnessedCommit();
      context.reportEvent(
          ProtocolEvent.COMMIT_UNREACHABLE,
          "no connected replica has the committed entry %d of term %d; elections wait for one"
              .formatted(commit.index(), commit.term()));
    }
  }

  public void saveCommitIndex() {
    long commitIndex = Math.min(local.log().getCommitIndex(), local.disk().getDurableIndex());
    // A log without client entries counts as empty, and a new first leader may replace it.
    if (local.log().hasClientEntriesThrough(commitIndex)) {
      metadata.setCommitIndex(commitIndex);
    }
  }

  /** Starts the promotion to voter if one of the three conditions holds. */
  public void promoteIfEligible() {
    switch (lifeCycle.getState()) {
      case DiskState.Promoting _, DiskState.Voter _ -> verification.completeCatchUpIfDurable();
      case DiskState.Stopping _ -> {}
      case DiskState.Repairing(_, RollbackRepair repair)
          when rejoinEntry == null && repair.isComplete() -> {
        completeRepair(repair);
        promoteIfVerified();
      }
      case DiskState.Flagged _, DiskState.Repairing _ -> promoteIfRejoined();
      case DiskState.Verifying _ -> {
        promoteIfRejoined();
        promoteIfVerified();
      }
    }
  }

  private void completeRepair(RollbackRepair repair) {
    terms.observeTerm(repair.getLostMetadata().getTerm());
    metadata.restoreLostFields(repair.getLostMetadata());
    lifeCycle.completeRepair(repair.getLostMark());
    lastUnvotableTerm = terms.getTerm();
  }

  private void promoteIfRejoined() {
    LogPosition entry = rejoinEntry;
    if (entry != null
        && entry.term() >= metadata.getEpoch().term()
        && local.log().contains(entry)
        && local.disk().getDurableIndex() >= entry.index()) {
      verification.recordRejoin();
      // The lost disk may have voted in the rejoin entry's term.
      lastUnvotableTerm = Math.max(lastUnvotableTerm, entry.term());
      lifeCycle.startPromotion(
          entry, () -> context.reportEvent(ProtocolEvent.REJOINED, "at index " + entry.index()));
    }
  }

  private void promoteIfVerified() {
    if (lifeCycle.getState() instanceof DiskState.Verifying && verification.isSufficient()) {
      String detail = "by " + verification.countRepliedPeers() + " peers";
      lifeCycle.startPromotion(
          null, () -> context.reportEvent(ProtocolEvent.DISK_VOUCHED_FOR, detail));
    }
  }

  private void flagDisk(String reason) {
    lifeCycle.flagDisk();
    rejoinEntry = null;
    context.reportEvent(ProtocolEvent.DISK_FLAGGED, reason);
  }
}
