package io.sunlog.node.storage;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** The framing that all files share: body length, CRC32C of the body, body. */
final class Records {
  static final int HEADER_BYTES = 2 * Integer.BYTES;

  private Records() {}

  /** Skips the header in {@code output}, and returns the argument for {@link #endRecord}. */
  static int beginRecord(ByteBuffer output) {
    int start = output.position();
    output.position(start + HEADER_BYTES);
    return start;
  }

  static void endRecord(ByteBuffer output, int start) {
    int bodyBytes = output.position() - start - HEADER_BYTES;
    output.putInt(start, bodyBytes);
    output.putInt(start + Integer.BYTES, computeChecksum(output, start + HEADER_BYTES, bodyBytes));
  }

  /** Consumes a record and returns its body, or returns null if it is incomplete or corrupt. */
  static @Nullable ByteBuffer readRecord(ByteBuffer input) {
    if (input.remaining() < HEADER_BYTES) {
      return null;
    }
    int bodyBytes = input.getInt();
    int checksum = input.getInt();
    int start = input.position();
    if (bodyBytes <= 0
        || bodyBytes > input.remaining()
        || checksum != computeChecksum(input, start, bodyBytes)) {
      return null;
    }
    input.position(start + bodyBytes);
    return input.slice(start, bodyBytes);
  }

  /** Returns the CRC32C of a range of the heap buffer {@code buffer}. */
  static int computeChecksum(ByteBuffer buffer, int start, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(buffer.array(), buffer.arrayOffset() + start, length);
    return (int) checksum.getValue();
  }

  static byte[] readBytes(ByteBuffer input, int length) {
    byte[] bytes = new byte[length];
    input.get(bytes);
    return bytes;
  }

  /** Returns up to {@code length} bytes of {@code file} from {@code position}. */
  static ByteBuffer readRange(FileSystem.File file, long position, int length) throws IOException {
    ByteBuffer buffer = ByteBuffer.allocate(length);
    file.read(buffer, position);
    return buffer.flip();
  }
}
