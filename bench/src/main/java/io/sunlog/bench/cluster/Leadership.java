package io.sunlog.bench.cluster;

import org.jspecify.annotations.Nullable;

/**
 * The replica ids that the targets {@code leader} and {@code handoff_target} stand for.
 *
 * @param leader during a handoff, the old leader
 * @param handoffTarget null if no handoff is in progress
 */
public record Leadership(String leader, @Nullable String handoffTarget) {}
