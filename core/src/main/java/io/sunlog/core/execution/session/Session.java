package io.sunlog.core.execution.session;

import io.sunlog.core.model.log.ClientId;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One client's recent results. They are encoded in one array, as in a snapshot, so that a write
 * leaves no object for the collector to trace. A session that a snapshot has captured is never
 * modified. Most sessions exist only as the bytes of a {@link SessionPage}.
 */
final class Session {
  /** The memory of a result besides its bytes. It is part of the replicated eviction rule. */
  static final int RESULT_OVERHEAD_BYTES = 64;

  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
  private static final VarHandle INTS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);

  // The offsets in a record. The result's bytes follow the header.
  private static final int SEQUENCE = 0;
  private static final int COMMAND_HASH = 8;
  private static final int INDEX = 16;
  static final int LENGTH = 24;
  private static final int HEADER_BYTES = 28;

  // The offsets in an encoded session without skipped sequences.
  private static final int ISSUE_INDEX = 0;
  private static final int RANDOM_BITS = 8;
  private static final int LAST_USED_INDEX = 16;
  private static final int FIRST_KEPT_SEQUENCE = 24;
  private static final int RESULT_COUNT = 32;
  private static final int RECORDS = 36;

  /** Two or three usual records. */
  private static final int SPARE_BYTES = 96;

  /** What executing one command at {@code index} returned. */
  record Result(long sequence, long commandHash, long index, byte[] bytes) {}

  private long issueIndex;
  private long randomBits;

  /** The number of the table's captures before a page referenced this object; -1 if restored. */
  private long captureCount = -1;

  /** The index of the client's last entry, which orders evictions. */
  private long lastUsedIndex;

  /** A lower sequence is never executed, unless it is in {@link #skipped}. */
  private long firstKeptSequence = 1;

  /** The sequences that had not arrived when the result of a later one was dropped. */
  private SequenceSet skipped = SequenceSet.EMPTY;

  /** In [{@link #startOffset}, {@link #endOffset}), in increasing order of sequence. */
  private byte[] records;

  private int startOffset;
  private int endOffset;
  private int resultCount;

  /** The sequence of the last result, or 0. */
  private long lastSequence;

  /** Where the last search ended, or 0. Resent and reordered writes come in ascending runs. */
  private int searchOffset;

  Session(ClientId clientId) {
    this(clientId.issueIndex(), clientId.randomBits(), new byte[SPARE_BYTES]);
  }

  private Session(long issueIndex, long randomBits, byte[] records) {
    this.issueIndex = issueIndex;
    this.randomBits = randomBits;
    this.records = records;
  }

  Session copySession() {
    Session copy = new Session(issueIndex, randomBits, copyRecords(0));
    copy.lastUsedIndex = lastUsedIndex;
    copy.firstKeptSequence = firstKeptSequence;
    copy.skipped = skipped;
    copy.endOffset = getUsedBytes();
    copy.resultCount = resultCount;
    copy.lastSequence = lastSequence;
    return copy;
  }

  ClientId getClientId() {
    return new ClientId(issueIndex, randomBits);
  }

  long getCaptureCount() {
    return captureCount;
  }

  void setCaptureCount(long count) {
    captureCount = count;
  }

  long getLastUsedIndex() {
    return lastUsedIndex;
  }

  void setLastUsedIndex(long index) {
    lastUsedIndex = index;
  }

  /** Returns whether {@code sequence}, which has no result, has certainly never been executed. */
  boolean isExecutable(long sequence) {
    return sequence >= firstKeptSequence || skipped.containsSequence(sequence);
  }

  /** Returns whether {@code sequence} is above all that have been executed or have expired. */
  boolean isNewest(long sequence) {
    return sequence >= firstKeptSequence && sequence > lastSequence;
  }

  /** Keeps the skipped sequences below {@code sequence} from being executed. */
  void expireSkippedBefore(long sequence) {
    skipped = skipped.removeBefore(sequence);
  }

  /** Keeps the results, and makes no further sequence executable. */
  void sealSession() {
    firstKeptSequence = Long.MAX_VALUE;
    skipped = SequenceSet.EMPTY;
  }

  boolean isSealed() {
    return firstKeptSequence == Long.MAX_VALUE;
  }

  long getResultBytes() {
    return getUsedBytes() + (long) resultCount * (RESULT_OVERHEAD_BYTES - HEADER_BYTES);
  }

  /** Reads each cache line of this object, and returns an arbitrary value. */
  @SuppressWarnings("ReferenceEquality")
  long prefetchFields() {
    return issueIndex + lastSequence + (skipped == SequenceSet.EMPTY ? 0 : 1);
  }

  /** Reads the records that {@link #addResult} uses, and returns an arbitrary value. */
  int prefetchResults() {
    byte[] array = records;
    return array[startOffset]
        + array[(startOffset + endOffset) >>> 1]
        + array[Math.min(endOffset + HEADER_BYTES, array.length - 1)];
  }

  @Nullable Result findResult(long sequence) {
    int offset = findOffset(sequence);
    if (offset == endOffset || getLong(offset + SEQUENCE) != sequence) {
      return null;
    }
    return new Result(
        sequence,
        getLong(offset + COMMAND_HASH),
        getLong(offset + INDEX),
        Arrays.copyOfRange(records, offset + HEADER_BYTES, getNextOffset(offset)));
  }

  /** Adds {@code result}, and drops those below {@code minSequence}, which does not exceed it. */
  void addResult(Result result, long minSequence) {
    while (resultCount > 0 && getLong(startOffset + SEQUENCE) < minSequence) {
      dropFirstResult();
    }
    firstKeptSequence = Math.max(firstKeptSequence, minSequence);
    if (!skipped.isEmpty()) {
      skipped = skipped.removeBefore(minSequence).removeSequence(result.sequence());
    }
    insertResult(result);
    releaseExcessCapacity();
  }

  /** Returns the index of the result with the lowest sequence, or {@link Long#MAX_VALUE}. */
  long getFirstResultIndex() {
    return resultCount == 0 ? Long.MAX_VALUE : getLong(startOffset + INDEX);
  }

  void forEachResultIndex(LongConsumer consumer) {
    for (int offset = startOffset; offset < endOffset; offset = getNextOffset(offset)) {
      consumer.accept(getLong(offset + INDEX));
    }
  }

  /** Drops the leading results that were executed up to {@code index}. */
  void dropResultsThrough(long index, boolean keepsSkipped) {
    while (resultCount > 0 && getLong(startOffset + INDEX) <= index) {
      long sequence = getLong(startOffset + SEQUENCE);
      if (keepsSkipped) {
        skipped = skipped.addRange(firstKeptSequence, sequence);
      }
      firstKeptSequence = Math.max(firstKeptSequence, sequence + 1);
      dropFirstResult();
    }
    releaseExcessCapacity();
  }

  void writeTo(DataOutputStream output) throws IOException {
    output.writeLong(issueIndex);
    output.writeLong(randomBits);
    output.writeLong(lastUsedIndex);
    output.writeLong(firstKeptSequence);
    // Earlier releases wrote no skipped sequences, which a negative count announces.
    output.writeInt(skipped.isEmpty() ? resultCount : ~resultCount);
    if (!skipped.isEmpty()) {
      skipped.writeTo(output);
    }
    output.write(records, startOffset, getUsedBytes());
  }

  /**
   * Puts the bytes of {@link #writeTo} at {@code offset}, and returns their length. It returns 0 if
   * that exceeds {@code maxLength}, or if there are skipped sequences.
   */
  int tryEncodeTo(byte[] target, int offset, int maxLength) {
    if (getUsedBytes() > maxLength - RECORDS || !skipped.isEmpty()) {
      return 0;
    }
    LONGS.set(target, offset + ISSUE_INDEX, issueIndex);
    LONGS.set(target, offset + RANDOM_BITS, randomBits);
    LONGS.set(target, offset + LAST_USED_INDEX, lastUsedIndex);
    LONGS.set(target, offset + FIRST_KEPT_SEQUENCE, firstKeptSequence);
    INTS.set(target, offset + RESULT_COUNT, resultCount);
    System.arraycopy(records, startOffset, target, offset + RECORDS, getUsedBytes());
    return RECORDS + getUsedBytes();
  }

  /** Becomes the session that {@link #tryEncodeTo} has encoded. */
  void decodeFrom(byte[] source, int offset, int length) {
    issueIndex = (long) LONGS.get(source, offset + ISSUE_INDEX);
    randomBits = (long) LONGS.get(source, offset + RANDOM_BITS);
    lastUsedIndex = (long) LONGS.get(source, offset + LAST_USED_INDEX);
    firstKeptSequence = (long) LONGS.get(source, offset + FIRST_KEPT_SEQUENCE);
    resultCount = (int) INTS.get(source, offset + RESULT_COUNT);
    if (!skipped.isEmpty()) {
      skipped = SequenceSet.EMPTY;
    }
    startOffset = 0;
    searchOffset = 0;
    endOffset = length - RECORDS;
    if (endOffset > records.length) {
      records = new byte[endOffset];
    }
    System.arraycopy(source, offset + RECORDS, records, 0, endOffset);
    lastSequence = 0;
    for (int record = 0; record < endOffset; record = getNextOffset(record)) {
      lastSequence = getLong(record + SEQUENCE);
    }
  }

  /** Reads a session, which counts as captured. */
  static Session readFrom(DataInputStream input) throws IOException {
    Session session = new Session(new ClientId(input.readLong(), input.readLong()));
    session.lastUsedIndex = input.readLong();
    session.firstKeptSequence = input.readLong();
    int count = input.readInt();
    if (count < 0) {
      session.skipped = SequenceSet.readFrom(input);
    }
    for (int remaining = count < 0 ? ~count : count; remaining > 0; remaining--) {
      session.insertResult(
          new Result(
              input.readLong(),
              input.readLong(),
              input.readLong(),
              input.readNBytes(input.readInt())));
    }
    return session;
  }

  private void insertResult(Result result) {
    int length = result.bytes().length;
    int recordBytes = HEADER_BYTES + length;
    reserveBytes(recordBytes);
    int offset = findOffset(result.sequence());
    if (offset < endOffset) {
      System.arraycopy(records, offset, records, offset + recordBytes, endOffset - offset);
    }
    LONGS.set(records, offset + SEQUENCE, result.sequence());
    LONGS.set(records, offset + COMMAND_HASH, result.commandHash());
    LONGS.set(records, offset + INDEX, result.index());
    INTS.set(records, offset + LENGTH, length);
    System.arraycopy(result.bytes(), 0, records, offset + HEADER_BYTES, length);
    endOffset += recordBytes;
    resultCount++;
    lastSequence = Math.max(lastSequence, result.sequence());
  }

  private void dropFirstResult() {
    startOffset = getNextOffset(startOffset);
    if (--resultCount == 0) {
      lastSequence = 0;
      resetOffsets();
    }
  }

  /** Each move leaves a part of the array free, so that its cost is amortized. */
  private void reserveBytes(int addedBytes) {
    if (addedBytes <= records.length - endOffset) {
      return;
    }
    if (getUsedBytes() + getUsedBytes() / 8 + addedBytes <= records.length) {
      System.arraycopy(records, startOffset, records, 0, getUsedBytes());
    } else {
      records = copyRecords(addedBytes);
    }
    resetOffsets();
  }

  private void releaseExcessCapacity() {
    if (records.length > getResultBytes() + getUsedBytes() / 3 + SPARE_BYTES) {
      records = copyRecords(0);
      resetOffsets();
    }
  }

  private byte[] copyRecords(int addedBytes) {
    byte[] copy = new byte[getUsedBytes() + getUsedBytes() / 4 + Math.max(addedBytes, SPARE_BYTES)];
    System.arraycopy(records, startOffset, copy, 0, getUsedBytes());
    return copy;
  }

  /** Records that the results now start at offset 0. */
  private void resetOffsets() {
    endOffset = getUsedBytes();
    startOffset = 0;
    searchOffset = 0;
  }

  private int getUsedBytes() {
    return endOffset - startOffset;
  }

  private long getLong(int offset) {
    return (long) LONGS.get(records, offset);
  }

  private int getNextOffset(int offset) {
    return offset + HEADER_BYTES + (int) INTS.get(records, offset + LENGTH);
  }

  /** Returns the offset of the first result whose sequence is at least {@code sequence}. */
  private int findOffset(long sequence) {
    if (sequence > lastSequence) {
      return endOffset;
    }
    int offset = Math.max(searchOffset, startOffset);
    if (offset == endOffset || getLong(offset + SEQUENCE) > sequence) {
      offset = startOffset;
    }
    while (offset < endOffset && getLong(offset + SEQUENCE) < sequence) {
      offset = getNextOffset(offset);
    }
    searchOffset = offset;
    return offset;
  }
}
