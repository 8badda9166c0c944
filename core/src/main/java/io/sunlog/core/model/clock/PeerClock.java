package io.sunlog.core.model.clock;

import io.sunlog.core.model.support.Timeouts;

/**
 * Bounds the offset of the {@link LogClock} from one peer's boot clock. The peer reads its clock
 * between a heartbeat's departure and its reply's arrival, so a delay widens the bounds, but never
 * shows a gain.
 */
final class PeerClock {
  /** A gain of this size is attributed to the clocks' resolution, and is not discarded. */
  private static final long GAIN_TOLERANCE_NANOS = 20 * Timeouts.MILLISECOND;

  /** The peer's oscillator may be slower by this part without slowing the log clock. */
  private static final int RATE_TOLERANCE_DIVISOR = 1000;

  /** The offset of two running clocks changes by at most this part of the elapsed time. */
  private static final int MAX_DRIFT_DIVISOR = 8;

  /** After a longer silence, the peer counts as down, and its comparison restarts. */
  private static final long MAX_SILENCE_NANOS = 4000 * Timeouts.MILLISECOND;

  /** Bounds the effect of one peer's slow link or stopped clock. */
  static final long MAX_LAG_NANOS = 1000 * Timeouts.MILLISECOND;

  private long bootId;
  private long peerNanos;
  private long replyLogNanos;
  private long replyBootNanos;
  private long comparisonStartNanos;

  // The offset at the last reply was from lowerOffsetNanos to upperOffsetNanos.
  private long lowerOffsetNanos;
  private long upperOffsetNanos;

  /** A lower bound on the offset at every entry of this comparison, such as that of a hold. */
  private long floorNanos;

  private boolean hasEntrySinceReply;

  /** The lowest upper bound of this comparison. An offset above it is a proven gain. */
  private long ceilingNanos;

  /** As {@link #ceilingNanos}, but since the peer's start, through jumps and silences. */
  private long lifetimeCeilingNanos;

  /** Records a reply that arrived at {@code logNanos} and {@code bootNanos} on this replica. */
  void recordReply(ClockSample sample, long logNanos, long bootNanos) {
    long upperNanos = logNanos - sample.peerNanos();
    long lowerNanos = upperNanos - Math.max(0, bootNanos - sample.sentNanos());
    long elapsedNanos = logNanos - replyLogNanos;
    long silenceNanos = bootNanos - replyBootNanos;
    boolean hasNewEntry = hasEntrySinceReply;
    hasEntrySinceReply = false;
    boolean newStart = sample.peerBootId() != bootId;
    bootId = sample.peerBootId();
    peerNanos = sample.peerNanos();
    replyLogNanos = logNanos;
    replyBootNanos = bootNanos;
    long toleranceNanos = elapsedNanos / RATE_TOLERANCE_DIVISOR;
    lifetimeCeilingNanos =
        newStart ? upperNanos : Math.min(lifetimeCeilingNanos + toleranceNanos, upperNanos);
    if (newStart || silenceNanos > MAX_SILENCE_NANOS) {
      comparisonStartNanos = bootNanos;
      restartComparison(lowerNanos, upperNanos);
      return;
    }

    long driftNanos = elapsedNanos / MAX_DRIFT_DIVISOR;
    if (lowerNanos > upperOffsetNanos + driftNanos + GAIN_TOLERANCE_NANOS) {
      // One of the clocks has stopped or jumped. If this continues, the next reply shows it again.
      restartComparison(lowerNanos, lowerNanos);
      return;
    }
    long omittedNanos = Math.max(0, silenceNanos - elapsedNanos);
    upperOffsetNanos = Math.min(upperOffsetNanos + driftNanos, upperNanos);
    lowerOffsetNanos = Math.min(lowerOffsetNanos - driftNanos - omittedNanos, upperNanos);
    floorNanos += toleranceNanos;
    if (hasNewEntry) {
      floorNanos = Math.min(floorNanos, lowerOffsetNanos);
    }
    lowerOffsetNanos = Math.max(lowerOffsetNanos, lowerNanos);
    ceilingNanos = Math.min(ceilingNanos + toleranceNanos, upperNanos);
    floorNanos =
        bootNanos - comparisonStartNanos < Timeouts.CONNECT_TIMEOUT_NANOS
            ? lowerOffsetNanos
            : Math.max(floorNanos, ceilingNanos - MAX_LAG_NANOS);
  }

  void recordEntry() {
    hasEntrySinceReply = true;
  }

  boolean hasRepliedWithin(long durationNanos, long logNanos) {
    return bootId != 0 && logNanos - replyLogNanos < durationNanos;
  }

  /** Returns the proven gain at a rate that two running clocks can have. It may be negative. */
  long getDriftNanos() {
    return lowerOffsetNanos - ceilingNanos - GAIN_TOLERANCE_NANOS;
  }

  /** Returns the proven gain at any rate. It may be negative. */
  long getGainNanos() {
    return lowerOffsetNanos - lifetimeCeilingNanos - GAIN_TOLERANCE_NANOS;
  }

  /** Returns the log clock's reading at the last reply, less any gain that the reply suggests. */
  long getConfirmedNanos() {
    return peerNanos + lifetimeCeilingNanos;
  }

  /** Returns the most that the log clock can have gained on this peer since any entry. */
  long computeMaxGain(long logNanos) {
    long silenceNanos = logNanos - replyLogNanos;
    // A silent peer may be the former leader, whose unproven gain is still in the log time.
    long driftNanos =
        hasRepliedWithin(MAX_SILENCE_NANOS, logNanos)
            ? silenceNanos / MAX_DRIFT_DIVISOR
            : -silenceNanos / RATE_TOLERANCE_DIVISOR;
    return Math.clamp(upperOffsetNanos + driftNanos - floorNanos, 0, MAX_LAG_NANOS);
  }

  /** Records that the log clock was set back by {@code discardedNanos}. */
  void recordDiscard(long discardedNanos) {
    replyLogNanos -= discardedNanos;
    lowerOffsetNanos -= discardedNanos;
    upperOffsetNanos -= discardedNanos;
    floorNanos = Math.min(floorNanos, lowerOffsetNanos);
  }

  /** Forgets a gain that this peer's stopped clock would cause once the other peers fall silent. */
  void limitGain() {
    lifetimeCeilingNanos = Math.max(lifetimeCeilingNanos, lowerOffsetNanos - MAX_LAG_NANOS);
  }

  private void restartComparison(long lowerNanos, long upperNanos) {
    lowerOffsetNanos = lowerNanos;
    floorNanos = lowerNanos;
    upperOffsetNanos = upperNanos;
    ceilingNanos = upperNanos;
  }
}
