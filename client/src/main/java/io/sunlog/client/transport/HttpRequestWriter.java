package io.sunlog.client.transport;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.codec.http.HttpMethod;
import io.sunlog.api.ClusterHeader;
import io.sunlog.api.v1.Request;
import io.sunlog.api.v1.SeatList;
import io.sunlog.client.security.Credentials;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URLEncoder;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Converts a request to HTTP: the fields outside its path form a query or a JSON body. */
final class HttpRequestWriter {
  private static final JsonFactory JSON_FACTORY = new JsonFactory();
  private static final byte[] EMPTY_BODY = {};

  /** The case of a request's oneof, and the values of that message's fields. */
  private record Operation(FieldDescriptor field, Map<FieldDescriptor, List<Object>> fields) {
    /** Removes the field {@code name}, and returns its value or its default. */
    Object takeValue(String name) {
      for (var entry : fields.entrySet()) {
        if (entry.getKey().getName().equals(name)) {
          Object value = entry.getValue().get(0);
          fields.remove(entry.getKey());
          return value;
        }
      }
      return field.getMessageType().findFieldByName(name).getDefaultValue();
    }
  }

  private HttpRequestWriter() {}

  /**
   * Returns the bytes to send. Netty's header objects and encoder would double the cost. Endpoint
   * and Credentials have validated the host and the token; all other text is escaped here.
   */
  static ByteBuf encodeRequest(
      Request request,
      String authority,
      @Nullable Credentials credentials,
      String clusterHeader,
      ByteBufAllocator allocator) {
    HttpRoute route = HttpRoute.getRoute(request.getOperationCase());
    Operation operation = Objects.requireNonNull(findOperation(request.toByteString()));
    Map<FieldDescriptor, List<Object>> fields = operation.fields();
    StringBuilder head = new StringBuilder(256).append(route.method().name()).append(" /v1");
    for (String segment : route.segments()) {
      head.append('/')
          .append(
              segment.startsWith(":")
                  ? encodeComponent(operation.takeValue(segment.substring(1)))
                  : segment);
    }
    boolean hasBody = route.method().equals(HttpMethod.POST);
    if (!hasBody) {
      appendQuery(head, fields);
    }
    head.append(" HTTP/1.1\r\nhost: ").append(authority);
    appendCallerHeaders(head, credentials, clusterHeader);
    // Unknown fields pad a probe of the uplink. A replica reads them, and then refuses the request.
    byte[] body =
        hasBody
            ? encodeBody(fields)
            : request.hasGetStatus()
                ? request.getGetStatus().getUnknownFields().toByteArray()
                : EMPTY_BODY;
    if (body.length > 0) {
      head.append("\r\ncontent-type: application/json\r\ncontent-length: ").append(body.length);
    }
    byte[] headBytes = head.append("\r\n\r\n").toString().getBytes(UTF_8);
    return allocator
        .ioBuffer(headBytes.length + body.length)
        .writeBytes(headBytes)
        .writeBytes(body);
  }

  /** Appends the token and the expected cluster, each after a line break, and returns the head. */
  static StringBuilder appendCallerHeaders(
      StringBuilder head, @Nullable Credentials credentials, String clusterHeader) {
    if (credentials != null) {
      head.append("\r\nauthorization: ").append(credentials.getAuthorization());
    }
    if (!clusterHeader.isEmpty()) {
      head.append("\r\n" + ClusterHeader.NAME + ": ").append(clusterHeader);
    }
    return head;
  }

  private static @Nullable Operation findOperation(ByteString request) {
    for (var entry : WireFields.readFields(Request.getDescriptor(), request).entrySet()) {
      FieldDescriptor field = entry.getKey();
      if (entry.getValue().get(0) instanceof ByteString message) {
        return new Operation(field, WireFields.readFields(field.getMessageType(), message));
      }
    }
    return null;
  }

  private static void appendQuery(StringBuilder target, Map<FieldDescriptor, List<Object>> fields) {
    char separator = '?';
    for (var field : fields.entrySet()) {
      for (Object value : field.getValue()) {
        target.append(separator).append(field.getKey().getName());
        target.append('=').append(encodeComponent(value));
        separator = '&';
      }
    }
  }

  static String encodeComponent(Object value) {
    return URLEncoder.encode(value.toString(), UTF_8).replace("+", "%20");
  }

  private static byte[] encodeBody(Map<FieldDescriptor, List<Object>> fields) {
    ByteArrayOutputStream output = new ByteArrayOutputStream(256);
    try (JsonGenerator json = JSON_FACTORY.createGenerator(output)) {
      json.writeStartObject();
      writeFields(json, fields);
      json.writeEndObject();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return output.toByteArray();
  }

  private static void writeFields(JsonGenerator json, Map<FieldDescriptor, List<Object>> fields)
      throws IOException {
    for (var entry : fields.entrySet()) {
      FieldDescriptor field = entry.getKey();
      json.writeFieldName(field.getName());
      if (field.isRepeated()) {
        writeElements(json, field, entry.getValue());
      } else {
        writeValue(json, field, entry.getValue().get(0));
      }
    }
  }

  private static void writeElements(JsonGenerator json, FieldDescriptor field, List<Object> values)
      throws IOException {
    json.writeStartArray();
    for (Object value : values) {
      writeValue(json, field, value);
    }
    json.writeEndArray();
  }

  private static void writeValue(JsonGenerator json, FieldDescriptor field, Object value)
      throws IOException {
    switch (field.getType()) {
      case MESSAGE -> writeMessage(json, field.getMessageType(), (ByteString) value);
      case BYTES -> json.writeBinary(((ByteString) value).toByteArray());
      // A generator without a codec writes strings, numbers and booleans.
      default -> json.writeObject(value);
    }
  }

  /** A list of seats is an array, and a write of a transaction names its operation. */
  private static void writeMessage(JsonGenerator json, Descriptor type, ByteString message)
      throws IOException {
    if (type.equals(SeatList.getDescriptor())) {
      FieldDescriptor numbers = type.findFieldByNumber(SeatList.NUMBERS_FIELD_NUMBER);
      writeElements(
          json, numbers, WireFields.readFields(type, message).getOrDefault(numbers, List.of()));
      return;
    }
    json.writeStartObject();
    if (type.equals(Request.getDescriptor())) {
      writeOperation(json, findOperation(message));
    } else {
      writeFields(json, WireFields.readFields(type, message));
    }
    json.writeEndObject();
  }

  private static void writeOperation(JsonGenerator json, @Nullable Operation operation)
      throws IOException {
    if (operation != null) {
      json.writeStringField("operation", operation.field().getName());
      writeFields(json, operation.fields());
    }
  }
}
