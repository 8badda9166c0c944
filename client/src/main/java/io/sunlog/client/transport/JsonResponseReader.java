package io.sunlog.client.transport;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.EnumValueDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Empty;
import com.google.protobuf.Message;
import io.sunlog.api.v1.Order;
import io.sunlog.api.v1.OrderResult;
import io.sunlog.api.v1.Outcome;
import io.sunlog.api.v1.Request;
import io.sunlog.api.v1.Request.OperationCase;
import io.sunlog.api.v1.Response;
import io.sunlog.api.v1.SeatList;
import io.sunlog.api.v1.SectionSummary;
import io.sunlog.api.v1.TransactionResult;
import io.sunlog.api.v1.WriteEntry;
import java.io.IOException;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Converts an HTTP response body to the Response that gRPC returns. Unknown fields are ignored. */
final class JsonResponseReader {
  private static final ObjectMapper MAPPER = new ObjectMapper();
  private static final FieldDescriptor ORDER_FIELD =
      Response.getDescriptor().findFieldByNumber(Response.ORDER_FIELD_NUMBER);

  /** {@link Descriptor#findFieldByName} concatenates and hashes a full name for each lookup. */
  private static final Map<Descriptor, Map<String, FieldDescriptor>> FIELDS_BY_NAME =
      new ConcurrentHashMap<>();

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
      readMessage(message, json);
      return message;
    }
  }

  private static Response readResponse(OperationCase operation, JsonParser json)
      throws IOException {
    Response.Builder response = Response.newBuilder();
    HttpRoute route = HttpRoute.getRoute(operation);
    // Only the outcome decides whether a purchase's result is an Order or an OrderResult.
    FieldDescriptor resultField =
        operation == OperationCase.PURCHASE_HOLD ? ORDER_FIELD : route.resultField();
    Message.Builder result =
        resultField == null ? Empty.newBuilder() : response.newBuilderForField(resultField);
    for (String name = json.nextFieldName(); name != null; name = json.nextFieldName()) {
      FieldDescriptor field = findField(response, name);
      readField(
          field != null && field.getRealContainingOneof() == null ? response : result, name, json);
    }
    Message built = result.build();
    if (resultField != null
        && ((response.getOutcome() == Outcome.OUTCOME_OK && route.isResultRequired())
            || built.getSerializedSize() > 0)) {
      response.setField(resultField, built);
    }
    if (operation == OperationCase.PURCHASE_HOLD && response.getOutcome() == Outcome.OUTCOME_OK) {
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
    Request request = readRequest(object.path("request"));
    return WriteEntry.newBuilder()
        .setClientId(object.path("client_id").asText())
        .setSequence(object.path("sequence").asLong())
        .setRequest(request)
        .setResult(readResponse(request.getOperationCase(), openParser(object.path("result"))))
        .build();
  }

  private static Request readRequest(JsonNode object) throws IOException {
    return readOneofCase(Request.newBuilder(), "operation", object).build();
  }

  /** The result of a write of a transaction names its type, unless it has none. */
  private static Response readWriteResult(JsonNode object) throws IOException {
    Response.Builder response =
        Response.newBuilder()
            .setOutcome(Outcome.OUTCOME_OK)
            .setIndex(object.path("index").asLong());
    return (object.has("result") ? readOneofCase(response, "result", object) : response).build();
  }

  /** Sets the field that {@code object} names in {@code oneofName} from its other properties. */
  private static <B extends Message.Builder> B readOneofCase(
      B message, String oneofName, JsonNode object) throws IOException {
    String name = object.path(oneofName).asText();
    FieldDescriptor field = findField(message, name);
    if (field == null || field.getRealContainingOneof() == null) {
      throw new IOException("the " + oneofName + " \"" + name + "\" is not supported");
    }
    message.setField(field, readValue(message, field, openParser(object)));
    return message;
  }

  private static JsonParser openParser(JsonNode node) throws IOException {
    JsonParser json = node.traverse();
    json.nextToken();
    return json;
  }

  private static Message readMessage(Message.Builder message, JsonParser json) throws IOException {
    if (message instanceof WriteEntry.Builder) {
      return readWriteEntry(MAPPER.readTree(json));
    }
    if (message instanceof Request.Builder) {
      return readRequest(MAPPER.readTree(json));
    }
    for (String name = json.nextFieldName(); name != null; name = json.nextFieldName()) {
      readField(message, name, json);
    }
    return message.build();
  }

  /** Reads the value that follows the field name {@code name}. */
  private static void readField(Message.Builder message, String name, JsonParser json)
      throws IOException {
    JsonToken token = json.nextToken();
    if (token == JsonToken.VALUE_NUMBER_INT
        && message instanceof SectionSummary.Builder section
        && setSectionNumber(section, name, json)) {
      return;
    }
    FieldDescriptor field = findField(message, name);
    if (field == null || token == JsonToken.VALUE_NULL) {
      json.skipChildren();
    } else if (field.isMapField()) {
      requireType(token == JsonToken.START_OBJECT, field, json);
      for (String key = json.nextFieldName(); key != null; key = json.nextFieldName()) {
        Message.Builder entry = message.newBuilderForField(field);
        entry.setField(field.getMessageType().findFieldByName("key"), key);
        readField(entry, "value", json);
        message.addRepeatedField(field, entry.build());
      }
    } else if (field.isRepeated()) {
      readElements(message, field, json);
    } else if (field.getJavaType() == FieldDescriptor.JavaType.MESSAGE
        && field.getMessageType().equals(SeatList.getDescriptor())) {
      SeatList.Builder seats = SeatList.newBuilder();
      readElements(
          seats, field.getMessageType().findFieldByNumber(SeatList.NUMBERS_FIELD_NUMBER), json);
      message.setField(field, seats.build());
    } else {
      message.setField(field, readValue(message, field, json));
    }
  }

  private static void readElements(Message.Builder message, FieldDescriptor field, JsonParser json)
      throws IOException {
    requireType(json.currentToken() == JsonToken.START_ARRAY, field, json);
    while (json.nextToken() != JsonToken.END_ARRAY) {
      message.addRepeatedField(
          field,
          message instanceof TransactionResult.Builder
              ? readWriteResult(MAPPER.readTree(json))
              : readValue(message, field, json));
    }
  }

  /**
   * Sets a field without reflection, because an event has up to 4,096 sections. Returns false for a
   * field that it does not know.
   */
  private static boolean setSectionNumber(
      SectionSummary.Builder section, String name, JsonParser json) throws IOException {
    switch (name) {
      case "first_seat" -> section.setFirstSeat(json.getIntValue());
      case "seats" -> section.setSeats(json.getIntValue());
      case "row_length" -> section.setRowLength(json.getIntValue());
      case "free" -> section.setFree(json.getIntValue());
      case "held" -> section.setHeld(json.getIntValue());
      case "blocked" -> section.setBlocked(json.getIntValue());
      case "sold" -> section.setSold(json.getIntValue());
      default -> {
        return false;
      }
    }
    return true;
  }

  private static @Nullable FieldDescriptor findField(Message.Builder message, String name) {
    return FIELDS_BY_NAME
        .computeIfAbsent(
            message.getDescriptorForType(),
            type -> Maps.uniqueIndex(type.getFields(), FieldDescriptor::getName))
        .get(name);
  }

  private static Object readValue(Message.Builder parent, FieldDescriptor field, JsonParser json)
      throws IOException {
    JsonToken token = json.currentToken();
    boolean hasExpectedType =
        switch (field.getJavaType()) {
          case INT, LONG -> token == JsonToken.VALUE_NUMBER_INT;
          case FLOAT, DOUBLE -> token.isNumeric();
          case BOOLEAN -> token.isBoolean();
          case STRING, BYTE_STRING, ENUM -> token == JsonToken.VALUE_STRING;
          case MESSAGE -> token == JsonToken.START_OBJECT;
        };
    requireType(hasExpectedType, field, json);
    return switch (field.getJavaType()) {
      case INT -> json.getIntValue();
      case LONG -> json.getLongValue();
      case FLOAT -> json.getFloatValue();
      case DOUBLE -> json.getDoubleValue();
      case BOOLEAN -> json.getBooleanValue();
      case STRING -> json.getText();
      case BYTE_STRING -> ByteString.copyFrom(json.getBinaryValue());
      case ENUM -> findEnumValue(field, json.getText());
      case MESSAGE -> readMessage(parent.newBuilderForField(field), json);
    };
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
