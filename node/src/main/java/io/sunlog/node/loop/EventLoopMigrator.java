package io.sunlog.node.loop;

import java.time.Duration;
import java.util.Arrays;

/**
 * Runs client event loops on a lightly loaded protocol thread, so that a request wakes no other
 * thread. See journal/design-rate-cpu.md. Lenders call {@link #hasCapacity}, {@link #offerLoan} and
 * {@link #announceTask}, and the protocol thread calls the other methods.
 */
public final class EventLoopMigrator {
  /** At this load of the protocol thread, it returns all loops. */
  private static final int MAX_LOAD_PERCENT = 80;

  /** The load of separate threads includes the wake-ups that a loan saves. */
  private static final int MAX_OFFERED_PERCENT = 110;

  /** A longer turn also returns all loops, as it delays the peers' messages. */
  public static final long MAX_TURN_NANOS = Duration.ofMillis(20).toNanos();

  /** After an overload, offers are refused for this many calls of {@link #recordLoad}. */
  private static final int BACKOFF_INTERVAL_COUNT = 20;

  private final Runnable wakeUp;

  /** Replaced under this object's lock. */
  @SuppressWarnings("VolatileArrayField") // The elements never change.
  private volatile EventLoopMigration[] loans = {};

  /** The load that further offers may have together. It is negative while they are refused. */
  private volatile int sparePercent = -1;

  private int remainingBackoffCount;
  private long turnNanos;

  /** {@code wakeUp} wakes the protocol thread. */
  public EventLoopMigrator(Runnable wakeUp) {
    this.wakeUp = wakeUp;
  }

  /** Returns whether an offer of a loop that uses {@code loadPercent} of a core may be accepted. */
  public boolean hasCapacity(int loadPercent) {
    return loadPercent <= sparePercent;
  }

  /** Returns whether {@code loan} has begun. The caller must then await its end. */
  public synchronized boolean offerLoan(EventLoopMigration loan, int loadPercent) {
    if (!hasCapacity(loadPercent)) {
      return false;
    }
    sparePercent -= loadPercent;
    EventLoopMigration[] extended = Arrays.copyOf(loans, loans.length + 1);
    extended[loans.length] = loan;
    loans = extended;
    wakeUp.run();
    return true;
  }

  /** Announces a new task of a borrowed loop. */
  public void announceTask() {
    wakeUp.run();
  }

  /** Takes the protocol thread's load in the last interval, the borrowed loops included. */
  public synchronized void recordLoad(int loadPercent) {
    if (loadPercent >= MAX_LOAD_PERCENT) {
      returnLoops();
    } else if (remainingBackoffCount > 0) {
      remainingBackoffCount--;
    } else {
      sparePercent = MAX_OFFERED_PERCENT - loadPercent;
    }
  }

  /** Ends all loans, and starts the backoff. */
  public synchronized void returnLoops() {
    remainingBackoffCount = BACKOFF_INTERVAL_COUNT;
    sparePercent = -1;
    for (EventLoopMigration loan : loans) {
      loan.endLoan();
    }
    loans = new EventLoopMigration[0];
  }

  /** Returns the total duration of all turns so far. */
  public long getTurnNanos() {
    return turnNanos;
  }

  /** Returns the time until {@link #pollSockets} must be called, or {@link Long#MAX_VALUE}. */
  public long getPollDelayNanos() {
    long delayNanos = Long.MAX_VALUE;
    for (EventLoopMigration loan : loans) {
      delayNanos = Math.min(delayNanos, loan.loop.getLatestPollNanos() - System.nanoTime());
    }
    return delayNanos;
  }

  /** Polls all loops once one is due, so that their requests share the next messages. */
  public void pollSockets() {
    boolean due = false;
    for (EventLoopMigration loan : loans) {
      due |= loan.hasEnded() || System.nanoTime() - loan.loop.getEarliestPollNanos() >= 0;
    }
    if (due) {
      for (EventLoopMigration loan : loans) {
        runTurn(loan, /* polling= */ true);
      }
    }
  }

  public boolean hasQueuedTasks() {
    for (EventLoopMigration loan : loans) {
      if (loan.loop.hasQueuedTasks()) {
        return true;
      }
    }
    return false;
  }

  public void runQueuedTasks() {
    for (EventLoopMigration loan : loans) {
      if (loan.loop.hasQueuedTasks()) {
        runTurn(loan, /* polling= */ false);
      }
    }
  }

  private void runTurn(EventLoopMigration loan, boolean polling) {
    if (!loan.tryStartTurn()) {
      endLoan(loan);
      return;
    }
    long startNanos = System.nanoTime();
    boolean continuing = true;
    if (polling) {
      continuing = loan.loop.pollSockets();
    } else {
      loan.loop.runQueuedTasks();
    }
    loan.endTurn();
    long elapsedNanos = System.nanoTime() - startNanos;
    turnNanos += elapsedNanos;
    if (elapsedNanos > MAX_TURN_NANOS) {
      returnLoops();
    } else if (!continuing) {
      endLoan(loan);
    }
  }

  private synchronized void endLoan(EventLoopMigration loan) {
    loan.endLoan();
    loans =
        Arrays.stream(loans).filter(other -> !other.hasEnded()).toArray(EventLoopMigration[]::new);
  }
}
