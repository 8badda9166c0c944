package io.sunlog.client;

import com.google.protobuf.Message;
import io.sunlog.api.ChangeFields;
import io.sunlog.api.WriteIdentity;
import io.sunlog.api.v1.AnnounceSaleRequest;
import io.sunlog.api.v1.GetPolicyRequest;
import io.sunlog.api.v1.Outcome;
import io.sunlog.api.v1.RecoverRequest;
import io.sunlog.api.v1.Request;
import io.sunlog.api.v1.Response;
import io.sunlog.client.transport.Responses;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One client id and its sequences. A session is thread-safe, holds no connection and needs no
 * closing. It takes its id at its first write, and a new one after {@code session_expired}.
 */
public final class Session {
  /** A gRPC message is at most 4 MiB; the rest is reserved for the session fields. */
  private static final int MAX_REQUEST_BYTES = (4 << 20) - 1024;

  private static final long MAX_SALE_DELAY_MILLIS = TimeUnit.DAYS.toMillis(30);

  private static final Request GET_POLICY =
      Request.newBuilder().setGetPolicy(GetPolicyRequest.getDefaultInstance()).build();

  private static final RecoverRequest CONFIRMATION_WITHOUT_TOKEN =
      RecoverRequest.newBuilder().setConfirm(true).build();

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
      submitNewChange(fixOpening(request), callback);
    } else if (request.getRecover().equals(CONFIRMATION_WITHOUT_TOKEN)) {
      submitRecovery(request, callback);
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

  private static boolean hasClientId(Request write) {
    String clientId = WriteIdentity.readFrom(write).clientId();
    return !clientId.isEmpty() && !PlaceholderTable.isPlaceholder(clientId);
  }

  /** Replaces an announcement's valid delay with a time, so that all attempts are equal. */
  private static Request fixOpening(Request change) {
    AnnounceSaleRequest sale = change.getAnnounceSale();
    long delayMillis = sale.getDelayMs();
    if (!sale.hasDelayMs()
        || sale.hasOpensAtMs()
        || delayMillis < 0
        || delayMillis > MAX_SALE_DELAY_MILLIS) {
      return change;
    }
    long openingMillis = System.currentTimeMillis() + delayMillis;
    return change.toBuilder()
        .setAnnounceSale(sale.toBuilder().clearDelayMs().setOpensAtMs(openingMillis))
        .build();
  }

  /**
   * The revision keeps an attempt that is delayed beyond the timeout from undoing a later change.
   */
  private void submitNewChange(Request change, ResponseCallback callback) {
    if (ChangeFields.readExpectedRevision(change).isPresent()) {
      submitCall(change, callback, 0);
      return;
    }
    submitSteps(
        GET_POLICY,
        change,
        response ->
            response.hasPolicyResult()
                ? ChangeFields.setExpectedRevision(change, response.getPolicyResult().getRevision())
                : null,
        callback);
  }

  /** Gets a token first, so that all attempts start at most one recovery. */
  private void submitRecovery(Request request, ResponseCallback callback) {
    submitSteps(
        request.toBuilder()
            .setRecover(CONFIRMATION_WITHOUT_TOKEN.toBuilder().setPrepare(true))
            .build(),
        request,
        response -> {
          String token = response.getRecovery().getToken();
          return token.isEmpty()
              ? null
              : request.toBuilder()
                  .setRecover(CONFIRMATION_WITHOUT_TOKEN.toBuilder().setToken(token))
                  .build();
        },
        callback);
  }

  /**
   * Sends {@code first}, which has no effect, and then the form of {@code request} that {@code
   * completeRequest} returns for its response. If that is null, {@code request} fails unsent.
   */
  private void submitSteps(
      Request first,
      Request request,
      Function<Response, @Nullable Request> completeRequest,
      ResponseCallback callback) {
    long startNanos = dispatcher.getTimeNanos();
    ResponseCallback submitSecond =
        (sent, response) -> {
          Request completed = completeRequest.apply(response);
          if (completed != null) {
            submitCall(completed, callback, Math.max(1, dispatcher.getTimeNanos() - startNanos));
          } else if (response.getOutcome() == Outcome.OUTCOME_OK) {
            callback.onResponse(
                request,
                Responses.createUnknown(
                    "unconfirmed", "the answer to " + first.getOperationCase() + " has no result"));
          } else {
            // An earlier resend of a placeholder may take effect.
            Call call = new Call(request, callback);
            call.uncertain = call.write && !WriteIdentity.readFrom(request).clientId().isEmpty();
            callback.onResponse(request, RetryPolicy.getFinalResponse(call, response));
          }
        };
    submitCall(first, submitSecond, 0);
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
