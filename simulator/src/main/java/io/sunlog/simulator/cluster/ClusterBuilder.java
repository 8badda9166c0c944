package io.sunlog.simulator.cluster;

import io.sunlog.controller.AdaptiveController;
import io.sunlog.core.model.log.LogId;
import io.sunlog.core.model.quorum.Membership;
import io.sunlog.core.model.support.Limits;
import io.sunlog.core.model.support.Timeouts;
import io.sunlog.core.tuning.Controller;
import io.sunlog.core.tuning.TuningPolicy;
import io.sunlog.inventory.InventoryFactory;
import io.sunlog.statemachine.StateMachineFactory;
import java.time.Duration;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.IntToLongFunction;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** The parameters of a {@link SimulatedCluster}. The defaults are those of production. */
public final class ClusterBuilder {
  long seed = 1;
  SimulatedTopology topology = SimulatedTopology.createPaired();
  boolean synchronizesWallClocks;
  TuningPolicy policy = TuningPolicy.AUTOMATIC_WITH_LEASES;
  Limits limits = Limits.DEFAULT;
  boolean strictRestart;
  IntToLongFunction heapSizes = _ -> Limits.UNKNOWN_HEAP;
  IntToLongFunction volumeSizes = _ -> 0;
  double evictionProbability;
  IntFunction<StateMachineFactory> stateMachines = _ -> new InventoryFactory();
  Function<Membership, Controller> controllerFactory = AdaptiveController::new;
  long tickNanos = 10 * Timeouts.MILLISECOND;
  long diskLatencyNanos = Timeouts.MILLISECOND;
  long maintenanceIntervalNanos = 200 * Timeouts.MILLISECOND;
  long maxFlushDelayNanos;
  long maxBatchNanos;
  @Nullable ToLongFunction<byte[]> commandNanos;
  long queryNanos;
  int segmentBytes = 4096;
  LogId logId = LogId.deriveFrom(Environment.CLUSTER_ID);
  IntToLongFunction feedRetentionBytes = _ -> Long.MAX_VALUE;
  boolean volumesNearlyFull;
  boolean encodesMessages = true;
  @Nullable Consumer<String> trace;

  public ClusterBuilder setSeed(long seed) {
    this.seed = seed;
    return this;
  }

  public ClusterBuilder setTopology(SimulatedTopology topology) {
    this.topology = topology;
    return this;
  }

  /** Sets the settings of every replica's configuration file. */
  public ClusterBuilder setPolicy(TuningPolicy policy) {
    this.policy = policy;
    return this;
  }

  /** Sets the interval of the storage's maintenance. The default is twice that of a server. */
  public ClusterBuilder setMaintenanceInterval(Duration interval) {
    maintenanceIntervalNanos = interval.toNanos();
    return this;
  }

  /** Gives all wall clocks the same origin, which restarts keep. */
  public ClusterBuilder synchronizeWallClocks() {
    synchronizesWallClocks = true;
    return this;
  }

  public ClusterBuilder setStrictRestart(boolean strictRestart) {
    this.strictRestart = strictRestart;
    return this;
  }

  public ClusterBuilder setLimits(Limits limits) {
    this.limits = limits;
    return this;
  }

  /**
   * {@code heapSizes} gives the bytes that a replica reports, and is called at each of its starts.
   */
  public ClusterBuilder setHeapSizes(IntToLongFunction heapSizes) {
    this.heapSizes = heapSizes;
    return this;
  }

  /** As {@link #setHeapSizes}, for the data volume. By default there is no disk budget. */
  public ClusterBuilder setVolumeSizes(IntToLongFunction volumeSizes) {
    this.volumeSizes = volumeSizes;
    return this;
  }

  /** Sets the probability that a replica evicts its whole paged state at a tick. */
  public ClusterBuilder setEvictionProbability(double evictionProbability) {
    this.evictionProbability = evictionProbability;
    return this;
  }

  /**
   * {@code stateMachines} gives a replica's inventory code, and is called at each of its starts.
   */
  public ClusterBuilder setStateMachines(IntFunction<StateMachineFactory> stateMachines) {
    this.stateMachines = stateMachines;
    return this;
  }

  /** {@code factory} is called at each start of each replica. */
  public ClusterBuilder setControllerFactory(Function<Membership, Controller> factory) {
    controllerFactory = factory;
    return this;
  }

  /** Sets the interval between calls of {@link Replica#advanceTime}. */
  public ClusterBuilder setTickInterval(Duration interval) {
    tickNanos = interval.toNanos();
    return this;
  }

  /** Sets the mean time of a batch of disk requests. */
  public ClusterBuilder setDiskLatency(Duration latency) {
    diskLatencyNanos = latency.toNanos();
    return this;
  }

  /** Lets inputs accumulate for up to {@code delay} before {@link Replica#flush}. */
  public ClusterBuilder setMaxFlushDelay(Duration delay) {
    maxFlushDelayNanos = delay.toNanos();
    return this;
  }

  /** Runs most batches of the state machine in the background, each for up to {@code duration}. */
  public ClusterBuilder setMaxBatchDuration(Duration duration) {
    maxBatchNanos = duration.toNanos();
    return this;
  }

  /**
   * Gives each command a duration, which the replicas measure. It replaces {@link
   * #setMaxBatchDuration}.
   */
  public ClusterBuilder setCommandNanos(ToLongFunction<byte[]> commandNanos) {
    this.commandNanos = commandNanos;
    return this;
  }

  /** Sets the duration of each query. It needs {@link #setCommandNanos}. */
  public ClusterBuilder setQueryNanos(long queryNanos) {
    this.queryNanos = queryNanos;
    return this;
  }

  public ClusterBuilder setFeedRetentionBytes(long feedRetentionBytes) {
    return setFeedRetentionBytes(_ -> feedRetentionBytes);
  }

  /** Sets each replica's size limit, by its index. */
  public ClusterBuilder setFeedRetentionBytes(IntToLongFunction feedRetentionBytes) {
    this.feedRetentionBytes = feedRetentionBytes;
    return this;
  }

  /** Leaves every volume with less free space than the feed's reserve. */
  public ClusterBuilder setVolumesNearlyFull(boolean volumesNearlyFull) {
    this.volumesNearlyFull = volumesNearlyFull;
    return this;
  }

  /** With a configured log id, only disks that have the permission form a cluster. */
  public ClusterBuilder setLogId(LogId logId) {
    this.logId = logId;
    return this;
  }

  /** Sets the size of log segments. Feed segments are four times as large. */
  public ClusterBuilder setSegmentBytes(int segmentBytes) {
    this.segmentBytes = segmentBytes;
    return this;
  }

  /** Sets whether each message passes through the codec. */
  public ClusterBuilder setEncodesMessages(boolean encodesMessages) {
    this.encodesMessages = encodesMessages;
    return this;
  }

  /** Passes {@code trace} a line for each fault, event, outcome and message but heartbeats. */
  public ClusterBuilder setTrace(@Nullable Consumer<String> trace) {
    this.trace = trace;
    return this;
  }

  /** Starts every replica on an empty disk. No simulated time passes. */
  public SimulatedCluster startCluster() {
    return new SimulatedCluster(this);
  }
}
