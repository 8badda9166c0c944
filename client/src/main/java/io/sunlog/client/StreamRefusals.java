package io.sunlog.client;

import io.sunlog.api.v1.Response;
import io.sunlog.client.transport.Responses;
import java.util.HashSet;
import java.util.Set;

/**
 * Decides whether a failure ends a stream. A stream has a connection of its own, whose credentials
 * one replica can refuse while it still answers the probes on an older one. Not thread-safe.
 */
final class StreamRefusals {
  private final SunlogClient client;

  /** The replicas that have refused the credentials since the stream's last progress. */
  private final Set<Endpoint> refusingEndpoints = new HashSet<>();

  StreamRefusals(SunlogClient client) {
    this.client = client;
  }

  /** Returns whether no other replica would serve the stream after {@code failure}. */
  boolean recordFailure(Endpoint endpoint, Response failure) {
    if (!Responses.isCredentialRefusal(failure)) {
      return !RetryPolicy.isRetryable(failure);
    }
    refusingEndpoints.add(endpoint);
    return client.getReachableReplicas().stream()
        .allMatch(view -> refusingEndpoints.contains(view.endpoint()));
  }

  void recordProgress() {
    refusingEndpoints.clear();
  }
}
