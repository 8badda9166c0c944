package io.sunlog.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.api.v1.Outcome;
import io.sunlog.api.v1.Response;
import io.sunlog.api.v1.SeatUpdate;
import io.sunlog.api.v1.StreamSeatsRequest;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** WRONG-800: a heartbeat over HTTP has neither an index nor a token. */
class ResumedSeatStreamTest extends ClientFixture {
  @ParameterizedTest
  @ValueSource(strings = {"42-0a1b", "42"})
  void firstHeartbeatHasTheIndexOfTheResumeToken(String token) throws Exception {
    startReplica("near", 0).seatResponses =
        List.of(
            Response.newBuilder()
                .setOutcome(Outcome.OUTCOME_OK)
                .setSeatUpdate(SeatUpdate.getDefaultInstance())
                .build());
    var request = StreamSeatsRequest.newBuilder().setEventId("gala").setResumeToken(token).build();
    CompletableFuture<Long> firstIndex = new CompletableFuture<>();

    SeatStream stream =
        connectClient().openSeatStream(request, (index, update) -> firstIndex.complete(index));

    assertThat(firstIndex.get()).isEqualTo(42);
    stream.close();
  }
}
