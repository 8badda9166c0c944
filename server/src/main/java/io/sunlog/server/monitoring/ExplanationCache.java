package io.sunlog.server.monitoring;

import io.sunlog.controller.Explanation;
import io.sunlog.core.model.request.Outcome;
import io.sunlog.core.model.request.Request;
import io.sunlog.node.SunlogNode;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Fetches the controller's explanation from the leader on demand, with one request at a time and at
 * most four a second, however many ask for it. Only the monitoring thread uses it.
 */
public final class ExplanationCache {
  private static final long MIN_INTERVAL_NANOS = Duration.ofMillis(250).toNanos();

  /** An explanation, and the time since it arrived. */
  public record Entry(Explanation explanation, double ageSeconds) {}

  private record Arrival(byte[] encoded, long arrivalNanos) {}

  private final SunlogNode node;
  private CompletableFuture<Boolean> request = CompletableFuture.completedFuture(false);
  private long requestNanos = System.nanoTime() - MIN_INTERVAL_NANOS;
  private volatile @Nullable Arrival latest;

  public ExplanationCache(SunlogNode node) {
    this.node = node;
  }

  /** Returns the latest explanation, however old, and asks for a newer one. */
  public @Nullable Entry getLatestExplanation() {
    refreshIfDue();
    Arrival arrival = latest;
    return arrival == null
        ? null
        : new Entry(
            Explanation.decode(arrival.encoded()),
            (System.nanoTime() - arrival.arrivalNanos()) / 1e9);
  }

  /** Returns a current explanation, or null if none arrives within {@code timeout}. */
  @Nullable Explanation awaitFreshExplanation(Duration timeout) {
    refreshIfDue();
    boolean arrived =
        request.copy().completeOnTimeout(false, timeout.toNanos(), TimeUnit.NANOSECONDS).join();
    Arrival arrival = latest;
    return arrived && arrival != null ? Explanation.decode(arrival.encoded()) : null;
  }

  private void refreshIfDue() {
    if (!request.isDone() || System.nanoTime() - requestNanos < MIN_INTERVAL_NANOS) {
      return;
    }
    requestNanos = System.nanoTime();
    CompletableFuture<Boolean> started = new CompletableFuture<>();
    request = started;
    if (!node.getStatus().ready()) {
      // The request would time out, and count among the clients' unknown outcomes.
      started.complete(false);
      return;
    }
    node.submit(
        new Request.ExplainPlan(),
        outcome -> {
          if (outcome instanceof Outcome.Completed completed) {
            latest = new Arrival(completed.detail(), System.nanoTime());
          }
          started.complete(outcome instanceof Outcome.Completed);
        });
  }
}
