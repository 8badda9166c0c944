package io.sunlog.simulator.cluster;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The replicas' capped interfaces. Each has a bounded FIFO queue in each direction, which all its
 * links and lanes share.
 */
final class BandwidthCaps {
  static final long DROPPED = -1;

  private static final class TransmitQueue {
    final double nanosPerByte;
    final long maxDelayNanos;
    long busyUntilNanos;

    TransmitQueue(long bytesPerSecond, Duration maxDelay) {
      nanosPerByte = 1e9 / bytesPerSecond;
      maxDelayNanos = maxDelay.toNanos();
    }
  }

  private final Map<Integer, TransmitQueue> outboundQueues = new HashMap<>();
  private final Map<Integer, TransmitQueue> inboundQueues = new HashMap<>();

  void setCap(int replica, long bytesPerSecond, Duration maxQueueDelay) {
    outboundQueues.put(replica, new TransmitQueue(bytesPerSecond, maxQueueDelay));
    inboundQueues.put(replica, new TransmitQueue(bytesPerSecond, maxQueueDelay));
  }

  void removeCap(int replica) {
    outboundQueues.remove(replica);
    inboundQueues.remove(replica);
  }

  boolean hasCaps() {
    return !outboundQueues.isEmpty();
  }

  /** Returns how long the interface of {@code sender} takes for {@code sizeBytes}. */
  long computeTransmitNanos(int sender, int sizeBytes) {
    TransmitQueue queue = outboundQueues.get(sender);
    return queue == null ? 0 : Math.round(sizeBytes * queue.nanosPerByte);
  }

  /** Queues a message at both ends. Returns the longer delay, or {@link #DROPPED}. */
  long enqueueMessage(int sender, int recipient, int sizeBytes, long nowNanos) {
    long outboundNanos = enqueueBytes(outboundQueues.get(sender), sizeBytes, nowNanos);
    if (outboundNanos == DROPPED) {
      return DROPPED;
    }
    long inboundNanos = enqueueBytes(inboundQueues.get(recipient), sizeBytes, nowNanos);
    return inboundNanos == DROPPED ? DROPPED : Math.max(outboundNanos, inboundNanos);
  }

  private static long enqueueBytes(@Nullable TransmitQueue queue, int sizeBytes, long nowNanos) {
    if (queue == null) {
      return 0;
    }
    if (queue.busyUntilNanos - nowNanos > queue.maxDelayNanos) {
      return DROPPED;
    }
    queue.busyUntilNanos =
        Math.max(queue.busyUntilNanos, nowNanos) + Math.round(sizeBytes * queue.nanosPerByte);
    return queue.busyUntilNanos - nowNanos;
  }
}
