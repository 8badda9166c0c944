package io.sunlog.cli;

import io.sunlog.bench.cluster.LocalCluster;
import io.sunlog.cli.remote.JsonOutput;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code sunlog cluster fault}. */
@Command(
    name = "fault",
    description = "Inject a fault into a local cluster, or end one.",
    footerHeading = "%nActions:%n",
    footer = {
      "  kill      Send SIGKILL.",
      "  stop      Send SIGTERM, and wait for the drain and the exit.",
      "  restart   Start a new process, after killing the old one if it runs.",
      "  pause     Send SIGSTOP.",
      "  resume    Send SIGCONT.",
      "  wipe      Kill, and empty the data directory. Follow with restart.",
      "  copy      Take a crash-consistent copy of the data directory.",
      "  rollback  Kill, and put that copy back. Follow with restart.",
      "  isolate   Cut the targets from all other replicas.",
      "  cut       Cut the targets from --peers.",
      "  delay     Add --extra-ms to the round trips to --peers, or to all others.",
      "  cap       Limit each target's traffic with all other replicas to --mbit-s, each way.",
      "  throttle  Stop the process for --stall-ms after each --run-ms.",
      "  slow_disk Add --extra-ms to each fsync of the process.",
      "  heal      Restore all links, and end throttles and slow disks. Takes no target."
    })
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
final class ClusterFaultCommand implements Callable<Integer> {
  enum Action {
    KILL,
    STOP,
    RESTART,
    PAUSE,
    RESUME,
    WIPE,
    COPY,
    ROLLBACK,
    ISOLATE,
    CUT,
    DELAY,
    CAP,
    THROTTLE,
    SLOW_DISK,
    HEAL;

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  record Result(String action, List<String> targets, List<String> peers) {}

  @Spec private CommandSpec spec;
  @Mixin private JsonOutput json;

  @Option(
      names = "--dir",
      required = true,
      paramLabel = "D",
      description = "The cluster's directory.")
  private Path directory;

  @Parameters(index = "0", paramLabel = "ACTION", description = "One of the actions below.")
  private Action action;

  @Parameters(
      index = "1..*",
      split = ",",
      hideParamSyntax = true,
      paramLabel = "[TARGET...]",
      description =
          "A replica or gateway id, a region, leader, handoff_target, leader_region, nearest or"
              + " random.")
  private List<String> targets = new ArrayList<>();

  @Option(
      names = "--peers",
      split = ",",
      paramLabel = "T",
      description = "For cut and delay: the targets at the other end of the links.")
  private List<String> peers = new ArrayList<>();

  @Option(
      names = "--one-way",
      description = "For isolate, cut and delay: affect only what the targets send.")
  private boolean oneWay;

  @Option(
      names = "--extra-ms",
      paramLabel = "N",
      description = "For delay and slow_disk: the milliseconds to add to each round trip or fsync.")
  private @Nullable Double extraMs;

  @Option(names = "--mbit-s", paramLabel = "N", description = "For cap: megabits a second.")
  private @Nullable Double megabitsPerSecond;

  @Option(
      names = "--stall-ms",
      paramLabel = "N",
      description = "For throttle: the milliseconds of each stall.")
  private @Nullable Double stallMs;

  @Option(
      names = "--run-ms",
      paramLabel = "N",
      description = "For throttle: the milliseconds between stalls.")
  private @Nullable Double runMs;

  @Override
  public Integer call() throws IOException {
    validateArguments();
    LocalCluster cluster = LocalCluster.open(directory);
    List<List<String>> resolved = cluster.resolveTargetLists(List.of(targets, peers), new Random());
    Result result = new Result(action.toString(), resolved.get(0), resolved.get(1));
    applyAction(cluster, result.targets, result.peers);
    if (action == Action.PAUSE || action == Action.RESUME) {
      reportExitedTargets(cluster, result.targets);
    }
    String text =
        (action + " " + String.join(" ", result.targets)).strip()
            + (peers.isEmpty() ? "" : " --peers " + String.join(",", result.peers));
    json.printResult(spec.commandLine().getOut(), result, text);
    return 0;
  }

  private void reportExitedTargets(LocalCluster cluster, List<String> replicaIds)
      throws IOException {
    PrintWriter errors = spec.commandLine().getErr();
    for (String id : replicaIds) {
      if (!cluster.hasProcess(id)) {
        errors.printf("sunlog: %s is not running, so %s has no effect; use restart%n", id, action);
      }
    }
    errors.flush();
  }

  private void validateArguments() {
    boolean takesPeers = action == Action.CUT || action == Action.DELAY;
    refuseIf(action == Action.HEAL && !targets.isEmpty(), "takes no target");
    refuseIf(action != Action.HEAL && targets.isEmpty(), "needs at least one target");
    refuseIf(action == Action.CUT && peers.isEmpty(), "needs --peers");
    validateOption("--extra-ms", extraMs, action == Action.DELAY || action == Action.SLOW_DISK);
    validateOption("--mbit-s", megabitsPerSecond, action == Action.CAP);
    validateOption("--stall-ms", stallMs, action == Action.THROTTLE);
    validateOption("--run-ms", runMs, action == Action.THROTTLE);
    refuseIf(!takesPeers && !peers.isEmpty(), "does not take --peers");
    refuseIf(!takesPeers && action != Action.ISOLATE && oneWay, "does not take --one-way");
  }

  private void validateOption(String name, @Nullable Double value, boolean isRequired) {
    refuseIf(isRequired && value == null, "needs " + name);
    refuseIf(!isRequired && value != null, "does not take " + name);
  }

  private void refuseIf(boolean isInvalid, String problem) {
    if (isInvalid) {
      throw new ParameterException(spec.commandLine(), "the action " + action + " " + problem);
    }
  }

  private void applyAction(LocalCluster cluster, List<String> replicaIds, List<String> peerIds)
      throws IOException {
    switch (action) {
      case KILL -> cluster.killReplicas(replicaIds);
      case STOP -> cluster.stopReplicas(replicaIds);
      case RESTART -> {
        cluster.restartReplicas(replicaIds);
        cluster.waitUntilLive(replicaIds);
      }
      case PAUSE -> cluster.pauseReplicas(replicaIds);
      case RESUME -> cluster.resumeReplicas(replicaIds);
      case WIPE -> cluster.wipeReplicas(replicaIds);
      case COPY -> cluster.copyReplicaData(replicaIds);
      case ROLLBACK -> cluster.rollBackReplicas(replicaIds);
      case ISOLATE -> cluster.getLinks().isolateReplicas(replicaIds, oneWay);
      case CUT -> cluster.getLinks().cutLinks(replicaIds, peerIds, oneWay);
      case DELAY ->
          cluster
              .getLinks()
              .delayLinks(replicaIds, peerIds, Objects.requireNonNull(extraMs), oneWay);
      case CAP ->
          cluster.getLinks().capBandwidth(replicaIds, Objects.requireNonNull(megabitsPerSecond));
      case THROTTLE ->
          cluster.throttleReplicas(
              replicaIds, Objects.requireNonNull(stallMs), Objects.requireNonNull(runMs));
      case SLOW_DISK -> cluster.slowDisks(replicaIds, Objects.requireNonNull(extraMs));
      case HEAL -> cluster.healCluster();
    }
  }
}
