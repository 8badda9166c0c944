package io.sunlog.baselines.frontend;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;

/**
 * The settings of a baseline's replicas. docs/internals/baselines.md defines them, and
 * journal/peer-baselines.md has the measurements behind the defaults.
 *
 * @param leaderIsOnlyGateway whether only the leader reports that it is ready, so that clients send
 *     their requests to it
 * @param leaseReads whether the leader answers reads under its lease, without a round of heartbeats
 * @param writeDelay how long the first write of a batch waits for others
 * @param readDelay how long the first read of a batch waits for others
 */
public record BaselineSettings(
    int electionTimeoutMillis,
    boolean leaderIsOnlyGateway,
    boolean leaseReads,
    int maxBatchSize,
    Duration writeDelay,
    Duration readDelay,
    int eventLoopCount) {
  public static final String LEASE_READS = "ReadOnlyLeaseBased";
  private static final String SAFE_READS = "ReadOnlySafe";

  /** Parses {@code values}, which override {@code defaults}; the latter names every key. */
  public static BaselineSettings parseSettings(
      Map<String, String> values, Map<String, String> defaults) {
    Map<String, String> merged = new TreeMap<>(defaults);
    values.forEach(
        (key, value) -> {
          if (merged.replace(key, value) == null) {
            throw new IllegalArgumentException(
                "unknown setting '%s'; the settings are leader, %s"
                    .formatted(key, String.join(", ", merged.keySet())));
          }
        });
    Function<String, String> lookup = key -> merged.getOrDefault(key, "");
    String gateway = lookup.apply("gateway");
    if (!List.of("leader", "nearest").contains(gateway)) {
      throw new IllegalArgumentException(
          "gateway must be leader or nearest, but is '" + gateway + "'");
    }
    String readOption = merged.getOrDefault("read_only_option", SAFE_READS);
    if (!List.of(LEASE_READS, SAFE_READS).contains(readOption)) {
      throw new IllegalArgumentException(
          "read_only_option must be %s or %s, but is '%s'"
              .formatted(LEASE_READS, SAFE_READS, readOption));
    }
    return new BaselineSettings(
        parseInteger(lookup, "election_timeout_ms", 200, 50_000),
        gateway.equals("leader"),
        readOption.equals(LEASE_READS),
        parseInteger(lookup, "batch_size", 1, 4096),
        Duration.ofMillis(parseInteger(lookup, "write_delay_ms", 0, 1000)),
        Duration.ofMillis(parseInteger(lookup, "read_delay_ms", 0, 1000)),
        parseInteger(lookup, "event_loops", 1, 64));
  }

  private static int parseInteger(
      Function<String, String> lookup, String key, int minimum, int maximum) {
    String text = lookup.apply(key);
    int value = text.matches("[0-9]{1,9}") ? Integer.parseInt(text) : -1;
    if (value < minimum || value > maximum) {
      throw new IllegalArgumentException(
          "%s must be an integer from %d to %d, but is '%s'"
              .formatted(key, minimum, maximum, text));
    }
    return value;
  }
}
