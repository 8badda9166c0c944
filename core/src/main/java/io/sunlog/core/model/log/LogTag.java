package io.sunlog.core.model.log;

/**
 * Names a log in the high bits of a {@link ClientId#issueIndex}, so that another log with the same
 * cluster id refuses the id. Bit 62 marks a tag, the next 24 are from the log's first epoch, and
 * the rest are the commit index. See journal/other-402-an-expired-id-runs-later.md.
 */
public final class LogTag {
  /** The tag of a log that issues no tagged ids. */
  public static final long NONE = 0;

  /** An earlier protocol would take a tag for a part of the index. */
  public static final int FIRST_PROTOCOL = 5;

  private static final int INDEX_BITS = 38;
  private static final long INDEX_MASK = (1L << INDEX_BITS) - 1;
  private static final int MARK_BIT = 62;

  private LogTag() {}

  /** A log from before epochs has none, as its id can still change. */
  public static long computeTag(Epoch epoch) {
    return epoch.isNone() || epoch.hasAnonymousOrigin()
        ? NONE
        : (1L << MARK_BIT) | ((epoch.getRootId() >>> (Long.SIZE - MARK_BIT)) & ~INDEX_MASK);
  }

  /** Returns an issue index. That of a restored or recovered log is random enough without a tag. */
  public static long addTag(long commitIndex, long tag) {
    return commitIndex <= INDEX_MASK ? tag | commitIndex : commitIndex;
  }

  /** Returns the commit index in {@code issueIndex}. */
  public static long removeTag(long issueIndex) {
    return issueIndex >>> MARK_BIT == 1 ? issueIndex & INDEX_MASK : issueIndex;
  }

  /**
   * Returns the index that the log with {@code tag} must reach before it takes a write of an id
   * with {@code issueIndex}. For another log's id, it never does. After a restore or a recovery,
   * every tagged id can only fetch a kept result, so its tag does not matter. A log that has
   * commits and no tag checks none.
   */
  public static long computeRequiredIndex(long issueIndex, long tag, long commitIndex) {
    return (issueIndex & ~INDEX_MASK) == tag
            || (tag == NONE && commitIndex > 0)
            || commitIndex >= IndexRanges.MIN_START_INDEX
        ? removeTag(issueIndex)
        : issueIndex;
  }
}
