package io.sunlog.bench.monitor;

import io.sunlog.api.v1.LogEntry;
import io.sunlog.api.v1.ReplicaStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The leader moves and quorum changes of a run. The change feed says what happened. The time of an
 * entry is the earlier of its arrival in the feed and the first status that showed it committed,
 * because the feed's replica can be distant or cut off. Thread-safe.
 */
public final class Timeline {
  /** What a change altered. */
  public enum Kind {
    /** A planned move of the leader. */
    HANDOFF,
    /** An election that another replica won. */
    ELECTION,
    /** An election that the previous leader won. */
    REELECTION,
    /** The one of a change's two configuration entries that alters the replication quorum. */
    REPLICATION_QUORUM,
    /** The one of a change's two configuration entries that alters only the read quorum. */
    READ_QUORUM;

    public boolean isLeaderMove() {
      return this == HANDOFF || this == ELECTION;
    }
  }

  /**
   * One change.
   *
   * @param timeNanos the time since the clock started; negative before that
   * @param state the state after the change
   */
  public record Change(long timeNanos, long index, Kind kind, ClusterState state) {}

  private final ClusterState initialState;
  private final long initialIndex;
  private final List<Change> changes = new ArrayList<>();
  private final TreeMap<Long, Long> commitTimeByIndex = new TreeMap<>();
  private ClusterState state;
  private long handoffTerm = -1;
  private long observedTerm;
  private String expectedLeader = "";

  /** Creates a timeline that starts with {@code initialState} after {@code initialIndex}. */
  public Timeline(ClusterState initialState, long initialIndex) {
    this.initialState = initialState;
    this.initialIndex = initialIndex;
    this.state = initialState;
  }

  /** Returns a timeline of {@code changes}, whose clock started at 0. */
  public static Timeline restoreChanges(ClusterState initialState, List<Change> changes) {
    Timeline timeline = new Timeline(initialState, 0);
    timeline.changes.addAll(changes);
    return timeline;
  }

  public ClusterState getInitialState() {
    return initialState;
  }

  /** Records that a replica's status showed {@code commitIndex} at {@code nanoTime}. */
  public synchronized void recordCommitIndex(long commitIndex, long nanoTime) {
    if (commitTimeByIndex.isEmpty() || commitIndex > commitTimeByIndex.lastKey()) {
      commitTimeByIndex.put(commitIndex, nanoTime);
    }
  }

  /** Records the feed's next entries, which arrived at {@code nanoTime}. */
  public synchronized void recordEntries(List<LogEntry> entries, long nanoTime) {
    for (LogEntry entry : entries) {
      if (entry.getIndex() > initialIndex) {
        recordEntry(entry, nanoTime);
      }
    }
    if (!entries.isEmpty()) {
      commitTimeByIndex.headMap(entries.getLast().getIndex()).clear();
    }
  }

  /** Marks the next leader that {@link #recordLeaderStatus} sees as planned if it is this one. */
  public synchronized void expectHandoff(String targetId) {
    expectedLeader = targetId;
  }

  /** Records a status of a baseline, whose feed has no entries for changes of the leader. */
  public synchronized void recordLeaderStatus(ReplicaStatus status, long nanoTime) {
    if (!StatusMonitor.isLeader(status) || status.getTerm() <= observedTerm) {
      return;
    }
    observedTerm = status.getTerm();
    if (!status.getId().equals(state.leader())) {
      Kind kind = status.getId().equals(expectedLeader) ? Kind.HANDOFF : Kind.ELECTION;
      expectedLeader = "";
      state = new ClusterState(status.getId(), state.replicationQuorum(), state.readQuorum());
      changes.add(new Change(nanoTime, status.getCommitIndex(), kind, state));
    }
  }

  /** Returns the changes in log order, timed from {@code clockStartNanoTime}. */
  public synchronized List<Change> getChanges(long clockStartNanoTime) {
    return changes.stream()
        .map(
            change ->
                new Change(
                    change.timeNanos() - clockStartNanoTime,
                    change.index(),
                    change.kind(),
                    change.state()))
        .toList();
  }

  /** Returns the state at the {@link System#nanoTime} value {@code nanoTime}. */
  public synchronized ClusterState getStateAt(long nanoTime) {
    ClusterState result = initialState;
    for (Change change : changes) {
      if (change.timeNanos() - nanoTime <= 0) {
        result = change.state();
      }
    }
    return result;
  }

  private void recordEntry(LogEntry entry, long nanoTime) {
    if (entry.hasHandoff()) {
      handoffTerm = entry.getTerm();
    } else if (entry.hasNoOp()) {
      String leader = entry.getNoOp().getLeader();
      Kind kind = entry.getTerm() == handoffTerm ? Kind.HANDOFF : Kind.ELECTION;
      addChange(
          entry,
          leader.equals(state.leader()) ? Kind.REELECTION : kind,
          new ClusterState(leader, state.replicationQuorum(), state.readQuorum()),
          nanoTime);
    } else if (entry.hasConfiguration()) {
      ClusterState next =
          new ClusterState(
              state.leader(),
              entry.getConfiguration().getReplicationQuorum(),
              entry.getConfiguration().getReadQuorum());
      if (!next.equals(state)) {
        boolean resized = next.replicationQuorum() != state.replicationQuorum();
        addChange(entry, resized ? Kind.REPLICATION_QUORUM : Kind.READ_QUORUM, next, nanoTime);
      }
    }
  }

  private void addChange(LogEntry entry, Kind kind, ClusterState next, long arrivalNanoTime) {
    Map.Entry<Long, Long> committed = commitTimeByIndex.ceilingEntry(entry.getIndex());
    long nanoTime =
        committed == null ? arrivalNanoTime : Math.min(arrivalNanoTime, committed.getValue());
    changes.add(new Change(nanoTime, entry.getIndex(), kind, next));
    state = next;
  }
}
