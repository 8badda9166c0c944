package io.sunlog.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.Descriptors.FieldDescriptor;
import io.sunlog.api.v1.EventSummary;
import io.sunlog.api.v1.Response;
import io.sunlog.api.v1.SectionSummary;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class JsonResponseWriterTest {
  private static final ObjectMapper MAPPER = new ObjectMapper();

  @Test
  void writesEveryDeclaredFieldOfASection() throws IOException {
    SectionSummary.Builder section = SectionSummary.newBuilder().setName("é\"");
    ObjectNode expected = MAPPER.createObjectNode().put("name", section.getName());
    for (FieldDescriptor field : SectionSummary.getDescriptor().getFields()) {
      if (!section.hasField(field)) {
        section.setField(field, field.getNumber());
        expected.put(field.getName(), field.getNumber());
      }
    }
    Response response =
        Response.newBuilder().setEvent(EventSummary.newBuilder().addSections(section)).build();

    assertThat(MAPPER.readTree(JsonResponseWriter.encodeResponse(response)).path("sections"))
        .containsExactly(expected);
  }
}
