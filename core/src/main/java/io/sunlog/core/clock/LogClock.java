package io.sunlog.core.clock;

import io.sunlog.core.support.Timeouts;

/**
 * The clock by which log time advances: the capped clock, less what the wall clock or the peers'
 * clocks contradict. Other clocks can only slow it down.
 */
public final class LogClock {
  /** A step that exceeds the wall clock's by this is a jump. It exceeds the tick and NTP's slew. */
  private static final long MIN_JUMP_NANOS = 15 * Timeouts.MILLISECOND;

  /** A lead over all peers must last for this long to be more than a delay of their heartbeats. */
  private static final long LEAD_WINDOW_NANOS = 400 * Timeouts.MILLISECOND;

  /** The lead that is attributed to jitter, and never discarded. */
  private static final long LEAD_TOLERANCE_NANOS = 20 * Timeouts.MILLISECOND;

  /** Bounds the time that is discarded when only a peer with a slow clock remains. */
  private static final long MAX_PEER_LAG_NANOS = 1000 * Timeouts.MILLISECOND;

  /** A peer's oscillator may be slower by this part without slowing this clock. */
  private static final int RATE_TOLERANCE_DIVISOR = 1000;

  private final long[] bootIds;
  private final long[] sentNanos;

  /** For each peer, the reading up to which no interval was longer than on that peer's clock. */
  private final long[] confirmedNanosByPeer;

  private final boolean[] heardInWindow;
  private long nanos;
  private long confirmedNanos;
  private long leadNanos;
  private long windowStartNanos;
  private long minWindowLeadNanos;

  public LogClock(int replicaCount) {
    bootIds = new long[replicaCount];
    sentNanos = new long[replicaCount];
    confirmedNanosByPeer = new long[replicaCount];
    heardInWindow = new boolean[replicaCount];
  }

  /** Returns the present reading, which decreases when a lead is discarded. */
  public long getNanos() {
    return nanos;
  }

  /** Returns the latest reading that a peer's clock confirms, unless there is only one replica. */
  public long getConfirmedNanos() {
    return bootIds.length == 1 ? nanos : confirmedNanos;
  }

  /** Adds a step of the capped clock, during which the wall clock made {@code wallStepNanos}. */
  public void addStep(long stepNanos, long wallStepNanos) {
    long maxStepNanos = Math.max(0, wallStepNanos - Timeouts.MILLISECOND);
    nanos += stepNanos - maxStepNanos >= MIN_JUMP_NANOS ? maxStepNanos : stepNanos;
  }

  /** Records a heartbeat that {@code peer} sent at {@code peerNanos} on its boot clock. */
  public void recordHeartbeat(int peer, long bootId, long peerNanos) {
    long stepNanos = peerNanos - sentNanos[peer];
    confirmedNanosByPeer[peer] =
        bootId == bootIds[peer]
            ? Math.min(
                nanos, confirmedNanosByPeer[peer] + stepNanos + stepNanos / RATE_TOLERANCE_DIVISOR)
            : nanos - leadNanos;
    bootIds[peer] = bootId;
    sentNanos[peer] = peerNanos;
    confirmedNanos = Math.max(confirmedNanos, confirmedNanosByPeer[peer]);
    leadNanos = nanos - confirmedNanos;
    minWindowLeadNanos = Math.min(minWindowLeadNanos, leadNanos);
    if (nanos - windowStartNanos >= LEAD_WINDOW_NANOS) {
      finishWindow(minWindowLeadNanos);
    }
    heardInWindow[peer] = true;
  }

  /** Discards the lead at the last heartbeat, without waiting for the end of the window. */
  public void discardLead() {
    finishWindow(leadNanos);
  }

  private void finishWindow(long windowLeadNanos) {
    long excessNanos = Math.max(0, windowLeadNanos - LEAD_TOLERANCE_NANOS);
    nanos -= excessNanos;
    leadNanos -= excessNanos;
    windowStartNanos = nanos;
    minWindowLeadNanos = leadNanos;
    for (int peer = 0; peer < bootIds.length; peer++) {
      if (heardInWindow[peer]) {
        heardInWindow[peer] = false;
        confirmedNanosByPeer[peer] =
            Math.max(confirmedNanosByPeer[peer], confirmedNanos - MAX_PEER_LAG_NANOS);
      }
    }
  }
}
