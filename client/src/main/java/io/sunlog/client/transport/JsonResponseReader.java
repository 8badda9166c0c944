package io.sunlog.client.transport;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.EnumValueDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import io.sunlog.api.v1.Outcome;
import io.sunlog.api.v1.Request;
import io.sunlog.api.v1.Request.OperationCase;
import io.sunlog.api.v1.Response;
import io.sunlog.api.v1.WriteEntry;
import java.io.IOException;
import java.util.Locale;
import java.util.Map;

/** Converts an HTTP response body to the Response that gRPC returns. Unknown fields are ignored. */
final class JsonResponseReader {
  private static final ObjectMapper MAPPER = new ObjectMapper();

  private JsonResponseReader() {}

  /** Throws if {@code body} is not a sunlog response, such as a proxy's error page. */
  static Response decodeResponse(OperationCase operation, byte[] body) throws IOException {
    Response response = readResponse(operation, MAPPER.readTree(body));
    if (response.getOutcome() == Outcome.OUTCOME_UNSPECIFIED) {
      throw new IOException("the body has no outcome");
    }
    return response;
  }

  private static Response readResponse(OperationCase operation, JsonNode object)
      throws IOException {
    Response.Builder response = Response.newBuilder();
    for (FieldDescriptor field : Response.getDescriptor().getFields()) {
      if (field.getContainingOneof() == null) {
        readField(response, field, object.path(field.getName()));
      }
    }
    FieldDescriptor resultField = HttpRoute.getRoute(operation).resultField();
    if (resultField != null) {
      Message result = readMessage(response.newBuilderForField(resultField), object);
      if (response.getOutcome() == Outcome.OUTCOME_OK || result.getSerializedSize() > 0) {
        response.setField(resultField, result);
      }
    }
    return response.build();
  }

  /** A logged write names its operation, which gives the types of its request and result. */
  private static WriteEntry readWriteEntry(JsonNode object) throws IOException {
    JsonNode requestObject = object.path("request");
    String name = requestObject.path("operation").asText();
    FieldDescriptor operation = Request.getDescriptor().findFieldByName(name);
    if (operation == null || operation.getContainingOneof() == null) {
      throw new IOException("the logged operation \"" + name + "\" is not supported");
    }
    Request.Builder request = Request.newBuilder();
    request.setField(operation, readMessage(request.newBuilderForField(operation), requestObject));
    return WriteEntry.newBuilder()
        .setClientId(object.path("client_id").asText())
        .setSequence(object.path("sequence").asLong())
        .setRequest(request)
        .setResult(readResponse(request.getOperationCase(), object.path("result")))
        .build();
  }

  private static Message readMessage(Message.Builder message, JsonNode object) throws IOException {
    if (message instanceof WriteEntry.Builder) {
      return readWriteEntry(object);
    }
    for (FieldDescriptor field : message.getDescriptorForType().getFields()) {
      readField(message, field, object.path(field.getName()));
    }
    return message.build();
  }

  private static void readField(Message.Builder message, FieldDescriptor field, JsonNode node)
      throws IOException {
    if (node.isMissingNode() || node.isNull()) {
      return;
    }
    if (field.isMapField()) {
      for (Map.Entry<String, JsonNode> property : node.properties()) {
        JsonNode entry =
            MAPPER
                .createObjectNode()
                .put("key", property.getKey())
                .set("value", property.getValue());
        message.addRepeatedField(field, readValue(message, field, entry));
      }
    } else if (field.isRepeated()) {
      for (JsonNode element : node) {
        message.addRepeatedField(field, readValue(message, field, element));
      }
    } else {
      message.setField(field, readValue(message, field, node));
    }
  }

  private static Object readValue(Message.Builder parent, FieldDescriptor field, JsonNode node)
      throws IOException {
    boolean hasExpectedType =
        switch (field.getJavaType()) {
          case INT -> node.isInt();
          case LONG -> node.isInt() || node.isLong();
          case FLOAT, DOUBLE -> node.isNumber();
          case BOOLEAN -> node.isBoolean();
          case STRING, BYTE_STRING, ENUM -> node.isTextual();
          case MESSAGE -> node.isObject();
        };
    if (!hasExpectedType) {
      throw new IOException(field.getFullName() + " has the JSON type " + node.getNodeType());
    }
    return switch (field.getJavaType()) {
      case INT -> node.intValue();
      case LONG -> node.longValue();
      case FLOAT -> node.floatValue();
      case DOUBLE -> node.doubleValue();
      case BOOLEAN -> node.booleanValue();
      case STRING -> node.textValue();
      case BYTE_STRING -> ByteString.copyFrom(node.binaryValue());
      case ENUM -> findEnumValue(field, node.textValue());
      case MESSAGE -> readMessage(parent.newBuilderForField(field), node);
    };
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
