package io.sunlog.server.grpc;

import io.grpc.Metadata;
import io.grpc.Status;
import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http2.Http2Headers;
import io.sunlog.server.network.ClientConnection;
import io.sunlog.server.network.MemoryAccount;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The memory of one HTTP/2 stream, and of the frames that gRPC has not yet turned into messages. It
 * is used on the connection's event loop.
 */
final class CallInput {
  /** The objects of Netty and gRPC for one call. */
  private static final int CALL_OVERHEAD_BYTES = 2048;

  private static final int HEADER_OVERHEAD_BYTES = 64;

  /** A message starts with its compression flag and its length. */
  static final int PREFIX_BYTES = 1 + Integer.BYTES;

  /** A longer message needs several frames, so its memory is reserved in advance. */
  static final int MAX_UNRESERVED_BYTES = 16 << 10;

  private final MemoryAccount.Charge callCharge;
  private final MemoryAccount.Charge frameCharge;
  private final IntSupplier unreadBytes;
  private final ArrayDeque<Integer> frameSizes = new ArrayDeque<>(2);
  private @Nullable GuardedCall call;
  private int bufferedBytes;
  private int prefixByteCount;
  private long firstMessageBytes;
  private long reservedBytes;

  /** {@code unreadBytes} supplies the number of received bytes that gRPC's parser has not read. */
  CallInput(MemoryAccount account, Http2Headers headers, IntSupplier unreadBytes) {
    this.unreadBytes = unreadBytes;
    frameCharge = account.createTransferCharge();
    callCharge = account.createProcessingCharge();
    long sizeBytes = CALL_OVERHEAD_BYTES;
    for (Map.Entry<CharSequence, CharSequence> header : headers) {
      sizeBytes += HEADER_OVERHEAD_BYTES + header.getKey().length() + header.getValue().length();
    }
    callCharge.setBytes(sizeBytes);
  }

  /** The frames of a stream without a call, such as one of an unknown method, are discarded. */
  void setCall(GuardedCall startedCall) {
    call = startedCall;
  }

  /** Returns whether the call takes a single request, which is incomplete. */
  boolean awaitsRequest() {
    return call != null && call.hasSingleRequest() && call.acceptsMessages();
  }

  void failCall(Status status) {
    if (call != null) {
      call.close(status, new Metadata());
    }
  }

  /** Returns whether gRPC may buffer the frame {@code data}. */
  boolean admitFrame(ByteBuf data) {
    GuardedCall receiver = call;
    if (receiver == null || !receiver.acceptsMessages()) {
      return false;
    }
    for (int offset = 0;
        offset < data.readableBytes() && prefixByteCount < PREFIX_BYTES;
        offset++) {
      if (prefixByteCount++ > 0) {
        firstMessageBytes =
            (firstMessageBytes << Byte.SIZE) | data.getUnsignedByte(data.readerIndex() + offset);
      }
      if (prefixByteCount == PREFIX_BYTES && !admitFirstMessage(receiver)) {
        return false;
      }
    }
    bufferedBytes += data.readableBytes();
    frameSizes.addLast(data.readableBytes());
    return true;
  }

  /** Releases the frames of the message that gRPC has just delivered. */
  void finishMessage() {
    if (call == null) {
      return;
    }
    int remainingBytes = unreadBytes.getAsInt();
    while (!frameSizes.isEmpty() && bufferedBytes - frameSizes.getFirst() >= remainingBytes) {
      bufferedBytes -= frameSizes.removeFirst();
    }
    reservedBytes = 0;
    updateCharge();
  }

  void updateCharge() {
    if (call != null) {
      long overheadBytes = (long) frameSizes.size() * ClientConnection.BUFFER_OVERHEAD_BYTES;
      frameCharge.setBytes(Math.max(reservedBytes, bufferedBytes + overheadBytes));
    }
  }

  void releaseMemory() {
    call = null;
    frameCharge.setBytes(0);
    callCharge.setBytes(0);
  }

  /** A stream of messages is not refused: that would fail its requests in progress. */
  private boolean admitFirstMessage(GuardedCall receiver) {
    if (!receiver.admitMessageSize(firstMessageBytes)) {
      return false;
    }
    if (receiver.hasSingleRequest() && firstMessageBytes > MAX_UNRESERVED_BYTES) {
      if (!frameCharge.trySetBytes(firstMessageBytes)) {
        receiver.refuseForMemory();
        return false;
      }
      reservedBytes = firstMessageBytes;
    }
    return true;
  }
}
