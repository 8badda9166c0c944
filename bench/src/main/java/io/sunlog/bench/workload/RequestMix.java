package io.sunlog.bench.workload;

import java.util.Map;

/**
 * What the requests of a phase ask for.
 *
 * @param hotShare the share of a home region's requests that go to its sale
 * @param otherShare the share of any other region's requests that go to the open sales
 * @param foreignShare of the remaining requests, the share for another region's catalog
 * @param zipfExponent the skew over events and over blocks of seats; 0 is uniform
 * @param readShares the shares of the read types, which sum to 1
 * @param writeShares the shares of the write types, which sum to 1
 * @param maxStalenessMillis the {@code max_staleness_ms} of the reads
 */
public record RequestMix(
    double hotShare,
    double otherShare,
    double foreignShare,
    double zipfExponent,
    Map<OperationType, Double> readShares,
    Map<OperationType, Double> writeShares,
    int maxStalenessMillis) {}
