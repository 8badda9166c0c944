package io.sunlog.simulator.campaign;

import io.sunlog.core.model.quorum.Membership;
import io.sunlog.core.model.support.Limits;
import io.sunlog.core.model.support.ReplicaSets;
import io.sunlog.core.tuning.LeaseMode;
import io.sunlog.core.tuning.ReadStrategy;
import io.sunlog.core.tuning.TuningPolicy;
import io.sunlog.simulator.cluster.ClusterBuilder;
import io.sunlog.simulator.cluster.SimulatedTopology;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;

/** Draws the topology, limits, settings and controller of a run. */
final class RandomClusters {
  private static final List<Integer> REPLICA_COUNTS =
      List.of(1, 2, 4, 3, 3, 3, 3, 3, 5, 5, 5, 5, 5, 7, 7, 7, 9, 9, 9, 9);

  private static final List<LeaseMode> LEASE_MODES =
      List.of(
          LeaseMode.NEVER,
          LeaseMode.NEVER,
          LeaseMode.NEVER,
          LeaseMode.WITH_CLOCK_TOKEN,
          LeaseMode.WITH_CLOCK_TOKEN,
          LeaseMode.WITH_CLOCK_TOKEN,
          LeaseMode.ALWAYS);

  private RandomClusters() {}

  static int drawReplicaCount(RandomChoices choices, FaultProfile profile) {
    return profile == FaultProfile.OUTAGES && choices.drawBoolean(0.5)
        ? 9
        : choices.drawElement(REPLICA_COUNTS);
  }

  static ClusterBuilder drawCluster(RandomChoices choices, int replicaCount) {
    SimulatedTopology topology = drawTopology(choices, replicaCount);
    ClusterBuilder builder =
        new ClusterBuilder()
            .setSeed(choices.random().nextLong())
            .setTopology(topology)
            .setLimits(drawLimits(choices))
            .setPolicy(drawPolicy(choices, topology.membership()))
            .setTickInterval(choices.drawDuration(15, 50))
            .setDiskLatency(choices.drawDuration(1, 30))
            .setMaxFlushDelay(
                choices.drawBoolean(0.5) ? Duration.ZERO : choices.drawDuration(1, 10))
            .setMaxBatchDuration(
                choices.drawBoolean(0.6) ? Duration.ZERO : choices.drawDuration(1, 20))
            .setSegmentBytes(choices.drawLogUniform(1024, 16_384))
            .setEncodesMessages(choices.drawBoolean(0.1));
    if (choices.drawBoolean(0.8)) {
      RandomChoices controllerChoices = choices.split();
      double changeProbability = 1.0 / choices.drawLogUniform(1, 20);
      double revocationProbability = 1.0 / choices.drawLogUniform(2, 100);
      builder.setControllerFactory(
          membership ->
              new RandomController(
                  membership, controllerChoices, changeProbability, revocationProbability));
    }
    if (choices.drawBoolean(0.25)) {
      long limitBytes = choices.drawLogUniform(8 << 10, 128 << 10);
      // An odd limit selects volumes of different sizes.
      builder.setFeedRetentionBytes(replica -> limitBytes << (limitBytes % 2 * (replica % 3)));
    }
    RandomChoices heapChoices = choices.split();
    // The small heaps give a budget for the workload's two events and up to three holds.
    builder.setHeapSizes(
        heapChoices.drawBoolean(0.2)
            ? _ -> heapChoices.drawInteger(39_000, 44_000)
            : _ -> 4L << 30);
    RandomChoices pagingChoices = heapChoices.split();
    if (pagingChoices.drawBoolean(0.7)) {
      builder.setEvictionProbability(pagingChoices.drawInteger(1, 30) / 100.0);
    }
    if (pagingChoices.drawBoolean(0.5)) {
      // The small volumes give the same budget as the small heaps.
      builder.setVolumeSizes(
          pagingChoices.drawBoolean(0.2)
              ? _ -> pagingChoices.drawInteger(29_000, 33_000)
              : _ -> 1L << 40);
    }
    if (choices.drawBoolean(0.1)) {
      long commandNanos = choices.drawDuration(1, 5).toNanos();
      builder.setCommandNanos(_ -> commandNanos);
    }
    return builder;
  }

  private static SimulatedTopology drawTopology(RandomChoices choices, int replicaCount) {
    if (replicaCount == 9 && choices.drawBoolean(0.25)) {
      return SimulatedTopology.createPaired();
    }
    int regionCount = choices.drawInteger(1, replicaCount);
    int[] replicaCounts = new int[regionCount];
    for (int replica = 0; replica < replicaCount; replica++) {
      replicaCounts[replica < regionCount ? replica : choices.drawIndex(regionCount)]++;
    }
    int maxMillis = choices.drawElement(List.of(10, 100, 300, 300));
    int[][] roundTripMillis = new int[regionCount][regionCount];
    for (int first = 0; first < regionCount; first++) {
      roundTripMillis[first][first] = 1;
      for (int second = 0; second < first; second++) {
        roundTripMillis[first][second] = choices.drawInteger(2, maxMillis);
        roundTripMillis[second][first] = roundTripMillis[first][second];
      }
    }
    return SimulatedTopology.fromRegions(
        IntStream.range(0, regionCount).mapToObj(region -> "region" + region).toList(),
        replicaCounts,
        roundTripMillis);
  }

  private static Limits drawLimits(RandomChoices choices) {
    if (choices.drawBoolean(0.1)) {
      return Limits.DEFAULT;
    }
    return new Limits.Builder()
        .setSessionWindow(choices.drawLogUniform(2, 16))
        .setMaxSessionCount(choices.drawLogUniform(4, 64))
        .setMaxSessionBytes(choices.drawLogUniform(2048, 16_384))
        .setMaxPendingRequests(choices.drawLogUniform(8, 256))
        .setMaxBatchBytes(choices.drawLogUniform(128, 4096))
        .setMaxBacklogBytes(choices.drawLogUniform(4096, 65_536))
        .setLogCacheBytes(choices.drawLogUniform(64, 8192))
        .setSnapshotIntervalBytes(choices.drawLogUniform(256, 8192))
        .setSnapshotChunkBytes(choices.drawLogUniform(256, 4096))
        .build();
  }

  private static TuningPolicy drawPolicy(RandomChoices choices, Membership membership) {
    // No operator's request sets ALWAYS, as it limits the faults of the whole run.
    LeaseMode mode = choices.drawElement(LEASE_MODES);
    TuningPolicy policy =
        TuningPolicy.AUTOMATIC.withValue(TuningPolicy.Setting.LEASES_ENABLED, mode.getCode());
    if (choices.drawBoolean(0.3)) {
      return policy; // Most pins rule out regional reads.
    }
    for (TuningPolicy.Setting setting : TuningPolicy.Setting.values()) {
      if (affectsProtocol(setting)
          && choices.drawBoolean(
              setting == TuningPolicy.Setting.PINNED_READ_STRATEGY ? 0.4 : 0.15)) {
        policy = policy.withValue(setting, drawSettingValue(choices, membership, setting));
      }
    }
    if (policy.pinnedReplicationQuorum() != TuningPolicy.UNPINNED) {
      policy = policy.withValue(TuningPolicy.Setting.MIN_REPLICATION_QUORUM, TuningPolicy.UNPINNED);
    }
    return policy.pinnedReadStrategy() == ReadStrategy.LEASE
        ? policy.withValue(TuningPolicy.Setting.LEASES_ENABLED, 1)
        : policy;
  }

  /** The objective only selects among plans, all of which {@link RandomController} draws. */
  static boolean affectsProtocol(TuningPolicy.Setting setting) {
    return setting != TuningPolicy.Setting.OBJECTIVE;
  }

  static int drawSettingValue(
      RandomChoices choices, Membership membership, TuningPolicy.Setting setting) {
    if (choices.drawBoolean(0.25)) {
      return TuningPolicy.UNPINNED;
    }
    return switch (setting) {
      case CONTROLLER_ENABLED -> 1;
      case EXCLUDED_LEADERS -> choices.drawIndex(ReplicaSets.ofAll(membership.getReplicaCount()));
      case PINNED_LEADERS -> ReplicaSets.of(choices.drawIndex(membership.getReplicaCount()));
      case PINNED_REPLICATION_QUORUM, MIN_REPLICATION_QUORUM ->
          choices.drawInteger(
              membership.getMinReplicationQuorum(), membership.getMaxReplicationQuorum());
      case PINNED_READ_STRATEGY ->
          TuningPolicy.encodeReadStrategy(
              choices.drawBoolean(0.6)
                  ? ReadStrategy.QUORUM
                  : choices.drawBoolean(0.5) ? ReadStrategy.LEADER : ReadStrategy.LEASE);
      case LEASES_ENABLED, REGIONAL_LEASES_ENABLED, OBJECTIVE -> choices.drawIndex(2);
    };
  }
}
