package io.sunlog.examples.counters;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.node.transport.LoopbackAddresses;
import io.sunlog.statemachine.Snapshot;
import io.sunlog.statemachine.StateMachine;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class CountersTest {
  @TempDir private Path directory;
  private final List<Process> processes = new ArrayList<>();

  @AfterEach
  void killProcesses() throws InterruptedException {
    for (Process process : processes) {
      process.destroyForcibly().waitFor();
    }
  }

  @Test
  void countsAcrossReplicasAndSurvivesAKill() throws Exception {
    List<String> ports = findFreePorts();
    Process first = startReplica(0, ports);
    Process second = startReplica(1, ports);
    Process third = startReplica(2, ports);

    assertThat(executeLine(first, "increment visits")).isEqualTo("1");
    assertThat(executeLine(second, "increment visits")).isEqualTo("2");
    assertThat(executeLine(third, "increment visits")).isEqualTo("3");
    assertThat(executeLine(third, "get other")).isEqualTo("0");
    assertThat(executeLine(third, "increment")).startsWith("expected:");

    first.destroyForcibly().waitFor();
    assertThat(executeLine(second, "increment visits")).isEqualTo("4");
    assertThat(executeLine(startReplica(0, ports), "get visits")).isEqualTo("4");

    third.outputWriter(UTF_8).close();
    assertThat(third.waitFor()).isZero();
  }

  @Test
  void rejectsAnUndecodableName() throws IOException {
    Process replica = startReplica(0, findFreePorts().subList(0, 1));
    replica.getOutputStream().write("increment Jos".getBytes(UTF_8));
    replica.getOutputStream().write(0xFF);

    assertThat(executeLine(replica, "")).contains("character encoding");
  }

  @Test
  void restoresTheStateAtTheTimeOfTheCapture() throws IOException {
    byte[] name = "東京".getBytes(UTF_8);
    StateMachine counters = new Counters();
    counters.apply(1, 0, name);
    Snapshot snapshot = counters.captureSnapshot();
    counters.apply(2, 0, name);
    var bytes = new ByteArrayOutputStream();
    snapshot.writeTo(new DataOutputStream(bytes));

    var input = new DataInputStream(new ByteArrayInputStream(bytes.toByteArray()));
    assertThat(new Counters.Factory().restoreSnapshot(input).executeQuery(name))
        .asString(UTF_8)
        .isEqualTo("1");
  }

  private static List<String> findFreePorts() throws IOException {
    return LoopbackAddresses.findUnusedAddresses(3).stream()
        .map(address -> Integer.toString(address.getPort()))
        .toList();
  }

  private Process startReplica(int index, List<String> ports) throws IOException {
    var builder =
        new ProcessBuilder(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "--enable-native-access=ALL-UNNAMED",
            "-XX:TieredStopAtLevel=1",
            "-Dorg.slf4j.simpleLogger.defaultLogLevel=error",
            "-cp",
            System.getProperty("java.class.path"),
            Counters.class.getName(),
            directory.resolve("replica-" + index).toString(),
            Integer.toString(index));
    builder.command().addAll(ports);
    processes.add(builder.redirectError(ProcessBuilder.Redirect.INHERIT).start());
    return processes.getLast();
  }

  private static String executeLine(Process replica, String line) throws IOException {
    replica.outputWriter(UTF_8).append(line + "\n").flush();
    return replica.inputReader(UTF_8).readLine();
  }
}
