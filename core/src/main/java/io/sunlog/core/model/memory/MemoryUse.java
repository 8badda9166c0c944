package io.sunlog.core.model.memory;

import io.sunlog.core.model.log.Payload;
import org.jspecify.annotations.Nullable;

/**
 * The modelled size of the applied state.
 *
 * @param budget the last one applied, or null if the log has none
 * @param residentBytes the part of the state machine that is in memory on this replica
 */
public record MemoryUse(
    long stateBytes,
    long sessionBytes,
    Payload.@Nullable MemoryBudget budget,
    long residentBytes) {}
