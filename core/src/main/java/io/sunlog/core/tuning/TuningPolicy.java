package io.sunlog.core.tuning;

import io.sunlog.core.model.quorum.Membership;
import io.sunlog.core.model.support.ReplicaSets;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The operator's limits on the controller.
 *
 * @param controllerEnabled whether the controller makes the choices that are not pinned
 * @param pinnedLeaders the set of replicas that should lead, or empty; never blocks a failover
 * @param pinnedReplicationQuorum the required {@code w}, or {@link #UNPINNED}
 * @param pinnedReadStrategy the only rule that may complete a read, or null
 * @param leaseMode which reads may use the strategies that depend on clocks
 * @param regionalLeasesEnabled whether the controller may grant scopes to holders
 * @param minReplicationQuorum the lowest {@code w}, or {@link #UNPINNED} for that of the membership
 * @param excludedLeaders the set of replicas that should not lead; never blocks a failover
 * @param objective what the controller minimises
 */
public record TuningPolicy(
    boolean controllerEnabled,
    int pinnedLeaders,
    int pinnedReplicationQuorum,
    @Nullable ReadStrategy pinnedReadStrategy,
    LeaseMode leaseMode,
    boolean regionalLeasesEnabled,
    int minReplicationQuorum,
    int excludedLeaders,
    Objective objective) {
  /** The value of a setting that pins nothing. */
  public static final int UNPINNED = 0;

  public static final String PINNED_LEADERS_EXCLUDED =
      "excluded_leaders cannot include every replica to which leader is pinned";

  /** The default. It pins nothing, and no read depends on a clock. */
  public static final TuningPolicy AUTOMATIC =
      new TuningPolicy(true, UNPINNED, UNPINNED, null, false, true);

  /** {@link #AUTOMATIC} with {@link LeaseMode#WITH_CLOCK_TOKEN}. */
  public static final TuningPolicy AUTOMATIC_WITH_LEASES =
      new TuningPolicy(true, UNPINNED, UNPINNED, null, true, true);

  /** Creates a policy whose leases need clock tokens if {@code leasesEnabled}, or are off. */
  public TuningPolicy(
      boolean controllerEnabled,
      int pinnedLeaders,
      int pinnedReplicationQuorum,
      @Nullable ReadStrategy pinnedReadStrategy,
      boolean leasesEnabled,
      boolean regionalLeasesEnabled) {
    this(
        controllerEnabled,
        pinnedLeaders,
        pinnedReplicationQuorum,
        pinnedReadStrategy,
        leasesEnabled ? LeaseMode.WITH_CLOCK_TOKEN : LeaseMode.NEVER,
        regionalLeasesEnabled,
        UNPINNED,
        ReplicaSets.EMPTY,
        Objective.SLOWEST_SALE);
  }

  /** Returns whether any read may use a lease. */
  public boolean leasesEnabled() {
    return leaseMode != LeaseMode.NEVER;
  }

  /** One component of the policy, whose value is exchanged as an {@code int}. */
  public enum Setting {
    /** 1 to run the controller, 0 to pause it. */
    CONTROLLER_ENABLED(1, "controller"),
    /** A set of replicas. */
    PINNED_LEADERS(2, "leader"),
    PINNED_REPLICATION_QUORUM(3, "replication_quorum"),
    /** A result of {@link #encodeReadStrategy}. */
    PINNED_READ_STRATEGY(4, "read_strategy"),
    /** A result of {@link LeaseMode#getCode}. */
    LEASES_ENABLED(5, "leases"),
    /** 1 or 0. */
    REGIONAL_LEASES_ENABLED(6, "regional_leases"),
    MIN_REPLICATION_QUORUM(7, "min_replication_quorum"),
    /** A set of replicas. */
    EXCLUDED_LEADERS(8, "excluded_leaders"),
    /** A result of {@link Objective#getCode}. */
    OBJECTIVE(9, "objective");

    /** The settings that are {@link #isClusterWide}. */
    public static final List<Setting> CLUSTER_WIDE =
        Stream.of(values()).filter(Setting::isClusterWide).toList();

    private final byte code;
    private final String key;

    Setting(int code, String key) {
      this.code = (byte) code;
      this.key = key;
    }

    /** Returns whether the log has this setting. The others describe one machine's clocks. */
    public boolean isClusterWide() {
      return this != LEASES_ENABLED && this != REGIONAL_LEASES_ENABLED;
    }

    /** Returns the key in the configuration file. */
    public String getKey() {
      return key;
    }

    /** Returns the number that stands for this setting on disk and on the wire. */
    public byte getCode() {
      return code;
    }

    public static Setting fromCode(byte code) {
      for (Setting setting : values()) {
        if (setting.code == code) {
          return setting;
        }
      }
      throw new IllegalArgumentException("unknown policy setting " + code);
    }
  }

  public static int encodeReadStrategy(@Nullable ReadStrategy strategy) {
    return switch (strategy) {
      case null -> UNPINNED;
      case LEADER -> 1;
      case QUORUM -> 2;
      case LEASE -> 3;
      case REGIONAL ->
          throw new IllegalArgumentException(
              "regional reads cannot be pinned, as they serve only granted scopes");
    };
  }

  public static @Nullable ReadStrategy decodeReadStrategy(int value) {
    return switch (value) {
      case UNPINNED -> null;
      case 1 -> ReadStrategy.LEADER;
      case 2 -> ReadStrategy.QUORUM;
      case 3 -> ReadStrategy.LEASE;
      default -> throw new IllegalArgumentException("unknown read strategy " + value);
    };
  }

  /** Returns whether {@code strategy} may answer a read. */
  public boolean allowsStrategy(ReadStrategy strategy) {
    // A pin in the log or the configuration does not turn leases on.
    ReadStrategy pinned =
        pinnedReadStrategy == ReadStrategy.LEASE && !leasesEnabled()
            ? ReadStrategy.LEADER
            : pinnedReadStrategy;
    return (pinned == null || pinned == strategy)
        && switch (strategy) {
          case LEADER, QUORUM -> true;
          case LEASE -> leasesEnabled();
          case REGIONAL -> regionalLeasesEnabled;
        };
  }

  /**
   * Returns the strategy of reads that ask the leader. Where a lease saves no confirmation, as with
   * 3 replicas, the leader rule completes the round first.
   */
  public ReadStrategy getLeaderReadStrategy(Membership membership) {
    boolean leaseSavesConfirmations =
        membership.getLeaseConfirmationQuorum() < membership.getTermConfirmationQuorum();
    return allowsStrategy(ReadStrategy.LEASE)
            && (leaseSavesConfirmations || !allowsStrategy(ReadStrategy.LEADER))
        ? ReadStrategy.LEASE
        : ReadStrategy.LEADER;
  }

  public int getValue(Setting setting) {
    return switch (setting) {
      case CONTROLLER_ENABLED -> controllerEnabled ? 1 : 0;
      case PINNED_LEADERS -> pinnedLeaders;
      case EXCLUDED_LEADERS -> excludedLeaders;
      case OBJECTIVE -> objective.getCode();
      case MIN_REPLICATION_QUORUM -> minReplicationQuorum;
      case PINNED_REPLICATION_QUORUM -> pinnedReplicationQuorum;
      case PINNED_READ_STRATEGY -> encodeReadStrategy(pinnedReadStrategy);
      case LEASES_ENABLED -> leaseMode.getCode();
      case REGIONAL_LEASES_ENABLED -> regionalLeasesEnabled ? 1 : 0;
    };
  }

  public TuningPolicy withValue(Setting setting, int value) {
    return new TuningPolicy(
        setting == Setting.CONTROLLER_ENABLED ? value != 0 : controllerEnabled,
        setting == Setting.PINNED_LEADERS ? value : pinnedLeaders,
        setting == Setting.PINNED_REPLICATION_QUORUM ? value : pinnedReplicationQuorum,
        setting == Setting.PINNED_READ_STRATEGY ? decodeReadStrategy(value) : pinnedReadStrategy,
        setting == Setting.LEASES_ENABLED ? LeaseMode.fromCode(value) : leaseMode,
        setting == Setting.REGIONAL_LEASES_ENABLED ? value != 0 : regionalLeasesEnabled,
        setting == Setting.MIN_REPLICATION_QUORUM ? value : minReplicationQuorum,
        setting == Setting.EXCLUDED_LEADERS ? value : excludedLeaders,
        setting == Setting.OBJECTIVE ? Objective.fromCode(value) : objective);
  }

  public TuningPolicy withValues(Map<Setting, Integer> values) {
    TuningPolicy policy = this;
    for (Map.Entry<Setting, Integer> entry : values.entrySet()) {
      policy = policy.withValue(entry.getKey(), entry.getValue());
    }
    return policy;
  }

  /** Returns the keys of the cluster-wide settings in which {@code other} differs. */
  public List<String> listDifferingKeys(TuningPolicy other) {
    return Setting.CLUSTER_WIDE.stream()
        .filter(setting -> getValue(setting) != other.getValue(setting))
        .map(Setting::getKey)
        .toList();
  }

  /** Returns the lowest {@code w} that this policy and {@code membership} allow. */
  public int getLowestReplicationQuorum(Membership membership) {
    return Math.max(minReplicationQuorum, membership.getMinReplicationQuorum());
  }

  /** Throws {@link IllegalArgumentException} if a pin is impossible in {@code membership}. */
  public void validateFor(Membership membership) {
    validateQuorum("replication_quorum", pinnedReplicationQuorum, membership);
    validateQuorum("min_replication_quorum", minReplicationQuorum, membership);
    if (pinnedReplicationQuorum != UNPINNED && pinnedReplicationQuorum < minReplicationQuorum) {
      throw new IllegalArgumentException(
          "replication_quorum cannot be "
              + pinnedReplicationQuorum
              + " while min_replication_quorum is "
              + minReplicationQuorum);
    }
    if (((pinnedLeaders | excludedLeaders) & ~ReplicaSets.ofAll(membership.getReplicaCount()))
        != 0) {
      throw new IllegalArgumentException(
          "an excluded or pinned leader is not a replica of this cluster");
    }
  }

  /** Returns why no read may use the pinned strategy, or an empty string. */
  public String describeReadStrategyConflict() {
    return pinnedReadStrategy == ReadStrategy.LEASE && !leasesEnabled()
        ? "read_strategy cannot be lease while leases is false"
        : "";
  }

  /** Throws {@link IllegalArgumentException} if all replicas, or all pinned ones, are excluded. */
  public void validateLeaders(Membership membership) {
    if (excludedLeaders == ReplicaSets.ofAll(membership.getReplicaCount())) {
      throw new IllegalArgumentException("excluded_leaders cannot include all replicas");
    }
    if (excludesPinnedLeaders()) {
      throw new IllegalArgumentException(PINNED_LEADERS_EXCLUDED);
    }
  }

  public boolean excludesPinnedLeaders() {
    return pinnedLeaders != UNPINNED && (pinnedLeaders & ~excludedLeaders) == 0;
  }

  public boolean excludesLeader(int replica) {
    return ReplicaSets.contains(excludedLeaders, replica);
  }

  /** Returns how this policy impairs an announced sale in {@code region}, or an empty string. */
  public String describeAnnouncementConflict(Membership membership, String region) {
    int candidates = membership.findReplicas(region) & ~excludedLeaders;
    if (!controllerEnabled) {
      return "no effect while the controller is paused";
    } else if (candidates == ReplicaSets.EMPTY) {
      return "no effect while " + region + " is excluded from leading";
    } else if (pinnedLeaders != UNPINNED && (pinnedLeaders & candidates) == 0) {
      return "no effect while the leader is pinned in "
          + membership.getRegion(Integer.numberOfTrailingZeros(pinnedLeaders));
    } else if (pinnedReplicationQuorum > getLowestReplicationQuorum(membership)) {
      return "no effect on the replication quorum while that is pinned to "
          + pinnedReplicationQuorum;
    }
    return "";
  }

  private static void validateQuorum(String name, int quorum, Membership membership) {
    int min = membership.getMinReplicationQuorum();
    int max = membership.getMaxReplicationQuorum();
    if (quorum != UNPINNED && (quorum < min || quorum > max)) {
      throw new IllegalArgumentException(
          name + " must be from " + min + " to " + max + ", not " + quorum);
    }
  }
}
