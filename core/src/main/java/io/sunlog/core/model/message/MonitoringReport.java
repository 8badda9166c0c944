package io.sunlog.core.model.message;

import io.sunlog.core.model.quorum.Membership;
import io.sunlog.core.model.support.Wire;
import io.sunlog.core.tuning.ReadStrategy;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The part of a heartbeat that operators see. Safety does not depend on it, but an empty disk
 * enters the epoch of a sender that has a {@code leader}.
 *
 * @param leader the leader that the sender is in contact with, or {@link Membership#NO_REPLICA}
 * @param termLease whether the sender holds a term lease
 * @param strategyReadCounts the reads that it answered, for each {@link ReadStrategy} in order
 * @param failedRequestCount the reads and writes of its own clients that got an unknown outcome
 * @param minWriteMicros the fastest write of its log in the last seconds, which no spike raises
 * @param leaderLoss null while it is in contact with a leader, and before its first
 * @param elections empty unless a peer may lack one of them
 */
public record MonitoringReport(
    @Wire.ReplicaIndex(optional = true) int leader,
    long commitIndex,
    boolean termLease,
    long[] strategyReadCounts,
    long failedRequestCount,
    long minWriteMicros,
    @Nullable LeaderLoss leaderLoss,
    @Wire.Size(max = MonitoringReport.MAX_ELECTION_COUNT) List<Election> elections) {
  public static final int MAX_ELECTION_COUNT = 8;
}
