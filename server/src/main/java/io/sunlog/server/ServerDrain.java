package io.sunlog.server;

import io.sunlog.core.state.Drain;
import io.sunlog.node.SunlogNode;
import io.sunlog.server.grpc.GrpcServer;
import io.sunlog.server.http.HttpServer;
import io.sunlog.server.network.ClientNetwork;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Moves a replica's leadership, grants and clients to its peers before a planned stop. */
record ServerDrain(SunlogNode node, ClientNetwork network, GrpcServer grpc, HttpServer http) {
  private static final Logger LOGGER = LoggerFactory.getLogger(ServerDrain.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(10);

  /** Bounds each of the two steps. A gateway answers every request within this time. */
  private static final Duration STEP_TIMEOUT = Duration.ofSeconds(5);

  /** An idle client probes the readiness every 500 ms, and may be on another continent. */
  private static final Duration READINESS_DELAY = Duration.ofSeconds(1);

  /** Lets the last responses leave, and the requests that are on their way arrive. */
  private static final Duration QUIET_PERIOD = Duration.ofMillis(300);

  void drainServer() throws InterruptedException {
    long startNanos = System.nanoTime();
    node.startDrain();
    network.getConnectionLimiter().startDrain();
    BooleanSupplier isDrained =
        () ->
            node.getStatus().drainPhase() == Drain.Phase.DRAINED
                && hasElapsed(startNanos, READINESS_DELAY);
    if (!waitUntil(isDrained, Duration.ZERO)) {
      LOGGER.warn(
          "The replica still leads or holds a grant after {} s of draining",
          STEP_TIMEOUT.toSeconds());
    }
    grpc.startDrain();
    http.startDrain();
    if (!waitUntil(() -> node.getStatus().pendingRequestCount() == 0, QUIET_PERIOD)) {
      LOGGER.warn(
          "{} requests are still pending {} s after the listeners closed",
          node.getStatus().pendingRequestCount(),
          STEP_TIMEOUT.toSeconds());
    }
    LOGGER.info(
        "The drain took {} ms; closing {} remaining client connections",
        Duration.ofNanos(System.nanoTime() - startNanos).toMillis(),
        network.getConnectionCount());
  }

  /** Waits until a gateway has had no pending request for the quiet period, or for the timeout. */
  static void waitUntilIdle(BooleanSupplier idle) throws InterruptedException {
    // A request that was pending at the start has its answer within the timeout.
    if (!waitUntil(idle, QUIET_PERIOD, () -> false)) {
      Thread.sleep(QUIET_PERIOD);
    }
  }

  private boolean waitUntil(BooleanSupplier condition, Duration period)
      throws InterruptedException {
    return waitUntil(condition, period, node.getTerminationFuture()::isDone);
  }

  /** Returns whether {@code condition} held for {@code period} within the step's timeout. */
  private static boolean waitUntil(
      BooleanSupplier condition, Duration period, BooleanSupplier stopped)
      throws InterruptedException {
    long startNanos = System.nanoTime();
    long lastFalseNanos = startNanos;
    while (!stopped.getAsBoolean()) {
      if (!condition.getAsBoolean()) {
        lastFalseNanos = System.nanoTime();
      } else if (hasElapsed(lastFalseNanos, period)) {
        break;
      }
      if (hasElapsed(startNanos, STEP_TIMEOUT)) {
        return false;
      }
      Thread.sleep(POLL_INTERVAL);
    }
    return true;
  }

  private static boolean hasElapsed(long startNanos, Duration duration) {
    return System.nanoTime() - startNanos >= duration.toNanos();
  }
}
