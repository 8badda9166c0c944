package io.sunlog.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BackupHeapTest {
  /** The container in which a replica gets the largest share of the memory. */
  private static final long CONTAINER_BYTES = 1840L << 20;

  @ParameterizedTest
  @ValueSource(strings = {"backup F --config C", "restore F --config C", "cluster up --restore F"})
  void commandThatLoadsTheStateGetsTheHeapOfReplica(String command, @TempDir Path directory)
      throws Exception {
    Files.writeString(directory.resolve("memory.max"), CONTAINER_BYTES + "\n");
    Files.createFile(directory.resolve("sunlog-cli.jar"));
    Path java = Files.createDirectory(directory.resolve("bin")).resolve("java");
    assertThat(Files.writeString(java, "#!/bin/sh\necho \"$*\"\n").toFile().setExecutable(true))
        .isTrue();
    String script =
        "source ../distribution/launcher.sh; choose_replica_heap \"$0/memory.max\";"
            + " launch_sunlog \"$0\" \"$0\" Main "
            + command;

    Process launcher = new ProcessBuilder("bash", "-euc", script, directory.toString()).start();

    List<Integer> percentages =
        Pattern.compile("MaxRAMPercentage=(\\d+)")
            .matcher(new String(launcher.getInputStream().readAllBytes(), UTF_8))
            .results()
            .map(match -> Integer.parseInt(match.group(1)))
            .toList();
    assertThat(percentages).as("the replica's share, then the command's").hasSize(2).isSorted();
  }
}
