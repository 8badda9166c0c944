package io.sunlog.simulator.cluster;

import io.sunlog.core.Replica;
import io.sunlog.core.execution.machine.BatchExecutor;
import io.sunlog.core.execution.machine.StateLoader;
import io.sunlog.core.model.clock.ClockReading;
import io.sunlog.core.model.clock.ClockToken;
import io.sunlog.core.model.disk.DiskEvent;
import io.sunlog.core.model.disk.DiskRequest;
import io.sunlog.core.model.disk.RecoveredState;
import io.sunlog.core.model.log.AppliedEntry;
import io.sunlog.core.model.log.FeedCoverage;
import io.sunlog.core.model.log.LogPosition;
import io.sunlog.core.model.memory.HeapShares;
import io.sunlog.core.model.message.LinkEvent;
import io.sunlog.core.model.message.Message;
import io.sunlog.core.model.request.Outcome;
import io.sunlog.core.model.request.Request;
import io.sunlog.core.model.support.Limits;
import io.sunlog.core.model.support.Timeouts;
import io.sunlog.core.read.StaleReads;
import io.sunlog.core.state.ReplicaStatus;
import io.sunlog.core.state.context.Effects;
import io.sunlog.core.state.context.ProtocolEvent;
import io.sunlog.core.state.context.ReplicaOptions;
import io.sunlog.node.loop.DirectChannel;
import io.sunlog.node.storage.FeedReadResult;
import io.sunlog.node.storage.Storage;
import io.sunlog.simulator.invariant.DiskMonitor;
import io.sunlog.simulator.invariant.ProcessMonitor;
import io.sunlog.simulator.invariant.RareState;
import io.sunlog.statemachine.Pager;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One start of a replica: the event loop and the disk threads around the production code. */
final class ReplicaProcess implements Effects {
  private static final long MAX_COMPLETION_DELAY_NANOS = Timeouts.MILLISECOND / 5;

  /** The timer slack of Linux. It also bounds the flushes of a replica whose clock is frozen. */
  private static final long MIN_TIMER_DELAY_NANOS = Timeouts.MILLISECOND / 20;

  /** One of storage's threads. */
  private static final class DiskQueue {
    final List<DiskRequest> requests = new ArrayList<>();
    boolean busy;
  }

  private final Environment environment;
  private final SimulatedReplica host;
  private final SimulatedNetwork network;
  private final ForwardingEffects effects = new ForwardingEffects(this);
  private final ProcessMonitor monitor;

  private final int self;
  private final long bootId;
  private final long residentLimitBytes;
  private final ClockReading clockOrigin;
  private final Map<DiskRequest.Queue, DiskQueue> diskQueues =
      new EnumMap<>(DiskRequest.Queue.class);

  /** The actions that became due during a pause, or that wait for a hung disk. */
  private final List<Runnable> blockedActions = new ArrayList<>();

  /** Has a seed of its own, so that a run without evictions draws the same numbers. */
  private final SplittableRandom evictionRandom;

  private Storage storage;
  private Replica replica;
  private DirectChannel channel;
  private Consumer<Runnable> queryInterceptor = Runnable::run;
  private long pinnedFeedIndex = Long.MAX_VALUE;
  private boolean stopped;
  private boolean paused;
  private boolean flushScheduled;
  private long flushTimerDueNanos = Long.MAX_VALUE;

  ReplicaProcess(
      Environment environment,
      SimulatedReplica host,
      SimulatedNetwork network,
      Storage storage,
      StateLoader loader,
      Limits limits) {
    residentLimitBytes = HeapShares.computeResidentLimit(limits.heapBytes());
    this.environment = environment;
    this.host = host;
    this.network = network;
    this.storage = storage;
    self = host.getIndex();
    bootId = environment.random.nextLong() | 1;
    evictionRandom = new SplittableRandom(bootId);
    long originNanos = environment.random.nextLong();
    // By default the wall clocks of two starts differ by up to two years.
    clockOrigin =
        new ClockReading(
            originNanos,
            Long.reverse(originNanos),
            (1L << 41) + (environment.options.synchronizesWallClocks ? 0 : originNanos >> 28));
    RecoveredState recovered = storage.getRecoveredState();
    String damage = recovered.damage();
    if (damage != null
        && damage.contains(SimulatedReplica.SNAPSHOT_DATA_PREFIX)
        && host.getDiskMonitor().isIntact()
        && host.getFileSystem().namesCorruptedFile(damage)) {
      // An earlier start need not have read the corrupted part of a paged state.
      host.getDiskMonitor().observeAlteration(DiskMonitor.Alteration.CORRUPTION);
    }
    monitor = new ProcessMonitor(environment.logs, host.getDiskMonitor(), self, bootId, recovered);
    ClusterBuilder options = environment.options;
    replica =
        new Replica(
            new ReplicaOptions(
                environment.membership,
                self,
                bootId,
                host.getConfiguredPolicy(),
                limits,
                options.strictRestart,
                ""),
            recovered,
            loader,
            options.controllerFactory.apply(environment.membership),
            environment.random.split(),
            effects,
            createBatchExecutor(options),
            readClocks());
    channel = openChannel();
    scheduleAction(environment.random.nextLong(options.tickNanos), this::runTick);
    scheduleAction(environment.options.maintenanceIntervalNanos, this::runMaintenance);
  }

  private BatchExecutor createBatchExecutor(ClusterBuilder options) {
    if (options.commandNanos != null) {
      return new TimedBatchExecutor(
          host.getExecutionClock(), this::scheduleAction, this::requestFlush);
    }
    return options.maxBatchNanos == 0
        ? BatchExecutor.NONE
        : new SimulatedBatchExecutor(
            environment.random.split(),
            options.maxBatchNanos,
            this::scheduleAction,
            this::requestFlush);
  }

  ReplicaStatus getStatus() {
    return replica.getStatus();
  }

  long captureLogTimeMillis() {
    return replica.captureStateMachine().logTimeMillis();
  }

  @Nullable Pager getPager() {
    return replica.getPager();
  }

  /** No command is running between two actions, so any action may evict. */
  void evictState(boolean spills) {
    Pager pager = replica.getPager();
    if (pager != null) {
      pager.setResidentLimit(0);
      pager.evictUnits();
      if (spills) {
        spillState(pager);
      }
      pager.setResidentLimit(residentLimitBytes);
    }
  }

  /** Each load spills first, and at a limit of 0 it spills all unsaved parts. */
  private void spillState(Pager pager) {
    try {
      pager.loadUnit("no event");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  void startDrain() {
    runAction(() -> replica.startDrain(readClocks()));
  }

  /** Passes a token to {@code receiver} as soon as the process is not paused. */
  void issueClockToken(Consumer<ClockToken> receiver) {
    runAction(
        () -> receiver.accept(replica.getTime().createToken(bootId, readClocks().rawNanos())));
  }

  /** A paused process measures nothing, so its read is linearizable. */
  int measureStalenessMillis(int maxMillis) {
    return paused
        ? StaleReads.TOO_STALE
        : replica
            .getStaleReads()
            .measureStalenessMillis(maxMillis, replica.getTime().advanceTo(readClocks()));
  }

  boolean isPaused() {
    return paused;
  }

  void setPaused(boolean paused) {
    this.paused = paused;
    retryBlockedActions();
  }

  boolean isDiskIdle() {
    return diskQueues.values().stream().noneMatch(queue -> queue.busy);
  }

  /** Continues with the memory of {@code snapshot}, the same start in an equal run. */
  void revertMemory(ReplicaProcess snapshot) {
    if (snapshot.bootId != bootId || !isDiskIdle() || !snapshot.isDiskIdle()) {
      throw new IllegalArgumentException(
          "snapshot must have boot id " + bootId + ", and both disks must be idle");
    }
    snapshot.effects.setTarget(this);
    storage = snapshot.storage;
    replica = snapshot.replica;
    channel = openChannel();
    monitor.observeRevert(snapshot.monitor);
  }

  void stopProcess() {
    stopped = true;
  }

  void retryBlockedActions() {
    blockedActions.forEach(action -> scheduleAction(0, action));
    blockedActions.clear();
  }

  void receiveLinkEvent(int peer, LinkEvent event) {
    runAction(
        () -> {
          environment.traceLine(self, event + " of " + environment.membership.getId(peer));
          replica.handleLinkEvent(peer, event, readClocks());
          requestFlush();
        });
  }

  long getBootId() {
    return bootId;
  }

  void receiveMessage(Envelope envelope) {
    runAction(
        () -> {
          Message message = envelope.message();
          environment.addToDigest(envelope.senderBootId() + self);
          if (environment.isTracing()
              && !(message instanceof Message.Heartbeat
                  || message instanceof Message.HeartbeatReply)) {
            environment.traceLine(
                self,
                "from "
                    + environment.membership.getId(envelope.sender())
                    + " "
                    + formatValue(message));
          }
          monitor.observeReceivedMessage(envelope.sender(), envelope.senderBootId(), message);
          replica.receiveMessage(envelope.sender(), envelope.senderBootId(), message, readClocks());
          requestFlush();
        });
  }

  /**
   * Calls {@code callback} after the step that produces the outcome, or never if the process ends.
   */
  void submitRequest(Request request, BooleanSupplier abandoned, Consumer<Outcome> callback) {
    Consumer<Outcome> checkAnswer =
        request instanceof Request.Read read && !read.stale()
            ? environment.logs.getReads().createCheck(self, read.query())
            : _ -> {};
    Consumer<Outcome> deliverOutcome =
        outcome -> {
          if (environment.isTracing()) {
            environment.traceLine(self, formatValue(request) + " gave " + formatValue(outcome));
          }
          checkCommitOf(outcome);
          environment.logs.observeOutcome(outcome);
          checkAnswer.accept(outcome);
          callback.accept(outcome);
        };
    runAction(
        () -> {
          channel.submitRequest(request, abandoned, deliverOutcome);
          if (request instanceof Request.Control) {
            requestFlush();
          }
        });
  }

  /** A batch has the requests of one instant, or of a random part of the flush delay. */
  private DirectChannel openChannel() {
    long maxDelayNanos = environment.options.maxFlushDelayNanos;
    Executor taskScheduler =
        task ->
            scheduleAction(
                maxDelayNanos == 0 ? 0 : environment.random.nextLong(maxDelayNanos),
                () -> {
                  task.run();
                  requestFlush();
                });
    return new DirectChannel(
        replica,
        this::readClocks,
        taskScheduler,
        task -> queryInterceptor.accept(() -> taskScheduler.execute(task)),
        delivery -> environment.scheduler.scheduleAction(0, delivery));
  }

  void interceptQueries(Consumer<Runnable> interceptor) {
    queryInterceptor = interceptor;
  }

  private void checkCommitOf(Outcome outcome) {
    if (outcome instanceof Outcome.Written written
        && written.index() > environment.logs.getCommitIndex()) {
      environment.logs.observeUnpublishedCommit(replica.getStatus());
    }
  }

  void pinFeed(long fromIndex) {
    storage.pinFeed(fromIndex);
    pinnedFeedIndex = fromIndex;
  }

  long findFeedStartIndex() {
    return replica.findFeedStartIndex();
  }

  FeedCoverage getFeedCoverage() {
    return storage.getFeedCoverage();
  }

  /**
   * Reads as a node does: from storage, a gap from a peer, and from storage again if that fails.
   */
  FeedRead readFeed(long fromIndex, int maxCount, int maxBytes) {
    FeedRead read = new FeedRead();
    FeedReadResult page = readLocalFeed(fromIndex, maxCount, maxBytes);
    if (!(page instanceof FeedReadResult.Missing)) {
      read.completeRead(page);
      return read;
    }
    environment.coverage.countState(RareState.FEED_GAP_READ);
    Consumer<List<AppliedEntry>> callback =
        records ->
            read.completeRead(
                records.isEmpty()
                    ? readLocalFeed(fromIndex, maxCount, maxBytes)
                    : new FeedReadResult.Records(records, page.firstIndex(), page.lastIndex()));
    runAction(
        () -> replica.readFeedFromPeer(fromIndex, maxCount, maxBytes, callback, readClocks()));
    return read;
  }

  private FeedReadResult readLocalFeed(long fromIndex, int maxCount, int maxBytes) {
    try {
      return storage.readFeed(fromIndex, maxCount, maxBytes);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void sendMessage(int recipients, Message message) {
    monitor.observeSentMessage(recipients, message);
    if (message instanceof Message.ProxyResults reply) {
      reply.results().forEach(result -> checkCommitOf(result.outcome()));
    }
    network.sendMessage(self, bootId, recipients, message);
  }

  @Override
  public void submitDiskRequest(DiskRequest request) {
    monitor.observeDiskRequest(request);
    DiskQueue queue = diskQueues.computeIfAbsent(request.getQueue(), _ -> new DiskQueue());
    queue.requests.add(request);
    startBatch(queue);
  }

  @Override
  public void reportEvent(ProtocolEvent event, String detail) {
    environment.publishEvent(
        new ObservedEvent(self, event, detail, environment.scheduler.getNowNanos()));
    monitor.observeEvent(event, detail);
  }

  /** Omits the identity hashes of byte arrays, which differ between replays. */
  private static String formatValue(Object value) {
    return value.toString().replaceAll("\\[[BIJ]@\\p{XDigit}+", "bytes");
  }

  ClockReading readClocks() {
    return host.getClock().readClocks(clockOrigin);
  }

  private void scheduleAction(long delayNanos, Runnable action) {
    environment.scheduler.scheduleAction(delayNanos, () -> runAction(action));
  }

  private void runAction(Runnable action) {
    if (stopped) {
      return;
    }
    if (paused) {
      blockedActions.add(action);
      return;
    }
    try {
      action.run();
    } catch (RuntimeException failure) {
      host.handleFailure(failure);
    }
  }

  private void runTick() {
    if (environment.staleReadsEnabled) {
      replica.getStaleReads().enableBarriers();
    }
    if (evictionRandom.nextDouble() < environment.options.evictionProbability) {
      // A spill makes a snapshot due, so half of the starts keep their changes in memory.
      evictState(/* spills= */ bootId < 0);
    }
    storage.pinFeedForPeers(replica.exchangeFeedPins(pinnedFeedIndex));
    storage.setFeedDemands(replica.getFeedDemands());
    storage.setFeedRetentionIndex(replica.getRetentionIndex());
    replica.setFeedCoverage(storage.getFeedCoverage());
    replica.advanceTime(readClocks());
    requestFlush();
    scheduleAction(environment.options.tickNanos, this::runTick);
  }

  private void requestFlush() {
    long maxDelayNanos = environment.options.maxFlushDelayNanos;
    if (flushScheduled) {
      return;
    }
    if (maxDelayNanos > 0 && environment.random.nextBoolean()) {
      flushScheduled = true;
      scheduleAction(environment.random.nextLong(maxDelayNanos), this::flushReplica);
    } else {
      flushReplica();
    }
  }

  private void flushReplica() {
    monitor.observeFlushStart();
    long delayNanos = replica.flush(readClocks());
    recordCommitPosition();
    flushScheduled = delayNanos == 0;
    if (flushScheduled) {
      scheduleAction(0, this::flushReplica);
    } else if (delayNanos < environment.options.tickNanos) {
      // A later deadline is requested again by the next tick's flush.
      scheduleFlushTimer(
          environment.scheduler.getNowNanos() + Math.max(delayNanos, MIN_TIMER_DELAY_NANOS));
    }
  }

  private void recordCommitPosition() {
    LogPosition position =
        host.isQueueHung(DiskRequest.Queue.LOG) ? null : replica.takeCommitPosition();
    try {
      if (position != null) {
        monitor.observeStoredCommit(position);
        storage.recordCommitPosition(position);
      }
    } catch (IOException failure) {
      host.handleFailure(failure);
    }
  }

  /** A timer that fires early, because the replica's clock is slow, is requested again. */
  private void scheduleFlushTimer(long dueNanos) {
    if (dueNanos < flushTimerDueNanos) {
      flushTimerDueNanos = dueNanos;
      scheduleAction(
          dueNanos - environment.scheduler.getNowNanos(),
          () -> {
            if (flushTimerDueNanos == dueNanos) {
              flushTimerDueNanos = Long.MAX_VALUE;
              requestFlush();
            }
          });
    }
  }

  private void startBatch(DiskQueue queue) {
    if (!queue.busy && !queue.requests.isEmpty()) {
      queue.busy = true;
      List<DiskRequest> batch = List.copyOf(queue.requests);
      queue.requests.clear();
      scheduleAction(host.drawDiskLatencyNanos(), () -> executeBatch(queue, batch));
    }
  }

  private void executeBatch(DiskQueue queue, List<DiskRequest> batch) {
    if (host.isQueueHung(batch.getFirst().getQueue())) {
      blockedActions.add(() -> executeBatch(queue, batch));
      return;
    }
    List<DiskEvent> events = new ArrayList<>();
    try {
      storage.execute(batch.getFirst().getQueue(), batch, events::add);
    } catch (IOException failure) {
      host.handleFailure(failure);
      return;
    }
    events.forEach(monitor::observeDiskEvent);
    scheduleAction(
        environment.random.nextLong(MAX_COMPLETION_DELAY_NANOS),
        () -> {
          events.forEach(event -> replica.completeDiskRequest(event, readClocks()));
          queue.busy = false;
          startBatch(queue);
          requestFlush();
        });
  }

  private void runMaintenance() {
    scheduleAction(environment.options.maintenanceIntervalNanos, this::runMaintenance);
    try {
      if (!host.isQueueHung(DiskRequest.Queue.FEED)) {
        storage.runMaintenance();
        var _ = storage.compressFeedSegment(() -> {});
      }
    } catch (IOException failure) {
      host.handleFailure(failure);
    }
  }
}
