package io.sunlog.core.model.log;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32C;

/** Encodes consecutive feed records for a peer: the first one's term, the records, and a CRC. */
public final class FeedPageCodec {
  /** The prefix that {@link #decodeFirstTerm} needs. */
  public static final int TERM_BYTES = Long.BYTES;

  private static final List<AppliedEntry.Disposition> DISPOSITIONS =
      List.of(AppliedEntry.Disposition.values());

  private FeedPageCodec() {}

  /** Encodes at least one record, and omits the last of several if it exceeds {@code maxBytes}. */
  public static byte[] encodePage(List<AppliedEntry> records, int maxBytes) {
    AppliedEntry last = records.getLast();
    boolean omitsLast =
        records.size() > 1
            && (long) last.entry().getEncoded().length + last.result().length > maxBytes;
    ByteOutput output = new ByteOutput(1024);
    output.writeFixedLong(records.getFirst().entry().getTerm());
    for (AppliedEntry record : records.subList(0, records.size() - (omitsLast ? 1 : 0))) {
      writeArray(record.entry().getEncoded(), output);
      output.writeVarLong(DISPOSITIONS.indexOf(record.disposition()));
      writeArray(record.result(), output);
    }
    output.writeFixedLong(0);
    byte[] page = output.toArray();
    ByteBuffer.wrap(page).putLong(page.length - Long.BYTES, computeChecksum(page));
    return page;
  }

  public static long decodeFirstTerm(byte[] prefix) {
    return new ByteInput(prefix, 0).readFixedLong();
  }

  /**
   * Returns no records unless {@code page} is intact, and has one for each index from its first.
   */
  public static List<AppliedEntry> decodePage(byte[] page, long fromIndex) {
    int endOffset = page.length - Long.BYTES;
    if (endOffset < 0 || new ByteInput(page, endOffset).readFixedLong() != computeChecksum(page)) {
      return List.of();
    }
    List<AppliedEntry> records = new ArrayList<>();
    try {
      for (ByteInput input = new ByteInput(page, TERM_BYTES); input.getOffset() < endOffset; ) {
        LogEntry entry = LogEntry.wrap(readArray(page, input));
        if (entry.getIndexCount() != 1 || entry.getIndex() != fromIndex + records.size()) {
          return List.of();
        }
        int ordinal = input.readInt("disposition", 0, DISPOSITIONS.size() - 1);
        records.add(new AppliedEntry(entry, DISPOSITIONS.get(ordinal), readArray(page, input)));
      }
      return records;
    } catch (IllegalArgumentException _) {
      return List.of();
    }
  }

  private static void writeArray(byte[] bytes, ByteOutput output) {
    output.writeVarLong(bytes.length);
    output.writeBytes(bytes, 0, bytes.length);
  }

  private static byte[] readArray(byte[] page, ByteInput input) {
    int start = input.skipBytes(input.readInt("length", 0, page.length));
    return Arrays.copyOfRange(page, start, input.getOffset());
  }

  private static long computeChecksum(byte[] page) {
    CRC32C checksum = new CRC32C();
    checksum.update(page, 0, page.length - Long.BYTES);
    return checksum.getValue();
  }
}
