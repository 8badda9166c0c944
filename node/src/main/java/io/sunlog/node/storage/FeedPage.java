package io.sunlog.node.storage;

import io.sunlog.core.log.AppliedEntry;
import java.util.List;

/** The answer to a read of the change feed. */
public sealed interface FeedPage {
  /** The first index that the feed keeps; {@code lastIndex() + 1} if the feed is empty. */
  long firstIndex();

  /** The last readable index. */
  long lastIndex();

  /** Consecutive records from the requested index; none if it is after {@code lastIndex}. */
  record Records(List<AppliedEntry> records, long firstIndex, long lastIndex) implements FeedPage {}

  /** The requested index is before {@code firstIndex}. */
  record Compacted(long firstIndex, long lastIndex) implements FeedPage {}
}
