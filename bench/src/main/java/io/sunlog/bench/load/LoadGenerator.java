package io.sunlog.bench.load;

import io.sunlog.bench.statistics.Latency;
import io.sunlog.bench.statistics.LatencyHistogram;
import io.sunlog.bench.statistics.RegionStatistics;
import io.sunlog.bench.workload.Schedule;
import io.sunlog.bench.workload.Workload;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.locks.LockSupport;

/** Runs one workload once, with a thread for each shard of a {@link ClientPool}. */
public final class LoadGenerator implements AutoCloseable {
  /** The time for the threads to start before the first operation is due. */
  private static final Duration START_DELAY = Duration.ofMillis(50);

  private static final Duration POLL_INTERVAL = Duration.ofMillis(5);

  private final ClientPool clients;
  private final Workload workload;
  private final Schedule schedule;
  private final List<EventSet> eventSets;
  private final SplittableRandom random;
  private final List<RegionStatistics> statistics = new ArrayList<>();
  private final List<ShardGenerator> generators = new ArrayList<>();
  private final List<Thread> threads = new ArrayList<>();

  /** Prepares {@code workload} for events whose ids start with {@code eventPrefix}. */
  public LoadGenerator(ClientPool clients, Workload workload, String eventPrefix) {
    this.clients = clients;
    this.workload = workload;
    this.schedule = Schedule.create(workload);
    this.eventSets = EventSet.createAll(workload, eventPrefix);
    this.random = new SplittableRandom(workload.seed());
    workload.getRegions().forEach(this::addRegion);
  }

  /** Creates the workload's events and presells its share of their seats. */
  public void createEvents() throws IOException, InterruptedException {
    EventCreator creator = new EventCreator(clients.getShards());
    creator.createEvents(eventSets);
    if (workload.orders().presoldShare() > 0) {
      creator.presellSeats(eventSets, workload.orders().presoldShare(), random);
    }
  }

  /** Starts the load, and returns the {@link System#nanoTime} value at which the clock starts. */
  public long startLoad() {
    return startLoadAt(System.nanoTime() + START_DELAY.toNanos());
  }

  /** Starts the threads, which wait for {@code clockStartNanoTime}, and returns that value. */
  public long startLoadAt(long clockStartNanoTime) {
    for (ShardGenerator generator : generators) {
      threads.add(
          Thread.ofPlatform()
              .daemon()
              .name("generator-" + threads.size())
              .start(() -> generator.generateLoad(schedule, clockStartNanoTime)));
    }
    return clockStartNanoTime;
  }

  /** Waits until every operation has been sent and has completed, which the timeout bounds. */
  public void awaitCompletion() throws IOException, InterruptedException {
    for (Thread thread : threads) {
      thread.join();
    }
    for (ShardGenerator generator : generators) {
      while (generator.getFailure() == null && generator.getPendingCount() > 0) {
        Thread.sleep(POLL_INTERVAL);
      }
      RuntimeException failure = generator.getFailure();
      if (failure != null) {
        throw new IOException("the load generator failed: " + failure, failure);
      }
    }
  }

  public Schedule getSchedule() {
    return schedule;
  }

  /** Returns the statistics of each region, which grow while the load runs. */
  public List<RegionStatistics> getStatistics() {
    return statistics;
  }

  /** Returns the delay from the scheduled to the real sends. Call it after the load completed. */
  public Latency getLateness() {
    LatencyHistogram total = LatencyHistogram.createPrecise();
    generators.forEach(generator -> total.addAll(generator.getLateness()));
    return total.getSummary();
  }

  /** Returns the highest log index that a response named. */
  public long getHighestIndex() {
    return generators.stream().mapToLong(ShardGenerator::getHighestIndex).max().orElse(0);
  }

  /** Stops sending. */
  @Override
  public void close() {
    generators.forEach(ShardGenerator::cancelLoad);
    threads.forEach(LockSupport::unpark);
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
    for (ClientShard shard : shards) {
      generators.add(new ShardGenerator(shard, region, regionRandom.split(), shards.size()));
    }
  }
}
