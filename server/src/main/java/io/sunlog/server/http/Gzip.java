package io.sunlog.server.http;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.regex.Pattern;
import java.util.zip.Deflater;
import java.util.zip.DeflaterOutputStream;

/**
 * Writes the parts of a gzip body (RFC 1952). Its blocks do not refer to each other, so one that is
 * compressed once can be part of many bodies.
 */
final class Gzip {
  static final String HEADER_LINE = "content-encoding: gzip";

  private static final byte[] HEADER = {0x1f, (byte) 0x8b, Deflater.DEFLATED, 0, 0, 0, 0, 0, 0, -1};
  private static final byte[] EMPTY_FINAL_BLOCK = {3, 0};
  private static final Pattern ACCEPTED =
      Pattern.compile("(?i)(?:^|,)\\s*+gzip\\s*+(?:,|$|;\\s*+q=(?!0(?:\\.0*+)?+\\s*+(?:,|$)))");

  private int crc;
  private int sizeBytes;

  static boolean isAcceptedBy(HttpRequest request) {
    return ACCEPTED.matcher(request.headers().get(HttpHeaderNames.ACCEPT_ENCODING, "")).find();
  }

  static byte[] compressBlock(byte[] content) {
    ByteArrayOutputStream output = new ByteArrayOutputStream(content.length / 4);
    try (Deflater deflater = new Deflater(Deflater.BEST_SPEED, /* nowrap= */ true)) {
      OutputStream stream = new DeflaterOutputStream(output, deflater, 4096, /* syncFlush= */ true);
      stream.write(content);
      stream.flush();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return output.toByteArray();
  }

  /** Returns a block with at most 65,535 bytes of {@code content}, without a compressor's cost. */
  static byte[] storeBlock(byte[] content) {
    return ByteBuffer.allocate(1 + 2 * Short.BYTES + content.length)
        .order(ByteOrder.LITTLE_ENDIAN)
        .put((byte) 0)
        .putShort((short) content.length)
        .putShort((short) ~content.length)
        .put(content)
        .array();
  }

  static byte[] copyHeader() {
    return HEADER.clone();
  }

  /** Records the uncompressed {@code content} of the body's next block. */
  void recordContent(byte[] content) {
    recordContent(ContentChecksum.computeChecksum(content));
  }

  void recordContent(ContentChecksum checksum) {
    crc = checksum.extendCrc(crc);
    sizeBytes += checksum.sizeBytes();
  }

  byte[] encodeTrailer() {
    return ByteBuffer.allocate(EMPTY_FINAL_BLOCK.length + 2 * Integer.BYTES)
        .order(ByteOrder.LITTLE_ENDIAN)
        .put(EMPTY_FINAL_BLOCK)
        .putInt(crc)
        .putInt(sizeBytes)
        .array();
  }
}
