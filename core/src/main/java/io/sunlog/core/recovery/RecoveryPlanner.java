package io.sunlog.core.recovery;

import io.sunlog.core.context.ReplicaContext;
import io.sunlog.core.execution.AppliedState;
import io.sunlog.core.host.LocalState;
import io.sunlog.core.log.LogEntry;
import io.sunlog.core.log.LogPosition;
import io.sunlog.core.message.DiskMark;
import io.sunlog.core.message.Message;
import io.sunlog.core.message.VoterState;
import io.sunlog.core.peer.PeerTable;
import io.sunlog.core.state.Metadata;
import io.sunlog.core.state.ReplicatedLog;
import io.sunlog.core.support.Timeouts;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Supplier;

/**
 * Chooses the term of a recovery that this replica would lead, and the entries that it keeps.
 *
 * <p>The term is the wall clock in milliseconds, and the index range starts at that time in
 * microseconds. So neither repeats one that only lost disks know, and the term of a replica that
 * voted in a lost recovery shows where that one's range began.
 *
 * <p>Such a term would overflow the start index that a replica of protocol 2 computes. While a peer
 * may have that protocol, the term is the range's start in seconds, modulo {@link
 * #PROTOCOL_2_TERM_PERIOD}.
 */
public final class RecoveryPlanner {
  private static final long INDEXES_PER_TERM = 1000;

  /** Protocol 2 starts a range this far after the clock for each term since the last entry. */
  private static final long PROTOCOL_2_INDEXES_PER_TERM = 60_000_000;

  /**
   * Two ranges never start within a second, so this step does not pass a correct clock. A later
   * restore, which starts at the clock, relies on that.
   */
  private static final long MIN_TERM_STEP = Metadata.MIN_RECOVERY_TERM_STEP;

  /** The step if the clock is missing, or is before a term or an index that has been reached. */
  private static final long TERM_STEP_WITHOUT_CLOCK = 60_000;

  /** More terms since the last entry result only from a term that was taken from the clock. */
  private static final long MAX_PROTOCOL_2_TERM_COUNT = 100_000_000;

  private static final long PROTOCOL_2_TERM_PERIOD = 1_000_000;

  /** A term that is further ahead of the clock within the period counts as an earlier time. */
  private static final long MAX_CLOCK_LAG_SECONDS = 60_000;

  private static final long INDEXES_PER_SECOND = 1_000_000;

  /** The clock was read when the request arrived. */
  private static final long MAX_CLOCK_AGE_MILLIS =
      Timeouts.REQUEST_TIMEOUT_NANOS / Timeouts.MILLISECOND;

  /** A larger lead shows a leader's wrong clock, as protocol 2 causes at most two years at once. */
  private static final long MAX_INDEX_LEAD_MILLIS = 10 * 365 * 86_400_000L;

  private static final int MAX_SOLE_CANDIDATE_COUNT = 8;

  private record CandidateStart(int replica, long bootId) {}

  private final ReplicaContext context;
  private final LocalState local;
  private final ReplicatedLog log;
  private final PeerTable peers;
  private final Supplier<AppliedState> appliedState;

  private LogPosition highestMarkedPosition = LogPosition.ORIGIN;
  private long plannedTerm;
  private long plannedKeptIndex;
  private long plannedStartIndex;
  private long termBeforePlans;

  /** For recent terms, the candidate whose votes have left no other an election quorum. */
  private final NavigableMap<Long, CandidateStart> soleCandidatesByTerm = new TreeMap<>();

  RecoveryPlanner(ReplicaContext context, LocalState local, Supplier<AppliedState> appliedState) {
    this.appliedState = appliedState;
    this.context = context;
    this.local = local;
    this.log = local.log();
    this.peers = local.peers();
  }

  /**
   * Takes {@link io.sunlog.core.disk.RecoveredState#highestMarkedPosition}, which shows a recovery
   * that no surviving disk knows.
   */
  public void setHighestMarkedPosition(LogPosition position) {
    highestMarkedPosition = position;
  }

  /**
   * Takes the number of durable votes in {@code term} for the start {@code bootId} of {@code
   * candidate}.
   */
  public void recordVotes(long term, int candidate, long bootId, int voteCount) {
    if (voteCount > context.getMembership().getToleratedFailures()) {
      soleCandidatesByTerm.put(term, new CandidateStart(candidate, bootId));
      if (soleCandidatesByTerm.size() > MAX_SOLE_CANDIDATE_COUNT) {
        soleCandidatesByTerm.pollFirstEntry();
      }
    }
  }

  /** Fixes the entries to keep, and returns the term of the election that is about to start. */
  public long planElection(long wallClockMicros) {
    plannedKeptIndex = findKeptIndex();
    termBeforePlans = getTermBeforeOwnElections();
    long reachedIndex = Math.max(log.getLastIndex(), highestMarkedPosition.index());
    long reachedTerm = Math.max(termBeforePlans, Math.ceilDiv(reachedIndex, INDEXES_PER_TERM));
    long wallClockMillis = Math.ceilDiv(wallClockMicros, INDEXES_PER_TERM);
    long clockMillis = wallClockMillis + computeIndexLeadMillis(wallClockMillis);
    long term =
        wallClockMicros == 0 || clockMillis + MAX_CLOCK_AGE_MILLIS < reachedTerm
            ? reachedTerm + TERM_STEP_WITHOUT_CLOCK
            : Math.max(clockMillis, reachedTerm + MIN_TERM_STEP);
    long minTerm = local.terms().getTerm() + MIN_TERM_STEP;
    long clockTerm = Math.max(term, minTerm);
    long skippedTermCount = Math.max(0, termBeforePlans - log.getLastPosition().term());
    plannedStartIndex = clockTerm * INDEXES_PER_TERM;
    if (mayHaveProtocol2Peer() && skippedTermCount <= MAX_PROTOCOL_2_TERM_COUNT) {
      long markedTerm = highestMarkedPosition.term();
      planBesideProtocol2(
          markedTerm > MAX_PROTOCOL_2_TERM_COUNT
              ? minTerm
              : Math.max(minTerm, markedTerm + MIN_TERM_STEP));
    } else {
      plannedTerm = clockTerm;
    }
    return plannedTerm;
  }

  /**
   * Returns the term that this replica enters for a peer's recovery in {@code requestedTerm}. It is
   * a later one if this machine's marks have reached that term's index range. The election then
   * fails, and its repetition starts after the marks.
   */
  public long computeVoterTerm(long requestedTerm) {
    long markedTerm = highestMarkedPosition.index() / INDEXES_PER_TERM;
    // A term that protocol 2 can use does not show its range.
    if (requestedTerm <= MAX_PROTOCOL_2_TERM_COUNT || markedTerm < requestedTerm) {
      return requestedTerm;
    }
    // A smaller difference between two voters' terms would count as an ordinary election.
    return requestedTerm + MIN_TERM_STEP * (1 + (markedTerm - requestedTerm) / MIN_TERM_STEP);
  }

  long getPlannedStartIndex() {
    return plannedStartIndex;
  }

  /**
   * Returns how far the last applied index was ahead of its entry's wall time. With this lead added
   * to the clock, two recoveries from one log differ although the clock is behind that log.
   *
   * <p>Returns 0 unless the index is also ahead of {@code wallClockMillis}: the operator checks
   * that clock, whereas the entry's wall time may come from a leader whose clock was behind.
   */
  private long computeIndexLeadMillis(long wallClockMillis) {
    AppliedState state = appliedState.get();
    long indexMillis = state.getIndex() / INDEXES_PER_TERM;
    if (state.getWallTimeMillis() == LogEntry.NO_WALL_TIME
        || indexMillis <= wallClockMillis + MAX_CLOCK_AGE_MILLIS) {
      return 0;
    }
    long leadMillis = indexMillis - state.getWallTimeMillis();
    return leadMillis > MAX_INDEX_LEAD_MILLIS ? 0 : Math.max(0, leadMillis);
  }

  private boolean mayHaveProtocol2Peer() {
    return peers.countPeers(peer -> !peers.supportsProtocol(peer, 3)) > 0;
  }

  /** Also moves the start index after the range of any recovery since the log's last entry. */
  private void planBesideProtocol2(long minTerm) {
    Metadata metadata = local.metadata();
    long logTerm = log.getLastPosition().term();
    long startSeconds = Math.ceilDiv(plannedStartIndex, INDEXES_PER_SECOND);
    long lagSeconds = Math.floorMod(termBeforePlans - startSeconds, PROTOCOL_2_TERM_PERIOD);
    if (termBeforePlans > Math.max(logTerm, metadata.getLastOrdinaryTerm())
        && lagSeconds <= MAX_CLOCK_LAG_SECONDS) {
      startSeconds += lagSeconds + 1;
      plannedStartIndex = startSeconds * INDEXES_PER_SECOND;
    }
    // Each repetition of a failed election would otherwise add almost a period.
    plannedTerm =
        local.terms().getTerm() == termBeforePlans
            ? minTerm + Math.floorMod(startSeconds - minTerm, PROTOCOL_2_TERM_PERIOD)
            : minTerm;
    if (Math.max(metadata.getGeneration(), metadata.getUnanimousVoteTerm()) > logTerm) {
      // A recovery of protocol 2 takes an ordinary term.
      plannedStartIndex +=
          Math.max(0, metadata.getLastOrdinaryTerm() - logTerm) * PROTOCOL_2_INDEXES_PER_TERM;
    }
  }

  long getPlannedKeptIndex() {
    return Math.clamp(plannedKeptIndex, log.getCommitIndex(), log.getLastIndex());
  }

  /**
   * Returns the last index that a recovery would keep. If a later leader may have existed, it may
   * have acknowledged other writes at the indexes, and so with the ids, of the uncommitted entries.
   */
  public long findKeptIndex() {
    if (isLaterLeaderExcluded()) {
      return log.getLastIndex();
    }
    long keptIndex = Math.max(log.getCommitIndex(), findIndexInEveryLaterLeader());
    for (int peer = 0; peer < context.getReplicaCount(); peer++) {
      Message.Heartbeat heartbeat = peers.getLastHeartbeat(peer);
      if (heartbeat != null) {
        long commonIndex = log.findLastPossibleMatch(heartbeat.lastPosition());
        keptIndex =
            Math.max(keptIndex, Math.min(commonIndex, heartbeat.monitoring().commitIndex()));
      }
    }
    return log.findEntryStart(keptIndex + 1) - 1;
  }

  /**
   * Any {@code f + 1} disks include one that voted for each leader, and heartbeats would have
   * spread its term. A flagged or copied disk may have forgotten that vote. The winner of an
   * earlier recovery does not count, as it wrote nothing in this index range.
   */
  private boolean isLaterLeaderExcluded() {
    Metadata metadata = local.metadata();
    int reliableCount =
        (metadata.isFlagged() || metadata.isCopied() ? 0 : 1)
            + peers.countPeers(peers::hasReliableDisk);
    long lastExcludedTerm = log.getLastPosition().term();
    while (hasSoleCandidateSurvived(lastExcludedTerm + 1)) {
      lastExcludedTerm++;
    }
    return metadata.getLastOrdinaryTerm() <= lastExcludedTerm
        && reliableCount > context.getMembership().getToleratedFailures();
  }

  /**
   * If that process had won {@code term}, its log would have an entry of it, and it would not vote
   * for this log in a recovery. A restart can lose that entry before its fsync.
   */
  private boolean hasSoleCandidateSurvived(long term) {
    CandidateStart candidate = soleCandidatesByTerm.get(term);
    if (candidate == null) {
      return false;
    }
    return candidate.replica() == context.getSelf()
        ? candidate.bootId() == context.getBootId()
        : candidate.bootId() == peers.getBootId(candidate.replica())
            && peers.hasReliableDisk(candidate.replica());
  }

  /**
   * Returns the last index of the last term that {@code f + 1} disks have held, or 0. One of them
   * voted for each later leader. It takes three further terms to replace such an entry: one writes
   * another, one spreads this one, and one elects the first log.
   */
  private long findIndexInEveryLaterLeader() {
    LogPosition last = log.getLastPosition();
    if (local.metadata().getLastOrdinaryTerm() > last.term() + 2) {
      return 0;
    }
    List<Long> lastIndexes = new ArrayList<>();
    DiskMark startMark = local.metadata().getStartMark();
    lastIndexes.add(
        local.metadata().isFlagged() && startMark != null
            ? getIndexAtStart(startMark)
            : last.index());
    for (int peer = 0; peer < context.getReplicaCount(); peer++) {
      Message.Heartbeat heartbeat = peers.getLastHeartbeat(peer);
      if (heartbeat != null && heartbeat.voterState() == VoterState.REJOIN_REQUIRED) {
        lastIndexes.add(getIndexAtStart(heartbeat.mark()));
      } else if (heartbeat != null && heartbeat.lastPosition().term() == last.term()) {
        lastIndexes.add(Math.min(last.index(), heartbeat.lastPosition().index()));
      }
    }
    return lastIndexes.stream()
        .sorted(Comparator.reverseOrder())
        .skip(context.getMembership().getToleratedFailures())
        .findFirst()
        .orElse(0L);
  }

  /**
   * A flagged disk counts with its start mark, because a deposed leader can have filled it since.
   */
  private long getIndexAtStart(DiskMark startMark) {
    LogPosition last = log.getLastPosition();
    return startMark.term() == last.term() ? Math.min(startMark.index(), last.index()) : 0;
  }

  /** Omits the terms of this replica's failed recovery elections, which had no leader. */
  private long getTermBeforeOwnElections() {
    return local.terms().getTerm() == plannedTerm ? termBeforePlans : local.terms().getTerm();
  }
}
