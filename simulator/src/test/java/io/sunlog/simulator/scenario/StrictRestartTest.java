package io.sunlog.simulator.scenario;

import static io.sunlog.core.state.context.ProtocolEvent.DISK_VOUCHED_FOR;
import static io.sunlog.core.state.context.ProtocolEvent.ELECTION_WON;
import static io.sunlog.core.tuning.TuningPolicy.Setting.MIN_REPLICATION_QUORUM;
import static io.sunlog.simulator.scenario.Messages.hasType;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.model.message.Message;
import io.sunlog.core.tuning.TuningPolicy;
import io.sunlog.simulator.cluster.Call;
import io.sunlog.simulator.cluster.SimulatedReplica;
import io.sunlog.simulator.disk.MemoryFileSystem;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares {@code strict_restart} with the default, and with a minimum replication quorum of 4. */
class StrictRestartTest extends CrashedHoldersScenario {
  private static final Duration OBSERVATION_PERIOD = ofSeconds(15);

  enum Mode {
    DEFAULT,
    STRICT,
    MINIMUM_OF_FOUR
  }

  enum Failure {
    TWO_FOLLOWERS_DOWN_ONE_REBOOTED,
    LEADER_DOWN_ONE_REBOOTED,
    LEADER_AND_FOLLOWER_DOWN_ONE_REBOOTED,
    LEADER_AND_FOLLOWER_DOWN_ONE_RESTARTED,
    TWO_FOLLOWERS_DOWN_LEADER_REBOOTED,
    ALL_REBOOTED_ONE_DOWN,
    ALL_REBOOTED_TWO_DOWN
  }

  @ParameterizedTest
  @CsvSource({
    "TWO_FOLLOWERS_DOWN_ONE_REBOOTED, false",
    "LEADER_DOWN_ONE_REBOOTED, false",
    "LEADER_AND_FOLLOWER_DOWN_ONE_REBOOTED, true",
    "LEADER_AND_FOLLOWER_DOWN_ONE_RESTARTED, true",
    "TWO_FOLLOWERS_DOWN_LEADER_REBOOTED, true",
    "ALL_REBOOTED_ONE_DOWN, false",
    "ALL_REBOOTED_TWO_DOWN, true"
  })
  void onlyStrictRestartWaitsForAnEighthReplica(Failure failure, boolean blocksStrictRestart) {
    for (Mode mode : Mode.values()) {
      Duration gap = new StrictRestartTest().measureWriteGap(mode, failure);
      System.out.printf("%s, %s: write gap of %d ms%n", failure, mode, gap.toMillis());

      if (mode == Mode.STRICT && blocksStrictRestart) {
        assertThat(gap).isEqualTo(OBSERVATION_PERIOD);
      } else {
        assertThat(gap).as("the write gap in mode %s", mode).isLessThan(ofSeconds(10));
      }
    }
  }

  @Test
  void saleSurvivesARollbackWithAReboot() {
    builder.setStrictRestart(true);
    startCluster();
    sellSeatAndKillHolders();
    getReplica(SEOUL).rollBackDisk(backup);

    for (int start = 0; start < 2; start++) {
      getReplica(SEOUL).restartProcess();
      cluster.runFor(ofSeconds(10));
    }

    assertNoReadIsAnswered(SEOUL, LONDON_1);
    getReplica(TOKYO_2).startProcess();
    assertWritesResume(getReplicasExcept(TOKYO_1));
    assertSaleSurvives();
  }

  /** LOSS-301: the directory has reached the watermark that the former machine still has. */
  @Test
  void saleSurvivesAReturnToAFormerMachineOnASnapshotFromBeforeTheMove() {
    builder.setStrictRestart(true);
    startCluster();
    getReplica(SEOUL).killProcess();
    MemoryFileSystem beforeMove = getReplica(SEOUL).copyDisk();
    MemoryFileSystem formerRuntimeDirectory = getReplica(SEOUL).getRuntimeDirectory();
    getReplica(SEOUL).setRuntimeDirectory(new MemoryFileSystem(0));
    getReplica(SEOUL).startProcess();
    pollUntil("the promotion", () -> getReporters(DISK_VOUCHED_FOR).contains(SEOUL));
    sellSeatAndKillHolders();

    getReplica(SEOUL).rollBackDisk(beforeMove);
    getReplica(SEOUL).setRuntimeDirectory(formerRuntimeDirectory);
    getReplica(SEOUL).startProcess();
    cluster.runFor(ofSeconds(15));

    assertNoReadIsAnswered(SEOUL, LONDON_1);
    getReplica(TOKYO_2).startProcess();
    assertWritesResume(getReplicasExcept(TOKYO_1));
    assertSaleSurvives();
  }

  @Test
  void saleSurvivesIfItsHolderFailsAgainBeforeTheCatchUp() {
    builder.setStrictRestart(true);
    startCluster();
    sellSeatAndKillHolders();
    getReplica(SEOUL).rollBackDisk(backup);
    network.dropMessages(hasType(Message.VoteRequest.class));
    applyToReplicas(SimulatedReplica::startProcess, TOKYO_2, SEOUL);
    pollUntil("the promotion", () -> getReporters(DISK_VOUCHED_FOR).contains(SEOUL));
    getReplica(TOKYO_2).killProcess();
    network.releaseAllRules();

    for (int start = 0; start < 2; start++) {
      cluster.runFor(ofSeconds(10));
      getReplica(SEOUL).restartProcess();
    }

    assertThat(getEvents(ELECTION_WON)).isEmpty();
    assertSaleSurvives();
  }

  @ParameterizedTest(name = "the ninth returns with an empty disk: {0}")
  @ValueSource(booleans = {false, true})
  void eightReplicasGiveUpAnUncommittedEntryOfTheNinth(boolean ninthReturns) {
    builder.setStrictRestart(true);
    startCluster();
    network.isolateReplicas(TOKYO_1, TOKYO_2);
    getReplica(TOKYO_1).hangDisk();
    submitOrder(TOKYO_1, SEAT);
    cluster.runFor(ofMillis(50));
    applyToReplicas(SimulatedReplica::losePower, getAllReplicas());
    getReplica(TOKYO_1).cancelDiskFaults();
    getReplica(TOKYO_1).repairDiskSpeed();
    network.healAllLinks();
    network.dropMessages(hasType(Message.VoteRequest.class));
    applyToReplicas(SimulatedReplica::startProcess, getAllReplicas());
    pollUntil("the promotions", () -> getReporters(DISK_VOUCHED_FOR).size() == REPLICA_COUNT);
    assertThat(cluster.getStatus(TOKYO_2).lastIndex())
        .isGreaterThan(cluster.getStatus(TOKYO_1).lastIndex());

    getReplica(TOKYO_2).wipeDisk();
    network.releaseAllRules();
    if (ninthReturns) {
      getReplica(TOKYO_2).startProcess();
    }

    assertWritesResume(getReplicasExcept(TOKYO_2));
    healAndCheckHistory();
  }

  @Test
  void holderWithAnEmptyDiskIsNotTheEighthReplica() {
    builder.setStrictRestart(true);
    startCluster();
    sellSeatAndKillHolders();
    getReplica(SEOUL).rollBackDisk(backup);
    network.dropMessages(hasType(Message.VoteRequest.class));
    applyToReplicas(SimulatedReplica::startProcess, TOKYO_2, SEOUL);
    pollUntil("the promotion", () -> getReporters(DISK_VOUCHED_FOR).contains(SEOUL));

    getReplica(TOKYO_2).wipeDisk();
    network.releaseAllRules();
    getReplica(TOKYO_2).startProcess();
    cluster.runFor(ofSeconds(15));

    assertThat(getEvents(ELECTION_WON)).isEmpty();
    assertSaleSurvives();
  }

  /** Returns the time from the failure to the first answer to a later write at frankfurt-1. */
  private Duration measureWriteGap(Mode mode, Failure failure) {
    builder.setStrictRestart(mode == Mode.STRICT);
    if (mode == Mode.MINIMUM_OF_FOUR) {
      builder.setPolicy(TuningPolicy.AUTOMATIC_WITH_LEASES.withValue(MIN_REPLICATION_QUORUM, 4));
      controller.setReplicationQuorum(4);
    }
    startCluster();
    injectFailure(failure);
    List<Call> orders = new ArrayList<>();
    Duration gap = Duration.ZERO;
    while (orders.stream().noneMatch(Call::isOk) && gap.compareTo(OBSERVATION_PERIOD) < 0) {
      orders.add(submitOrder(FRANKFURT_1, 1000 + orders.size()));
      cluster.runFor(ofMillis(50));
      gap = gap.plusMillis(50);
    }
    healAndCheckHistory();
    return gap;
  }

  private void injectFailure(Failure failure) {
    switch (failure) {
      case TWO_FOLLOWERS_DOWN_ONE_REBOOTED -> {
        applyToReplicas(SimulatedReplica::losePower, VIRGINIA_1, VIRGINIA_2);
        rebootMachines(LONDON_1);
      }
      case LEADER_DOWN_ONE_REBOOTED -> {
        getReplica(TOKYO_1).losePower();
        rebootMachines(LONDON_1);
      }
      case LEADER_AND_FOLLOWER_DOWN_ONE_REBOOTED -> {
        applyToReplicas(SimulatedReplica::losePower, TOKYO_1, TOKYO_2);
        rebootMachines(SEOUL);
      }
      case LEADER_AND_FOLLOWER_DOWN_ONE_RESTARTED -> {
        applyToReplicas(SimulatedReplica::losePower, TOKYO_1, TOKYO_2);
        getReplica(SEOUL).restartProcess();
      }
      case TWO_FOLLOWERS_DOWN_LEADER_REBOOTED -> {
        applyToReplicas(SimulatedReplica::losePower, VIRGINIA_1, VIRGINIA_2);
        cluster.runFor(ofSeconds(5));
        rebootMachines(TOKYO_1);
      }
      case ALL_REBOOTED_ONE_DOWN -> {
        getReplica(VIRGINIA_2).losePower();
        rebootMachines(getReplicasExcept(VIRGINIA_2));
      }
      case ALL_REBOOTED_TWO_DOWN -> {
        applyToReplicas(SimulatedReplica::losePower, VIRGINIA_1, VIRGINIA_2);
        rebootMachines(getReplicasExcept(VIRGINIA_1, VIRGINIA_2));
      }
    }
  }

  private void rebootMachines(int... replicas) {
    applyToReplicas(SimulatedReplica::losePower, replicas);
    applyToReplicas(SimulatedReplica::startProcess, replicas);
  }
}
