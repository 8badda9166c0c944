package io.sunlog.core.model.message;

import io.sunlog.core.model.support.Wire;

/**
 * An election that {@code winner} won, as the winner described it.
 *
 * @param loss as of the time of the win
 * @param ageMillis the time since the win
 */
public record Election(long term, @Wire.ReplicaIndex int winner, LeaderLoss loss, long ageMillis) {}
