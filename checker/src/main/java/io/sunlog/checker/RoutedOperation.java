package io.sunlog.checker;

import io.sunlog.api.v1.Response;
import java.util.Objects;

/**
 * An operation with all that {@link ParallelCheck}'s one ordering thread reads of it, so that this
 * thread has no cache miss in the messages.
 *
 * @param index the index of a response that is ok or rejected, and otherwise 0
 * @param hasRemainingTime whether the response has an {@code expires_in_s} above 0
 */
record RoutedOperation(
    Operation operation,
    long invokeNanos,
    long completeNanos,
    long index,
    int eventHash,
    boolean hasRemainingTime,
    boolean readsAllEvents,
    boolean linksEvents)
    implements EventPartition.Step {
  static RoutedOperation createFrom(Operation operation) {
    Response response =
        Objects.requireNonNullElse(operation.response(), Response.getDefaultInstance());
    return new RoutedOperation(
        operation,
        operation.invokeNanos(),
        operation.completeNanos(),
        Responses.isDecided(response) ? response.getIndex() : 0,
        Requests.getEventId(operation.request()).hashCode(),
        response.getHoldResult().getExpiresInS() > 0,
        Requests.readsAllEvents(operation.request()),
        Requests.linksEvents(operation.request()));
  }
}
