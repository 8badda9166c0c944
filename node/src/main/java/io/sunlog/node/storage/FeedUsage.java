package io.sunlog.node.storage;

import java.time.Duration;

/**
 * How much of its retention the local change feed uses.
 *
 * @param limitBytes the size limit now in force
 * @param age the time since the leader appended the oldest stored entry; zero if there is none
 */
public record FeedUsage(long sizeBytes, long limitBytes, Duration age) {}
