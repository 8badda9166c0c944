package io.sunlog.checker;

import io.sunlog.api.v1.Request;
import io.sunlog.api.v1.Response;
import org.jspecify.annotations.Nullable;

/**
 * One client operation, from its first attempt to its final response.
 *
 * @param request the request as sent; a write must carry its {@code client_id} and {@code sequence}
 * @param response the final response, or null if none arrived
 * @param invokeNanos a time at or before the first attempt was sent
 * @param completeNanos a time at or after the response arrived, or the time at which the client
 *     stopped waiting; on the same clock as every other time in the history
 */
public record Operation(
    Request request, @Nullable Response response, long invokeNanos, long completeNanos) {
  public Operation {
    if (completeNanos < invokeNanos) {
      throw new IllegalArgumentException(
          "completeNanos " + completeNanos + " is less than invokeNanos " + invokeNanos);
    }
  }
}
