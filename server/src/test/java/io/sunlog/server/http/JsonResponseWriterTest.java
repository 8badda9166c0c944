package io.sunlog.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.UnknownFieldSet;
import io.sunlog.api.ProtoOutput;
import io.sunlog.api.v1.EventSummary;
import io.sunlog.api.v1.Hold;
import io.sunlog.api.v1.Outcome;
import io.sunlog.api.v1.Response;
import io.sunlog.api.v1.SectionSummary;
import java.io.IOException;
import java.util.List;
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

  @Test
  void writesZerosAndExtremeNumbersButNoEmptyTextOrRequestId() {
    var hold =
        Hold.newBuilder()
            .setHoldId("h1")
            .addAllSeats(List.of(0, 128, -1))
            .setDeadlineLogTimeMs(Long.MIN_VALUE);
    var response =
        Response.newBuilder().setRequestId(7).setOutcome(Outcome.OUTCOME_OK).setHold(hold);

    assertThat(JsonResponseWriter.encodeResponse(response.build()))
        .asString(UTF_8)
        .isEqualTo(
            """
            {"outcome":"ok","index":0,"hold_id":"h1","seats":[0,128,-1],\
            "deadline_log_time_ms":-9223372036854775808,"expires_in_s":0}
            """);
  }

  @Test
  void skipsTheFieldsOfALaterReleaseAndWritesItsConstantsAsNumbers() {
    var field =
        UnknownFieldSet.Field.newBuilder()
            .addVarint(-1)
            .addFixed32(1)
            .addFixed64(2)
            .addLengthDelimited(ByteString.copyFromUtf8("text"))
            .build();
    var unknown = UnknownFieldSet.newBuilder().addField(1000, field).build();
    var section = SectionSummary.newBuilder().setName("floor");
    var event = EventSummary.newBuilder().addSections(section).addSections(section);
    var response = Response.newBuilder().setOutcomeValue(99).setEvent(event);
    byte[] expected = JsonResponseWriter.encodeResponse(response.build());

    event.setSections(0, section.setUnknownFields(unknown)).setUnknownFields(unknown);
    response.setEvent(event).setUnknownFields(unknown);

    assertThat(JsonResponseWriter.encodeResponse(response.build()))
        .isEqualTo(expected)
        .asString(UTF_8)
        .startsWith("{\"outcome\":\"99\"");
  }

  @Test
  void flattensTheRequestAndTheResultOfALoggedWrite() {
    Response.Builder response = Response.newBuilder();
    var write = response.getLogPageBuilder().addEntriesBuilder().getWriteBuilder();
    write.getRequestBuilder().getCreateHoldBuilder().setEventId("gig");
    write.getResultBuilder().setOutcome(Outcome.OUTCOME_OK).getHoldResultBuilder().setHoldId("h1");

    assertThat(JsonResponseWriter.encodeResponse(response.build()))
        .asString(UTF_8)
        .contains(
            "\"kind\":\"write\",\"write\":{",
            "\"request\":{\"operation\":\"create_hold\",\"event_id\":\"gig\"}",
            "\"result\":{\"outcome\":\"ok\",\"index\":0,\"hold_id\":\"h1\",");
  }

  @Test
  void keepsTheEmptyTextWithWhichALoggedUpdateRemovesAField() {
    Response.Builder response = Response.newBuilder();
    var request =
        response.getLogPageBuilder().addEntriesBuilder().getWriteBuilder().getRequestBuilder();
    request.getUpdateEventBuilder().setEventId("gig").setOpensAt("").setGroup("");

    assertThat(JsonResponseWriter.encodeResponse(response.build()))
        .asString(UTF_8)
        .contains("\"event_id\":\"gig\",\"opens_at\":\"\",\"group\":\"\"}");
  }

  @Test
  void escapesTextOfAnyLength() throws IOException {
    String text = "\"\\\n\0é東🎫".repeat(3000);
    byte[] json = JsonResponseWriter.encodeResponse(Response.newBuilder().setMessage(text).build());

    assertThat(MAPPER.readTree(json).path("message").textValue()).isEqualTo(text);
  }

  @Test
  void joinsElementsThatOtherFieldsSeparate() throws IOException {
    ProtoOutput output = new ProtoOutput(16);
    int start = output.startMessage(Response.HOLD_FIELD_NUMBER);
    output.writeFields(Hold.newBuilder().addSeats(1).setExpiresInS(5).build());
    output.writeFields(Hold.newBuilder().addSeats(2).setExpiresInS(6).setBuyer("ann").build());
    output.endMessage(start);
    output.writeNumber(Response.OUTCOME_FIELD_NUMBER, Outcome.OUTCOME_OK_VALUE);
    Response parsed = Response.parser().parseFrom(output.getArray(), 0, output.getSize());

    assertThat(
            JsonResponseWriter.encodeResponse(
                MessageView.createResponseView(output.getArray(), output.getSize())))
        .isEqualTo(JsonResponseWriter.encodeResponse(parsed))
        .asString(UTF_8)
        .contains("[1,2]");
  }
}
