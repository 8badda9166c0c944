package io.sunlog.simulator.scenario;

import static io.sunlog.core.state.context.ProtocolEvent.DISK_COPY_DETECTED;
import static io.sunlog.core.state.context.ProtocolEvent.DISK_FLAGGED;
import static io.sunlog.core.state.context.ProtocolEvent.DISK_VOUCHED_FOR;
import static io.sunlog.core.state.context.ProtocolEvent.REJOINED;
import static io.sunlog.simulator.scenario.Messages.hasType;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.model.message.Message;
import io.sunlog.simulator.cluster.SimulatedReplica;
import io.sunlog.simulator.disk.MemoryFileSystem;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** While Tokyo is down, seoul-1 starts on another directory before its volume returns. */
class IntermediateStartTest extends CrashedHoldersScenario {
  enum OtherDirectory {
    EMPTY,
    FILE_COPY,
    VOLUME_SNAPSHOT
  }

  @Test
  void saleSurvivesARollbackAfterAStartWithoutLogSegments() throws IOException {
    startCluster();
    sellSeatAndKillHolders();
    SimulatedReplica seoul = getReplica(SEOUL);
    MemoryFileSystem damagedVolume = seoul.copyDisk();
    for (String name : damagedVolume.listFiles()) {
      if (name.startsWith("log-")) {
        damagedVolume.deleteFile(name);
      }
    }
    seoul.rollBackVolume(damagedVolume);
    seoul.startProcess();
    cluster.runFor(ofSeconds(1));

    seoul.rollBackVolume(backup);
    seoul.startProcess();
    cluster.runFor(ofSeconds(10));

    assertNoReadIsAnswered(SEOUL, LONDON_1);
    assertSaleSurvives();
  }

  /** The promotion is durable, but the watermark is still that of the first volume. */
  @Test
  void saleSurvivesTheFirstVolumeAfterAKillBetweenARejoinAndItsWatermark() {
    startCluster();
    SimulatedReplica seoul = getReplica(SEOUL);
    seoul.killProcess();
    MemoryFileSystem firstVolume = seoul.copyDisk();
    seoul.wipeDisk();
    seoul.startProcess();
    MemoryFileSystem marksBeforeRejoin = seoul.getRuntimeDirectory().copy();
    assertThat(cluster.awaitEvent(REJOINED).replica()).isEqualTo(SEOUL);
    seoul.killProcess();
    seoul.setRuntimeDirectory(marksBeforeRejoin);
    seoul.startProcess();
    cluster.runFor(ofSeconds(5));
    int earlierReportCount = getReporters(DISK_FLAGGED).size();
    sellSeatAndKillHolders();

    seoul.rollBackVolume(firstVolume);
    seoul.startProcess();
    cluster.runFor(ofSeconds(10));

    assertThat(getReporters(DISK_FLAGGED)).hasSize(earlierReportCount + 1).endsWith(SEOUL);
    assertNoReadIsAnswered(SEOUL, LONDON_1);
    assertSaleSurvives();
  }

  @Test
  void rollbackIsRepairedAfterAnEarlierStartThatStayedFlagged() {
    startCluster();
    SimulatedReplica seoul = getReplica(SEOUL);
    backup = seoul.copyDisk();
    sellSeat(TOKYO_1, SEAT);
    cluster.runFor(ofSeconds(2));
    applyToReplicas(SimulatedReplica::killProcess, getAllReplicas());
    seoul.rollBackVolume(backup);
    seoul.startProcess();
    cluster.runFor(ofSeconds(1));

    network.dropMessages(hasType(Message.VoteRequest.class));
    seoul.rollBackVolume(backup);
    applyToReplicas(SimulatedReplica::startProcess, getAllReplicas());
    cluster.runFor(ofSeconds(8));

    assertThat(getReporters(DISK_VOUCHED_FOR)).contains(SEOUL);
    assertSaleSurvives();
  }

  @ParameterizedTest(name = "{0}, after a reboot: {1}")
  @CsvSource({
    "EMPTY,false",
    "EMPTY,true",
    "FILE_COPY,false",
    "FILE_COPY,true",
    "VOLUME_SNAPSHOT,false"
  })
  void intactVolumeVotesAfterStartsThatNeverVoted(OtherDirectory directory, boolean reboots) {
    startCluster();
    backup = getReplica(SEOUL).copyDisk();
    sellSeat(TOKYO_1, SEAT);
    cluster.runFor(ofSeconds(2));
    applyToReplicas(SimulatedReplica::killProcess, TOKYO_1, TOKYO_2, SEOUL);
    SimulatedReplica seoul = getReplica(SEOUL);
    if (reboots) {
      seoul.losePower();
    }
    MemoryFileSystem intactVolume = seoul.copyDisk();
    switch (directory) {
      case EMPTY -> seoul.wipeDisk();
      case FILE_COPY -> seoul.restoreFiles(intactVolume);
      case VOLUME_SNAPSHOT -> seoul.rollBackVolume(backup);
    }
    for (int startCount = 0; startCount < 2; startCount++) {
      seoul.startProcess();
      cluster.runFor(ofSeconds(2));
      seoul.killProcess();
    }
    int earlierReportCount = getReporters(DISK_COPY_DETECTED).size();

    seoul.rollBackVolume(intactVolume);
    seoul.startProcess();

    assertWritesResume(getReplicasExcept(TOKYO_1, TOKYO_2));
    assertThat(getReporters(DISK_COPY_DETECTED)).hasSize(earlierReportCount);
  }
}
