package io.sunlog.client;

import com.google.protobuf.Message;
import io.sunlog.api.ChangeFields;
import io.sunlog.api.WriteIdentity;
import io.sunlog.api.v1.Outcome;
import io.sunlog.api.v1.Request;
import io.sunlog.api.v1.Request.OperationCase;
import io.sunlog.api.v1.Response;
import io.sunlog.client.transport.Responses;
import java.util.EnumSet;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One client id and its sequences. A session is thread-safe, holds no connection and needs no
 * closing. It takes its id at its first write, and a new one after {@code session_expired}.
 */
public final class Session {
  /** The frequent reads have only ids and tokens, in which a question mark matches nothing. */
  private static final Set<OperationCase> UNCHECKED_OPERATIONS =
      EnumSet.of(
          OperationCase.OPERATION_NOT_SET,
          OperationCase.GET_SEAT,
          OperationCase.GET_SEAT_RANGE,
          OperationCase.GET_EVENT,
          OperationCase.GET_HOLD,
          OperationCase.GET_ORDER);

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
   * this session's id and next sequence. A write with one is a resend, and is sent unchanged. An
   * operator's change is such a write, and first gets the present revision if it expects none.
   */
  public void submitRequest(Request request, ResponseCallback callback) {
    if (ChangeFields.isChange(request) && !hasClientId(request)) {
      new OperatorRequests(dispatcher, this::submitCall).submitWithRevision(request, callback);
    } else if (OperatorRequests.needsRecoveryToken(request)) {
      new OperatorRequests(dispatcher, this::submitCall).submitRecovery(request, callback);
    } else {
      submitCall(request, callback, 0);
    }
  }

  private void submitCall(Request request, ResponseCallback callback, long usedTimeoutNanos) {
    Call call = new Call(request, callback);
    call.usedTimeoutNanos = usedTimeoutNanos;
    if (call.write) {
      call.sequencer = sequencer;
      WriteIdentity identity = WriteIdentity.readFrom(request);
      if (PlaceholderTable.isPlaceholder(identity.clientId())) {
        call.placeholder = identity.clientId();
      } else if (!identity.clientId().isEmpty()) {
        call.identity = identity;
        call.uncertain = true;
      }
    } else {
      // A token from the caller may have been sent before.
      call.uncertain = usedTimeoutNanos == 0 && call.hasEffect();
    }
    String malformedField = findMalformedField(request);
    if (malformedField != null) {
      String message = malformedField + " has an unpaired surrogate, which UTF-8 cannot encode";
      callback.onResponse(
          request,
          RetryPolicy.getFinalResponse(call, Responses.createInvalid("invalid_argument", message)));
    } else if (request.getOperationCase() == OperationCase.OPERATION_NOT_SET) {
      callback.onResponse(
          request, Responses.createInvalid("invalid_argument", "operation is not set"));
    } else {
      dispatcher.submitCall(call);
    }
  }

  private static boolean hasClientId(Request write) {
    String clientId = WriteIdentity.readFrom(write).clientId();
    return !clientId.isEmpty() && !PlaceholderTable.isPlaceholder(clientId);
  }

  private static @Nullable String findMalformedField(Request request) {
    if (UNCHECKED_OPERATIONS.contains(request.getOperationCase())) {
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
    submitRequest(
        request,
        (sent, response) ->
            callback.onResponse(
                response.getOutcome() == Outcome.OUTCOME_UNKNOWN
                    ? dispatcher.getPlaceholders().addPlaceholder(sent)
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
