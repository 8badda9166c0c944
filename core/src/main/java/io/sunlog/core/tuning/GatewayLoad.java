package io.sunlog.core.tuning;

import io.sunlog.core.model.support.Wire;

/**
 * What one gateway has measured. The counters and sums run from the start of its process.
 *
 * @param sampleNanos the gateway's monotonic clock at the measurement
 * @param readCount the reads that arrived from its own clients
 * @param writeCount the writes that arrived from its own clients
 * @param activeClientCount an estimate of the distinct client ids that wrote in the last second
 * @param answeredReadCount the reads that it answered
 * @param readLatencySumMicros the total latency of the answered reads
 * @param answeredWriteCount the writes that it answered with a result
 * @param writeLatencySumMicros the total latency of the answered writes
 * @param quorumReadCount the reads that were tested for conflicts
 * @param conflictingReadCount the tested reads that conflicted with an unapplied entry
 * @param refusedCount the requests that it refused as overloaded
 * @param regionalReadCount the reads that it executed as a lease holder
 * @param waitingRegionalReadCount those of them that conflicted with a pending intent
 * @param tokenReadCount those of {@code readCount} that had an unexpired clock token of this
 *     gateway
 */
public record GatewayLoad(
    @Wire.Fixed long sampleNanos,
    long readCount,
    long writeCount,
    int activeClientCount,
    long answeredReadCount,
    long readLatencySumMicros,
    long answeredWriteCount,
    long writeLatencySumMicros,
    long quorumReadCount,
    long conflictingReadCount,
    long refusedCount,
    long regionalReadCount,
    long waitingRegionalReadCount,
    long tokenReadCount) {
  public static final GatewayLoad NONE = new GatewayLoad(0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0);
}
