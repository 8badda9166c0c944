package io.sunlog.baselines.etcd;

import io.sunlog.baselines.frontend.BaselineSettings;
import io.sunlog.baselines.frontend.EventLoops;
import io.sunlog.baselines.frontend.FrontEnd;
import io.sunlog.baselines.frontend.ReplicaConfiguration;
import io.sunlog.bench.cluster.LocalCluster;
import io.sunlog.bench.run.Baseline;
import io.sunlog.bench.workload.Fault;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.EnumSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * The target {@code etcd}, and the main class of the adapter that starts each member and is its
 * client.
 */
public final class EtcdBaseline implements Baseline {
  private static final int STATUS_INTERVAL_MILLIS = 100;
  private static final Map<String, String> DEFAULT_SETTINGS =
      Map.of(
          "election_timeout_ms", "2500",
          "gateway", "nearest",
          "batch_size", "1024",
          "write_delay_ms", "10",
          "read_delay_ms", "10",
          "event_loops", "1");

  /** Runs one member with its adapter: {@code serve --config FILE}. */
  public static void main(String[] arguments) throws InterruptedException {
    try {
      ReplicaConfiguration configuration = ReplicaConfiguration.loadFromArguments(arguments);
      BaselineSettings settings =
          BaselineSettings.parseSettings(configuration.settings(), DEFAULT_SETTINGS);
      Process member = EtcdProcess.startMember(configuration, settings);
      EventLoops loops = EventLoops.createLoops(settings.eventLoopCount());
      EtcdBackend backend = new EtcdBackend(configuration, settings, loops);
      new FrontEnd(configuration, settings, loops, backend).startListeners();
      while (!member.waitFor(STATUS_INTERVAL_MILLIS, TimeUnit.MILLISECONDS)) {
        backend.updateState();
      }
      System.err.println("sunlog: etcd exited with code " + member.exitValue());
    } catch (IOException | RuntimeException failure) {
      System.err.println("sunlog: cannot run etcd: " + failure);
    }
    System.exit(1);
  }

  /** Returns whether the program {@code etcd} is on the path. */
  public static boolean isInstalled() {
    return Stream.of(System.getenv().getOrDefault("PATH", "").split(File.pathSeparator, -1))
        .anyMatch(directory -> Files.isExecutable(Path.of(directory, "etcd")));
  }

  @Override
  public String getName() {
    return "etcd";
  }

  @Override
  public void validateSettings(Map<String, String> settings) {
    var _ = BaselineSettings.parseSettings(settings, DEFAULT_SETTINGS);
    if (!isInstalled()) {
      throw new IllegalArgumentException(
          "--target etcd needs the program etcd on PATH (apt install etcd-server)");
    }
  }

  /** A pause would stop only the adapter, and Raft assumes that a disk keeps its data. */
  @Override
  public Set<Fault.Action> getUnsupportedFaults() {
    return EnumSet.of(Fault.Action.PAUSE, Fault.Action.WIPE, Fault.Action.ROLLBACK);
  }

  @Override
  public boolean hasChangeFeed() {
    return false;
  }

  @Override
  public CpuMeter openCpuMeter(LocalCluster cluster) throws IOException {
    return new MemberCpuMeter(cluster.getDirectory());
  }
}
