package io.sunlog.bench.load;

import io.sunlog.bench.statistics.Latency;
import io.sunlog.bench.statistics.LatencyHistogram;
import io.sunlog.bench.statistics.RegionStatistics;
import io.sunlog.bench.workload.OperationType;
import io.sunlog.bench.workload.Schedule;
import io.sunlog.bench.workload.Workload;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/** Runs one workload once on the shards of a {@link ClientPool} and on its child processes. */
public final class LoadGenerator implements AutoCloseable {
  /** The time for the generators to start before the first operation is due. */
  private static final Duration START_DELAY = Duration.ofMillis(50);

  private static final Duration POLL_INTERVAL = Duration.ofMillis(5);

  private final ClientPool clients;
  private final Workload workload;
  private final String eventPrefix;
  private final Schedule schedule;
  private final List<EventSet> eventSets;
  private final SplittableRandom random;
  private final List<RegionStatistics> statistics = new ArrayList<>();
  private final List<ShardGenerator> generators = new ArrayList<>();

  private final List<LoadProtocol.Results> childResults = new ArrayList<>();

  /** Prepares {@code workload} for events whose ids start with {@code eventPrefix}. */
  public LoadGenerator(ClientPool clients, Workload workload, String eventPrefix)
      throws IOException {
    this.clients = clients;
    this.workload = workload;
    this.eventPrefix = eventPrefix;
    this.schedule = Schedule.create(workload);
    this.eventSets = EventSet.createAll(workload, eventPrefix);
    this.random = new SplittableRandom(workload.seed());
    workload.getRegions().forEach(this::addRegion);
    for (LoadProcess child : clients.getChildProcesses()) {
      child.prepareLoad(workload, eventPrefix);
    }
  }

  /** Creates the workload's events and presells its share of their seats. */
  public void createEvents() throws IOException, InterruptedException {
    EventCreator creator = new EventCreator(clients.getShards());
    creator.createEvents(eventSets);
    if (workload.orders().presoldShare() > 0) {
      creator.presellSeats(eventSets, workload.orders().presoldShare(), random);
    }
    if (workload.hasWrites(OperationType.CODE_HOLD)) {
      creator.createChannels(eventSets);
    }
  }

  /** Starts the load, and returns the {@link System#nanoTime} value at which the clock starts. */
  public long startLoad() throws IOException {
    return startLoadAt(System.nanoTime() + START_DELAY.toNanos());
  }

  /** Starts the generators, which wait for {@code clockStartNanoTime}, and returns that value. */
  public long startLoadAt(long clockStartNanoTime) throws IOException {
    for (LoadProcess child : clients.getChildProcesses()) {
      child.startLoadAt(eventPrefix, clockStartNanoTime);
    }
    for (ShardGenerator generator : generators) {
      generator.startLoad(schedule, clockStartNanoTime);
    }
    return clockStartNanoTime;
  }

  /** Waits until every operation has been sent and has completed, which the timeout bounds. */
  public void awaitCompletion() throws IOException, InterruptedException {

    for (ShardGenerator generator : generators) {
      while (generator.getFailure() == null && !generator.isCompleted()) {
        Thread.sleep(POLL_INTERVAL);
      }
      RuntimeException failure = generator.getFailure();
      if (failure != null) {
        throw new IOException("the load generator failed: " + failure, failure);
      }
    }
    for (LoadProcess child : clients.getChildProcesses()) {
      addChildResults(child.awaitResults());
    }
  }

  public Schedule getSchedule() {
    return schedule;
  }

  /** Returns the statistics of each region. Only this process's grow while the load runs. */
  public List<RegionStatistics> getStatistics() {
    return statistics;
  }

  /**
   * Returns the delay from the scheduled to the real sends, in the process with the highest p99.
   * Call it after the load completed.
   */
  public Latency getLateness() {
    LatencyHistogram total = LatencyHistogram.createPrecise();
    generators.forEach(generator -> total.addAll(generator.getLateness()));
    Latency worst = total.getSummary();
    for (LoadProtocol.Results results : childResults) {
      worst = results.lateness().p99Ms() > worst.p99Ms() ? results.lateness() : worst;
    }
    return worst;
  }

  /** Returns the highest log index that a response named. */
  public long getHighestIndex() {
    return Math.max(
        generators.stream().mapToLong(ShardGenerator::getHighestIndex).max().orElse(0),
        childResults.stream().mapToLong(LoadProtocol.Results::highestIndex).max().orElse(0));
  }

  /** Stops sending. */
  @Override
  public void close() {
    generators.forEach(ShardGenerator::cancelLoad);
  }

  private void addChildResults(LoadProtocol.Results results) throws IOException {
    childResults.add(results);
    for (var encoded : results.statistics().entrySet()) {
      statistics.set(
          workload.getRegions().indexOf(encoded.getKey()),
          RegionStatistics.decodeStatistics(encoded.getKey(), schedule, encoded.getValue()));
    }
  }

  private void addRegion(String name) {
    ShardGenerator.Region region =
        new ShardGenerator.Region(
            RegionStatistics.create(name, schedule),
            new RequestFactory(workload.orders(), eventSets),
            workload.phases().stream()
                .map(phase -> new OperationSampler(phase, name, eventSets))
                .toList());
    statistics.add(region.statistics());
    SplittableRandom regionRandom = random.split();
    List<ClientShard> shards =
        clients.getShards().stream().filter(shard -> shard.region().equals(name)).toList();
    for (int index = 0; index < shards.size(); index++) {
      var rotation = new ShardRotation(index, shards.size(), schedule.getPeakRate(name));
      generators.add(new ShardGenerator(shards, rotation, region, regionRandom.split()));
    }
  }
}
