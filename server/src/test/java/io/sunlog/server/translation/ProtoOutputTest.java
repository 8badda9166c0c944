package io.sunlog.server.translation;

import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.api.ProtoOutput;
import io.sunlog.api.v1.Response;
import io.sunlog.api.v1.ResponseBatch;
import io.sunlog.api.v1.SeatRange;
import java.util.Arrays;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ProtoOutputTest {
  @ParameterizedTest
  @ValueSource(ints = {0, 114, 115, 116, 16_369, 16_370, 16_371, 3_000_000})
  void nestedMessagesOfAnyLengthEqualTheGeneratedEncoding(int stateCount) {
    String states = ".".repeat(stateCount);
    Response first = Response.newBuilder().setRequestId(Long.MIN_VALUE).build();
    ProtoOutput output = new ProtoOutput(0);

    int outer = output.startMessage(ResponseBatch.RESPONSES_FIELD_NUMBER);
    output.writeFields(first);
    int inner = output.startMessage(Response.SEAT_RANGE_FIELD_NUMBER);
    output.writeNumber(SeatRange.FROM_FIELD_NUMBER, -1);
    output.writeText(SeatRange.STATES_FIELD_NUMBER, states);
    output.endMessage(inner);
    output.endMessage(outer);

    Response.Builder expected =
        first.toBuilder().setSeatRange(SeatRange.newBuilder().setFrom(-1).setStates(states));
    assertThat(Arrays.copyOf(output.getArray(), output.getSize()))
        .isEqualTo(ResponseBatch.newBuilder().addResponses(expected).build().toByteArray());
  }
}
