package io.sunlog.node.loop;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;

/**
 * The period in which the protocol thread runs an event loop while the loop's own thread, the
 * lender, sleeps. At most one of them uses the loop at a time, and sees all that the other did.
 */
public final class EventLoopMigration {
  /** The lender ends a loan without a turn for this long, so a hung replica still answers. */
  private static final long TURN_TIMEOUT_NANOS = Duration.ofMillis(100).toNanos();

  private static final long ENDED = -1;

  final MigratableEventLoop loop;

  private final Thread lender = Thread.currentThread();

  /** Counts the starts and ends of turns, so it is odd during one. Finally it is {@link #ENDED}. */
  private final AtomicLong state = new AtomicLong();

  /** The calling thread is the lender. */
  public EventLoopMigration(MigratableEventLoop loop) {
    this.loop = loop;
  }

  /** Blocks the lender until it may use the loop again. */
  public void awaitEnd() {
    for (long observed = state.get(); observed != ENDED; observed = state.get()) {
      long deadlineNanos = System.nanoTime() + TURN_TIMEOUT_NANOS;
      while (!hasEnded() && deadlineNanos - System.nanoTime() > 0) {
        LockSupport.parkNanos(this, deadlineNanos - System.nanoTime());
      }
      if (observed % 2 == 0) {
        state.compareAndSet(observed, ENDED);
      }
    }
  }

  boolean hasEnded() {
    return state.get() == ENDED;
  }

  /** Returns whether the borrower may use the loop until {@link #endTurn} or {@link #endLoan}. */
  boolean tryStartTurn() {
    long observed = state.get();
    return observed != ENDED && state.compareAndSet(observed, observed + 1);
  }

  void endTurn() {
    state.incrementAndGet();
  }

  /** Returns the loop to the lender. Only the borrower may call it. */
  void endLoan() {
    state.set(ENDED);
    LockSupport.unpark(lender);
  }
}
