package io.sunlog.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.api.v1.GetSeatRequest;
import io.sunlog.api.v1.Outcome;
import io.sunlog.api.v1.Request;
import io.sunlog.api.v1.Response;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a gateway's upstream client does for callers that leave, and at a backlog. */
class ForwardedRequestTest {
  private static final Request READ =
      Request.newBuilder().setGetSeat(GetSeatRequest.newBuilder().setEventId("e")).build();

  private final SimulatedClient client = new SimulatedClient();

  private static final class Caller implements ForwardingCallback {
    final List<Response> responses = new ArrayList<>();
    long remainingNanos = 1_000_000_000;
    boolean cancelled;

    @Override
    public void onResponse(Request request, Response response) {
      responses.add(response);
    }

    @Override
    public long getRemainingNanos() {
      return remainingNanos;
    }

    @Override
    public boolean isCancelled() {
      return cancelled;
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void requestIsNotRetriedAfterItsCallerHasLeft(boolean cancels) {
    client.leader.creditLimit = 0;
    client.neighbor.creditLimit = 0;
    Caller caller = new Caller();

    client.forwardRequest(READ, caller);
    client.runLoad(10, 0);
    caller.cancelled = cancels;
    caller.remainingNanos *= cancels ? 1 : 0;
    client.runLoad(1000, 0);

    assertThat(client.countAttempts()).isOne();
    assertThat(caller.responses).extracting(Response::getReason).containsExactly("timeout");
  }

  @Test
  void requestsMoveToAnEquallyNearReplicaAtABacklog() {
    client.neighbor.sendDelayMillis = 1000;

    client.runLoad(2000, 5);
    client.runLoad(100, 0);

    assertThat(client.completions)
        .hasSize(10_000)
        .allMatch(each -> each.response().getOutcome() == Outcome.OUTCOME_OK);
    assertThat(client.far.attemptCount).isZero();
  }
}
