package io.sunlog.client.transport;

import io.sunlog.api.v1.Request;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * The requests that a gRPC connection cannot send yet. Unlike gRPC's own buffers, it drops those
 * whose responses are no longer awaited.
 */
final class UnsentRequests {
  private record Entry(Request request, long queuedNanos) {}

  private final ArrayDeque<Entry> entries = new ArrayDeque<>();
  private final Connection.Listener listener;

  UnsentRequests(Connection.Listener listener) {
    this.listener = listener;
  }

  void addRequest(Request request) {
    if (request.hasGetStatus()) {
      // A liveness probe must not wait behind a backlog.
      Entry oldest = entries.peek();
      entries.addFirst(
          new Entry(request, oldest == null ? System.nanoTime() : oldest.queuedNanos()));
    } else {
      entries.addLast(new Entry(request, System.nanoTime()));
    }
  }

  /** Returns how long the oldest request has waited. */
  long getDelayNanos(long nowNanos) {
    Entry oldest = entries.peek();
    return oldest == null ? 0 : nowNanos - oldest.queuedNanos();
  }

  /** Returns the first request that is still pending, or null, and drops those before it. */
  @Nullable Request peekRequest() {
    while (!entries.isEmpty()) {
      Request request = entries.element().request();
      if (listener.isPending(request.getRequestId())) {
        return request;
      }
      entries.remove();
    }
    return null;
  }

  /** Removes the request that {@link #peekRequest} returned. */
  void removeRequest() {
    entries.remove();
  }

  void clearRequests() {
    entries.clear();
  }
}
