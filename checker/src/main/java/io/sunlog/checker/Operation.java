package io.sunlog.checker;

import io.sunlog.api.WriteIdentity;
import io.sunlog.api.v1.Request;
import io.sunlog.api.v1.Response;
import java.util.concurrent.TimeUnit;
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

  /**
   * Returns how much earlier than its invocation the operation with {@code response} may take
   * effect. A stale read must be linearizable if it counts as invoked that much earlier.
   */
  public static long getStalenessNanos(@Nullable Response response) {
    return response == null
        ? 0
        : TimeUnit.MILLISECONDS.toNanos(Math.max(0, response.getStalenessMs()));
  }

  /** Returns this operation as it is checked, with the staleness of a read in its invocation. */
  Operation includeStaleness() {
    long stalenessNanos = WriteIdentity.isWrite(request) ? 0 : getStalenessNanos(response);
    return stalenessNanos == 0
        ? this
        : new Operation(request, response, invokeNanos - stalenessNanos, completeNanos);
  }
}
