package io.sunlog.bench.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sunlog.bench.topology.Topology;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs a real relay process and two {@link FakeReplica} processes. */
@Timeout(240)
class LocalClusterTest {
  private static final String TOPOLOGY = "regions: {a: 1, b: 1}\nrtt_ms: {a: {b: 4}}";
  private static final Map<String, String> SETTINGS = Map.of("leader", "b-1");
  private static final List<String> FIRST = List.of("a-1");
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  @TempDir Path directory;

  @AfterEach
  void stopCluster() throws IOException {
    if (new ClusterDirectory(directory).hasState()) {
      LocalCluster.open(directory).stop();
    }
  }

  private LocalCluster startCluster(String topology, int basePort, Map<String, String> settings)
      throws IOException {
    Topology loaded = Topology.load(Files.writeString(directory.resolve("t.yaml"), topology));
    return LocalCluster.start(
        new ClusterOptions(directory, loaded, basePort, settings),
        FakeReplica.class.getName(),
        SessionMode.SEPARATE);
  }

  private ClusterState readState() throws IOException {
    return new ClusterDirectory(directory).readState();
  }

  private void assertNothingRuns() throws IOException {
    ClusterState state = readState();
    assertThat(state.processes().keySet()).hasSize(3).noneMatch(state::isRunning);
  }

  @Test
  void runsThroughFaultsAndKeepsItsDataAndIdentity() throws IOException {
    LocalCluster cluster = startCluster(TOPOLOGY, 0, SETTINGS);
    ClusterFile original = ClusterFile.read(directory);
    Path dataFile = Path.of(original.replicas().getFirst().dataDir(), "log");
    assertThatThrownBy(() -> startCluster(TOPOLOGY, 0, SETTINGS))
        .hasMessageContaining("already running");
    assertThat(cluster.resolveTargets(List.of("leader", "nearest"), new Random(1)))
        .containsExactly("b-1", "a-1");

    checkClientsKeepTheirLinks(cluster);
    checkRollbackAndWipe(cluster, dataFile);
    Duration cpuTimeWhileDown = cluster.getReplicaCpuTime();
    cluster.restartReplicas(FIRST);
    cluster.waitUntilLive(FIRST);
    assertThat(cluster.getReplicaCpuTime()).isGreaterThan(cpuTimeWhileDown);
    assertThat(ClusterFile.read(directory).replicas().getFirst().pid())
        .isNotEqualTo(original.replicas().getFirst().pid())
        .isEqualTo(readState().getProcess("a-1").identity().pid());

    Files.writeString(dataFile, "kept");
    cluster.pauseReplicas(FIRST);
    assertThat(Polling.waitUntil(readState().getProcess("a-1").identity()::isStopped, TIMEOUT))
        .isTrue();
    cluster.copyReplicaData(FIRST);
    assertThat(createProbe().checkHealth(cluster.getDirectEndpoints().getFirst(), "/livez"))
        .isFalse();
    LocalCluster.open(directory).stop();
    assertNothingRuns();
    assertThatThrownBy(() -> cluster.restartReplicas(FIRST)).hasMessageContaining("not running");

    assertThatThrownBy(() -> startCluster("regions: {a: 2}", 0, SETTINGS))
        .hasMessageContaining("the topology has changed");
    startCluster(TOPOLOGY, 0, SETTINGS);
    assertThat(ClusterFile.read(directory).clusterId()).isEqualTo(original.clusterId());
    assertThat(dataFile).hasContent("kept");
  }

  private void checkClientsKeepTheirLinks(LocalCluster cluster) throws IOException {
    List<Endpoint> endpoints = cluster.getEndpoints("b");
    assertThat(endpoints.getFirst()).isEqualTo(cluster.getDirectEndpoints().getLast());
    LinkFault fault = cluster.getLinks().isolateReplicas(FIRST, /* oneWay= */ false);
    assertThat(
            Polling.waitUntil(() -> createProbe().checkHealth(endpoints.getLast(), "/"), TIMEOUT))
        .isTrue();
    assertThat(cluster.getLinks().getRelayStatistics().byteCount()).isPositive();
    cluster.getLinks().healFault(fault);
  }

  private static void checkRollbackAndWipe(LocalCluster cluster, Path dataFile) throws IOException {
    assertThatThrownBy(() -> cluster.rollBackReplicas(FIRST)).hasMessageContaining("no copy");
    Files.writeString(dataFile, "old");
    cluster.copyReplicaData(FIRST);
    cluster.waitUntilLive(FIRST);
    Files.writeString(dataFile, "new");
    Duration cpuTime = cluster.getReplicaCpuTime();
    cluster.rollBackReplicas(FIRST);
    assertThat(dataFile).hasContent("old");
    assertThat(cluster.getReplicaCpuTime()).isGreaterThanOrEqualTo(cpuTime);
    assertThat(cluster.resolveTargets(List.of("random"), new Random(1))).containsExactly("b-1");
    cluster.wipeReplicas(FIRST);
    assertThat(dataFile.getParent()).isEmptyDirectory();
  }

  @Test
  void quotesTheLogOfAReplicaThatExitsAndStopsTheRest() throws IOException {
    assertThatThrownBy(() -> startCluster(TOPOLOGY, 0, Map.of()))
        .hasMessageContaining("exited at start")
        .hasMessageEndingWith("the setting leader is missing");
    assertNothingRuns();
  }

  @Test
  void slowDiskAndThrottleLastUntilTheHeal() throws IOException {
    LocalCluster cluster = startCluster(TOPOLOGY, 0, SETTINGS);
    ReplicaProbe probe = createProbe();
    Endpoint endpoint = cluster.getDirectEndpoints().getFirst();
    ProcessIdentity process = readState().getProcess("a-1").identity();

    cluster.slowDisks(FIRST, 300);
    long startNanos = System.nanoTime();
    assertThat(Polling.waitUntil(() -> probe.checkHealth(endpoint, "/sync"), TIMEOUT)).isTrue();
    assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
        .isGreaterThanOrEqualTo(Duration.ofMillis(300));

    cluster.throttleReplicas(FIRST, 100, 100);
    assertThat(Polling.waitUntil(process::isStopped, TIMEOUT)).isTrue();
    assertThat(Polling.waitUntil(() -> !process.isStopped(), TIMEOUT)).isTrue();
    cluster.pauseReplicas(FIRST);
    assertThat(Polling.waitUntil(process::isStopped, TIMEOUT)).isTrue();
    assertThat(Polling.waitUntil(() -> !process.isStopped(), Duration.ofMillis(500))).isFalse();
    assertThatThrownBy(() -> cluster.slowDisks(FIRST, 1)).hasMessageContaining("a-1 is paused");
    cluster.resumeReplicas(FIRST);

    cluster.slowDisks(FIRST, 600_000);
    cluster.throttleReplicas(FIRST, 60_000, 1);
    assertThat(Polling.waitUntil(process::isStopped, TIMEOUT)).isTrue();
    cluster.healCluster();
    assertThat(Polling.waitUntil(process::isStopped, Duration.ofSeconds(1))).isFalse();
    assertThat(Polling.waitUntil(() -> probe.checkHealth(endpoint, "/sync"), TIMEOUT)).isTrue();

    cluster.throttleReplicas(FIRST, 100, 100);
    cluster.stop();
    assertNothingRuns();
  }

  @Test
  void namesABusyPort() throws IOException {
    try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.ofLiteral(PortLayout.HOST))) {
      assertThatThrownBy(() -> startCluster(TOPOLOGY, socket.getLocalPort(), SETTINGS))
          .hasMessageContaining("port " + socket.getLocalPort() + " is not available");
    }
  }

  @Test
  void doesNotSignalAProcessWithAnotherStartTime() throws Exception {
    Process process = new ProcessBuilder("cat").start();
    try {
      new ProcessIdentity(process.pid(), "another start time").sendSignal(Signal.KILL);
      process.getOutputStream().write(7);
      process.getOutputStream().flush();
      assertThat(process.getInputStream().read()).isEqualTo(7);
      ProcessIdentity.identifyProcess(process.pid()).sendSignal(Signal.KILL);
      assertThat(process.waitFor()).isEqualTo(128 + 9);
    } finally {
      process.destroyForcibly();
    }
  }

  private ReplicaProbe createProbe() throws IOException {
    return new ReplicaProbe(CredentialPaths.locateInCluster(directory));
  }
}
