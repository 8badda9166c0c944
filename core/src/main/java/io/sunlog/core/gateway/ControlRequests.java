package io.sunlog.core.gateway;

import io.sunlog.core.context.ReplicaContext;
import io.sunlog.core.control.HostReports;
import io.sunlog.core.election.DisasterRecovery;
import io.sunlog.core.leader.Administrator;
import io.sunlog.core.log.ClientId;
import io.sunlog.core.log.Ticket;
import io.sunlog.core.message.Message;
import io.sunlog.core.peer.PeerTable;
import io.sunlog.core.quorum.Membership;
import io.sunlog.core.request.Outcome;
import io.sunlog.core.request.Request;
import io.sunlog.core.state.TermState;
import io.sunlog.core.support.Timeouts;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Holds operators' requests and requests for client ids until they have an outcome. They need no
 * credit: clients use all credits during an outage, which an operator's request may have to end.
 */
public final class ControlRequests {
  private static final int MAX_CLIENT_ID_REQUEST_COUNT = 1 << 17;
  private static final int MAX_OPERATOR_REQUEST_COUNT = 1024;

  /** A ticket that takes this much longer than the round trip dates its request too vaguely. */
  private static final long MAX_TICKET_JITTER_NANOS = 40 * Timeouts.MILLISECOND;

  private static final int MAX_TICKET_ATTEMPT_COUNT = 3;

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
  private final TermState terms;
  private final PeerTable peers;
  private final Router router;
  private final HostReports hosts;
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
      TermState terms,
      PeerTable peers,
      Router router,
      HostReports hosts,
      Administrator administrator,
      DisasterRecovery disasterRecovery) {
    this.context = context;
    this.terms = terms;
    this.peers = peers;
    this.router = router;
    this.hosts = hosts;
    this.administrator = administrator;
    this.disasterRecovery = disasterRecovery;
    sinceScan = context.startStopwatch();
  }

  public int getPendingCount() {
    return requestsById.size();
  }

  /** Admits a request from this replica's own client. */
  public void submitRequest(Request.Control request, Consumer<Outcome> callback) {
    if (request
        instanceof Request.TimestampedControl(Request.Administration inner, long receivedNanos)) {
      submitRequest(inner, callback, Math.max(0, context.getNowNanos() - receivedNanos));
    } else if (request instanceof Request.ReportSettings report) {
      hosts.publishSettings(report);
      callback.accept(new Outcome.Completed(0, new byte[0]));
    } else {
      submitRequest(request, callback, 0);
    }
  }

  /** {@code hostDelayNanos} dates a ticket, but does not count towards the timeout. */
  private void submitRequest(
      Request.Control request, Consumer<Outcome> callback, long hostDelayNanos) {
    if (request instanceof Request.Change change
        && !(change instanceof Request.Recover recover && !recover.confirmed())) {
      submitChange(change, callback, hostDelayNanos);
    } else if (request instanceof Request.PrepareChange prepare) {
      requestTicket(prepare, callback, context.getNowNanos(), hostDelayNanos, 1);
    } else {
      admitRequest(request, callback, null, context.getNowNanos());
    }
  }

  public void handleProxyRequest(int sender, long senderBootId, Message.ProxyRequest message) {
    if (message.request() instanceof Request.ReportSettings report) {
      hosts.recordSettings(sender, senderBootId, report);
      return;
    }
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
                sender,
                new Message.ProxyReply(
                    senderBootId, message.requestId(), convertSendTime(outcome, origin))),
        origin,
        context.getNowNanos());
  }

  /** Converts {@link Outcome.TicketIssued#sentNanos} for the replica of {@code origin}. */
  private Outcome convertSendTime(Outcome outcome, ProxyOrigin origin) {
    if (!(outcome instanceof Outcome.TicketIssued issued)) {
      return outcome;
    }
    Long localNanos = issued.sentNanos();
    return new Outcome.TicketIssued(
        issued.ticket(),
        issued.ageMillis(),
        localNanos == null || !context.isProtocolEnabled(3)
            ? null
            : hosts.estimateSentNanos(origin.sender(), origin.bootId(), localNanos));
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

  /** The steps are separate requests, so a late reply to the first cannot answer the second. */
  private void submitChange(
      Request.Change change, Consumer<Outcome> callback, long hostDelayNanos) {
    long arrivalNanos = context.getNowNanos();
    Consumer<Outcome> executeChange =
        outcome -> {
          if (outcome instanceof Outcome.TicketIssued issued) {
            long delayMillis = (context.getNowNanos() - arrivalNanos) / Timeouts.MILLISECOND;
            admitRequest(issued.createRequest(change, delayMillis), callback, null, arrivalNanos);
          } else {
            callback.accept(outcome);
          }
        };
    requestTicket(
        new Request.PrepareChange(change), executeChange, arrivalNanos, hostDelayNanos, 1);
  }

  /**
   * Gets a ticket that is dated {@code hostDelayNanos} before {@code arrivalNanos}. A slow attempt
   * may have been delayed before or after the leader read its clock, so it is repeated.
   */
  private void requestTicket(
      Request.PrepareChange request,
      Consumer<Outcome> callback,
      long arrivalNanos,
      long hostDelayNanos,
      int attempt) {
    long attemptNanos = context.getNowNanos();
    Consumer<Outcome> dateTicket =
        outcome -> {
          if (!(outcome instanceof Outcome.TicketIssued issued)
              || !context.isProtocolEnabled(3)
              || DisasterRecovery.isRecovery(request)) {
            callback.accept(outcome);
            return;
          }
          long roundTripNanos = estimateRoundTripToLeader();
          long expectedNanos = roundTripNanos + estimateTermConfirmationNanos();
          if (context.getNowNanos() - attemptNanos > expectedNanos + MAX_TICKET_JITTER_NANOS
              && attempt < MAX_TICKET_ATTEMPT_COUNT) {
            requestTicket(request, callback, arrivalNanos, hostDelayNanos, attempt + 1);
            return;
          }
          long receivedNanos = arrivalNanos - hostDelayNanos;
          long delayMillis =
              (attemptNanos - receivedNanos) / Timeouts.MILLISECOND
                  + estimateTransitMillis(issued.sentNanos(), attemptNanos, roundTripNanos);
          // The rest of a long round trip may lie on either side of the ticket's time. It is
          // omitted
          // from the age, so that it counts like a caller's wait.
          long unattributedMillis =
              Math.max(
                  0,
                  Math.min(roundTripNanos, context.getNowNanos() - attemptNanos)
                          / Timeouts.MILLISECOND
                      - 2 * Ticket.MAX_TRANSIT_MILLIS);
          int ageMillis =
              Math.clamp(
                  (context.getNowNanos() - receivedNanos) / Timeouts.MILLISECOND
                      - unattributedMillis,
                  0,
                  Integer.MAX_VALUE);
          callback.accept(
              new Outcome.TicketIssued(issued.ticket().subtractMillis(delayMillis), ageMillis));
        };
    admitRequest(request, dateTicket, null, arrivalNanos);
  }

  /**
   * Returns the time from {@code attemptNanos} to the request's arrival at the leader: half of
   * {@code roundTripNanos}, plus the request's delay relative to the heartbeats, which {@code
   * sentNanos} gives. Only the former can be too high, and the leader's deferral of an
   * acknowledgement covers it.
   */
  private long estimateTransitMillis(
      @Nullable Long sentNanos, long attemptNanos, long roundTripNanos) {
    long transitMillis =
        Math.min(roundTripNanos / 2 / Timeouts.MILLISECOND, Ticket.MAX_TRANSIT_MILLIS);
    if (sentNanos == null) {
      return transitMillis;
    }
    // The limit bounds the effect of a clock step on sentNanos.
    long maxExcessNanos = Math.max(0, context.getNowNanos() - attemptNanos - roundTripNanos);
    long excessMillis =
        Math.clamp(sentNanos - attemptNanos, 0, maxExcessNanos) / Timeouts.MILLISECOND;
    return transitMillis + excessMillis;
  }

  /** Returns the leader's round trip to the nearest quorum that can confirm its term. */
  private long estimateTermConfirmationNanos() {
    int leader = terms.getLeader();
    if (leader == Membership.NO_REPLICA) {
      return 0;
    }
    Message.Heartbeat heartbeat = peers.getLastHeartbeat(leader);
    int[] roundTripsMicros =
        heartbeat == null ? peers.getAllRoundTripsMicros() : heartbeat.roundTripMicros();
    return estimateAddedDelayNanos(leader, roundTripsMicros)
        + 1000L
            * Arrays.stream(roundTripsMicros)
                .filter(micros -> micros >= 0)
                .sorted()
                .limit(context.getMembership().getTermConfirmationQuorum())
                .max()
                .orElse(0);
  }

  /**
   * Returns by how much the proxy's round trip to {@code leader} exceeds that in {@code
   * roundTripsMicros}, which are outdated if this replica does not reach the leader.
   */
  private long estimateAddedDelayNanos(int leader, int[] roundTripsMicros) {
    int proxy = router.getProxy();
    if (proxy == Membership.NO_REPLICA || peers.isConnected(leader)) {
      return 0;
    }
    Message.Heartbeat heartbeat = peers.getLastHeartbeat(proxy);
    return heartbeat == null
        ? 0
        : 1000L * Math.max(0, heartbeat.roundTripMicros()[leader] - roundTripsMicros[proxy]);
  }

  /** Returns the round trip in nanoseconds, through the proxy if there is one. */
  private long estimateRoundTripToLeader() {
    int executor = router.getRoute().executor();
    int leader = terms.getLeader();
    if (executor == Membership.NO_REPLICA) {
      return 0;
    }
    long micros = Math.max(0, peers.getRoundTripMicros(executor));
    if (leader != Membership.NO_REPLICA) {
      Message.Heartbeat proxy = peers.getLastHeartbeat(executor);
      micros +=
          Math.max(
              0,
              proxy == null ? peers.getRoundTripMicros(leader) : proxy.roundTripMicros()[leader]);
    }
    return micros * 1000;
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
      long ageNanos = context.getNowNanos() - pending.arrivalNanos;
      // From protocol 3 on, an announcement's delay counts from the time of its ticket.
      Request.Control request =
          context.isProtocolEnabled(3)
              ? pending.request
              : router.adjustDelay(pending.request, ageNanos, executor);
      context.sendMessage(executor, new Message.ProxyRequest(pending.id, request));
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

  /** A proxy executes requests itself, except those that only the leader can. */
  private int chooseExecutorAsProxy(Request.Control request, int sender) {
    return request instanceof Request.Administration
            && !DisasterRecovery.isRecovery(request)
            && router.canActAsProxy()
            && terms.getLeader() != sender
        ? terms.getLeader()
        : context.getSelf();
  }

  private void executeLocally(PendingRequest pending) {
    switch (pending.request) {
      case Request.IssueClientId _ -> {
        if (pending.origin == null ? router.isServing() : router.canActAsProxy()) {
          var clientId =
              new ClientId(terms.getHighestKnownCommitIndex(), context.getRandom().nextLong());
          completeRequest(pending, new Outcome.ClientIdIssued(clientId));
        }
      }
      case Request.TimestampedControl _, Request.ReportSettings _ ->
          throw new IllegalStateException(
              "a request that never waits is pending: " + pending.request);
      case Request.Administration request when !DisasterRecovery.isRecovery(request) ->
          administrator.executeRequest(request, outcome -> completeRequest(pending, outcome));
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
