package io.sunlog.core.recovery;

import io.sunlog.core.model.log.IndexSet;
import io.sunlog.core.model.log.LogEntry;
import io.sunlog.core.model.support.Digests;
import io.sunlog.core.state.durable.LogView;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.HashMap;
import java.util.Map;

/** Computes digests of the log's cached entries, and keeps them until a truncation. */
final class TailDigests {
  /** Each peer needs one range, and reports one. */
  private static final int MAX_KEPT_COUNT = 128;

  private final LogView log;
  private final Map<IndexSet.Range, Long> digests = new HashMap<>();

  TailDigests(LogView log) {
    this.log = log;
  }

  void clearDigests() {
    digests.clear();
  }

  /**
   * Returns the digest of the entries after {@code startIndex} through {@code lastIndex}, or {@link
   * Digests#NONE} if there are none, or some are not cached.
   */
  long findDigest(long startIndex, long lastIndex) {
    if (startIndex >= lastIndex || lastIndex > log.getLastIndex()) {
      return Digests.NONE;
    }
    IndexSet.Range range = new IndexSet.Range(startIndex + 1, lastIndex);
    if (!digests.containsKey(range) && range.first() >= log.getFirstCachedIndex()) {
      if (digests.size() == MAX_KEPT_COUNT) {
        digests.clear();
      }
      digests.put(range, computeDigest(range));
    }
    return digests.getOrDefault(range, Digests.NONE);
  }

  private long computeDigest(IndexSet.Range range) {
    MessageDigest digest = Digests.createSha256();
    for (LogEntry entry :
        log.getEntries(log.findEntryStart(range.first()), range.last(), Long.MAX_VALUE)) {
      digest.update(entry.getEncoded());
    }
    return ByteBuffer.wrap(digest.digest()).getLong() | 1;
  }
}
