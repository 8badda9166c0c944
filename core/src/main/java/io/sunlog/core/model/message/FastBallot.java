package io.sunlog.core.model.message;

import io.sunlog.core.model.log.LogPosition;
import io.sunlog.core.model.support.Wire;
import java.util.List;

/**
 * The subject of a fast vote. Only votes for equal ballots add up.
 *
 * @param lastPosition the last entry of {@code candidate}
 * @param bootIds every replica's boot id, so that no vote counts after its replica is known to have
 *     restarted, possibly with an earlier term on its disk
 */
public record FastBallot(
    long term,
    @Wire.ReplicaIndex int candidate,
    LogPosition lastPosition,
    @Wire.PerReplica @Wire.Fixed List<Long> bootIds) {}
