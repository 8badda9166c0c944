package io.sunlog.baselines.etcd;

import io.sunlog.bench.cluster.ClusterFile;
import io.sunlog.bench.run.Baseline;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/**
 * The CPU time of the etcd processes, without their adapters. It samples periodically, so a killed
 * member counts up to its last sample.
 */
final class MemberCpuMeter implements Baseline.CpuMeter {
  private static final int SAMPLE_INTERVAL_MILLIS = 200;

  private final List<Path> pidFiles;
  private final Map<Long, Duration> cpuTimesByPid = new HashMap<>();
  private final ScheduledExecutorService sampler =
      Executors.newSingleThreadScheduledExecutor(Thread.ofPlatform().daemon().factory());

  MemberCpuMeter(Path clusterDirectory) throws IOException {
    pidFiles =
        ClusterFile.read(clusterDirectory).replicas().stream()
            .map(replica -> Path.of(replica.dataDir(), EtcdProcess.PID_FILE_NAME))
            .toList();
    var _ =
        sampler.scheduleWithFixedDelay(
            this::sampleCpuTimes, 0, SAMPLE_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
  }

  @Override
  public synchronized Duration getCpuTime() {
    sampleCpuTimes();
    return cpuTimesByPid.values().stream().reduce(Duration.ZERO, Duration::plus);
  }

  @Override
  public void close() {
    sampler.shutdown();
  }

  private synchronized void sampleCpuTimes() {
    for (Path pidFile : pidFiles) {
      try {
        long pid = Long.parseLong(Files.readString(pidFile));
        ProcessHandle.of(pid)
            .flatMap(process -> process.info().totalCpuDuration())
            .ifPresent(time -> cpuTimesByPid.put(pid, time));
      } catch (IOException failure) {
        throw new UncheckedIOException(failure);
      }
    }
  }
}
