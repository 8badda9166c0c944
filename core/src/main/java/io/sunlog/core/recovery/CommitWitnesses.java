package io.sunlog.core.recovery;

import io.sunlog.core.model.log.LogPosition;
import io.sunlog.core.model.message.Message;
import io.sunlog.core.model.quorum.Membership;
import io.sunlog.core.model.support.Timeouts;
import io.sunlog.core.state.LocalState;
import io.sunlog.core.state.context.ReplicaContext;
import io.sunlog.core.state.durable.Metadata;
import java.util.ArrayDeque;
import java.util.Arrays;

/**
 * Bounds what one rollback can lose, by the time for which this replica may commit.
 *
 * <p>A replica is a witness of a heartbeat once its disk has that heartbeat's commit position, as
 * an entry or in its metadata. It then votes for no log below that position. Of {@code f + 2}
 * witnesses, one is in every election quorum and has kept its disk.
 *
 * <p>Every replica tracks the witnesses of its own heartbeats, so a new leader starts with them.
 */
public final class CommitWitnesses {
  /** How long after its sending a heartbeat with enough witnesses allows commits. */
  public static final long WINDOW_NANOS = 1000 * Timeouts.MILLISECOND;

  /** What a witness's round trip takes longer than this is added to its window. */
  private static final long INCLUDED_ROUND_TRIP_NANOS = 250 * Timeouts.MILLISECOND;

  /** These span more than a request's timeout. The reply to an older one confirms nothing. */
  private static final int MAX_HEARTBEAT_COUNT = 64;

  private record SentHeartbeat(long sentNanos, LogPosition commitPosition) {}

  private final ReplicaContext context;
  private final LocalState local;
  private final Metadata metadata;
  private final long startNanos;

  /** This replica's last heartbeats, newest first. */
  private final ArrayDeque<SentHeartbeat> heartbeats = new ArrayDeque<>();

  /** For each replica, the end of its window, measured from {@link #startNanos}. */
  private final long[] windowEndNanos;

  private long quorumWindowEndNanos;

  CommitWitnesses(ReplicaContext context, LocalState local, Metadata metadata) {
    this.context = context;
    this.local = local;
    this.metadata = metadata;
    startNanos = context.getNowNanos();
    windowEndNanos = new long[context.getReplicaCount()];
  }

  /** Returns the number of witnesses that commits need. This replica can be one of them. */
  public int getQuorum() {
    Membership membership = context.getMembership();
    return Math.min(membership.getToleratedFailures() + 2, membership.getElectionQuorum());
  }

  /** Returns the highest commit position that this replica has reached or was told. */
  public LogPosition updateCommitPosition() {
    metadata.raiseWitnessedCommit(local.log().getPosition(local.log().getCommitIndex()));
    return metadata.getWitnessedCommit();
  }

  /** Records the commit position in a heartbeat of this epoch. */
  public void recordReportedCommit(LogPosition commitPosition) {
    metadata.raiseWitnessedCommit(commitPosition);
  }

  public void recordSentHeartbeat(Message.Heartbeat heartbeat) {
    heartbeats.addFirst(new SentHeartbeat(heartbeat.sentNanos(), heartbeat.commitPosition()));
    if (heartbeats.size() > MAX_HEARTBEAT_COUNT) {
      heartbeats.removeLast();
    }
    recordWitness(context.getSelf(), heartbeat.sentNanos(), local.disk().getDurablePosition());
  }

  /**
   * Records that {@code replica} had {@code durablePosition} on its disk when it answered the
   * heartbeat of {@code sentNanos}.
   */
  public void recordWitness(int replica, long sentNanos, LogPosition durablePosition) {
    for (SentHeartbeat heartbeat : heartbeats) {
      if (heartbeat.sentNanos() - sentNanos <= 0
          && !heartbeat.commitPosition().isAfter(durablePosition)) {
        long roundTripNanos = local.peers().getRoundTripMicros(replica) * 1000L;
        long windowNanos = WINDOW_NANOS + Math.max(0, roundTripNanos - INCLUDED_ROUND_TRIP_NANOS);
        extendWindow(replica, heartbeat.sentNanos() - startNanos + windowNanos);
        return;
      }
    }
  }

  public boolean allowsCommit() {
    return getAgeNanos() < WINDOW_NANOS;
  }

  /** Returns whether the window of {@code replica} has not ended. */
  public boolean isWitness(int replica) {
    return windowEndNanos[replica] > context.getNowNanos() - startNanos;
  }

  /**
   * Returns the time since the sending of the last heartbeat with enough witnesses, less the
   * allowance for their round trips.
   */
  public long getAgeNanos() {
    return context.getNowNanos() - startNanos - quorumWindowEndNanos + WINDOW_NANOS;
  }

  private void extendWindow(int replica, long endNanos) {
    windowEndNanos[replica] = Math.max(windowEndNanos[replica], endNanos);
    long[] sortedNanos = windowEndNanos.clone();
    Arrays.sort(sortedNanos);
    quorumWindowEndNanos = sortedNanos[sortedNanos.length - getQuorum()];
  }
}
