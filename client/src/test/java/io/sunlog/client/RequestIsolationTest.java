package io.sunlog.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.api.LimitRefusal;
import io.sunlog.api.v1.Request;
import io.sunlog.api.v1.Response;
import io.sunlog.client.transport.Responses;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Requests that a replica refuses or holds do not make the client refuse those that it answers. */
class RequestIsolationTest {
  private static final Response LIMIT_REFUSAL =
      Responses.createUnknown(Responses.OVERLOADED, "full" + LimitRefusal.MESSAGE_SUFFIX);

  private final List<Response> responses = new ArrayList<>();

  /** OTHER-700. */
  @Test
  void refusalsOfOneKindOfRequestDoNotLimitTheOthers() {
    SimulatedClient client = new SimulatedClient();
    client.neighbor.killProcess();
    client.far.killProcess();
    client.leader.executionMillis = 20;
    client.leader.interceptor = request -> request.hasListEvents() ? LIMIT_REFUSAL : null;
    for (int step = 0; step < 5_000; step++) {
      client.forwardRequest(createListRequest(step, 0), (sent, response) -> {});
      client.runLoad(1, 1);
    }
    client.runLoad(1_000, 0);

    assertThat(client.completions)
        .hasSize(5_000)
        .allMatch(completion -> completion.response().equals(FakeReplica.OK));
    // The retries are still bounded by a fifth of all calls.
    assertThat(client.countAttempts()).isLessThan(12_100);
  }

  /** OTHER-701. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void staleReadsAreSentWhileOtherRequestsWaitForALeader(boolean followsOutage) {
    SimulatedClient client =
        new SimulatedClient(options -> options.setTimeout(Duration.ofSeconds(2)));
    client.leader.killProcess();
    client.far.killProcess();
    client.neighbor.hasLeader = false;
    client.neighbor.executionMillis = 60_000;
    client.neighbor.interceptor = request -> request.hasListEvents() ? FakeReplica.OK : null;
    if (followsOutage) {
      client.neighbor.pauseProcess();
    }
    client.runLoad(4_000, 2);
    client.neighbor.resumeProcess();
    client.runLoad(500, 2);

    for (int step = 0; step < 100; step++) {
      client.forwardRequest(
          createListRequest(step, 60_000), (sent, response) -> responses.add(response));
      client.runLoad(10, 2);
    }

    assertThat(responses).hasSize(100).containsOnly(FakeReplica.OK);
  }

  private static Request createListRequest(int step, int maxStalenessMillis) {
    Request.Builder request = Request.newBuilder();
    request.getListEventsBuilder().setPageToken("e" + step).setMaxStalenessMs(maxStalenessMillis);
    return request.build();
  }
}
