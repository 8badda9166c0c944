package io.sunlog.core.consensus.replication;

import io.sunlog.core.model.support.ReplicaSets;
import io.sunlog.core.model.support.Timeouts;
import io.sunlog.core.state.LocalState;
import io.sunlog.core.state.context.ReplicaContext;
import io.sunlog.core.state.peer.PeerView;
import io.sunlog.core.tuning.Observation;
import java.util.List;

/**
 * Chooses the followers that get their entries from a neighbor, so that a busy leader's entries
 * cross to each distant region once. Heartbeats and acknowledgements stay direct. See
 * journal/regional-relay.md.
 */
final class RelaySelector {
  /** A neighbor's round trip to a follower is at most the leader's, divided by this. */
  private static final int NEIGHBOR_DIVISOR = 16;

  /** An acknowledgement may take this much longer than the round trip: a paced fsync, twice. */
  private static final long ACKNOWLEDGEMENT_MARGIN_NANOS =
      2 * Pacing.MAX_FOLLOWER_WRITE_INTERVAL_NANOS;

  /** Bounds the entries that are sent twice because of a relay that fails repeatedly. */
  private static final long RETRY_INTERVAL_NANOS = 3000 * Timeouts.MILLISECOND;

  private final ReplicaContext context;
  private final LocalState local;
  private final PeerView peers;
  private final List<FollowerProgress> followers;

  RelaySelector(ReplicaContext context, LocalState local, List<FollowerProgress> followers) {
    this.context = context;
    this.local = local;
    this.followers = followers;
    peers = local.peers();
  }

  /**
   * Returns each follower whose relay has failed, or has not delivered in time, to direct appends.
   */
  void stopFailedRelays(boolean leading) {
    // After a handoff, followers acknowledge to the former leader only in reply to its heartbeats.
    long marginNanos =
        ACKNOWLEDGEMENT_MARGIN_NANOS + (leading ? 0 : Timeouts.HEARTBEAT_INTERVAL_NANOS);
    for (FollowerProgress progress : followers) {
      FollowerProgress relay = progress.relay;
      if (relay != null
          && (!areAligned(progress, relay)
              || progress.getDirectNextIndex() <= local.log().getBase().index()
              || local.detector().hasClosedStream(relay.follower)
              || isLate(progress, marginNanos)
              || isLate(relay, marginNanos))) {
        progress.stopRelay();
        if (leading && !isNeededForCommits(progress)) {
          long indexCount = local.log().getLastIndex() - progress.nextIndex + 1;
          progress.backlog.startRelease(indexCount, local.log().estimateBytes(indexCount));
        }
      }
    }
  }

  /**
   * Starts and ends relays. Call it after a heartbeat, which brings neighbors to the same index.
   */
  void selectRelays() {
    for (FollowerProgress progress : followers.reversed()) {
      if (progress.relay == null) {
        startRelayIfUseful(progress);
      } else if (!isSuitableRelay(progress, progress.relay)
          || isNeededForCommits(progress)
          || progress.sinceEntries.hasElapsed(Timeouts.HEARTBEAT_INTERVAL_NANOS)) {
        progress.stopRelay();
      }
    }
  }

  private void startRelayIfUseful(FollowerProgress progress) {
    if (progress.relayRecipients != ReplicaSets.EMPTY
        || progress.getUnacknowledgedBytes() < context.getLimits().getMinRelayedBytes()
        || !progress.sinceRelayEnd.hasElapsed(RETRY_INTERVAL_NANOS)
        || isLate(progress, ACKNOWLEDGEMENT_MARGIN_NANOS)
        || isNeededForCommits(progress)) {
      return;
    }
    followers.stream()
        .filter(relay -> relay.follower != progress.follower && relay.relay == null)
        .filter(
            relay ->
                areAligned(progress, relay)
                    && isSuitableRelay(progress, relay)
                    && !isLate(relay, ACKNOWLEDGEMENT_MARGIN_NANOS))
        .findFirst()
        .ifPresent(progress::startRelay);
  }

  /** Returns whether both followers need the same cached entry next, and may be sent it. */
  private boolean areAligned(FollowerProgress progress, FollowerProgress relay) {
    long windowBytes = context.getLimits().getMaxUnacknowledgedBytes();
    return progress.nextIndex == relay.nextIndex
        && relay.nextIndex >= local.log().getFirstCachedIndex()
        && progress.isWindowOpen(windowBytes)
        && relay.isWindowOpen(windowBytes)
        && relay.backlog.getHeldEntryCount() == 0;
  }

  private boolean isLate(FollowerProgress progress, long marginNanos) {
    return progress.getOldestUnacknowledgedAgeNanos(context.getNowNanos())
        > getRoundTripNanos(progress) + marginNanos;
  }

  private boolean isSuitableRelay(FollowerProgress progress, FollowerProgress relay) {
    int quorumReaders = local.terms().getQuorumReaders();
    long maxDetourNanos = getRoundTripNanos(progress) / NEIGHBOR_DIVISOR;
    return progress.matchedIndex > 0
        && isReplicating(relay)
        && getRoundTripNanos(relay) <= getRoundTripNanos(progress) + maxDetourNanos
        // A relayed follower gets its entries at the pace of its relay.
        && (ReplicaSets.contains(quorumReaders, relay.follower)
            || !ReplicaSets.contains(quorumReaders, progress.follower))
        && peers.isConnected(
            relay.follower,
            heartbeat -> {
              int roundTripMicros = heartbeat.roundTripMicros()[progress.follower];
              return heartbeat.serving()
                  && roundTripMicros != Observation.UNREACHABLE
                  && roundTripMicros * 1000L <= maxDetourNanos;
            });
  }

  /** Returns whether commits wait for this follower, or would after one other has failed. */
  private boolean isNeededForCommits(FollowerProgress progress) {
    long maxRoundTripNanos =
        getRoundTripNanos(progress) + getRoundTripNanos(progress) / NEIGHBOR_DIVISOR;
    long nearerCount =
        followers.stream()
            .filter(other -> other.follower != progress.follower && other.relay == null)
            .filter(other -> isReplicating(other) && getRoundTripNanos(other) <= maxRoundTripNanos)
            .count();
    return nearerCount < local.log().getQuorums().replicationQuorum();
  }

  private boolean isReplicating(FollowerProgress progress) {
    return !progress.probing && progress.matchedIndex > 0 && peers.isHealthy(progress.follower);
  }

  private long getRoundTripNanos(FollowerProgress progress) {
    return peers.getLongestRoundTripNanos(ReplicaSets.of(progress.follower));
  }
}
