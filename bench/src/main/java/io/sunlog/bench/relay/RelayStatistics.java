package io.sunlog.bench.relay;

import java.util.List;

/**
 * The relay's traffic and precision.
 *
 * @param total since the relay started
 * @param sinceReset since the last reset
 */
public record RelayStatistics(
    Lateness total,
    Lateness sinceReset,
    long byteCount,
    int connectionCount,
    List<Traffic> traffic) {
  /** The bytes that one party has sent to another since the relay started. */
  public record Traffic(String sender, String receiver, long byteCount) {}

  /**
   * How long after its due time the relay forwarded each chunk (the bytes of one socket read).
   * Chunks that a cut or a receiver's backpressure held back are not counted.
   */
  public record Lateness(
      long count, double meanMs, double p50Ms, double p99Ms, double p999Ms, double maxMs) {}
}
