package io.sunlog.checker;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The first execution of each sequence of one client, in 32 bytes each, sorted by sequence. */
final class ExecutionTable {
  private static final int ROW_LENGTH = 4;

  private long[] rows = new long[2 * ROW_LENGTH];
  private int rowCount;

  /** A write in the log. {@code ok} is false if it was rejected. */
  record Execution(long index, boolean ok, long bodyHash, long resultHash) {}

  @Nullable Execution findExecution(long sequence) {
    int row = findInsertionRow(sequence);
    int offset = row * ROW_LENGTH;
    if (row == rowCount || rows[offset] != sequence) {
      return null;
    }
    long indexAndOk = rows[offset + 1];
    return new Execution(
        indexAndOk >> 1, (indexAndOk & 1) == 1, rows[offset + 2], rows[offset + 3]);
  }

  /** Adds the execution of {@code sequence}, which must have none yet. */
  void addExecution(long sequence, Execution execution) {
    if (rowCount * ROW_LENGTH == rows.length) {
      rows = Arrays.copyOf(rows, (rowCount + rowCount / 2) * ROW_LENGTH);
    }
    int offset = findInsertionRow(sequence) * ROW_LENGTH;
    System.arraycopy(rows, offset, rows, offset + ROW_LENGTH, rowCount * ROW_LENGTH - offset);
    rows[offset] = sequence;
    rows[offset + 1] = (execution.index() << 1) | (execution.ok() ? 1 : 0);
    rows[offset + 2] = execution.bodyHash();
    rows[offset + 3] = execution.resultHash();
    rowCount++;
  }

  /** Returns the first row whose sequence is at least {@code sequence}. */
  private int findInsertionRow(long sequence) {
    if (rowCount == 0 || rows[(rowCount - 1) * ROW_LENGTH] < sequence) {
      return rowCount;
    }
    int low = 0;
    int high = rowCount - 1;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (rows[middle * ROW_LENGTH] < sequence) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
