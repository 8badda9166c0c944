package io.sunlog.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.api.v1.GetSeatRequest;
import io.sunlog.api.v1.Outcome;
import io.sunlog.api.v1.Request;
import io.sunlog.client.SimulatedClient.Completion;
import io.sunlog.client.transport.Responses;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** HANG-374: all replicas are unreachable for 5 s under load. All times are simulated. */
class OutageQueueTest {
  private static final int REQUESTS_PER_MILLISECOND = 10;

  private final SimulatedClient client =
      new SimulatedClient(options -> options.setReadSharingEnabled(false));
  private final List<SimulatedReplica> replicas =
      List.of(client.leader, client.neighbor, client.far);

  @BeforeEach
  void runOutage() {
    client.onlyRequest =
        Request.newBuilder().setGetSeat(GetSeatRequest.getDefaultInstance()).build();
    replicas.forEach(SimulatedReplica::pauseProcess);
    client.runLoad(2_000, 0);
    client.runLoad(5_000, REQUESTS_PER_MILLISECOND);
  }

  @Test
  void answersEveryCallOnceIfTheReplicasHaveSpareCapacity() {
    resumeReplicas(/* requestsPerMillisecond= */ 15);
    client.runLoad(15_000, REQUESTS_PER_MILLISECOND);
    client.runLoad(100, 0);

    assertThat(listAnswered()).hasSize(client.submittedCount);
    assertThat(client.countAttempts()).isEqualTo(client.submittedCount);
    assertThat(client.getMaxLatencyMillis()).isLessThan(6_000);
    assertThat(client.completions.get(client.submittedCount - 1).latencyMillis()).isLessThan(10);
  }

  @Test
  void sendsFewCallsUntilAReplicaAnswers() {
    replicas.forEach(replica -> replica.executionMillis = 3_000);
    replicas.forEach(SimulatedReplica::resumeProcess);
    client.runLoad(2_000, REQUESTS_PER_MILLISECOND);

    assertThat(client.countAttempts()).isBetween(2048, 3072);
  }

  @Test
  void retryDoesNotWaitForTheWholeQueueAgain() {
    resumeReplicas(/* requestsPerMillisecond= */ 15);
    client.runLoad(1_000, REQUESTS_PER_MILLISECOND);
    replicas.forEach(replica -> replica.answer = Responses.createUnknown("timeout", ""));
    client.runLoad(10, REQUESTS_PER_MILLISECOND);
    replicas.forEach(replica -> replica.answer = FakeReplica.OK);
    client.runLoad(14_000, REQUESTS_PER_MILLISECOND);

    assertThat(client.countAttempts()).isGreaterThan(client.submittedCount);
    assertThat(client.getMaxLatencyMillis()).isLessThan(5_500);
  }

  @Test
  void stopsHoldingNewCallsIfAnOverloadFollows() {
    resumeReplicas(/* requestsPerMillisecond= */ 8);
    client.runLoad(32_000, REQUESTS_PER_MILLISECOND);
    client.resetCounts();
    client.runLoad(2_000, REQUESTS_PER_MILLISECOND);

    assertThat(listAnswered())
        .filteredOn(call -> call.latencyMillis() < 3_000)
        .hasSizeGreaterThan(12_000);
  }

  /** {@code requestsPerMillisecond} is the capacity of the two near replicas together. */
  private void resumeReplicas(int requestsPerMillisecond) {
    for (SimulatedReplica replica : replicas) {
      replica.readNanos = 2_000_000 / requestsPerMillisecond;
      replica.resumeProcess();
    }
  }

  private List<Completion> listAnswered() {
    return client.completions.stream()
        .filter(call -> call.response().getOutcome() == Outcome.OUTCOME_OK)
        .toList();
  }
}
