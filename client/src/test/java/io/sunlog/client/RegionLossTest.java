package io.sunlog.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.api.v1.GetSeatRequest;
import io.sunlog.api.v1.Request;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** All times are simulated. */
class RegionLossTest {
  private static final int REQUESTS_PER_MILLISECOND = 10;

  private final SimulatedClient client = new SimulatedClient();
  private final List<SimulatedReplica> nearReplicas = List.of(client.leader, client.neighbor);

  @BeforeEach
  void startLoad() {
    client.onlyRequest =
        Request.newBuilder().setGetSeat(GetSeatRequest.newBuilder().setEventId("e")).build();
    runLoad(1_000);
  }

  @Test
  void leavesASilentRegionInTimeAlthoughItsConnectionsAreFull() {
    nearReplicas.forEach(SimulatedReplica::pauseProcess);
    runLoad(490);
    nearReplicas.forEach(replica -> replica.sendDelayMillis = 501);
    runLoad(60);

    assertThat(client.far.attemptCount).isPositive();
    assertAllAnswered();
  }

  @Test
  void leavesARegionThatWasOverloadedOnceItsSilenceHasCausedAnElection() {
    nearReplicas.forEach(replica -> replica.answer = SimulatedReplica.OVERLOADED);
    runLoad(5);
    nearReplicas.forEach(replica -> replica.answer = FakeReplica.OK);
    runLoad(1_000);
    nearReplicas.forEach(SimulatedReplica::pauseProcess);
    runLoad(500);
    client.far.term++;
    runLoad(150);

    assertThat(client.far.attemptCount).isPositive();
    assertAllAnswered();
  }

  @Test
  void leavesASilentRegionBeforeTheElectionOnceTheNextSuspectsTheLeader() {
    nearReplicas.forEach(SimulatedReplica::pauseProcess);
    runLoad(260);
    client.far.suspectsLeader = true;
    runLoad(120);

    assertThat(client.far.attemptCount).isPositive();
    assertAllAnswered();
  }

  @Test
  void staysWithResponsiveGatewaysWhileAnotherSuspectsTheLeader() {
    client.far.suspectsLeader = true;
    nearReplicas.forEach(replica -> replica.executionMillis = 600);
    runLoad(2_000);

    assertThat(client.far.attemptCount).isZero();
  }

  @Test
  void staysWithABrieflySilentGatewayThatHasWonTheElection() {
    client.neighbor.killProcess();
    client.leader.id = "winner";
    runLoad(1_000);
    client.leader.pauseProcess();
    client.far.term++;
    client.far.leaderId = "winner";
    runLoad(450);

    assertThat(client.far.attemptCount).isZero();
  }

  @Test
  void resendsTheOldestCallsFirst() {
    nearReplicas.forEach(SimulatedReplica::pauseProcess);
    client.resetCounts();
    client.far.readNanos = 50_000;
    runLoad(600);

    assertThat(client.completions.subList(0, 100))
        .allMatch(completion -> completion.latencyMillis() > 500);
  }

  @Test
  void reportsAnOverloadOfTheNextRegionThatOutlastsTheTimeout() {
    nearReplicas.forEach(SimulatedReplica::pauseProcess);
    client.runLoad(16_000, 1);
    client.far.sendDelayMillis = 501;
    client.runLoad(3_000, 1);

    assertThat(client.completions).anyMatch(each -> RetryPolicy.isOverloaded(each.response()));
  }

  @Test
  void holdsTheBacklogUntilTheNextRegionTakesIt() {
    nearReplicas.forEach(SimulatedReplica::pauseProcess);
    runLoad(600);
    client.far.sendDelayMillis = 501;
    runLoad(1_500);
    client.far.sendDelayMillis = 0;
    runLoad(1_000);

    assertAllAnswered();
  }

  @Test
  void staysWithGatewaysThatLagBrieflyInANewTerm() {
    client.far.term++;
    nearReplicas.forEach(replica -> replica.term++);
    nearReplicas.forEach(replica -> replica.lagging = true);
    runLoad(900);
    assertThat(client.far.attemptCount).isZero();

    runLoad(400);
    assertThat(client.far.attemptCount).isPositive();
  }

  @Test
  void leavesGatewaysThatLagInTheSameTermAtOnce() {
    nearReplicas.forEach(replica -> replica.lagging = true);
    runLoad(150);

    assertThat(client.far.attemptCount).isPositive();
  }

  private void runLoad(long durationMillis) {
    client.runLoad(durationMillis, REQUESTS_PER_MILLISECOND);
  }

  private void assertAllAnswered() {
    client.runLoad(3_000, 0);
    assertThat(
            client.completions.stream()
                .filter(each -> each.response().equals(FakeReplica.OK))
                .count())
        .isEqualTo(client.submittedCount);
  }
}
