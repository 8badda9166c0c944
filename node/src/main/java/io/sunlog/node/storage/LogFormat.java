package io.sunlog.node.storage;

import io.sunlog.core.model.log.LogPosition;
import java.io.IOException;
import java.nio.ByteBuffer;

/**
 * The layout of a log segment: a file header, frames, a trailer and zeros.
 *
 * <p>A frame holds the records of one fsync. A trailer is a frame header without records, which the
 * next frame overwrites. Any header is written only when all bytes before it are durable, so a
 * valid header after an invalid frame proves that the frame is damaged rather than torn.
 *
 * <p>A frame's header has four fields of 4 bytes: {@link #FRAME_MAGIC}, the length of the records,
 * their CRC32C, and a CRC32C of the segment's number, the frame's offset and those two fields. A
 * record's body is a type byte and its data. A position is a term and an index of 8 bytes each. The
 * metadata follows each segment's {@link #CHECKPOINT}.
 */
final class LogFormat {
  /** The file header's fields are the segment's number, preallocated size and owner. */
  static final int FIRST_FRAME_OFFSET = FileKind.HEADER_BYTES + 3 * Long.BYTES;

  /** Negative, so that it differs from the length with which a record starts. */
  static final int FRAME_MAGIC = 0xf7534c46;

  static final int FRAME_HEADER_BYTES = 4 * Integer.BYTES;

  /** The length field of the trailer at the end of the log. */
  static final int END_OF_LOG = 0;

  /** The length field of a trailer after which the log continues in the next segment. */
  static final int END_OF_SEGMENT = -1;

  /** The result of {@link #readFrameLength} where there is no valid header. */
  static final int INVALID_HEADER = -2;

  /** A record with an encoded entry. */
  static final byte ENTRY = 1;

  /** A record with the metadata. */
  static final byte METADATA = 2;

  /** A segment's first record, with the last position of the log before it. */
  static final byte CHECKPOINT = 3;

  /** A record with a position, after which the entries are removed. */
  static final byte TRUNCATE = 4;

  /** A record with a position, after which an empty log restarts. */
  static final byte RESET = 5;

  /** The size of a record without the data that follows its type. */
  static final int RECORD_OVERHEAD_BYTES = Records.HEADER_BYTES + 1;

  static final int POSITION_RECORD_BYTES = RECORD_OVERHEAD_BYTES + 2 * Long.BYTES;

  private static final int LENGTH_OFFSET = 4;
  private static final int BODY_CHECKSUM_OFFSET = 8;
  private static final int HEADER_CHECKSUM_OFFSET = 12;

  private LogFormat() {}

  static void putRecord(ByteBuffer frame, byte type, byte[] data) {
    int start = Records.beginRecord(frame);
    frame.put(type).put(data);
    Records.endRecord(frame, start);
  }

  static void putRecord(ByteBuffer frame, byte type, LogPosition position) {
    int start = Records.beginRecord(frame);
    frame.put(type).putLong(position.term()).putLong(position.index());
    Records.endRecord(frame, start);
  }

  /** Fills in the header of {@code frame}, whose records end at its position, and flips it. */
  static ByteBuffer finishFrame(ByteBuffer frame, long segment, long offset) {
    int length = frame.position() - FRAME_HEADER_BYTES;
    int bodyChecksum = Records.computeChecksum(frame, FRAME_HEADER_BYTES, length);
    return putHeader(frame.flip(), segment, offset, length, bodyChecksum);
  }

  static void writeTrailer(FileSystem.File file, long segment, long offset, int kind)
      throws IOException {
    file.write(
        putHeader(ByteBuffer.allocate(FRAME_HEADER_BYTES), segment, offset, kind, 0), offset);
  }

  /** Returns the length field of the header at {@code offset}, or {@link #INVALID_HEADER}. */
  static int readFrameLength(ByteBuffer content, long segment, int offset) {
    if (offset > content.limit() - FRAME_HEADER_BYTES || content.getInt(offset) != FRAME_MAGIC) {
      return INVALID_HEADER;
    }
    int length = content.getInt(offset + LENGTH_OFFSET);
    int bodyChecksum = content.getInt(offset + BODY_CHECKSUM_OFFSET);
    int expected = computeHeaderChecksum(segment, offset, length, bodyChecksum);
    return content.getInt(offset + HEADER_CHECKSUM_OFFSET) == expected ? length : INVALID_HEADER;
  }

  /** Returns whether the {@code length} bytes after the header at {@code offset} are intact. */
  static boolean isBodyValid(ByteBuffer content, int offset, int length) {
    int start = offset + FRAME_HEADER_BYTES;
    return length > 0
        && length <= content.limit() - start
        && Records.computeChecksum(content, start, length)
            == content.getInt(offset + BODY_CHECKSUM_OFFSET);
  }

  /** Returns the offset of the first valid header from {@code fromOffset}, or -1. */
  static int findHeader(ByteBuffer content, long segment, int fromOffset) {
    for (int offset = fromOffset; offset <= content.limit() - FRAME_HEADER_BYTES; offset++) {
      if (readFrameLength(content, segment, offset) != INVALID_HEADER) {
        return offset;
      }
    }
    return -1;
  }

  private static ByteBuffer putHeader(
      ByteBuffer frame, long segment, long offset, int length, int bodyChecksum) {
    return frame
        .putInt(0, FRAME_MAGIC)
        .putInt(LENGTH_OFFSET, length)
        .putInt(BODY_CHECKSUM_OFFSET, bodyChecksum)
        .putInt(
            HEADER_CHECKSUM_OFFSET, computeHeaderChecksum(segment, offset, length, bodyChecksum));
  }

  /** Covers the header's location, so that a copy elsewhere is invalid. */
  private static int computeHeaderChecksum(
      long segment, long offset, int length, int bodyChecksum) {
    ByteBuffer fields = ByteBuffer.allocate(2 * Long.BYTES + 2 * Integer.BYTES);
    fields.putLong(segment).putLong(offset).putInt(length).putInt(bodyChecksum);
    return Records.computeChecksum(fields, 0, fields.capacity());
  }
}
