package io.sunlog.server.service;

import io.sunlog.core.model.support.Timeouts;
import io.sunlog.core.model.support.WindowedMinimum;
import io.sunlog.core.state.ReplicaStatus.PeerStatus;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Adapts a backup's rate to the bandwidth that replication leaves. A backup has no responses to
 * time, so the round trips of this replica's heartbeats show the queue at its interface.
 */
final class BackupRate {
  private static final long MIN_BYTES_PER_SECOND = 512 << 10;
  private static final double INITIAL_BYTES_PER_SECOND = 2 << 20;
  private static final double DECREASE_FACTOR = 0.7;
  private static final double GROWTH_FACTOR = 1.08;

  /** The growth near the rate that last caused a queue. */
  private static final double PROBING_FACTOR = 1.02;

  private static final long MAX_QUEUE_MICROS = 5000;
  private static final long BASE_PERIOD_NANOS = 10_000 * Timeouts.MILLISECOND;

  /** Near peers report a queue soonest. One of them may be slow for its own reasons. */
  private static final int OBSERVED_PEER_COUNT = 2;

  private final double minBytesPerSecond;
  private final double maxBytesPerSecond;
  private final Map<Integer, WindowedMinimum> baseRoundTrips = new HashMap<>();
  private double bytesPerSecond;
  private double congestedBytesPerSecond;
  private long lastQueueMicros;

  BackupRate(long maxBytesPerSecond) {
    this(MIN_BYTES_PER_SECOND, maxBytesPerSecond);
  }

  BackupRate(long minBytesPerSecond, long maxBytesPerSecond) {
    this.minBytesPerSecond = (double) minBytesPerSecond;
    this.maxBytesPerSecond = (double) maxBytesPerSecond;
    bytesPerSecond =
        Math.min(
            Math.max(INITIAL_BYTES_PER_SECOND, this.minBytesPerSecond), this.maxBytesPerSecond);
  }

  double getBytesPerSecond() {
    return bytesPerSecond;
  }

  /**
   * Updates the rate. Call it once in each heartbeat interval.
   *
   * @param self the index of this replica in {@code peers}
   * @param paced whether the rate has limited the backup in this interval
   */
  void updateRate(List<PeerStatus> peers, int self, boolean paced, long nowNanos) {
    long queueMicros =
        IntStream.range(0, peers.size())
            .filter(peer -> peer != self && peers.get(peer).connected())
            .boxed()
            .sorted(Comparator.comparingInt(peer -> peers.get(peer).roundTripMicros()))
            .limit(OBSERVED_PEER_COUNT)
            .mapToLong(peer -> measureQueueMicros(peer, peers.get(peer), nowNanos))
            .min()
            .orElse(0);
    if (queueMicros <= MAX_QUEUE_MICROS) {
      if (paced) {
        boolean probing = bytesPerSecond < congestedBytesPerSecond * GROWTH_FACTOR;
        bytesPerSecond *= probing ? PROBING_FACTOR : GROWTH_FACTOR;
      }
    } else if (lastQueueMicros > MAX_QUEUE_MICROS / 2
        && queueMicros > lastQueueMicros - MAX_QUEUE_MICROS) {
      // The delay is no single outlier, and the queue is not draining.
      congestedBytesPerSecond = bytesPerSecond;
      bytesPerSecond = Math.max(bytesPerSecond * DECREASE_FACTOR, minBytesPerSecond);
    }
    bytesPerSecond = Math.min(bytesPerSecond, maxBytesPerSecond);
    lastQueueMicros = queueMicros;
  }

  private long measureQueueMicros(int peer, PeerStatus status, long nowNanos) {
    WindowedMinimum base =
        baseRoundTrips.computeIfAbsent(peer, _ -> new WindowedMinimum(BASE_PERIOD_NANOS));
    base.recordSample(status.roundTripMicros(), nowNanos);
    return status.lastRoundTripMicros() - base.getMinimum();
  }
}
