package io.sunlog.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs {@code distribution/launcher.sh} on a program that prints its arguments or JVM options. */
@Timeout(120)
class LauncherTest {
  @ParameterizedTest
  @ValueSource(strings = {"C", "not_INSTALLED.UTF-8"})
  void passesUtf8ArgumentsInAnAsciiLocale(String locale, @TempDir Path directory) throws Exception {
    ProcessBuilder launcher = createLauncher(directory, "arguments[0]", "$'Zo\\xc3\\xab'");
    launcher.environment().put("LC_ALL", locale);

    assertThat(readOutput(launcher)).isEqualTo("Zoë");
  }

  @Test
  void startsAReplicaWithTheOptionsThatTheLocalClusterReads(@TempDir Path directory)
      throws Exception {
    String expression =
        "java.lang.management.ManagementFactory.getRuntimeMXBean().getInputArguments()";
    List<String> expected =
        Files.readAllLines(Path.of("../distribution/jvm/replica.options")).stream()
            .filter(line -> line.startsWith("-"))
            .toList();

    assertThat(readOutput(createLauncher(directory, expression, "serve"))).contains(expected);
  }

  @ParameterizedTest
  @CsvSource({"serve, 9", "gateway, 15"})
  void onlyAGatewayGetsTheOptionsForSingleRequests(
      String command, String expectedLevel, @TempDir Path directory) throws Exception {
    String expression =
        "java.lang.management.ManagementFactory.getPlatformMXBean("
            + "com.sun.management.HotSpotDiagnosticMXBean.class)"
            + ".getVMOption(\"MaxInlineLevel\").getValue()";

    assertThat(readOutput(createLauncher(directory, expression, command))).endsWith(expectedLevel);
  }

  @ParameterizedTest
  @CsvSource({"max, 40", "268435456, 40", "1073741824, 70", "3221225472, 50", "8589934592, 40"})
  void givesASmallContainerALargerShareOfItsMemory(
      String limit, int expectedPercent, @TempDir Path directory) throws Exception {
    Path limitFile = Files.writeString(directory.resolve("memory.max"), limit + "\n");
    ProcessBuilder launcher =
        new ProcessBuilder(
            "bash",
            "-euc",
            "source ../distribution/launcher.sh; choose_replica_heap \"$0\"",
            limitFile.toString());

    assertThat(readOutput(launcher).strip()).isEqualTo("-XX:MaxRAMPercentage=" + expectedPercent);
  }

  @Test
  void failedTrainingLeavesItsLogAndIsRepeatedOnlyAfterItsDeletion(@TempDir Path directory)
      throws Exception {
    Files.createFile(Files.createDirectory(directory.resolve("lib")).resolve("modules"));
    Files.createFile(directory.resolve("sunlog-cli.jar"));
    Path java =
        Files.writeString(
            Files.createDirectory(directory.resolve("bin")).resolve("java"),
            """
            #!/usr/bin/env bash
            [[ $* == *StartTraining* ]] || exec echo "$*"
            echo TRAINING_STARTED >&3
            echo 'no free port' >&2
            exit 7
            """);
    assertThat(java.toFile().setExecutable(true)).isTrue();
    // The training inherits descriptor 3, and cat waits for it. Process closes its own pipe at
    // exit.
    ProcessBuilder launcher =
        new ProcessBuilder(
            "bash",
            "-euc",
            "set -o pipefail; source ../distribution/launcher.sh;"
                + " launch_sunlog \"$1\" \"$1\" \"$2\" serve 3>&1 | cat",
            "sunlog",
            directory.toString(),
            SunlogCommand.class.getName());

    assertThat(readOutput(launcher)).contains("TRAINING_STARTED");
    File[] logs = directory.toFile().listFiles((_, name) -> name.startsWith("replica-"));
    assertThat(logs).hasSize(1);
    assertThat(logs[0]).content().contains("no free port", "exit code 7");
    assertThat(readOutput(launcher))
        .doesNotContain("TRAINING_STARTED")
        .contains("-Dsunlog.failedTrainingLog=" + logs[0]);

    Files.delete(logs[0].toPath());
    assertThat(readOutput(launcher)).contains("TRAINING_STARTED");
  }

  /** Prepares a program that prints {@code expression}. The shell expands {@code argument}. */
  private static ProcessBuilder createLauncher(Path directory, String expression, String argument)
      throws IOException {
    Path program =
        Files.writeString(
            directory.resolve("Echo.java"),
            "void main(String[] arguments) { IO.print(" + expression + "); }");
    return new ProcessBuilder(
        "bash",
        "-c",
        "source ../distribution/launcher.sh; launch_sunlog \"$@\" " + argument,
        "sunlog",
        System.getProperty("java.home"),
        directory.toString(),
        program.toString());
  }

  private static String readOutput(ProcessBuilder launcher) throws Exception {
    Process process = launcher.start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).isZero();
    return output;
  }
}
