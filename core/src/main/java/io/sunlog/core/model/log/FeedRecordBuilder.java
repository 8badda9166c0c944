package io.sunlog.core.model.log;

import static io.sunlog.core.model.support.Invariants.checkInvariant;

/** Encodes the results of one entry after another. It is confined to one thread. */
public final class FeedRecordBuilder {
  private static final int MAX_RETAINED_BYTES = 256 << 10;

  private final ByteOutput results = new ByteOutput(64);
  private int resultCount;

  public void addResult(AppliedEntry.Disposition disposition, byte[] result) {
    addResult(disposition, result, 0, result.length);
  }

  @SuppressWarnings("EnumOrdinal") // A test pins the codes.
  public void addResult(
      AppliedEntry.Disposition disposition, byte[] array, int offset, int length) {
    results.writeVarLong((long) length << FeedRecord.DISPOSITION_BITS | disposition.ordinal());
    results.writeBytes(array, offset, length);
    resultCount++;
  }

  @SuppressWarnings("EnumOrdinal") // A test pins the codes.
  public void addEmptyResults(AppliedEntry.Disposition disposition, int count) {
    results.repeatByte(disposition.ordinal(), count);
    resultCount += count;
  }

  public int getResultCount() {
    return resultCount;
  }

  public int getSizeBytes() {
    return results.getSize();
  }

  /**
   * Returns the record of {@code entry}, which has one index for each added result, and empties
   * this builder.
   */
  public FeedRecord build(LogEntry entry) {
    checkInvariant(
        resultCount == entry.getIndexCount(),
        "an entry of %d indexes has %d results",
        entry.getIndexCount(),
        resultCount);
    FeedRecord record = new FeedRecord(entry, results.toArray());
    results.clear(MAX_RETAINED_BYTES);
    resultCount = 0;
    return record;
  }
}
