package io.sunlog.core.model.message;

import io.sunlog.core.model.log.LogPosition;
import io.sunlog.core.model.support.Wire;

/**
 * The part of a heartbeat's reply that can show the requester a rollback of its own state.
 *
 * @param knownMark the latest mark that the replier knows of the requester
 * @param markOfSameStart whether the requester's present start sent {@code knownMark}
 * @param latestSentNanos the latest {@code sentNanos} of that start's heartbeats
 * @param refused whether the replier refuses that start permanently, because its mark decreased
 * @param lastPosition the replier's last entry, without those that it has written as a leader and
 *     not committed
 * @param durablePosition the later of the replier's last durable entry and the commit position in
 *     its durable metadata. It votes for no log below that
 * @param reliable false if the replier's own disk is flagged, or is a copy that has not caught up
 * @param nextTermStart the first committed entry that the replier knows of a term after that of the
 *     requester's last entry, or the origin
 * @param termEnd the last committed entry that the replier has recorded of no later term than that
 *     of the requester's last entry, or the origin
 */
public record DiskReport(
    DurableWatermark knownMark,
    boolean markOfSameStart,
    @Wire.Fixed long latestSentNanos,
    boolean refused,
    LogPosition lastPosition,
    LogPosition durablePosition,
    boolean reliable,
    LogPosition nextTermStart,
    LogPosition termEnd) {}
