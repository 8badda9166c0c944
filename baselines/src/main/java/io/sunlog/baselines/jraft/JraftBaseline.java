package io.sunlog.baselines.jraft;

import io.sunlog.baselines.frontend.BaselineSettings;
import io.sunlog.baselines.frontend.EventLoops;
import io.sunlog.baselines.frontend.FrontEnd;
import io.sunlog.baselines.frontend.ReplicaConfiguration;
import io.sunlog.bench.run.Baseline;
import io.sunlog.bench.workload.Fault;
import java.io.IOException;
import java.util.EnumSet;
import java.util.Map;
import java.util.Set;

/** The target {@code jraft}, and the main class of its replicas. */
public final class JraftBaseline implements Baseline {
  private static final Map<String, String> DEFAULT_SETTINGS =
      Map.of(
          "election_timeout_ms", "2500",
          "gateway", "leader",
          "read_only_option", BaselineSettings.LEASE_READS,
          "batch_size", "1024",
          "write_delay_ms", "1",
          "read_delay_ms", "0",
          "event_loops", "1");

  private static final Map<String, String> SYSTEM_PROPERTIES =
      Map.of(
          // Above the default of 512 KiB, Bolt refuses requests and replication restarts.
          "bolt.channel_write_buf_low_water_mark",
          Integer.toString(16 << 20),
          "bolt.channel_write_buf_high_water_mark",
          Integer.toString(32 << 20),
          // SOFAJRaft's messages were generated for protobuf 3.
          "com.google.protobuf.use_unsafe_pre22_gencode",
          "true",
          // Otherwise Bolt writes log files into the home directory.
          "sofa.middleware.log.disable",
          "true");

  /** Runs one replica: {@code serve --config FILE}. */
  public static void main(String[] arguments) {
    SYSTEM_PROPERTIES.forEach(System.getProperties()::putIfAbsent);
    try {
      ReplicaConfiguration configuration = ReplicaConfiguration.loadFromArguments(arguments);
      BaselineSettings settings =
          BaselineSettings.parseSettings(configuration.settings(), DEFAULT_SETTINGS);
      EventLoops loops = EventLoops.createLoops(settings.eventLoopCount());
      new FrontEnd(configuration, settings, loops, new JraftBackend(configuration, settings, loops))
          .startListeners();
    } catch (IOException | RuntimeException failure) {
      System.err.println("sunlog: cannot start the replica: " + failure);
      System.exit(1);
    }
  }

  @Override
  public String getName() {
    return "jraft";
  }

  @Override
  public void validateSettings(Map<String, String> settings) {
    var _ = BaselineSettings.parseSettings(settings, DEFAULT_SETTINGS);
  }

  /** Raft assumes that a disk keeps what it acknowledged. */
  @Override
  public Set<Fault.Action> getUnsupportedFaults() {
    return EnumSet.of(Fault.Action.WIPE, Fault.Action.ROLLBACK);
  }

  @Override
  public boolean hasChangeFeed() {
    return true;
  }
}
