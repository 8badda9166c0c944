package io.sunlog.simulator.campaign;

import io.sunlog.core.model.support.ReplicaSets;
import io.sunlog.core.tuning.LeaseMode;
import io.sunlog.core.tuning.TuningPolicy;
import io.sunlog.simulator.cluster.ProcessThrottle;
import io.sunlog.simulator.cluster.SimulatedCluster;
import io.sunlog.simulator.cluster.SimulatedReplica;
import io.sunlog.simulator.disk.MemoryFileSystem;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The faults of a replica's process, disk and clock. */
final class MachineFaults {
  private static final Duration SUPERVISION_INTERVAL = Duration.ofMillis(100);

  private final SimulatedCluster cluster;
  private final RandomChoices choices;
  private final FaultScheduler scheduler;
  private final int replicaCount;
  private final double copyProbability;
  private final @Nullable MemoryFileSystem[] backups;
  private final long[] restartNanos;
  private final List<SimulatedReplica> drainingReplicas = new ArrayList<>();

  /** The set of the replicas that have lost a disk, and not yet fetched their whole feed. */
  private int incompleteFeeds = ReplicaSets.EMPTY;

  MachineFaults(
      SimulatedCluster cluster,
      RandomChoices choices,
      FaultProfile profile,
      FaultScheduler scheduler) {
    this.cluster = cluster;
    this.choices = choices;
    this.scheduler = scheduler;
    replicaCount = cluster.getReplicas().size();
    copyProbability = profile == FaultProfile.ROLLBACKS ? 0.15 : 0.02;
    backups = new MemoryFileSystem[replicaCount];
    restartNanos = new long[replicaCount];
  }

  /** Periodically restarts stopped replicas, and copies disks for later rollbacks. */
  void superviseReplicas() {
    for (SimulatedReplica replica : cluster.getReplicas()) {
      int index = replica.getIndex();
      if (ReplicaSets.contains(incompleteFeeds, index)
          && replica.isDiskIntact()
          && replica.hasCompleteFeed()) {
        incompleteFeeds &= ~ReplicaSets.of(index);
      }
      if (!replica.isRunning()
          && cluster.getNowNanos() >= restartNanos[index]
          && choices.drawBoolean(0.5)) {
        if (choices.drawBoolean(0.1)) {
          replica.crashDuringDiskOperation(choices.drawIndex(10), true);
        }
        replica.startProcess();
      }
      if (choices.drawBoolean(backups[index] == null ? 0.1 : copyProbability)) {
        backups[index] = replica.copyDisk();
      }
    }
    scheduler.scheduleAction(SUPERVISION_INTERVAL, this::superviseReplicas);
  }

  void stopReplica(int target, Consumer<SimulatedReplica> fault) {
    fault.accept(cluster.getReplica(target));
    restartNanos[target] = cluster.getNowNanos() + scheduler.drawFaultDuration().toNanos();
  }

  /** Restarts {@code target} with leases on if they were off, and off otherwise. */
  void toggleLeases(int target) {
    SimulatedReplica replica = cluster.getReplica(target);
    TuningPolicy policy = replica.getConfiguredPolicy();
    LeaseMode enabledMode =
        cluster.getConfiguredPolicy().leasesEnabled()
            ? cluster.getConfiguredPolicy().leaseMode()
            : LeaseMode.WITH_CLOCK_TOKEN;
    LeaseMode mode = policy.leasesEnabled() ? LeaseMode.NEVER : enabledMode;
    replica.setConfiguredPolicy(
        policy.withValue(TuningPolicy.Setting.LEASES_ENABLED, mode.getCode()));
    replica.restartProcess();
  }

  /** The process ends at a random time, before or after its drain is complete. */
  void drainReplica(int target) {
    SimulatedReplica replica = cluster.getReplica(target);
    replica.startDrain();
    drainingReplicas.add(replica);
    scheduler.scheduleAction(
        choices.drawDuration(100, 5000),
        () -> {
          drainingReplicas.remove(replica);
          replica.killProcess();
        });
  }

  /** Short stalls model a shortage of CPU time, and long ones repeated collector pauses. */
  void throttleReplica(int target) {
    long endNanos = cluster.getNowNanos() + 2 * scheduler.drawFaultDuration().toNanos();
    new ProcessThrottle(
            cluster,
            target,
            choices.drawDuration(10, 1200),
            choices.drawDuration(2, 600),
            () -> !scheduler.isStopped() && cluster.getNowNanos() < endNanos)
        .startStalls();
  }

  void endDrains() {
    drainingReplicas.forEach(SimulatedReplica::killProcess);
  }

  void applyTemporarily(
      int target, Consumer<SimulatedReplica> fault, Consumer<SimulatedReplica> repair) {
    fault.accept(cluster.getReplica(target));
    scheduler.scheduleAction(
        scheduler.drawFaultDuration(), () -> repair.accept(cluster.getReplica(target)));
  }

  void losePowerTogether(int target) {
    int targets =
        ReplicaSets.of(target)
            | choices.drawReplicaSet(replicaCount, choices.drawBoolean(0.4) ? 1 : 0.25);
    for (SimulatedReplica replica : cluster.getReplicas()) {
      if (ReplicaSets.contains(targets, replica.getIndex())) {
        replica.losePower();
      }
    }
  }

  /** The fault model allows at most {@code f} disks that are lost, or new, and not caught up. */
  void loseDisk(int target, Consumer<SimulatedReplica> fault) {
    long lostDiskCount =
        cluster.getReplicas().stream()
            .filter(replica -> replica.getIndex() == target || !replica.isDiskIntact())
            .count();
    if (lostDiskCount <= cluster.getMembership().getToleratedFailures()) {
      incompleteFeeds |= ReplicaSets.of(target);
      if (ReplicaSets.countMembers(incompleteFeeds)
          > cluster.getMembership().getToleratedFailures()) {
        cluster.acceptFeedLoss(incompleteFeeds, Long.MAX_VALUE);
      }
      fault.accept(cluster.getReplica(target));
    }
  }

  void corruptDisk(SimulatedReplica replica) {
    replica.corruptDisk();
    scheduler.scheduleAction(
        scheduler.drawFaultDuration(),
        choices.drawBoolean(0.5) ? replica::killProcess : replica::losePower);
  }

  void rollBackDisk(int target) {
    MemoryFileSystem backup = backups[target];
    if (backup != null) {
      loseDisk(
          target,
          choices.drawBoolean(0.3)
              ? replica -> replica.restoreFiles(backup)
              : choices.drawBoolean(0.2)
                  ? replica -> replica.rollBackVolume(backup)
                  : replica -> replica.rollBackDisk(backup));
    }
  }
}
