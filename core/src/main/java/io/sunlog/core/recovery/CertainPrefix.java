package io.sunlog.core.recovery;

import io.sunlog.core.model.log.LogPosition;
import io.sunlog.core.model.message.DurableWatermark;
import io.sunlog.core.model.message.Message;
import io.sunlog.core.model.message.VoterState;
import io.sunlog.core.state.LocalState;
import io.sunlog.core.state.context.ReplicaContext;
import io.sunlog.core.state.durable.LogView;
import io.sunlog.core.state.durable.MetadataView;
import io.sunlog.core.state.peer.PeerView;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Finds the prefix of this replica's log that no lost leader can have replaced. A recovery leaves
 * that prefix at its indexes, and moves the rest.
 */
public final class CertainPrefix {
  private static final int MAX_SOLE_CANDIDATE_COUNT = 8;

  private record CandidateStart(int replica, long bootId) {}

  private final ReplicaContext context;
  private final LocalState local;
  private final LogView log;
  private final PeerView peers;

  /** For recent terms, the candidate whose votes have left no other an election quorum. */
  private final NavigableMap<Long, CandidateStart> soleCandidatesByTerm = new TreeMap<>();

  CertainPrefix(ReplicaContext context, LocalState local) {
    this.context = context;
    this.local = local;
    this.log = local.log();
    this.peers = local.peers();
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

  /**
   * Returns the last index of the prefix. If a later leader may have existed, it may have
   * acknowledged other writes at the indexes, and so with the ids, of the uncommitted entries.
   */
  public long findLastIndex() {
    if (isLaterLeaderExcluded()) {
      return log.getLastIndex();
    }
    long certainIndex =
        Math.max(
            log.findProvenIndex(local.metadata().getWitnessedCommit()),
            findIndexInEveryLaterLeader());
    for (int peer = 0; peer < context.getReplicaCount(); peer++) {
      Message.Heartbeat heartbeat = peers.getLastHeartbeat(peer);
      if (heartbeat != null) {
        long commonIndex = log.findLastPossibleMatch(heartbeat.lastPosition());
        certainIndex = Math.max(certainIndex, Math.min(commonIndex, heartbeat.commitIndex()));
      }
    }
    return log.findEntryStart(certainIndex + 1) - 1;
  }

  /**
   * Any {@code f + 1} disks include one that voted for each leader, and heartbeats would have
   * spread its term. A flagged or copied disk may have forgotten that vote. The winner of an
   * earlier recovery does not count, as it wrote nothing in this index range.
   */
  private boolean isLaterLeaderExcluded() {
    MetadataView metadata = local.metadata();
    int reliableCount =
        (metadata.isRejoinRequired() || metadata.isCopied() ? 0 : 1)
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
    DurableWatermark startMark = local.metadata().getStartMark();
    lastIndexes.add(
        local.metadata().isRejoinRequired() && startMark != null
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
  private long getIndexAtStart(DurableWatermark startMark) {
    LogPosition last = log.getLastPosition();
    return startMark.term() == last.term() ? Math.min(startMark.index(), last.index()) : 0;
  }
}
