package io.sunlog.server.service;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import com.google.protobuf.WireFormat;
import io.sunlog.api.v1.Response;
import io.sunlog.inventory.Limits;
import io.sunlog.server.translation.Responses;
import java.io.IOException;
import java.io.UncheckedIOException;

/**
 * Bounds the objects of a parsed request. An empty nested message has two bytes on the wire, so a
 * request of 4 MiB could otherwise take over 100 MiB before its validation.
 */
public final class ParsedSizeLimit {
  /** The largest valid seat map has an estimate of under 12 MiB. */
  private static final long MAX_PARSED_BYTES = 16L << 20;

  /** A transaction contains requests, so the schema does not bound the nesting. */
  private static final int MAX_DEPTH = 16;

  private static final int FIELD_BYTES = 32;

  /** For a nested message or an unknown field. */
  private static final int OBJECT_BYTES = 128;

  private ParsedSizeLimit() {}

  /** Returns whether the message is too large to parse. */
  public static boolean isExceeded(Descriptor type, byte[] bytes, int offset, int length)
      throws IOException {
    return (long) length * OBJECT_BYTES > MAX_PARSED_BYTES
        && estimateBytes(type, CodedInputStream.newInstance(bytes, offset, length), 0)
            > MAX_PARSED_BYTES;
  }

  public static Response.Builder createRefusal() {
    return Responses.createInvalid(
        Responses.TOO_LARGE,
        "the request has more fields than any valid one; a seat map may have %d sections and %d items"
            .formatted(Limits.MAX_SECTIONS, Limits.MAX_REQUEST_MAP_ITEMS));
  }

  /** Returns the size of the objects of {@code message}, without the text of its fields. */
  static long estimateBytes(Message message) {
    try {
      return estimateBytes(
          message.getDescriptorForType(), CodedInputStream.newInstance(message.toByteArray()), 0);
    } catch (IOException e) {
      throw new UncheckedIOException("a message's own encoding is malformed", e);
    }
  }

  private static long estimateBytes(Descriptor type, CodedInputStream input, int depth)
      throws IOException {
    long sizeBytes = depth > MAX_DEPTH ? MAX_PARSED_BYTES + 1 : 0;
    while (sizeBytes <= MAX_PARSED_BYTES && !input.isAtEnd()) {
      int tag = input.readTag();
      int wireType = WireFormat.getTagWireType(tag);
      boolean delimited = wireType == WireFormat.WIRETYPE_LENGTH_DELIMITED;
      FieldDescriptor field = type.findFieldByNumber(WireFormat.getTagFieldNumber(tag));
      if (field != null && delimited && field.getType() == FieldDescriptor.Type.MESSAGE) {
        int outerLimit = input.pushLimit(input.readRawVarint32());
        sizeBytes += OBJECT_BYTES + estimateBytes(field.getMessageType(), input, depth + 1);
        input.popLimit(outerLimit);
      } else if (wireType == WireFormat.WIRETYPE_START_GROUP) {
        int startOffset = input.getTotalBytesRead();
        input.skipField(tag);
        sizeBytes += (long) OBJECT_BYTES * (input.getTotalBytesRead() - startOffset);
      } else {
        input.skipField(tag);
        sizeBytes += field == null ? OBJECT_BYTES : FIELD_BYTES;
      }
    }
    return sizeBytes;
  }
}
