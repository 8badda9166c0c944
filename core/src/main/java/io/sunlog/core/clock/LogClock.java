package io.sunlog.core.clock;

import io.sunlog.core.support.Timeouts;
import java.util.Arrays;

/**
 * The clock by which log time advances: the capped clock, less what the wall clock or the peers'
 * clocks contradict. Other clocks can only slow it down.
 */
public final class LogClock {
  /** A step that exceeds the wall clock's by this is a jump. It exceeds the tick and NTP's slew. */
  private static final long MIN_JUMP_NANOS = 15 * Timeouts.MILLISECOND;

  /** A lead over most peers must last for this long to be more than a delay of their heartbeats. */
  private static final long LEAD_WINDOW_NANOS = 400 * Timeouts.MILLISECOND;

  /** The lead that is attributed to jitter, and never discarded. */
  private static final long LEAD_TOLERANCE_NANOS = 20 * Timeouts.MILLISECOND;

  /** Bounds the time that is discarded when only a peer with a slow clock remains. */
  private static final long MAX_PEER_LAG_NANOS = 1000 * Timeouts.MILLISECOND;

  /** A peer's oscillator may be slower by this part without slowing this clock. */
  private static final int RATE_TOLERANCE_DIVISOR = 1000;

  /** A lead over one peer that grows faster than this in a window is a delay or a stopped clock. */
  private static final long MAX_DRIFT_PER_WINDOW_NANOS = LEAD_WINDOW_NANOS / 8;

  private final long[] bootIds;
  private final long[] sentNanos;

  /** For each peer, the reading up to which no interval was longer than on that peer's clock. */
  private final long[] confirmedNanosByPeer;

  /** For each peer, this clock's lead over it at its last heartbeat. */
  private final long[] leadNanosByPeer;

  private final long[] minWindowLeadNanosByPeer;

  /** For each peer, the part of the lead that is not attributed to the clocks' rates. */
  private final long[] baselineLeadNanosByPeer;

  /**
   * For each peer, the drift that its jitter can explain. It delays expiry, but is not discarded.
   */
  private final long[] pendingDriftNanosByPeer;

  private final JitterEstimator[] jitterByPeer;
  private final long[] heardNanos;
  private final long[] sortBuffer;
  private final boolean[] heardInWindow;
  private long nanos;
  private long confirmedNanos;
  private long pendingDriftNanos;
  private long leadNanos;
  private long windowStartNanos;
  private long minWindowLeadNanos;
  private boolean paused;

  public LogClock(int replicaCount) {
    bootIds = new long[replicaCount];
    sentNanos = new long[replicaCount];
    confirmedNanosByPeer = new long[replicaCount];
    leadNanosByPeer = new long[replicaCount];
    minWindowLeadNanosByPeer = new long[replicaCount];
    baselineLeadNanosByPeer = new long[replicaCount];
    pendingDriftNanosByPeer = new long[replicaCount];
    jitterByPeer = new JitterEstimator[replicaCount];
    Arrays.setAll(jitterByPeer, _ -> new JitterEstimator());
    heardNanos = new long[replicaCount];
    sortBuffer = new long[replicaCount];
    heardInWindow = new boolean[replicaCount];
  }

  /** Returns the present reading, which decreases when a lead is discarded. */
  public long getNanos() {
    return nanos;
  }

  /** Returns the latest reading that half of the heard peers confirm, less the pending drift. */
  public long getConfirmedNanos() {
    return bootIds.length == 1 ? nanos : confirmedNanos - pendingDriftNanos;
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
    heardNanos[peer] = nanos;
    leadNanosByPeer[peer] = nanos - confirmedNanosByPeer[peer];
    jitterByPeer[peer].recordLead(leadNanosByPeer[peer]);
    minWindowLeadNanosByPeer[peer] =
        Math.min(minWindowLeadNanosByPeer[peer], leadNanosByPeer[peer]);
    int heardCount = sortValuesOfHeardPeers(confirmedNanosByPeer);
    confirmedNanos = Math.max(confirmedNanos, sortBuffer[heardCount / 2]);
    sortValuesOfHeardPeers(leadNanosByPeer);
    leadNanos = Math.min(nanos - confirmedNanos, sortBuffer[(heardCount - 1) / 2]);
    minWindowLeadNanos = Math.min(minWindowLeadNanos, leadNanos);
    if (nanos - windowStartNanos >= LEAD_WINDOW_NANOS) {
      finishWindow(Math.max(minWindowLeadNanos, measureHighestDrift()));
    }
    heardInWindow[peer] = true;
  }

  /**
   * Discards the lead at the last heartbeat, without waiting for the end of the window, or else the
   * highest jitter, which estimates the previous leader's pending drift.
   */
  public void discardLead() {
    long jitterNanos =
        Arrays.stream(jitterByPeer).mapToLong(JitterEstimator::getJitterNanos).max().orElse(0);
    finishWindow(Math.max(leadNanos, jitterNanos));
  }

  /**
   * Returns the highest lead over one peer that has lasted for the window and grown gradually, less
   * that peer's pending drift, which it updates.
   */
  private long measureHighestDrift() {
    long highestNanos = 0;
    pendingDriftNanos = 0;
    for (int peer = 0; peer < bootIds.length; peer++) {
      long jitterNanos = jitterByPeer[peer].getJitterNanos();
      jitterByPeer[peer].finishWindow();
      long driftNanos = minWindowLeadNanosByPeer[peer] - baselineLeadNanosByPeer[peer];
      long previousDriftNanos = LEAD_TOLERANCE_NANOS + pendingDriftNanosByPeer[peer];
      boolean isStep = driftNanos > previousDriftNanos + MAX_DRIFT_PER_WINDOW_NANOS + jitterNanos;
      if (driftNanos < 0 || isStep) {
        baselineLeadNanosByPeer[peer] = Math.max(0, minWindowLeadNanosByPeer[peer]);
      }
      long pendingNanos = 0;
      if (isStep || !heardInWindow[peer]) {
        // No later heartbeat can show that the pending drift was a delay.
        highestNanos = Math.max(highestNanos, previousDriftNanos);
      } else {
        pendingNanos = Math.clamp(driftNanos - LEAD_TOLERANCE_NANOS, 0, jitterNanos);
        highestNanos = Math.max(highestNanos, driftNanos - pendingNanos);
      }
      pendingDriftNanosByPeer[peer] = pendingNanos;
      pendingDriftNanos = Math.max(pendingDriftNanos, pendingNanos);
    }
    return highestNanos;
  }

  /** Sorts the values of the recently heard peers into {@link #sortBuffer}, and counts them. */
  private int sortValuesOfHeardPeers(long[] valuesByPeer) {
    int count = 0;
    for (int peer = 0; peer < bootIds.length; peer++) {
      if (bootIds[peer] != 0 && nanos - heardNanos[peer] < LEAD_WINDOW_NANOS) {
        sortBuffer[count++] = valuesByPeer[peer];
      }
    }
    Arrays.sort(sortBuffer, 0, count);
    return count;
  }

  private void finishWindow(long windowLeadNanos) {
    long excessNanos = Math.max(0, windowLeadNanos - LEAD_TOLERANCE_NANOS);
    nanos -= excessNanos;
    leadNanos -= excessNanos;
    windowStartNanos = nanos;
    minWindowLeadNanos = leadNanos;
    for (int peer = 0; peer < bootIds.length; peer++) {
      heardNanos[peer] -= excessNanos;
      leadNanosByPeer[peer] -= excessNanos;
      jitterByPeer[peer].subtractLead(excessNanos);
      minWindowLeadNanosByPeer[peer] = leadNanosByPeer[peer];
      if (heardInWindow[peer]) {
        heardInWindow[peer] = false;
        confirmedNanosByPeer[peer] =
            Math.max(confirmedNanosByPeer[peer], confirmedNanos - MAX_PEER_LAG_NANOS);
      }
    }
  }
}
