package io.sunlog.bench.load;

import com.google.protobuf.ByteString;
import io.netty.util.concurrent.EventExecutor;
import io.sunlog.api.v1.Request;
import io.sunlog.api.v1.Response;
import io.sunlog.bench.statistics.Completion;
import io.sunlog.bench.statistics.LatencyHistogram;
import io.sunlog.bench.statistics.OperationClass;
import io.sunlog.bench.statistics.PhaseStatistics;
import io.sunlog.bench.statistics.RegionStatistics;
import io.sunlog.bench.workload.OperationType;
import io.sunlog.bench.workload.Schedule;
import io.sunlog.bench.workload.ScheduledPhase;
import io.sunlog.checker.Operation;
import io.sunlog.client.EncodedResponseCallback;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAccumulator;
import org.jspecify.annotations.Nullable;

/**
 * Sends a part of one region's operations at their scheduled times, whether or not earlier ones
 * have completed. It is a timer task on the executor of the shard that it sends to, so that a
 * request stays in one processor's cache.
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

  /** A generator that is behind its schedule still lets its event loop read responses. */
  private static final int MAX_OPERATIONS_PER_RUN = 1024;

  private final List<ClientShard> shards;
  private final ShardRotation rotation;
  private final Region region;
  private final SplittableRandom arrivalRandom;
  private final SplittableRandom requestRandom;
  private final LatencyHistogram lateness = LatencyHistogram.createPrecise();
  private final Request.Builder requestBuilder = Request.newBuilder();

  /** The unanswered operations, and 1 more until the last has been sent. */
  private final AtomicLong pendingCount = new AtomicLong(1);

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

  void startLoad(Schedule schedule, long startNanoTime) {
    clockStartNanoTime = startNanoTime;
    startPhase(schedule.phases(), 0);
  }

  void cancelLoad() {
    cancelled = true;
  }

  /** Returns whether every operation has been sent and has completed. */
  boolean isCompleted() {
    return pendingCount.get() == 0;
  }

  long getHighestIndex() {
    return highestIndex.get();
  }

  @Nullable RuntimeException getFailure() {
    return failure;
  }

  /** Returns how late the sends were. Valid once the load {@link #isCompleted is completed}. */
  LatencyHistogram getLateness() {
    return lateness;
  }

  private void startPhase(List<ScheduledPhase> phases, int index) {
    if (index == phases.size() || cancelled) {
      pendingCount.decrementAndGet();
    } else {
      new PhaseTask(phases, index).scheduleNextRun();
    }
  }

  private void sendOperation(PhaseTask task, OperationType type, EventSet set) {
    ClientShard shard = task.shard;
    OperationSampler sampler = task.sampler;
    long scheduledNanos = task.scheduledNanos;
    int drawnIndex = requestRandom.nextInt(shard.sessions().size());
    // A read of seats uses nothing of its session, so it takes one that is in the processor's
    // cache.
    int sessionIndex = type.isRead() && type != OperationType.BUYER_ORDERS ? 0 : drawnIndex;
    String buyer = shard.buyers().get(sessionIndex);
    Request request =
        region
            .requests()
            .createRequest(
                requestBuilder, type, set, sampler, buyer, scheduledNanos, requestRandom);
    long sentNanos = getClockNanos();
    lateness.recordNanos(sentNanos - scheduledNanos);
    if (!type.isRead()) {
      region.statistics().writeGaps().recordSend(sentNanos);
    }
    pendingCount.incrementAndGet();
    OperationClass operationClass = classifyOperation(type, sampler.isHomeSale(set));
    shard
        .sessions()
        .get(sessionIndex)
        .submitRequest(
            request,
            new PendingOperation(
                shard, task, type, operationClass, set, scheduledNanos, sentNanos));
  }

  private static OperationClass classifyOperation(OperationType type, boolean homeSale) {
    if (type.isBasket()) {
      return homeSale && type == OperationType.BASKET
          ? OperationClass.SALE_BASKET
          : OperationClass.OTHER_BASKET;
    }
    OperationClass writeClass = homeSale ? OperationClass.SALE_WRITE : OperationClass.OTHER_WRITE;
    return type.isRead() ? OperationClass.READ : writeClass;
  }

  private long getClockNanos() {
    return System.nanoTime() - clockStartNanoTime;
  }

  /** Sends the operations of one phase that are due, and schedules itself for the next one. */
  private final class PhaseTask implements Runnable {
    private final List<ScheduledPhase> phases;
    private final ScheduledPhase phase;
    private final OperationSampler sampler;
    private final PhaseStatistics statistics;
    private final ArrivalProcess arrivals;
    private final long minSleepNanos;
    private final boolean rotating;
    private ClientShard shard = shards.get(rotation.generatorIndex());
    private boolean sending;
    private long scheduledNanos;
    private long lastRunNanos = Long.MIN_VALUE;

    PhaseTask(List<ScheduledPhase> phases, int index) {
      this.phases = phases;
      phase = phases.get(index);
      sampler = region.samplers().get(index % region.samplers().size());
      statistics = region.statistics().phases().get(index);
      arrivals =
          new ArrivalProcess(
              phase, region.statistics().region(), rotation::getFraction, arrivalRandom);
      minSleepNanos =
          Math.clamp(
              (long) ((phase.phase().rate() - MAX_UNBATCHED_RATE) * MIN_SLEEP_NANOS_PER_RATE),
              0,
              MAX_MIN_SLEEP_NANOS);
      rotating =
          rotation.hasIdleGenerators(
              phase.getRegionRate(region.statistics().region(), phase.endNanos()));
      scheduledNanos = arrivals.drawArrivalNanos();
    }

    @Override
    public void run() {
      try {
        sendDueOperations();
        scheduleNextRun();
      } catch (RuntimeException cause) {
        failure = cause;
      }
    }

    void scheduleNextRun() {
      if (scheduledNanos == ArrivalProcess.END || cancelled) {
        startPhase(phases, phase.index() + 1);
        return;
      }
      long delayNanos = Math.max(scheduledNanos, lastRunNanos + minSleepNanos) - getClockNanos();
      if (rotating) {
        // By their schedules, late generators would collect on the slowest shard.
        shard = shards.get(rotation.getShardIndex(Math.max(scheduledNanos, getClockNanos())));
      }
      var _ = shard.generatorExecutor().schedule(this, delayNanos, TimeUnit.NANOSECONDS);
    }

    /** Runs between responses, a long series of which would keep the event loop from its timers. */
    void sendOverdueOperations(long nowNanos) {
      if (!rotating
          && shard.generatorExecutor() instanceof EventExecutor loop
          && loop.inEventLoop()
          && !sending
          && nowNanos - MAX_MIN_SLEEP_NANOS > Math.max(scheduledNanos, lastRunNanos)) {
        sendDueOperations();
      }
    }

    private void sendDueOperations() {
      sending = true;
      lastRunNanos = getClockNanos();

      for (int count = 0;
          count < MAX_OPERATIONS_PER_RUN
              && scheduledNanos != ArrivalProcess.END
              && scheduledNanos <= lastRunNanos
              && !cancelled;
          count++) {
        OperationType type = sampler.drawType(phase.getReadFraction(scheduledNanos), arrivalRandom);
        EventSet set = sampler.drawEventSet(arrivalRandom);
        sendOperation(this, type, set);
        scheduledNanos = arrivals.drawArrivalNanos();
      }
      sending = false;
    }
  }

  private final class PendingOperation implements EncodedResponseCallback {
    private final ClientShard shard;
    private final PhaseTask task;
    private final OperationType type;
    private final OperationClass operationClass;
    private final EventSet set;
    private final long scheduledNanos;
    private final long sentNanos;

    PendingOperation(
        ClientShard shard,
        PhaseTask task,
        OperationType type,
        OperationClass operationClass,
        EventSet set,
        long scheduledNanos,
        long sentNanos) {
      this.shard = shard;
      this.task = task;
      this.type = type;
      this.operationClass = operationClass;
      this.set = set;
      this.scheduledNanos = scheduledNanos;
      this.sentNanos = sentNanos;
    }

    @Override
    public void onEncodedResponse(
        Request request, Response response, ByteString encodedRequest, ByteString encodedResponse) {
      try {
        long completedNanos = getClockNanos();
        recordResponse(request, response, completedNanos);
        if (!ClientShard.isUnsentWrite(request, response)) {
          shard.recordOperation(
              encodedRequest,
              encodedResponse,
              clockStartNanoTime + sentNanos - Operation.getStalenessNanos(response),
              clockStartNanoTime + completedNanos);
        }
        task.sendOverdueOperations(completedNanos);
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
        region.requests().recordResponse(type, set, request, response, sentNanos);
      }
      String readStrategy =
          !write && completion.isAcknowledged() ? response.getReadStrategy() : null;
      task.statistics.recordOperation(
          operationClass, scheduledNanos, completedNanos, completion, readStrategy);
    }
  }
}
