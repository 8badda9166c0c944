package io.sunlog.simulator.scenario;

import static io.sunlog.core.state.context.ProtocolEvent.ELECTION_STARTED;
import static io.sunlog.core.state.context.ProtocolEvent.ELECTION_WON;
import static io.sunlog.core.state.context.ProtocolEvent.LEADER_STEPPED_DOWN;
import static io.sunlog.simulator.scenario.Messages.isFrom;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.model.log.Payload;
import io.sunlog.core.model.message.Lane;
import io.sunlog.core.model.message.Message;
import io.sunlog.core.model.request.Request;
import io.sunlog.core.model.support.Limits;
import io.sunlog.core.tuning.TuningPolicy;
import io.sunlog.simulator.cluster.Envelope;
import io.sunlog.simulator.cluster.InventoryRequests;
import io.sunlog.simulator.cluster.SimulatedReplica;
import java.time.Duration;
import java.util.function.Predicate;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Combinations of faults from the campaign's profile {@code outages}. */
class CombinedOutageTest extends LivenessScenario {
  private static final int EVENT_COUNT = 20;

  @BeforeEach
  void useDefaultSettings() {
    builder.setPolicy(TuningPolicy.AUTOMATIC);
  }

  @Test
  void leaderWhoseLoadsAreSlowAnswersItsOwnClients() {
    startWithSlowLoadsAtTheLeader(ofMillis(200));
    cluster.runFor(ofSeconds(10));

    assertWritesResume(TOKYO_1);
  }

  /** The leader has no clients. The records behind its loads fill its append window. */
  @Test
  void leaderWhoseLoadsAreSlowDoesNotStopTheWritesOfItsPeers() {
    startWithSlowLoadsAtTheLeader(ofMillis(500));
    cluster.runFor(ofSeconds(5));
    for (int count = 0; count < 5000; count++) {
      submitWrite(SEOUL, InventoryRequests.appendRecord(1));
      cluster.runFor(Duration.ofNanos(100_000));
    }

    awaitOk(submitOrder(LONDON_1, SEAT));
  }

  /** The fast election fails, and an ordinary one prefers the longest log. */
  @Test
  void leaderWhoseHandoffEntryIsLostDoesNotWinTheNextElection() {
    startWithLostHandoffEntry();

    assertThat(awaitElection()).isNotEqualTo(TOKYO_1);
    assertWritesResume(getReplicasExcept(TOKYO_1));
  }

  /**
   * Only tokyo-1 can win: it has the successor's last entry, and the replica with the next longest
   * log cannot reach a voter that it needs.
   */
  @Test
  void lostHandoffEntryDoesNotDelayTheElectionAfterTheSuccessorFails() {
    startWithLostHandoffEntry();
    int successor = awaitElection();
    network.releaseAllRules();
    assertWritesResume(TOKYO_1);
    int[] followers = getReplicasExcept(TOKYO_1, successor);
    network.cutOneWay(followers[0], followers[1]);
    network.cutOneWay(followers[1], followers[0]);
    network.dropMessages(
        isFrom(successor)
            .and(Messages.isTo(followers))
            .and(Messages.isTo(followers[0]).negate())
            .and(Messages.hasType(Message.Append.class)));
    submitWrite(successor, InventoryRequests.appendRecord(1));
    cluster.runFor(ofMillis(300));
    network.dropMessages(
        isFrom(successor)
            .and(Messages.isTo(followers))
            .and(Messages.hasType(Message.Append.class)));
    submitWrite(successor, InventoryRequests.appendRecord(1));
    cluster.runFor(ofMillis(300));
    getReplica(successor).killProcess();

    cluster.runFor(ofSeconds(5));

    assertThat(getReporters(ELECTION_WON)).endsWith(successor, TOKYO_1);
  }

  @Test
  void newLeaderWhoseAppendsAreLostIsReplacedWithinTwoSeconds() {
    startWithLongestLogAtTokyo2(1);
    network.dropMessages(
        isFrom(TOKYO_2).and(envelope -> envelope.message().getLane() != Lane.CONTROL));
    pollUntil("tokyo-2 leads", () -> getReporters(ELECTION_WON).contains(TOKYO_2));

    cluster.runFor(ofSeconds(2));

    assertThat(getReporters(ELECTION_WON).getLast()).isNotEqualTo(TOKYO_2);
  }

  /** One voter replies late, so the leader resigns only after 2 s, and raises its term. */
  @Test
  @ExpectedToFail(value = "HANG-603", withExceptions = AssertionError.class)
  void electionDoesNotWaitForTheTermThatAResignationBegan() {
    startWithLongestLogAtTokyo2(1);
    network.dropMessages(
        isFrom(TOKYO_2).and(envelope -> envelope.message().getLane() != Lane.CONTROL));
    delayLinks(500, TOKYO_2, LONDON_1);
    pollUntil("tokyo-2 resigns", () -> getReporters(LEADER_STEPPED_DOWN).contains(TOKYO_2));

    cluster.runFor(ofSeconds(1));

    assertThat(getReporters(ELECTION_STARTED)).anyMatch(candidate -> candidate != TOKYO_2);
  }

  /** The successor's first entries reach no follower within a second. */
  @Test
  void newLeaderKeepsItsTermWhileItsEntriesCrossASlowUplink() {
    startWithLongestLogAtTokyo2(60_000);
    for (int replica : getAllReplicas()) {
      network.limitUplink(replica, 2 * MEGABIT);
    }

    assertWritesResume(getReplicasExcept(TOKYO_1));

    assertThat(getEvents(LEADER_STEPPED_DOWN)).isEmpty();
  }

  @Test
  void writesResumeAfterARestartOfAllBesideTwoReplicasThatCannotReplicate() {
    restartAllBesideTwoHolders(envelope -> envelope.message().getLane() != Lane.CONTROL);

    assertWritesResume(getReplicasExcept(TOKYO_1, TOKYO_2));
  }

  /** Their followers hear each of them as a leader, which cannot tell the loss from a slow link. */
  @Test
  @ExpectedToFail(value = "HANG-603", withExceptions = AssertionError.class)
  void writesResumeAfterARestartOfAllBesideTwoReplicasThatSendOnlyEmptyAppends() {
    restartAllBesideTwoHolders(
        envelope ->
            envelope.message() instanceof Message.Append append
                ? !append.entries().isEmpty()
                : envelope.message().getLane() != Lane.CONTROL);

    assertWritesResume(getReplicasExcept(TOKYO_1, TOKYO_2));
  }

  /**
   * The follower refuses appends until it has applied its backlog, and a smaller quorum needs it.
   */
  @Test
  @ExpectedToFail(value = "HANG-603", withExceptions = AssertionError.class)
  void writesResumeAlthoughANeededFollowerHasAFullBacklogOfSlowLoads() {
    builder
        .setVolumeSizes(_ -> 1L << 40)
        .setLimits(
            new Limits.Builder().setMaxBatchBytes(1024).setMaxBacklogBytes(16 << 10).build());
    startCluster();
    for (int number = 0; number < EVENT_COUNT; number++) {
      awaitOk(submitWrite(TOKYO_1, InventoryRequests.createEvent("event-" + number, 10)));
    }
    changeReplicationQuorum(7);
    getReplica(SEOUL).slowDisk(ofMillis(300), ofMillis(300));
    repeatAction(ofMillis(30), getReplica(SEOUL)::evictState);
    for (int count = 0; count < 1000; count++) {
      submitWrite(
          TOKYO_1, InventoryRequests.createOrder("event-" + count % EVENT_COUNT, "ann", SEAT));
      cluster.runFor(ofMillis(2));
    }

    applyToReplicas(SimulatedReplica::killProcess, VIRGINIA_1, VIRGINIA_2);

    assertWritesResume(TOKYO_1);
  }

  /** Both have the longest log, so each leads once, and the seven then fetch their entries. */
  private void restartAllBesideTwoHolders(Predicate<Envelope> isDropped) {
    startCluster();
    changeReplicationQuorum(7);
    network.isolateReplicas(TOKYO_1, TOKYO_2);
    submitWrite(TOKYO_1, InventoryRequests.appendRecord(8192));
    cluster.runFor(ofMillis(200));
    applyToReplicas(SimulatedReplica::killProcess, getAllReplicas());
    network.healAllLinks();
    network.dropMessages(
        isFrom(TOKYO_1, TOKYO_2).and(Messages.isTo(TOKYO_1, TOKYO_2).negate()).and(isDropped));

    applyToReplicas(SimulatedReplica::startProcess, getAllReplicas());
    getReplica(SEOUL).slowDisk(ofMillis(450), ofMillis(450));
  }

  private void startWithLostHandoffEntry() {
    startCluster();
    cluster.runFor(ofSeconds(1));
    network.dropMessages(Messages.hasType(Message.FastVote.class));
    network.dropMessages(
        isFrom(TOKYO_1)
            .and(
                envelope ->
                    envelope.message() instanceof Message.Append append
                        && append.entries().stream()
                            .anyMatch(
                                entry ->
                                    !entry.hasCommands()
                                        && entry.decodePayload() instanceof Payload.Handoff)));

    cluster.submitRequest(TOKYO_1, prepareChange(TOKYO_1, new Request.MoveLeader(LONDON_1)));
  }

  /** Each write needs another event, and only the leader's loads are slow. */
  private void startWithSlowLoadsAtTheLeader(Duration diskLatency) {
    builder.setVolumeSizes(_ -> 1L << 40);
    startCluster();
    for (int number = 0; number < EVENT_COUNT; number++) {
      awaitOk(submitWrite(TOKYO_1, InventoryRequests.createEvent("event-" + number, 10)));
    }

    getReplica(TOKYO_1).slowDisk(diskLatency);
    repeatAction(ofMillis(30), getReplica(TOKYO_1)::evictState);
    repeatAction(
        ofMillis(50),
        () -> {
          String eventId = "event-" + loadCalls.size() % EVENT_COUNT;
          loadCalls.add(submitWrite(SEOUL, InventoryRequests.createOrder(eventId, "ann", SEAT)));
        });
  }

  /** Kills the leader, whose last record of {@code sizeBytes} has reached only tokyo-2. */
  private void startWithLongestLogAtTokyo2(int sizeBytes) {
    startCluster();
    cluster.runFor(ofSeconds(1));
    network.isolateReplicas(TOKYO_1, TOKYO_2);
    submitWrite(TOKYO_1, InventoryRequests.appendRecord(sizeBytes));
    cluster.runFor(ofMillis(100));
    getReplica(TOKYO_1).killProcess();
    network.healAllLinks();
  }
}
