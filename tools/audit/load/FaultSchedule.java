import io.sunlog.api.v1.LeaseHolder;
import io.sunlog.api.v1.ReplicaStatus;
import io.sunlog.api.v1.SetPolicyRequest;
import io.sunlog.client.Admin;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;

/** Injects each fault once, in an order that the seed decides, and records the windows. */
final class FaultSchedule {
  private static final int REQUESTS_PER_SECOND = Integer.getInteger("requestsPerSecond");
  private static final int PLANNED_REQUESTS_PER_SECOND = 10_000;
  private static final int PLANNED_SECONDS = 15;
  private static final int FAULT_SECONDS = 3;
  private static final int WRITE_TIMEOUT_SECONDS = 30;
  private static final int READY_TIMEOUT_SECONDS = 90;

  /** Stands for the region, other than the leader's, whose replicas hold the most grants. */
  private static final String HOLDER_REGION = "holder_region";

  /**
   * The words of two {@code cluster fault} commands. The repair gets the fault's targets, unless it
   * is {@code heal}. With {@code reconfiguring}, leader moves and quorum changes race with both.
   */
  private record Fault(String injection, String repair, boolean reconfiguring) {}

  private static final List<Fault> FAULTS =
      List.of(
          new Fault("kill leader nearest", "restart", true),
          new Fault("kill " + HOLDER_REGION, "restart", false),
          new Fault("kill tokyo seoul frankfurt london virginia", "restart", false),
          new Fault("stop leader", "restart", false),
          new Fault("pause leader_region", "resume", true),
          new Fault("pause " + HOLDER_REGION, "resume", false),
          new Fault("isolate leader_region", "heal", true),
          new Fault("isolate " + HOLDER_REGION, "heal", false),
          new Fault("isolate leader --one-way", "heal", true),
          new Fault("isolate tokyo seoul", "heal", true),
          new Fault("wipe leader nearest", "restart", false),
          new Fault("rollback leader_region", "restart", false),
          new Fault("throttle leader --stall-ms 400 --run-ms 600", "heal", false),
          new Fault("slow_disk leader --extra-ms 2000", "heal", false));

  private final Cluster cluster;
  private final Load load;
  private final Watchers watchers;
  private final RecordFile record;
  private final Path archive;
  private final Random random;
  private Process archiver;
  private volatile boolean reconfiguring;

  FaultSchedule(
      Cluster cluster, Load load, Watchers watchers, RecordFile record, Path archive, long seed) {
    this.cluster = cluster;
    this.load = load;
    this.watchers = watchers;
    this.record = record;
    this.archive = archive;
    random = new Random(seed);
    archiver = cluster.startArchiver(archive);
  }

  /** Planned changes need spare capacity, which 8 cores lack at the full rate. */
  void runPlannedChanges() {
    raiseRate(0, PLANNED_REQUESTS_PER_SECOND, 15);
    reconfigureCluster("planned changes at the low rate", true);
    raiseRate(PLANNED_REQUESTS_PER_SECOND, REQUESTS_PER_SECOND, 10);
  }

  private void raiseRate(int fromRate, int toRate, int seconds) {
    for (int second = 1; second <= seconds; second++) {
      load.setRate(fromRate + (toRate - fromRate) * second / seconds);
      Clock.sleepMillis(1000);
    }
  }

  private void reconfigureCluster(String windowName, boolean spareCapacity) {
    long startNanos = Clock.readNanos();
    Thread operator = startReconfiguring();
    Clock.sleepMillis(PLANNED_SECONDS * 1000L);
    stopReconfiguring(operator);
    recordWindow(windowName, startNanos, cluster.listReplicaIds(), spareCapacity);
  }

  void runFaults() {
    List<Runnable> steps = new ArrayList<>();
    FAULTS.forEach(fault -> steps.add(() -> runFault(fault)));
    steps.add(this::killGatewaysAndArchiver);
    steps.add(() -> reconfigureCluster("planned changes at the full rate", false));
    Collections.shuffle(steps, random);
    steps.forEach(Runnable::run);
  }

  void stopArchiver() {
    archiver.destroy();
    archiver.onExit().join();
  }

  private void runFault(Fault fault) {
    long startNanos = Clock.readNanos();
    String injection = fault.injection().replace(HOLDER_REGION, findHolderRegion());
    if (injection.startsWith("rollback")) {
      List<String> copied = cluster.injectFault(injection.replace("rollback", "copy"));
      injection = "rollback " + String.join(" ", copied);
      Clock.sleepMillis(1500);
    }
    Thread operator = fault.reconfiguring() ? startReconfiguring() : null;
    List<String> targets = cluster.injectFault(injection);
    if (injection.startsWith("rollback") || injection.startsWith("wipe")) {
      targets.forEach(id -> record.appendNote(Observation.Kind.DISK_LOSS, id));
    }
    List<String> survivors =
        cluster.listReplicaIds().stream().filter(id -> !targets.contains(id)).toList();
    boolean tolerated = targets.size() <= 2;
    List<String> required = tolerated ? survivors : List.of();
    waitForWrites(required, survivors.isEmpty() ? 0 : FAULT_SECONDS);
    String repair = fault.repair();
    cluster.injectFault(repair.equals("heal") ? repair : repair + " " + String.join(" ", targets));
    if (!tolerated) {
      recordWindow(fault.injection(), startNanos, required, false);
      startNanos = Clock.readNanos();
      required = cluster.listReplicaIds();
    }
    waitForWrites(required, 1);
    if (operator != null) {
      stopReconfiguring(operator);
    }
    waitUntilRepaired(injection);
    String name = tolerated ? fault.injection() + " " + targets : "  after its " + repair;
    recordWindow(
        name + (fault.reconfiguring() ? ", with changes" : ""), startNanos, required, false);
  }

  private void killGatewaysAndArchiver() {
    long startNanos = Clock.readNanos();
    String gateways = "tokyo-gateway-1 frankfurt-gateway-1";
    cluster.injectFault("kill " + gateways);
    archiver.destroyForcibly().onExit().join();
    cluster.injectFault("pause virginia-gateway-1");
    cluster.injectFault("restart " + gateways);
    cluster.injectFault("resume virginia-gateway-1");
    archiver = cluster.startArchiver(archive);
    waitForWrites(cluster.listReplicaIds(), 2);
    recordWindow(
        "kill 2 gateways and the archiver, pause 1", startNanos, cluster.listReplicaIds(), false);
  }

  /** Waits until each replica has answered a new write, so an outage lengthens its window. */
  private void waitForWrites(List<String> replicaIds, int minSeconds) {
    long startNanos = Clock.readNanos();
    Clock.sleepMillis(minSeconds * 1000L);
    Clock.waitUntil(
        WRITE_TIMEOUT_SECONDS,
        () ->
            replicaIds.stream()
                .allMatch(id -> load.pinnedCallers.get(id).answeredWriteStartNanos > startNanos));
  }

  private void waitUntilRepaired(String injection) {
    long startNanos = Clock.readNanos();
    if (!Clock.waitUntil(
        READY_TIMEOUT_SECONDS,
        () ->
            watchers.samples.values().stream()
                .allMatch(
                    sample -> sample.startNanos() > startNanos && sample.status().getReady()))) {
      throw new IllegalStateException(
          "not all replicas are ready "
              + READY_TIMEOUT_SECONDS
              + " s after repairing "
              + injection);
    }
  }

  private String findHolderRegion() {
    ReplicaStatus leader =
        watchers.samples.values().stream()
            .map(Watchers.Sample::status)
            .max(Comparator.comparingLong(ReplicaStatus::getLastIndex))
            .orElseThrow();
    return leader.getLeaseHoldersList().stream()
        .sorted(Comparator.comparingInt(LeaseHolder::getScopes).reversed())
        .map(holder -> watchers.samples.get(holder.getId()).status().getRegion())
        .filter(region -> !region.equals(leader.getRegion()))
        .findFirst()
        .orElse(leader.getRegion().equals("virginia") ? "london" : "virginia");
  }

  private Thread startReconfiguring() {
    reconfiguring = true;
    Random choices = new Random(random.nextLong());
    return Thread.ofPlatform()
        .start(
            () -> {
              while (reconfiguring) {
                changeConfiguration(choices);
                Clock.sleepMillis(choices.nextInt(600));
              }
            });
  }

  /** The cluster may refuse a change. The log shows those that took effect. */
  private void changeConfiguration(Random choices) {
    List<String> replicaIds = cluster.listReplicaIds();
    var policy = SetPolicyRequest.newBuilder();
    switch (choices.nextInt(8)) {
      case 0, 1, 2 -> {
        getAdmin().moveLeader(replicaIds.get(choices.nextInt(replicaIds.size()))).join();
        return;
      }
      case 3 -> policy.setReadStrategy(List.of("quorum", "leader", "auto").get(choices.nextInt(3)));
      case 4, 5 -> policy.setReplicationQuorum(3);
      default -> policy.setReplicationQuorum(4 + choices.nextInt(4));
    }
    getAdmin().setPolicy(policy.build()).join();
  }

  private void stopReconfiguring(Thread operator) {
    reconfiguring = false;
    Clock.waitUntil(WRITE_TIMEOUT_SECONDS, () -> !operator.isAlive());
    var unpin = SetPolicyRequest.newBuilder().setReplicationQuorum(0).setReadStrategy("auto");
    Clock.waitUntil(
        WRITE_TIMEOUT_SECONDS,
        () -> Messages.isOk(getAdmin().setPolicy(unpin.build()).join().response()));
  }

  private Admin getAdmin() {
    return load.regionalCallers.get("virginia").client.getAdmin();
  }

  private void recordWindow(String name, long startNanos, List<String> required, boolean planned) {
    record.appendObservation(
        new Observation(
            Observation.Kind.WINDOW,
            name,
            planned ? 1 : 0,
            startNanos,
            Clock.readNanos(),
            String.join(",", required).getBytes(StandardCharsets.UTF_8),
            Observation.EMPTY));
  }
}
