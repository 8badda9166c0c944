package io.sunlog.node;

import io.sunlog.core.request.Outcome;
import io.sunlog.core.request.Request;
import java.util.function.Consumer;

/** Passes requests to a replica. See {@link SunlogNode#createSubmitter}. */
@FunctionalInterface
public interface RequestSubmitter {
  /** Queues {@code request}. {@code callback} is called exactly once, and must not block. */
  void submitRequest(Request request, Consumer<Outcome> callback);
}
