package io.sunlog.server.http;

import static io.sunlog.server.http.MessageView.ABSENT;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import io.sunlog.api.v1.Outcome;
import io.sunlog.api.v1.Policy;
import io.sunlog.api.v1.ReplicaStatus;
import io.sunlog.api.v1.Request;
import io.sunlog.api.v1.Response;
import io.sunlog.api.v1.Row;
import io.sunlog.api.v1.SeatList;
import io.sunlog.api.v1.Section;
import io.sunlog.server.http.MessageSchema.Field;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;

/**
 * Writes a {@link Response} as one JSON object, with the fields of its result at the top level.
 * Numbers are JSON numbers, zeros included. An empty string is omitted, or null in a status, unless
 * its field is optional: in a logged update, it removes a value.
 *
 * <p>It reads the protobuf encoding, in which answers and feed entries are produced, and so needs
 * neither message objects nor reflection.
 */
public final class JsonResponseWriter {
  private static final JsonFactory FACTORY = new JsonFactory();

  private JsonResponseWriter() {}

  public static byte[] encodeResponse(Response response) {
    return encodeResponse(MessageView.createResponseView(response));
  }

  static byte[] encodeResponse(MessageView response) {
    ByteArrayOutputStream output = new ByteArrayOutputStream(response.bytes.length);
    try (JsonGenerator json = FACTORY.createGenerator(output)) {
      writeMessage(json, response);
      json.writeRaw('\n');
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return output.toByteArray();
  }

  /**
   * Only a write of a transaction {@code namesResult}, as no route gives the type of its result.
   */
  private static void writeResponseFields(
      JsonGenerator json, MessageView response, boolean namesResult) throws IOException {
    long outcome = response.getNumber(Response.OUTCOME_FIELD_NUMBER);
    for (Field field : response.schema.fields) {
      int offset = response.findValue(field);
      boolean written =
          switch (field.number) {
            case Response.REQUEST_ID_FIELD_NUMBER -> false;
            case Response.OUTCOME_FIELD_NUMBER -> true;
            case Response.INDEX_FIELD_NUMBER ->
                outcome == Outcome.OUTCOME_OK_VALUE || outcome == Outcome.OUTCOME_REJECTED_VALUE;
            default -> offset != ABSENT;
          };
      if (written && field.oneofName != null) {
        if (namesResult) {
          writeOneofCase(json, field);
        }
        writeFields(json, response.readMessage(field, offset));
      } else if (written) {
        writeField(json, response, field);
      }
    }
  }

  /** Writes a logged write as its operation's name and the fields that it set. */
  private static void writeRequestFields(JsonGenerator json, MessageView request)
      throws IOException {
    for (Field operation : request.schema.fields) {
      if (request.findValue(operation) != ABSENT && operation.oneofName != null) {
        writeOneofCase(json, operation);
        writePresentFields(json, request.readMessage(operation, request.findValue(operation)));
        return;
      }
    }
  }

  /** A uniform section always has its row_length, and a mapped one never. */
  private static void writeSectionFields(JsonGenerator json, MessageView section)
      throws IOException {
    writePresentFields(json, section);
    Field rowLength = section.schema.getField(Section.ROW_LENGTH_FIELD_NUMBER);
    Field rows = section.schema.getField(Section.ROWS_FIELD_NUMBER);
    if (section.findValue(rows) == ABSENT && section.findValue(rowLength) == ABSENT) {
      writeField(json, section, rowLength);
    }
  }

  /** Omits the fields that have their default value. */
  private static void writePresentFields(JsonGenerator json, MessageView message)
      throws IOException {
    for (Field field : message.schema.fields) {
      if (message.findValue(field) != ABSENT) {
        writeField(json, message, field);
      }
    }
  }

  private static void writeFields(JsonGenerator json, MessageView message) throws IOException {
    for (Field field : message.schema.fields) {
      if (!field.hasPresence || message.findValue(field) != ABSENT) {
        writeOneofCase(json, field);
        writeField(json, message, field);
      }
    }
  }

  private static void writeOneofCase(JsonGenerator json, Field field) throws IOException {
    if (field.oneofName != null) {
      json.writeFieldName(field.oneofName);
      json.writeString(field.name);
    }
  }

  private static void writeField(JsonGenerator json, MessageView message, Field field)
      throws IOException {
    int offset = message.findValue(field);
    if (field.repeated) {
      json.writeFieldName(field.name);
      writeElements(json, message, field);
    } else if (field.type != FieldDescriptor.Type.STRING
        || field.hasPresence
        || message.readLength(offset) > 0) {
      json.writeFieldName(field.name);
      writeValue(json, message, field, offset);
    } else if (isEmptyStringNull(message.schema.descriptor)) {
      json.writeFieldName(field.name);
      json.writeNull();
    }
  }

  static boolean isEmptyStringNull(Descriptor type) {
    return type.equals(ReplicaStatus.getDescriptor()) || type.equals(Policy.getDescriptor());
  }

  private static void writeElements(JsonGenerator json, MessageView message, Field field)
      throws IOException {
    if (field.map) {
      json.writeStartObject();
    } else {
      json.writeStartArray();
    }
    for (int offset = message.findValue(field);
        offset != ABSENT;
        offset = message.findNextElement(field, offset)) {
      if (field.map) {
        writeMapEntry(json, message.readMessage(field, offset));
      } else if (field.type == FieldDescriptor.Type.MESSAGE
          || field.type == FieldDescriptor.Type.STRING
          || field.type == FieldDescriptor.Type.BYTES) {
        writeValue(json, message, field, offset);
      } else {
        writePackedValues(json, message, field, offset);
      }
    }
    if (field.map) {
      json.writeEndObject();
    } else {
      json.writeEndArray();
    }
  }

  private static void writeMapEntry(JsonGenerator json, MessageView entry) throws IOException {
    Field key = entry.schema.fields[0];
    Field value = entry.schema.fields[1];
    json.writeFieldName(entry.getText(key.number));
    writeValue(json, entry, value, entry.findValue(value));
  }

  private static void writePackedValues(
      JsonGenerator json, MessageView message, Field field, int offset) throws IOException {
    int endOffset = message.getContentEnd(offset);
    for (int next = message.getContentStart(offset); next < endOffset; ) {
      writeValue(json, message, field, next);
      next =
          field.type == FieldDescriptor.Type.DOUBLE
              ? next + Double.BYTES
              : message.skipVarint(next);
    }
  }

  private static void writeValue(JsonGenerator json, MessageView message, Field field, int offset)
      throws IOException {
    switch (field.type) {
      case STRING ->
          json.writeUTF8String(
              message.bytes, message.getContentStart(offset), message.readLength(offset));
      case BYTES ->
          json.writeBinary(
              message.bytes, message.getContentStart(offset), message.readLength(offset));
      case INT32 -> json.writeNumber((int) message.readNumber(offset));
      case INT64 -> json.writeNumber(message.readNumber(offset));
      case DOUBLE -> json.writeNumber(message.readDouble(offset));
      case BOOL -> json.writeBoolean(message.readNumber(offset) != 0);
      case ENUM -> json.writeString(field.getConstantName((int) message.readNumber(offset)));
      case MESSAGE -> {
        MessageView value = message.readMessage(field, offset);
        if (field.repeated && hasType(value, Response.getDescriptor())) {
          json.writeStartObject();
          writeResponseFields(json, value, true);
          json.writeEndObject();
        } else {
          writeMessage(json, value);
        }
      }
      default ->
          throw new IllegalStateException(
              "no JSON form for " + field.name + " of type " + field.type);
    }
  }

  private static void writeMessage(JsonGenerator json, MessageView message) throws IOException {
    if (hasType(message, SeatList.getDescriptor())) {
      writeElements(json, message, message.schema.getField(SeatList.NUMBERS_FIELD_NUMBER));
      return;
    }
    json.writeStartObject();
    if (hasType(message, Response.getDescriptor())) {
      writeResponseFields(json, message, false);
    } else if (hasType(message, Request.getDescriptor())) {
      writeRequestFields(json, message);
    } else if (hasType(message, Section.getDescriptor())) {
      writeSectionFields(json, message);
    } else if (hasType(message, Row.getDescriptor())) {
      writePresentFields(json, message);
    } else {
      writeFields(json, message);
    }
    json.writeEndObject();
  }

  private static boolean hasType(MessageView message, Descriptor type) {
    return message.schema.descriptor.equals(type);
  }
}
