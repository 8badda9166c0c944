package io.sunlog.node.loop;

import io.sunlog.core.model.disk.DiskEvent;
import io.sunlog.core.model.disk.DiskRequest;
import io.sunlog.core.model.log.IdleLogTime;
import io.sunlog.core.model.log.LogPosition;
import io.sunlog.node.storage.Storage;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs storage: one thread for each {@link DiskRequest.Queue}, which executes whatever has queued
 * as one batch, and one each for the commit position, maintenance and compression. The protocol
 * bounds the outstanding requests. The threads are never interrupted, because an interrupt closes
 * the file in use.
 */
public final class DiskWorkers {
  private static final long MAINTENANCE_INTERVAL_NANOS = Duration.ofMillis(100).toNanos();
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(30);

  /** No write or read waits for the change feed, so it is written in few, large batches. */
  private static final long FEED_INTERVAL_NANOS = Duration.ofMillis(20).toNanos();

  /** All replicas compress a segment at the same time, so each takes only a part of a core. */
  private static final long COMPRESSION_PAUSE_NANOS = Duration.ofMillis(8).toNanos();

  /** After a pause, the compressor's tables are in no cache. This many blocks take about 3 ms. */
  private static final int BLOCKS_PER_PAUSE = 8;

  private static final long COMPRESSION_POLL_NANOS = Duration.ofMillis(500).toNanos();

  /** Bounds the rate at which the protocol thread wakes the writer of the commit position. */
  private static final long COMMIT_POSITION_INTERVAL_NANOS = Duration.ofMillis(10).toNanos();

  /** {@code idle} is set while the thread has to be woken for a new request. */
  private record Worker(Queue<DiskRequest> requests, AtomicBoolean idle, Thread thread) {}

  private interface DiskTask {
    void runOnce() throws IOException;
  }

  private final Storage storage;
  private final Consumer<DiskEvent> eventSink;
  private final Consumer<Throwable> failureSink;
  private final Map<DiskRequest.Queue, Worker> workers = new EnumMap<>(DiskRequest.Queue.class);
  private final List<Thread> threads = new ArrayList<>();
  private final AtomicReference<@Nullable LogPosition> commitPosition = new AtomicReference<>();
  private final AtomicReference<@Nullable IdleLogTime> idleLogTime = new AtomicReference<>();
  private final AtomicBoolean commitThreadIdle = new AtomicBoolean();
  private final Thread commitThread;
  private volatile boolean stopping;

  /** Only the compressing thread uses it. */
  private long compressedBlockCount;

  /** Both sinks are called on the workers' threads. */
  public DiskWorkers(
      Storage storage, Consumer<DiskEvent> eventSink, Consumer<Throwable> failureSink) {
    this.storage = storage;
    this.eventSink = eventSink;
    this.failureSink = failureSink;
    for (DiskRequest.Queue queue : DiskRequest.Queue.values()) {
      Queue<DiskRequest> requests = new ConcurrentLinkedQueue<>();
      String name = queue.name().toLowerCase(Locale.ROOT);
      AtomicBoolean idle = new AtomicBoolean();
      workers.put(
          queue,
          new Worker(requests, idle, addThread(name, () -> runBatch(queue, requests, idle))));
    }
    commitThread = addThread("commit", this::writeCommitPosition);
    addThread("maintenance", this::runMaintenance);
    addThread("zstd", this::compressFeed);
  }

  public void start() {
    threads.forEach(Thread::start);
  }

  public void submitRequest(DiskRequest request) {
    Worker worker = Objects.requireNonNull(workers.get(request.getQueue()));
    worker.requests().add(request);
    if (worker.idle().getAndSet(false)) {
      LockSupport.unpark(worker.thread());
    }
  }

  /** Replaces any earlier position that is not yet written. */
  public void submitCommitPosition(LogPosition position) {
    commitPosition.set(position);
    wakeCommitThread();
  }

  /** Replaces any earlier time that is not yet written. */
  public void submitIdleLogTime(IdleLogTime time) {
    idleLogTime.set(time);
    wakeCommitThread();
  }

  private void wakeCommitThread() {
    if (commitThreadIdle.getAndSet(false)) {
      LockSupport.unpark(commitThread);
    }
  }

  public boolean ownsThread(Thread thread) {
    return threads.contains(thread);
  }

  /**
   * Waits for the running batches. Queued requests are abandoned, as in a crash.
   *
   * @throws IOException if a thread is still using storage after the timeout
   */
  public void stop() throws IOException, InterruptedException {
    stopping = true;
    threads.forEach(LockSupport::unpark);
    for (Thread thread : threads) {
      if (thread.isAlive() && !thread.join(STOP_TIMEOUT)) {
        throw new IOException(
            thread.getName() + " did not stop within " + STOP_TIMEOUT.toSeconds() + " s");
      }
    }
  }

  private Thread addThread(String name, DiskTask task) {
    Thread thread =
        Thread.ofPlatform()
            .name("sunlog-disk-" + name)
            .daemon()
            .unstarted(() -> runUntilStopped(name, task));
    threads.add(thread);
    return thread;
  }

  private void runUntilStopped(String name, DiskTask task) {
    try {
      while (!stopping) {
        task.runOnce();
      }
    } catch (IOException e) {
      failureSink.accept(e);
    } catch (RuntimeException | Error e) {
      failureSink.accept(new IOException("storage failed in its " + name + " thread: " + e, e));
    }
  }

  private void runBatch(DiskRequest.Queue queue, Queue<DiskRequest> requests, AtomicBoolean idle)
      throws IOException {
    List<DiskRequest> batch = new ArrayList<>();
    for (DiskRequest next = requests.poll(); next != null; next = requests.poll()) {
      batch.add(next);
    }
    if (!batch.isEmpty()) {
      storage.execute(queue, batch, eventSink);
      if (queue == DiskRequest.Queue.FEED && !stopping) {
        LockSupport.parkNanos(this, FEED_INTERVAL_NANOS);
      }
      return;
    }
    awaitWork(idle, () -> !requests.isEmpty());
  }

  private void writeCommitPosition() throws IOException {
    LogPosition position = commitPosition.getAndSet(null);
    if (position != null) {
      storage.recordCommitPosition(position);
      LockSupport.parkNanos(this, COMMIT_POSITION_INTERVAL_NANOS);
      return;
    }
    IdleLogTime time = idleLogTime.getAndSet(null);
    if (time == null) {
      awaitWork(commitThreadIdle, () -> commitPosition.get() != null || idleLogTime.get() != null);
    } else {
      storage.recordIdleLogTime(time);
    }
  }

  private void awaitWork(AtomicBoolean idle, BooleanSupplier hasWork) {
    idle.set(true);
    if (!hasWork.getAsBoolean() && !stopping) {
      LockSupport.park(this);
    }
    idle.set(false);
  }

  private void compressFeed() throws IOException {
    boolean found = storage.compressFeedSegment(this::countCompressedBlock);
    parkUnlessStopping(found ? COMPRESSION_PAUSE_NANOS : COMPRESSION_POLL_NANOS);
  }

  private void countCompressedBlock() {
    if (++compressedBlockCount % BLOCKS_PER_PAUSE == 0) {
      parkUnlessStopping(COMPRESSION_PAUSE_NANOS);
    }
  }

  private void parkUnlessStopping(long nanos) {
    if (!stopping) {
      LockSupport.parkNanos(this, nanos);
    }
  }

  private void runMaintenance() throws IOException {
    while (!stopping) {
      storage.runMaintenance();
      LockSupport.parkNanos(this, MAINTENANCE_INTERVAL_NANOS);
    }
    storage.recordLogEnd();
  }
}
