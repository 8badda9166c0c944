package io.sunlog.inventory;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;

/**
 * The kinds of part in an inventory snapshot. Each is its ordinal, a 4-byte length and a body,
 * which a page follows with its records. An {@link #EVENT} is followed by the other parts of that
 * event.
 */
enum SnapshotPart {
  /** Its body has the streams. */
  END,
  EVENT,
  EXPIRED_HOLDS,
  HOLD_PAGE,
  ORDER_PAGE,
  BLOCKED_SEATS,
  /**
   * Replaces {@link #EVENT} for an event that has categories or rows, is cancelled, or has a
   * creation index, which is the last field.
   */
  EXTENDED_EVENT,
  /** An {@link #EXTENDED_EVENT} with {@link SaleTimes} before the creation index. */
  SCHEDULED_EVENT,
  CHANNELS,
  ACCESS_CODE_PAGE,
  GROUP,
  ORDER_INDEX,
  ORDER_INDEX_CHUNK,
  ORDER_INDEX_RUN;

  private static final SnapshotPart[] VALUES = values();
  private static final int MAX_BODY_BYTES = 8 << 20;

  static SnapshotPart readKind(DataInputStream input) throws IOException {
    return getKind(input.readUnsignedByte());
  }

  static SnapshotPart getKind(int ordinal) {
    Limits.checkRange("a part's kind", ordinal, 0, VALUES.length - 1);
    return VALUES[ordinal];
  }

  static byte[] readBody(DataInputStream input) throws IOException {
    int length = input.readInt();
    Limits.checkRange("a part's length", length, 0, MAX_BODY_BYTES);
    byte[] body = new byte[length];
    input.readFully(body);
    return body;
  }

  void writePart(DataOutputStream output, byte[] body) throws IOException {
    writeHeader(output, body.length);
    output.write(body);
  }

  @SuppressWarnings("EnumOrdinal") // The snapshot has a version.
  void writeHeader(DataOutputStream output, int bodyBytes) throws IOException {
    output.writeByte(ordinal());
    output.writeInt(bodyBytes);
  }
}
