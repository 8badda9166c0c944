package io.sunlog.client.transport;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.WireFormat;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Lists a request's fields from its encoding, which is faster than a message's reflection. */
final class WireFields {
  private WireFields() {}

  /**
   * Returns the values of each known field that {@code encoded} has, in the order of the encoding.
   * A nested message is a {@link ByteString}.
   */
  static Map<FieldDescriptor, List<Object>> readFields(Descriptor type, ByteString encoded) {
    Map<FieldDescriptor, List<Object>> fields = new LinkedHashMap<>();
    CodedInputStream input = encoded.newCodedInput();
    input.enableAliasing(true);
    try {
      for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
        FieldDescriptor field = type.findFieldByNumber(WireFormat.getTagFieldNumber(tag));
        if (field == null) {
          input.skipField(tag);
        } else {
          readValues(field, input, fields.computeIfAbsent(field, key -> new ArrayList<>(1)));
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException("malformed encoding of " + type.getFullName(), e);
    }
    return fields;
  }

  private static void readValues(FieldDescriptor field, CodedInputStream input, List<Object> values)
      throws IOException {
    if (!field.isPackable()) {
      values.add(readValue(field, input));
      return;
    }
    int outerLimit = input.pushLimit(input.readRawVarint32());
    while (!input.isAtEnd()) {
      values.add(readValue(field, input));
    }
    input.popLimit(outerLimit);
  }

  private static Object readValue(FieldDescriptor field, CodedInputStream input)
      throws IOException {
    return switch (field.getType()) {
      case INT32 -> input.readInt32();
      case INT64 -> input.readInt64();
      case BOOL -> input.readBool();
      case STRING -> input.readString();
      case BYTES, MESSAGE -> input.readBytes();
      default -> throw new IllegalStateException("no JSON form for " + field.getFullName());
    };
  }
}
