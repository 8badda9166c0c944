package io.sunlog.server.service;

import io.sunlog.api.v1.Request;
import java.util.function.Consumer;

/** Executes API requests without blocking. */
@FunctionalInterface
public interface RequestExecutor {
  /** Calls {@code callback} exactly once, on any thread. It must not block. */
  void executeRequest(Request request, Consumer<Reply> callback);
}
