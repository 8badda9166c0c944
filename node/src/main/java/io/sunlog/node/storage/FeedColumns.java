package io.sunlog.node.storage;

import java.nio.ByteBuffer;

/**
 * Splits feed records into one column for each kind of field, which compresses better, and joins
 * them again. One walk over the fields serves both directions. The layout is that of {@link
 * FeedSegment}. Other input throws an unchecked exception or does not join to the same bytes.
 */
final class FeedColumns {
  static final int COLUMN_COUNT = 11;

  private static final int HEADERS = 0;
  private static final int ORIGINS = 1;
  private static final int SCOPES = 2;
  private static final int COUNTS = 3;
  private static final int LENGTHS = 4;
  private static final int CLIENTS = 5;
  private static final int LOW_CODE_BYTES = 6;
  private static final int SEQUENCES = 7;
  private static final int COMMANDS = 8;
  private static final int RESULT_LENGTHS = 9;
  private static final int RESULTS = 10;

  // The slots of previousValues. Each gateway has two from FIRST_GATEWAY_SLOT on.
  private static final int INDEX_SLOT = 0;
  private static final int TERM_SLOT = 1;
  private static final int LOG_TIME_SLOT = 2;
  private static final int WALL_TIME_SLOT = 3;
  private static final int GRANT_SLOT = 4;
  private static final int INTENT_SLOT = 5;
  private static final int FIRST_GATEWAY_SLOT = 6;

  private static final int WALL_TIME_MARKER = 0xFE;
  private static final int INTENT_MARKER = 0xFF;
  private static final int BATCH_KIND = 14;
  private static final int SCHEDULED_FLAG = 1;
  private static final int PARTIAL_FLAG = 2;
  private static final int ORIGIN_FLAG = 4;
  private static final int DISPOSITION_BITS = 3;

  private final ByteCursor records;
  private final ByteCursor[] columns;
  private final FeedDictionary dictionary;
  private final boolean splitting;
  private final long[] previousValues = new long[FIRST_GATEWAY_SLOT + 2 * (Byte.MAX_VALUE + 1)];

  private FeedColumns(
      byte[] records, ByteCursor[] columns, FeedDictionary dictionary, boolean splitting) {
    this.records = new ByteCursor(records, 0);
    this.columns = columns;
    this.dictionary = dictionary;
    this.splitting = splitting;
  }

  /** Writes the first {@code length} bytes of {@code records} to {@code columns}. */
  static void splitRecords(
      byte[] records, int length, ByteCursor[] columns, FeedDictionary dictionary) {
    new FeedColumns(records, columns, dictionary, true).moveRecords(length);
  }

  /** Reads {@code columns} into the first {@code length} bytes of {@code records}. */
  static void joinColumns(
      byte[] records, int length, ByteCursor[] columns, FeedDictionary dictionary) {
    new FeedColumns(records, columns, dictionary, false).moveRecords(length);
  }

  private void moveRecords(int length) {
    ByteBuffer framing = ByteBuffer.wrap(records.array);
    while (records.position < length) {
      moveRecord(framing);
    }
  }

  /** The columns omit a record's checksum and lengths. */
  private void moveRecord(ByteBuffer framing) {
    int start = records.position;
    int countOffset = start + Records.HEADER_BYTES;
    int entryStart = countOffset + FeedSegment.ENTRY_OFFSET;
    int entryBytes = framing.getInt(entryStart - Integer.BYTES);
    int indexCount = passNumber(COUNTS, framing.getShort(countOffset) & Short.MAX_VALUE);
    records.position = entryStart;
    if (moveEntryHeader(indexCount) == BATCH_KIND) {
      moveBatch();
    } else {
      moveBytes(COMMANDS, passNumber(LENGTHS, entryStart + entryBytes - records.position));
    }
    int entryEnd = records.position;
    for (int ordinal = 0; ordinal < indexCount; ordinal++) {
      moveBytes(RESULTS, (int) (moveNumber(RESULT_LENGTHS) >>> DISPOSITION_BITS));
    }
    if (!splitting) {
      framing.putShort(countOffset, (short) (FeedSegment.COUNT_FLAG | indexCount));
      framing.putInt(entryStart - Integer.BYTES, entryEnd - entryStart);
      Records.endRecord(framing.position(records.position), start);
    }
  }

  /** Returns the entry's kind. */
  private int moveEntryHeader(int indexCount) {
    moveDifference(HEADERS, INDEX_SLOT);
    previousValues[INDEX_SLOT] += indexCount;
    moveDifference(HEADERS, TERM_SLOT);
    previousValues[WALL_TIME_SLOT] += moveDifference(HEADERS, LOG_TIME_SLOT);
    int marker = moveByte(HEADERS);
    if (marker == WALL_TIME_MARKER) {
      moveDifference(HEADERS, WALL_TIME_SLOT);
      marker = moveByte(HEADERS);
    }
    if (marker == INTENT_MARKER) {
      moveDifference(ORIGINS, GRANT_SLOT);
      moveDifference(ORIGINS, INTENT_SLOT);
      marker = moveByte(HEADERS);
    }
    return marker;
  }

  private void moveBatch() {
    int flags = moveByte(HEADERS);
    if ((flags & ORIGIN_FLAG) != 0) {
      int slot = FIRST_GATEWAY_SLOT + 2 * moveByte(HEADERS);
      moveDifference(HEADERS, slot);
      if (splitting) {
        splitDifference(ORIGINS, slot + 1, records.readNumber());
      } else {
        records.writeNumber(joinDifference(ORIGINS, slot + 1));
      }
    }
    long commandCount = moveNumber(HEADERS);
    long scopeCount = moveNumber(COUNTS);
    for (long slot = 0; slot < scopeCount; slot++) {
      moveRandomValue(SCOPES, SCOPES);
    }
    for (long ordinal = 0; ordinal < commandCount; ordinal++) {
      if ((flags & PARTIAL_FLAG) != 0) {
        moveNumber(COUNTS);
      }
      if (scopeCount > 0 && ordinal > 0) {
        moveNumber(COUNTS);
      }
      moveCommand((flags & SCHEDULED_FLAG) == 0);
    }
  }

  private void moveCommand(boolean hasSession) {
    long lengthAndFlag = moveNumber(LENGTHS);
    if (hasSession) {
      if ((lengthAndFlag & 1) != 0) {
        moveNumber(SEQUENCES);
        moveRandomValue(CLIENTS, LOW_CODE_BYTES);
      }
      moveNumber(SEQUENCES);
      moveNumber(SEQUENCES);
    }
    moveBytes(COMMANDS, (int) (lengthAndFlag >>> 1));
  }

  /** Replaces 8 bytes by their code in the dictionary. They follow a code that has no value. */
  private void moveRandomValue(int highColumn, int lowColumn) {
    if (splitting) {
      long value = records.readLong();
      int code = dictionary.addValue(value);
      columns[highColumn].writeByte(code >> Byte.SIZE);
      columns[lowColumn].writeByte(code);
      if (code == FeedDictionary.NO_CODE) {
        columns[lowColumn].writeLong(value);
      }
    } else {
      int code = columns[highColumn].readByte() << Byte.SIZE | columns[lowColumn].readByte();
      records.writeLong(
          code == FeedDictionary.NO_CODE
              ? columns[lowColumn].readLong()
              : dictionary.getValue(code));
    }
  }

  /**
   * Replaces 8 bytes by their difference from the previous value in {@code slot}, and returns it.
   */
  private long moveDifference(int column, int slot) {
    long previousValue = previousValues[slot];
    if (splitting) {
      splitDifference(column, slot, records.readLong());
    } else {
      records.writeLong(joinDifference(column, slot));
    }
    return previousValues[slot] - previousValue;
  }

  private void splitDifference(int column, int slot, long value) {
    long difference = value - previousValues[slot];
    columns[column].writeNumber(difference << 1 ^ difference >> (Long.SIZE - 1));
    previousValues[slot] = value;
  }

  private long joinDifference(int column, int slot) {
    long zigZag = columns[column].readNumber();
    previousValues[slot] += zigZag >>> 1 ^ -(zigZag & 1);
    return previousValues[slot];
  }

  /** Returns a number that only the columns store. Only a split uses {@code value}. */
  private int passNumber(int column, int value) {
    if (splitting) {
      columns[column].writeNumber(value);
      return value;
    }
    return (int) columns[column].readNumber();
  }

  private long moveNumber(int column) {
    return getSource(column).copyNumber(getTarget(column));
  }

  private int moveByte(int column) {
    int value = getSource(column).readByte();
    getTarget(column).writeByte(value);
    return value;
  }

  private void moveBytes(int column, int length) {
    getSource(column).copyBytes(getTarget(column), length);
  }

  private ByteCursor getSource(int column) {
    return splitting ? records : columns[column];
  }

  private ByteCursor getTarget(int column) {
    return splitting ? columns[column] : records;
  }
}
