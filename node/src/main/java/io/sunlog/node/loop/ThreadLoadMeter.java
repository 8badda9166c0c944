package io.sunlog.node.loop;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;

/** Measures the share of a core that the one calling thread uses. */
public final class ThreadLoadMeter {
  private final long intervalNanos;
  private final ThreadMXBean threads = ManagementFactory.getThreadMXBean();
  private long startNanos = System.nanoTime();
  private long startCpuNanos;
  private int loadPercent;

  /** Creates a meter with intervals of 100 ms. */
  public ThreadLoadMeter() {
    this(Duration.ofMillis(100).toNanos());
  }

  ThreadLoadMeter(long intervalNanos) {
    this.intervalNanos = intervalNanos;
  }

  /** Returns whether an interval has ended, which updates {@link #getLoadPercent}. */
  public boolean updateLoad() {
    long elapsedNanos = System.nanoTime() - startNanos;
    if (elapsedNanos < intervalNanos) {
      return false;
    }
    long cpuNanos = threads.getCurrentThreadCpuTime();
    loadPercent = Math.clamp(100 * (cpuNanos - startCpuNanos) / elapsedNanos, 0, 100);
    startNanos += elapsedNanos;
    startCpuNanos = cpuNanos;
    return true;
  }

  public int getLoadPercent() {
    return loadPercent;
  }
}
