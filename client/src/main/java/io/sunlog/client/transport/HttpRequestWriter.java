package io.sunlog.client.transport;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import io.sunlog.api.v1.Request;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URLEncoder;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Converts a request to HTTP: the fields outside its path form a query or a JSON body. */
final class HttpRequestWriter {
  private static final JsonFactory JSON_FACTORY = new JsonFactory();

  private HttpRequestWriter() {}

  static FullHttpRequest encodeRequest(Request request, String authority) {
    HttpRoute route = HttpRoute.getRoute(request.getOperationCase());
    FieldDescriptor operation =
        Request.getDescriptor().findFieldByNumber(request.getOperationCase().getNumber());
    Message message = (Message) request.getField(operation);
    Map<FieldDescriptor, Object> fields = new LinkedHashMap<>(message.getAllFields());
    StringBuilder target = new StringBuilder("/v1");
    for (String segment : route.segments()) {
      if (segment.startsWith(":")) {
        var field = message.getDescriptorForType().findFieldByName(segment.substring(1));
        fields.remove(field);
        target.append('/').append(encodeComponent(message.getField(field)));
      } else {
        target.append('/').append(segment);
      }
    }
    boolean hasBody = route.method().equals(HttpMethod.POST);
    if (!hasBody) {
      appendQuery(target, fields);
    }
    var body = hasBody ? Unpooled.wrappedBuffer(encodeBody(fields)) : Unpooled.EMPTY_BUFFER;
    var http =
        new DefaultFullHttpRequest(HttpVersion.HTTP_1_1, route.method(), target.toString(), body);
    http.headers().set(HttpHeaderNames.HOST, authority);
    if (hasBody) {
      http.headers()
          .set(HttpHeaderNames.CONTENT_TYPE, HttpHeaderValues.APPLICATION_JSON)
          .setInt(HttpHeaderNames.CONTENT_LENGTH, body.readableBytes());
    }
    return http;
  }

  private static void appendQuery(StringBuilder target, Map<FieldDescriptor, Object> fields) {
    char separator = '?';
    for (var field : fields.entrySet()) {
      target.append(separator).append(field.getKey().getName());
      target.append('=').append(encodeComponent(field.getValue()));
      separator = '&';
    }
  }

  private static String encodeComponent(Object value) {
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
    for (var field : fields.entrySet()) {
      json.writeFieldName(field.getKey().getName());
      writeValue(json, field.getValue());
    }
    json.writeEndObject();
  }

  private static void writeValue(JsonGenerator json, Object value) throws IOException {
    if (value instanceof Message message) {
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
