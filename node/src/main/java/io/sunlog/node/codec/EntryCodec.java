package io.sunlog.node.codec;

import static io.sunlog.core.model.support.Invariants.checkInvariant;

import io.sunlog.core.model.log.LogEntry;
import io.sunlog.core.model.log.LogPosition;
import io.sunlog.core.model.message.CommitOffer;
import io.sunlog.core.model.message.Message;
import io.sunlog.core.model.support.ReplicaSets;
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

  static void writeAppend(Message.Append append, WireWriter writer) {
    writer.writeVarLong(append.term());
    writer.writeVarLong(append.takeoverIndex());
    writer.writeBoolean(append.leading());
    writer.writeBoolean(append.replyRequested());
    writer.writeVarLong(append.previous().term());
    writer.writeVarLong(append.previous().index());
    writeEntries(append.previous(), append.entries(), writer);
    writer.writeVarLong(append.commitIndex());
    writer.writeVarLong(append.quorumReaders());
    writer.writeVarLong(append.relayRecipients());
    writeOffer(append.offer(), writer);
  }

  private static void writeOffer(CommitOffer offer, WireWriter writer) {
    writer.writeVarLong(offer.gateways());
    if (offer.gateways() != ReplicaSets.EMPTY) {
      writer.writeVarLong(offer.index());
      writer.writeVarLong(offer.follower());
      writer.writeFixedLong(offer.followerBootId());
    }
  }

  private static CommitOffer readOffer(WireReader reader, int replicaCount) {
    int gateways = reader.readInt("offer.gateways", 0, ReplicaSets.ofAll(replicaCount));
    return gateways == ReplicaSets.EMPTY
        ? CommitOffer.NONE
        : new CommitOffer(
            reader.readNonNegativeLong("offer.index"),
            gateways,
            reader.readInt("offer.follower", 0, replicaCount - 1),
            reader.readFixedLong("offer.followerBootId"));
  }

  static Message.Append readAppend(WireReader reader, int replicaCount) {
    long term = reader.readNonNegativeLong("term");
    long takeoverIndex = reader.readNonNegativeLong("takeoverIndex");
    boolean leading = reader.readBoolean("leading");
    boolean replyRequested = reader.readBoolean("replyRequested");
    LogPosition previous =
        new LogPosition(reader.readNonNegativeLong("term"), reader.readNonNegativeLong("index"));
    return new Message.Append(
        term,
        takeoverIndex,
        leading,
        replyRequested,
        previous,
        readEntries(previous, reader),
        reader.readNonNegativeLong("commitIndex"),
        reader.readInt("quorumReaders", 0, ReplicaSets.ofAll(replicaCount)),
        reader.readInt("relayRecipients", 0, ReplicaSets.ofAll(replicaCount)),
        readOffer(reader, replicaCount));
  }

  /** Writes consecutive {@code entries} after the index that precedes them. */
  static void writeRun(LogEntry[] entries, WireWriter writer) {
    long previousIndex = entries.length == 0 ? 0 : entries[0].getFirstIndex() - 1;
    writer.writeVarLong(previousIndex);
    writeEntries(new LogPosition(0, previousIndex), Arrays.asList(entries), writer);
  }

  static LogEntry[] readRun(WireReader reader) {
    return readEntries(new LogPosition(0, reader.readNonNegativeLong("previousIndex")), reader)
        .toArray(LogEntry[]::new);
  }

  /** Writes {@code entries}, which must follow {@code previous}. */
  private static void writeEntries(
      LogPosition previous, List<LogEntry> entries, WireWriter writer) {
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

  private static List<LogEntry> readEntries(LogPosition previous, WireReader reader) {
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
      WireReader.checkRange("entry term", term, position.term(), Long.MAX_VALUE);
      logTimeMillis += reader.readSignedLong("entry time");
      int prefixBytes = LogEntry.HEADER_BYTES + (sharedAndFlag >> 1);
      byte[] encoded = reader.readBytes("entry", LogEntry.MAX_ENCODED_BYTES, prefixBytes);
      System.arraycopy(last, 0, encoded, 0, prefixBytes);
      ByteBuffer.wrap(encoded).putLong(position.index() + 1).putLong(term).putLong(logTimeMillis);
      entries.add(LogEntry.wrap(encoded));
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
}
