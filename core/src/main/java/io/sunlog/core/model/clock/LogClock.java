package io.sunlog.core.model.clock;

import io.sunlog.core.model.support.Timeouts;
import java.util.Arrays;
import java.util.function.ToLongFunction;

/**
 * The clock by which log time advances: the capped clock, less what the wall clock or the peers'
 * clocks contradict. Other clocks can only slow it down, and no delay of a message does.
 */
public final class LogClock {
  /** A step that exceeds the wall clock's by this is a jump. It exceeds the tick and NTP's slew. */
  private static final long MIN_JUMP_NANOS = 15 * Timeouts.MILLISECOND;

  /** The peers that have replied within this time form the median. */
  private static final long MAX_REPLY_AGE_NANOS = 400 * Timeouts.MILLISECOND;

  /** Covers a gain that a former leader had yet to discard, also where round trips are short. */
  private static final long MIN_LAG_NANOS = 100 * Timeouts.MILLISECOND;

  private final PeerClock[] peers;
  private final long[] sortBuffer;
  private long nanos;
  private long medianConfirmedNanos;
  private boolean paused;

  public LogClock(int replicaCount) {
    peers = new PeerClock[replicaCount];
    Arrays.setAll(peers, _ -> new PeerClock());
    sortBuffer = new long[replicaCount];
  }

  /** Returns the present reading, which decreases when a gain is discarded. */
  public long getNanos() {
    return nanos;
  }

  /**
   * Returns a reading, below {@link #getNanos}, that half of the replying peers confirm, and that
   * excludes any unproven gain on a single peer.
   */
  public long getConfirmedNanos() {
    long confirmedNanos = (peers.length == 1 ? nanos : medianConfirmedNanos) - MIN_LAG_NANOS;
    for (PeerClock peer : peers) {
      confirmedNanos = Math.min(confirmedNanos, nanos - peer.computeMaxGain(nanos));
    }
    return confirmedNanos;
  }

  /** While {@code paused}, {@link #addStep} has no effect. */
  public void setPaused(boolean paused) {
    this.paused = paused;
  }

  /** Adds a step of the capped clock, during which the wall clock made {@code wallStepNanos}. */
  public void addStep(long stepNanos, long wallStepNanos) {
    if (paused) {
      return;
    }
    long maxStepNanos = Math.max(0, wallStepNanos - Timeouts.MILLISECOND);
    nanos += stepNanos - maxStepNanos >= MIN_JUMP_NANOS ? maxStepNanos : stepNanos;
  }

  /** Records that the log has a new entry, from whose time a command can become due. */
  public void recordEntry() {
    for (PeerClock peer : peers) {
      peer.recordEntry();
    }
  }

  /**
   * Records a reply that arrived at {@code bootNanos}. Discards a proven drift from its sender, and
   * a proven gain of any rate on more than half of the replying peers.
   */
  public void recordReply(int sender, ClockSample sample, long bootNanos) {
    peers[sender].recordReply(sample, nanos, bootNanos);
    int peerCount = sortValuesOfReplyingPeers(PeerClock::getGainNanos);
    long gainNanos = Math.max(sortBuffer[(peerCount - 1) / 2], peers[sender].getDriftNanos());
    if (gainNanos > 0) {
      nanos -= gainNanos;
      Arrays.stream(peers).forEach(peer -> peer.recordDiscard(gainNanos));
    }
    peers[sender].limitGain();
    sortValuesOfReplyingPeers(PeerClock::getConfirmedNanos);
    medianConfirmedNanos = sortBuffer[peerCount / 2];
  }

  /** Sorts a value of each replying peer into {@link #sortBuffer}, and returns their number. */
  private int sortValuesOfReplyingPeers(ToLongFunction<PeerClock> getValue) {
    int peerCount = 0;
    for (PeerClock peer : peers) {
      if (peer.hasRepliedWithin(MAX_REPLY_AGE_NANOS, nanos)) {
        sortBuffer[peerCount++] = getValue.applyAsLong(peer);
      }
    }
    Arrays.sort(sortBuffer, 0, peerCount);
    return peerCount;
  }
}
