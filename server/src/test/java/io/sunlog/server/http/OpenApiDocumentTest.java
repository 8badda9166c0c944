package io.sunlog.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.base.CaseFormat;
import io.sunlog.api.v1.Request;
import java.io.IOException;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The TypeScript client's tests validate the document, and real responses against it. */
class OpenApiDocumentTest {
  private final JsonNode document = new ObjectMapper().readTree(OpenApiDocument.formatDocument());

  OpenApiDocumentTest() throws IOException {}

  @Test
  void describesEveryOperationOnce() {
    Stream<String> unaryOperations =
        Request.getDescriptor().getRealOneofs().getFirst().getFields().stream()
            .map(field -> CaseFormat.LOWER_UNDERSCORE.to(CaseFormat.LOWER_CAMEL, field.getName()));

    assertThat(document.get("paths").findValuesAsText("operationId"))
        .containsExactlyInAnyOrderElementsOf(
            Stream.concat(unaryOperations, Stream.of("streamSeats")).toList());
  }

  @Test
  void describesConditionalRangesAndTheStreamsHttpParameters() {
    JsonNode range = document.get("paths").get("/v1/events/{event_id}/seats").path("get");
    JsonNode stream = document.get("paths").get("/v1/events/{event_id}/seats/stream").path("get");

    assertThat(range.path("parameters").findValuesAsText("name")).contains("If-None-Match");
    assertThat(range.at("/responses/200/headers").has("ETag")).isTrue();
    assertThat(range.at("/responses/304/headers").has("ETag")).isTrue();
    assertThat(stream.path("parameters").findValuesAsText("name"))
        .contains("Last-Event-ID", "access_token");
  }

  @Test
  void takesFieldsResultsAndCommentsFromTheProtoFiles() {
    JsonNode schemas = document.at("/components/schemas");

    assertThat(schemas.at("/CreateHoldRequest/required"))
        .hasToString("[\"client_id\",\"sequence\",\"buyer\"]");
    assertThat(schemas.at("/CreateHoldRequest/properties/ttl_s/description").asText())
        .isEqualTo("Default: 600.");
    assertThat(schemas.at("/CreateHoldResponse/required"))
        .hasToString("[\"outcome\",\"index\",\"hold_id\",\"seats\",\"expires_in_s\"]");
    assertThat(schemas.at("/PurchaseHoldFailure/properties").has("order_id")).isTrue();
    assertThat(schemas.at("/RefundOrderRequest/properties/seats/type").asText()).isEqualTo("array");
  }
}
