package io.sunlog.core.model.memory;

import io.sunlog.core.model.log.Payload;
import org.jspecify.annotations.Nullable;

/**
 * The modelled size of the applied state.
 *
 * @param budget the last one applied, or null if the log has none
 */
public record MemoryUse(
    long stateBytes, long sessionBytes, Payload.@Nullable MemoryBudget budget) {}
