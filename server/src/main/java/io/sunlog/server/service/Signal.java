package io.sunlog.server.service;

import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/** Lets threads wait for a condition that other threads make true. */
public final class Signal {
  /** Makes the waiting threads test their conditions again. */
  public synchronized void wakeWaiters() {
    notifyAll();
  }

  /** Waits for up to {@code timeout}, and returns whether {@code condition} holds. */
  public synchronized boolean waitUntil(BooleanSupplier condition, Duration timeout) {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (!condition.getAsBoolean()) {
      long remainingNanos = deadlineNanos - System.nanoTime();
      if (remainingNanos <= 0) {
        return false;
      }
      try {
        TimeUnit.NANOSECONDS.timedWait(this, remainingNanos);
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        return false;
      }
    }
    return true;
  }
}
