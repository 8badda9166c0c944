package io.sunlog.client;

import io.sunlog.api.ChangeFields;
import io.sunlog.api.WriteIdentity;
import io.sunlog.api.v1.AnnounceSaleRequest;
import io.sunlog.api.v1.GetPolicyRequest;
import io.sunlog.api.v1.Outcome;
import io.sunlog.api.v1.RecoverRequest;
import io.sunlog.api.v1.Request;
import io.sunlog.api.v1.Response;
import io.sunlog.client.transport.Responses;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Completes an operator's request before its first attempt, so that any attempt may be repeated.
 */
record OperatorRequests(Dispatcher dispatcher, Submitter submitter) {
  private static final long MAX_SALE_DELAY_MILLIS = TimeUnit.DAYS.toMillis(30);

  private static final Request GET_POLICY =
      Request.newBuilder().setGetPolicy(GetPolicyRequest.getDefaultInstance()).build();

  /** Submits one step of a request, whose earlier steps have taken {@code usedTimeoutNanos}. */
  interface Submitter {
    void submitCall(Request request, ResponseCallback callback, long usedTimeoutNanos);
  }

  /** Returns whether each copy of {@code request} would be a new confirmation of a recovery. */
  static boolean needsRecoveryToken(Request request) {
    RecoverRequest recover = request.getRecover();
    return recover.getConfirm() && !recover.getPrepare() && recover.getToken().isEmpty();
  }

  /**
   * Submits a change to which the submitter gives an identity. The revision keeps an attempt that
   * is delayed beyond the timeout from undoing a later change.
   */
  void submitWithRevision(Request request, ResponseCallback callback) {
    Request change = fixOpening(request);
    if (ChangeFields.readExpectedRevision(change).isPresent()) {
      submitter.submitCall(change, callback, 0);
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

  /** Submits a change under a client id of its own. A replica would give each copy another. */
  void submitWithNewClientId(Request request, ResponseCallback callback) {
    Request change = fixOpening(request);
    submitSteps(
        Sequencer.CREATE_CLIENT,
        change,
        response -> {
          String clientId = response.getClient().getClientId();
          return clientId.isEmpty() ? null : new WriteIdentity(clientId, 1, 0).applyTo(change);
        },
        callback);
  }

  /** Gets a token first, so that all attempts start at most one recovery. */
  void submitRecovery(Request request, ResponseCallback callback) {
    RecoverRequest recover = request.getRecover();
    submitSteps(
        request.toBuilder().setRecover(recover.toBuilder().setPrepare(true)).build(),
        request,
        response -> {
          String token = response.getRecovery().getToken();
          return token.isEmpty()
              ? null
              : request.toBuilder().setRecover(recover.toBuilder().setToken(token)).build();
        },
        callback);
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
            submitter.submitCall(
                completed, callback, Math.max(1, dispatcher.getTimeNanos() - startNanos));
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
    submitter.submitCall(first, submitSecond, 0);
  }
}
