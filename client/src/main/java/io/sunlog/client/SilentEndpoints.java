package io.sunlog.client;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/**
 * The replicas that have recently left a new seat stream unanswered. Their probes use older
 * connections, and so do not show that. It is thread-safe.
 */
final class SilentEndpoints {
  private static final long RETENTION_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final Map<Endpoint, Long> failureNanos = new ConcurrentHashMap<>();

  void recordFailure(Endpoint endpoint) {
    failureNanos.keySet().removeIf(each -> !isSilent(each));
    failureNanos.put(endpoint, System.nanoTime());
  }

  boolean isSilent(Endpoint endpoint) {
    Long timeNanos = failureNanos.get(endpoint);
    return timeNanos != null && System.nanoTime() - timeNanos < RETENTION_NANOS;
  }
}
