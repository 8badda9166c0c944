package io.sunlog.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.api.v1.EventSummary;
import io.sunlog.api.v1.GetEventRequest;
import io.sunlog.api.v1.Request;
import io.sunlog.api.v1.Response;
import io.sunlog.api.v1.SectionSummary;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class SharedReadsTest {
  private SimulatedClient client = new SimulatedClient();

  @Test
  void equalReadsOfALargeSummaryShareOneRequestInEachInterval() {
    startReading(2000);
    client.runLoad(100, 30);
    client.runLoad(10, 0);

    assertThat(client.completions).hasSize(3000);
    assertThat(client.completions)
        .allMatch(completion -> completion.response().getEvent().getSectionsCount() == 2000);
    assertThat(client.countAttempts()).isBetween(50, 51);
    assertThat(client.getMaxLatencyMillis()).isLessThanOrEqualTo(3);
  }

  @Test
  void readsOfASmallSummaryAreNotShared() {
    startReading(2);
    client.runLoad(100, 30);

    assertThat(client.countAttempts()).isEqualTo(3000);
  }

  @Test
  void noReadIsSharedIfSharingIsDisabled() {
    client = new SimulatedClient(options -> options.setReadSharingEnabled(false));
    startReading(2000);
    client.runLoad(100, 30);

    assertThat(client.countAttempts()).isEqualTo(3000);
  }

  @Test
  void oversizedReadIsNotRetainedForSharing() {
    client.onlyRequest = createRead("e".repeat(1000));
    client.runLoad(1, 5);

    assertThat(client.countAttempts()).isEqualTo(5);
  }

  @Test
  void singleReadDoesNotWait() {
    startReading(4000);
    client.runLoad(1, 1);

    assertThat(client.completions).hasSize(1);
  }

  @Test
  void readDoesNotJoinARequestThatWasSentBeforeIt() {
    startReading(2000);
    client.leader.executionMillis = 20;
    client.neighbor.executionMillis = 20;
    client.runLoad(1, 1);
    client.runLoad(10, 0);
    client.runLoad(1, 1);
    client.runLoad(30, 0);

    assertThat(client.countAttempts()).isEqualTo(2);
    assertThat(client.completions)
        .extracting(SimulatedClient.Completion::latencyMillis)
        .containsExactly(21L, 21L);
  }

  @Test
  void readsOfDifferentEventsAreNotShared() {
    startReading(2000);
    client.runLoad(1, 5);
    client.onlyRequest = createRead("other");
    client.runLoad(1, 5);
    client.runLoad(10, 0);

    // The first read of the other event leaves at once, and the rest together.
    assertThat(client.countAttempts()).isEqualTo(3);
  }

  @Test
  void readsBeforeTheFirstAnswerShareRequestsToo() {
    startReading(2000);
    client.leader.executionMillis = 20;
    client.neighbor.executionMillis = 20;
    client.onlyRequest = createRead("opening");
    client.runLoad(20, 30);
    client.runLoad(30, 0);

    assertThat(client.completions).hasSize(600);
    assertThat(client.countAttempts()).isBetween(10, 12);
  }

  @Test
  void sharedReadsFailOverTogether() {
    startReading(2000);
    client.leader.killProcess();
    client.neighbor.killProcess();
    client.runLoad(10, 30);
    client.runLoad(2000, 0);

    assertThat(client.completions).hasSize(300);
    assertThat(client.completions).allMatch(completion -> completion.response().hasEvent());
  }

  /** Lets the client learn that the summary has {@code sectionCount} sections. */
  private void startReading(int sectionCount) {
    Response answer =
        FakeReplica.OK.toBuilder()
            .setEvent(
                EventSummary.newBuilder()
                    .addAllSections(
                        Collections.nCopies(sectionCount, SectionSummary.getDefaultInstance())))
            .build();
    List.of(client.leader, client.neighbor, client.far).forEach(replica -> replica.answer = answer);
    client.onlyRequest = createRead("stadium");
    client.runLoad(1, 1);
    client.runLoad(10, 0);
    client.resetCounts();
  }

  private static Request createRead(String eventId) {
    return Request.newBuilder()
        .setGetEvent(GetEventRequest.newBuilder().setEventId(eventId))
        .build();
  }
}
