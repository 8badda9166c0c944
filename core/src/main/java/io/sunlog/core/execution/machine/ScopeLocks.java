package io.sunlog.core.execution.machine;

import io.sunlog.core.model.log.SplitScopes;
import io.sunlog.statemachine.StateMachine;
import java.util.Arrays;
import java.util.concurrent.locks.AbstractQueuedSynchronizer;

/** The locks, striped by scope, that let other threads query a state while commands change it. */
final class ScopeLocks {
  /** The {@link Stripe#lastIndex} of a stripe whose last command has thrown an exception. */
  static final long INCOMPLETE = -1;

  private static final Stripe[] NO_STRIPES = {};
  private static final int CONCURRENT_STRIPE_COUNT = Long.SIZE;
  private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

  /**
   * The lock that guards the state and the pending commands of its scopes. It is not reentrant. A
   * monitor that has once been contended would cost a table lookup at each later use.
   */
  @SuppressWarnings("serial") // It is never serialized.
  static final class Stripe extends AbstractQueuedSynchronizer {
    /** About 20 microseconds, which is less than sleeping and being woken costs. */
    private static final int MAX_SPIN_COUNT = 1000;

    final int number;

    /** The index of the last command that has locked it, or 0. */
    long lastIndex;

    Stripe(int number) {
      this.number = number;
    }

    void acquireLock() {
      for (int spinCount = 0; spinCount < MAX_SPIN_COUNT; spinCount++) {
        if ((spinCount == 0 || getState() == 0) && tryAcquire(1)) {
          return;
        }
        Thread.onSpinWait();
      }
      acquire(1);
    }

    void releaseLock() {
      release(1);
    }

    @Override
    protected boolean tryAcquire(int count) {
      return compareAndSetState(0, 1);
    }

    @Override
    protected boolean tryRelease(int count) {
      setState(0);
      return true;
    }
  }

  private final StateMachine stateMachine;
  private final Stripe[] stripes;
  private final Stripe[][] singleStripes;

  /** The tasks that may be querying on other threads. Only the state's owner raises it. */
  private volatile int readerCount;

  ScopeLocks(StateMachine stateMachine) {
    this.stateMachine = stateMachine;
    stripes = new Stripe[stateMachine.supportsConcurrentQueries() ? CONCURRENT_STRIPE_COUNT : 1];
    Arrays.setAll(stripes, Stripe::new);
    singleStripes =
        Arrays.stream(stripes).map(stripe -> new Stripe[] {stripe}).toArray(Stripe[][]::new);
  }

  int getStripeCount() {
    return stripes.length;
  }

  /** The state's owner calls it before it passes queries to another thread. */
  synchronized void addReader() {
    readerCount++;
  }

  /** That thread calls it after its last use of the state. */
  synchronized void removeReader() {
    readerCount--;
  }

  /**
   * Locks all stripes whose queries {@code command} can affect, and returns them. Without a reader
   * it locks none, since the next one starts after the command's entry, with that entry's index.
   */
  Stripe[] lockForCommand(long scope, byte[] command) {
    if (readerCount == 0) {
      return NO_STRIPES;
    }
    Stripe[] locked =
        scope == StateMachine.GLOBAL_SCOPE
            ? findStripes(SplitScopes.listScopes(stateMachine, command))
            : singleStripes[getStripe(scope).number];
    for (Stripe stripe : locked) {
      stripe.acquireLock();
    }
    return locked;
  }

  /** Only one thread holds several locks at once, so their order is arbitrary. */
  private Stripe[] findStripes(long[] scopes) {
    if (scopes.length == 0) {
      return stripes;
    }
    long numberBits = 0;
    for (long scope : scopes) {
      numberBits |= 1L << getStripe(scope).number;
    }
    Stripe[] found = new Stripe[Long.bitCount(numberBits)];
    for (int index = 0; numberBits != 0; numberBits &= numberBits - 1) {
      found[index++] = stripes[Long.numberOfTrailingZeros(numberBits)];
    }
    return found;
  }

  /** Unlocks the stripes of the command at {@code index}, which may be {@link #INCOMPLETE}. */
  static void unlockAfterCommand(Stripe[] locked, long index) {
    for (Stripe stripe : locked) {
      stripe.lastIndex = index;
      stripe.releaseLock();
    }
  }

  Stripe getStripe(long scope) {
    return stripes[(int) ((scope * HASH_MULTIPLIER) >>> Integer.SIZE) & (stripes.length - 1)];
  }
}
