package io.sunlog.server.service;

import io.sunlog.api.v1.Response;

/** Takes the responses of one connection or call, on its event loop. */
@FunctionalInterface
public interface ResponseSink {
  void addResponse(Response response);

  /** Returns whether the client has so many unread responses that its reads should be refused. */
  default boolean isFull() {
    return false;
  }
}
