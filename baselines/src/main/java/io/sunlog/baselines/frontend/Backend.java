package io.sunlog.baselines.frontend;

import io.sunlog.api.v1.Request;
import io.sunlog.api.v1.Response;
import java.util.function.Supplier;

/** One replica of the measured system. Any thread may call it, and no method may block. */
public interface Backend {
  /** Receives the one answer to a request, on any thread. */
  interface Reply {
    /** {@code response} is evaluated on the connection's event loop. */
    void sendResponse(Supplier<Response.Builder> response);
  }

  /**
   * The replica's view of the cluster.
   *
   * @param leader the leader's replica id, or empty if it is unknown
   */
  record State(String leader, long term, long commitIndex, long appliedIndex) {}

  State getState();

  /**
   * Executes an inventory read or write, or {@code CreateClient}.
   *
   * @throws IllegalArgumentException if the request is invalid or not supported
   */
  void executeRequest(Request request, Reply reply);

  /** Starts a leader transfer. Only the leader accepts it. */
  void moveLeader(String replicaId, Reply reply);

  /** Returns the change feed's page that starts at {@code fromIndex}. It can be empty. */
  Response.Builder readFeedPage(long fromIndex);
}
