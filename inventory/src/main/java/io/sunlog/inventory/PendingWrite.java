package io.sunlog.inventory;

import io.sunlog.inventory.Command.EventCommand;
import org.jspecify.annotations.Nullable;

/**
 * A decoded command in a pending set. Its removal needs only the other components, and so does not
 * load the command into the processor's cache.
 *
 * @param demand where a best-available write has counted its {@code demandedSeatCount}
 */
record PendingWrite(
    EventCommand command,
    EventWrites event,
    @Nullable SectionDemand demand,
    int demandedSeatCount) {}
