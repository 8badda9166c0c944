package io.sunlog.cli.operations;

import io.sunlog.api.v1.ReplicaStatus;
import io.sunlog.client.SunlogClient;
import java.time.Duration;
import java.util.concurrent.TimeoutException;
import java.util.function.Predicate;

/** Waits for the effect of an operation to show in the status. */
final class StatusWaiter {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

  private StatusWaiter() {}

  /**
   * Returns the first status that meets {@code condition}.
   *
   * @param expectation completes the error message "expected ..."
   */
  static ReplicaStatus waitForStatus(
      SunlogClient client, Duration timeout, String expectation, Predicate<ReplicaStatus> condition)
      throws InterruptedException, TimeoutException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (true) {
      ReplicaStatus status = client.getAdmin().getStatus().join().getValueOrThrow();
      if (condition.test(status)) {
        return status;
      }
      if (System.nanoTime() - deadlineNanos >= 0) {
        throw new TimeoutException(
            ("the request was accepted, but after %d ms %s reports leader '%s' and replication"
                    + " quorum %d; expected %s")
                .formatted(
                    timeout.toMillis(),
                    status.getId(),
                    status.getLeader(),
                    status.getReplicationQuorum(),
                    expectation));
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }
}
