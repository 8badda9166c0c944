package io.sunlog.simulator.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.api.StalenessField;
import io.sunlog.api.v1.Response;
import io.sunlog.api.v1.SeatState;
import io.sunlog.core.model.message.Message;
import io.sunlog.simulator.cluster.Call;
import io.sunlog.simulator.cluster.InventoryRequests;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Reads with {@code max_staleness_ms}. Each test ends with the checker, which verifies the bound.
 */
class BoundedStalenessTest extends Scenario {
  @BeforeEach
  void startClusterWithStaleReads() {
    startCluster();
    cluster.enableStaleReads();
    cluster.runFor(ofSeconds(2));
  }

  @Test
  void isolatedReplicaAnswersUntilItsStateIsOlderThanTheBound() {
    network.isolateReplicas(TOKYO_2);
    sellSeat(VIRGINIA_1, SEAT);
    cluster.runFor(ofSeconds(10));

    Call within = submitStaleRead(TOKYO_2, 60_000);
    Call beyond = submitStaleRead(TOKYO_2, 10_000);
    cluster.runFor(ofMillis(5));

    Response answer = within.getResponse();
    assertThat(answer.getReadStrategy()).isEqualTo("stale");
    assertThat(answer.getStalenessMs()).isBetween(10_000, 16_000);
    assertThat(answer.getSeat().getState()).isEqualTo(SeatState.SEAT_STATE_FREE);
    cluster.runFor(ofSeconds(6));
    assertThat(beyond.isOk()).isFalse();
    healAndCheckHistory();
  }

  @Test
  void requestsThatWaitForALeaderDoNotCrowdOutAStaleRead() {
    network.isolateReplicas(TOKYO_2);
    cluster.runFor(ofSeconds(8));
    List<Call> waiting = Stream.generate(() -> submitRead(TOKYO_2, SEAT)).limit(2000).toList();
    cluster.runFor(ofMillis(50));

    Call read = submitStaleRead(TOKYO_2, 60_000);
    cluster.runFor(ofMillis(5));

    assertThat(waiting.getLast().getResponse().getReason()).isEqualTo("no_leader");
    assertThat(read.isOk()).isTrue();
    healAndCheckHistory();
  }

  @Test
  void roundWhoseIndexIsNotAppliedDoesNotCount() {
    network.dropMessages(
        envelope ->
            envelope.recipient() == TOKYO_2
                && (envelope.message() instanceof Message.Append append
                    ? !append.entries().isEmpty()
                    : envelope.message() instanceof Message.LogChunk
                        || envelope.message() instanceof Message.RelayedAppend));
    sellSeat(VIRGINIA_1, SEAT);

    for (int count = 0; count < 30; count++) {
      submitStaleRead(TOKYO_2, 500);
      cluster.runFor(ofMillis(100));
    }

    healAndCheckHistory();
  }

  @Test
  void suspensionCountsTowardTheAge() {
    getReplica(TOKYO_2).suspendMachine();
    network.isolateReplicas(TOKYO_2);
    sellSeat(VIRGINIA_1, SEAT);
    cluster.runFor(ofSeconds(6));
    getReplica(TOKYO_2).resumeProcess();

    Call read = submitStaleRead(TOKYO_2, 5000);
    cluster.runFor(ofSeconds(1));

    assertThat(read.isOk()).isFalse();
    healAndCheckHistory();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replicaThatMustCatchUpAnswersNone(boolean wiped) {
    network.isolateReplicas(TOKYO_2);
    if (wiped) {
      getReplica(TOKYO_2).wipeDisk();
    }
    getReplica(TOKYO_2).restartProcess();
    cluster.runFor(ofSeconds(2));

    Call read = submitStaleRead(TOKYO_2, Integer.MAX_VALUE);
    cluster.runFor(ofSeconds(6));

    assertThat(read.isOk()).isFalse();
    healAndCheckHistory();
  }

  @Test
  void frequentReadsKeepTheStateWithinAShortBound() {
    List<Call> reads = new ArrayList<>();
    for (int count = 0; count < 300; count++) {
      reads.add(submitStaleRead(VIRGINIA_1, 600));
      cluster.runFor(ofMillis(10));
    }

    assertThat(reads.subList(50, reads.size()))
        .allSatisfy(read -> assertThat(read.getResponse().getReadStrategy()).isEqualTo("stale"));
    healAndCheckHistory();
  }

  private Call submitStaleRead(int gateway, int maxStalenessMillis) {
    return cluster.submitRequest(
        gateway,
        StalenessField.applyTo(InventoryRequests.getSeat(EVENT_ID, SEAT), maxStalenessMillis));
  }
}
