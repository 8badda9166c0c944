package io.sunlog.simulator.cluster;

import io.sunlog.core.execution.machine.StateLoader;
import io.sunlog.core.model.disk.DiskRequest;
import io.sunlog.core.model.log.AppliedEntry;
import io.sunlog.core.model.log.FeedCoverage;
import io.sunlog.core.model.log.IndexSet;
import io.sunlog.core.model.support.Limits;
import io.sunlog.core.state.ReplicaStatus;
import io.sunlog.core.tuning.TuningPolicy;
import io.sunlog.node.storage.FeedRetention;
import io.sunlog.node.storage.FeedSizeLimit;
import io.sunlog.node.storage.SpillFiles;
import io.sunlog.node.storage.Storage;
import io.sunlog.node.storage.StorageIdentity;
import io.sunlog.node.storage.StorageOptions;
import io.sunlog.simulator.disk.MemoryFileSystem;
import io.sunlog.simulator.invariant.DiskMonitor;
import io.sunlog.simulator.invariant.DiskMonitor.Alteration;
import io.sunlog.simulator.invariant.InvariantViolation;
import io.sunlog.simulator.invariant.MachineClock;
import io.sunlog.simulator.invariant.RareState;
import io.sunlog.statemachine.FeedKeySource;
import io.sunlog.statemachine.Pager;
import io.sunlog.statemachine.StateMachineFactory;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One replica's machine: its clock, its disk, and its process if one runs. */
public final class SimulatedReplica {
  static final String SNAPSHOT_DATA_PREFIX = "snapshot-data-";

  /** How much slower than true time a clock runs until its rate is set. */
  private static final double MAX_CLOCK_DRIFT = 0.001;

  private final Environment environment;
  private final SimulatedNetwork network;
  private final int index;
  private final MachineClock clock;
  private final ExecutionClock executionClock = new ExecutionClock();
  private final DiskMonitor diskMonitor;
  private final Set<DiskRequest.Queue> hungQueues = EnumSet.noneOf(DiskRequest.Queue.class);
  private MemoryFileSystem fileSystem;
  private MemoryFileSystem runtimeDirectory = new MemoryFileSystem(0);
  private @Nullable ReplicaProcess process;
  private FeedCoverage coverageAtStop = FeedCoverage.EMPTY;
  private @Nullable String stopReason;
  private @Nullable TuningPolicy configuredPolicy;
  private Instant storageTime = Instant.EPOCH;
  private long minDiskLatencyNanos;
  private long diskLatencySpreadNanos;
  private boolean crashLosesPower;
  private boolean syncFailureScheduled;

  private boolean failureExpected;

  SimulatedReplica(Environment environment, SimulatedNetwork network, int index) {
    this.environment = environment;
    this.network = network;
    this.index = index;
    clock =
        new MachineClock(
            environment.scheduler::getNowNanos, 1 - environment.random.nextDouble(MAX_CLOCK_DRIFT));
    environment.clocks.add(clock);
    diskMonitor = new DiskMonitor(environment.coverage);
    fileSystem = new MemoryFileSystem(environment.random.nextLong());
    setMeanDiskLatency(environment.options.diskLatencyNanos);
  }

  public int getIndex() {
    return index;
  }

  /**
   * Edits this replica's configuration file only. {@code policy} takes effect at its next start.
   */
  public void setConfiguredPolicy(TuningPolicy policy) {
    configuredPolicy = policy;
  }

  public TuningPolicy getConfiguredPolicy() {
    return Objects.requireNonNullElse(configuredPolicy, environment.options.policy);
  }

  /** Returns whether a process exists. It may be paused. */
  public boolean isRunning() {
    return process != null;
  }

  /** Returns whether the process runs, and its change feed has no gap. */
  public boolean hasCompleteFeed() {
    return isRunning()
        && getFeedCoverage().getMissing().countIndexes() == 0
        && getFeedCoverage().lastIndex() >= getStatus().snapshotIndex();
  }

  public boolean isPaused() {
    return process != null && process.isPaused();
  }

  /** Returns the status of the running process. */
  public ReplicaStatus getStatus() {
    return getRunningProcess().getStatus();
  }

  /** Returns the running process's resident state, including loads since the last entry. */
  public long getResidentBytes() {
    return getPager().getResidentBytes();
  }

  /** Returns the pager of the running process's present state. */
  public Pager getPager() {
    return Objects.requireNonNull(getRunningProcess().getPager());
  }

  /** Returns the log time that a backup of the running process would have. */
  public long captureLogTimeMillis() {
    return getRunningProcess().captureLogTimeMillis();
  }

  /** Evicts every event from the memory of the running process. */
  public void evictState() {
    getRunningProcess().evictState(/* spills= */ false);
  }

  /** Passes the start of each task of queries on the clients' thread to {@code interceptor}. */
  public void interceptQueries(Consumer<Runnable> interceptor) {
    getRunningProcess().interceptQueries(interceptor);
  }

  public long findFeedStartIndex() {
    return getRunningProcess().findFeedStartIndex();
  }

  public FeedCoverage getFeedCoverage() {
    return getRunningProcess().getFeedCoverage();
  }

  /**
   * Returns the indexes of {@code applied} that the feed has, or that it can compute from the
   * durable log. The process need not run.
   */
  IndexSet findRecoverableIndexes(List<AppliedEntry> applied) {
    FeedCoverage coverage = isRunning() ? getFeedCoverage() : coverageAtStop;
    long durableIndex = diskMonitor.findDurableIndex(applied);
    IndexSet stored =
        isRunning()
            ? coverage.stored()
            : coverage.stored().intersectWith(IndexSet.ofRange(1, durableIndex));
    return stored.withIndexes(IndexSet.ofRange(coverage.lastIndex() + 1, durableIndex));
  }

  /** Defers retention from {@code fromIndex} on, as a backup does. */
  public void pinFeed(long fromIndex) {
    getRunningProcess().pinFeed(fromIndex);
  }

  /** Starts a read of up to {@code maxCount} records and about {@code maxBytes} of the feed. */
  public FeedRead readFeed(long fromIndex, int maxCount, int maxBytes) {
    return getRunningProcess().readFeed(fromIndex, maxCount, maxBytes);
  }

  private ReplicaProcess getRunningProcess() {
    if (process == null) {
      throw new IllegalStateException(
          environment.membership.getId(index) + " is not running; stop reason: " + stopReason);
    }
    return process;
  }

  /** Returns the message of the exception that last stopped the process, or null. */
  public @Nullable String getStopReason() {
    return stopReason;
  }

  /**
   * Returns false for a new, wiped, rolled-back or corrupted disk until it has caught up. A start
   * reads only a part of the snapshot, so a corrupted data file counts until it is deleted.
   */
  public boolean isDiskIntact() {
    return diskMonitor.isIntact() && !fileSystem.hasCorruptedFile(SNAPSHOT_DATA_PREFIX);
  }

  /** Returns the data directory, for faults that this class does not name. */
  public MemoryFileSystem getFileSystem() {
    return fileSystem;
  }

  /** Lets the next exception stop the process, where it would otherwise be a violation. */
  public void expectFailure() {
    failureExpected = true;
  }

  /** Starts a process, unless one runs. An injected disk fault can stop it at once. */
  public void startProcess() {
    if (process != null) {
      return;
    }
    traceFault("start");
    ClusterBuilder options = environment.options;
    Limits limits =
        options
            .limits
            .withHeapBytes(options.heapSizes.applyAsLong(index))
            .withVolumeBytes(options.volumeSizes.applyAsLong(index));
    StateMachineFactory factory = options.stateMachines.apply(index);
    StateLoader loader =
        new StateLoader(
            options.commandNanos == null
                ? factory
                : executionClock.wrapFactory(factory, options.commandNanos, options.queryNanos),
            limits,
            SpillFiles.inDataDirectory(fileSystem));
    try {
      Storage storage =
          Storage.open(
              fileSystem,
              runtimeDirectory,
              new StorageIdentity(
                  Environment.CLUSTER_ID, environment.membership.getId(index), options.logId),
              new StorageOptions(
                  options.segmentBytes,
                  4 * options.segmentBytes,
                  options.feedRetentionBytes.applyAsLong(index),
                  Duration.ofDays(1),
                  () -> storageTime),
              loader);
      if (factory instanceof FeedKeySource keySource) {
        storage.setFeedKeySource(keySource);
      }
      if (options.volumesNearlyFull) {
        FeedRetention retention =
            new FeedRetention(options.feedRetentionBytes.applyAsLong(index), 1, Duration.ofDays(1));
        storage.setFeedSizeLimit(new FeedSizeLimit(retention, () -> 1L << 40, () -> 0));
      }
      process = new ReplicaProcess(environment, this, network, storage, loader, limits);
    } catch (IOException | RuntimeException failure) {
      handleFailure(failure);
    }
  }

  /**
   * Ends the process, and the kernel closes its sockets. Unsynced writes stay in the page cache.
   * Scheduled disk faults are cancelled.
   */
  public void killProcess() {
    if (process != null) {
      network.closeStreams(index, true);
    }
    endProcess();
  }

  private void endProcess() {
    traceFault("kill");
    clock.setState(MachineClock.State.RUNNING);
    if (process != null) {
      coverageAtStop = process.getFeedCoverage();
      process.stopProcess();
      process = null;
    }
    fileSystem.killProcess();
    syncFailureScheduled = false;
  }

  /** Starts the drain that precedes a planned stop. The process continues until it is killed. */
  public void startDrain() {
    if (process != null) {
      traceFault("drain");
      process.startDrain();
    }
  }

  public void restartProcess() {
    killProcess();
    startProcess();
  }

  /** Ends the process silently, and keeps a random subset of the unsynced blocks. */
  public void losePower() {
    endProcess();
    traceFault("power loss");
    fileSystem.losePower();
    clearRuntimeDirectory();
  }

  /** Pauses the process. Its inputs queue up, and its clock continues. */
  public void pauseProcess() {
    setPaused(true);
  }

  /** Suspends the machine until {@link #resumeProcess}. Only its boot clock counts the pause. */
  public void suspendMachine() {
    if (process != null) {
      traceFault("suspend");
      clock.setState(MachineClock.State.SUSPENDED);
      setPaused(true);
    }
  }

  /** Pauses the machine until {@link #resumeProcess}. None of its clocks counts the pause. */
  public void freezeMachine() {
    if (process != null) {
      traceFault("freeze");
      environment.logs.getGrants().countIfHolder(index, RareState.HOLDER_FROZEN);
      clock.setState(MachineClock.State.FROZEN);
      setPaused(true);
    }
  }

  /** Returns false from {@link #freezeMachine} until one lease duration after the resumption. */
  public boolean isClockReliable() {
    return clock.isReliable();
  }

  /** See {@link MachineClock#setRate}. */
  public void setClockRate(double rate) {
    traceFault("clock rate " + rate);
    clock.setRate(rate);
  }

  /** See {@link MachineClock#setSlewFactor}. */
  public void slewBootClock(double slewFactor) {
    traceFault("clock slew " + slewFactor);
    clock.setSlewFactor(slewFactor);
  }

  /** Makes the wall clock of storage jump, which otherwise stands still. */
  public void stepStorageClock(Duration step) {
    traceFault("storage clock step " + step);
    storageTime = storageTime.plus(step);
  }

  /** Makes the boot clock and the raw clock jump. */
  public void stepClocks(Duration bootStep, Duration rawStep) {
    traceFault("clock steps " + bootStep + " and " + rawStep);
    clock.stepClocks(bootStep.toNanos(), rawStep.toNanos());
  }

  public void resumeProcess() {
    clock.setState(MachineClock.State.RUNNING);
    setPaused(false);
  }

  /** Ends the process, and empties its data directory. */
  public void wipeDisk() {
    killProcess();
    traceFault("wipe");
    fileSystem.wipe();
    diskMonitor.observeAlteration(Alteration.WIPE);
  }

  /** Returns a copy of the data directory, for {@link #rollBackDisk} or {@link #restoreFiles}. */
  public MemoryFileSystem copyDisk() {
    return fileSystem.copy();
  }

  /** Ends the process, and returns its volume to {@code backup} while the machine keeps running. */
  public void rollBackVolume(MemoryFileSystem backup) {
    killProcess();
    traceFault("block-level rollback without a reboot");
    fileSystem = backup.copy();
    diskMonitor.observeAlteration(
        hasWatermark() ? Alteration.ROLLBACK_UNDER_MARK : Alteration.BLOCK_LEVEL_ROLLBACK);
  }

  private boolean hasWatermark() {
    try {
      return runtimeDirectory.listFiles().stream().anyMatch(name -> !name.endsWith(".tmp"));
    } catch (IOException e) {
      return false;
    }
  }

  public MemoryFileSystem getRuntimeDirectory() {
    return runtimeDirectory;
  }

  public void setRuntimeDirectory(MemoryFileSystem runtimeDirectory) {
    this.runtimeDirectory = runtimeDirectory;
  }

  private void clearRuntimeDirectory() {
    runtimeDirectory = new MemoryFileSystem(0);
    diskMonitor.observeMarkLoss();
  }

  /** Reboots the machine, and returns its volume to {@code backup}. The files keep their ids. */
  public void rollBackDisk(MemoryFileSystem backup) {
    killProcess();
    traceFault("block-level rollback");
    clearRuntimeDirectory();
    fileSystem = backup.copy();
    diskMonitor.observeAlteration(Alteration.BLOCK_LEVEL_ROLLBACK);
  }

  /** Ends the process, and replaces its files with copies of those in {@code backup}. */
  public void restoreFiles(MemoryFileSystem backup) {
    killProcess();
    traceFault("rollback by copy");
    fileSystem = backup.copyFiles();
    diskMonitor.observeAlteration(Alteration.ROLLBACK_BY_COPY);
  }

  /** Returns whether a process runs, and has no disk request pending. */
  public boolean isDiskIdle() {
    return process != null && process.isDiskIdle();
  }

  /**
   * Reverts the running process with its memory and its disk. {@code snapshot} is this replica in
   * another cluster, whose equal run has stopped earlier and must not continue.
   */
  public void revertMachine(SimulatedReplica snapshot, boolean revertsClocks) {
    traceFault("revert with memory");
    Objects.requireNonNull(process).revertMemory(Objects.requireNonNull(snapshot.process));
    fileSystem = snapshot.fileSystem;
    runtimeDirectory = snapshot.runtimeDirectory;
    diskMonitor.observeRevert(snapshot.diskMonitor);
    if (revertsClocks) {
      long stepNanos = snapshot.clock.getNanos() - clock.getNanos();
      clock.stepClocks(stepNanos, stepNanos);
    }
  }

  /** Inverts a random bit of a random file. A running process continues. */
  public void corruptDisk() {
    corruptDisk(MemoryFileSystem::flipRandomBit);
  }

  /** Lets {@code corruption} alter the data directory. A running process continues. */
  public void corruptDisk(Consumer<MemoryFileSystem> corruption) {
    traceFault("corruption");
    corruption.accept(fileSystem);

    diskMonitor.observeAlteration(Alteration.CORRUPTION);
  }

  /** Keeps all disk requests from executing, until {@link #repairDiskSpeed}. */
  public void hangDisk() {
    traceFault("disk hung");
    hungQueues.addAll(EnumSet.allOf(DiskRequest.Queue.class));
  }

  /** Keeps only the requests of {@code queue} from executing, until {@link #repairDiskSpeed}. */
  public void hangDiskQueue(DiskRequest.Queue queue) {
    traceFault("disk queue " + queue + " hung");
    hungQueues.add(queue);
  }

  /** Sets the mean time of a batch of disk requests, until {@link #repairDiskSpeed}. */
  public void slowDisk(Duration latency) {
    traceFault("disk latency " + latency);
    setMeanDiskLatency(latency.toNanos());
  }

  /** Sets the range of the time of a batch of disk requests, until {@link #repairDiskSpeed}. */
  public void slowDisk(Duration minLatency, Duration maxLatency) {
    traceFault("disk latency " + minLatency + " to " + maxLatency);
    minDiskLatencyNanos = minLatency.toNanos();
    diskLatencySpreadNanos = maxLatency.minus(minLatency).toNanos();
  }

  public void repairDiskSpeed() {
    traceFault("disk speed repaired");
    hungQueues.clear();
    setMeanDiskLatency(environment.options.diskLatencyNanos);
    if (process != null) {
      process.retryBlockedActions();
    }
  }

  /** Fails the fsync that follows {@code successCount} others, which stops the process. */
  public void failSync(int successCount) {
    traceFault("fsync fails after " + successCount);
    fileSystem.scheduleSyncFailure(successCount);
    syncFailureScheduled = true;
  }

  /** Ends the process in the middle of the disk operation that follows {@code operationCount}. */
  public void crashDuringDiskOperation(int operationCount, boolean losesPower) {
    traceFault("crash after " + operationCount + " disk operations");
    fileSystem.scheduleCrash(operationCount);
    crashLosesPower = losesPower;
  }

  /** Cancels what {@link #failSync} and {@link #crashDuringDiskOperation} have scheduled. */
  public void cancelDiskFaults() {
    fileSystem.scheduleCrash(Long.MAX_VALUE);
    fileSystem.scheduleSyncFailure(Long.MAX_VALUE);
    syncFailureScheduled = false;
  }

  @Nullable ReplicaProcess getProcess() {
    return process;
  }

  DiskMonitor getDiskMonitor() {
    return diskMonitor;
  }

  ExecutionClock getExecutionClock() {
    return executionClock;
  }

  MachineClock getClock() {
    return clock;
  }

  boolean isQueueHung(DiskRequest.Queue queue) {
    return hungQueues.contains(queue);
  }

  long drawDiskLatencyNanos() {
    return minDiskLatencyNanos + environment.random.nextLong(diskLatencySpreadNanos + 1);
  }

  /** Stops the process if an injected fault explains {@code failure}, and throws otherwise. */
  void handleFailure(Exception failure) {
    if (failure instanceof InvariantViolation violation) {
      throw violation;
    }
    Throwable cause = failure;
    while (cause.getCause() != null) {
      cause = cause.getCause();
    }
    stopReason = String.valueOf(failure.getMessage());
    traceFault("stopped by " + failure);
    if (cause instanceof MemoryFileSystem.CrashException) {
      environment.coverage.countState(RareState.CRASH_DURING_DISK_OPERATION);
      if (crashLosesPower) {
        losePower();
      }
    } else if (syncFailureScheduled && "Input/output error".equals(cause.getMessage())) {
      environment.coverage.countState(RareState.FSYNC_FAILED);
    } else if (failureExpected) {
      failureExpected = false;
    } else if (!(process != null
        && failure instanceof IOException
        && fileSystem.namesCorruptedFile(stopReason))) {
      throw new InvariantViolation(
          InvariantViolation.Kind.REPLICA_FAILURE,
          environment.membership.getId(index) + " threw " + failure,
          failure);
    }
    killProcess();
  }

  private void setMeanDiskLatency(long latencyNanos) {
    minDiskLatencyNanos = latencyNanos / 2;
    diskLatencySpreadNanos = latencyNanos;
  }

  private void setPaused(boolean paused) {
    if (process != null && process.isPaused() != paused) {
      traceFault(paused ? "pause" : "resume");
      process.setPaused(paused);
    }
  }

  private void traceFault(String description) {
    environment.traceLine(index, "FAULT " + description);
  }
}
