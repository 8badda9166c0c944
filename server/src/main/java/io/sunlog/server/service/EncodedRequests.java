package io.sunlog.server.service;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import io.sunlog.api.v1.Request;
import io.sunlog.api.v1.RequestBatch;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** A {@link RequestBatch} whose requests are parsed on demand, so that a refusal parses none. */
public final class EncodedRequests {
  private static final int REQUESTS_TAG =
      (RequestBatch.REQUESTS_FIELD_NUMBER << 3) | WireFormat.WIRETYPE_LENGTH_DELIMITED;
  private static final int REQUEST_ID_TAG =
      (Request.REQUEST_ID_FIELD_NUMBER << 3) | WireFormat.WIRETYPE_VARINT;

  /** The position of one request, and the fields that its refusal needs. */
  record Slice(int offset, int length, long requestId, Request.OperationCase operation) {}

  private final byte[] bytes;
  private final List<Slice> slices = new ArrayList<>();
  private final RequestBatch header;

  /** Throws {@link IOException} if the outer fields of {@code bytes} are malformed. */
  public EncodedRequests(byte[] bytes) throws IOException {
    this.bytes = bytes;
    RequestBatch.Builder otherFields = RequestBatch.newBuilder();
    CodedInputStream input = CodedInputStream.newInstance(bytes);
    while (!input.isAtEnd()) {
      int offset = input.getTotalBytesRead();
      int tag = input.readTag();
      if (tag == REQUESTS_TAG) {
        slices.add(readSlice(input));
      } else {
        input.skipField(tag);
        otherFields.mergeFrom(bytes, offset, input.getTotalBytesRead() - offset);
      }
    }
    header = otherFields.build();
  }

  public int getRequestCount() {
    return slices.size();
  }

  /** Returns the batch without its requests. */
  RequestBatch getHeader() {
    return header;
  }

  List<Slice> getSlices() {
    return slices;
  }

  /** Throws {@link UncheckedIOException} if the request is malformed. */
  Request parseRequest(Slice slice) {
    try {
      return Request.parser().parseFrom(bytes, slice.offset(), slice.length());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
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
