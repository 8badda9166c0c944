package io.sunlog.client;

import com.google.protobuf.Message;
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
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * One client id and its sequences. A session is thread-safe, holds no connection and needs no
 * closing. It takes its id at its first write, and a new one after {@code session_expired}.
 */
public final class Session {
  /** A gRPC message is at most 4 MiB; the rest is reserved for the session fields. */
  private static final int MAX_REQUEST_BYTES = (4 << 20) - 1024;

  /** The error of a ticket's time that the leader tolerates. */
  private static final long SLOW_TICKET_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private static final int MAX_TICKET_ATTEMPT_COUNT = 2;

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
      if (PlaceholderTable.isPlaceholder(identity.clientId())) {
        call.placeholder = identity.clientId();
      } else if (!identity.clientId().isEmpty()) {
        call.identity = identity;
        call.uncertain = true;
      }
    }
    if (TicketFields.isChange(request)) {
      TicketFields fields = TicketFields.readFrom(request);
      if (fields.equals(TicketFields.NONE) || PlaceholderTable.isPlaceholder(fields.ticket())) {
        submitChange(request, callback);
        return;
      }
      call.uncertain = call.hasEffect();
    }
    String malformedField = findMalformedField(request);
    if (malformedField != null) {
      String message = malformedField + " has an unpaired surrogate, which UTF-8 cannot encode";
      callback.onResponse(
          request,
          RetryPolicy.getFinalResponse(call, Responses.createInvalid("invalid_argument", message)));
    } else if (request.getOperationCase() == Request.OperationCase.OPERATION_NOT_SET) {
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
    requestTicket(change, callback, dispatcher.getTimeNanos(), 1);
  }

  /**
   * A reply that was delayed on its way back would date the change too early, so a slow attempt is
   * repeated.
   */
  private void requestTicket(
      Request change, ResponseCallback callback, long startNanos, int attempt) {
    long attemptNanos = dispatcher.getTimeNanos();
    ResponseCallback executeChange =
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
          long elapsedNanos = dispatcher.getTimeNanos() - startNanos;
          long waitNanos = dispatcher.getTimeNanos() - attemptNanos;
          if (waitNanos > SLOW_TICKET_NANOS
              && attempt < MAX_TICKET_ATTEMPT_COUNT
              && elapsedNanos + 2 * waitNanos < dispatcher.getTimeoutNanos()) {
            requestTicket(change, callback, startNanos, attempt + 1);
            return;
          }
          String placeholder = TicketFields.readFrom(change).ticket();
          long submissionNanos =
              dispatcher.getPlaceholders().findSubmissionNanos(placeholder).orElse(startNanos);
          long delayMillis =
              TimeUnit.NANOSECONDS.toMillis(startNanos - submissionNanos + elapsedNanos);
          TicketFields fields =
              new TicketFields(false, response.getTicketResult().getTicket(), delayMillis);
          Call call = new Call(fields.applyTo(change), callback);
          call.usedTimeoutNanos = elapsedNanos;
          if (placeholder.isEmpty() || assignTicket(call, placeholder, fields)) {
            dispatcher.submitCall(call);
          } else {
            callback.onResponse(change, PlaceholderTable.EXPIRED);
          }
        };
    Request prepare = TicketFields.PREPARE.applyTo(change);
    if (attempt == 1) {
      submitRequest(prepare, executeChange);
    } else {
      Call repetition = new Call(prepare, executeChange);
      repetition.usedTimeoutNanos = attemptNanos - startNanos;
      dispatcher.submitCall(repetition);
    }
  }

  /** Gives {@code call} the ticket of its first resend, or returns false if that is not known. */
  private boolean assignTicket(Call call, String placeholder, TicketFields newFields) {
    PlaceholderTable placeholders = dispatcher.getPlaceholders();
    if (placeholders.isExpired(placeholder)) {
      return false;
    }
    UnaryOperator<Request> assignment = placeholders.findAssignment(placeholder);
    if (assignment == null) {
      placeholders.recordAssignment(placeholder, newFields::applyTo);
    } else {
      call.request = assignment.apply(call.request);
      call.uncertain = true;
    }
    return true;
  }

  /** The text of other requests is an id or a token, in which a question mark matches nothing. */
  private static @Nullable String findMalformedField(Request request) {
    if (!WriteIdentity.isWrite(request) && !request.hasListHolds() && !request.hasListOrders()) {
      return null;
    }
    var operation =
        Request.getDescriptor().findFieldByNumber(request.getOperationCase().getNumber());
    return TextValidator.findMalformedField((Message) request.getField(operation));
  }

  /** Like {@link #submitRequest}, with a future that never completes exceptionally. */
  public CompletableFuture<Result<Response>> executeRequest(Request request) {
    return executeRequest(request, Function.identity());
  }

  <T> CompletableFuture<Result<T>> executeRequest(
      Request request, Function<Response, T> valueReader) {
    CompletableFuture<Result<T>> future = new CompletableFuture<>();
    ResponseCallback callback = createCallback(future, valueReader);
    long submissionNanos = dispatcher.getTimeNanos();
    submitRequest(
        request,
        (sent, response) ->
            callback.onResponse(
                response.getOutcome() == Outcome.OUTCOME_UNKNOWN
                    ? dispatcher.getPlaceholders().addPlaceholder(sent, submissionNanos)
                    : sent,
                response));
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
