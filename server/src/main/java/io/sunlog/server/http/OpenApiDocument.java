package io.sunlog.server.http;

import static io.sunlog.server.http.OpenApiSchemas.addDescription;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.CaseFormat;
import com.google.common.base.Supplier;
import com.google.common.base.Suppliers;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.sunlog.api.FeedEntries;
import io.sunlog.api.v1.StreamSeatsRequest;
import io.sunlog.server.http.HttpResource.Content;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Derives the OpenAPI document from the .proto files and {@link HttpRoutes#ROUTES}. */
public final class OpenApiDocument {
  private static final String PATH = "/v1/openapi.json";
  private static final String DESCRIPTION =
      "Any replica or gateway takes any request. A write carries a client_id from createClient,"
          + " and a sequence that counts from 1. Resending it unchanged returns its first result.";
  private static final String FAILURE_DESCRIPTION =
      "rejected (409; 404 for a read): decided, with no effect. invalid (400, 401, 403, 404, 413,"
          + " 414): this attempt was refused. unknown (503, 504): a write may take effect, so"
          + " resend it unchanged. unknown (410): its result is no longer kept, and it will never"
          + " run again.";
  private static final String STREAM_DESCRIPTION =
      "Server-sent events: snapshot {index, states}, change {index, seats, state}, and end with a"
          + " Failure. An event's id is a resume_token, which Last-Event-ID may also carry.";

  /** The first request starts the generation, which is too long for a client loop. */
  private static final Supplier<CompletableFuture<Content>> CONTENT =
      Suppliers.memoize(
          () ->
              CompletableFuture.supplyAsync(
                  () ->
                      new Content(
                          HttpResponseStatus.OK,
                          Content.JSON_TYPE,
                          formatDocument().getBytes(UTF_8)),
                  Thread.ofPlatform().daemon().name("sunlog-openapi")::start));

  private final ProtoComments comments = new ProtoComments();
  private final OpenApiSchemas schemas = new OpenApiSchemas(comments);
  private final ObjectNode paths = OpenApiSchemas.createObject();

  private OpenApiDocument() {}

  /** Returns the document as JSON. */
  public static String formatDocument() {
    return new OpenApiDocument().createDocument().toPrettyString() + "\n";
  }

  /** Returns {@code resources} and the document, which needs no token. */
  static Map<String, HttpResource> addResource(Map<String, HttpResource> resources) {
    Map<String, HttpResource> allResources = new HashMap<>(resources);
    allResources.put(PATH, new HttpResource(true, _ -> CONTENT.get()));
    return Map.copyOf(allResources);
  }

  private ObjectNode createDocument() {
    Set<FieldDescriptor> describedOperations = new HashSet<>();
    for (HttpRoutes.Route route : HttpRoutes.ROUTES) {
      // A further route of an operation is an alias.
      if (describedOperations.add(route.operation())) {
        Descriptor request = route.operation().getMessageType();
        addOperation(route.method(), route.segments(), request)
            .set(
                "200",
                describeContent(
                    "ok",
                    Content.JSON_TYPE,
                    schemas.describeSuccess(request, route.method().equals(HttpMethod.GET))));
      }
    }
    addOperation(
            HttpMethod.GET,
            List.of("", "v1", "events", ":event_id", "seats", "stream"),
            StreamSeatsRequest.getDescriptor())
        .set(
            "200",
            describeContent(
                STREAM_DESCRIPTION, "text/event-stream", OpenApiSchemas.createSchema("string")));
    describeHttpFields();

    ObjectNode document = OpenApiSchemas.createObject().put("openapi", "3.0.3");
    document
        .putObject("info")
        .put("title", "sunlog")
        .put("version", "v1")
        .put("x-feed-version", FeedEntries.LATEST_VERSION)
        .put("description", DESCRIPTION);
    // A local cluster takes no token.
    document.putArray("security").add(OpenApiSchemas.createObject()).addObject().putArray("token");
    document.set("paths", paths);
    ObjectNode components = document.putObject("components");
    components
        .putObject("securitySchemes")
        .putObject("token")
        .put("type", "http")
        .put("scheme", "bearer");
    components.set("schemas", schemas.getComponents());
    return document;
  }

  /** Adds the headers, parameters and status that have no field in the .proto files. */
  private void describeHttpFields() {
    ObjectNode range = getReadOperation("/v1/events/{event_id}/seats");
    addParameter(range, "If-None-Match", "header", "The ETag of an earlier response.");
    ObjectNode responses = range.withObjectProperty("responses");
    responses.putObject("304").put("description", "The states are those of If-None-Match.");
    for (String status : List.of("200", "304")) {
      responses
          .withObjectProperty(status)
          .putObject("headers")
          .putObject("ETag")
          .put("description", "Depends only on states, so it works on any replica.")
          .set("schema", OpenApiSchemas.createSchema("string"));
    }

    ObjectNode stream = getReadOperation("/v1/events/{event_id}/seats/stream");
    addParameter(stream, "Last-Event-ID", "header", "A resume_token.");
    addParameter(
        stream,
        "access_token",
        "query",
        "A token of the read role, for EventSource, which cannot send a header.");
  }

  private ObjectNode getReadOperation(String path) {
    return (ObjectNode) paths.required(path).required("get");
  }

  private static void addParameter(
      ObjectNode operation, String name, String location, String description) {
    operation
        .withArrayProperty("parameters")
        .addObject()
        .put("name", name)
        .put("in", location)
        .put("required", false)
        .put("description", description)
        .set("schema", OpenApiSchemas.createSchema("string"));
  }

  /** Returns the operation's responses, which lack the successful one. */
  private ObjectNode addOperation(HttpMethod method, List<String> segments, Descriptor request) {
    String path =
        segments.stream()
            .map(segment -> segment.replaceAll("^:(.*)", "{$1}"))
            .collect(joining("/"));
    ObjectNode operation =
        paths.withObjectProperty(path).putObject(method.name().toLowerCase(Locale.ROOT));
    operation.put(
        "operationId",
        CaseFormat.UPPER_CAMEL.to(
            CaseFormat.LOWER_CAMEL, OpenApiSchemas.getOperationName(request)));
    addDescription(
        operation, comments.getComment(request).replaceAll("Result: [^.]*\\. ?", "").strip());
    ArrayNode parameters = operation.putArray("parameters");
    List<FieldDescriptor> bodyFields = new ArrayList<>();
    for (FieldDescriptor field : request.getFields()) {
      boolean isInPath = segments.contains(":" + field.getName());
      if (isInPath || method.equals(HttpMethod.GET)) {
        ObjectNode parameter =
            parameters
                .addObject()
                .put("name", field.getName())
                .put("in", isInPath ? "path" : "query")
                .put("required", isInPath || OpenApiSchemas.isRequiredInRequest(field));
        addDescription(parameter, comments.getComment(field));
        parameter.set("schema", schemas.describeField(field).without("description"));
      } else {
        bodyFields.add(field);
      }
    }
    if (!bodyFields.isEmpty()) {
      operation.set(
          "requestBody",
          describeContent("", Content.JSON_TYPE, schemas.describeBody(request, bodyFields))
              .put("required", true));
    }
    return operation
        .putObject("responses")
        .set(
            "default",
            describeContent(
                FAILURE_DESCRIPTION, Content.JSON_TYPE, schemas.describeFailure(request)));
  }

  private static ObjectNode describeContent(String description, String type, ObjectNode schema) {
    ObjectNode content = OpenApiSchemas.createObject();
    addDescription(content, description);
    content.putObject("content").putObject(type).set("schema", schema);
    return content;
  }
}
