package io.sunlog.simulator.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.state.context.ProtocolEvent;
import io.sunlog.simulator.cluster.Call;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LargeEntryTest extends LivenessScenario {
  @ParameterizedTest(name = "{0} Mbit/s")
  @ValueSource(ints = {35, 50, 100})
  void largestEventCausesNoElectionOnSlowLinks(int megabits) {
    startCluster();
    for (int replica : getAllReplicas()) {
      network.limitUplink(replica, megabits * (long) MEGABIT);
      network.limitDownlink(replica, megabits * (long) MEGABIT);
    }
    long term = cluster.getStatus(TOKYO_1).term();

    Call creation = submitWrite(FRANKFURT_2, createLargestEvent());

    assertThat(measureLongestWriteGap(ofSeconds(8), getAllReplicas())).isLessThan(ofSeconds(5));
    assertThat(cluster.getStatus(TOKYO_1).term()).isEqualTo(term);
    awaitOk(creation);
    healAndCheckHistory();
  }

  @Test
  void winnerWhoseFirstAppendHasTheLargestEventKeepsItsTerm() {
    startCluster();
    for (int replica : getAllReplicas()) {
      network.limitUplink(replica, 35 * MEGABIT);
    }

    getReplica(TOKYO_1).killProcess();
    submitWrite(TOKYO_2, createLargestEvent());
    cluster.runFor(ofSeconds(6));

    assertThat(countLeaderChanges()).isOne();
    assertThat(getEvents(ProtocolEvent.LEADER_STEPPED_DOWN)).isEmpty();
  }

  @Test
  void catchUpFetchesAnEntryThatTakesLongerThanItsTimeoutsOnce() {
    startCluster();
    getReplica(VIRGINIA_2).killProcess();
    long index = awaitOk(submitWrite(TOKYO_1, createLargestEvent())).getResponse().getIndex();
    startRecordLoad(TOKYO_1, ofMillis(100), 1);
    cluster.runFor(ofSeconds(3));
    network.limitDownlink(VIRGINIA_2, 4 * MEGABIT);

    getReplica(VIRGINIA_2).startProcess();
    cluster.runFor(ofSeconds(6));

    assertThat(cluster.getStatus(VIRGINIA_2).commitIndex()).isGreaterThanOrEqualTo(index);
    healAndCheckHistory();
  }

  /** Returns a request of 1.8 MB. */
  private static io.sunlog.api.v1.Request createLargestEvent() {
    String category = "c".repeat(32);
    var request = io.sunlog.api.v1.Request.newBuilder();
    var event = request.getCreateEventBuilder().setEventId("large");
    event.addCategoriesBuilder().setName(category);
    for (int number = 0; number < 4096; number++) {
      var section =
          event.addSectionsBuilder().setName("%064d".formatted(number)).setCategory(category);
      for (int row = 0; row < 6; row++) {
        section.addRowsBuilder().setName("%016d".formatted(row)).setSeats(10).setCategory(category);
      }
    }
    return request.build();
  }
}
