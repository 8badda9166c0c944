package io.sunlog.simulator.scenario;

import static io.sunlog.api.v1.SeatState.SEAT_STATE_SOLD;
import static io.sunlog.core.state.context.ProtocolEvent.ELECTION_WON;
import static io.sunlog.core.state.context.ProtocolEvent.GRANT_RELEASED;
import static io.sunlog.core.state.context.ProtocolEvent.HANDOFF_COMPLETED;
import static io.sunlog.core.state.context.ProtocolEvent.REJOINED;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.model.request.Outcome;
import io.sunlog.core.model.request.Request.ChangePolicy;
import io.sunlog.core.model.request.Request.Recover;
import io.sunlog.core.model.support.ReplicaSets;
import io.sunlog.core.tuning.TuningPolicy;
import io.sunlog.simulator.cluster.Call;
import io.sunlog.simulator.cluster.InventoryRequests;
import io.sunlog.simulator.cluster.SimulatedReplica;
import io.sunlog.simulator.disk.MemoryFileSystem;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What the loss of a grant's witnesses may cost its writes, on default settings. */
class WitnessFailureTest extends GrantScenario {
  @BeforeEach
  void useDefaultSettings() {
    builder.setPolicy(TuningPolicy.AUTOMATIC);
  }

  static Stream<Arguments> listFailures() {
    return Stream.of(true, false)
        .flatMap(
            silent ->
                Stream.of(
                    Arguments.of(new int[] {DISTANT_WITNESS}, silent, 330),
                    Arguments.of(new int[] {HOLDER}, silent, 1000),
                    Arguments.of(new int[] {HOLDER, NEIGHBOR}, silent, 1000)));
  }

  @ParameterizedTest
  @MethodSource("listFailures")
  void failureEndsGrantAndDelaysNoRequestForASecond(
      int[] failed, boolean silent, int maxWriteMillis) {
    startClusterWithGrant();
    for (int gateway : new int[] {NEIGHBOR, LONDON_2, VIRGINIA_1}) {
      if (gateway != failed[failed.length - 1]) {
        startLoad(gateway);
      }
    }
    cluster.runFor(ofSeconds(1));

    applyToReplicas(
        silent ? SimulatedReplica::freezeMachine : SimulatedReplica::killProcess, failed);
    cluster.runFor(ofSeconds(2));

    assertLoadSucceeded(ofSeconds(1));
    assertThat(loadCalls)
        .filteredOn(call -> call.getOutcome() instanceof Outcome.Written)
        .allSatisfy(write -> assertThat(write.getLatency()).isLessThan(ofMillis(maxWriteMillis)));
    assertThat(getEvents(GRANT_RELEASED)).hasSize(1);
    healAndCheckHistory();
  }

  @Test
  void closedStreamOfHolderEndsGrantWithinOneTripToTheLeader() {
    startClusterWithGrant();
    long startNanos = cluster.getNowNanos();

    getReplica(HOLDER).killProcess();

    assertThat(cluster.awaitEvent(GRANT_RELEASED).timeNanos() - startNanos)
        .isLessThan(ofMillis(120).toNanos());
  }

  @Test
  void cutBetweenTwoWitnessesEndsGrant() {
    startClusterWithGrant();

    network.cutLink(HOLDER, DISTANT_WITNESS);
    cluster.runFor(ofSeconds(1));

    assertThat(cluster.getHolders(TOKYO_1)).isEmpty();
    healAndCheckHistory();
  }

  @Test
  void pinnedLeaderThatReachesNoWitnessHandsOff() {
    startClusterWithGrant();
    awaitOk(
        cluster.submitRequest(
            TOKYO_1,
            new ChangePolicy(TuningPolicy.Setting.PINNED_LEADERS, ReplicaSets.of(TOKYO_1))));

    List.of(HOLDER, NEIGHBOR, DISTANT_WITNESS).forEach(each -> network.cutLink(TOKYO_1, each));

    assertWritesResume(getReplicasExcept(TOKYO_1));
    assertThat(getReporters(HANDOFF_COMPLETED)).containsExactly(TOKYO_2);
    assertThat(getEvents(ELECTION_WON)).isEmpty();
    healAndCheckHistory();
  }

  @Test
  void lossOfAllWitnessesStopsOnlyWritesToTheirEventsUntilOneReturns() {
    startClusterWithGrant();
    applyToReplicas(SimulatedReplica::freezeMachine, HOLDER, NEIGHBOR, DISTANT_WITNESS);
    Call sale = submitOrder(TOKYO_1, SEAT);
    cluster.runFor(ofSeconds(3));

    awaitOk(submitWrite(TOKYO_1, InventoryRequests.createEvent("other", 10)));
    awaitOk(submitRead(TOKYO_1, SEAT));
    assertThat(sale.isDone()).isFalse();
    getReplica(DISTANT_WITNESS).restartProcess();

    awaitOk(sale);
    healAndCheckHistory();
  }

  enum Replacement {
    EMPTY,
    COPY,
    OLD_VOLUME
  }

  /** To the other six, the frozen witnesses equal three that answer reads behind a partition. */
  @ParameterizedTest
  @EnumSource
  void replacementOfAnUnreachableWitnessEndsNoGrant(Replacement replacement) {
    startClusterWithGrant();
    SimulatedReplica witness = getReplica(DISTANT_WITNESS);
    MemoryFileSystem oldVolume = witness.copyDisk();
    cluster.runFor(ofSeconds(3));
    network.isolateReplicas(HOLDER, NEIGHBOR, DISTANT_WITNESS);
    applyToReplicas(SimulatedReplica::freezeMachine, HOLDER, NEIGHBOR, DISTANT_WITNESS);
    switch (replacement) {
      case EMPTY -> witness.wipeDisk();
      case COPY -> witness.restoreFiles(witness.copyDisk());
      case OLD_VOLUME -> witness.rollBackDisk(oldVolume);
    }
    cluster.runFor(ofSeconds(1));
    network.healAllLinks();

    // A second start would be verified if the first had rejoined.
    for (int startCount = 0; startCount < 2; startCount++) {
      witness.restartProcess();
      Call sale = submitOrder(TOKYO_1, SEAT);
      cluster.runFor(ofSeconds(6));
      assertThat(sale.isOk()).isFalse();
    }

    assertThat(getEvents(REJOINED)).isEmpty();
    getReplica(HOLDER).resumeProcess();
    assertWritesResume(TOKYO_1, DISTANT_WITNESS);
    healAndCheckHistory();
  }

  /** The frozen witnesses equal three that still answer reads, and the start equals a clone's. */
  @Test
  @ExpectedToFail(value = "WRONG-322", withExceptions = AssertionError.class)
  void currentVolumeCloneOfAnUnreachableWitnessEndsNoGrant() {
    startClusterWithGrant();
    SimulatedReplica witness = getReplica(DISTANT_WITNESS);
    network.isolateReplicas(HOLDER, NEIGHBOR, DISTANT_WITNESS);
    applyToReplicas(SimulatedReplica::freezeMachine, HOLDER, NEIGHBOR, DISTANT_WITNESS);
    witness.rollBackDisk(witness.copyDisk());
    cluster.runFor(ofSeconds(1));
    network.healAllLinks();

    witness.restartProcess();
    Call sale = submitOrder(TOKYO_1, SEAT);
    cluster.runFor(ofSeconds(6));

    assertThat(sale.isOk()).as("the sale beside the open grant").isFalse();
  }

  @Test
  @ExpectedToFail(value = "WRONG-322", withExceptions = AssertionError.class)
  void immediateRecoveryBesideRunningWitnessesCausesNoStaleRead() {
    assertNoStaleReadAfterRecovery(ofSeconds(1));
  }

  @Test
  void laterRecoveryBesideRunningWitnessesCausesNoStaleRead() {
    assertNoStaleReadAfterRecovery(ofSeconds(10));
  }

  /**
   * A simulated replica has one process. So the first run has the replacements and the sale, and a
   * second one with the same seed has the old witnesses, which get no message from that side.
   */
  private void assertNoStaleReadAfterRecovery(Duration replacementDelay) {
    startClusterWithGrant();
    network.isolateReplicas(HOLDER, NEIGHBOR, DISTANT_WITNESS);
    cluster.runFor(replacementDelay);
    applyToReplicas(SimulatedReplica::losePower, HOLDER, NEIGHBOR, DISTANT_WITNESS);
    applyToReplicas(SimulatedReplica::wipeDisk, HOLDER, NEIGHBOR, DISTANT_WITNESS);
    network.healAllLinks();
    applyToReplicas(SimulatedReplica::startProcess, HOLDER, NEIGHBOR, DISTANT_WITNESS);
    getReplica(TOKYO_1).restartProcess();
    cluster.runFor(ofSeconds(3));
    awaitOk(cluster.submitRequest(TOKYO_1, prepareRecovery(TOKYO_1, new Recover(true))));
    session = cluster.awaitSession(TOKYO_1);
    sellSeat(TOKYO_1, SEAT);
    long saleNanos = cluster.getNowNanos();

    startClusterWithGrant();
    network.isolateReplicas(HOLDER, NEIGHBOR, DISTANT_WITNESS);
    cluster.runFor(Duration.ofNanos(saleNanos - cluster.getNowNanos()));

    assertNoReadIsAnswered(HOLDER, NEIGHBOR);
  }

  @Test
  void restartedWitnessEndsGrantAlthoughTooFewPeersVerifyItsDisk() {
    startClusterWithGrant();
    applyToReplicas(SimulatedReplica::losePower, HOLDER, NEIGHBOR, DISTANT_WITNESS, LONDON_2);
    Call sale = submitOrder(TOKYO_1, SEAT);
    cluster.runFor(ofSeconds(1));

    getReplica(DISTANT_WITNESS).startProcess();

    assertThat(awaitOk(sale).getLatency()).isLessThan(ofSeconds(3));
    healAndCheckHistory();
  }

  @Test
  void recoveryEndsAGrantWhoseWitnessesHaveAllLostTheirDisks() {
    startClusterWithGrant();
    sellSeat(TOKYO_1, SEAT);
    applyToReplicas(SimulatedReplica::losePower, HOLDER, NEIGHBOR, DISTANT_WITNESS);
    applyToReplicas(SimulatedReplica::wipeDisk, HOLDER, NEIGHBOR, DISTANT_WITNESS);
    applyToReplicas(SimulatedReplica::startProcess, HOLDER, NEIGHBOR, DISTANT_WITNESS);
    cluster.runFor(ofSeconds(3));

    getReplica(TOKYO_1).restartProcess();
    cluster.runFor(ofSeconds(3));
    awaitOk(cluster.submitRequest(TOKYO_1, prepareRecovery(TOKYO_1, new Recover(true))));

    assertWritesResume(getAllReplicas());
    assertThat(readSeat(HOLDER, SEAT)).isEqualTo(SEAT_STATE_SOLD);
  }
}
