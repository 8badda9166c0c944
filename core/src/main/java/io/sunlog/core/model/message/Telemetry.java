package io.sunlog.core.model.message;

import io.sunlog.core.model.support.Wire;
import io.sunlog.core.tuning.GatewayLoad;
import io.sunlog.core.tuning.ReadStrategy;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The part of a heartbeat that operators, the controller and pacing use. No election, commit, read,
 * recovery or verdict on a replica's health depends on it.
 *
 * @param termLease whether the sender holds a term lease
 * @param strategyReadCounts the reads that it answered, for each {@link ReadStrategy} in order
 * @param failedRequestCount the reads and writes of its own clients that got an unknown outcome
 * @param minWriteMicros the fastest write of its log in the last seconds, which no spike raises
 * @param leaderLoss null while it is in contact with a leader, and before its first
 * @param elections empty unless a peer may lack one of them
 */
public record Telemetry(
    GatewayLoad load,
    boolean termLease,
    long[] strategyReadCounts,
    long failedRequestCount,
    long minWriteMicros,
    @Nullable LeaderLoss leaderLoss,
    @Wire.Size(max = Telemetry.MAX_ELECTION_COUNT) List<Election> elections) {
  public static final int MAX_ELECTION_COUNT = 8;
}
