package io.sunlog.server.network;

import io.netty.channel.IoEventLoopGroup;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.SingleThreadIoEventLoop;
import io.sunlog.node.loop.EventLoopMigration;
import io.sunlog.node.loop.EventLoopMigrator;
import io.sunlog.node.loop.MigratableEventLoop;
import io.sunlog.node.loop.ThreadLoadMeter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * An event loop that polls its sockets at the {@link PollPacer}'s interval while requests arrive.
 * Tasks, which write the replies, run without a delay. A loop that polls needs no thread that waits
 * for its sockets, so it lends itself to the protocol thread if that has the capacity.
 */
final class ClientLoop extends SingleThreadIoEventLoop implements MigratableEventLoop {
  /**
   * A backlog is read in parts, so that the first requests are under way while the others are read.
   * See journal/edge-cost.md.
   */
  static final int MAX_EVENTS_PER_POLL = 256;

  /** A lent loop without a request for this long waits for its sockets again. */
  private static final long IDLE_TIMEOUT_NANOS = Duration.ofMillis(30).toNanos();

  /** A lent loop's poll may be early or late by the interval divided by this. */
  private static final int TOLERANCE_DIVISOR = 4;

  /** Netty itself runs tasks for a second, and at least 64 of them, before it polls again. */
  private static final long MAX_TASK_PHASE_NANOS = Duration.ofMillis(10).toNanos();

  private final PollPacer pacer;
  private final PollPacer.LoopCounter counter;
  private final EventLoopMigrator borrower;
  private final ThreadLoadMeter loadMeter = new ThreadLoadMeter();

  /** The borrower's thread, during its turns. */
  private volatile @Nullable Thread borrowingThread;

  private volatile boolean lent;
  private volatile long pollNanos = System.nanoTime();
  private volatile long intervalNanos;
  private final List<Runnable> afterPollTasks = new ArrayList<>();
  private final HandshakeQueue handshakeQueue =
      new HandshakeQueue(this::executeAfterPoll, System::nanoTime);
  private long requestNanos;
  private long turnStartNanos;
  private long tasksStartNanos = System.nanoTime();

  ClientLoop(
      IoEventLoopGroup parent,
      Executor executor,
      IoHandlerFactory handlers,
      PollPacer pacer,
      EventLoopMigrator borrower,
      ClientMemory memory) {
    super(
        parent,
        executor,
        loop ->
            new RedirectingIoHandler(
                handlers.newHandler(loop),
                () -> ((ClientLoop) loop).isTurnOver() || memory.isReleasePending()));
    this.pacer = pacer;
    this.borrower = borrower;
    counter = pacer.addCounter();
  }

  PollPacer.LoopCounter getCounter() {
    return counter;
  }

  HandshakeQueue getHandshakeQueue() {
    return handshakeQueue;
  }

  /** See {@link ClientNetwork#getCurrentInputExecutor}. */
  void runUnlessTurnIsOver(Runnable task) {
    if (isTurnOver()) {
      execute(task);
    } else {
      task.run();
    }
  }

  /** See {@link ClientNetwork#getCurrentAfterPollExecutor}. */
  void executeAfterPoll(Runnable task) {
    afterPollTasks.add(task);
  }

  @Override
  public boolean isTurnOver() {
    return borrowingThread != null
        && System.nanoTime() - turnStartNanos > EventLoopMigrator.MAX_TURN_NANOS;
  }

  @Override
  protected @Nullable Runnable pollTask() {
    boolean pollOverdue =
        borrowingThread == null
            && System.nanoTime() - tasksStartNanos > MAX_TASK_PHASE_NANOS
            && !isShuttingDown();
    return pollOverdue || isTurnOver() ? null : super.pollTask();
  }

  @Override
  public boolean inEventLoop(Thread thread) {
    return super.inEventLoop(thread) || thread.equals(borrowingThread);
  }

  @Override
  protected int runIo() {
    // A queued task also keeps the poll from blocking.
    afterPollTasks.forEach(this::execute);
    afterPollTasks.clear();
    int eventCount = pollSocketsIfDue();
    tasksStartNanos = System.nanoTime();
    return eventCount;
  }

  private int pollSocketsIfDue() {
    if (pollNanos + intervalNanos - System.nanoTime() > 0) {
      if (hasTasks() || isShuttingDown() || tryLendLoop() || !awaitNextPoll()) {
        return 0;
      }
    }
    long earlierCount = counter.getRequestCount();
    int eventCount = super.runIo();
    if (counter.getRequestCount() != earlierCount) {
      requestNanos = System.nanoTime();
      startInterval(requestNanos);
    }
    endIntervalIfBacklogged(eventCount);
    return eventCount;
  }

  @Override
  public long getEarliestPollNanos() {
    return pollNanos + intervalNanos - intervalNanos / TOLERANCE_DIVISOR;
  }

  @Override
  public long getLatestPollNanos() {
    return pollNanos + intervalNanos + intervalNanos / TOLERANCE_DIVISOR;
  }

  @Override
  public boolean pollSockets() {
    long nowNanos = System.nanoTime();
    long earlierCount = counter.getRequestCount();
    turnStartNanos = nowNanos;
    borrowingThread = Thread.currentThread();
    int eventCount;
    try {
      eventCount = getHandler().pollWithoutBlocking();
      runAllTasks(0);
    } finally {
      borrowingThread = null;
    }
    if (counter.getRequestCount() != earlierCount) {
      requestNanos = nowNanos;
    }
    startInterval(nowNanos);
    endIntervalIfBacklogged(eventCount);
    return intervalNanos > 0
        && afterPollTasks.isEmpty()
        && nowNanos - requestNanos < IDLE_TIMEOUT_NANOS
        && !isShuttingDown();
  }

  @Override
  public boolean isLent() {
    return lent;
  }

  @Override
  public boolean hasQueuedTasks() {
    return pendingTasks() > 0;
  }

  @Override
  public void runQueuedTasks() {
    turnStartNanos = System.nanoTime();
    borrowingThread = Thread.currentThread();
    try {
      // Netty checks this timeout after every 64 tasks.
      runAllTasks(0);
    } finally {
      borrowingThread = null;
    }
  }

  private RedirectingIoHandler getHandler() {
    return (RedirectingIoHandler) ioHandler();
  }

  private void startInterval(long nowNanos) {
    pollNanos = nowNanos;
    intervalNanos = pacer.getIntervalNanos(nowNanos);
  }

  private void endIntervalIfBacklogged(int eventCount) {
    if (eventCount >= MAX_EVENTS_PER_POLL) {
      intervalNanos = 0;
    }
  }

  /** Returns false at once if the borrower has no capacity, and otherwise true after the loan. */
  private boolean tryLendLoop() {
    loadMeter.updateLoad();
    if (pollNanos - requestNanos >= IDLE_TIMEOUT_NANOS
        || !borrower.hasCapacity(loadMeter.getLoadPercent())) {
      return false;
    }
    EventLoopMigration loan = new EventLoopMigration(this);
    // Each thread checks for tasks after the redirection to it, so no wake-up is lost.
    getHandler().redirectWakeUps(borrower::announceTask);
    boolean accepted = borrower.offerLoan(loan, loadMeter.getLoadPercent());
    if (accepted) {
      lent = true;
      loan.awaitEnd();
      lent = false;
    }
    getHandler().redirectWakeUps(null);
    return accepted;
  }

  /** Returns false if a task arrives first. */
  private boolean awaitNextPoll() {
    Thread thread = Thread.currentThread();
    getHandler().redirectWakeUps(() -> LockSupport.unpark(thread));
    if (!hasTasks()) {
      LockSupport.parkNanos(this, pollNanos + intervalNanos - System.nanoTime());
    }
    getHandler().redirectWakeUps(null);
    return pollNanos + intervalNanos - System.nanoTime() <= 0;
  }
}
