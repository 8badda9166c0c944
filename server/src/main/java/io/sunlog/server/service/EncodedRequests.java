package io.sunlog.server.service;

import com.google.common.collect.AbstractIterator;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.DiscardUnknownFieldsParser;
import com.google.protobuf.Parser;
import com.google.protobuf.WireFormat;
import io.sunlog.api.ClockFields;
import io.sunlog.api.v1.GetSeatRequest;
import io.sunlog.api.v1.Request;
import io.sunlog.api.v1.RequestBatch;
import io.sunlog.server.translation.Responses;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Iterator;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A {@link RequestBatch} whose requests are parsed on demand, so that a refusal parses none. */
public final class EncodedRequests {
  private static final int REQUESTS_TAG =
      (RequestBatch.REQUESTS_FIELD_NUMBER << 3) | WireFormat.WIRETYPE_LENGTH_DELIMITED;
  private static final int REQUEST_ID_TAG =
      (Request.REQUEST_ID_FIELD_NUMBER << 3) | WireFormat.WIRETYPE_VARINT;

  /** Every read gives the field the same number. */
  private static final int STALENESS_TAG =
      (GetSeatRequest.MAX_STALENESS_MS_FIELD_NUMBER << 3) | WireFormat.WIRETYPE_VARINT;

  /** Later unknown fields are discarded: parsed, they take many times their size. */
  private static final int MAX_RETAINED_HEADER_BYTES = 1024;

  private static final Parser<RequestBatch> KNOWN_FIELD_PARSER =
      DiscardUnknownFieldsParser.wrap(RequestBatch.parser());

  /** The position of one request, and the fields that its refusal needs. */
  record Slice(int offset, int length, long requestId, Request.OperationCase operation) {}

  /** One request is malformed, but the batch's other requests and its stream are usable. */
  private static final class MalformedRequestException extends UncheckedIOException {
    private static final long serialVersionUID = 1;

    MalformedRequestException(IOException cause) {
      super("the request is not a valid protobuf message: " + cause.getMessage(), cause);
    }
  }

  private final byte[] bytes;
  private final RequestBatch header;

  /** A builder has a field for each operation, and is larger than a parsed request. */
  private final Request.Builder builder = Request.newBuilder();

  private int requestCount;

  /** Throws {@link IOException} if the outer fields of {@code bytes} are malformed. */
  public EncodedRequests(byte[] bytes) throws IOException {
    this.bytes = bytes;
    RequestBatch.Builder otherFields = RequestBatch.newBuilder();
    CodedInputStream input = CodedInputStream.newInstance(bytes);
    int otherFieldBytes = 0;
    while (!input.isAtEnd()) {
      int offset = input.getTotalBytesRead();
      int tag = input.readTag();
      if (tag == REQUESTS_TAG) {
        var _ = readSlice(input);
        requestCount++;
      } else {
        input.skipField(tag);
        int length = input.getTotalBytesRead() - offset;
        otherFieldBytes += length;
        if (otherFieldBytes <= MAX_RETAINED_HEADER_BYTES) {
          otherFields.mergeFrom(bytes, offset, length);
        } else {
          otherFields.mergeFrom(KNOWN_FIELD_PARSER.parseFrom(bytes, offset, length));
        }
      }
    }
    header = otherFields.build();
  }

  public int getRequestCount() {
    return requestCount;
  }

  /** Returns the deadline of a batch that starts now, on the clock of {@link System#nanoTime}. */
  OptionalLong computeDeadlineNanos() {
    long timeoutNanos = TimeUnit.MILLISECONDS.toNanos(getHeader().getTimeoutMs());
    return timeoutNanos > 0
        ? OptionalLong.of(System.nanoTime() + timeoutNanos)
        : OptionalLong.empty();
  }

  /** Returns the size of the message and of its parsed header. */
  public int getSizeBytes() {
    return bytes.length + header.getSerializedSize();
  }

  /** Returns the batch without its requests. */
  RequestBatch getHeader() {
    return header;
  }

  /**
   * Returns a function that passes the next request to {@code starter}, and returns false if there
   * is none. A request that cannot be parsed fails alone, as a gateway's callers share one stream.
   */
  BooleanSupplier iterateRequests(ResponseSink sink, Consumer<Slice> starter) {
    Iterator<Slice> slices = getSlices().iterator();
    return () -> {
      if (!slices.hasNext()) {
        return false;
      }
      Slice slice = slices.next();
      try {
        if (isTooLargeToParse(slice)) {
          sink.addResponse(slice.requestId(), ParsedSizeLimit.createRefusal().build());
        } else {
          starter.accept(slice);
        }
      } catch (MalformedRequestException malformed) {
        String message = String.valueOf(malformed.getMessage());
        sink.addResponse(
            slice.requestId(),
            Responses.createInvalid(Responses.INVALID_ARGUMENT, message).build());
      }
      return true;
    };
  }

  /** Finds the slices during the iteration, since a message can have two million. */
  Iterable<Slice> getSlices() {
    return () ->
        new AbstractIterator<>() {
          private final CodedInputStream input = CodedInputStream.newInstance(bytes);

          @Override
          protected @Nullable Slice computeNext() {
            try {
              for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
                if (tag == REQUESTS_TAG) {
                  return readSlice(input);
                }
                input.skipField(tag);
              }
              return endOfData();
            } catch (IOException e) {
              throw new UncheckedIOException(e);
            }
          }
        };
  }

  /** Throws {@link UncheckedIOException} if the request is malformed. */
  boolean isTooLargeToParse(Slice slice) {
    try {
      return ParsedSizeLimit.isExceeded(
          Request.getDescriptor(), bytes, slice.offset(), slice.length());
    } catch (IOException e) {
      throw new MalformedRequestException(e);
    }
  }

  /** Throws {@link UncheckedIOException} if the request is malformed. */
  Request parseRequest(Slice slice) {
    try {
      return builder.mergeFrom(bytes, slice.offset(), slice.length()).build();
    } catch (IOException e) {
      throw new MalformedRequestException(e);
    } finally {
      builder.clear();
    }
  }

  /** Returns whether the request is a read with {@code max_staleness_ms}, without parsing it. */
  boolean acceptsStaleness(Slice slice) {
    if (!ClockFields.isInventoryRead(slice.operation())) {
      return false;
    }
    try {
      CodedInputStream input = CodedInputStream.newInstance(bytes, slice.offset(), slice.length());
      int operationTag =
          (slice.operation().getNumber() << 3) | WireFormat.WIRETYPE_LENGTH_DELIMITED;
      for (int tag = input.readTag(); tag != operationTag; tag = input.readTag()) {
        input.skipField(tag);
      }
      input.pushLimit(input.readRawVarint32());
      for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
        if (tag == STALENESS_TAG) {
          return true;
        }
        input.skipField(tag);
      }
      return false;
    } catch (IOException e) {
      throw new MalformedRequestException(e);
    }
  }

  private static Slice readSlice(CodedInputStream input) throws IOException {
    int length = input.readRawVarint32();
    int offset = input.getTotalBytesRead();
    int outerLimit = input.pushLimit(length);
    long requestId = 0;
    Request.OperationCase operation = Request.OperationCase.OPERATION_NOT_SET;
    for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
      if (tag == REQUEST_ID_TAG) {
        requestId = input.readInt64();
        continue;
      }
      if (WireFormat.getTagWireType(tag) == WireFormat.WIRETYPE_LENGTH_DELIMITED) {
        operation =
            Objects.requireNonNullElse(
                Request.OperationCase.forNumber(WireFormat.getTagFieldNumber(tag)), operation);
      }
      input.skipField(tag);
    }
    input.popLimit(outerLimit);
    return new Slice(offset, length, requestId, operation);
  }
}
