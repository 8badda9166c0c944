package io.sunlog.client.transport;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.collect.Maps;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.EnumValueDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import io.sunlog.api.ProtoOutput;
import io.sunlog.api.v1.Order;
import io.sunlog.api.v1.OrderResult;
import io.sunlog.api.v1.Outcome;
import io.sunlog.api.v1.Request;
import io.sunlog.api.v1.Request.OperationCase;
import io.sunlog.api.v1.Response;
import io.sunlog.api.v1.SeatList;
import io.sunlog.api.v1.WriteEntry;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Converts an HTTP response body to the Response that gRPC returns. Unknown fields are ignored.
 *
 * <p>It writes the protobuf encoding and parses that, which is faster than a builder's reflection.
 */
final class JsonResponseReader {
  private static final ObjectMapper MAPPER = new ObjectMapper();
  private static final int INITIAL_CAPACITY = 128;
  private static final FieldDescriptor ORDER_FIELD =
      Response.getDescriptor().findFieldByNumber(Response.ORDER_FIELD_NUMBER);

  /** {@link Descriptor#findFieldByName} concatenates and hashes a full name for each lookup. */
  private static final Map<Descriptor, Map<String, FieldDescriptor>> FIELDS_BY_NAME =
      new ConcurrentHashMap<>();

  private static final Map<String, FieldDescriptor> RESPONSE_FIELDS =
      getFieldsByName(Response.getDescriptor());

  private JsonResponseReader() {}

  /** Throws if {@code body} is not a sunlog response, such as a proxy's error page. */
  static Response decodeResponse(OperationCase operation, byte[] body) throws IOException {
    try (JsonParser json = MAPPER.createParser(body)) {
      json.nextToken();
      Response response = readResponse(operation, json);
      if (response.getOutcome() == Outcome.OUTCOME_UNSPECIFIED) {
        throw new IOException("the body has no outcome");
      }
      return response;
    }
  }

  /** Sets the fields of {@code message} that the JSON object {@code text} has. */
  static <B extends Message.Builder> B readObject(B message, String text) throws IOException {
    try (JsonParser json = MAPPER.createParser(text)) {
      if (json.nextToken() != JsonToken.START_OBJECT) {
        throw new IOException("the data is not a JSON object");
      }
      ProtoOutput output = new ProtoOutput(INITIAL_CAPACITY);
      copyFields(message.getDescriptorForType(), json, output);
      message.mergeFrom(output.getArray(), 0, output.getSize());
      return message;
    }
  }

  private static Response readResponse(OperationCase operation, JsonParser json)
      throws IOException {
    HttpRoute route = HttpRoute.getRoute(operation);
    // Only the outcome decides whether a purchase's result is an Order or an OrderResult.
    FieldDescriptor resultField =
        operation == OperationCase.PURCHASE_HOLD ? ORDER_FIELD : route.resultField();
    Map<String, FieldDescriptor> resultFields =
        resultField == null ? Map.of() : getFieldsByName(resultField.getMessageType());
    ProtoOutput header = new ProtoOutput(INITIAL_CAPACITY);
    ProtoOutput result = new ProtoOutput(INITIAL_CAPACITY);
    for (String name = json.nextFieldName(); name != null; name = json.nextFieldName()) {
      FieldDescriptor field = RESPONSE_FIELDS.get(name);
      if (field != null && field.getRealContainingOneof() == null) {
        copyField(field, json, header);
      } else {
        copyField(resultFields.get(name), json, result);
      }
    }
    Response.Builder response =
        Response.newBuilder().mergeFrom(header.getArray(), 0, header.getSize());
    boolean ok = response.getOutcome() == Outcome.OUTCOME_OK;
    if (resultField != null && ((ok && route.isResultRequired()) || result.getSize() > 0)) {
      int offset = header.getSize();
      header.writePresentBytes(resultField.getNumber(), result.getArray(), 0, result.getSize());
      response.mergeFrom(header.getArray(), offset, header.getSize() - offset);
    }
    if (operation == OperationCase.PURCHASE_HOLD && ok) {
      Order order = response.getOrder();
      response.setOrderResult(
          OrderResult.newBuilder()
              .setOrderId(order.getOrderId())
              .addAllSeats(order.getSeatsList()));
    }
    return response.build();
  }

  /** A logged write names its operation, which gives the types of its request and result. */
  private static WriteEntry readWriteEntry(JsonNode object) throws IOException {
    ProtoOutput output = new ProtoOutput(INITIAL_CAPACITY);
    copyOneofCase(Request.getDescriptor(), "operation", object.path("request"), output);
    Request request = Request.parseFrom(output.finishMessage());
    return WriteEntry.newBuilder()
        .setClientId(object.path("client_id").asText())
        .setSequence(object.path("sequence").asLong())
        .setRequest(request)
        .setResult(readResponse(request.getOperationCase(), openParser(object.path("result"))))
        .build();
  }

  /** The result of a write of a transaction names its type, unless it has none. */
  private static void copyWriteResult(JsonNode object, ProtoOutput output) throws IOException {
    output.writeNumber(Response.OUTCOME_FIELD_NUMBER, Outcome.OUTCOME_OK_VALUE);
    output.writeNumber(Response.INDEX_FIELD_NUMBER, object.path("index").asLong());
    if (object.has("result")) {
      copyOneofCase(Response.getDescriptor(), "result", object, output);
    }
  }

  /** Writes the field that {@code object} names in {@code oneofName} from its other properties. */
  private static void copyOneofCase(
      Descriptor type, String oneofName, JsonNode object, ProtoOutput output) throws IOException {
    String name = object.path(oneofName).asText();
    FieldDescriptor field = getFieldsByName(type).get(name);
    if (field == null || field.getRealContainingOneof() == null) {
      throw new IOException("the " + oneofName + " \"" + name + "\" is not supported");
    }
    copyValue(field, openParser(object), output);
  }

  private static JsonParser openParser(JsonNode node) throws IOException {
    JsonParser json = node.traverse();
    json.nextToken();
    return json;
  }

  private static void copyMessage(FieldDescriptor field, JsonParser json, ProtoOutput output)
      throws IOException {
    Descriptor type = field.getMessageType();
    int startOffset = output.startMessage(field.getNumber());
    if (type.equals(SeatList.getDescriptor())) {
      copyElements(type.findFieldByNumber(SeatList.NUMBERS_FIELD_NUMBER), json, output);
    } else if (type.equals(WriteEntry.getDescriptor())) {
      output.writeFields(readWriteEntry(MAPPER.readTree(json)));
    } else if (type.equals(Request.getDescriptor())) {
      copyOneofCase(type, "operation", MAPPER.readTree(json), output);
    } else if (type.equals(Response.getDescriptor())) {
      copyWriteResult(MAPPER.readTree(json), output);
    } else {
      copyFields(type, json, output);
    }
    output.endMessage(startOffset);
  }

  private static void copyFields(Descriptor type, JsonParser json, ProtoOutput output)
      throws IOException {
    Map<String, FieldDescriptor> fields = getFieldsByName(type);
    for (String name = json.nextFieldName(); name != null; name = json.nextFieldName()) {
      copyField(fields.get(name), json, output);
    }
  }

  /** Copies the value that follows a field's name, or skips it if {@code field} is null. */
  private static void copyField(
      @Nullable FieldDescriptor field, JsonParser json, ProtoOutput output) throws IOException {
    JsonToken token = json.nextToken();
    if (field == null || token == JsonToken.VALUE_NULL) {
      json.skipChildren();
    } else if (!field.isRepeated()) {
      copyValue(field, json, output);
    } else if (field.isMapField()) {
      copyEntries(field, json, output);
    } else {
      copyElements(field, json, output);
    }
  }

  private static void copyEntries(FieldDescriptor field, JsonParser json, ProtoOutput output)
      throws IOException {
    requireType(json.currentToken() == JsonToken.START_OBJECT, field, json);
    Map<String, FieldDescriptor> entryFields = getFieldsByName(field.getMessageType());
    for (String key = json.nextFieldName(); key != null; key = json.nextFieldName()) {
      int startOffset = output.startMessage(field.getNumber());
      output.writeText(Objects.requireNonNull(entryFields.get("key")).getNumber(), key);
      copyField(entryFields.get("value"), json, output);
      output.endMessage(startOffset);
    }
  }

  private static void copyElements(FieldDescriptor field, JsonParser json, ProtoOutput output)
      throws IOException {
    requireType(json.currentToken() == JsonToken.START_ARRAY, field, json);
    while (json.nextToken() != JsonToken.END_ARRAY) {
      copyValue(field, json, output);
    }
  }

  private static Map<String, FieldDescriptor> getFieldsByName(Descriptor type) {
    return FIELDS_BY_NAME.computeIfAbsent(
        type, key -> Maps.uniqueIndex(key.getFields(), FieldDescriptor::getName));
  }

  private static void copyValue(FieldDescriptor field, JsonParser json, ProtoOutput output)
      throws IOException {
    JsonToken token = json.currentToken();
    FieldDescriptor.Type type = field.getType();
    boolean hasExpectedType =
        switch (type.getJavaType()) {
          case INT, LONG -> token == JsonToken.VALUE_NUMBER_INT;
          case FLOAT, DOUBLE -> token.isNumeric();
          case BOOLEAN -> token.isBoolean();
          case STRING, BYTE_STRING, ENUM -> token == JsonToken.VALUE_STRING;
          case MESSAGE ->
              token
                  == (field.getMessageType().equals(SeatList.getDescriptor())
                      ? JsonToken.START_ARRAY
                      : JsonToken.START_OBJECT);
        };
    requireType(hasExpectedType, field, json);
    switch (type) {
      case INT32 -> writeNumber(field, json.getIntValue(), output);
      case INT64 -> writeNumber(field, json.getLongValue(), output);
      case BOOL -> writeNumber(field, json.getBooleanValue() ? 1 : 0, output);
      case ENUM -> writeNumber(field, findEnumValue(field, json.getText()).getNumber(), output);
      case DOUBLE -> output.writePresentDouble(field.getNumber(), json.getDoubleValue());
      case STRING -> writeBytes(field, json.getText().getBytes(StandardCharsets.UTF_8), output);
      case BYTES -> writeBytes(field, json.getBinaryValue(), output);
      case MESSAGE -> copyMessage(field, json, output);
      default -> throw new IllegalStateException("no JSON form for " + field.getFullName());
    }
  }

  private static void writeNumber(FieldDescriptor field, long value, ProtoOutput output) {
    if (value != 0 || keepsDefaultValue(field)) {
      output.writePresentNumber(field.getNumber(), value);
    }
  }

  private static void writeBytes(FieldDescriptor field, byte[] value, ProtoOutput output) {
    if (value.length > 0 || keepsDefaultValue(field)) {
      output.writePresentBytes(field.getNumber(), value, 0, value.length);
    }
  }

  private static boolean keepsDefaultValue(FieldDescriptor field) {
    return field.isRepeated() || field.hasPresence();
  }

  private static void requireType(boolean hasExpectedType, FieldDescriptor field, JsonParser json)
      throws IOException {
    if (!hasExpectedType) {
      throw new IOException(field.getFullName() + " has the JSON token " + json.currentToken());
    }
  }

  /** JSON has the last word of an enum value's name: SEAT_STATE_FREE is "free". */
  private static EnumValueDescriptor findEnumValue(FieldDescriptor field, String text)
      throws IOException {
    String suffix = "_" + text.toUpperCase(Locale.ROOT);
    for (EnumValueDescriptor value : field.getEnumType().getValues()) {
      if (value.getName().endsWith(suffix)) {
        return value;
      }
    }
    throw new IOException(field.getFullName() + " has the unsupported value \"" + text + "\"");
  }
}
