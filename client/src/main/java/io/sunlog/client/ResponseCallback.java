package io.sunlog.client;

import io.sunlog.api.v1.Request;
import io.sunlog.api.v1.Response;

/** Receives the final response to a request, exactly once. It must not block. */
@FunctionalInterface
public interface ResponseCallback {
  /**
   * Runs on the client's event loop, or on the submitting thread if the request is refused at once.
   *
   * @param request the submitted request. A write carries its client_id and sequence (see {@link
   *     io.sunlog.api.WriteIdentity#readFrom}); they are empty only if it was never sent
   * @param response the final response, whose request_id has no meaning to the caller
   */
  void onResponse(Request request, Response response);
}
