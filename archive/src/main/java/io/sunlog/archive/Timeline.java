package io.sunlog.archive;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * A run of consecutive archived entries. A recovery starts a new one, and so does a gap. It ends
 * before the next one's {@code firstSegment}.
 *
 * @param forkIndex the last index that a recovery kept, if the first entry is that recovery's;
 *     otherwise {@link #NO_FORK}
 * @param firstBase its oldest base that is kept
 */
record Timeline(
    long firstSegment,
    long forkIndex,
    long firstIndex,
    long lastIndex,
    long firstEntryMillis,
    long lastEntryMillis,
    @Nullable BaseId firstBase) {
  static final long NO_FORK = -1;

  boolean containsIndex(long index) {
    return firstIndex <= index && index <= lastIndex;
  }

  /**
   * {@code previous} is null for the first. One that pruning has cut to a base needs no segment.
   */
  boolean canFollow(@Nullable Timeline previous) {
    long minSegment =
        previous == null ? 1 : previous.firstSegment + (previous.isOnlyBase() ? 0 : 1);
    return firstSegment >= minSegment
        && firstIndex > Math.max(forkIndex, previous == null ? 0 : previous.lastIndex)
        && lastIndex >= firstIndex;
  }

  private boolean isOnlyBase() {
    return firstBase != null && firstIndex == lastIndex;
  }

  Timeline withEnd(long index, long entryMillis) {
    return new Timeline(
        firstSegment, forkIndex, firstIndex, index, firstEntryMillis, entryMillis, firstBase);
  }

  Timeline withFirstBase(BaseId base) {
    return new Timeline(
        firstSegment, forkIndex, firstIndex, lastIndex, firstEntryMillis, lastEntryMillis, base);
  }

  /** Returns the part from {@code base} on. {@code lastSegment} is this timeline's. */
  Timeline dropBefore(BaseId base, long lastSegment) {
    return new Timeline(
        Math.max(firstSegment, Math.min(base.segment(), lastSegment)),
        NO_FORK,
        base.index(),
        lastIndex,
        base.wallTimeMillis(),
        lastEntryMillis,
        base);
  }

  void writeTo(DataOutputStream output) throws IOException {
    output.writeLong(firstSegment);
    output.writeLong(forkIndex);
    output.writeLong(firstIndex);
    output.writeLong(lastIndex);
    output.writeLong(firstEntryMillis);
    output.writeLong(lastEntryMillis);
    output.writeBoolean(firstBase != null);
    if (firstBase != null) {
      firstBase.writeTo(output);
    }
  }

  static Timeline readFrom(DataInputStream input) throws IOException {
    return new Timeline(
        input.readLong(),
        input.readLong(),
        input.readLong(),
        input.readLong(),
        input.readLong(),
        input.readLong(),
        input.readBoolean() ? BaseId.readFrom(input) : null);
  }
}
