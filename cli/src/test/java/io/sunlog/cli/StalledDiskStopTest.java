package io.sunlog.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.bench.cluster.ClusterFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** SIGTERM ends a replica whose disk has stalled. */
@Timeout(240)
class StalledDiskStopTest {
  /** Twice the promised time, for a busy machine. The disk threads' timeout is 30 s. */
  private static final Duration EXIT_TIMEOUT = Duration.ofSeconds(20);

  @Test
  void replicaExitsWithoutWaitingForItsDisk(@TempDir Path directory) throws IOException {
    Path topology = Files.writeString(directory.resolve("one.yaml"), "regions: {a: 1}");
    Path cluster = directory.resolve("cluster");
    String option = "--dir=" + cluster;
    try {
      assertThat(executeCommand("cluster", "up", option, "--topology=" + topology)).isZero();
      assertThat(executeCommand("cluster", "fault", option, "slow_disk", "a-1", "--extra-ms=60000"))
          .isZero();
      assertThat(
              executeCommand("event", "create", "gala", "--section=floor:3", option, "--timeout=1"))
          .isNotZero();
      ProcessHandle replica =
          ProcessHandle.of(ClusterFile.read(cluster).replicas().getFirst().pid()).orElseThrow();

      replica.destroy();

      assertThat(replica.onExit()).succeedsWithin(EXIT_TIMEOUT);
    } finally {
      Execution.executeCommand("cluster", "down", option);
    }
  }

  private static int executeCommand(String... arguments) {
    return Execution.executeCommand(arguments).exitCode();
  }
}
