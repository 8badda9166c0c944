package io.sunlog.server.http;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import io.sunlog.api.v1.Request;
import io.sunlog.api.v1.SeatList;
import io.sunlog.inventory.Limits;
import io.sunlog.server.translation.InvalidRequestException;
import io.sunlog.server.translation.Responses;
import java.io.IOException;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Fills a request message from JSON and URL parameters, refusing unknown fields and wrong types.
 */
public final class JsonRequestReader {
  private static final int MAX_NESTING_DEPTH = 8;

  /** No valid body has more objects and arrays. Each takes about 150 bytes while it is parsed. */
  private static final int MAX_CONTAINER_COUNT = 100_000;

  private static final ObjectMapper MAPPER =
      JsonMapper.builder(
              JsonFactory.builder()
                  .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
                  .streamReadConstraints(
                      StreamReadConstraints.builder().maxNestingDepth(MAX_NESTING_DEPTH).build())
                  .build())
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .build();

  private JsonRequestReader() {}

  /** Reads a JSON object. An empty {@code body} sets nothing. */
  public static void readBody(byte[] body, Message.Builder message) {
    JsonNode root;
    try {
      checkContainerCount(body);
      root = MAPPER.readTree(body);
    } catch (IOException e) {
      String cause =
          e instanceof JsonProcessingException json ? json.getOriginalMessage() : e.getMessage();
      throw new IllegalArgumentException("the body is not valid JSON: " + cause, e);
    }
    if (!root.isMissingNode()) {
      readObject("the body", root, message);
    }
  }

  /**
   * Sets a field from a path segment or a query parameter. It may repeat an equal value.
   *
   * @param alreadySet whether the query has set the field, which {@code message} cannot tell for a
   *     default value
   */
  static void readParameter(String name, String text, boolean alreadySet, Message.Builder message) {
    readParameter(findField(name, message), text, alreadySet, message);
  }

  static void readParameter(
      FieldDescriptor field, String text, boolean alreadySet, Message.Builder message) {
    String name = field.getName();
    JsonNode node = MAPPER.getNodeFactory().textNode(text);
    if (field.getJavaType() == FieldDescriptor.JavaType.BOOLEAN) {
      if (text.equals("true") || text.equals("false")) {
        node = MAPPER.getNodeFactory().booleanNode(text.equals("true"));
      }
    } else if (field.getJavaType() != FieldDescriptor.JavaType.STRING) {
      try {
        node = MAPPER.getNodeFactory().numberNode(Long.parseLong(text));
      } catch (NumberFormatException e) {
        throw createException(name, "an integer", node);
      }
    }
    Object value = readValue(field, node, message);
    if ((alreadySet || message.hasField(field)) && !message.getField(field).equals(value)) {
      throw new IllegalArgumentException(
          name
              + " is given twice, as "
              + Limits.quoteText(message.getField(field).toString())
              + " and "
              + Limits.quoteText(text));
    }
    message.setField(field, value);
  }

  private static void checkContainerCount(byte[] body) throws IOException {
    if (body.length <= 2 * MAX_CONTAINER_COUNT) {
      return;
    }
    try (JsonParser parser = MAPPER.createParser(body)) {
      int containerCount = 0;
      for (JsonToken token = parser.nextToken(); token != null; token = parser.nextToken()) {
        if (token.isStructStart() && ++containerCount > MAX_CONTAINER_COUNT) {
          throw new InvalidRequestException(
              Responses.TOO_LARGE,
              "the body must have at most " + MAX_CONTAINER_COUNT + " objects and arrays");
        }
      }
    }
  }

  private static Message.Builder readObject(String name, JsonNode node, Message.Builder message) {
    if (!node.isObject()) {
      throw createException(name, "a JSON object", node);
    }
    for (Map.Entry<String, JsonNode> property : node.properties()) {
      FieldDescriptor field = findField(property.getKey(), message);
      JsonNode value = property.getValue();
      if (field.getJavaType() == FieldDescriptor.JavaType.MESSAGE
          && field.getMessageType().equals(SeatList.getDescriptor())) {
        message.setField(field, readSeatList(field.getName(), value));
        continue;
      }
      if (value.isNull()) {
        continue;
      }
      if (!field.isRepeated()) {
        message.setField(field, readValue(field, value, message));
      } else if (value.isArray()) {
        value.forEach(
            element -> message.addRepeatedField(field, readValue(field, element, message)));
      } else {
        throw createException(field.getName(), "an array", value);
      }
    }
    return message;
  }

  /** Reads a write of a transaction: its {@code operation}, and that operation's fields. */
  private static Request readWrite(String name, JsonNode node) {
    ObjectNode fields = (ObjectNode) checkType(node.isObject(), name, "a JSON object", node);
    try {
      JsonNode operationName =
          Objects.requireNonNullElse(fields.remove("operation"), fields.nullNode());
      FieldDescriptor operation = Request.getDescriptor().findFieldByName(operationName.asText());
      if (operation == null || operation.getContainingOneof() == null) {
        throw createException(
            "operation", "the name of a write, such as create_hold", operationName);
      }
      Request.Builder write = Request.newBuilder();
      return write
          .setField(
              operation, readObject(name, fields, write.newBuilderForField(operation)).build())
          .build();
    } catch (IllegalArgumentException invalid) {
      throw new IllegalArgumentException(name + ": " + invalid.getMessage(), invalid);
    }
  }

  /** Null is an empty list, not an absent one: some JSON encoders write an empty list as null. */
  private static SeatList readSeatList(String name, JsonNode node) {
    SeatList.Builder seats = SeatList.newBuilder();
    for (JsonNode seat : checkType(node.isArray() || node.isNull(), name, "an array", node)) {
      seats.addNumbers(readInt(name, seat));
    }
    return seats.build();
  }

  private static int readInt(String name, JsonNode node) {
    boolean fits = node.canConvertToExactIntegral() && node.canConvertToInt();
    return checkType(fits, name, "a 32-bit integer", node).intValue();
  }

  private static Object readValue(FieldDescriptor field, JsonNode node, Message.Builder parent) {
    String name = field.getName();
    boolean integral = node.canConvertToExactIntegral();
    return switch (field.getJavaType()) {
      case INT -> readInt(name, node);
      case LONG ->
          checkType(integral && node.canConvertToLong(), name, "a 64-bit integer", node)
              .longValue();
      case BOOLEAN -> checkType(node.isBoolean(), name, "true or false", node).booleanValue();
      case STRING ->
          checkType(
                  node.isTextual() && isWellFormed(node.textValue()),
                  name,
                  "a Unicode string",
                  node)
              .textValue();
      case BYTE_STRING ->
          decodeBase64(name, checkType(node.isTextual(), name, "a base64 string", node));
      case MESSAGE ->
          field.getMessageType().equals(Request.getDescriptor())
              ? readWrite(name + "[" + parent.getRepeatedFieldCount(field) + "]", node)
              : readObject(name, node, parent.newBuilderForField(field)).build();
      default ->
          throw new IllegalStateException(
              "no JSON form for the request field " + field.getFullName());
    };
  }

  /** An unpaired surrogate would become "?" in UTF-8, and so name another buyer. */
  private static boolean isWellFormed(String text) {
    for (int index = 0; index < text.length(); ) {
      int codePoint = text.codePointAt(index);
      if (codePoint >= Character.MIN_SURROGATE && codePoint <= Character.MAX_SURROGATE) {
        return false;
      }
      index += Character.charCount(codePoint);
    }
    return true;
  }

  private static ByteString decodeBase64(String name, JsonNode node) {
    try {
      return ByteString.copyFrom(Base64.getDecoder().decode(node.textValue()));
    } catch (IllegalArgumentException e) {
      throw createException(name, "a base64 string", node);
    }
  }

  private static FieldDescriptor findField(String name, Message.Builder message) {
    // A scan of a request's few fields is faster than findFieldByName, which builds a full name.
    List<FieldDescriptor> fields = message.getDescriptorForType().getFields();
    for (FieldDescriptor field : fields) {
      if (field.getName().equals(name)) {
        return field;
      }
    }
    List<String> names = fields.stream().map(FieldDescriptor::getName).toList();
    throw new IllegalArgumentException(
        "unknown field "
            + Limits.quoteText(name)
            + "; expected "
            + (names.isEmpty() ? "none" : String.join(", ", names)));
  }

  private static JsonNode checkType(boolean valid, String name, String expected, JsonNode node) {
    if (!valid) {
      throw createException(name, expected, node);
    }
    return node;
  }

  private static IllegalArgumentException createException(
      String name, String expected, JsonNode node) {
    String actual =
        switch (node.getNodeType()) {
          case STRING -> "the string " + Limits.quoteText(node.textValue());
          case NUMBER -> "the number " + node.asText();
          case ARRAY -> "an array";
          case OBJECT -> "an object";
          default -> node.toString();
        };
    return new IllegalArgumentException(name + " must be " + expected + ", but is " + actual);
  }
}
