package io.sunlog.server.grpc;

import io.grpc.Status;
import io.grpc.StatusException;
import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2Stream;
import io.sunlog.api.ProtoOutput;
import io.sunlog.api.v1.Response;
import io.sunlog.server.network.MemoryAccount;
import io.sunlog.server.security.Caller;
import io.sunlog.server.service.ParsedSizeLimit;
import io.sunlog.server.service.ResponseSink;
import java.io.IOException;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** One unary call, from its HEADERS frame to its response. It runs on one event loop. */
final class UnaryCall implements ResponseSink {
  private static final int CALL_OVERHEAD_BYTES = 1536;

  private final UnaryCalls connection;
  private final UnaryMethod method;
  private final Caller caller;
  private final OptionalLong deadlineNanos;
  private final MemoryAccount.Charge callCharge;

  /** Covers an incomplete request, and later the response. */
  private final MemoryAccount.Charge transferCharge;

  /** Null once the call is answered or cancelled. */
  private volatile @Nullable Http2Stream stream;

  /** Null once the request has started, or the call has ended. */
  private @Nullable UnaryInput input;

  private boolean messageReceived;
  private long arrivalNanos;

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
    deadlineNanos = UnaryHeaders.parseDeadlineNanos(headers, System.nanoTime());
    input = new UnaryInput(UnaryHeaders.getEncoding(headers));
    transferCharge = account.createTransferCharge();
    callCharge = account.createProcessingCharge();
    callCharge.setBytes(CALL_OVERHEAD_BYTES);
  }

  /** Takes a DATA frame. Anything after the first message is discarded. */
  void readFrame(ByteBuf data, boolean endOfStream) {
    if (input != null && !messageReceived) {
      messageReceived = input.readFrame(data, this::admitMessageSize);
      // A refusal of the size has ended the call.
      if (input != null && messageReceived) {
        transferCharge.setBytes(0);
        callCharge.setBytes(CALL_OVERHEAD_BYTES + (long) input.getAllocatedBytes());
        arrivalNanos = System.nanoTime();
        connection.enqueueCall(this);
      } else if (input != null) {
        transferCharge.setBytes(input.getAllocatedBytes());
      }
    }
    if (endOfStream && !messageReceived) {
      failCall(Status.INTERNAL.withDescription("the call ended without a complete request"));
    }
  }

  boolean awaitsRequest() {
    return input != null && !messageReceived;
  }

  boolean awaitsStart() {
    return input != null;
  }

  /** Returns the {@link System#nanoTime} of the message's last frame: an upload is no backlog. */
  long getArrivalNanos() {
    return arrivalNanos;
  }

  private boolean admitMessageSize(long sizeBytes) {
    if (sizeBytes > GrpcServer.MAX_MESSAGE_BYTES) {
      failCall(GuardedCall.createSizeFailure(GrpcServer.MAX_MESSAGE_BYTES, sizeBytes));
    } else if (sizeBytes > CallInput.MAX_UNRESERVED_BYTES
        && !transferCharge.trySetBytes(sizeBytes)) {
      refuseForMemory();
    }
    return !isClosed();
  }

  void refuseForMemory() {
    addResponse(0, connection.recordRefusal(MemoryAccount.REFUSAL_MESSAGE));
  }

  /** Parses the received message and starts its request, unless the caller has left. */
  void executeRequest() {
    Http2Stream openStream = stream;
    if (openStream == null) {
      return;
    }
    connection.getBacklog().recordStart(openStream.id());
    if (deadlineNanos.isPresent() && System.nanoTime() - deadlineNanos.getAsLong() >= 0) {
      failCall(Status.DEADLINE_EXCEEDED.withDescription("the call expired before it started"));
      return;
    }
    Response.Builder refusal = isCostly() ? caller.admitCostlyWork() : null;
    if (refusal != null) {
      callCharge.setBytes(CALL_OVERHEAD_BYTES);
      addResponse(0, connection.recordRefusal(refusal.getMessage()));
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

  private boolean isCostly() {
    return input != null
        && (input.isCompressed() || input.getAllocatedBytes() > Caller.MAX_CHEAP_REQUEST_BYTES);
  }

  private byte[] takeMessage() throws IOException, StatusException {
    UnaryInput completeInput = Objects.requireNonNull(input);
    input = null;
    callCharge.setBytes(CALL_OVERHEAD_BYTES);
    return completeInput.decodeMessage();
  }

  @Override
  public <T> void addEncoded(long requestId, T value, BiConsumer<T, ProtoOutput> encoder) {
    Http2Stream openStream = takeStream();
    if (openStream != null) {
      transferCharge.setBytes(connection.sendResponse(openStream, value, encoder));
    }
  }

  void failCall(Status status) {
    Http2Stream openStream = takeStream();
    if (openStream != null) {
      connection.sendFailure(openStream, status);
    }
  }

  private @Nullable Http2Stream takeStream() {
    Http2Stream openStream = stream;
    stream = null;
    input = null;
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
