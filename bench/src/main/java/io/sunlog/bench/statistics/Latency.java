package io.sunlog.bench.statistics;

/** The summary of a latency distribution, in milliseconds. All values are 0 if it is empty. */
public record Latency(
    long count, double meanMs, double p50Ms, double p99Ms, double p999Ms, double maxMs) {}
