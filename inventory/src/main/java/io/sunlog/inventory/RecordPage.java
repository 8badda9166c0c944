package io.sunlog.inventory;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Up to 128 byte records, sorted by id. A record costs 6 bytes beyond its content, and no object. A
 * page that a snapshot has captured is never modified, and is that snapshot's part.
 *
 * <p>One array has the directory and then the records, so that a small page takes few cache lines.
 * A removal moves the older records, because most holds end in the order of their creation.
 */
final class RecordPage implements SizedPart {
  private static final int MAX_RECORDS = 128;

  /** With one more record of the largest size, a page's offsets still fit in a char. */
  private static final int TARGET_BYTES = 8192;

  /** Adjacent pages with at most this many records together are merged. */
  private static final int MAX_MERGED_RECORDS = 16;

  /** This object and the headers of its arrays. */
  private static final int OBJECT_BYTES = 128;

  /** An entry of the directory has an id's offset from the base index, and its record's end. */
  private static final int ENTRY_BYTES = Integer.BYTES + Character.BYTES;

  private static final VarHandle INTS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.nativeOrder());
  private static final VarHandle CHARS =
      MethodHandles.byteArrayViewVarHandle(char[].class, ByteOrder.nativeOrder());

  /** The unused bytes that a page may keep for each hold. The {@link MemoryModel} covers them. */
  private static final int SPARE_HOLD_BYTES = 96;

  private static final byte[] NO_BYTES = {};

  private final SnapshotPart kind;

  /** No id of this page is lower, and every id of the previous page is. */
  private final long baseId;

  private boolean frozen;
  private int count;

  /** The {@link ReservationId#getOrdinal ordinals} of the ids, or null while all are 0. */
  private byte @Nullable [] ordinals;

  private byte[] bytes = NO_BYTES;

  /** The offset of the first entry in {@link #bytes}. */
  private int directoryStart;

  /** The end of the directory's capacity, from which the records' offsets count. */
  private int dataOffset;

  // The offsets at which the first record starts, and the last one ends.
  private int dataStart;
  private int dataEnd;

  RecordPage(SnapshotPart kind, long baseId) {
    this.kind = kind;
    this.baseId = baseId;
  }

  /** Reads what {@link #writeTo} wrote, after its first {@code kind}. */
  static RecordPage readPage(SnapshotPart kind, DataInputStream input) throws IOException {
    ByteReader header = new ByteReader().moveTo(SnapshotPart.readBody(input), 0);
    RecordPage page = new RecordPage(kind, header.readNumber());
    Limits.checkRange("a page's first index", page.getBaseIndex(), 1, ReservationId.MAX_INDEX);
    page.count = header.readInt();
    if (page.count > MAX_RECORDS) {
      page.count -= MAX_RECORDS;
      page.ordinals = header.readBytes();
      Limits.checkRange("a page's ordinal count", page.ordinals.length, page.count, page.count);
    }
    Limits.checkRange("a page's record count", page.count, 1, MAX_RECORDS);
    page.dataOffset = ENTRY_BYTES * page.count;
    page.bytes = new byte[page.dataOffset];
    int minIncrement = page.ordinals == null ? 1 : 0;
    long idOffset = -minIncrement;
    for (int slot = 0; slot < page.count; slot++) {
      idOffset += (long) minIncrement + header.readInt();
      long endOffset = (long) page.dataEnd + header.readInt();
      Limits.checkRange("a record's id offset", idOffset, 0, Integer.MAX_VALUE);
      Limits.checkRange("a record's end", endOffset, 0, Character.MAX_VALUE);
      page.dataEnd = (int) endOffset;
      page.setEntry(slot, (int) idOffset, page.dataEnd);
      long previousId = slot == 0 ? page.baseId : page.getId(slot - 1);
      if (ReservationId.compareIds(page.getId(slot), previousId) < Math.min(slot, 1)) {
        throw new IllegalArgumentException("the id in slot " + slot + " of a page does not ascend");
      }
    }
    page.bytes = Arrays.copyOf(page.bytes, page.dataOffset + page.dataEnd);
    input.readFully(page.bytes, page.dataOffset, page.dataEnd);
    return page;
  }

  /**
   * Writes a part with the ids and lengths, and then the records. A count above {@link
   * #MAX_RECORDS} is followed by the ordinals.
   */
  @Override
  public void writeTo(DataOutputStream output) throws IOException {
    ByteWriter header = new ByteWriter(4 * count + 32).writeNumber(baseId);
    if (ordinals == null) {
      header.writeNumber(count);
    } else {
      header.writeNumber(MAX_RECORDS + count).writeBytes(Arrays.copyOf(ordinals, count));
    }
    int minIncrement = ordinals == null ? 1 : 0;
    int minIdOffset = 0;
    int start = dataStart;
    for (int slot = 0; slot < count; slot++) {
      int idOffset = getIdOffset(slot);
      int end = getEnd(slot);
      header.writeNumber(idOffset - minIdOffset).writeNumber(end - start);
      minIdOffset = idOffset + minIncrement;
      start = end;
    }
    kind.writePart(output, header.toByteArray());
    output.write(bytes, dataOffset + dataStart, getByteCount());
  }

  @Override
  public long getHeapBytes() {
    return (long) OBJECT_BYTES + bytes.length + (ordinals == null ? 0 : ordinals.length);
  }

  /** Reads each cache line of this object, and returns an arbitrary value. */
  int prefetchFields() {
    return count + (ordinals == null ? 0 : 1);
  }

  /** Reads the ends of the directory and of the records, and returns an arbitrary value. */
  int prefetchRecords() {
    return bytes[directoryStart]
        + bytes[directoryStart + ENTRY_BYTES * count - 1]
        + bytes[Math.min(dataOffset + dataStart, bytes.length - 1)]
        + bytes[dataOffset + dataEnd - 1];
  }

  long getBaseId() {
    return baseId;
  }

  int getCount() {
    return count;
  }

  long getId(int slot) {
    return ReservationId.createId(
        getBaseIndex() + getIdOffset(slot), ordinals == null ? 0 : ordinals[slot]);
  }

  /** Returns the slot of {@code id}, or {@code -1} minus the first slot with a higher id. */
  int findSlot(long id) {
    int low = 0;
    int high = count - 1;
    // The first probe is the oldest record.
    for (int middle = 0; low <= high; middle = (low + high) >>> 1) {
      int order = ReservationId.compareIds(getId(middle), id);
      if (order == 0) {
        return middle;
      }
      if (order < 0) {
        low = middle + 1;
      } else {
        high = middle - 1;
      }
    }
    return -1 - low;
  }

  ByteReader seekRecord(int slot, ByteReader reader) {
    return reader.moveTo(bytes, dataOffset + getStart(slot));
  }

  boolean canAppend(long id) {
    return count < MAX_RECORDS
        && getByteCount() < TARGET_BYTES
        && ReservationId.getIndex(id) - getBaseIndex() <= Integer.MAX_VALUE;
  }

  /** Returns the first slot whose id is above {@code id}, or the record count. */
  int findSlotAfter(long id) {
    int slot = findSlot(id);
    return slot >= 0 ? slot + 1 : -slot - 1;
  }

  /** Returns whether records have grown so much that further growth could overflow an offset. */
  boolean isOversized() {
    return getByteCount() > 2 * TARGET_BYTES;
  }

  /** Returns the records in pages of the usual size. */
  List<RecordPage> splitPage() {
    List<RecordPage> pages = new ArrayList<>();
    copyRecords(0, count, pages);
    pages.getLast().trimCapacity();
    return pages;
  }

  /**
   * Returns pages with the records of this one, and with {@code record} under the new {@code id}.
   */
  List<RecordPage> insertRecord(long id, byte[] record) {
    List<RecordPage> pages = new ArrayList<>();
    int slot = findSlotAfter(id);
    copyRecords(0, slot, pages);
    appendToPages(id, record, pages);
    copyRecords(slot, count, pages);
    pages.getLast().trimCapacity();
    return pages;
  }

  private void copyRecords(int fromSlot, int toSlot, List<RecordPage> pages) {
    for (int slot = fromSlot; slot < toSlot; slot++) {
      appendToPages(getId(slot), copyRecord(slot), pages);
    }
  }

  private void appendToPages(long id, byte[] record, List<RecordPage> pages) {
    if (pages.isEmpty() || !pages.getLast().canAppend(id)) {
      pages.add(new RecordPage(kind, id));
    }
    pages.getLast().appendRecord(id, record, record.length);
  }

  /** Makes the page immutable. */
  void freezeRecords() {
    frozen = true;
  }

  boolean isFrozen() {
    return frozen;
  }

  /** Returns a page with the same records that is not frozen. */
  RecordPage copyPage() {
    RecordPage copy = new RecordPage(kind, baseId);
    copy.count = count;
    copy.ordinals = ordinals == null ? null : ordinals.clone();
    copy.bytes = bytes.clone();
    copy.directoryStart = directoryStart;
    copy.dataOffset = dataOffset;
    copy.dataStart = dataStart;
    copy.dataEnd = dataEnd;
    return copy;
  }

  /** Appends the first {@code length} bytes of {@code record}. */
  void appendRecord(long id, byte[] record, int length) {
    checkGrowth(length);
    if (directoryStart + ENTRY_BYTES * count == dataOffset
        || dataOffset + dataEnd + length > bytes.length) {
      reserveCapacity(count + 1, getByteCount() + length);
    }
    if (ordinals != null || ReservationId.getOrdinal(id) != 0) {
      appendOrdinal(ReservationId.getOrdinal(id));
    }
    System.arraycopy(record, 0, bytes, dataOffset + dataEnd, length);
    dataEnd += length;
    setEntry(count++, (int) (ReservationId.getIndex(id) - getBaseIndex()), dataEnd);
    if (!canAppend(id)) {
      reallocateArrays(count, getByteCount());
    }
  }

  private void appendOrdinal(int ordinal) {
    if (ordinals == null || ordinals.length <= count) {
      ordinals = Arrays.copyOf(ordinals == null ? NO_BYTES : ordinals, dataOffset / ENTRY_BYTES);
    }
    ordinals[count] = (byte) ordinal;
  }

  void replaceRecord(int slot, byte[] record) {
    int growth = record.length - (getEnd(slot) - getStart(slot));
    checkGrowth(growth);
    if (dataOffset + dataEnd + growth > bytes.length) {
      reserveCapacity(count, getByteCount() + growth);
    }
    int end = dataOffset + getEnd(slot);
    System.arraycopy(bytes, end, bytes, end + growth, dataOffset + dataEnd - end);
    System.arraycopy(record, 0, bytes, dataOffset + getStart(slot), record.length);
    addToEnds(slot, count, growth);
    dataEnd += growth;
  }

  void removeRecord(int slot) {
    checkGrowth(0);
    int length = getEnd(slot) - getStart(slot);
    if (slot > 0) {
      int start = dataOffset + dataStart;
      System.arraycopy(bytes, start, bytes, start + length, getStart(slot) - dataStart);
      addToEnds(0, slot, length);
      System.arraycopy(
          bytes, directoryStart, bytes, directoryStart + ENTRY_BYTES, ENTRY_BYTES * slot);
    }
    dataStart += length;
    directoryStart += ENTRY_BYTES;
    count--;
    if (ordinals != null) {
      System.arraycopy(ordinals, slot + 1, ordinals, slot, count - slot);
    }
    if (bytes.length > 4 * getUsedBytes() + getSpareBytes()) {
      reallocateArrays(count, getByteCount());
    }
  }

  /** Frees the unused capacity of a page that takes no more records, if it exceeds a quarter. */
  void trimCapacity() {
    if (bytes.length > getUsedBytes() + getUsedBytes() / 4 + getSpareBytes()) {
      reallocateArrays(count, getByteCount());
    }
  }

  /** Returns whether this page and the following one, {@code next}, are sparse enough to merge. */
  boolean canMerge(RecordPage next) {
    return count + next.count <= MAX_MERGED_RECORDS
        && getByteCount() + next.getByteCount() < TARGET_BYTES
        && canAppend(next.getId(next.count - 1));
  }

  boolean isSparse() {
    return count < MAX_MERGED_RECORDS;
  }

  void appendPage(RecordPage next) {
    reallocateArrays(count + next.count, getByteCount() + next.getByteCount());
    for (int slot = 0; slot < next.count; slot++) {
      byte[] record = next.copyRecord(slot);
      appendRecord(next.getId(slot), record, record.length);
    }
  }

  private byte[] copyRecord(int slot) {
    return Arrays.copyOfRange(bytes, dataOffset + getStart(slot), dataOffset + getEnd(slot));
  }

  private void checkGrowth(int growth) {
    if (frozen || getByteCount() + growth > Character.MAX_VALUE) {
      throw new IllegalStateException(
          "page " + baseId + " cannot take " + (getByteCount() + growth) + " bytes");
    }
  }

  /** Returns the log index of {@link #baseId}, from which the ids' offsets count. */
  private long getBaseIndex() {
    return ReservationId.getIndex(baseId);
  }

  private int getByteCount() {
    return dataEnd - dataStart;
  }

  private int getUsedBytes() {
    return ENTRY_BYTES * count + getByteCount();
  }

  private int getSpareBytes() {
    return kind == SnapshotPart.HOLD_PAGE ? SPARE_HOLD_BYTES * count : 0;
  }

  private int getIdOffset(int slot) {
    return (int) INTS.get(bytes, directoryStart + ENTRY_BYTES * slot);
  }

  private int getStart(int slot) {
    return slot == 0 ? dataStart : getEnd(slot - 1);
  }

  private int getEnd(int slot) {
    return (char) CHARS.get(bytes, directoryStart + ENTRY_BYTES * slot + Integer.BYTES);
  }

  private void setEnd(int slot, int end) {
    CHARS.set(bytes, directoryStart + ENTRY_BYTES * slot + Integer.BYTES, (char) end);
  }

  private void setEntry(int slot, int idOffset, int end) {
    INTS.set(bytes, directoryStart + ENTRY_BYTES * slot, idOffset);
    setEnd(slot, end);
  }

  private void addToEnds(int fromSlot, int toSlot, int distance) {
    for (int slot = fromSlot; distance != 0 && slot < toSlot; slot++) {
      setEnd(slot, getEnd(slot) + distance);
    }
  }

  /** Makes room for {@code recordCount} records of {@code byteCount} bytes, and for half more. */
  private void reserveCapacity(int recordCount, int byteCount) {
    int recordCapacity = Math.min(recordCount + recordCount / 2 + 1, MAX_RECORDS);
    int spareBytes =
        Math.min(
            Math.ceilDiv(byteCount, recordCount) * (recordCapacity - recordCount),
            byteCount / 2 + SPARE_HOLD_BYTES);
    int byteCapacity = Math.min(byteCount + spareBytes, Character.MAX_VALUE);
    if (ENTRY_BYTES * recordCapacity <= dataOffset && dataOffset + byteCapacity <= bytes.length) {
      moveRecords(bytes, dataOffset);
    } else {
      reallocateArrays(recordCapacity, byteCapacity);
    }
  }

  private void reallocateArrays(int recordCapacity, int byteCapacity) {
    ordinals = ordinals == null ? null : Arrays.copyOf(ordinals, recordCapacity);
    moveRecords(
        new byte[ENTRY_BYTES * recordCapacity + byteCapacity], ENTRY_BYTES * recordCapacity);
  }

  /** Moves the directory to the start of {@code target}, and the records to its {@code offset}. */
  private void moveRecords(byte[] target, int offset) {
    System.arraycopy(bytes, directoryStart, target, 0, ENTRY_BYTES * count);
    System.arraycopy(bytes, dataOffset + dataStart, target, offset, getByteCount());
    bytes = target;
    directoryStart = 0;
    dataOffset = offset;
    addToEnds(0, count, -dataStart);
    dataEnd -= dataStart;
    dataStart = 0;
  }
}
