package io.sunlog.server.http;

import com.fasterxml.jackson.core.io.SerializedString;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.EnumValueDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import io.sunlog.api.v1.Response;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The fields of a message type, with their JSON names and without a descriptor's indirections. */
final class MessageSchema {
  static final MessageSchema RESPONSE =
      new MessageSchema(Response.getDescriptor(), new HashMap<>());

  /** One field. */
  static final class Field {
    final int index;
    final int number;
    final SerializedString name;
    final FieldDescriptor.Type type;
    final boolean repeated;
    final boolean map;
    final boolean hasPresence;
    final @Nullable SerializedString oneofName;
    private final @Nullable MessageSchema messageSchema;
    private final Map<Integer, SerializedString> constantNames = new HashMap<>();

    private Field(FieldDescriptor field, Map<Descriptor, MessageSchema> schemas) {
      index = field.getIndex();
      number = field.getNumber();
      name = createText(field.getName());
      type = field.getType();
      repeated = field.isRepeated();
      map = field.isMapField();
      hasPresence = field.hasPresence();
      var oneof = field.getRealContainingOneof();
      oneofName = oneof == null ? null : createText(oneof.getName());
      messageSchema =
          type == FieldDescriptor.Type.MESSAGE
              ? Objects.requireNonNullElseGet(
                  schemas.get(field.getMessageType()),
                  () -> new MessageSchema(field.getMessageType(), schemas))
              : null;
      if (type == FieldDescriptor.Type.ENUM) {
        for (EnumValueDescriptor constant : field.getEnumType().getValues()) {
          constantNames.put(constant.getNumber(), createText(formatConstant(constant.getName())));
        }
      }
    }

    MessageSchema getMessageSchema() {
      return Objects.requireNonNull(messageSchema);
    }

    /** A constant of a later release has its number as its name. */
    SerializedString getConstantName(int constantNumber) {
      SerializedString constantName = constantNames.get(constantNumber);
      return constantName == null ? createText(Integer.toString(constantNumber)) : constantName;
    }

    /** Jackson encodes the text lazily, without synchronization, so this encodes it in advance. */
    private static SerializedString createText(String value) {
      SerializedString text = new SerializedString(value);
      text.asQuotedUTF8();
      return text;
    }
  }

  final Descriptor descriptor;

  /** In the order of declaration. */
  final Field[] fields;

  private final @Nullable Field[] fieldsByNumber;

  private MessageSchema(Descriptor descriptor, Map<Descriptor, MessageSchema> schemas) {
    this.descriptor = descriptor;
    fields = new Field[descriptor.getFields().size()];
    fieldsByNumber =
        new Field
            [descriptor.getFields().stream().mapToInt(FieldDescriptor::getNumber).max().orElse(0)
                + 1];
    schemas.put(descriptor, this);
    for (FieldDescriptor declared : descriptor.getFields()) {
      Field field = new Field(declared, schemas);
      fields[field.index] = field;
      fieldsByNumber[field.number] = field;
    }
  }

  /** The API's enum values end in one word: SEAT_STATE_FREE is "free". */
  static String formatConstant(String name) {
    return name.substring(name.lastIndexOf('_') + 1).toLowerCase(Locale.ROOT);
  }

  Field getField(int number) {
    return Objects.requireNonNull(findField(number));
  }

  /** Returns null for a field of a later release. */
  @Nullable Field findField(int number) {
    return number < fieldsByNumber.length ? fieldsByNumber[number] : null;
  }
}
