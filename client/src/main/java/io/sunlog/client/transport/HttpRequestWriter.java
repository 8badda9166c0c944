package io.sunlog.client.transport;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.codec.http.HttpMethod;
import io.sunlog.api.v1.Request;
import io.sunlog.api.v1.SeatList;
import io.sunlog.api.v1.Section;
import io.sunlog.client.security.Credentials;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URLEncoder;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Converts a request to HTTP: the fields outside its path form a query or a JSON body. */
final class HttpRequestWriter {
  private static final JsonFactory JSON_FACTORY = new JsonFactory();
  private static final byte[] EMPTY_BODY = {};

  private HttpRequestWriter() {}

  /**
   * Returns the bytes to send. Netty's header objects and encoder would double the cost. Endpoint
   * and Credentials have validated the host and the token; all other text is escaped here.
   */
  static ByteBuf encodeRequest(
      Request request,
      String authority,
      @Nullable Credentials credentials,
      ByteBufAllocator allocator) {
    HttpRoute route = HttpRoute.getRoute(request.getOperationCase());
    FieldDescriptor operation =
        Request.getDescriptor().findFieldByNumber(request.getOperationCase().getNumber());
    Message message = (Message) request.getField(operation);
    Map<FieldDescriptor, Object> fields = new LinkedHashMap<>(message.getAllFields());
    StringBuilder head = new StringBuilder(256).append(route.method().name()).append(" /v1");
    for (String segment : route.segments()) {
      if (segment.startsWith(":")) {
        var field = message.getDescriptorForType().findFieldByName(segment.substring(1));
        fields.remove(field);
        head.append('/').append(encodeComponent(message.getField(field)));
      } else {
        head.append('/').append(segment);
      }
    }
    boolean hasBody = route.method().equals(HttpMethod.POST);
    if (!hasBody) {
      appendQuery(head, fields);
    }
    head.append(" HTTP/1.1\r\nhost: ").append(authority);
    if (credentials != null) {
      head.append("\r\nauthorization: ").append(credentials.getAuthorization());
    }
    // Unknown fields pad a probe of the uplink. A replica reads them, and then refuses the request.
    byte[] body =
        hasBody
            ? encodeBody(fields)
            : request.hasGetStatus() ? message.getUnknownFields().toByteArray() : EMPTY_BODY;
    if (body.length > 0) {
      head.append("\r\ncontent-type: application/json\r\ncontent-length: ").append(body.length);
    }
    byte[] headBytes = head.append("\r\n\r\n").toString().getBytes(UTF_8);
    return allocator
        .ioBuffer(headBytes.length + body.length)
        .writeBytes(headBytes)
        .writeBytes(body);
  }

  private static void appendQuery(StringBuilder target, Map<FieldDescriptor, Object> fields) {
    char separator = '?';
    for (var field : fields.entrySet()) {
      target.append(separator).append(field.getKey().getName());
      target.append('=').append(encodeComponent(field.getValue()));
      separator = '&';
    }
  }

  static String encodeComponent(Object value) {
    return URLEncoder.encode(value.toString(), UTF_8).replace("+", "%20");
  }

  private static byte[] encodeBody(Map<FieldDescriptor, Object> fields) {
    ByteArrayOutputStream output = new ByteArrayOutputStream(256);
    try (JsonGenerator json = JSON_FACTORY.createGenerator(output)) {
      writeObject(json, fields);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return output.toByteArray();
  }

  private static void writeObject(JsonGenerator json, Map<FieldDescriptor, Object> fields)
      throws IOException {
    json.writeStartObject();
    writeFields(json, fields);
    json.writeEndObject();
  }

  private static void writeFields(JsonGenerator json, Map<FieldDescriptor, Object> fields)
      throws IOException {
    for (var field : fields.entrySet()) {
      json.writeFieldName(field.getKey().getName());
      writeValue(json, field.getValue());
    }
  }

  /** Writes a write of a transaction as its operation's name and fields. */
  private static void writeOperation(JsonGenerator json, Request write) throws IOException {
    FieldDescriptor operation =
        Request.getDescriptor().findFieldByNumber(write.getOperationCase().getNumber());
    json.writeStartObject();
    if (operation != null) {
      json.writeStringField("operation", operation.getName());
      writeFields(json, ((Message) write.getField(operation)).getAllFields());
    }
    json.writeEndObject();
  }

  private static void writeValue(JsonGenerator json, Object value) throws IOException {
    if (value instanceof Section section
        && section.getRowsCount() == 0
        && section.getCategory().isEmpty()) {
      // Avoids reflection, because an event has up to 4,096 sections.
      json.writeStartObject();
      json.writeStringField("name", section.getName());
      json.writeNumberField("seats", section.getSeats());
      if (section.getRowLength() != 0) {
        json.writeNumberField("row_length", section.getRowLength());
      }
      json.writeEndObject();
    } else if (value instanceof SeatList seats) {
      writeValue(json, seats.getNumbersList());
    } else if (value instanceof Request write) {
      writeOperation(json, write);
    } else if (value instanceof Message message) {
      writeObject(json, message.getAllFields());
    } else if (value instanceof ByteString bytes) {
      json.writeBinary(bytes.toByteArray());
    } else if (value instanceof List<?> elements) {
      json.writeStartArray();
      for (Object element : elements) {
        writeValue(json, element);
      }
      json.writeEndArray();
    } else {
      // A generator without a codec writes strings, numbers and booleans.
      json.writeObject(value);
    }
  }
}
