package io.sunlog.server.grpc;

import io.grpc.Status;
import io.grpc.StatusException;
import io.netty.buffer.ByteBuf;
import io.netty.util.AsciiString;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Objects;
import java.util.function.LongPredicate;
import java.util.zip.GZIPInputStream;
import org.jspecify.annotations.Nullable;

/** Joins the first length-prefixed message of a call from its DATA frames. */
final class UnaryInput {
  private final boolean usesGzip;
  private final boolean usesIdentity;
  private long prefix;
  private int receivedBytes;
  private byte @Nullable [] message;

  UnaryInput(CharSequence encoding) {
    usesGzip = AsciiString.contentEquals(encoding, "gzip");
    usesIdentity = AsciiString.contentEquals(encoding, "identity");
  }

  /**
   * Returns whether the message is complete. Its memory is allocated only if {@code sizeAdmission}
   * accepts its size in bytes.
   */
  boolean readFrame(ByteBuf data, LongPredicate sizeAdmission) {
    while (receivedBytes < CallInput.PREFIX_BYTES && data.isReadable()) {
      prefix = (prefix << Byte.SIZE) | data.readUnsignedByte();
      if (++receivedBytes == CallInput.PREFIX_BYTES
          && sizeAdmission.test(Integer.toUnsignedLong((int) prefix))) {
        message = new byte[(int) prefix];
      }
    }
    if (message == null) {
      return false;
    }
    int offset = receivedBytes - CallInput.PREFIX_BYTES;
    int byteCount = Math.min(data.readableBytes(), message.length - offset);
    data.readBytes(message, offset, byteCount);
    receivedBytes += byteCount;
    return offset + byteCount == message.length;
  }

  int getAllocatedBytes() {
    return message == null ? 0 : message.length;
  }

  boolean isCompressed() {
    return prefix >>> Integer.SIZE != 0;
  }

  /** Returns the complete message, decompressed. */
  byte[] decodeMessage() throws IOException, StatusException {
    byte[] bytes = Objects.requireNonNull(message);
    long compressedFlag = prefix >>> Integer.SIZE;
    if (compressedFlag == 0) {
      return bytes;
    }
    if (compressedFlag != 1) {
      throw Status.INTERNAL
          .withDescription("the compressed flag must be 0 or 1, but is " + compressedFlag)
          .asException();
    }
    if (!usesGzip) {
      throw (usesIdentity ? Status.INTERNAL : Status.UNIMPLEMENTED)
          .withDescription("a compressed message needs the grpc-encoding gzip")
          .asException();
    }
    try (InputStream input = new GZIPInputStream(new ByteArrayInputStream(bytes))) {
      bytes = input.readNBytes(GrpcServer.MAX_MESSAGE_BYTES + 1);
    }
    if (bytes.length > GrpcServer.MAX_MESSAGE_BYTES) {
      throw GuardedCall.createSizeFailure(GrpcServer.MAX_MESSAGE_BYTES, bytes.length).asException();
    }
    return bytes;
  }
}
