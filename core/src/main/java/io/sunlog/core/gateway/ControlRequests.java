package io.sunlog.core.gateway;

import io.sunlog.core.consensus.election.DisasterRecovery;
import io.sunlog.core.consensus.leader.Administrator;
import io.sunlog.core.execution.Applier;
import io.sunlog.core.model.log.ChangeResult;
import io.sunlog.core.model.log.ClientId;
import io.sunlog.core.model.log.OperatorCommand;
import io.sunlog.core.model.log.Payload;
import io.sunlog.core.model.log.WriteId;
import io.sunlog.core.model.message.Message;
import io.sunlog.core.model.quorum.Membership;
import io.sunlog.core.model.request.Outcome;
import io.sunlog.core.model.request.RecoveryToken;
import io.sunlog.core.model.request.Request;
import io.sunlog.core.model.support.Timeouts;
import io.sunlog.core.state.context.ReplicaContext;
import io.sunlog.core.state.durable.TermView;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Holds operators' requests and requests for client ids until they have an outcome. They need no
 * credit: clients use all credits during an outage, which an operator's request may have to end.
 */
public final class ControlRequests {
  private static final int MAX_CLIENT_ID_REQUEST_COUNT = 1 << 17;
  private static final int MAX_OPERATOR_REQUEST_COUNT = 1024;

  private static final class PendingRequest {
    final long id;
    final Request.Control request;
    final Consumer<Outcome> callback;
    final long arrivalNanos;

    /** Null for a request from this replica's own client. */
    final @Nullable ProxyOrigin origin;

    long attemptNanos;

    PendingRequest(
        long id,
        Request.Control request,
        Consumer<Outcome> callback,
        long arrivalNanos,
        @Nullable ProxyOrigin origin) {
      this.id = id;
      this.request = request;
      this.callback = callback;
      this.arrivalNanos = arrivalNanos;
      this.origin = origin;
    }
  }

  /** What decides where a request goes, and whether it can be executed there. */
  private record Routing(Router.Route route, int leader, boolean serving) {}

  private final ReplicaContext context;
  private final TermView terms;
  private final Router router;
  private final Applier applier;
  private final Administrator administrator;
  private final DisasterRecovery disasterRecovery;
  private final Map<Long, PendingRequest> requestsById = new LinkedHashMap<>();
  private final Map<ProxyOrigin, PendingRequest> requestsByOrigin = new HashMap<>();
  private final ReplicaContext.Stopwatch sinceScan;
  private @Nullable Routing routing;
  private int operatorRequestCount;
  private long lastRequestId;

  public ControlRequests(
      ReplicaContext context,
      TermView terms,
      Router router,
      Applier applier,
      Administrator administrator,
      DisasterRecovery disasterRecovery) {
    this.context = context;
    this.terms = terms;

    this.router = router;
    this.applier = applier;
    this.administrator = administrator;
    this.disasterRecovery = disasterRecovery;
    sinceScan = context.startStopwatch();
  }

  public int getPendingCount() {
    return requestsById.size();
  }

  /** Admits a request from this replica's own client. */
  public void submitRequest(Request.Control request, Consumer<Outcome> callback) {
    Request.Control validated;
    try {
      validated = validateRequest(request);
    } catch (IllegalArgumentException invalid) {
      callback.accept(new Outcome.Refused(String.valueOf(invalid.getMessage())));
      return;
    }
    switch (validated) {
      case Request.AnonymousChange change
          when terms.hasRecentLeaderMessage() && terms.getHighestKnownCommitIndex() > 0 ->
          admitRequest(
              addClientId(change, createClientId()), callback, null, context.getNowNanos());
      case Request.AnonymousChange change ->
          submitSteps(
              new Request.IssueClientId(),
              outcome ->
                  outcome instanceof Outcome.ClientIdIssued(ClientId clientId)
                      ? addClientId(change, clientId)
                      : null,
              callback);
      case Request.Recover recover when recover.confirmed() ->
          submitSteps(
              new Request.PrepareRecovery(recover),
              outcome ->
                  outcome instanceof Outcome.TokenIssued(RecoveryToken token)
                      ? new Request.ConfirmRecovery(recover, token)
                      : null,
              callback);
      default -> admitRequest(validated, callback, null, context.getNowNanos());
    }
  }

  /** Answers the copies of {@code change}, which this replica has applied with {@code result}. */
  public void completeChange(Payload.OperatorChange change, ChangeResult result) {
    if (operatorRequestCount == 0) {
      return;
    }
    Outcome outcome =
        ChangeOutcomes.createOutcome(change, result, context.getMembership(), applier.getPolicy());
    Request copy = new Request.ExecuteChange(change.withObjection(""));
    requestsById.values().stream()
        .filter(pending -> pending.request.equals(copy))
        .toList()
        .forEach(pending -> completeRequest(pending, outcome));
  }

  public void handleProxyRequest(int sender, long senderBootId, Message.ProxyRequest message) {
    ProxyOrigin origin = new ProxyOrigin(sender, senderBootId, message.requestId());
    PendingRequest earlier = requestsByOrigin.get(origin);
    if (earlier != null) {
      attemptRequest(earlier);
      return;
    }
    admitRequest(
        message.request(),
        outcome ->
            context.sendMessage(
                sender, new Message.ProxyReply(senderBootId, message.requestId(), outcome)),
        origin,
        context.getNowNanos());
  }

  public void handleProxyReply(Message.ProxyReply reply) {
    PendingRequest pending = requestsById.get(reply.requestId());
    if (pending != null && reply.requesterBootId() == context.getBootId()) {
      completeRequest(pending, reply.outcome());
    }
  }

  public void advanceTime() {
    Routing newRouting = new Routing(router.getRoute(), terms.getLeader(), router.isServing());
    boolean rerouted = !newRouting.equals(routing);
    routing = newRouting;
    if (!rerouted && !sinceScan.restartIfElapsed(Gateway.SCAN_INTERVAL_NANOS)) {
      return;
    }
    long nowNanos = context.getNowNanos();
    for (PendingRequest pending : List.copyOf(requestsById.values())) {
      // A peer repeats its own operator's request, so a copy here need not be repeated.
      boolean repeatable =
          pending.origin == null || pending.request instanceof Request.IssueClientId;
      if (nowNanos - pending.arrivalNanos >= Timeouts.REQUEST_TIMEOUT_NANOS) {
        completeRequest(pending, router.createTimeoutOutcome());
      } else if (repeatable
          && (rerouted || nowNanos - pending.attemptNanos >= Timeouts.RESEND_INTERVAL_NANOS)) {
        attemptRequest(pending);
      }
    }
  }

  /** Gives {@code outcome} to this replica's own clients, as the replica has stopped. */
  public void abortRequests(Outcome outcome) {
    for (PendingRequest pending : List.copyOf(requestsById.values())) {
      if (pending.origin == null) {
        completeRequest(pending, outcome);
      }
    }
  }

  /** Checks what does not depend on the log, so a refusal holds for every copy of a change. */
  private Request.Control validateRequest(Request.Control request) {
    Membership membership = context.getMembership();
    switch (request) {
      case Request.Change change -> {
        OperatorCommand command = change.createCommand(membership, context.getWallTimeMillis());
        return validateRequest(
            new Request.AnonymousChange(command, Payload.OperatorChange.ANY_REVISION));
      }
      case Request.AnonymousChange change -> change.command().validateFor(membership);
      case Request.ExecuteChange(Payload.OperatorChange change) ->
          change.validateRequest(membership);
      default -> {}
    }
    return request;
  }

  private static Request.Control addClientId(Request.AnonymousChange change, ClientId clientId) {
    return new Request.ExecuteChange(
        new Payload.OperatorChange(
            new WriteId(clientId, 1, 0), change.expectedRevision(), change.command()));
  }

  private ClientId createClientId() {
    return new ClientId(terms.getHighestKnownCommitIndex(), context.getRandom().nextLong());
  }

  /**
   * Executes {@code first}, and then the request that {@code createSecond} returns for its outcome,
   * if any. They share one timeout, but not their ids: a late reply to one cannot answer the other.
   */
  private void submitSteps(
      Request.Control first,
      Function<Outcome, Request.@Nullable Control> createSecond,
      Consumer<Outcome> callback) {
    long arrivalNanos = context.getNowNanos();
    Consumer<Outcome> submitSecond =
        outcome -> {
          Request.Control second = createSecond.apply(outcome);
          if (second == null) {
            callback.accept(outcome);
          } else {
            admitRequest(second, callback, null, arrivalNanos);
          }
        };
    admitRequest(first, submitSecond, null, arrivalNanos);
  }

  private void admitRequest(
      Request.Control request,
      Consumer<Outcome> callback,
      @Nullable ProxyOrigin origin,
      long arrivalNanos) {
    boolean fromOperator = request instanceof Request.Administration;
    if (fromOperator
        ? operatorRequestCount >= MAX_OPERATOR_REQUEST_COUNT
        : requestsById.size() >= MAX_CLIENT_ID_REQUEST_COUNT) {
      callback.accept(RequestChannel.OVERLOADED);
      return;
    }
    var pending = new PendingRequest(++lastRequestId, request, callback, arrivalNanos, origin);
    requestsById.put(pending.id, pending);
    operatorRequestCount += fromOperator ? 1 : 0;
    if (origin != null) {
      requestsByOrigin.put(origin, pending);
    }
    attemptRequest(pending);
  }

  private void attemptRequest(PendingRequest pending) {
    pending.attemptNanos = context.getNowNanos();
    int executor =
        pending.origin == null
            ? chooseExecutorForClient(pending.request)
            : chooseExecutorAsProxy(pending.request, pending.origin.sender());
    if (executor == context.getSelf()) {
      executeLocally(pending);
    } else if (executor != Membership.NO_REPLICA) {
      context.sendMessage(executor, new Message.ProxyRequest(pending.id, pending.request));
    }
  }

  private int chooseExecutorForClient(Request.Control request) {
    if (DisasterRecovery.isRecovery(request)) {
      return disasterRecovery.findBestSurvivor();
    }
    int executor = router.getRoute().executor();
    return request instanceof Request.Administration && executor == context.getSelf()
        ? terms.getLeader()
        : executor;
  }

  /** A proxy passes on what only the leader can execute, and what follows its own offer. */
  private int chooseExecutorAsProxy(Request.Control request, int sender) {
    if (DisasterRecovery.isRecovery(request)) {
      return context.getSelf();
    }
    int executor = router.findExecutorFor(sender);
    return request instanceof Request.Administration
            && executor == context.getSelf()
            && router.canActAsProxy()
            && terms.getLeader() != sender
        ? terms.getLeader()
        : executor;
  }

  private void executeLocally(PendingRequest pending) {
    switch (pending.request) {
      case Request.IssueClientId _ -> {
        if (pending.origin == null ? router.isServing() : router.canActAsProxy()) {
          completeRequest(pending, new Outcome.ClientIdIssued(createClientId()));
        }
      }
      case Request.ExecuteChange(Payload.OperatorChange change) ->
          administrator.submitChange(change);
      case Request.ReadPolicy _ ->
          administrator.readPolicy(outcome -> completeRequest(pending, outcome));
      case Request.ExplainPlan _ ->
          administrator.explainPlan(outcome -> completeRequest(pending, outcome));
      case Request.Change _, Request.AnonymousChange _ ->
          throw new IllegalStateException(
              "a change without a client id is pending: " + pending.request);
      case Request.Administration request -> {
        Outcome outcome = disasterRecovery.executeRequest(request);
        if (outcome != null) {
          completeRequest(pending, outcome);
        }
      }
    }
  }

  /** Several attempts may offer an outcome, and the first is taken. */
  private void completeRequest(PendingRequest pending, Outcome outcome) {
    if (requestsById.remove(pending.id) == null) {
      return;
    }
    operatorRequestCount -= pending.request instanceof Request.Administration ? 1 : 0;
    if (pending.origin != null) {
      requestsByOrigin.remove(pending.origin);
    }
    pending.callback.accept(outcome);
  }
}
