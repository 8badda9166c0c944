package io.sunlog.bench.relay;

import java.util.List;

/**
 * A limit on all that {@code party} sends to {@code peers}, and another on all that it receives.
 */
public record BandwidthCap(String party, List<String> peers, double megabitsPerSecond) {}
