package io.sunlog.node.codec;

import static io.sunlog.node.codec.WireReader.checkRange;

import io.sunlog.core.log.AppliedEntry;
import io.sunlog.core.log.FeedCoverage;
import io.sunlog.core.log.FeedExtent;
import io.sunlog.core.log.IndexSet;
import io.sunlog.core.log.LogEntry;
import io.sunlog.core.log.LogPosition;
import io.sunlog.core.message.Message;
import io.sunlog.core.transfer.TransferPacer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/** The wire format of a {@link FeedCoverage}, and of a feed message after its message tag. */
final class FeedCodec {
  private static final int EXTENT_REQUEST = 0;
  private static final int EXTENT_REPLY = 1;
  private static final int CHUNK_REQUEST = 2;
  private static final int CHUNK = 3;
  private static final int READ_REQUEST = 4;
  private static final int READ_REPLY = 5;
  private static final int TERM_ENDS_REQUEST = 6;
  private static final int TERM_ENDS_REPLY = 7;
  private static final int RECORD_HEADER = 8;
  private static final int RESULT_REQUEST = 9;
  private static final int RESULT_CHUNK = 10;
  private static final int PIN = 11;

  /** Bounds indexes and offsets, so that the sum of two cannot overflow. */
  private static final long MAX_VALUE = Long.MAX_VALUE / 2;

  private static final List<AppliedEntry.Disposition> DISPOSITIONS =
      List.of(AppliedEntry.Disposition.values());

  private FeedCodec() {}

  static void writeCoverage(FeedCoverage coverage, WireWriter writer) {
    writer.writeVarLong(coverage.retentionIndex());
    writer.writeVarLong(coverage.expiryIndex());
    writer.writeVarLong(coverage.lastIndex());
    writeIndexSet(coverage.stored(), writer);
    writeIndexSet(coverage.absent(), writer);
  }

  static FeedCoverage readCoverage(WireReader reader) {
    return new FeedCoverage(
        readBoundedLong(reader, "retentionIndex", 1),
        readBoundedLong(reader, "expiryIndex", 1),
        readBoundedLong(reader, "lastIndex", 0),
        readIndexSet(reader),
        readIndexSet(reader));
  }

  static void writeMessage(Message.FeedMessage message, WireWriter writer) {
    switch (message) {
      case Message.FeedExtentRequest request -> {
        writer.writeByte(EXTENT_REQUEST);
        writeRange(request.gap(), writer);
      }
      case Message.FeedExtentReply reply -> {
        writer.writeByte(EXTENT_REPLY);
        writeRange(reply.gap(), writer);
        FeedExtent extent = reply.extent();
        writer.writeBoolean(extent != null);
        if (extent != null) {
          writeExtent(extent, writer);
        }
      }
      case Message.FeedChunkRequest request -> {
        writer.writeByte(CHUNK_REQUEST);
        writeExtent(request.extent(), writer);
        writer.writeVarLong(request.offset());
        writer.writeVarLong(request.maxBytes());
      }
      case Message.FeedChunk chunk -> {
        writer.writeByte(CHUNK);
        writeExtent(chunk.extent(), writer);
        writer.writeVarLong(chunk.offset());
        writer.writeBytes(chunk.data());
      }
      case Message.FeedPin pin -> {
        writer.writeByte(PIN);
        writer.writeVarLong(pin.fromIndex());
      }
      case Message.TermEndsRequest request -> {
        writer.writeByte(TERM_ENDS_REQUEST);
        writer.writeVarLong(request.maxTerm());
      }
      case Message.TermEndsReply reply -> {
        writer.writeByte(TERM_ENDS_REPLY);
        writer.writeVarLong(reply.termEnds().size());
        for (LogPosition termEnd : reply.termEnds()) {
          writer.writeVarLong(termEnd.term());
          writer.writeVarLong(termEnd.index());
        }
      }
      case Message.FeedReadRequest request -> {
        writer.writeByte(READ_REQUEST);
        writer.writeVarLong(request.fromIndex());
        writer.writeVarLong(request.maxCount());
        writer.writeVarLong(request.maxBytes());
      }
      case Message.FeedReadReply reply -> {
        writer.writeByte(READ_REPLY);
        writer.writeVarLong(reply.fromIndex());
        writer.writeVarLong(reply.records().size());
        for (AppliedEntry record : reply.records()) {
          writeRecord(record, writer);
        }
      }
      case Message.FeedRecordHeader header -> {
        writer.writeByte(RECORD_HEADER);
        writer.writeVarLong(header.position().index());
        writer.writeVarLong(header.position().term());
        writer.writeEnum(header.disposition());
        writer.writeVarLong(header.entryBytes());
        writer.writeVarLong(header.resultBytes());
        writer.writeSigned(header.checksum());
      }
      case Message.FeedResultRequest request -> {
        writer.writeByte(RESULT_REQUEST);
        writer.writeVarLong(request.index());
        writer.writeVarLong(request.offset());
      }
      case Message.FeedResultChunk chunk -> {
        writer.writeByte(RESULT_CHUNK);
        writer.writeVarLong(chunk.index());
        writer.writeVarLong(chunk.offset());
        writer.writeBytes(chunk.data());
      }
    }
  }

  /** {@code entryReader} reads and validates one entry from {@code reader}. */
  static Message readMessage(WireReader reader, Supplier<LogEntry> entryReader) {
    int tag = reader.readByte("feed message tag");
    return switch (tag) {
      case EXTENT_REQUEST -> new Message.FeedExtentRequest(readRange(reader, 1));
      case EXTENT_REPLY ->
          new Message.FeedExtentReply(
              readRange(reader, 1), reader.readBoolean("hasExtent") ? readExtent(reader) : null);
      case CHUNK_REQUEST ->
          new Message.FeedChunkRequest(
              readExtent(reader), readBoundedLong(reader, "offset", 0), readMaxBytes(reader));
      case CHUNK ->
          new Message.FeedChunk(
              readExtent(reader), readBoundedLong(reader, "offset", 0), reader.readBytes("data"));
      case READ_REQUEST ->
          new Message.FeedReadRequest(
              readBoundedLong(reader, "fromIndex", 1),
              reader.readInt("maxCount", 1, Integer.MAX_VALUE),
              readMaxBytes(reader));
      case READ_REPLY -> readRecords(reader, entryReader);
      case RECORD_HEADER -> readRecordHeader(reader);
      case RESULT_REQUEST ->
          new Message.FeedResultRequest(
              readBoundedLong(reader, "index", 1), reader.readInt("offset", 0, Integer.MAX_VALUE));
      case RESULT_CHUNK ->
          new Message.FeedResultChunk(
              readBoundedLong(reader, "index", 1),
              reader.readInt("offset", 0, Integer.MAX_VALUE),
              reader.readBytes("data"));
      case TERM_ENDS_REQUEST -> new Message.TermEndsRequest(readBoundedLong(reader, "maxTerm", 0));
      case TERM_ENDS_REPLY -> readTermEnds(reader);
      case PIN -> new Message.FeedPin(readBoundedLong(reader, "fromIndex", 1));
      default -> throw new MalformedMessageException("unknown feed message tag " + tag);
    };
  }

  private static Message readTermEnds(WireReader reader) {
    List<LogPosition> termEnds = new ArrayList<>();
    for (int count = reader.readCount("termEnds.size", 2); count > 0; count--) {
      termEnds.add(
          new LogPosition(readBoundedLong(reader, "term", 0), readBoundedLong(reader, "index", 0)));
    }
    return new Message.TermEndsReply(termEnds);
  }

  private static Message readRecords(WireReader reader, Supplier<LogEntry> entryReader) {
    long fromIndex = readBoundedLong(reader, "fromIndex", 1);
    int count = reader.readCount("records.size", 3 * Long.BYTES);
    List<AppliedEntry> records = new ArrayList<>(count);
    for (long index = fromIndex; index < fromIndex + count; index++) {
      records.add(readRecord(reader, entryReader, index));
    }
    return new Message.FeedReadReply(fromIndex, records);
  }

  private static Message.FeedRecordHeader readRecordHeader(WireReader reader) {
    long index = readBoundedLong(reader, "index", 1);
    long term = readBoundedLong(reader, "term", 0);
    return new Message.FeedRecordHeader(
        new LogPosition(term, index),
        reader.readEnum("disposition", DISPOSITIONS),
        reader.readInt("entryBytes", 1, LogEntry.MAX_ENCODED_BYTES),
        reader.readInt("resultBytes", 0, Integer.MAX_VALUE - LogEntry.MAX_ENCODED_BYTES),
        reader.readSignedLong("checksum"));
  }

  private static void writeRecord(AppliedEntry record, WireWriter writer) {
    writer.writeBytes(record.entry().getEncoded());
    writer.writeEnum(record.disposition());
    writer.writeBytes(record.result());
  }

  private static AppliedEntry readRecord(
      WireReader reader, Supplier<LogEntry> entryReader, long index) {
    LogEntry entry = entryReader.get();
    checkRange("entry index count", entry.getIndexCount(), 1, 1);
    checkRange("entry index", entry.getIndex(), index, index);
    return new AppliedEntry(
        entry, reader.readEnum("disposition", DISPOSITIONS), reader.readBytes("result"));
  }

  private static void writeExtent(FeedExtent extent, WireWriter writer) {
    writeRange(extent.indexes(), writer);
    writer.writeSigned(extent.createdMillis());
    writer.writeVarLong(extent.segmentIndex());
    writer.writeVarLong(extent.startOffset());
    writer.writeVarLong(extent.sizeBytes());
  }

  private static FeedExtent readExtent(WireReader reader) {
    return new FeedExtent(
        readRange(reader, 1),
        reader.readSignedLong("createdMillis"),
        readBoundedLong(reader, "segmentIndex", 1),
        readBoundedLong(reader, "startOffset", 0),
        readBoundedLong(reader, "sizeBytes", 1));
  }

  private static void writeIndexSet(IndexSet indexes, WireWriter writer) {
    writer.writeVarLong(indexes.ranges().size());
    indexes.ranges().forEach(range -> writeRange(range, writer));
  }

  private static IndexSet readIndexSet(WireReader reader) {
    List<IndexSet.Range> ranges = new ArrayList<>();
    for (int count = reader.readCount("ranges.size", 2); count > 0; count--) {
      ranges.add(readRange(reader, ranges.isEmpty() ? 1 : ranges.getLast().last() + 2));
    }
    return new IndexSet(ranges);
  }

  private static void writeRange(IndexSet.Range range, WireWriter writer) {
    writer.writeVarLong(range.first());
    writer.writeVarLong(range.last());
  }

  private static IndexSet.Range readRange(WireReader reader, long minIndex) {
    long first = readBoundedLong(reader, "range.first", minIndex);
    return new IndexSet.Range(first, readBoundedLong(reader, "range.last", first));
  }

  private static int readMaxBytes(WireReader reader) {
    return reader.readInt("maxBytes", 1, TransferPacer.MAX_PENDING_BYTES);
  }

  private static long readBoundedLong(WireReader reader, String field, long min) {
    return checkRange(field, reader.readVarLong(field), min, MAX_VALUE);
  }
}
