package io.sunlog.server.http;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Descriptors.OneofDescriptor;
import io.sunlog.api.v1.MoveLeaderRequest;
import io.sunlog.api.v1.Request;
import io.sunlog.api.v1.Response;
import io.sunlog.api.v1.SeatList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The schemas of the JSON that {@link JsonRequestReader} reads and {@link JsonResponseWriter}
 * writes. A schema is added to the components at its first use.
 */
final class OpenApiSchemas {
  private static final Pattern RESULT = Pattern.compile("Result: (\\w+)");
  private static final Pattern FAILURE_RESULT = Pattern.compile("has the result (\\w+)");
  private static final Set<String> IDENTITY_FIELDS =
      Set.of("client_id", "sequence", "first_unanswered_sequence");
  private static final Set<String> REQUIRED_REQUEST_FIELDS =
      Set.of("client_id", "sequence", "event_id", "buyer");

  private final ProtoComments comments;
  private final ObjectNode components = createObject();
  private final Set<Descriptor> requestTypes = new HashSet<>();

  OpenApiSchemas(ProtoComments comments) {
    this.comments = comments;
    addRequestType(Request.getDescriptor());
  }

  ObjectNode getComponents() {
    return components;
  }

  /** An operator's change needs no client id. */
  static boolean isRequiredInRequest(FieldDescriptor field) {
    return REQUIRED_REQUEST_FIELDS.contains(field.getName())
        && !field.hasPresence()
        && !isAdminRequest(field.getContainingType());
  }

  static String getOperationName(Descriptor request) {
    return request.getName().replaceFirst("Request$", "");
  }

  /** Describes the body of a POST, which has {@code fields}. */
  ObjectNode describeBody(Descriptor request, List<FieldDescriptor> fields) {
    return defineObject(request.getName(), schema -> addRequestFields(schema, fields));
  }

  ObjectNode describeSuccess(Descriptor request, boolean isRead) {
    return defineObject(
        getOperationName(request) + "Response",
        schema -> {
          addProperty(schema, "outcome", describeConstants(List.of("ok")), true);
          addResponseFields(schema, true, "index");
          addResponseFields(schema, false, "message");
          if (isRead) {
            addReadFields(schema);
          }
          findResult(request).ifPresent(result -> addResultFields(schema, result, true));
        });
  }

  ObjectNode describeFailure(Descriptor request) {
    Optional<Descriptor> result = findFailureResult(request);
    return defineObject(
        result.isPresent() ? getOperationName(request) + "Failure" : "Failure",
        schema -> {
          addProperty(
              schema,
              "outcome",
              describeConstants(List.of("rejected", "invalid", "unknown")),
              true);
          addResponseFields(schema, true, "reason");
          addResponseFields(schema, false, "message", "index");
          addReadFields(schema);
          result.ifPresent(type -> addResultFields(schema, type, false));
        });
  }

  ObjectNode describeField(FieldDescriptor field) {
    ObjectNode schema;
    if (field.isMapField()) {
      schema = createSchema("object");
      schema.set("additionalProperties", describeValue(field.getMessageType().getFields().get(1)));
    } else {
      schema = field.isRepeated() ? describeArray(describeValue(field)) : describeValue(field);
    }
    // OpenAPI 3.0 ignores the siblings of a reference.
    if (!schema.has("$ref")) {
      addDescription(schema, comments.getComment(field));
    }
    return schema;
  }

  static void addDescription(ObjectNode target, String description) {
    if (!description.isEmpty()) {
      target.put("description", description);
    }
  }

  private ObjectNode describeValue(FieldDescriptor field) {
    return switch (field.getType()) {
      case INT32 -> createSchema("integer").put("format", "int32");
      case INT64 -> createSchema("integer").put("format", "int64");
      case DOUBLE -> createSchema("number").put("format", "double");
      case BOOL -> createSchema("boolean");
      case STRING -> createSchema("string");
      case BYTES -> createSchema("string").put("format", "byte");
      case ENUM ->
          describeConstants(
              field.getEnumType().getValues().stream()
                  .filter(constant -> constant.getNumber() != 0)
                  .map(constant -> MessageSchema.formatConstant(constant.getName()))
                  .toList());
      case MESSAGE -> describeMessage(field.getMessageType());
      default ->
          throw new IllegalStateException(
              "no JSON form for " + field.getFullName() + " of type " + field.getType());
    };
  }

  private ObjectNode describeMessage(Descriptor type) {
    if (type.equals(SeatList.getDescriptor())) {
      return describeArray(describeValue(type.getFields().getFirst()));
    }
    if (type.equals(Request.getDescriptor())) {
      return defineSchema("Write", this::addWriteAlternatives);
    }
    if (type.equals(Response.getDescriptor())) {
      return defineObject("WriteResult", this::addWriteResultFields);
    }
    return defineObject(
        type.getName(),
        schema -> {
          addDescription(schema, comments.getComment(type));
          addResultFields(schema, type, !requestTypes.contains(type));
        });
  }

  /** A nested request is a write, with the name of its operation and without its identity. */
  private void addWriteAlternatives(ObjectNode schema) {
    ArrayNode alternatives = schema.putArray("oneOf");
    ObjectNode mapping =
        schema.putObject("discriminator").put("propertyName", "operation").putObject("mapping");
    for (FieldDescriptor operation : listWrites()) {
      Descriptor request = operation.getMessageType();
      ObjectNode reference =
          defineObject(
              getOperationName(request) + "Write",
              write -> {
                addProperty(
                    write, "operation", describeConstants(List.of(operation.getName())), true);
                addRequestFields(
                    write,
                    request.getFields().stream()
                        .filter(field -> !IDENTITY_FIELDS.contains(field.getName()))
                        .toList());
              });
      alternatives.add(reference);
      mapping.set(operation.getName(), reference.get("$ref"));
    }
  }

  /** A nested response does not name its operation, so it may have the fields of any write's. */
  private void addWriteResultFields(ObjectNode schema) {
    addDescription(schema, "The response to a write. Its operation decides which fields it has.");
    addResponseFields(schema, true, "outcome");
    addResponseFields(schema, false, "reason", "message", "index");
    addOneofCases(schema, Response.getDescriptor());
    ObjectNode properties = schema.withObjectProperty("properties");
    listWrites().stream()
        .map(FieldDescriptor::getMessageType)
        .flatMap(request -> Stream.of(findResult(request), findFailureResult(request)))
        .flatMap(Optional::stream)
        .flatMap(result -> result.getFields().stream())
        .forEach(
            field ->
                properties.set(
                    field.getName(),
                    mergeAlternative(
                        properties.path(field.getName()),
                        describeField(field).without("description"))));
  }

  private static JsonNode mergeAlternative(JsonNode existing, JsonNode added) {
    Set<JsonNode> alternatives = new LinkedHashSet<>();
    if (existing.has("anyOf")) {
      existing.get("anyOf").forEach(alternatives::add);
    } else if (!existing.isMissingNode()) {
      alternatives.add(existing);
    }
    alternatives.add(added);
    ObjectNode merged = createObject();
    merged.putArray("anyOf").addAll(alternatives);
    return alternatives.size() == 1 ? added : merged;
  }

  private void addRequestFields(ObjectNode schema, List<FieldDescriptor> fields) {
    for (FieldDescriptor field : fields) {
      addProperty(schema, field.getName(), describeField(field), isRequiredInRequest(field));
    }
  }

  private void addReadFields(ObjectNode schema) {
    addResponseFields(
        schema, false, "read_strategy", "staleness_ms", "clock_token", "clock_min_age_ms");
  }

  private void addResponseFields(ObjectNode schema, boolean required, String... names) {
    for (String name : names) {
      addProperty(
          schema, name, describeField(Response.getDescriptor().findFieldByName(name)), required);
    }
  }

  /** With {@code isComplete}, the fields that the server always writes are required. */
  private void addResultFields(ObjectNode schema, Descriptor type, boolean isComplete) {
    addOneofCases(schema, type);
    for (FieldDescriptor field : type.getFields()) {
      ObjectNode property = describeField(field);
      boolean omitted = false;
      if (field.getType() == FieldDescriptor.Type.STRING && !field.isRepeated()) {
        if (JsonResponseWriter.isEmptyStringNull(type)) {
          property.put("nullable", true);
        } else {
          // An empty string is omitted, and a message's own id is never empty.
          omitted = field.getNumber() != 1 || !field.getName().endsWith("_id");
        }
      }
      addProperty(
          schema, field.getName(), property, isComplete && !field.hasPresence() && !omitted);
    }
  }

  private static void addOneofCases(ObjectNode schema, Descriptor type) {
    for (OneofDescriptor oneof : type.getRealOneofs()) {
      List<String> cases = oneof.getFields().stream().map(FieldDescriptor::getName).toList();
      addProperty(schema, oneof.getName(), describeConstants(cases), false);
    }
  }

  private Optional<Descriptor> findResult(Descriptor request) {
    Matcher result = RESULT.matcher(comments.getComment(request));
    if (!result.find()) {
      throw new IllegalStateException(
          "the comment of " + request.getName() + " needs 'Result: FIELD.' or 'Result: none.'");
    }
    return result.group(1).equals("none")
        ? Optional.empty()
        : Optional.of(getResultType(request, result.group(1)));
  }

  private Optional<Descriptor> findFailureResult(Descriptor request) {
    return FAILURE_RESULT
        .matcher(comments.getComment(request))
        .results()
        .findFirst()
        .map(result -> getResultType(request, result.group(1)));
  }

  private static Descriptor getResultType(Descriptor request, String name) {
    FieldDescriptor field = Response.getDescriptor().findFieldByName(name);
    if (field == null || field.getRealContainingOneof() == null) {
      throw new IllegalStateException(
          "the comment of %s names %s, which is not in Response.result"
              .formatted(request.getName(), name));
    }
    return field.getMessageType();
  }

  private static List<FieldDescriptor> listWrites() {
    return Request.getDescriptor().getRealOneofs().getFirst().getFields().stream()
        .filter(operation -> operation.getMessageType().findFieldByName("sequence") != null)
        .filter(operation -> !isAdminRequest(operation.getMessageType()))
        .toList();
  }

  private static boolean isAdminRequest(Descriptor request) {
    return request.getFile().equals(MoveLeaderRequest.getDescriptor().getFile());
  }

  private void addRequestType(Descriptor type) {
    if (requestTypes.add(type)) {
      type.getFields().stream()
          .filter(field -> field.getType() == FieldDescriptor.Type.MESSAGE)
          .forEach(field -> addRequestType(field.getMessageType()));
    }
  }

  private ObjectNode defineObject(String name, Consumer<ObjectNode> definition) {
    return defineSchema(
        name,
        schema -> {
          schema.put("type", "object").putObject("properties");
          definition.accept(schema);
        });
  }

  /**
   * Returns a reference. The component exists before its definition runs, which may refer to it.
   */
  private ObjectNode defineSchema(String name, Consumer<ObjectNode> definition) {
    if (!components.has(name)) {
      definition.accept(components.putObject(name));
    }
    return createObject().put("$ref", "#/components/schemas/" + name);
  }

  private static void addProperty(
      ObjectNode schema, String name, ObjectNode property, boolean required) {
    schema.withObjectProperty("properties").set(name, property);
    if (required) {
      schema.withArrayProperty("required").add(name);
    }
  }

  private static ObjectNode describeConstants(Collection<String> constants) {
    ObjectNode schema = createSchema("string");
    constants.forEach(schema.putArray("enum")::add);
    return schema;
  }

  private static ObjectNode describeArray(ObjectNode element) {
    return createSchema("array").set("items", element);
  }

  static ObjectNode createSchema(String type) {
    return createObject().put("type", type);
  }

  static ObjectNode createObject() {
    return JsonNodeFactory.instance.objectNode();
  }
}
