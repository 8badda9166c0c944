package io.sunlog.core.model.log;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * A committed entry with the disposition and the result of each of its indexes, as the change feed
 * stores it.
 *
 * @param results the output of a {@link FeedRecordBuilder}
 */
public record FeedRecord(LogEntry entry, byte[] results) {
  static final int DISPOSITION_BITS = 3;
  private static final AppliedEntry.Disposition[] DISPOSITIONS = AppliedEntry.Disposition.values();

  public static FeedRecord of(AppliedEntry applied) {
    FeedRecordBuilder builder = new FeedRecordBuilder();
    builder.addResult(applied.disposition(), applied.result());
    return builder.build(applied.entry());
  }

  public int getSizeBytes() {
    return entry.getEncoded().length + results.length;
  }

  public List<AppliedEntry> expandCommands() {
    return expandCommands(entry.getFirstIndex(), entry.getLastIndex());
  }

  /**
   * Returns one element for each of this record's indexes from {@code fromIndex} to {@code
   * throughIndex}.
   *
   * @throws IllegalArgumentException if {@code results} is malformed
   */
  public List<AppliedEntry> expandCommands(long fromIndex, long throughIndex) {
    List<LogEntry> entries = entry.expandCommands(fromIndex, throughIndex);
    List<AppliedEntry> applied = new ArrayList<>(entries.size());
    ByteInput input = new ByteInput(results, 0);
    for (int ordinal = 0; ordinal < entry.getIndexCount(); ordinal++) {
      long lengthAndCode = input.readVarLong();
      int code = (int) (lengthAndCode & ((1 << DISPOSITION_BITS) - 1));
      if (code >= DISPOSITIONS.length) {
        throw new IllegalArgumentException("unknown disposition " + code);
      }
      int start = input.skipBytes(lengthAndCode >>> DISPOSITION_BITS);
      if (entry.getFirstIndex() + ordinal >= fromIndex && applied.size() < entries.size()) {
        applied.add(
            new AppliedEntry(
                entries.get(applied.size()),
                DISPOSITIONS[code],
                Arrays.copyOfRange(results, start, input.getOffset())));
      }
    }
    input.requireEnd();
    return applied;
  }
}
