package io.sunlog.simulator.scenario;

import static io.sunlog.api.v1.SeatState.SEAT_STATE_SOLD;
import static io.sunlog.simulator.scenario.Messages.carriesEntry;
import static io.sunlog.simulator.scenario.Messages.hasType;
import static io.sunlog.simulator.scenario.Messages.isFrom;
import static io.sunlog.simulator.scenario.Messages.isTo;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.model.message.Message;
import io.sunlog.simulator.cluster.Call;
import io.sunlog.simulator.cluster.InventoryRequests;
import io.sunlog.simulator.cluster.SimulatedReplica;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The leader has an uncommitted entry, and the delay of all links to Tokyo grows to 6 s. */
class DelayedHolderTest extends Scenario {
  @Test
  @ExpectedToFail(value = "HANG-376", withExceptions = AssertionError.class)
  void restartedVoterDoesNotWaitForTheDelayedHolders() {
    appendUncommittedEntry(TOKYO_1, TOKYO_2);
    getReplica(SEOUL).restartProcess();

    increaseDelays();

    assertWritesResume(getReplicasExcept(TOKYO_1, TOKYO_2));
  }

  @Test
  void writesResumeAfterOneRoundTripToTheDelayedHolders() {
    appendUncommittedEntry(TOKYO_1, TOKYO_2);
    getReplica(SEOUL).restartProcess();

    increaseDelays();
    cluster.runFor(ofSeconds(12));

    assertWritesResume(getReplicasExcept(TOKYO_1, TOKYO_2));
  }

  /** Every replica has the same memory and disk as in the previous test. */
  @Test
  void saleSurvivesIfTheLeaderAndTheVoterAreRevertedToBeforeItsCommit() {
    // Equal seeds give equal runs, so a first cluster that stops early holds the snapshots.
    startSale();
    SimulatedReplica leaderSnapshot = getReplica(TOKYO_1);
    SimulatedReplica voterSnapshot = getReplica(SEOUL);
    awaitOk(startSale());
    awaitIdleDisks();
    getReplica(TOKYO_1).revertMachine(leaderSnapshot, false);
    getReplica(SEOUL).revertMachine(voterSnapshot, false);
    network.releaseAllRules();
    dropEntriesExceptTo(TOKYO_1, TOKYO_2);
    getReplica(SEOUL).restartProcess();

    increaseDelays();
    cluster.runFor(ofSeconds(30));

    assertThat(readSeat(LONDON_1, SEAT)).isEqualTo(SEAT_STATE_SOLD);
  }

  @Test
  void writesResumeWithoutARestart() {
    appendUncommittedEntry(TOKYO_1, TOKYO_2);

    increaseDelays();

    assertWritesResume(getReplicasExcept(TOKYO_1, TOKYO_2));
  }

  @Test
  void writesResumeIfOnlyTheLeaderHasTheEntry() {
    appendUncommittedEntry(TOKYO_1);
    getReplica(SEOUL).restartProcess();

    increaseDelays();

    assertWritesResume(getReplicasExcept(TOKYO_1, TOKYO_2));
  }

  private void appendUncommittedEntry(int... holders) {
    startCluster();
    dropEntriesExceptTo(holders);
    submitOrder(TOKYO_1, SEAT);
    cluster.runFor(ofMillis(50));
  }

  /** Returns while the entry is on its way to seoul-1. No peer hears of its commit. */
  private Call startSale() {
    startCluster();
    long earlierIndex = cluster.getStatus(TOKYO_1).lastIndex();
    dropEntriesExceptTo(TOKYO_1, TOKYO_2, SEOUL);
    network.dropMessages(hasType(Message.Heartbeat.class));
    network.dropMessages(
        hasType(Message.Append.class, append -> append.commitIndex() > earlierIndex));
    Call sale = submitWrite(TOKYO_1, InventoryRequests.createOrder(EVENT_ID, "ann", SEAT));
    cluster.runFor(ofMillis(8));
    awaitIdleDisks();
    return sale;
  }

  private void awaitIdleDisks() {
    cluster.awaitCondition(
        "idle disks", () -> getReplica(TOKYO_1).isDiskIdle() && getReplica(SEOUL).isDiskIdle());
  }

  private void dropEntriesExceptTo(int... holders) {
    network.dropMessages(
        isFrom(TOKYO_1)
            .or(isFrom(TOKYO_2))
            .and(hasType(Message.Append.class))
            .and(carriesEntry(_ -> true))
            .and(isTo(holders).negate()));
  }

  private void increaseDelays() {
    for (int delayMillis = 100; delayMillis <= 6000; delayMillis += 100) {
      for (int delayed : new int[] {TOKYO_1, TOKYO_2}) {
        for (int peer : getReplicasExcept(delayed)) {
          network.delayOneWay(delayed, peer, ofMillis(delayMillis));
          network.delayOneWay(peer, delayed, ofMillis(delayMillis));
        }
      }
      cluster.runFor(ofMillis(100));
    }
  }
}
