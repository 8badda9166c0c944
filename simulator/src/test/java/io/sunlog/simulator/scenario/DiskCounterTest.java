package io.sunlog.simulator.scenario;

import static io.sunlog.core.state.context.ProtocolEvent.DISK_FLAGGED;
import static io.sunlog.core.state.context.ProtocolEvent.DISK_VOUCHED_FOR;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.node.storage.FileSystem;
import io.sunlog.simulator.cluster.SimulatedReplica;
import io.sunlog.simulator.disk.MemoryFileSystem;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The disk counter advances while the log is idle. */
class DiskCounterTest extends CrashedHoldersScenario {
  @ParameterizedTest(name = "all machines reboot: {0}")
  @ValueSource(booleans = {false, true})
  void peersExposeASnapshotOfAnIdleLog(boolean allMachinesReboot) {
    startIdleCluster();
    MemoryFileSystem idleBackup = getReplica(SEOUL).copyDisk();
    cluster.runFor(ofSeconds(3));
    sellSeatAndKillHolders();
    if (allMachinesReboot) {
      applyToReplicas(SimulatedReplica::losePower, getAllReplicas());
    }

    getReplica(SEOUL).rollBackDisk(idleBackup);
    applyToReplicas(SimulatedReplica::startProcess, getReplicasExcept(TOKYO_1, TOKYO_2));
    cluster.runFor(ofSeconds(10));

    assertThat(getReporters(DISK_FLAGGED)).containsExactly(SEOUL);
    assertNoReadIsAnswered(SEOUL, LONDON_1);
    assertSaleSurvives();
  }

  /** Each restart crashes after another operation of a periodic write. */
  @Test
  void powerLossDuringAPeriodicWriteFlagsNoDisk() {
    startIdleCluster();
    SimulatedReplica seoul = getReplica(SEOUL);

    for (int restart = 0; restart < 12; restart++) {
      seoul.expectFailure();
      seoul.getFileSystem().scheduleCrash(restart % 4);
      pollUntil("the crash", () -> !seoul.isRunning());
      seoul.losePower();
      seoul.startProcess();
      cluster.runFor(ofSeconds(3));
    }

    assertThat(getEvents(DISK_VOUCHED_FOR)).hasSize(12);
    assertThat(getEvents(DISK_FLAGGED)).isEmpty();
  }

  @Test
  void idleLogDoesNotGrow() throws IOException {
    startIdleCluster();
    MemoryFileSystem fileSystem = getReplica(SEOUL).getFileSystem();
    Map<String, ByteBuffer> segments = readLogSegments(fileSystem);
    long syncCount = fileSystem.getSyncCount();

    cluster.runFor(ofSeconds(30));

    assertThat(readLogSegments(fileSystem)).isNotEmpty().isEqualTo(segments);
    assertThat(fileSystem.getSyncCount() - syncCount).isBetween(29L, 30L);
  }

  private void startIdleCluster() {
    startCluster();
    cluster.runFor(ofSeconds(5));
  }

  private static Map<String, ByteBuffer> readLogSegments(MemoryFileSystem fileSystem)
      throws IOException {
    Map<String, ByteBuffer> segments = new TreeMap<>();
    for (String name : fileSystem.listFiles()) {
      if (name.startsWith("log-")) {
        try (FileSystem.File file = fileSystem.openFile(name)) {
          ByteBuffer content = ByteBuffer.allocate(Math.toIntExact(file.getSize()));
          file.read(content, 0);
          segments.put(name, content.flip());
        }
      }
    }
    return segments;
  }
}
