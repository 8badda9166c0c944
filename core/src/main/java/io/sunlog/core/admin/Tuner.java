package io.sunlog.core.admin;

import io.sunlog.core.execution.Applier;
import io.sunlog.core.model.message.Message;
import io.sunlog.core.model.quorum.Membership;
import io.sunlog.core.model.support.Timeouts;
import io.sunlog.core.state.LocalState;
import io.sunlog.core.state.context.LoadMeter;
import io.sunlog.core.state.context.ProtocolEvent;
import io.sunlog.core.state.context.ReplicaContext;
import io.sunlog.core.state.peer.PeerView;
import io.sunlog.core.tuning.Controller;
import io.sunlog.core.tuning.ExportedState;
import io.sunlog.core.tuning.GatewayLoad;
import io.sunlog.core.tuning.Observation;
import io.sunlog.core.tuning.OpenGrant;
import io.sunlog.core.tuning.Plan;
import io.sunlog.core.tuning.ScopeDemand;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Feeds the {@link Controller} on the leader, and passes its state to possible successors. */
public final class Tuner {
  private static final long STATE_INTERVAL_NANOS = 1000 * Timeouts.MILLISECOND;

  /** A large report reaches the controller in parts, one a tick, so that no request waits long. */
  private static final int REPORT_PART_SIZE = 512;

  private static final int MAX_QUEUED_REPORTS = 64;

  private record Report(int gateway, ScopeDemand demand) {}

  private record PeerLoad(long bootId, GatewayLoad load, long arrivalNanos) {
    static PeerLoad selectLater(PeerLoad first, PeerLoad second) {
      long leadNanos =
          first.bootId == second.bootId
              ? second.load.sampleNanos() - first.load.sampleNanos()
              : second.arrivalNanos - first.arrivalNanos;
      return leadNanos > 0 ? second : first;
    }
  }

  private final Map<Integer, PeerLoad> relayedLoads = new HashMap<>();
  private final ArrayDeque<Report> reports = new ArrayDeque<>();
  private final ReplicaContext context;
  private final LocalState local;
  private final Applier applier;
  private final LoadMeter loadMeter;
  private final Controller controller;
  private final SaleDispatcher sales;
  private ReplicaContext.Stopwatch sincePlan;
  private final ReplicaContext.Stopwatch sinceStateSent;
  private ExportedState latestState = ExportedState.NONE;
  private boolean configurationCompared;

  public Tuner(
      ReplicaContext context,
      LocalState local,
      Applier applier,
      LoadMeter loadMeter,
      Controller controller) {
    this.context = context;
    this.local = local;
    this.applier = applier;
    this.loadMeter = loadMeter;
    this.controller = controller;

    sales = new SaleDispatcher(context, applier, controller);
    sincePlan = context.createStopwatch();
    sinceStateSent = context.createStopwatch();
  }

  /** Warns, once the log of the present term is applied, if it overrides the configuration. */
  public void compareConfiguration() {
    if (configurationCompared
        || !applier.getOperatorState().isSeeded()
        || applier.getState().getTerm() != local.terms().getTerm()
        || !local.terms().hasRecentLeaderMessage()
        || applier.getAppliedIndex() < local.terms().getHighestKnownCommitIndex()) {
      return;
    }
    configurationCompared = true;
    List<String> keys = applier.getPolicy().listDifferingKeys(context.getConfiguredPolicy());
    if (!keys.isEmpty()) {
      context.reportEvent(
          ProtocolEvent.CONFIGURED_SETTINGS_IGNORED,
          "the log has other values than the configuration for "
              + String.join(", ", keys)
              + "; the log's apply, and `sunlog controller set` changes them");
    }
  }

  public void startLeadership(boolean handoff) {
    reports.clear();
    long stateAgeNanos = context.getNowNanos() - latestState.exportNanos();
    sales.startLeadership(
        handoff && latestState.encoded().length > 0 && stateAgeNanos < STATE_INTERVAL_NANOS);
    controller.startLeadership(
        latestState.encoded(), stateAgeNanos, handoff, context.getNowNanos());
    sincePlan = context.createStopwatch();
  }

  /** Returns the controller's plan, or null if it was consulted less than an interval ago. */
  public @Nullable Plan choosePlanIfDue(
      IntPredicate isEligibleLeader, Supplier<List<OpenGrant>> grants) {
    if (!sincePlan.restartIfElapsed(Timeouts.HEARTBEAT_INTERVAL_NANOS)) {
      deliverNextReport();
      return null;
    }
    sales.dispatchDueSales();
    List<Observation.ReplicaObservation> replicas =
        IntStream.range(0, context.getReplicaCount())
            .mapToObj(
                replica ->
                    replica == context.getSelf()
                        ? observeSelf()
                        : observePeer(replica, isEligibleLeader.test(replica)))
            .toList();
    Plan plan =
        controller.choosePlan(
            new Observation(
                context.getNowNanos(),
                context.getSelf(),
                local.log().getQuorums(),
                applier.getPolicy(),
                replicas,
                local.slowReplicas().getSlowSet(),
                grants.get()));
    if (sinceStateSent.restartIfElapsed(STATE_INTERVAL_NANOS)) {
      sendState(context.getPeerSet());
    }
    return plan;
  }

  /** Passes this gateway's {@code demand} to the leader's controller. */
  public void reportScopeDemand(ScopeDemand demand) {
    int leader = local.terms().getLeader();
    if (leader == context.getSelf()) {
      receiveScopeDemand(leader, demand);
    } else if (leader != Membership.NO_REPLICA) {
      context.sendMessage(leader, new Message.DemandReport(demand));
    }
  }

  public void receiveScopeDemand(int gateway, ScopeDemand demand) {
    if (local.terms().getLeader() == context.getSelf()) {
      int scopeCount = demand.scopes().length;
      for (int from = 0;
          from < scopeCount && reports.size() < MAX_QUEUED_REPORTS;
          from += REPORT_PART_SIZE) {
        int to = Math.min(scopeCount, from + REPORT_PART_SIZE);
        reports.addLast(
            new Report(
                gateway,
                new ScopeDemand(
                    Arrays.copyOfRange(demand.scopes(), from, to),
                    Arrays.copyOfRange(demand.readCounts(), from, to),
                    Arrays.copyOfRange(demand.writeCounts(), from, to))));
      }
      deliverNextReport();
    }
  }

  public void receiveRelayedReport(Message.RelayedReport report) {
    relayedLoads.merge(
        report.replica(),
        new PeerLoad(report.bootId(), report.load(), context.getNowNanos()),
        PeerLoad::selectLater);
  }

  public ExportedState getLatestState() {
    return new ExportedState(
        latestState.encoded(), latestState.exportNanos(), sales.listPendingSales());
  }

  public void sendState(int recipients) {
    sales.dispatchDueSales();
    latestState =
        new ExportedState(
            controller.exportState(context.getNowNanos()), context.getNowNanos(), List.of());
    context.multicastMessage(
        recipients, new Message.ControllerState(local.terms().getTerm(), latestState.encoded()));
  }

  public void receiveState(int sender, byte[] state) {
    long transitNanos = Math.max(0, local.peers().getRoundTripMicros(sender)) * 1000L / 2;
    latestState = new ExportedState(state, context.getNowNanos() - transitNanos, List.of());
  }

  /** See {@link SaleDispatcher#isOpeningNear}. */
  public boolean isOpeningNear() {
    return sales.isOpeningNear();
  }

  public void cancelAnnouncements(String region) {
    controller.cancelAnnouncements(region);
    sendState(context.getPeerSet());
  }

  public void recordManualMove(int target) {
    controller.recordManualMove(target, context.getNowNanos());
  }

  public void recordForcedMove(int target, String reason) {
    controller.recordForcedMove(target, reason);
  }

  public byte[] explainPlan() {
    return controller.explainPlan(sales.listPendingSales(), context.getNowNanos());
  }

  private void deliverNextReport() {
    Report report = reports.pollFirst();
    if (report != null) {
      controller.recordScopeDemand(report.gateway(), report.demand(), context.getNowNanos());
    }
  }

  private Observation.ReplicaObservation observeSelf() {
    return new Observation.ReplicaObservation(
        context.getBootId(),
        true,
        true,
        local.peers().getAllRoundTripsMicros(),
        local.disk().getSyncMicros(),
        loadMeter.sampleLoad());
  }

  private Observation.ReplicaObservation observePeer(int peer, boolean eligibleLeader) {
    PeerView peers = local.peers();
    Message.Heartbeat heartbeat = peers.getLastHeartbeat(peer);
    PeerLoad latest = findLatestLoad(peer);
    if (heartbeat == null) {
      int[] roundTrips = new int[context.getReplicaCount()];
      Arrays.fill(roundTrips, Observation.UNREACHABLE);
      return new Observation.ReplicaObservation(
          latest.bootId(), false, false, roundTrips, 0, latest.load());
    }
    return new Observation.ReplicaObservation(
        latest.bootId(),
        peers.isHealthy(peer),
        eligibleLeader && !local.slowReplicas().hasLateResponses(peer),
        heartbeat.roundTripMicros(),
        heartbeat.syncMicros(),
        latest.load());
  }

  /** Returns the later of the direct and the relayed report, so that no counter falls. */
  private PeerLoad findLatestLoad(int peer) {
    Message.Heartbeat heartbeat = local.peers().getLastHeartbeat(peer);
    PeerLoad relayed = relayedLoads.get(peer);
    if (heartbeat == null) {
      return relayed == null ? new PeerLoad(0, GatewayLoad.NONE, 0) : relayed;
    }
    PeerLoad direct =
        new PeerLoad(
            local.peers().getBootId(peer),
            heartbeat.telemetry().load(),
            context.getNowNanos() - local.peers().getHeartbeatAgeNanos(peer));
    return relayed == null ? direct : PeerLoad.selectLater(direct, relayed);
  }
}
