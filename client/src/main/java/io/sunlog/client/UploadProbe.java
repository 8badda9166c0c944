package io.sunlog.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.sunlog.api.v1.Response;
import io.sunlog.client.transport.Connection;
import org.jspecify.annotations.Nullable;

/**
 * Probes a replica on a separate connection while the other probes wait behind a large request.
 * That distinguishes a slow upload from a silent replica. Owned by the event loop.
 */
final class UploadProbe implements Connection.Listener {
  private static final long PROBE_INTERVAL_NANOS = MILLISECONDS.toNanos(100);
  private static final long IDLE_TIMEOUT_NANOS = MILLISECONDS.toNanos(6_000);

  private final Dispatcher dispatcher;
  private final Endpoint endpoint;
  private final Runnable readinessListener;
  private @Nullable Connection connection;
  private long lastRequestId;
  private long requestNanos;

  /** Stays true after a failure, until the gateway replaces this expired instance. */
  private boolean outstanding;

  /** {@code readinessListener} runs for each response of a ready replica. */
  UploadProbe(Dispatcher dispatcher, Endpoint endpoint, Runnable readinessListener) {
    this.dispatcher = dispatcher;
    this.endpoint = endpoint;
    this.readinessListener = readinessListener;
    requestNanos = dispatcher.getRecentTimeNanos() - PROBE_INTERVAL_NANOS;
  }

  void sendProbeIfDue(long nowNanos) {
    if (outstanding || nowNanos - requestNanos < PROBE_INTERVAL_NANOS) {
      return;
    }
    outstanding = true;
    requestNanos = nowNanos;
    if (connection == null) {
      try {
        connection = dispatcher.openConnection(endpoint, this);
      } catch (RuntimeException failure) {
        onFailure("cannot open a connection: " + failure.getMessage());
        return;
      }
    }
    connection.sendRequest(++lastRequestId, Gateway.GET_STATUS);
    connection.flushRequests();
  }

  /** Returns whether the connection has been unused, silent or failed for the idle timeout. */
  boolean isExpired(long nowNanos) {
    return nowNanos - requestNanos >= IDLE_TIMEOUT_NANOS;
  }

  void close() {
    if (connection != null) {
      connection.close();
    }
  }

  @Override
  public boolean isPending(long requestId) {
    return requestId == lastRequestId;
  }

  @Override
  public void onResponse(long requestId, Response response) {
    outstanding = false;
    if (response.getStatus().getReady()) {
      readinessListener.run();
    }
  }

  @Override
  public void onFailure(String cause) {
    outstanding = true;
  }

  @Override
  public void onRefusal(Response refusal) {
    onFailure(refusal.getMessage());
  }
}
