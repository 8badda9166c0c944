package io.sunlog.core.transfer;

import io.sunlog.core.model.log.IndexSet;
import io.sunlog.core.model.message.Message;
import io.sunlog.core.model.support.ReplicaSets;
import io.sunlog.core.model.support.Timeouts;
import io.sunlog.core.state.context.ReplicaContext;
import java.util.Arrays;
import java.util.function.Supplier;

/**
 * Extends a backup's pin against retention to the peers, while it includes a gap that must be read
 * from them. A peer's pin ends unless it is renewed.
 */
public final class FeedPins {
  private static final long NO_PIN = Long.MAX_VALUE;

  private static final long RENEWAL_INTERVAL_NANOS = 1000 * Timeouts.MILLISECOND;

  /** A renewal can queue behind the feed's transfer. */
  private static final long PIN_TIMEOUT_NANOS = 30_000 * Timeouts.MILLISECOND;

  private final ReplicaContext context;

  private final ReplicaContext.Stopwatch sinceRenewal;
  private final long[] peerIndexes;
  private final ReplicaContext.Stopwatch[] sincePeerRenewals;
  private long ownIndex = NO_PIN;

  FeedPins(ReplicaContext context) {
    this.context = context;

    sinceRenewal = context.createStopwatch();
    peerIndexes = new long[context.getReplicaCount()];
    Arrays.fill(peerIndexes, NO_PIN);
    sincePeerRenewals = new ReplicaContext.Stopwatch[peerIndexes.length];
    Arrays.setAll(sincePeerRenewals, _ -> context.createStopwatch());
  }

  /** Takes the first index that this replica's backup needs, or {@link Long#MAX_VALUE}. */
  public void setOwnIndex(long index) {
    ownIndex = index;
  }

  /** Returns the first index that a peer's backup needs, or {@link Long#MAX_VALUE}. */
  public long findPeerIndex() {
    long index = NO_PIN;
    for (int peer = 0; peer < peerIndexes.length; peer++) {
      if (!sincePeerRenewals[peer].hasElapsed(PIN_TIMEOUT_NANOS)) {
        index = Math.min(index, peerIndexes[peer]);
      }
    }
    return index;
  }

  void handlePin(int peer, Message.FeedPin pin) {
    peerIndexes[peer] = pin.fromIndex();
    sincePeerRenewals[peer].restart();
  }

  void advanceTime(Supplier<IndexSet> gaps) {
    if (ownIndex == NO_PIN || !sinceRenewal.hasElapsed(RENEWAL_INTERVAL_NANOS)) {
      return;
    }
    IndexSet neededGaps = gaps.get().withoutIndexes(IndexSet.ofRange(1, ownIndex - 1));
    int recipients = context.getPeerSet();
    if (!neededGaps.isEmpty() && recipients != ReplicaSets.EMPTY) {
      sinceRenewal.restart();
      context.multicastMessage(
          recipients, new Message.FeedPin(neededGaps.ranges().getFirst().first()));
    }
  }
}
