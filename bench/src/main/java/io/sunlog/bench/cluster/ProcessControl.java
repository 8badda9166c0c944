package io.sunlog.bench.cluster;

import io.sunlog.bench.cluster.ClusterState.ProcessState;
import io.sunlog.bench.relay.RelayMain;
import java.io.File;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Starts and signals a cluster's processes, and records them in a state that the caller saves. */
final class ProcessControl {
  private static final String REPLICA_OPTIONS_VARIABLE = "SUNLOG_REPLICA_JAVA_OPTIONS";
  private static final String RELAY_OPTIONS_VARIABLE = "SUNLOG_RELAY_JAVA_OPTIONS";
  private static final Duration SHUTDOWN_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration EXIT_TIMEOUT = Duration.ofSeconds(30);

  private final ClusterDirectory directory;
  private final ClusterState state;
  private final SessionMode sessionMode;

  ProcessControl(ClusterDirectory directory, ClusterState state) {
    this(directory, state, SessionMode.SEPARATE);
  }

  ProcessControl(ClusterDirectory directory, ClusterState state, SessionMode sessionMode) {
    this.sessionMode = sessionMode;
    this.directory = directory;
    this.state = state;
  }

  void startRelay() throws IOException {
    List<String> arguments =
        JvmOptions.mergeOptions(
            JvmOptions.detectMachine().getRelayOptions(), readExtraOptions(RELAY_OPTIONS_VARIABLE));
    arguments.add(RelayMain.class.getName());
    startJvm(ClusterState.RELAY, List.of(), arguments);
  }

  /** Starts replicas or gateways. */
  void startReplicas(Collection<String> ids, boolean preTouch) throws IOException {
    Confinement confinement = Confinement.parseEnvironment(System.getenv());
    int replicaCount = state.topology().replicas().size();
    List<String> replicaOptions =
        JvmOptions.detectMachine()
            .getReplicaOptions(state.replicaMainClass(), replicaCount, preTouch, confinement);
    for (String id : ids) {
      int replicaIndex = state.topology().getReplicaIds().indexOf(id);
      boolean isGateway = replicaIndex < 0;
      List<String> arguments =
          JvmOptions.mergeOptions(
              isGateway ? JvmOptions.getGatewayOptions(replicaOptions) : replicaOptions,
              readExtraOptions(REPLICA_OPTIONS_VARIABLE));
      arguments.addAll(
          List.of(state.replicaMainClass(), isGateway ? "gateway" : "serve", "--config"));
      startJvm(
          id, isGateway ? List.of() : confinement.createCommandPrefix(replicaIndex), arguments);
    }
  }

  /** Starts a process that stops the replica's for {@code stallMs} after each {@code runMs}. */
  void startThrottle(String replicaId, double stallMs, double runMs) throws IOException {
    endThrottles(List.of(replicaId));
    String name = ClusterState.getThrottleName(replicaId);
    JsonFiles.writeFile(
        directory.getConfigurationFile(name),
        new ThrottleMain.Configuration(state.getProcess(replicaId).identity(), stallMs, runMs));
    startJvm(
        name,
        List.of(),
        List.of(
            "-XX:+UseSerialGC",
            "-XX:TieredStopAtLevel=1",
            "-Xmx32m",
            ThrottleMain.class.getName()));
  }

  /** Kills the processes that throttle the replicas, and resumes those that are not paused. */
  void endThrottles(Collection<String> replicaIds) throws IOException {
    for (String replicaId : replicaIds) {
      String name = ClusterState.getThrottleName(replicaId);
      if (state.processes().containsKey(name)) {
        killProcesses(List.of(name));
        state.processes().remove(name);
        setPaused(List.of(replicaId), state.getProcess(replicaId).paused());
      }
    }
  }

  /** Pauses or resumes a replica's throttle, if it has one, which would otherwise end a pause. */
  void setThrottlePaused(String replicaId, boolean paused) throws IOException {
    String name = ClusterState.getThrottleName(replicaId);
    if (!state.isRunning(name)) {
      return;
    }
    ProcessIdentity throttle = state.getProcess(name).identity();
    throttle.sendSignal(paused ? Signal.STOP : Signal.CONT);
    if (paused
        && !Polling.waitUntil(() -> !throttle.isRunning() || throttle.isStopped(), EXIT_TIMEOUT)) {
      throw new IOException(name + " did not stop after SIGSTOP");
    }
  }

  private void startJvm(String name, List<String> commandPrefix, List<String> arguments)
      throws IOException {
    List<String> command = new ArrayList<>();
    // All these programs exec the JVM, so the pid stays the same. macOS has no setsid.
    command.addAll(
        sessionMode == SessionMode.SEPARATE && isOnPath("setsid")
            ? List.of("setsid")
            : List.of("sh", "-c", "trap '' HUP INT; exec \"$@\"", "sh"));
    command.addAll(commandPrefix);
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(List.of("-cp", getAbsoluteClassPath(name)));
    command.addAll(JvmOptions.getCommonOptions());
    command.addAll(arguments);
    command.add(directory.getConfigurationFile(name).toString());
    Process process =
        new ProcessBuilder(command)
            .directory(directory.getRoot().toFile())
            .redirectInput(new File("/dev/null"))
            .redirectOutput(Redirect.appendTo(directory.getLogFile(name).toFile()))
            .redirectErrorStream(true)
            .start();
    ProcessState previous = state.processes().get(name);
    long earlierCpuNanos = previous == null ? 0 : previous.getTotalCpuNanos();
    ProcessIdentity identity = ProcessIdentity.identifyProcess(process.pid());
    state.processes().put(name, new ProcessState(identity, false, earlierCpuNanos, 0));
  }

  /** Sends SIGKILL to all the processes together, and waits until they have exited. */
  void killProcesses(Collection<String> names) throws IOException {
    endProcesses(names, Signal.KILL);
  }

  /** Sends SIGTERM to all the processes together, and waits until they have exited. */
  void terminateProcesses(Collection<String> names) throws IOException {
    endProcesses(names, Signal.TERM);
  }

  private void endProcesses(Collection<String> names, Signal signal) throws IOException {
    sampleCpuTimes(names);
    sendSignal(names, signal);
    if (!waitForExit(names, EXIT_TIMEOUT)) {
      throw new IOException(
          names.stream().filter(state::isRunning).toList() + " did not exit after SIG" + signal);
    }
  }

  /** Ends all processes, with SIGKILL if SIGTERM does not suffice. */
  void stopAllProcesses() throws IOException {
    endThrottles(state.topology().getReplicaIds());
    endThrottles(state.getGatewayIds());
    // A replica's drain waits for its pending requests, which need the relay.
    stopProcesses(
        state.processes().keySet().stream()
            .filter(name -> !name.equals(ClusterState.RELAY))
            .toList());
    stopProcesses(List.copyOf(state.processes().keySet()));
  }

  private void stopProcesses(List<String> names) throws IOException {
    sampleCpuTimes(names);
    sendSignal(names, Signal.TERM);
    sendSignal(names, Signal.CONT);
    if (!waitForExit(names, SHUTDOWN_TIMEOUT)) {
      killProcesses(names);
    }
  }

  void setPaused(Collection<String> names, boolean paused) throws IOException {
    for (String name : names) {
      setThrottlePaused(name, paused);
    }
    sendSignal(names, paused ? Signal.STOP : Signal.CONT);
    for (String name : names) {
      state.processes().put(name, state.getProcess(name).withPaused(paused));
    }
  }

  void sampleCpuTimes(Collection<String> names) {
    for (String name : names) {
      state.processes().put(name, state.getProcess(name).sampleCpuTime());
    }
  }

  private void sendSignal(Collection<String> names, Signal signal) throws IOException {
    for (String name : names) {
      state.getProcess(name).identity().sendSignal(signal);
    }
  }

  private boolean waitForExit(Collection<String> names, Duration timeout) throws IOException {
    return Polling.waitUntil(() -> names.stream().noneMatch(state::isRunning), timeout);
  }

  private static List<String> readExtraOptions(String variable) {
    return splitVariable(System.getenv().getOrDefault(variable, ""), "\\s+").toList();
  }

  private static boolean isOnPath(String program) {
    return splitVariable(System.getenv().getOrDefault("PATH", ""), File.pathSeparator)
        .anyMatch(entry -> Files.isExecutable(Path.of(entry, program)));
  }

  /** A sunlog replica gets no jar that the launcher has named as test tooling. */
  private String getAbsoluteClassPath(String processName) {
    String classPath = Objects.requireNonNull(System.getProperty("java.class.path"));
    boolean isSunlogReplica =
        state.replicaMainClass().equals(LocalCluster.REPLICA_MAIN_CLASS)
            && (state.topology().getReplicaIds().contains(processName)
                || GatewayId.parseId(processName, state.topology()).isPresent());
    List<String> toolingJars =
        splitVariable(System.getProperty("sunlog.toolingClassPath", ""), File.pathSeparator)
            .toList();
    return splitVariable(classPath, File.pathSeparator)
        .filter(entry -> !isSunlogReplica || !toolingJars.contains(entry))
        .map(entry -> Path.of(entry).toAbsolutePath().toString())
        .collect(Collectors.joining(File.pathSeparator));
  }

  private static Stream<String> splitVariable(String value, String separatorPattern) {
    return Stream.of(value.split(separatorPattern, -1)).filter(part -> !part.isEmpty());
  }
}
