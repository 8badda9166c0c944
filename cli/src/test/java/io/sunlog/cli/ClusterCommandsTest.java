package io.sunlog.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.bench.cluster.ClusterFile;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs the commands against local clusters of real replica processes. */
@Timeout(240)
class ClusterCommandsTest {

  private static final String WORKLOAD =
      """
      seed: 1
      clients: 1
      events: [{name: gala, region: a, count: 1, seats: 100}]
      catalog: {events_per_region: 1, seats: 100}
      phases:
        - {name: only, duration_s: 1, ramp_s: 0, rate: 1, read_fraction: 1, regions: {a: 1},
           reads: {seat: 1}, writes: {hold: 1}}
      """;

  @TempDir Path directory;

  @BeforeEach
  void writeTopologies() throws IOException {
    Files.writeString(directory.resolve("one.yaml"), "regions: {a: 1}");
    Files.writeString(directory.resolve("two.yaml"), "regions: {a: 2}");
  }

  @AfterEach
  void stopClusters() {
    executeCommand("cluster down --dir DIR/first");
    executeCommand("cluster down --dir DIR/second");
  }

  @Test
  void restoresABackupOnlyIntoANewCluster() {
    requireSuccess("cluster up --dir DIR/first --topology DIR/one.yaml");
    requireSuccess("event create gala --section floor:3 --dir DIR/first");
    requireSuccess("order create gala --buyer ada --seats 1 --dir DIR/first");
    requireSuccess("backup DIR/backup --dir DIR/first");
    requireSuccess("cluster down --dir DIR/first");

    assertThat(executeCommand("cluster up --dir DIR/first --restore DIR/backup").error())
        .contains("already holds a cluster");
    requireSuccess("cluster up --dir DIR/second --topology DIR/two.yaml --restore DIR/backup");
    assertThat(requireSuccess("seat list gala --dir DIR/second").output()).contains("fsf");
  }

  @Test
  void stoppedDirectoryDoesNotReachTheClusterThatReusesItsPorts() throws IOException {
    requireSuccess("cluster up --dir DIR/first --topology DIR/one.yaml");
    String url = ClusterFile.read(directory.resolve("first")).replicas().getFirst().http();
    int basePort = URI.create(url).getPort() - 2;
    requireSuccess("cluster down --dir DIR/first");
    requireSuccess("cluster up --dir DIR/second --topology DIR/one.yaml --base-port " + basePort);

    Execution write = executeCommand("event create gala --section floor:3 --dir DIR/first");

    assertThat(requireSuccess("event list --dir DIR/second").output()).doesNotContain("gala");
    assertThat(write.exitCode()).isEqualTo(1);
    assertThat(write.error()).contains("is not running", "cluster up");

    Files.writeString(directory.resolve("workload.yaml"), WORKLOAD);
    Execution bench =
        executeCommand(
            "bench --dir DIR/first --workload DIR/workload.yaml --warm-up 0 --out DIR/out");

    assertThat(requireSuccess("event list --dir DIR/second").output()).doesNotContain("gala");
    assertThat(bench.error()).contains("is not running", "cluster up");
  }

  @Test
  void survivorLogsTheLossOfItsLeader() throws Exception {
    requireSuccess("cluster up --dir DIR/first --topology DIR/two.yaml");
    String killOutput = requireSuccess("cluster fault --dir DIR/first kill leader").output();
    Path log =
        directory.resolve("first/logs").resolve(killOutput.contains("a-1") ? "a-2.log" : "a-1.log");

    while (!Files.readString(log).contains("no_leader")) {
      Thread.sleep(50);
    }

    assertThat(Files.readAllLines(log))
        .anySatisfy(line -> assertThat(line).contains("\"warn\"", "is not ready", "no_leader"));
  }

  @Test
  void resumeWarnsOfAReplicaThatIsDown() {
    requireSuccess("cluster up --dir DIR/first --topology DIR/one.yaml");
    assertThat(requireSuccess("cluster fault --dir DIR/first pause a-1").error()).isEmpty();
    requireSuccess("cluster fault --dir DIR/first kill a-1");

    assertThat(requireSuccess("cluster fault --dir DIR/first resume a-1").error())
        .contains("a-1 is not running", "restart");
  }

  @Test
  void keepsAClusterFileOfAnotherProgram() throws IOException {
    Path file = Files.createDirectory(directory.resolve("first")).resolve("cluster.json");
    Files.writeString(file, "{}");

    Execution start = executeCommand("cluster up --dir DIR/first --topology DIR/one.yaml");

    assertThat(file).hasContent("{}");
    assertThat(start.error()).contains("cluster.json", "use another directory");
  }

  @Test
  void interruptedStartStopsItsProcesses() throws Exception {
    ProcessBuilder builder =
        CommandProcesses.createProcessBuilder(
            parseArguments("cluster up --dir DIR/first --topology DIR/one.yaml"));
    // The replica's JVM waits before its main method, so the cluster never becomes ready.
    builder
        .environment()
        .put("SUNLOG_REPLICA_JAVA_OPTIONS", "-XX:+UnlockDiagnosticVMOptions -XX:+PauseAtStartup");
    Process process = builder.start();
    while (process.isAlive() && !Files.exists(directory.resolve("first/cluster.json"))) {
      Thread.sleep(10);
    }

    process.destroy();

    assertThat(process.waitFor()).isNotZero();
    assertThat(executeCommand("cluster fault --dir DIR/first heal").error())
        .contains("is not running");
    assertThat(executeCommand("status --dir DIR/first").error()).contains("is not running");
  }

  private Execution requireSuccess(String commandLine) {
    Execution execution = executeCommand(commandLine);
    assertThat(execution.exitCode()).as("%s: %s", commandLine, execution.error()).isZero();
    return execution;
  }

  private Execution executeCommand(String commandLine) {
    return Execution.executeCommand(parseArguments(commandLine).toArray(String[]::new));
  }

  private List<String> parseArguments(String commandLine) {
    return Stream.of(commandLine.split(" ", -1))
        .map(word -> word.replace("DIR", directory.toString()))
        .toList();
  }
}
