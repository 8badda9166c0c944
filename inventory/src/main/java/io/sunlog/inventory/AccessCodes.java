package io.sunlog.inventory;

import io.sunlog.statemachine.Snapshot;
import java.io.DataInputStream;
import java.io.IOException;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The access codes of one event, numbered from 1 in the order of their creation. The {@link
 * ReservationTable}s count their uses, so a sale does not change this table.
 */
final class AccessCodes {
  /** {@code channel} is a number of {@link Channels}. */
  record Code(int number, String text, int channel, int maxUses) {}

  private final RecordTable records = new RecordTable(SnapshotPart.ACCESS_CODE_PAGE);
  private final BuyerIndex numbersByHash = new BuyerIndex();
  private long modelledBytes;

  int getCount() {
    return records.getRecordCount();
  }

  long getModelledBytes() {
    return modelledBytes;
  }

  /** {@code number} is from 1 to {@link #getCount}. */
  Code getCode(int number) {
    ByteReader reader = new ByteReader();
    if (!records.seekRecord(number, reader)) {
      throw new IllegalStateException("access code " + number + " has no record");
    }
    return new Code(number, reader.readText(), reader.readInt(), reader.readInt());
  }

  @Nullable Code findCode(String text) {
    int hash = ByteSlice.encodeText(text).hashCode();
    for (long number = numbersByHash.findNextId(hash, 0);
        number != BuyerIndex.NO_ID;
        number = numbersByHash.findNextId(hash, number)) {
      Code code = getCode((int) number);
      if (code.text().equals(text)) {
        return code;
      }
    }
    return null;
  }

  /** Adds or replaces the code {@code text}. */
  void putCode(String text, int channel, int maxUses) {
    byte[] record =
        new ByteWriter().writeText(text).writeNumber(channel).writeNumber(maxUses).toByteArray();
    Code existing = findCode(text);
    if (existing != null) {
      records.replaceRecord(existing.number(), record);
      return;
    }
    ByteSlice encoded = ByteSlice.encodeText(text);
    records.appendRecord(getCount() + 1L, record);
    numbersByHash.addPair(encoded.hashCode(), getCount());
    modelledBytes += MemoryModel.ACCESS_CODE_BYTES + encoded.getLength();
  }

  void capturePages(List<Snapshot> parts) {
    records.capturePages(parts);
  }

  /** Appends a captured page. {@link #indexRestoredPages} must follow the last one. */
  void restorePage(DataInputStream input) throws IOException {
    records.restorePage(input);
  }

  void indexRestoredPages(int channelCount) {
    Limits.checkRange("the last access code's number", records.getLastId(), getCount(), getCount());
    int[] hashes = new int[getCount()];
    ByteSlice text = new ByteSlice();
    records.visitRecords(
        (number, reader) -> {
          hashes[(int) number - 1] = reader.readSlice(text).hashCode();
          Limits.checkRange("an access code's channel", reader.readInt(), 1, channelCount);
          modelledBytes += MemoryModel.ACCESS_CODE_BYTES + text.getLength();
        });
    numbersByHash.loadPairs(hashes, LongStream.rangeClosed(1, getCount()).toArray());
  }
}
