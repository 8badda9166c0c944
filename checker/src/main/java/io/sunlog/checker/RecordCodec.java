package io.sunlog.checker;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.ExtensionRegistryLite;
import com.google.protobuf.InvalidProtocolBufferException;
import io.sunlog.api.v1.LogEntry;
import io.sunlog.api.v1.Request;
import io.sunlog.api.v1.Response;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** The encoding of the records in one kind of history file. */
interface RecordCodec<T> {
  RecordCodec<Operation> OPERATIONS = new OperationCodec();
  RecordCodec<EncodedOperation> ENCODED_OPERATIONS = new EncodedOperationCodec();
  RecordCodec<LogEntry> FEED = new FeedCodec();

  /** Records of operations that took longer than this go to blocks of their own. */
  long SLOW_OPERATION_NANOS = 1_000_000_000L;

  /** Returns the value by which the checker orders records. */
  long getKey(T record);

  /**
   * Returns whether {@code record}'s key is far below those of the records written with it. The
   * checker loads a block when it reaches the block's smallest key, so one such record would keep a
   * whole block in memory for a long time.
   */
  boolean isOutlier(T record);

  /** Returns the number of bytes that {@link #encode} writes. */
  int computeSize(T record, @Nullable T previous);

  /** {@code previous} is the record before {@code record} in its block. */
  void encode(T record, @Nullable T previous, CodedOutputStream output) throws IOException;

  T decode(CodedInputStream input, @Nullable T previous) throws IOException;

  /** Invocation time, duration, request, and an optional response. */
  final class EncodedOperationCodec implements RecordCodec<EncodedOperation> {
    private static final byte NO_RESPONSE = 0;
    private static final byte OWN_RESPONSE = 1;

    /** Equal reads that shared one request have one response, which may be large. */
    private static final byte PREVIOUS_RESPONSE = 2;

    @Override
    public long getKey(EncodedOperation operation) {
      return operation.invokeNanos();
    }

    @Override
    public boolean isOutlier(EncodedOperation operation) {
      return operation.completeNanos() - operation.invokeNanos() > SLOW_OPERATION_NANOS;
    }

    @Override
    public int computeSize(EncodedOperation operation, @Nullable EncodedOperation previous) {
      ByteString response = selectOwnResponse(operation, previous);
      return Long.BYTES
          + CodedOutputStream.computeUInt64SizeNoTag(
              operation.completeNanos() - operation.invokeNanos())
          + CodedOutputStream.computeBytesSizeNoTag(operation.request())
          + Byte.BYTES
          + (response == null ? 0 : CodedOutputStream.computeBytesSizeNoTag(response));
    }

    @Override
    public void encode(
        EncodedOperation operation, @Nullable EncodedOperation previous, CodedOutputStream output)
        throws IOException {
      output.writeFixed64NoTag(operation.invokeNanos());
      output.writeUInt64NoTag(operation.completeNanos() - operation.invokeNanos());
      output.writeBytesNoTag(operation.request());
      ByteString response = selectOwnResponse(operation, previous);
      if (response != null) {
        output.write(OWN_RESPONSE);
        output.writeBytesNoTag(response);
      } else {
        output.write(operation.response() == null ? NO_RESPONSE : PREVIOUS_RESPONSE);
      }
    }

    @Override
    public EncodedOperation decode(CodedInputStream input, @Nullable EncodedOperation previous)
        throws IOException {
      long invokeNanos = input.readFixed64();
      long completeNanos = invokeNanos + input.readUInt64();
      ByteString request = input.readBytes();
      ByteString response =
          readResponse(input, bytes -> bytes, previous == null ? null : previous.response());
      return new EncodedOperation(request, response, invokeNanos, completeNanos);
    }

    private interface ResponseParser<R> {
      R parseResponse(ByteString bytes) throws IOException;
    }

    private static <R> @Nullable R readResponse(
        CodedInputStream input, ResponseParser<R> parser, @Nullable R previous) throws IOException {
      byte kind = input.readRawByte();
      if (kind == NO_RESPONSE) {
        return null;
      } else if (kind == OWN_RESPONSE) {
        return parser.parseResponse(input.readBytes());
      } else if (kind == PREVIOUS_RESPONSE && previous != null) {
        return previous;
      }
      throw new InvalidProtocolBufferException("response kind " + kind + " is invalid here");
    }

    @SuppressWarnings("ReferenceEquality") // A comparison of the bytes would read them all.
    private static @Nullable ByteString selectOwnResponse(
        EncodedOperation operation, @Nullable EncodedOperation previous) {
      return previous != null && previous.response() == operation.response()
          ? null
          : operation.response();
    }
  }

  /** The format of {@link EncodedOperationCodec}, with parsed messages. */
  final class OperationCodec implements RecordCodec<Operation> {
    @Override
    public long getKey(Operation operation) {
      return operation.includeStaleness().invokeNanos();
    }

    @Override
    public boolean isOutlier(Operation operation) {
      return operation.completeNanos() - getKey(operation) > SLOW_OPERATION_NANOS;
    }

    @Override
    public int computeSize(Operation operation, @Nullable Operation previous) {
      return ENCODED_OPERATIONS.computeSize(EncodedOperation.encodeOperation(operation), null);
    }

    @Override
    public void encode(Operation operation, @Nullable Operation previous, CodedOutputStream output)
        throws IOException {
      ENCODED_OPERATIONS.encode(EncodedOperation.encodeOperation(operation), null, output);
    }

    @Override
    public Operation decode(CodedInputStream input, @Nullable Operation previous)
        throws IOException {
      long invokeNanos = input.readFixed64();
      long completeNanos = invokeNanos + input.readUInt64();
      Request request = Request.parseFrom(input.readBytes());
      Response response =
          EncodedOperationCodec.readResponse(
              input, Response::parseFrom, previous == null ? null : previous.response());
      return new Operation(request, response, invokeNanos, completeNanos);
    }
  }

  /** One length-prefixed log entry. */
  final class FeedCodec implements RecordCodec<LogEntry> {
    @Override
    public long getKey(LogEntry entry) {
      return entry.getIndex();
    }

    @Override
    public boolean isOutlier(LogEntry entry) {
      return false;
    }

    @Override
    public int computeSize(LogEntry entry, @Nullable LogEntry previous) {
      return CodedOutputStream.computeMessageSizeNoTag(entry);
    }

    @Override
    public void encode(LogEntry entry, @Nullable LogEntry previous, CodedOutputStream output)
        throws IOException {
      output.writeMessageNoTag(entry);
    }

    @Override
    public LogEntry decode(CodedInputStream input, @Nullable LogEntry previous) throws IOException {
      return input.readMessage(LogEntry.parser(), ExtensionRegistryLite.getEmptyRegistry());
    }
  }
}
