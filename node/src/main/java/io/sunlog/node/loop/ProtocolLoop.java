package io.sunlog.node.loop;

import static io.sunlog.core.model.support.Invariants.checkInvariant;

import io.netty.channel.ManualIoEventLoop;
import io.sunlog.core.Replica;
import io.sunlog.core.execution.machine.BatchExecutor;
import io.sunlog.core.execution.machine.StateImage;
import io.sunlog.core.model.clock.ClockReading;
import io.sunlog.core.model.clock.ClockToken;
import io.sunlog.core.model.clock.ReplicaTime;
import io.sunlog.core.model.disk.DiskEvent;
import io.sunlog.core.model.disk.DiskRequest;
import io.sunlog.core.model.log.IdleLogTime;
import io.sunlog.core.model.log.LogPosition;
import io.sunlog.core.model.message.LinkEvent;
import io.sunlog.core.model.message.Message;
import io.sunlog.core.model.request.Outcome;
import io.sunlog.core.model.request.Request;
import io.sunlog.core.model.request.RequestSubmitter;
import io.sunlog.core.model.support.Limits;
import io.sunlog.core.state.ReplicaStatus;
import io.sunlog.core.state.context.Effects;
import io.sunlog.core.state.context.ProtocolEvent;
import io.sunlog.node.metrics.NodeCounters;
import io.sunlog.node.transport.Sockets;
import io.sunlog.node.transport.Transport;
import io.sunlog.node.transport.TransportListener;
import io.sunlog.node.transport.TransportOptions;
import io.sunlog.statemachine.Snapshot;
import java.io.IOException;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.event.Level;

/**
 * The one thread that owns the {@link Replica} and the sockets to its peers, so that a message goes
 * from socket to replica to socket without a hand-off.
 *
 * <p>An iteration reads the sockets, the disk's completions and a bounded number of batches. It
 * then flushes the replica once, and writes each socket once. Batches therefore grow with the load.
 * The replica gets a clock reading from after each input was dequeued.
 */
public final class ProtocolLoop {
  private static final long TICK_NANOS = Duration.ofMillis(10).toNanos();
  private static final long FINAL_WRITE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** A tick may be this early or late, so that most need no wake-up of their own. */
  private static final long TICK_SLACK_NANOS = Duration.ofMillis(1).toNanos();

  /** A longer iteration is treated as a pause of the process. */
  private static final long PAUSE_NANOS = Duration.ofMillis(50).toNanos();

  /** For this long, it is no warning that the peers of a new replica do not run yet. */
  private static final long FIRST_START_NANOS = Duration.ofSeconds(60).toNanos();

  /** A shorter wait between iterations costs more than it saves. */
  private static final long MIN_WAIT_NANOS = 200_000;

  /**
   * At this load between two ticks, the thread passes on execution and its borrowed loops at once.
   * A step in the rate would otherwise queue for a whole interval of the load's measurement.
   */
  private static final int SATURATED_PERCENT = 95;

  private static final int MAX_SUBMISSIONS_PER_ITERATION = 1024;

  private final long startNanos = ProtocolClock.readNanos();
  private final BackgroundLogger logger;
  private final NodeCounters counters = new NodeCounters();
  private final WriteTrace trace;
  private final DiskWorkers diskWorkers;
  private final FeedAccess feedAccess;
  private final SubmissionQueue submissions = new SubmissionQueue();
  private final QueueingHost.Ports channelPorts;
  private final SharedChannel sharedChannel;
  private final Queue<DiskEvent> diskEvents = new ConcurrentLinkedQueue<>();
  private final AtomicReference<@Nullable Throwable> failure = new AtomicReference<>();
  private final AtomicBoolean callbackFailureLogged = new AtomicBoolean();
  private final ExecutionThread executionThread;
  private final ManualIoEventLoop eventLoop;
  private final EventLoopMigrator borrower;
  private final ThreadLoadMeter loadMeter = new ThreadLoadMeter();
  private final ThreadLoadMeter tickLoadMeter =
      new ThreadLoadMeter(TICK_NANOS - 2 * TICK_SLACK_NANOS);
  private final Transport transport;
  private final Replica replica;
  private final long bootId;
  private volatile ReplicaStatus status;
  private volatile ReplicaTime replicaTime;
  private volatile long loadIntervalNanos;
  private volatile boolean stopping;
  private volatile boolean drainRequested;
  private volatile boolean flushRequested;

  private long lastFlushNanos = ProtocolClock.readNanos();
  private long nextTickNanos = lastFlushNanos;
  private long nextFlushNanos = lastFlushNanos;
  private long iterationIntervalNanos;
  private boolean statusDue;

  /**
   * Creates the replica. The thread that calls {@link #listen} becomes the protocol thread, and
   * must then call {@link #run} and {@link #close}.
   */
  public ProtocolLoop(
      TransportOptions options,
      BiFunction<Effects, BatchExecutor, Replica> replicaFactory,
      DiskWorkers diskWorkers,
      FeedAccess feedAccess,
      BackgroundLogger logger) {
    Limits limits = options.replica().limits();
    this.logger = logger;
    this.diskWorkers = diskWorkers;
    this.feedAccess = feedAccess;
    trace = new WriteTrace(Boolean.getBoolean(WriteTrace.PROPERTY), options.replica().self());

    this.eventLoop =
        new ManualIoEventLoop(null, Sockets.createIoHandlerFactory()) {
          // Netty asks this after it has announced its sleep, so no wake-up is lost.
          @Override
          protected boolean canBlock() {
            return !stopping
                && !flushRequested
                && diskEvents.isEmpty()
                && !hasRequestWork()
                && !borrower.hasQueuedTasks();
          }
        };
    this.borrower = new EventLoopMigrator(eventLoop::wakeup);
    this.executionThread =
        new ExecutionThread(
            limits.busyExecutionPercent(), this::requestFlush, borrower::getTurnNanos);
    Ports ports = new Ports();
    this.transport = new Transport(options, eventLoop, ports, lastFlushNanos);
    try {
      this.replica = replicaFactory.apply(ports, executionThread);
    } catch (RuntimeException e) {
      eventLoop.setOwningThread(Thread.currentThread());
      closeSockets();
      throw e;
    }
    channelPorts =
        new QueueingHost.Ports(
            replica::openChannel,
            submissions,
            eventLoop::wakeup,
            counters,
            trace,
            this::logCallbackFailure);
    sharedChannel = new SharedChannel(channelPorts);
    this.bootId = options.replica().bootId();
    this.status = replica.getStatus();
    this.replicaTime = replica.getTime();
    replica.getStaleReads().enableBarriers();
  }

  public void listen() throws IOException {
    feedAccess.exchangeFeedState(replica);
    eventLoop.setOwningThread(Thread.currentThread());
    transport.listen();
  }

  /** Runs until {@link #requestStop} or a failure. */
  public void run() {
    try {
      while (!stopping) {
        runIteration();
      }
      saveCommitIndex();
    } catch (RuntimeException | Error e) {
      reportFailure(e);
    }
  }

  /** Closes the sockets and answers every pending request. */
  public void close() {
    stopping = true;
    borrower.returnLoops();
    submissions.close();
    replica.abortRequests(SubmissionQueue.STOPPED);
    sharedChannel.close();
    feedAccess.close();
    closeSockets();
    executionThread.close();
    // That thread may have claimed results just before the abort.
    sharedChannel.deliverResults();
  }

  /** Queues {@code request}. Any thread may call it. */
  public void submitRequest(Request request, Consumer<Outcome> callback) {
    sharedChannel.submitRequest(request, callback);
  }

  public RequestSubmitter createSubmitter(Executor clientLoop) {
    return new EventLoopChannel(channelPorts, clientLoop);
  }

  /** Returns {@link Replica#computeLoadIntervalNanos} at the last tick. Any thread may call it. */
  public long getLoadIntervalNanos() {
    return loadIntervalNanos;
  }

  public EventLoopMigrator getBorrower() {
    return borrower;
  }

  /** Queues {@code event}. Any thread may call it. */
  public void completeDiskRequest(DiskEvent event) {
    trace.recordDiskEvent(event);
    diskEvents.add(event);
    // No request waits for the feed, so the next tick is early enough.
    if (!(event instanceof DiskEvent.FeedAppended)) {
      eventLoop.wakeup();
    }
  }

  /**
   * Returns the status after the last tick or protocol event, or after a stop or failure that of a
   * stopped replica. Any thread may call it.
   */
  public ReplicaStatus getStatus() {
    return stopping ? status.createStoppedStatus() : status;
  }

  /** Returns whether the status is recent and meets {@code condition}. Any thread may call it. */
  public boolean testRecentStatus(Predicate<ReplicaStatus> condition) {
    ReplicaStatus latest = getStatus();
    return ProtocolClock.readNanos() - latest.createdNanos() <= ReplicaStatus.MAX_AGE_NANOS
        && condition.test(latest);
  }

  /** Returns a token with the present time. Any thread may call it. */
  public ClockToken issueClockToken() {
    return replicaTime.createToken(bootId, ProtocolClock.readRawNanos());
  }

  /** See {@link io.sunlog.core.read.StaleReads#measureStalenessMillis}. Any thread may call it. */
  public int measureStalenessMillis(int maxMillis) {
    // The earlier time is read first.
    ReplicaTime published = replicaTime;
    return replica
        .getStaleReads()
        .measureStalenessMillis(maxMillis, published.advanceTo(ProtocolClock.readClocks()));
  }

  /** Captures the state machine. Only a request's callback on the protocol thread may call it. */
  public StateImage captureStateMachine() {
    checkInvariant(eventLoop.inEventLoop(), "the state is captured outside the protocol thread");
    return replica.captureStateMachine();
  }

  /** Calls {@link Replica#captureSnapshot}. Only the protocol thread may call it. */
  public void captureSnapshot(BiConsumer<LogPosition, Snapshot> callback) {
    checkInvariant(eventLoop.inEventLoop(), "a snapshot is captured outside the protocol thread");
    replica.captureSnapshot(callback);
  }

  public NodeCounters getCounters() {
    return counters;
  }

  /** Starts the replica's drain at the next tick. Any thread may call it. */
  public void requestDrain() {
    drainRequested = true;
  }

  /** Makes {@link #run} return. Any thread may call it. */
  public void requestStop() {
    stopping = true;
    eventLoop.wakeup();
  }

  /** Stops the loop because of {@code cause}. Any thread may call it. */
  public void reportFailure(Throwable cause) {
    failure.compareAndSet(null, cause);
    requestStop();
  }

  /** Returns the first reported failure, or null. */
  public @Nullable Throwable getFailure() {
    return failure.get();
  }

  private void requestFlush() {
    flushRequested = true;
    eventLoop.wakeup();
  }

  private void saveCommitIndex() {
    long startNanos = ProtocolClock.readNanos();
    while (failure.get() == null
        && !replica.saveCommitIndex()
        && ProtocolClock.readNanos() - startNanos < FINAL_WRITE_TIMEOUT_NANOS) {
      DiskEvent event = diskEvents.poll();
      if (event == null) {
        LockSupport.parkNanos(this, TimeUnit.MILLISECONDS.toNanos(1));
      } else if (event instanceof DiskEvent.Written) {
        replica.completeDiskRequest(event, ProtocolClock.readClocks());
      }
    }
  }

  private void closeSockets() {
    transport.close();
    Future<?> termination = eventLoop.shutdownGracefully(0, 0, TimeUnit.SECONDS);
    while (!termination.isDone()) {
      eventLoop.runNow();
    }
  }

  private void runIteration() {
    if (iterationIntervalNanos > 0 && !replica.isEntryWaiting()) {
      long collectionNanos = lastFlushNanos + iterationIntervalNanos - ProtocolClock.readNanos();
      if (collectionNanos >= MIN_WAIT_NANOS) {
        LockSupport.parkNanos(this, collectionNanos);
      }
    }
    long waitNanos =
        Math.min(nextFlushNanos - ProtocolClock.readNanos(), borrower.getPollDelayNanos());
    if (waitNanos > 0) {
      eventLoop.run(waitNanos);
    } else {
      eventLoop.runNow();
    }
    borrower.pollSockets();
    drainDiskEvents();
    drainSubmissions();
    long nowNanos = ProtocolClock.readNanos();
    if (nowNanos - lastFlushNanos > PAUSE_NANOS) {
      readInputAfterPause();
      nowNanos = ProtocolClock.readNanos();
    }
    if (stopping) {
      return;
    }
    ClockReading now = ProtocolClock.readOtherClocks(nowNanos);
    if (nowNanos - nextTickNanos >= -TICK_SLACK_NANOS) {
      nextTickNanos = nowNanos + TICK_NANOS;
      transport.advanceTime(nowNanos);
      // A link event may have passed a later reading to the replica.
      now = ProtocolClock.readClocks();
      if (drainRequested) {
        replica.startDrain(now);
      }
      feedAccess.updateReplica(replica, now);
      replica.advanceTime(now);
      IdleLogTime idleLogTime = replica.takeIdleLogTime();
      if (idleLogTime != null) {
        diskWorkers.submitIdleLogTime(idleLogTime);
      }
      loadIntervalNanos = replica.computeLoadIntervalNanos();
      iterationIntervalNanos = replica.computeIterationIntervalNanos();
      statusDue = true;
      reportLoad();
    }
    flushRequested = false;
    nextFlushNanos =
        nowNanos + Math.min(replica.flush(now), nextTickNanos + TICK_SLACK_NANOS - nowNanos);
    replicaTime = replica.getTime();
    lastFlushNanos = nowNanos;
    LogPosition commitPosition = replica.takeCommitPosition();
    if (commitPosition != null) {
      diskWorkers.submitCommitPosition(commitPosition);
    }
    transport.writeQueuedMessages();
    // Callbacks run last, so that they delay no message and see the new status.
    boolean deliveryDue = sharedChannel.isDeliveryDue();
    if (statusDue || deliveryDue) {
      statusDue = false;
      status = replica.getStatus();
      trace.recordStatus(status);
    }
    if (deliveryDue) {
      sharedChannel.deliverResults();
    }
    borrower.runQueuedTasks();
  }

  private void reportLoad() {
    if (tickLoadMeter.updateLoad() && tickLoadMeter.getLoadPercent() >= SATURATED_PERCENT) {
      executionThread.recordSaturation();
      borrower.returnLoops();
    }
    if (loadMeter.updateLoad()) {
      boolean openingNear = replica.isOpeningNear();
      if (openingNear) {
        executionThread.recordSaturation();
      }
      // The clients of a sale must not wait for the protocol thread of a busy replica.
      boolean borrows =
          !executionThread.isInBackground() || (replica.isPeripheral() && !openingNear);
      borrower.recordLoad(borrows ? loadMeter.getLoadPercent() : 100);
    }
  }

  /** Shows the replica what arrived during a pause, before its timeouts see the elapsed time. */
  private void readInputAfterPause() {
    // An overloaded thread also seems paused, and must still send its heartbeats.
    long startNanos = ProtocolClock.readNanos();
    boolean active = true;
    while (active) {
      active = eventLoop.runNow() > 0 && ProtocolClock.readNanos() - startNanos < TICK_NANOS;
    }
    drainDiskEvents();
  }

  private void drainDiskEvents() {
    while (!stopping && !diskEvents.isEmpty()) {
      replica.completeDiskRequest(diskEvents.remove(), ProtocolClock.readClocks());
    }
  }

  private boolean hasRequestWork() {
    return !submissions.isEmpty() || sharedChannel.isFlushDue() || sharedChannel.isDeliveryDue();
  }

  private void drainSubmissions() {
    if (sharedChannel.isFlushDue()) {
      sharedChannel.flushBatches();
    }
    if (!stopping) {
      submissions.drainSubmissions(
          MAX_SUBMISSIONS_PER_ITERATION,
          batch -> replica.submitBatch(batch, ProtocolClock.readClocks()),
          (request, callback) ->
              replica.submitControlRequest(request, callback, ProtocolClock.readClocks()));
    }
  }

  private void logCallbackFailure(RuntimeException cause) {
    if (!callbackFailureLogged.getAndSet(true)) {
      logger.logFailure("a request's callback failed; further such failures are not logged", cause);
    }
  }

  /** Connects the replica with the transport, storage and the log. */
  private final class Ports implements Effects, TransportListener {
    @Override
    public void sendMessage(int recipients, Message message) {
      trace.recordSentMessage(recipients, message);
      transport.sendMessage(recipients, message);
    }

    @Override
    public void submitDiskRequest(DiskRequest request) {
      trace.recordDiskRequest(request);
      diskWorkers.submitRequest(request);
    }

    @Override
    public void reportEvent(ProtocolEvent event, String detail) {
      statusDue = true;
      counters.recordEvent(event);
      logger.logEvent(event, detail);
    }

    @Override
    public void receiveMessage(int sender, long senderBootId, Message message) {
      if (stopping) {
        return;
      }
      try {
        trace.recordReceivedMessage(sender, message);
        replica.receiveMessage(sender, senderBootId, message, ProtocolClock.readClocks());
      } catch (RuntimeException | Error e) {
        // Netty would only close the connection, and keep a broken replica running.
        reportFailure(e);
      }
    }

    @Override
    public void reportLinkEvent(int peer, LinkEvent event) {
      if (!stopping) {
        replica.handleLinkEvent(peer, event, ProtocolClock.readClocks());
      }
    }

    @Override
    public void reportWarning(String warning) {
      boolean awaitingPeers =
          status.term() == 0 && ProtocolClock.readNanos() - startNanos < FIRST_START_NANOS;
      logger.logLine(awaitingPeers ? Level.INFO : Level.WARN, warning);
    }
  }
}
