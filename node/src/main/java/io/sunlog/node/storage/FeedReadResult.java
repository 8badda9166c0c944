package io.sunlog.node.storage;

import io.sunlog.core.model.log.AppliedEntry;
import java.util.List;

/** The answer to a read of the change feed. */
public sealed interface FeedReadResult {
  /** The first index that this replica or a peer may store; {@code lastIndex() + 1} if none. */
  long firstIndex();

  /** The last index of the feed. */
  long lastIndex();

  /** Consecutive records from the requested index. */
  default List<AppliedEntry> records() {
    return List.of();
  }

  /** Has no {@code records} if the requested index is after {@code lastIndex}. */
  record Records(List<AppliedEntry> records, long firstIndex, long lastIndex)
      implements FeedReadResult {}

  /** The requested index is deleted or absent, and {@code firstIndex} is the next that is not. */
  record Compacted(long firstIndex, long lastIndex) implements FeedReadResult {}

  /** The requested index is in a gap, which a peer may store. */
  record Missing(long firstIndex, long lastIndex) implements FeedReadResult {}
}
