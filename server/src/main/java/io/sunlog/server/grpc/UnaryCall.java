package io.sunlog.server.grpc;

import io.grpc.Status;
import io.grpc.StatusException;
import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2Stream;
import io.netty.util.AsciiString;
import io.sunlog.server.network.MemoryAccount;
import io.sunlog.server.security.Caller;
import io.sunlog.server.service.ParsedSizeLimit;
import io.sunlog.server.service.ResponseSink;
import io.sunlog.server.translation.ProtoOutput;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.function.BiConsumer;
import java.util.zip.GZIPInputStream;
import org.jspecify.annotations.Nullable;

/** One unary call, from its HEADERS frame to its response. It runs on one event loop. */
final class UnaryCall implements ResponseSink {
  private static final int CALL_OVERHEAD_BYTES = 1536;

  /** When the HEADERS frame was read, on the clock of {@link System#nanoTime}. */
  final long startNanos = System.nanoTime();

  private final UnaryCalls connection;
  private final UnaryMethod method;
  private final Caller caller;
  private final OptionalLong deadlineNanos;
  private final boolean usesGzip;
  private final MemoryAccount.Charge callCharge;

  /** Covers an incomplete request, and later the response. */
  private final MemoryAccount.Charge transferCharge;

  /** Null once the call is answered or cancelled. */
  private volatile @Nullable Http2Stream stream;

  private long prefix;
  private int receivedBytes;
  private byte @Nullable [] message;
  private boolean messageReceived;

  UnaryCall(
      UnaryCalls connection,
      Http2Stream stream,
      UnaryMethod method,
      Http2Headers headers,
      Caller caller,
      MemoryAccount account) {
    this.connection = connection;
    this.stream = stream;
    this.method = method;
    this.caller = caller;
    deadlineNanos = UnaryHeaders.parseDeadlineNanos(headers, startNanos);
    usesGzip = AsciiString.contentEquals(UnaryHeaders.getEncoding(headers), "gzip");
    transferCharge = account.createTransferCharge();
    callCharge = account.createProcessingCharge();
    callCharge.setBytes(CALL_OVERHEAD_BYTES);
  }

  /** Takes a DATA frame. Anything after the first message is discarded. */
  void readFrame(ByteBuf data, boolean endOfStream) {
    while (awaitsMessage() && receivedBytes < CallInput.PREFIX_BYTES && data.isReadable()) {
      prefix = (prefix << Byte.SIZE) | data.readUnsignedByte();
      if (++receivedBytes == CallInput.PREFIX_BYTES) {
        allocateMessage(Integer.toUnsignedLong((int) prefix));
      }
    }
    if (awaitsMessage() && message != null) {
      int offset = receivedBytes - CallInput.PREFIX_BYTES;
      int byteCount = Math.min(data.readableBytes(), message.length - offset);
      data.readBytes(message, offset, byteCount);
      receivedBytes += byteCount;
      messageReceived = offset + byteCount == message.length;
      int sizeBytes = message.length;
      transferCharge.setBytes(messageReceived ? 0 : sizeBytes);
      if (messageReceived) {
        callCharge.setBytes(CALL_OVERHEAD_BYTES + (long) sizeBytes);
        connection.enqueueCall(this);
      }
    }
    if (endOfStream && awaitsMessage()) {
      failCall(Status.INTERNAL.withDescription("the call ended without a complete request"));
    }
  }

  private boolean awaitsMessage() {
    return !messageReceived && stream != null;
  }

  private void allocateMessage(long sizeBytes) {
    if (sizeBytes > GrpcServer.MAX_MESSAGE_BYTES) {
      failCall(GuardedCall.createSizeFailure(GrpcServer.MAX_MESSAGE_BYTES, sizeBytes));
    } else if (sizeBytes > CallInput.MAX_UNRESERVED_BYTES
        && !transferCharge.trySetBytes(sizeBytes)) {
      addResponse(0, connection.recordRefusal(MemoryAccount.REFUSAL_MESSAGE));
    } else {
      message = new byte[(int) sizeBytes];
    }
  }

  /** Parses the received message and starts its request, unless the caller has left. */
  void executeRequest() {
    if (isClosed()) {
      return;
    }
    if (deadlineNanos.isPresent() && System.nanoTime() - deadlineNanos.getAsLong() >= 0) {
      failCall(Status.DEADLINE_EXCEEDED.withDescription("the call expired before it started"));
      return;
    }
    try {
      byte[] bytes = takeMessage();
      if (ParsedSizeLimit.isExceeded(method.operation().getMessageType(), bytes, 0, bytes.length)) {
        addResponse(0, ParsedSizeLimit.createRefusal().build());
      } else {
        connection.createHandler(this).executeRequest(caller, method.parseRequest(bytes), 0);
      }
    } catch (IOException malformed) {
      failCall(ExecuteMethod.createParseFailure(malformed).getStatus());
    } catch (StatusException failure) {
      failCall(failure.getStatus());
    }
  }

  private byte[] takeMessage() throws IOException, StatusException {
    byte[] bytes = Objects.requireNonNull(message);
    message = null;
    callCharge.setBytes(CALL_OVERHEAD_BYTES);
    if (prefix >>> Integer.SIZE == 0) {
      return bytes;
    }
    if (!usesGzip) {
      throw Status.UNIMPLEMENTED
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

  @Override
  public <T> void addEncoded(long requestId, T value, BiConsumer<T, ProtoOutput> encoder) {
    Http2Stream openStream = takeStream();
    if (openStream != null) {
      transferCharge.setBytes(connection.sendResponse(openStream, value, encoder));
    }
  }

  private void failCall(Status status) {
    Http2Stream openStream = takeStream();
    if (openStream != null) {
      connection.sendFailure(openStream, status);
    }
  }

  private @Nullable Http2Stream takeStream() {
    Http2Stream openStream = stream;
    stream = null;
    message = null;
    return openStream;
  }

  /** Records that the stream has closed. */
  void releaseMemory() {
    var _ = takeStream();
    transferCharge.setBytes(0);
    callCharge.setBytes(0);
  }

  @Override
  public boolean isClosed() {
    return stream == null;
  }

  @Override
  public OptionalLong getDeadlineNanos() {
    return deadlineNanos;
  }
}
