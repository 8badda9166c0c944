package io.sunlog.server.service;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Descriptors.FieldDescriptor;
import io.sunlog.api.v1.Request;
import io.sunlog.api.v1.RequestBatch;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Random;
import org.junit.jupiter.api.Test;

class EncodedRequestsTest {
  @Test
  void agreesWithTheGeneratedParserOnValidAndCorruptedBatches() {
    RequestBatch.Builder batch =
        RequestBatch.newBuilder().setClockToken("token").setClockElapsedMs(7);
    Random random = new Random(1);
    for (FieldDescriptor field : Request.getDescriptor().getOneofs().getFirst().getFields()) {
      Request.Builder request = batch.addRequestsBuilder().setRequestId(random.nextLong());
      request.setField(field, request.newBuilderForField(field).build());
    }
    batch.addRequestsBuilder().getGetSeatBuilder().setEventId("event").setSeat(3);
    byte[] valid = batch.build().toByteArray();
    assertThat(parseOnDemand(valid)).isEqualTo(batch.build());

    for (int trial = 0; trial < 20_000; trial++) {
      byte[] bytes = valid.clone();
      bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
      assertThat(parseOnDemand(bytes)).as("trial %d", trial).isEqualTo(parseAtOnce(bytes));
    }
  }

  private static RequestBatch parseAtOnce(byte[] bytes) {
    try {
      return RequestBatch.parseFrom(bytes);
    } catch (IOException malformed) {
      return null;
    }
  }

  private static RequestBatch parseOnDemand(byte[] bytes) {
    try {
      EncodedRequests requests = new EncodedRequests(bytes);
      RequestBatch.Builder batch = requests.getHeader().toBuilder();
      for (EncodedRequests.Slice slice : requests.getSlices()) {
        Request request = requests.parseRequest(slice);
        assertThat(slice.requestId()).isEqualTo(request.getRequestId());
        assertThat(slice.operation()).isEqualTo(request.getOperationCase());
        batch.addRequests(request);
      }
      return batch.build();
    } catch (IOException | UncheckedIOException malformed) {
      return null;
    }
  }
}
