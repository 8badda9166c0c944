package io.sunlog.core.consensus.replication;

import static io.sunlog.core.model.support.Invariants.checkInvariant;

import io.sunlog.core.execution.Snapshotter;
import io.sunlog.core.model.disk.DiskEvent;
import io.sunlog.core.model.log.CommandBatch;
import io.sunlog.core.model.log.IntentId;
import io.sunlog.core.model.log.Payload;
import io.sunlog.core.model.message.CommitOffer;
import io.sunlog.core.model.message.Message;
import io.sunlog.core.model.quorum.Membership;
import io.sunlog.core.model.support.ReplicaSets;
import io.sunlog.core.model.support.Timeouts;
import io.sunlog.core.recovery.CommitWitnesses;
import io.sunlog.core.recovery.Recovery;
import io.sunlog.core.state.LocalState;
import io.sunlog.core.state.context.ReplicaContext;
import io.sunlog.core.state.durable.ReplicatedLog;
import io.sunlog.core.state.durable.TermState;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Tracks every follower's log for one leadership, and commits on the fastest {@code w} fsyncs.
 * {@link AppendSender} sends the entries.
 */
public final class Replicator {
  /** How much longer than its round trip a caught-up follower may take to acknowledge. */
  private static final long CAUGHT_UP_SLACK_NANOS = 300 * Timeouts.MILLISECOND;

  /** A follower fetches committed entries itself if they exceed this part of the backlog limit. */
  private static final int LONG_BACKLOG_DIVISOR = 16;

  private static final long MIN_CATCH_UP_INTERVAL_NANOS = 3000 * Timeouts.MILLISECOND;

  private final ReplicaContext context;
  private final LocalState local;
  private final TermState terms;
  private final ReplicatedLog log;
  private final Recovery recovery;
  private final Snapshotter snapshotter;
  private final Pacing pacing;
  private final AppendSender appendSender;
  private final CommitOfferer offerer;
  private final long term;
  private final TermConfirmer termConfirmer;
  private final long takeoverIndex;
  private long minCommitIndex;
  private final List<FollowerProgress> followers = new ArrayList<>();
  private final long[] votingIndexes;
  private final BootIdConflicts bootIdConflicts;
  private final ReplicaContext.Stopwatch sinceHeartbeat;

  /** The index of this leader's handoff entry, which it must not commit; absent while it leads. */
  private long handoffIndex = Long.MAX_VALUE;

  /** Starts replication for a leader that is about to append its first entry. */
  public Replicator(
      ReplicaContext context,
      LocalState local,
      ReplicatedLog log,
      TermState terms,
      Recovery recovery,
      Snapshotter snapshotter) {
    this.context = context;
    this.local = local;
    this.terms = terms;
    this.log = log;
    this.recovery = recovery;
    this.snapshotter = snapshotter;
    pacing = new Pacing(context, local);
    term = local.terms().getTerm();
    termConfirmer = new TermConfirmer(context, term);
    takeoverIndex = log.getLastIndex() + 1;
    votingIndexes = new long[context.getReplicaCount()];
    bootIdConflicts = new BootIdConflicts(context, followers);
    sinceHeartbeat = context.startStopwatch();
    for (int replica = 0; replica < context.getReplicaCount(); replica++) {
      if (replica != context.getSelf()) {
        followers.add(
            new FollowerProgress(
                context, replica, local.peers().getBootId(replica), estimateNextIndex(replica)));
      }
    }
    offerer = new CommitOfferer(local, pacing, recovery.getOwnEntries(), followers);
    appendSender =
        new AppendSender(
            context, local, pacing, offerer, followers, takeoverIndex, this::isLeading);
  }

  public long getTerm() {
    return term;
  }

  public TermConfirmer getTermConfirmer() {
    return termConfirmer;
  }

  public CommitWitnesses getWitnesses() {
    return recovery.getWitnesses();
  }

  /** Commits nothing until the entries through {@code index} can be committed together. */
  public void setMinCommitIndex(long index) {
    minCommitIndex = index;
  }

  public long getTakeoverIndex() {
    return takeoverIndex;
  }

  /** Returns false once the handoff entry has been appended. */
  public boolean isLeading() {
    return handoffIndex == Long.MAX_VALUE;
  }

  /** Returns whether this replica has appended a handoff entry that {@code w} voters lack. */
  public boolean isHandoffUnreplicated() {
    return !isLeading() && getIndexHeldBy(log.getQuorums().replicationQuorum()) < handoffIndex;
  }

  /** Returns whether this leader's first entry, and so every earlier one, is committed. */
  public boolean isEstablished() {
    return log.getCommitIndex() >= takeoverIndex;
  }

  /** Appends {@code payload} as the leader, and returns its last index. */
  public long appendEntry(Payload payload) {
    checkRightToAppend();
    return log.appendNew(term, payload);
  }

  /** Appends {@code batch}, which may be a lease holder's intent, and returns its last index. */
  public long appendBatch(CommandBatch batch, @Nullable IntentId intent) {
    checkRightToAppend();
    return log.appendBatch(term, batch, intent);
  }

  /** Appends this leader's last entry, and returns its index. From now on this only retransmits. */
  long appendHandoff(int target) {
    handoffIndex = appendEntry(new Payload.Handoff(target, local.peers().getBootId(target)));
    terms.observeLeader(target, handoffIndex + 1);
    return handoffIndex;
  }

  /** This log contains the predecessor's, whose commits answer the writes that are in flight. */
  public void commitForPredecessor(long commitIndex) {
    log.commitThrough(Math.min(commitIndex, takeoverIndex - 1));
  }

  private void checkRightToAppend() {
    checkInvariant(isLeading(), "an entry follows the leader's handoff entry");
    checkInvariant(
        term == terms.getTerm(), "the leader of term %d appends in term %d", term, terms.getTerm());
  }

  public void handleAccepted(int sender, long senderBootId, Message.AppendAccepted reply) {
    FollowerProgress progress = recordReply(sender, senderBootId);
    bootIdConflicts.recordReport(sender, reply.bootIds());
    boolean wasBlocked = !appendSender.isWindowOpen(progress);
    // After a handoff, a follower may report entries that the next leader wrote.
    long matchedIndex = Math.min(reply.matchedIndex(), log.getLastIndex());
    long durableIndex = Math.min(reply.durableIndex(), matchedIndex);
    progress.matchedIndex = Math.max(progress.matchedIndex, matchedIndex);
    progress.acknowledgeThrough(durableIndex);
    if (reply.voter() && !progress.startUnconfirmed) {
      progress.votingIndex = Math.max(progress.votingIndex, durableIndex);
      progress.sinceVoterReply.restart();
    }
    if (matchedIndex >= progress.nextIndex - 1) {
      if (progress.probing && hasQuorumWithout(progress)) {
        long entryCount = log.getLastIndex() - matchedIndex;
        progress.backlog.startRelease(entryCount, log.estimateBytes(entryCount));
      }
      progress.probing = false;
      progress.catchUpIndex = Long.MAX_VALUE;
      progress.nextIndex = matchedIndex + 1;
    }
    if (wasBlocked && !progress.probing && needsCatchUp(progress, progress.nextIndex - 1)) {
      requestCatchUp(progress, matchedIndex);
    }
  }

  /**
   * Records that the present start of {@code peer} has answered the heartbeat of {@code sentNanos}.
   */
  public void recordHeartbeatReply(int peer, long sentNanos) {
    FollowerProgress progress = getProgress(peer);
    progress.startUnconfirmed &= sentNanos - progress.bootIdChangeNanos < 0;
    bootIdConflicts.recordHeartbeatReply(progress, local.peers().getBootId(peer), sentNanos);
  }

  /**
   * Stops counting the earlier starts of {@code peer}, as the new one is bound only to the commit
   * index. A delayed heartbeat changes the boot id too, so a start must first answer a new one.
   */
  public void recordNewStart(int peer) {
    FollowerProgress progress = getProgress(peer);
    progress.votingIndex = 0;
    progress.startUnconfirmed = true;
    progress.bootIdChangeNanos = context.getNowNanos();
  }

  public void handleRejected(int sender, long senderBootId, Message.AppendRejected reply) {
    FollowerProgress progress = recordReply(sender, senderBootId);
    if (local.peers().isConnectedVoter(sender)) {
      // A voter that fetches a snapshot sends no other reply.
      progress.sinceVoterReply.restart();
    }
    boolean obsolete =
        progress.probing
            ? reply.previousIndex() != progress.nextIndex - 1
            : reply.previousIndex() <= progress.matchedIndex;
    if (obsolete) {
      return;
    }
    resumeAfter(progress, log.findLastPossibleMatch(reply.hint()));
  }

  public void handleCatchUpReply(int sender, long senderBootId, Message.CatchUpReply reply) {
    FollowerProgress progress = recordReply(sender, senderBootId);
    progress.sinceCatchUp.restart();
    if (progress.probing) {
      resumeAfter(progress, Math.min(reply.commitIndex(), log.getLastIndex()));
    }
  }

  private void resumeAfter(FollowerProgress progress, long matchIndex) {
    if (needsCatchUp(progress, matchIndex)) {
      requestCatchUp(progress, matchIndex);
    } else {
      progress.heartbeatDue = true;
      progress.startProbing(matchIndex + 1);
    }
  }

  /**
   * Returns whether the follower should fetch what follows {@code matchIndex} itself. One that has
   * just done so gets the rest from this leader, or it would never reach a growing log's end. So
   * does the target of a handoff, for which all writes wait.
   */
  private boolean needsCatchUp(FollowerProgress progress, long matchIndex) {
    if (matchIndex < log.getBase().index()) {
      return true;
    }
    return hasLongBacklog(matchIndex)
        && progress.follower != local.terms().getLeader()
        && progress.sinceCatchUp.hasElapsed(MIN_CATCH_UP_INTERVAL_NANOS)
        && (hasQuorumWithout(progress) || snapshotter.isSmallerThanLogAfter(matchIndex));
  }

  private boolean hasLongBacklog(long index) {
    return log.estimateBytes(log.getCommitIndex() - index)
        > context.getLimits().maxBacklogBytes() / LONG_BACKLOG_DIVISOR;
  }

  /** The probe of the log's end fails, and repeats this request, until the follower is near. */
  private void requestCatchUp(FollowerProgress progress, long matchIndex) {
    context.sendMessage(
        progress.follower, new Message.CatchUpRequest(term, !hasQuorumWithout(progress)));
    progress.catchUpIndex = matchIndex;
    progress.startProbing(log.getLastIndex() + 1);
  }

  /** Returns whether commits continue while {@code excluded} is behind. */
  private boolean hasQuorumWithout(FollowerProgress excluded) {
    long otherCount =
        followers.stream()
            .filter(
                progress ->
                    progress != excluded
                        && !progress.probing
                        && !hasLongBacklog(progress.nextIndex - 1)
                        && !progress.sinceVoterReply.hasElapsed(Timeouts.CONTACT_TIMEOUT_NANOS)
                        && local.peers().isHealthy(progress.follower))
            .count();
    return 1 + otherCount >= log.getQuorums().replicationQuorum();
  }

  /** Returns the minimum interval between this replica's own writes of entries. */
  public long getWriteIntervalNanos() {
    return isLeading() ? pacing.getEntryIntervalNanos(context.getSelf()) : 0;
  }

  /** Makes the next flush announce the commit index to {@code gateway}, whose reads wait for it. */
  public void recordReadReply(int gateway) {
    appendSender.recordReadReply(gateway);
  }

  public void advanceTime() {
    pacing.updateIntervals(follower -> getProgress(follower).getsNewEntries(), offerer.getOffer());
    if (!sinceHeartbeat.restartIfElapsed(Timeouts.HEARTBEAT_INTERVAL_NANOS)) {
      return;
    }
    for (FollowerProgress progress : followers) {
      progress.heartbeatDue = true;
      if (progress.backlog.getHeldEntryCount() > 0 && !hasQuorumWithout(progress)) {
        progress.backlog.releaseAllEntries();
      }
      if (!progress.probing && progress.sinceReply.hasElapsed(Timeouts.FAILURE_TIMEOUT_NANOS)) {
        progress.startProbing(progress.nextIndex);
      }
    }
  }

  /** Commits the highest entry of this term that {@code w} voters hold durably. */
  public void advanceCommitIndex() {
    if (!getWitnesses().allowsCommit()) {
      return;
    }
    long index =
        Math.min(findUndisputedIndex(log.getQuorums().replicationQuorum()), handoffIndex - 1);
    if (index > log.getCommitIndex() && index >= minCommitIndex && log.getTerm(index) == term) {
      log.commitThrough(index);
    }
    if (isEstablished()) {
      terms.observeCommitIndex(log.getCommitIndex());
    }
  }

  /**
   * Lets distant gateways commit the entries that lack only a third fsync. Reads must wait for
   * those entries, which would cancel the gain of {@code leasesEnabled}.
   */
  public void advanceOffer(boolean leasesEnabled) {
    if (!leasesEnabled
        && pacing.isOfferFaster()
        && isLeading()
        && isEstablished()
        && recovery.isVoter()
        && log.getQuorums().replicationQuorum() == CommitOffer.REPLICATION_QUORUM
        && log.isConfigurationCommitted()
        && getWitnesses().allowsCommit()
        && bootIdConflicts.findDisputedFollowers(log.getCommitIndex()) == ReplicaSets.EMPTY) {
      offerer.advanceOffer();
    } else {
      offerer.suspendOffers();
    }
  }

  /** Returns the last index that any replica can have committed in this leadership. */
  public long getReadIndex() {
    return Math.max(log.getCommitIndex(), offerer.getHighestOfferedIndex());
  }

  /**
   * Commits entries before the handoff entry, and announces that to the present leader, whose own
   * first commit takes a full round trip. Returns false once no such entry is left to commit.
   */
  public boolean commitForSuccessor() {
    long earlierIndex = log.getCommitIndex();
    int successor = local.terms().getLeader();
    if (local.terms().getTerm() != term
        || earlierIndex >= handoffIndex - 1
        || successor == Membership.NO_REPLICA
        || successor == context.getSelf()) {
      return false;
    }
    advanceCommitIndex();
    if (log.getCommitIndex() > earlierIndex) {
      appendSender.announceCommitIndex(successor);
    }
    return true;
  }

  /** As {@link #getIndexHeldBy(int)}, for voters without {@link BootIdConflicts} among them. */
  private long findUndisputedIndex(int voterCount) {
    int disputed = bootIdConflicts.findDisputedFollowers(log.getCommitIndex());
    if (disputed == ReplicaSets.EMPTY) {
      return getIndexHeldBy(voterCount);
    }
    int reporters = bootIdConflicts.findReporters(disputed);
    return Math.max(
        getIndexHeldBy(voterCount, progress -> !ReplicaSets.contains(disputed, progress.follower)),
        getIndexHeldBy(
            voterCount, progress -> !ReplicaSets.contains(reporters, progress.follower)));
  }

  /** Returns the highest index that {@code voterCount} voters, this one included, hold durably. */
  public long getIndexHeldBy(int voterCount) {
    return getIndexHeldBy(voterCount, _ -> true);
  }

  /** Returns the highest index that {@code w} voters which have replied recently hold durably. */
  public long getIndexHeldByResponsiveQuorum() {
    return getIndexHeldBy(
        log.getQuorums().replicationQuorum(),
        progress -> !progress.sinceVoterReply.hasElapsed(Timeouts.FAILURE_TIMEOUT_NANOS));
  }

  private long getIndexHeldBy(int voterCount, Predicate<FollowerProgress> isCounted) {
    for (FollowerProgress progress : followers) {
      votingIndexes[progress.follower] = isCounted.test(progress) ? progress.votingIndex : 0;
    }
    votingIndexes[context.getSelf()] = recovery.isVoter() ? local.disk().getDurableIndex() : 0;
    Arrays.sort(votingIndexes);
    return votingIndexes[votingIndexes.length - voterCount];
  }

  /** Sends each follower the entries, commit index or heartbeat that it is due. */
  public void sendAppends() {
    appendSender.sendAppends();
  }

  public void completeRead(DiskEvent.EntriesRead event) {
    appendSender.completeRead(getProgress(event.request().follower()), event);
  }

  public LinkBacklogs createLinkBacklogs() {
    return new LinkBacklogs(context, local, followers);
  }

  /** Returns whether this replica's disk slows the followers that are catching up. */
  public boolean isReadingSlowly() {
    return appendSender.isReadingSlowly();
  }

  /** Returns whether a replication quorum of voters has replied within {@code timeoutNanos}. */
  public boolean hasQuorumContact(long timeoutNanos) {
    long contactCount =
        followers.stream()
            .filter(progress -> !progress.sinceVoterReply.hasElapsed(timeoutNanos))
            .count();
    return 1 + contactCount >= log.getQuorums().replicationQuorum();
  }

  /** Returns whether the present start of {@code follower} is fed from the log, not a snapshot. */
  public boolean isReceivingLog(int follower) {
    FollowerProgress progress = getProgress(follower);
    return !progress.probing
        && progress.matchedIndex > 0
        && progress.bootId == local.peers().getBootId(follower);
  }

  /** Returns whether {@code follower} has all entries but those in flight or held by pacing. */
  public boolean isCaughtUp(int follower) {
    FollowerProgress progress = getProgress(follower);
    long roundTripNanos = local.peers().getLongestRoundTripNanos(ReplicaSets.of(follower));
    return isReceivingLog(follower)
        && progress.matchedIndex >= takeoverIndex
        && (progress.nextIndex > log.getCommitIndex() || appendSender.isHeldOnlyByPacing(progress))
        && !progress.sinceReply.hasElapsed(Timeouts.CONTACT_TIMEOUT_NANOS)
        && progress.getOldestUnacknowledgedAgeNanos(context.getNowNanos())
            < roundTripNanos + CAUGHT_UP_SLACK_NANOS;
  }

  /** Returns the last index before what a responsive follower still has to be sent. */
  public long getNeededIndex() {
    return followers.stream()
        .filter(progress -> !progress.sinceReply.hasElapsed(Timeouts.FAILURE_TIMEOUT_NANOS))
        .mapToLong(progress -> progress.probing ? progress.catchUpIndex : progress.nextIndex - 1)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  /**
   * After a handoff, the predecessor's committed entries are still on their way to each follower.
   * After an election they may be lost, and a rejection would cost two round trips, so a follower
   * starts at the index that it has reported.
   */
  private long estimateNextIndex(int follower) {
    Message.Heartbeat heartbeat = local.peers().getLastHeartbeat(follower);
    long reportedIndex =
        heartbeat == null ? 0 : log.findLastPossibleMatch(heartbeat.lastPosition());
    boolean elected = log.getLastPosition().term() < term;
    if (elected
        && local.peers().isConnected(follower)
        && reportedIndex + 1 >= log.getFirstCachedIndex()
        && reportedIndex >= log.getBase().index()) {
      return log.findEntryStart(reportedIndex + 1);
    }
    return log.findEntryStart(Math.max(log.getCommitIndex(), reportedIndex) + 1);
  }

  private FollowerProgress getProgress(int follower) {
    return followers.get(follower < context.getSelf() ? follower : follower - 1);
  }

  private FollowerProgress recordReply(int sender, long senderBootId) {
    FollowerProgress progress = getProgress(sender);
    progress.observeBootId(senderBootId);
    progress.sinceReply.restart();
    return progress;
  }
}
