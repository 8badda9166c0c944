package io.sunlog.archive;

import java.time.Duration;
import java.util.concurrent.Callable;
import org.awaitility.Awaitility;

/** Waits for the background threads of replicas and archivers. */
final class Conditions {
  private Conditions() {}

  static void waitUntil(Callable<Boolean> condition) {
    Awaitility.await()
        .pollInSameThread()
        .pollDelay(Duration.ZERO)
        .pollInterval(Duration.ofMillis(10))
        .atMost(Duration.ofSeconds(60))
        .until(condition);
  }

  /** Waits until a restore can reach {@code index}, and throws if {@code archiver} stops first. */
  static void waitForIndex(Archiver archiver, long index) {
    waitUntil(
        () -> {
          archiver.getTerminationFuture().getNow(null);
          Archiver.Status status = archiver.getStatus();
          return status.following() && status.lastIndex() >= index && status.lastBaseTime() != null;
        });
  }
}
