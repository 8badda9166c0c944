package io.sunlog.core.execution;

import io.sunlog.statemachine.StateMachine;
import java.util.Arrays;

/** The locks, striped by scope, that let other threads query a state while commands change it. */
final class ScopeLocks {
  /** The {@link Stripe#lastIndex} of a stripe whose last command has thrown an exception. */
  static final long INCOMPLETE = -1;

  private static final int CONCURRENT_STRIPE_COUNT = 64;
  private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

  /** Its monitor guards the state and the pending commands of its scopes. */
  static final class Stripe {
    final int number;

    /** The index of the last command that was applied to one of its scopes, or 0. */
    long lastIndex;

    Stripe(int number) {
      this.number = number;
    }
  }

  private final Stripe[] stripes;

  ScopeLocks(StateMachine stateMachine) {
    stripes = new Stripe[stateMachine.supportsConcurrentQueries() ? CONCURRENT_STRIPE_COUNT : 1];
    Arrays.setAll(stripes, Stripe::new);
  }

  int getStripeCount() {
    return stripes.length;
  }

  Stripe getStripe(long scope) {
    return stripes[(int) ((scope * HASH_MULTIPLIER) >>> Integer.SIZE) & (stripes.length - 1)];
  }
}
