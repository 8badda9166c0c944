package io.sunlog.client;

import io.sunlog.api.WriteIdentity;
import io.sunlog.api.v1.ClientResult;
import io.sunlog.api.v1.CreateClientRequest;
import io.sunlog.api.v1.Outcome;
import io.sunlog.api.v1.Request;
import io.sunlog.api.v1.Response;
import io.sunlog.client.transport.Responses;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Gives the writes of one session their client id and sequence. Owned by the event loop. */
final class Sequencer {
  static final Request CREATE_CLIENT =
      Request.newBuilder().setCreateClient(CreateClientRequest.getDefaultInstance()).build();

  /** The limit on calls that wait for the client id or for the window. */
  static final int MAX_WAITING_CALLS = 16_384;

  /** Selects the session's gateway and connection. */
  final int routingKey;

  private final Dispatcher dispatcher;
  private final ArrayDeque<Call> waitingCalls = new ArrayDeque<>(1);
  private @Nullable SequenceWindow window;
  private boolean acquiringClientId;
  private boolean releasingCalls;
  private volatile @Nullable SessionState state;

  Sequencer(Dispatcher dispatcher, int routingKey, @Nullable SessionState state) {
    this.dispatcher = dispatcher;
    this.routingKey = routingKey;
    this.state = state;
    this.window = state == null ? null : new SequenceWindow(state);
  }

  /** Returns the client id and next sequence. Any thread may call it. */
  @Nullable SessionState getState() {
    return state;
  }

  /** Starts a new write, a resent write, or a request for the session's client id. */
  void startCall(Call call) {
    if (resolvePlaceholder(call)) {
      return;
    }
    WriteIdentity identity = call.identity;
    if (identity != null) {
      if (window != null && window.hasClientId(identity.clientId())) {
        window.recordResend(identity.sequence());
      }
      dispatcher.sendCall(call);
    } else if (waitingCalls.size() >= MAX_WAITING_CALLS) {
      String message = MAX_WAITING_CALLS + " writes of this session already wait to be sent";
      dispatcher.completeCall(call, Responses.createUnknown(Responses.OVERLOADED, message));
    } else {
      waitingCalls.add(call);
      releaseWaitingCalls();
    }
  }

  /** Updates the window with the final {@code response} of {@code call}. */
  void recordCompletion(Call call, Response response) {
    WriteIdentity identity = call.identity;
    if (identity != null && window != null && window.hasClientId(identity.clientId())) {
      // A restore makes every client id invalid.
      if (response.getReason().equals("session_expired")
          || response.getReason().equals("invalid_client_id")) {
        window = null;
        state = null;
      } else {
        boolean answered = response.getOutcome() != Outcome.OUTCOME_UNKNOWN;
        window.recordCompletion(identity.sequence(), answered);
      }
    }
    releaseWaitingCalls();
  }

  private void releaseWaitingCalls() {
    // Completing a call from the loop below reenters this method.
    if (releasingCalls || dispatcher.isClosed()) {
      return;
    }
    releasingCalls = true;
    while (!waitingCalls.isEmpty() && releaseCall(waitingCalls.element())) {
      waitingCalls.remove();
    }
    releasingCalls = false;
  }

  /** Returns false if {@code call} must wait. */
  private boolean releaseCall(Call call) {
    if (call.completed || resolvePlaceholder(call)) {
      return true;
    }
    if (window == null) {
      acquireClientId();
      return false;
    }
    if (!call.write) {
      var client = ClientResult.newBuilder().setClientId(window.getState().clientId());
      dispatcher.completeCall(
          call, Response.newBuilder().setOutcome(Outcome.OUTCOME_OK).setClient(client).build());
      return true;
    }
    if (!window.hasCapacity()) {
      return false;
    }
    WriteIdentity identity = window.takeSequence();
    state = window.getState();
    if (call.placeholder != null) {
      dispatcher.getPlaceholders().recordAssignment(call.placeholder, identity::applyTo);
    }
    call.identity = identity;
    call.request = identity.applyTo(call.request);
    dispatcher.sendCall(call);
    return true;
  }

  /** Sends or ends {@code call} if it may not be the first resend of its placeholder. */
  private boolean resolvePlaceholder(Call call) {
    if (call.placeholder == null) {
      return false;
    }
    if (dispatcher.getPlaceholders().isExpired(call.placeholder)) {
      dispatcher.completeCall(call, PlaceholderTable.EXPIRED);
      return true;
    }
    UnaryOperator<Request> assignment =
        dispatcher.getPlaceholders().findAssignment(call.placeholder);
    if (assignment != null) {
      call.placeholder = null;
      call.request = assignment.apply(call.request);
      call.identity = WriteIdentity.readFrom(call.request);
      call.uncertain = true;
      startCall(call);
    }
    return assignment != null;
  }

  private void acquireClientId() {
    if (!acquiringClientId) {
      acquiringClientId = true;
      dispatcher.startCall(new Call(CREATE_CLIENT, (request, response) -> adoptClientId(response)));
    }
  }

  private void adoptClientId(Response response) {
    String clientId = response.getClient().getClientId();
    if (!clientId.isEmpty()) {
      SessionState initialState = new SessionState(clientId, 1);
      window = new SequenceWindow(initialState);
      state = initialState;
    } else if (response.getOutcome() != Outcome.OUTCOME_UNKNOWN
        || RetryPolicy.isOverloaded(response)) {
      Response failure =
          response.getOutcome() == Outcome.OUTCOME_OK
              ? Responses.createUnreachable("the replica issued an empty client_id")
              : response;
      for (Call call : List.copyOf(waitingCalls)) {
        dispatcher.completeCall(call, failure);
      }
    }
    acquiringClientId = false;
    releaseWaitingCalls();
  }
}
