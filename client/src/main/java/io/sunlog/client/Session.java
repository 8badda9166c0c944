package io.sunlog.client;

import io.sunlog.api.TicketFields;
import io.sunlog.api.WriteIdentity;
import io.sunlog.api.v1.Outcome;
import io.sunlog.api.v1.Request;
import io.sunlog.api.v1.Response;
import io.sunlog.client.transport.Responses;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/**
 * One client id and its sequences. A session is thread-safe, holds no connection and needs no
 * closing. It takes its id at its first write, and a new one after {@code session_expired}.
 */
public final class Session {
  /** A gRPC message is at most 4 MiB; the rest is reserved for the session fields. */
  private static final int MAX_REQUEST_BYTES = (4 << 20) - 1024;

  private final SunlogClient client;
  private final Dispatcher dispatcher;
  private final Sequencer sequencer;

  Session(SunlogClient client, Dispatcher dispatcher, Sequencer sequencer) {
    this.client = client;
    this.dispatcher = dispatcher;
    this.sequencer = sequencer;
  }

  /** Returns the blocking inventory operations of this session. */
  public Inventory getInventory() {
    return new Inventory(client, getAsyncInventory());
  }

  /** Returns the asynchronous inventory operations of this session. */
  public AsyncInventory getAsyncInventory() {
    return new AsyncInventory(this, null);
  }

  /**
   * Submits any request without blocking: the path for high rates. A write without a client_id gets
   * this session's id and next sequence. A write with one is a resend, and is sent unchanged.
   */
  public void submitRequest(Request request, ResponseCallback callback) {
    Call call = new Call(request, callback);
    if (call.write) {
      call.sequencer = sequencer;
      WriteIdentity identity = WriteIdentity.readFrom(request);
      if (!identity.clientId().isEmpty()) {
        call.identity = identity;
        call.uncertain = true;
      }
    }
    if (TicketFields.isChange(request)) {
      TicketFields fields = TicketFields.readFrom(request);
      if (fields.equals(TicketFields.NONE)) {
        submitChange(request, callback);
        return;
      }
      call.uncertain = call.hasEffect();
    }
    if (request.getOperationCase() == Request.OperationCase.OPERATION_NOT_SET) {
      callback.onResponse(
          request, Responses.createInvalid("invalid_argument", "operation is not set"));
    } else if (request.getSerializedSize() > MAX_REQUEST_BYTES) {
      String message =
          "the request has " + request.getSerializedSize() + " bytes; limit " + MAX_REQUEST_BYTES;
      callback.onResponse(request, Responses.createInvalid("too_large", message));
    } else {
      dispatcher.submitCall(call);
    }
  }

  /** Gets a ticket first, so that all attempts at {@code change} take effect at most once. */
  private void submitChange(Request change, ResponseCallback callback) {
    long startNanos = System.nanoTime();
    submitRequest(
        TicketFields.PREPARE.applyTo(change),
        (prepared, response) -> {
          if (!response.hasTicketResult()) {
            callback.onResponse(
                change,
                response.getOutcome() == Outcome.OUTCOME_OK
                    ? Responses.createUnknown(
                        "unconfirmed", "the replica answered prepare without a ticket")
                    : response);
            return;
          }
          long delayMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
          TicketFields fields =
              new TicketFields(false, response.getTicketResult().getTicket(), delayMillis);
          dispatcher.submitCall(new Call(fields.applyTo(change), callback));
        });
  }

  /** Like {@link #submitRequest}, with a future that never completes exceptionally. */
  public CompletableFuture<Result<Response>> executeRequest(Request request) {
    return executeRequest(request, Function.identity());
  }

  <T> CompletableFuture<Result<T>> executeRequest(
      Request request, Function<Response, T> valueReader) {
    CompletableFuture<Result<T>> future = new CompletableFuture<>();
    submitRequest(request, createCallback(future, valueReader));
    return future;
  }

  /**
   * Sends a write or an operator's change with an unknown outcome again. It takes effect at most
   * once.
   */
  public <T> CompletableFuture<Result<T>> resendWrite(Result.Unknown<T> unknown) {
    return executeRequest(unknown.request(), unknown.valueReader());
  }

  /** Takes the session's client id now, unless it has one, and returns it. */
  public CompletableFuture<Result<String>> acquireClientId() {
    CompletableFuture<Result<String>> future = new CompletableFuture<>();
    Call call =
        new Call(
            Sequencer.CREATE_CLIENT,
            createCallback(future, response -> response.getClient().getClientId()));
    call.sequencer = sequencer;
    dispatcher.submitCall(call);
    return future;
  }

  /** Returns the client id and next sequence. Save it only while no write is in flight. */
  public Optional<SessionState> getState() {
    return Optional.ofNullable(sequencer.getState());
  }

  static <T> ResponseCallback createCallback(
      CompletableFuture<Result<T>> future, Function<Response, T> valueReader) {
    return (request, response) ->
        future.complete(Result.createFrom(request, response, valueReader));
  }
}
