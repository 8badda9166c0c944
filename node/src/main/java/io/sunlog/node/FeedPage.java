package io.sunlog.node;

import io.sunlog.core.model.log.AppliedEntry;
import java.util.List;

/**
 * The result of one read of the change feed.
 *
 * @param firstIndex the first index that the feed keeps; if no replica keeps the requested index,
 *     the next index that may be kept
 * @param lastIndex the last readable index; below {@code firstIndex} if the feed is empty
 * @param records consecutive records from the requested index; empty if that index is below {@code
 *     firstIndex} or above {@code lastIndex}
 */
public record FeedPage(long firstIndex, long lastIndex, List<AppliedEntry> records) {}
