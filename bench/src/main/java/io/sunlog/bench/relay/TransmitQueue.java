package io.sunlog.bench.relay;

import java.util.concurrent.atomic.AtomicLong;

/** One direction of a capped interface: a FIFO queue that several links share. Thread-safe. */
final class TransmitQueue {
  private final double nanosPerByte;
  private final AtomicLong busyUntilNanos = new AtomicLong(System.nanoTime());

  TransmitQueue(double megabitsPerSecond) {
    nanosPerByte = 8000 / megabitsPerSecond;
  }

  /** Queues {@code byteCount} bytes, and returns the time until the last has been transmitted. */
  long enqueueBytes(int byteCount, long nowNanos) {
    long transmitNanos = Math.round(byteCount * nanosPerByte);
    return busyUntilNanos.updateAndGet(busyNanos -> Math.max(busyNanos, nowNanos) + transmitNanos)
        - nowNanos;
  }
}
