package io.sunlog.core.gateway;

import io.sunlog.core.election.TermState;
import io.sunlog.core.host.LocalState;
import io.sunlog.core.host.ReplicaContext;
import io.sunlog.core.host.Timeouts;
import io.sunlog.core.leader.Administrator;
import io.sunlog.core.leader.ProposalQueue;
import io.sunlog.core.log.ClientId;
import io.sunlog.core.log.Payload;
import io.sunlog.core.log.Ticket;
import io.sunlog.core.message.Message;
import io.sunlog.core.quorum.Membership;
import io.sunlog.core.read.ReadCoordinator;
import io.sunlog.core.recovery.DisasterRecovery;
import io.sunlog.core.recovery.Recovery;
import io.sunlog.core.request.Outcome;
import io.sunlog.core.request.Request;
import io.sunlog.core.session.SessionTable;
import io.sunlog.core.tuning.LoadMeter;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Holds each request until it has an outcome, and repeats it along whichever route works. */
public final class Gateway {
  private final ReplicaContext context;
  private final TermState terms;
  private final Recovery recovery;
  private final Router router;
  private final WriteTracker writes;
  private final ReadCoordinator reads;
  private final Administrator administrator;
  private final DisasterRecovery disasterRecovery;
  private final LoadMeter loadMeter;
  private final AdmissionControl admission;
  private final ResendPolicy resends;
  private final BiConsumer<PendingRequest, Outcome> onCompletion = this::finishRequest;
  private final ReplicaContext.Stopwatch sinceScan;

  private final RequestTable pendingRequests = new RequestTable();
  private final Map<PendingRequest.Origin, PendingRequest> proxiedRequests = new HashMap<>();

  private int observedLeader = Membership.NO_REPLICA;
  private long lastRequestId;
  private Router.Route route;

  /** The parts of a replica that execute requests. */
  public record Executors(
      ProposalQueue proposals,
      ReadCoordinator reads,
      Administrator administrator,
      DisasterRecovery disasterRecovery) {}

  public Gateway(
      ReplicaContext context,
      LocalState local,
      Recovery recovery,
      Router router,
      Executors executors,
      LoadMeter loadMeter) {
    this.context = context;
    this.terms = local.terms();
    this.recovery = recovery;
    this.router = router;
    this.loadMeter = loadMeter;
    admission = new AdmissionControl(context, local.peers());
    writes = new WriteTracker(local, executors.proposals(), executors.reads());
    reads = executors.reads();
    administrator = executors.administrator();
    disasterRecovery = executors.disasterRecovery();
    resends = new ResendPolicy(context, router);
    sinceScan = context.startStopwatch();
    route = router.getRoute();
  }

  public int getPendingCount() {
    return pendingRequests.getRequestCount();
  }

  /** Admits a request from this replica's own client. */
  public void submitRequest(Request request, Consumer<Outcome> callback) {
    loadMeter.recordArrival(request);
    if (request instanceof Request.Change change
        && !(change instanceof Request.Recover recover && !recover.confirmed())) {
      submitChange(change, callback);
    } else {
      admitRequest(request, callback, null, context.getNowNanos());
    }
  }

  /** The steps are separate requests, so a late reply to the first cannot answer the second. */
  private void submitChange(Request.Change change, Consumer<Outcome> callback) {
    long arrivalNanos = context.getNowNanos();
    Consumer<Outcome> executeChange =
        outcome -> {
          if (outcome instanceof Outcome.TicketIssued(Ticket ticket)) {
            long delayMillis = (context.getNowNanos() - arrivalNanos) / Timeouts.MILLISECOND;
            admitRequest(
                new Request.ExecuteChange(change, ticket.subtractDelay(delayMillis)),
                callback,
                null,
                arrivalNanos);
          } else {
            callback.accept(outcome);
          }
        };
    admitRequest(new Request.PrepareChange(change), executeChange, null, arrivalNanos);
  }

  public void handleProxyRequest(int sender, long senderBootId, Message.ProxyRequest message) {
    PendingRequest.Origin origin =
        new PendingRequest.Origin(sender, senderBootId, message.requestId());
    PendingRequest earlier = proxiedRequests.get(origin);
    if (earlier == null) {
      admitRequest(
          message.request(),
          outcome ->
              context.sendMessage(
                  sender, new Message.ProxyReply(senderBootId, message.requestId(), outcome)),
          origin,
          context.getNowNanos());
    } else if (earlier.request instanceof Request.Administration
        || (earlier.request instanceof Request.Write && router.isServing())) {
      attemptRequest(earlier);
    }
  }

  public void handleProxyReply(Message.ProxyReply reply) {
    PendingRequest pending =
        reply.requesterBootId() == context.getBootId()
            ? pendingRequests.findRequest(reply.requestId())
            : null;
    if (pending != null) {
      pending.complete(reply.outcome());
    }
  }

  public void handleAppliedCommand(
      Payload.ClientCommand command, SessionTable.Execution execution, long logTimeMillis) {
    writes.handleAppliedCommand(command, execution, logTimeMillis);
  }

  /** Repeats the requests that this replica executes, as a snapshot may hide their entries. */
  public void resendAllRequests() {
    pendingRequests
        .selectRequests(pending -> chooseExecutor(pending) == context.getSelf())
        .forEach(this::repeatRequest);
  }

  public void advanceTime() {
    router.advanceTime();
    resends.advanceTime();
    observeLeaderChange();
    if (sinceScan.restartIfElapsed(Timeouts.HEARTBEAT_INTERVAL)) {
      pendingRequests.selectRequests(this::isOverdue).forEach(this::handleOverdueRequest);
      PendingRequest oldest = pendingRequests.findOldestRequest();
      long oldestAgeNanos = oldest == null ? 0 : context.getNowNanos() - oldest.arrivalNanos;
      admission.updateLimit(
          pendingRequests.getRequestCount() - proxiedRequests.size(),
          oldestAgeNanos,
          isLeaderReachable());
    }
  }

  public void flush() {
    Router.Route newRoute = router.getRoute();
    if (!newRoute.equals(route)) {
      boolean repeatsOthers =
          newRoute.executor() != route.executor()
              || (newRoute.leaderReachable() && newRoute.executor() == context.getSelf());
      route = newRoute;
      pendingRequests
          .selectRequests(
              pending ->
                  pending.request instanceof Request.Write
                      ? needsRerouting(pending)
                      : repeatsOthers)
          .forEach(this::repeatRequest);
    }
    writes.proposeHeldWrites();
  }

  private void observeLeaderChange() {
    int leader = terms.getLeader();
    if (router.isAwaitingHandoff()
        || (leader != observedLeader
            && observedLeader != Membership.NO_REPLICA
            && leader != Membership.NO_REPLICA)) {
      admission.recordLeaderChange();
    }
    observedLeader = leader == Membership.NO_REPLICA ? observedLeader : leader;
  }

  private void admitRequest(
      Request request,
      Consumer<Outcome> callback,
      PendingRequest.@Nullable Origin origin,
      long arrivalNanos) {
    String violation = findViolatedLimit(request);
    if (violation != null) {
      callback.accept(new Outcome.Refused(violation));
    } else if (!admission.tryAdmit(request)) {
      loadMeter.recordRefusal();
      callback.accept(new Outcome.Unknown(Outcome.Reason.OVERLOADED));
    } else {
      PendingRequest pending =
          new PendingRequest(
              ++lastRequestId, request, callback, arrivalNanos, origin, onCompletion);
      pendingRequests.addRequest(pending);
      if (origin != null) {
        proxiedRequests.put(origin, pending);
      }
      attemptRequest(pending);
    }
  }

  private static @Nullable String findViolatedLimit(Request request) {
    int maxBytes = Payload.ClientCommand.MAX_COMMAND_BYTES;
    return switch (request) {
      case Request.Write write when write.command().sequence() < 1 ->
          "sequence must be at least 1, not " + write.command().sequence();
      case Request.Write write when write.command().command().length > maxBytes ->
          "the command exceeds " + maxBytes + " bytes";
      case Request.Read read when read.query().length > maxBytes ->
          "the query exceeds " + maxBytes + " bytes";
      default -> null;
    };
  }

  /** A peer repeats its own administrative request, so a copy here need not be repeated. */
  private void repeatRequest(PendingRequest pending) {
    if (pending.origin == null || !(pending.request instanceof Request.Administration)) {
      attemptRequest(pending);
    }
  }

  private void attemptRequest(PendingRequest pending) {
    pending.attemptLeader = terms.getLeader();
    int executor = chooseExecutor(pending);
    resends.recordAttempt(pending, executor, route.term());
    if (executor == context.getSelf()) {
      executeLocally(pending);
    } else if (executor != Membership.NO_REPLICA) {
      long ageNanos = context.getNowNanos() - pending.arrivalNanos;
      context.sendMessage(
          executor,
          new Message.ProxyRequest(
              pending.id, router.adjustDelay(pending.request, ageNanos, executor)));
    }
  }

  /** A write that cannot reach the leader stays unsent, so that it leaves as soon as it can. */
  private int chooseExecutor(PendingRequest pending) {
    int executor =
        pending.origin == null
            ? chooseExecutorForClient(pending.request)
            : chooseExecutorAsProxy(pending.request, pending.origin.sender());
    return executor == context.getSelf()
            && pending.request instanceof Request.Write
            && !route.leaderReachable()
        ? Membership.NO_REPLICA
        : executor;
  }

  private int chooseExecutorForClient(Request request) {
    return switch (request) {
      case Request.Administration _ when DisasterRecovery.isRecovery(request) ->
          disasterRecovery.findBestSurvivor();
      case Request.Administration _ when route.executor() == context.getSelf() -> terms.getLeader();
      default -> route.executor();
    };
  }

  /** A proxy executes requests itself, except those that only the leader can. */
  private int chooseExecutorAsProxy(Request request, int sender) {
    return request instanceof Request.Administration
            && !DisasterRecovery.isRecovery(request)
            && router.isServing()
            && terms.getLeader() != sender
        ? terms.getLeader()
        : context.getSelf();
  }

  private void executeLocally(PendingRequest pending) {
    switch (pending.request) {
      case Request.Write write -> writes.proposeWrite(pending, write.command());
      case Request.ReadRequest _ -> {
        if (!pending.registered && recovery.isVoter()) {
          pending.registered = true;
          reads.addRequest(pending.id, pending);
        }
      }
      case Request.IssueClientId _ -> {
        if (router.isServing()) {
          pending.complete(
              new Outcome.ClientIdIssued(
                  new ClientId(terms.getHeardCommitIndex(), context.getRandom().nextLong())));
        }
      }
      case Request.Administration request when !DisasterRecovery.isRecovery(request) ->
          administrator.executeRequest(request, pending::complete);
      case Request.Administration request -> {
        Outcome outcome = disasterRecovery.executeRequest(request);
        if (outcome != null) {
          pending.complete(outcome);
        }
      }
    }
  }

  private boolean isOverdue(PendingRequest pending) {
    return context.getNowNanos() - pending.arrivalNanos >= Timeouts.REQUEST
        || (pending.request instanceof Request.Write && needsRerouting(pending))
        || resends.isDueAfterInterval(pending, admission.getResendIntervalNanos())
        || (pending.request instanceof Request.Administration
            && pending.attemptLeader != terms.getLeader())
        || (pending.request instanceof Request.IssueClientId && router.isServing());
  }

  private boolean needsRerouting(PendingRequest write) {
    return resends.needsRerouting(write, chooseExecutor(write), route.term());
  }

  private void handleOverdueRequest(PendingRequest pending) {
    if (context.getNowNanos() - pending.arrivalNanos < Timeouts.REQUEST) {
      repeatRequest(pending);
    } else {
      pending.complete(
          new Outcome.Unknown(
              isLeaderReachable() ? Outcome.Reason.TIMEOUT : Outcome.Reason.NO_LEADER));
    }
  }

  private boolean isLeaderReachable() {
    return terms.hasRecentLeaderMessage() || router.getProxy() != Membership.NO_REPLICA;
  }

  private void finishRequest(PendingRequest pending, Outcome outcome) {
    pendingRequests.removeRequest(pending);
    admission.recordCompletion(pending.request, outcome);
    resends.recordCompletion(pending, outcome);
    if (pending.registered && pending.request instanceof Request.Write write) {
      writes.forgetWrite(pending, write.command());
    }
    if (pending.origin != null) {
      proxiedRequests.remove(pending.origin);
    } else {
      loadMeter.recordAnswer(
          pending.request, outcome, context.getNowNanos() - pending.arrivalNanos);
    }
    pending.callback.accept(outcome);
  }
}
