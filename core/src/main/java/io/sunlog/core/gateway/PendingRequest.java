package io.sunlog.core.gateway;

import io.sunlog.core.clock.CallerTime;
import io.sunlog.core.quorum.Membership;
import io.sunlog.core.request.Outcome;
import io.sunlog.core.request.PendingRead;
import io.sunlog.core.request.Request;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A request that a gateway holds until it has an outcome. */
final class PendingRequest implements PendingRead {
  private static final int OVERHEAD_BYTES = 32;

  /** Names a request at the peer that proxied it here. */
  record Origin(int sender, long bootId, long requestId) {}

  final long id;
  final Request request;
  final Consumer<Outcome> callback;
  final long arrivalNanos;

  /** Null for a request from this replica's own client. */
  final @Nullable Origin origin;

  // Maintained by ResendPolicy.
  long attemptNanos;
  long attemptNumber;
  long attemptTerm;
  int attemptExecutor = Membership.NO_REPLICA;
  int sendCount;

  /** Maintained by {@link RequestTable}. */
  int tableSlot;

  /** The leader that was known at the last attempt. */
  int attemptLeader = Membership.NO_REPLICA;

  /** Whether the local read or write path holds it, and so will not lose it. */
  boolean registered;

  private final BiConsumer<PendingRequest, Outcome> onCompletion;
  private final byte @Nullable [] query;
  private boolean completed;

  PendingRequest(
      long id,
      Request request,
      Consumer<Outcome> callback,
      long arrivalNanos,
      @Nullable Origin origin,
      BiConsumer<PendingRequest, Outcome> onCompletion) {
    this.id = id;
    this.request = request;
    this.query = request instanceof Request.Read read ? read.query() : null;
    this.callback = callback;
    this.arrivalNanos = arrivalNanos;
    this.origin = origin;
    this.onCompletion = onCompletion;
  }

  static int getSizeBytes(Request request) {
    return OVERHEAD_BYTES
        + switch (request) {
          case Request.Write write -> write.command().command().length;
          case Request.Read read -> read.query().length;
          default -> 0;
        };
  }

  @Override
  public byte @Nullable [] getQuery() {
    return query;
  }

  @Override
  public @Nullable CallerTime getCallerTime() {
    return request instanceof Request.ReadRequest read ? read.callerTime() : null;
  }

  @Override
  public boolean isCompleted() {
    return completed;
  }

  @Override
  public void complete(Outcome outcome) {
    if (!completed) {
      completed = true;
      onCompletion.accept(this, outcome);
    }
  }
}
