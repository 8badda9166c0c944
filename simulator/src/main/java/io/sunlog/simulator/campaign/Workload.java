package io.sunlog.simulator.campaign;

import io.sunlog.api.StalenessField;
import io.sunlog.api.WriteIdentity;
import io.sunlog.api.v1.Request;
import io.sunlog.api.v1.Response;
import io.sunlog.core.model.request.Outcome;
import io.sunlog.core.state.context.ProtocolEvent;
import io.sunlog.simulator.cluster.Call;
import io.sunlog.simulator.cluster.ClientSession;
import io.sunlog.simulator.cluster.SimulatedCaller;
import io.sunlog.simulator.cluster.SimulatedCluster;
import io.sunlog.simulator.invariant.RareState;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Clients that send requests at a steady mean rate, whether or not answers come. A write is retried
 * unchanged at other gateways, sometimes long after its answer.
 */
final class Workload {
  private static final int MAX_ATTEMPT_COUNT = 4;

  private final SimulatedCluster cluster;
  private final RandomChoices choices;
  private final RandomRequests requests;
  private final @Nullable ClientSession[] sessions;
  private final List<SimulatedCaller> callers;
  private final int meanGapMicros;
  private List<Integer> holders = List.of();
  private boolean stopped;
  private boolean paused;
  private boolean createsSessions = true;
  private boolean sendsStaleReads;

  Workload(SimulatedCluster cluster, RandomChoices choices) {
    this.cluster = cluster;
    this.choices = choices;
    requests = new RandomRequests(choices);
    sessions = new ClientSession[choices.drawInteger(2, 8)];
    meanGapMicros = choices.drawLogUniform(15_000, 80_000);
    // Unlike the default caller, these get tokens only from their own reads.
    callers =
        List.of(
            new SimulatedCaller(cluster::getNowNanos), new SimulatedCaller(cluster::getNowNanos));
    callers.getLast().setSendsTokens(false);
    configureClock(callers.getFirst());
    configureClock(cluster.getDefaultCaller());
  }

  private void configureClock(SimulatedCaller caller) {
    caller.getClock().setRate(ClockFaults.drawClockRate(choices));
    caller.setMinTokenAge(
        choices.drawBoolean(0.6)
            ? choices.drawDuration(500, 1000)
            : choices.drawDuration(10, 6000));
  }

  void startClients() {
    cluster.addEventListener(
        event -> {
          if (event.kind() == ProtocolEvent.GRANT_APPENDED) {
            holders = cluster.getHolders(event.replica());
          }
        });
    cluster.scheduleAction(Duration.ZERO, this::sendNextRequest);
  }

  void addStaleReads() {
    sendsStaleReads = true;
    cluster.enableStaleReads();
  }

  void addPresales() {
    requests.addPresales();
  }

  void addScheduledSales() {
    requests.addSchedules(new RandomSchedules(cluster, choices));
  }

  void addStreams() {
    requests.addStreams();
  }

  void addTransactions() {
    requests.addTransactions();
  }

  void pauseClients() {
    paused = true;
  }

  /** New sessions would evict those of a liveness check from a small session table. */
  void resumeClientsWithoutNewSessions() {
    paused = false;
    createsSessions = false;
  }

  void stopClients() {
    stopped = true;
  }

  private void sendNextRequest() {
    if (stopped) {
      return;
    }
    cluster.scheduleAction(
        Duration.ofNanos(1000L * choices.drawIndex(2 * meanGapMicros)), this::sendNextRequest);
    if (paused) {
      return;
    }
    int client = choices.drawIndex(sessions.length);
    ClientSession session = sessions[client];
    if (session == null || choices.drawBoolean(0.02)) {
      requestSession(client);
    } else if (choices.drawBoolean(0.08)) {
      sendBurst();
    } else if (choices.drawBoolean(0.4)) {
      sendRead(requests.drawRead());
    } else {
      Request write = session.assignSequence(requests.drawWrite());
      sendWrite(client, drawGateway(), write, 1);
      if (choices.drawBoolean(0.01)) {
        // Another body under the same sequence.
        sendWrite(
            client, drawGateway(), WriteIdentity.readFrom(write).applyTo(requests.drawWrite()), 1);
      }
    }
  }

  /** Sends requests of several clients and callers to one gateway, where they share batches. */
  private void sendBurst() {
    int gateway = drawGateway();
    for (int remaining = 2 + choices.drawIndex(5); remaining > 0; remaining--) {
      int client = choices.drawIndex(sessions.length);
      ClientSession session = sessions[client];
      if (session != null) {
        sendWrite(client, gateway, session.assignSequence(requests.drawWrite()), 1);
      }
      cluster.submitRequest(choices.drawElement(callers), gateway, requests.drawRead());
    }
  }

  private void requestSession(int client) {
    if (!createsSessions) {
      return;
    }
    Call call =
        cluster.submitRequest(
            drawGateway(), new io.sunlog.core.model.request.Request.IssueClientId());
    call.setCallback(
        () -> {
          if (call.isOk()) {
            sessions[client] = new ClientSession(call.getResponse().getClient().getClientId());
          }
        });
  }

  /** A second read right after the answer exposes a read that saw more than it should have. */
  private void sendRead(Request read) {
    // The holders may be out of date, which sends reads to those that have lost their grants.
    int gateway =
        holders.isEmpty() || choices.drawBoolean(0.6)
            ? drawGateway()
            : choices.drawElement(holders);
    SimulatedCaller caller =
        choices.drawBoolean(0.7) ? cluster.getDefaultCaller() : choices.drawElement(callers);
    int maxStalenessMillis =
        sendsStaleReads && choices.drawBoolean(0.7) ? choices.drawLogUniform(10, 30_000) : 0;
    Call call =
        cluster.submitRequest(
            caller,
            gateway,
            maxStalenessMillis == 0 ? read : StalenessField.applyTo(read, maxStalenessMillis));
    call.setCallback(
        () -> {
          if (!stopped && call.isOk() && choices.drawBoolean(0.2)) {
            sendRead(read);
          }
        });
  }

  private void sendWrite(int client, int gateway, Request write, int attemptCount) {
    Call call = cluster.submitRequest(gateway, write);
    call.setCallback(
        () -> {
          if (call.getOutcome() instanceof Outcome.Written) {
            RareState state = classifyWrite(write, call.getResponse());
            if (state != null) {
              cluster.getCoverage().countState(state);
            }
          }
          if (call.getOutcome() instanceof Outcome.SessionExpired) {
            sessions[client] = null;
          } else if (call.isOk() && !stopped) {
            Request read = requests.observeWrite(write, call.getResponse());
            sendRead(read);
            if (choices.drawBoolean(0.1)) {
              cluster
                  .getReplicas()
                  .forEach(replica -> cluster.submitRequest(replica.getIndex(), read));
            }
          }
        });
    if (attemptCount < MAX_ATTEMPT_COUNT) {
      cluster.scheduleAction(
          choices.drawDuration(150, 4000),
          () -> {
            boolean unknown = !call.isDone() || call.getOutcome() instanceof Outcome.Unknown;
            if (!stopped && choices.drawBoolean(unknown ? 0.6 : 0.05)) {
              sendWrite(client, drawGateway(), write, attemptCount + 1);
            }
          });
    }
  }

  private static @Nullable RareState classifyWrite(Request write, Response response) {
    if (response.getBlockResult().getChangedCount() > 0) {
      return write.hasBlockSeats() ? RareState.SEATS_BLOCKED : RareState.SEATS_UNBLOCKED;
    }
    if (write.hasPurchaseHold() && response.getReason().equals("event_cancelled")) {
      return RareState.PURCHASE_AFTER_CANCELLATION;
    }
    return switch (response.getResultCase()) {
      case ADDED_SECTIONS -> RareState.SECTIONS_ADDED;
      case EXCHANGE_RESULT -> RareState.SEATS_EXCHANGED;
      case ORDER -> RareState.PURCHASE_NAMED_ORDER;
      case REFUND_RESULT ->
          response.getRefundResult().getRemainingSeatsCount() > 0
              ? RareState.ORDER_PARTLY_REFUNDED
              : null;
      case HOLD_RESULT ->
          write.getCreateHold().getCategory().isEmpty() ? null : RareState.CATEGORY_HELD;
      default -> null;
    };
  }

  private int drawGateway() {
    return choices.drawIndex(cluster.getReplicas().size());
  }
}
