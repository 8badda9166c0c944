package io.sunlog.client;

import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * Limits the attempts that add load to a working cluster: retries after {@code overloaded}, and
 * copies of the requests at a stalled gateway. Each call earns a part of one such attempt. Unused
 * ones expire gradually, so the balance settles at the calls of 4 s, which covers a brief overload
 * at any rate.
 */
final class RetryBudget {
  private static final double RETRIES_PER_CALL = 0.2;
  private static final double IDLE_BALANCE = 10;
  private static final double MEAN_LIFETIME_NANOS = (double) SECONDS.toNanos(20);

  private double balance = IDLE_BALANCE;

  void recordCall() {
    balance += RETRIES_PER_CALL;
  }

  /** Advances the time by {@code elapsedNanos}, which is far below the mean lifetime. */
  void recordElapsedTime(long elapsedNanos) {
    balance += (IDLE_BALANCE - balance) * (double) elapsedNanos / MEAN_LIFETIME_NANOS;
  }

  /** Takes all {@code retryCount} retries, or takes none and returns false. */
  boolean takeRetries(int retryCount) {
    if (balance < retryCount) {
      return false;
    }
    balance -= retryCount;
    return true;
  }
}
