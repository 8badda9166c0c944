package io.sunlog.server.network;

import io.netty.channel.Channel;
import io.sunlog.server.security.CpuBudget;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Charges the CPU time of one connection's work to its {@link CpuBudget}, and stops reading the
 * socket for the delay that results. Only the connection's event loop may use it.
 */
public final class InputThrottle {
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
  private static final long NOT_MEASURED = -1;

  /** Lets a new connection present its token or check the health, whatever the others do. */
  private static final long ALLOWANCE_NANOS = Duration.ofMillis(5).toNanos();

  /** Shorter delays add up, unless the connection is silent for as long. */
  private static final long MIN_PAUSE_NANOS = Duration.ofMillis(10).toNanos();

  private static final long MAX_PAUSE_NANOS = Duration.ofSeconds(30).toNanos();

  /** A pause ends within this time after the start of a drain or the connection's end. */
  private static final long CHECK_INTERVAL_NANOS = Duration.ofMillis(250).toNanos();

  private final Channel channel;
  private final BooleanSupplier draining;
  private final Supplier<@Nullable CpuBudget> budgetSupplier;
  private final List<Runnable> deferredTasks = new ArrayList<>();
  private long usedNanos;
  private long resumeNanos = System.nanoTime();
  private long startCpuNanos = NOT_MEASURED;
  private boolean paused;

  /**
   * {@code budgetSupplier} returns null while the connection's work is not limited. Nothing pauses
   * while {@code draining} is true.
   */
  InputThrottle(
      Channel channel, Supplier<@Nullable CpuBudget> budgetSupplier, BooleanSupplier draining) {
    this.draining = draining;
    this.channel = channel;
    this.budgetSupplier = budgetSupplier;
  }

  /** Runs {@code work} and charges its time. Calls may be nested. */
  public void runWork(Runnable work) {
    if (startCpuNanos != NOT_MEASURED || budgetSupplier.get() == null) {
      work.run();
      return;
    }
    startCpuNanos = THREADS.getCurrentThreadCpuTime();
    try {
      work.run();
    } finally {
      chargeElapsedTime();
      startCpuNanos = NOT_MEASURED;
    }
  }

  /**
   * Returns an executor that charges the tasks of {@code eventLoop}, and defers them during a
   * pause. Any thread may use it, for a bounded number of pending tasks.
   */
  public Executor wrapExecutor(Executor eventLoop) {
    return task -> eventLoop.execute(() -> runOrDeferTask(task));
  }

  private void runOrDeferTask(Runnable task) {
    // One read can start many costly tasks.
    chargeElapsedTime();
    if (paused) {
      deferredTasks.add(task);
    } else {
      runWork(task);
    }
  }

  boolean isPaused() {
    return paused;
  }

  private void chargeElapsedTime() {
    // The work may have presented a token.
    CpuBudget budget = startCpuNanos == NOT_MEASURED ? null : budgetSupplier.get();
    if (budget == null) {
      return;
    }
    long cpuNanos = THREADS.getCurrentThreadCpuTime() - startCpuNanos;
    startCpuNanos += cpuNanos;
    usedNanos += cpuNanos;
    if (usedNanos <= ALLOWANCE_NANOS) {
      return;
    }
    long nowNanos = System.nanoTime();
    addDelay(budget.chargeTime(cpuNanos, nowNanos), nowNanos);
  }

  void addDelay(long addedNanos, long nowNanos) {
    long delayNanos = Math.max(0, resumeNanos - nowNanos) + addedNanos;
    resumeNanos = nowNanos + Math.min(delayNanos, MAX_PAUSE_NANOS);
    if (delayNanos >= MIN_PAUSE_NANOS && !paused && !draining.getAsBoolean()) {
      paused = true;
      boolean autoRead = channel.config().isAutoRead();
      // Only a change to false withdraws a read that a decoder has requested.
      channel.config().setAutoRead(true).setAutoRead(false);
      resumeIfDue(autoRead);
    }
  }

  private void resumeIfDue(boolean autoRead) {
    long delayNanos = resumeNanos - System.nanoTime();
    if (delayNanos > 0 && channel.isActive() && !draining.getAsBoolean()) {
      var _ =
          channel
              .eventLoop()
              .schedule(
                  () -> resumeIfDue(autoRead),
                  Math.min(delayNanos, CHECK_INTERVAL_NANOS),
                  TimeUnit.NANOSECONDS);
      return;
    }
    paused = false;
    // A handler may have turned it on during the pause, and that read was dropped.
    if (autoRead || channel.config().isAutoRead()) {
      channel.config().setAutoRead(true);
      channel.read();
    }
    deferredTasks.forEach(wrapExecutor(channel.eventLoop())::execute);
    deferredTasks.clear();
  }
}
