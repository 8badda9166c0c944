package io.sunlog.bench.load;

import io.sunlog.api.v1.Request;
import io.sunlog.api.v1.Response;
import io.sunlog.bench.statistics.Completion;
import io.sunlog.bench.statistics.LatencyHistogram;
import io.sunlog.bench.statistics.OperationClass;
import io.sunlog.bench.statistics.PhaseStatistics;
import io.sunlog.bench.statistics.RegionStatistics;
import io.sunlog.bench.timing.TimeSlice;
import io.sunlog.bench.workload.OperationType;
import io.sunlog.bench.workload.Schedule;
import io.sunlog.bench.workload.ScheduledPhase;
import io.sunlog.client.ResponseCallback;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Sends a part of one region's operations at their scheduled times, whether or not earlier ones
 * have completed. It parks between sends instead of spinning, to leave the cores to a local
 * cluster.
 */
final class ShardGenerator {
  /**
   * The state that the shards of one region share.
   *
   * @param samplers the sampler of each entry of the workload's phase list
   */
  record Region(
      RegionStatistics statistics, RequestFactory requests, List<OperationSampler> samplers) {}

  /**
   * Above this rate of all regions, the shortest sleep grows with the rate, so that thread wake-ups
   * do not take the machine. The added delay counts as lateness and as latency.
   */
  private static final double MAX_UNBATCHED_RATE = 50_000;

  /** The growth of the shortest sleep for each further operation a second. */
  private static final double MIN_SLEEP_NANOS_PER_RATE = 2;

  private static final long MAX_MIN_SLEEP_NANOS = 500_000;

  private final List<ClientShard> shards;
  private final ShardRotation rotation;
  private final Region region;
  private final SplittableRandom arrivalRandom;
  private final SplittableRandom requestRandom;
  private final LatencyHistogram lateness = LatencyHistogram.createPrecise();
  private final Request.Builder requestBuilder = Request.newBuilder();
  private final AtomicLong pendingCount = new AtomicLong();
  private final LongAccumulator highestIndex = new LongAccumulator(Math::max, 0);
  private volatile boolean cancelled;
  private volatile @Nullable RuntimeException failure;
  private long clockStartNanoTime;

  ShardGenerator(
      List<ClientShard> shards, ShardRotation rotation, Region region, SplittableRandom random) {
    this.shards = shards;
    this.rotation = rotation;
    this.region = region;
    // How many values a request draws depends on earlier responses. Separate streams keep the
    // arrival times and operation types a function of the seed alone.
    this.arrivalRandom = random.split();
    this.requestRandom = random.split();
  }

  /** Runs the schedule on the calling thread. */
  void generateLoad(Schedule schedule, long startNanoTime) {
    clockStartNanoTime = startNanoTime;
    try {
      TimeSlice.shortenTimeSlice();
      for (ScheduledPhase phase : schedule.phases()) {
        generatePhase(phase);
      }
    } catch (RuntimeException cause) {
      failure = cause;
    }
  }

  void cancelLoad() {
    cancelled = true;
  }

  long getPendingCount() {
    return pendingCount.get();
  }

  long getHighestIndex() {
    return highestIndex.get();
  }

  @Nullable RuntimeException getFailure() {
    return failure;
  }

  /** Returns how late the sends were. Valid once {@link #generateLoad} has returned. */
  LatencyHistogram getLateness() {
    return lateness;
  }

  private void generatePhase(ScheduledPhase phase) {
    OperationSampler sampler = region.samplers().get(phase.index() % region.samplers().size());
    PhaseStatistics statistics = region.statistics().phases().get(phase.index());
    ArrivalProcess arrivals =
        new ArrivalProcess(
            phase, region.statistics().region(), rotation::getFraction, arrivalRandom);
    long minSleepNanos =
        Math.clamp(
            (long) ((phase.phase().rate() - MAX_UNBATCHED_RATE) * MIN_SLEEP_NANOS_PER_RATE),
            0,
            MAX_MIN_SLEEP_NANOS);
    for (long scheduledNanos = arrivals.drawArrivalNanos();
        scheduledNanos != ArrivalProcess.END;
        scheduledNanos = arrivals.drawArrivalNanos()) {
      OperationType type = sampler.drawType(phase.getReadFraction(scheduledNanos), arrivalRandom);
      EventSet set = sampler.drawEventSet(arrivalRandom);
      if (!awaitTime(scheduledNanos, minSleepNanos)) {
        return;
      }
      sendOperation(type, set, sampler, statistics, scheduledNanos);
    }
  }

  private void sendOperation(
      OperationType type,
      EventSet set,
      OperationSampler sampler,
      PhaseStatistics statistics,
      long scheduledNanos) {
    ClientShard shard = shards.get(rotation.getShardIndex(scheduledNanos));
    int drawnIndex = requestRandom.nextInt(shard.sessions().size());
    // A read uses nothing of its session, so it takes one that is in the processor's cache.
    int sessionIndex = type.isRead() ? 0 : drawnIndex;
    String buyer = shard.buyers().get(sessionIndex);
    Request request =
        region
            .requests()
            .createRequest(
                requestBuilder, type, set, sampler, buyer, scheduledNanos, requestRandom);
    OperationClass writeClass =
        sampler.isHomeSale(set) ? OperationClass.SALE_WRITE : OperationClass.OTHER_WRITE;
    long sentNanos = getClockNanos();
    lateness.recordNanos(sentNanos - scheduledNanos);
    if (!type.isRead()) {
      region.statistics().writeGaps().recordSend(sentNanos);
    }
    pendingCount.incrementAndGet();
    OperationClass operationClass = type.isRead() ? OperationClass.READ : writeClass;
    shard
        .sessions()
        .get(sessionIndex)
        .submitRequest(
            request,
            new PendingOperation(
                shard, statistics, operationClass, set, scheduledNanos, sentNanos));
  }

  /** Returns false if the load was cancelled. */
  private boolean awaitTime(long timeNanos, long minSleepNanos) {
    for (long remaining = timeNanos - getClockNanos();
        remaining > 0 && !cancelled;
        remaining = timeNanos - getClockNanos()) {
      LockSupport.parkNanos(Math.max(remaining, minSleepNanos));
    }
    return !cancelled;
  }

  private long getClockNanos() {
    return System.nanoTime() - clockStartNanoTime;
  }

  private final class PendingOperation implements ResponseCallback {
    private final ClientShard shard;
    private final PhaseStatistics statistics;
    private final OperationClass operationClass;
    private final EventSet set;
    private final long scheduledNanos;
    private final long sentNanos;

    PendingOperation(
        ClientShard shard,
        PhaseStatistics statistics,
        OperationClass operationClass,
        EventSet set,
        long scheduledNanos,
        long sentNanos) {
      this.shard = shard;
      this.statistics = statistics;
      this.operationClass = operationClass;
      this.set = set;
      this.scheduledNanos = scheduledNanos;
      this.sentNanos = sentNanos;
    }

    @Override
    public void onResponse(Request request, Response response) {
      try {
        recordResponse(request, response, getClockNanos());
      } catch (RuntimeException cause) {
        failure = cause;
        cancelled = true;
      } finally {
        pendingCount.decrementAndGet();
      }
    }

    private void recordResponse(Request request, Response response, long completedNanos) {
      Completion completion =
          switch (response.getOutcome()) {
            case OUTCOME_OK -> Completion.OK;
            case OUTCOME_REJECTED -> Completion.REJECTED;
            case OUTCOME_UNKNOWN -> Completion.UNKNOWN;
            default -> Completion.FAILED;
          };
      highestIndex.accumulate(response.getIndex());
      boolean write = operationClass != OperationClass.READ;
      if (write) {
        region
            .statistics()
            .writeGaps()
            .recordCompletion(completedNanos, completion.isAcknowledged());
        region.requests().recordResponse(set, request, response, sentNanos);
      }
      String readStrategy =
          !write && completion.isAcknowledged() ? response.getReadStrategy() : null;
      statistics.recordOperation(
          operationClass, scheduledNanos, completedNanos, completion, readStrategy);
      shard.recordOperation(
          request,
          response,
          write,
          clockStartNanoTime + sentNanos,
          clockStartNanoTime + completedNanos);
    }
  }
}
