package io.sunlog.server.service;

import io.sunlog.api.v1.Request;
import io.sunlog.server.security.Caller;
import java.util.function.BooleanSupplier;

/** Executes the requests of one connection or call, on its event loop. */
public interface RequestExecutor {
  /**
   * Returns a function that starts the next request of {@code batch}, and returns false if there is
   * none. The sink gets exactly one response for each.
   */
  BooleanSupplier startBatch(Caller caller, EncodedRequests batch);

  /** Gives the sink exactly one response. */
  void executeRequest(Caller caller, Request request, long requestId);

  /** See {@link ApiService#recordOverload}. */
  void recordOverload();
}
