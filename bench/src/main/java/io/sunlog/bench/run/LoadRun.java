package io.sunlog.bench.run;

import io.sunlog.api.v1.ReplicaStatus;
import io.sunlog.bench.cluster.LocalCluster;
import io.sunlog.bench.fault.FaultInjector;
import io.sunlog.bench.load.ClientPool;
import io.sunlog.bench.load.LoadGenerator;
import io.sunlog.bench.monitor.ClockOffset;
import io.sunlog.bench.monitor.ClusterState;
import io.sunlog.bench.monitor.FeedRecorder;
import io.sunlog.bench.monitor.StatusMonitor;
import io.sunlog.bench.monitor.Timeline;
import io.sunlog.bench.report.Measurements;
import io.sunlog.bench.statistics.PhaseStatistics;
import io.sunlog.bench.watch.WatcherReport;
import io.sunlog.bench.watch.Watchers;
import io.sunlog.bench.workload.Announcement;
import io.sunlog.bench.workload.Phase;
import io.sunlog.bench.workload.Schedule;
import io.sunlog.bench.workload.WarmUp;
import io.sunlog.bench.workload.Workload;
import io.sunlog.client.ClientOptions;
import io.sunlog.client.SunlogClient;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Loads one cluster once: set-up, warm-up, the load with its faults, and the wait for recovery. */
final class LoadRun {
  private static final Duration LEADER_TIMEOUT = Duration.ofSeconds(30);

  /** Between the warm-up and the load of a regional run; afterwards, for the others' clocks. */
  private static final Duration REGIONAL_MARGIN = Duration.ofSeconds(2);

  private static final Duration CATCH_UP_TIMEOUT = Duration.ofMinutes(2);

  /** What runs beside the load. */
  private record Observers(
      StatusMonitor monitor,
      Timeline timeline,
      @Nullable FeedRecorder feed,
      Baseline.@Nullable CpuMeter cpuMeter,
      @Nullable LeaderOperator operator,
      @Nullable Watchers watchers) {}

  private final BenchOptions options;
  private final Workload workload;
  private final TargetCluster target;
  private final @Nullable LeaderPlan leaderPlan;
  private final @Nullable RegionalStart regionalStart;
  private final Path historyDirectory;
  private final Consumer<String> progress;
  private final String eventPrefix;
  private final List<ClockOffset> clockOffsets = new ArrayList<>();

  /**
   * Prepares a run.
   *
   * @param workload scaled, and mapped to the cluster's regions
   * @param leaderPlan null unless the benchmark moves the leader
   * @param regionalStart null if this process generates the load of all regions
   */
  LoadRun(
      BenchOptions options,
      Workload workload,
      TargetCluster target,
      @Nullable LeaderPlan leaderPlan,
      @Nullable RegionalStart regionalStart,
      Path historyDirectory,
      Consumer<String> progress) {
    this.options = options;
    this.workload = workload;
    this.target = target;
    this.leaderPlan = leaderPlan;
    this.regionalStart = regionalStart;
    this.historyDirectory = historyDirectory;
    this.progress = progress;
    Instant prefixTime = regionalStart == null ? Instant.now() : regionalStart.startTime();
    eventPrefix = target.fresh() ? "" : Long.toString(prefixTime.toEpochMilli(), 36) + ".";
  }

  /** Returns the prefix that keeps this run's event ids distinct from those of earlier runs. */
  String getEventPrefix() {
    return eventPrefix;
  }

  /** Returns the offsets that a regional run measured before and after its load. */
  List<ClockOffset> getClockOffsets() {
    return clockOffsets;
  }

  Measurements measureCluster(int socketLimit) throws IOException, InterruptedException {
    double peakRate = workload.phases().stream().mapToDouble(Phase::rate).max().orElse(0);
    try (HeapLimit _ = new HeapLimit(peakRate);
        StatusMonitor monitor =
            StatusMonitor.start(
                target.monitorAddresses(), target.monitorTransport(), target.credentials())) {
      ReplicaStatus leader = monitor.awaitLeader(LEADER_TIMEOUT);
      if (regionalStart != null) {
        measureFirstClockOffset(monitor);
      }
      Timeline timeline = startTimeline(monitor, leader);
      try (LeaderOperator operator =
          leaderPlan == null || !isCoordinator()
              ? null
              : new LeaderOperator(leaderPlan, monitor, timeline)) {
        if (operator != null) {
          operator.moveInitialLeader();
        }
        try (FeedRecorder feed =
                options.hasChangeFeed() && isCoordinator()
                    ? startFeedRecorder(timeline, leader)
                    : null;
            ClientPool clients =
                new ClientPool(
                    options.transport(),
                    options.clockTokens(),
                    historyDirectory,
                    target.credentials(),
                    RegionalStart.measureEpochOffsetNanos());
            LoadGenerator load = prepareLoad(clients, socketLimit);
            Baseline.CpuMeter cpuMeter = openCpuMeter(target.local());
            Watchers watchers = createWatchers()) {
          if (watchers != null && feed != null) {
            progress.accept("attaching " + options.watcherCount() + " watchers");
            feed.setListener(watchers::recordEntry);
            watchers.attachWatchers(target.getHttpAddresses(), target.credentials(), socketLimit);
          }
          return runLoad(
              load,
              target.local(),
              new Observers(monitor, timeline, feed, cpuMeter, operator, watchers));
        }
      }
    }
  }

  private void measureFirstClockOffset(StatusMonitor monitor)
      throws IOException, InterruptedException {
    String referenceId =
        monitor.awaitAllStatuses(LEADER_TIMEOUT).stream()
            .map(ReplicaStatus::getId)
            .sorted()
            .findFirst()
            .orElseThrow();
    clockOffsets.add(
        monitor
            .measureClockOffset(referenceId)
            .orElseThrow(() -> new IOException("cannot read the clock of " + referenceId)));
  }

  private Timeline startTimeline(StatusMonitor monitor, ReplicaStatus leader) {
    Timeline timeline =
        new Timeline(
            new ClusterState(leader.getId(), leader.getReplicationQuorum(), leader.getReadQuorum()),
            leader.getCommitIndex());
    monitor.addListener(
        options.baseline() == null
            ? status -> timeline.recordCommitIndex(status.getCommitIndex(), System.nanoTime())
            : status -> timeline.recordLeaderStatus(status, System.nanoTime()));
    return timeline;
  }

  private FeedRecorder startFeedRecorder(Timeline timeline, ReplicaStatus leader)
      throws IOException {
    long firstIndex = target.fresh() ? 1 : leader.getCommitIndex() + 1;
    return FeedRecorder.start(createMonitorOptions(), timeline, historyDirectory, firstIndex);
  }

  private ClientOptions createMonitorOptions() {
    return new ClientOptions(target.monitorAddresses())
        .setTransport(target.monitorTransport())
        .setCredentials(target.credentials());
  }

  private @Nullable Watchers createWatchers() {
    return options.watcherCount() == 0
        ? null
        : new Watchers(
            eventPrefix + workload.eventGroups().getFirst().name() + "-0", options.watcherCount());
  }

  private List<String> finishWatchers(Watchers watchers) throws IOException, InterruptedException {
    try (SunlogClient client = SunlogClient.connect(createMonitorOptions())) {
      WatcherReport report = watchers.compareMaps(client.getInventory());
      report.writeFile(historyDirectory.resolveSibling(OutputDirectory.WATCHERS_FILE_NAME));
      progress.accept(report.formatText());
    }
    return watchers.getErrors();
  }

  /** Returns whether this process creates the events, records the feed and acts as the operator. */
  private boolean isCoordinator() {
    return regionalStart == null || regionalStart.region().equals(workload.getRegions().getFirst());
  }

  private Baseline.@Nullable CpuMeter openCpuMeter(@Nullable LocalCluster local)
      throws IOException {
    if (local == null) {
      return null;
    }
    Baseline baseline = options.baseline();
    return baseline == null ? local::getReplicaCpuTime : baseline.openCpuMeter(local);
  }

  private LoadGenerator prepareLoad(ClientPool clients, int socketLimit)
      throws IOException, InterruptedException {
    progress.accept("taking " + workload.clientCount() + " client ids and creating the events");
    clients.connectClients(workload, target.routes(), options.connectionCount(), socketLimit);
    LoadGenerator load = new LoadGenerator(clients, workload, eventPrefix);
    if (isCoordinator()) {
      load.createEvents();
    }
    if (options.warmUpSeconds() > 0) {
      progress.accept("warming up for " + options.warmUpSeconds() + " s");
      Workload warmUpWorkload = WarmUp.createWorkload(workload, options.warmUpSeconds());
      try (LoadGenerator warmUp =
          new LoadGenerator(clients, warmUpWorkload, eventPrefix + "warm-up.")) {
        if (isCoordinator()) {
          warmUp.createEvents();
        }
        if (regionalStart == null) {
          warmUp.startLoad();
        } else {
          warmUp.startLoadAt(
              regionalStart.requireTimeBeforeStart(
                  REGIONAL_MARGIN.plusNanos(warmUp.getSchedule().getEndNanos())));
        }
        warmUp.awaitCompletion();
      }
    } else if (regionalStart != null) {
      var _ = regionalStart.requireTimeBeforeStart(Duration.ZERO);
    }
    return load;
  }

  private Measurements runLoad(
      LoadGenerator load, @Nullable LocalCluster local, Observers observers)
      throws IOException, InterruptedException {
    StatusMonitor monitor = observers.monitor();
    Baseline.CpuMeter cpuMeter = observers.cpuMeter();
    progress.accept(
        "running the load for " + Schedule.toSeconds(load.getSchedule().getEndNanos()) + " s");
    if (local != null) {
      local.getLinks().resetRelayStatistics();
    }
    long initialBytes = local == null ? 0 : local.getLinks().countBytesBetweenRegions();
    Duration initialCpuTime = cpuMeter == null ? Duration.ZERO : cpuMeter.getCpuTime();
    long clockStartNanoTime =
        regionalStart == null
            ? load.startLoad()
            : load.startLoadAt(regionalStart.getStartNanoTime());
    if (observers.operator() != null) {
      observers.operator().setClockStart(clockStartNanoTime);
    }
    FaultInjector faults =
        local == null ? null : new FaultInjector(local, monitor, clockStartNanoTime, progress);
    var announcer =
        new SaleAnnouncer(
            Announcement.listAnnouncements(workload), monitor.getAdmin(), clockStartNanoTime);
    try {
      if (options.baseline() == null && isCoordinator()) {
        announcer.startAnnouncing();
      }
      if (faults != null) {
        faults.scheduleFaults(workload.faults(), workload.seed());
      }
      new LiveView(load.getSchedule(), load.getStatistics(), monitor, progress)
          .printUntilEnd(clockStartNanoTime, options.liveIntervalSeconds());
    } finally {
      announcer.stopAnnouncing();
      if (faults != null) {
        faults.endFaults();
      }
    }
    load.awaitCompletion();
    Duration cpuTime = cpuMeter == null ? null : cpuMeter.getCpuTime().minus(initialCpuTime);
    Long bytesBetweenRegions =
        local == null ? null : local.getLinks().countBytesBetweenRegions() - initialBytes;
    var relayLateness = local == null ? null : local.getLinks().getRelayStatistics().sinceReset();
    List<String> errors = new ArrayList<>(faults == null ? List.of() : faults.getErrors());
    errors.addAll(announcer.getErrors());
    if (regionalStart != null) {
      monitor.measureClockOffset(clockOffsets.getFirst().replicaId()).ifPresent(clockOffsets::add);
      if (isCoordinator()) {
        progress.accept("waiting until the other regions' operations have ended");
        long endNanos =
            load.getSchedule().getEndNanos()
                + PhaseStatistics.TIMEOUT_NANOS
                + REGIONAL_MARGIN.toNanos();
        TimeUnit.NANOSECONDS.sleep(clockStartNanoTime + endNanos - System.nanoTime());
      }
    }
    try {
      if (isCoordinator()) {
        awaitRecovery(monitor, observers.feed(), load.getHighestIndex());
      }
      if (observers.watchers() != null) {
        errors.addAll(finishWatchers(observers.watchers()));
      }
    } catch (IOException failure) {
      errors.add(String.valueOf(failure.getMessage()));
    }
    return new Measurements(
        clockStartNanoTime,
        load.getStatistics(),
        observers.timeline(),
        faults == null ? List.of() : faults.getRecords(),
        load.getLateness(),
        relayLateness,
        cpuTime,
        bytesBetweenRegions,
        errors,
        Duration.ZERO);
  }

  /** Waits until the feed and every replica have all that was committed when the load ended. */
  private static void awaitRecovery(
      StatusMonitor monitor, @Nullable FeedRecorder feed, long highestAnsweredIndex)
      throws IOException, InterruptedException {
    // A leader that has not yet learned of its successor can report an old commit index.
    long index =
        Math.max(highestAnsweredIndex, monitor.awaitLeader(LEADER_TIMEOUT).getCommitIndex());
    if (feed != null) {
      feed.awaitIndex(index, LEADER_TIMEOUT);
    }
    monitor.awaitAppliedIndex(index, CATCH_UP_TIMEOUT);
  }
}
