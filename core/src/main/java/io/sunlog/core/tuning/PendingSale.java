package io.sunlog.core.tuning;

/** A sale in the log, which opens in {@code region} at {@code openingNanos} on the local clock. */
public record PendingSale(String region, long openingNanos) {}
