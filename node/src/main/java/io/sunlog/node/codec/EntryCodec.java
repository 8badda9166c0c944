package io.sunlog.node.codec;

import static io.sunlog.core.support.Invariants.checkInvariant;

import io.sunlog.core.log.LogEntry;
import io.sunlog.core.log.LogPosition;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Encodes consecutive log entries without what each shares with its predecessor: the index, the
 * term, most of the log time, and the leading bytes of the intent and the origin.
 */
final class EntryCodec {
  /** The low bit of an entry's first byte, whose other bits count the shared bytes. */
  private static final int NEW_TERM_FLAG = 1;

  private static final int MAX_SHARED_BYTES = 31;

  /** That byte, the step of the log time, and the length of the remaining bytes. */
  private static final int MIN_ENTRY_BYTES = 3;

  private EntryCodec() {}

  /** Writes {@code entries}, which must follow {@code previous}. */
  static void writeEntries(LogPosition previous, List<LogEntry> entries, WireWriter writer) {
    writer.writeVarLong(entries.size());
    LogEntry last = null;
    for (LogEntry entry : entries) {
      long lastIndex = last == null ? previous.index() : last.getLastIndex();
      checkInvariant(
          entry.getFirstIndex() == lastIndex + 1,
          "entry index %d follows %d",
          entry.getFirstIndex(),
          lastIndex);
      boolean newTerm = entry.getTerm() != (last == null ? previous.term() : last.getTerm());
      int sharedBytes = last == null ? 0 : countSharedBytes(last.getEncoded(), entry.getEncoded());
      writer.writeByte(sharedBytes << 1 | (newTerm ? NEW_TERM_FLAG : 0));
      if (newTerm) {
        writer.writeVarLong(entry.getTerm());
      }
      writer.writeSigned(entry.getLogTimeMillis() - (last == null ? 0 : last.getLogTimeMillis()));
      writer.writeBytes(entry.getEncoded(), LogEntry.HEADER_BYTES + sharedBytes);
      last = entry;
    }
  }

  /** Reads the entries after {@code previous}, whose terms must not exceed {@code maxTerm}. */
  static List<LogEntry> readEntries(LogPosition previous, long maxTerm, WireReader reader) {
    int count = reader.readCount("entries.size", MIN_ENTRY_BYTES);
    List<LogEntry> entries = new ArrayList<>(count);
    LogPosition position = previous;
    long logTimeMillis = 0;
    byte[] last = new byte[LogEntry.HEADER_BYTES];
    while (entries.size() < count) {
      int maxSharedBytes = Math.min(MAX_SHARED_BYTES, last.length - LogEntry.HEADER_BYTES);
      int sharedAndFlag = reader.readInt("entry prefix", 0, maxSharedBytes << 1 | NEW_TERM_FLAG);
      long term =
          (sharedAndFlag & NEW_TERM_FLAG) == 0 ? position.term() : reader.readVarLong("entry term");
      WireReader.checkRange("entry term", term, position.term(), maxTerm);
      logTimeMillis += reader.readSignedLong("entry time");
      int prefixBytes = LogEntry.HEADER_BYTES + (sharedAndFlag >> 1);
      byte[] encoded = reader.readBytes("entry", LogEntry.MAX_ENCODED_BYTES, prefixBytes);
      System.arraycopy(last, 0, encoded, 0, prefixBytes);
      ByteBuffer.wrap(encoded).putLong(position.index() + 1).putLong(term).putLong(logTimeMillis);
      entries.add(wrapEntry(encoded));
      position = entries.getLast().getPosition();
      WireReader.checkRange("entry index", position.index(), 1, Long.MAX_VALUE);
      last = encoded;
    }
    return entries;
  }

  private static int countSharedBytes(byte[] first, byte[] second) {
    int start = LogEntry.HEADER_BYTES;
    int end = Math.min(start + MAX_SHARED_BYTES, Math.min(first.length, second.length));
    int mismatch = Arrays.mismatch(first, start, end, second, start, end);
    return mismatch < 0 ? end - start : mismatch;
  }

  static LogEntry wrapEntry(byte[] encoded) {
    try {
      return LogEntry.wrap(encoded);
    } catch (IllegalArgumentException e) {
      throw new MalformedMessageException("invalid entry: " + e.getMessage(), e);
    }
  }
}
