package io.sunlog.inventory;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Up to 128 byte records, sorted by id. A record costs 6 bytes beyond its content, and no object. A
 * page that a snapshot has captured is never modified, and is that snapshot's part.
 */
final class RecordPage implements SizedPart {
  private static final int MAX_RECORDS = 128;

  /** With one more record of the largest size, a page's offsets still fit in a char. */
  private static final int TARGET_BYTES = 8192;

  /** Adjacent pages with at most this many records together are merged. */
  private static final int MAX_MERGED_RECORDS = 16;

  /** This object and the headers of its arrays. */
  private static final int OBJECT_BYTES = 160;

  private final SnapshotPart kind;

  /** No id of this page is lower, and every id of the previous page is. */
  private final long baseId;

  /** The log index of {@link #baseId}, from which {@link #idOffsets} count. */
  private final long baseIndex;

  private boolean frozen;
  private int count;
  private int[] idOffsets = {};

  /** The {@link ReservationId#getOrdinal ordinals} of the ids, or null while all are 0. */
  private byte @Nullable [] ordinals;

  private char[] offsets = {0};
  private byte[] data = {};

  RecordPage(SnapshotPart kind, long baseId) {
    this.kind = kind;
    this.baseId = baseId;
    baseIndex = ReservationId.getIndex(baseId);
  }

  /** Reads what {@link #writeTo} wrote, after its first {@code kind}. */
  static RecordPage readPage(SnapshotPart kind, DataInputStream input) throws IOException {
    ByteReader header = new ByteReader().moveTo(SnapshotPart.readBody(input), 0);
    RecordPage page = new RecordPage(kind, header.readNumber());
    Limits.checkRange("a page's first index", page.baseIndex, 1, ReservationId.MAX_INDEX);
    page.count = header.readInt();
    if (page.count > MAX_RECORDS) {
      page.count -= MAX_RECORDS;
      page.ordinals = header.readBytes();
      Limits.checkRange("a page's ordinal count", page.ordinals.length, page.count, page.count);
    }
    Limits.checkRange("a page's record count", page.count, 1, MAX_RECORDS);
    page.idOffsets = new int[page.count];
    page.offsets = new char[page.count + 1];
    int minIncrement = page.ordinals == null ? 1 : 0;
    long idOffset = -minIncrement;
    for (int slot = 0; slot < page.count; slot++) {
      idOffset += (long) minIncrement + header.readInt();
      long endOffset = (long) page.offsets[slot] + header.readInt();
      Limits.checkRange("a record's id offset", idOffset, 0, Integer.MAX_VALUE);
      Limits.checkRange("a record's end", endOffset, 0, Character.MAX_VALUE);
      page.idOffsets[slot] = (int) idOffset;
      page.offsets[slot + 1] = (char) endOffset;
      long previousId = slot == 0 ? page.baseId : page.getId(slot - 1);
      if (ReservationId.compareIds(page.getId(slot), previousId) < Math.min(slot, 1)) {
        throw new IllegalArgumentException("the id in slot " + slot + " of a page does not ascend");
      }
    }
    page.data = new byte[page.getByteCount()];
    input.readFully(page.data);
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
    for (int slot = 0; slot < count; slot++) {
      header.writeNumber(idOffsets[slot] - (slot == 0 ? 0 : idOffsets[slot - 1] + minIncrement));
      header.writeNumber(offsets[slot + 1] - offsets[slot]);
    }
    kind.writePart(output, header.toByteArray());
    output.write(data, 0, getByteCount());
  }

  @Override
  public long getHeapBytes() {
    return OBJECT_BYTES + data.length + (Integer.BYTES + Character.BYTES + 1L) * offsets.length;
  }

  long getBaseId() {
    return baseId;
  }

  int getCount() {
    return count;
  }

  long getId(int slot) {
    return ReservationId.createId(
        baseIndex + idOffsets[slot], ordinals == null ? 0 : ordinals[slot]);
  }

  /** Returns the slot of {@code id}, or {@code -1} minus the first slot with a higher id. */
  int findSlot(long id) {
    int low = 0;
    int high = count - 1;
    while (low <= high) {
      int middle = (low + high) >>> 1;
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
    return reader.moveTo(data, offsets[slot]);
  }

  boolean canAppend(long id) {
    return count < MAX_RECORDS
        && getByteCount() < TARGET_BYTES
        && ReservationId.getIndex(id) - baseIndex <= Integer.MAX_VALUE;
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
    pages.getLast().appendRecord(id, record);
  }

  /** Makes the page immutable. */
  void freezeRecords() {
    frozen = true;
  }

  /** Returns this page, or a copy if it is frozen. */
  RecordPage getWritablePage() {
    if (!frozen) {
      return this;
    }
    RecordPage copy = new RecordPage(kind, baseId);
    copy.count = count;
    copy.idOffsets = idOffsets.clone();
    copy.ordinals = ordinals == null ? null : ordinals.clone();
    copy.offsets = offsets.clone();
    copy.data = data.clone();
    return copy;
  }

  void appendRecord(long id, byte[] record) {
    if (count == idOffsets.length) {
      reallocateArrays(Math.clamp(2L * count, 4, MAX_RECORDS), data.length);
    }
    idOffsets[count] = (int) (ReservationId.getIndex(id) - baseIndex);
    if (ordinals == null && ReservationId.getOrdinal(id) != 0) {
      ordinals = new byte[idOffsets.length];
    }
    if (ordinals != null) {
      ordinals[count] = (byte) ReservationId.getOrdinal(id);
    }
    offsets[count + 1] = offsets[count];
    count++;
    replaceRecord(count - 1, record);
    if (!canAppend(id)) {
      reallocateArrays(count, getByteCount());
    }
  }

  void replaceRecord(int slot, byte[] record) {
    int growth = record.length - (offsets[slot + 1] - offsets[slot]);
    int byteCount = getByteCount() + growth;
    if (frozen || byteCount > Character.MAX_VALUE) {
      throw new IllegalStateException("page " + baseId + " cannot take " + byteCount + " bytes");
    }
    if (byteCount > data.length) {
      data = Arrays.copyOf(data, Math.max(data.length + data.length / 2, byteCount));
    }
    int end = offsets[slot + 1];
    System.arraycopy(data, end, data, end + growth, getByteCount() - end);
    System.arraycopy(record, 0, data, offsets[slot], record.length);
    for (int next = slot + 1; next <= count; next++) {
      offsets[next] = (char) (offsets[next] + growth);
    }
  }

  void removeRecord(int slot) {
    replaceRecord(slot, new byte[0]);
    count--;
    System.arraycopy(idOffsets, slot + 1, idOffsets, slot, count - slot);
    if (ordinals != null) {
      System.arraycopy(ordinals, slot + 1, ordinals, slot, count - slot);
    }
    System.arraycopy(offsets, slot + 1, offsets, slot, count - slot + 1);
    if (4 * count < idOffsets.length) {
      reallocateArrays(count, getByteCount());
    }
  }

  /** Frees the unused capacity of a page that takes no more records, if it exceeds a quarter. */
  void trimCapacity() {
    if (4 * idOffsets.length > 5 * count || 4 * data.length > 5 * getByteCount()) {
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
      appendRecord(next.getId(slot), next.copyRecord(slot));
    }
  }

  private byte[] copyRecord(int slot) {
    return Arrays.copyOfRange(data, offsets[slot], offsets[slot + 1]);
  }

  private int getByteCount() {
    return offsets[count];
  }

  private void reallocateArrays(int recordCapacity, int byteCapacity) {
    idOffsets = Arrays.copyOf(idOffsets, recordCapacity);
    ordinals = ordinals == null ? null : Arrays.copyOf(ordinals, recordCapacity);
    offsets = Arrays.copyOf(offsets, recordCapacity + 1);
    data = Arrays.copyOf(data, byteCapacity);
  }
}
