package io.sunlog.simulator.campaign;

import io.sunlog.core.model.request.Outcome;
import io.sunlog.core.model.request.Request;
import io.sunlog.simulator.cluster.Call;
import io.sunlog.simulator.cluster.ClientSession;
import io.sunlog.simulator.cluster.FeedCheck;
import io.sunlog.simulator.cluster.InventoryRequests;
import io.sunlog.simulator.cluster.SimulatedCluster;
import io.sunlog.simulator.cluster.SimulatedNetwork;
import io.sunlog.simulator.cluster.SimulatedReplica;
import io.sunlog.simulator.invariant.InvariantViolation;
import io.sunlog.simulator.invariant.RareState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** The end of a run: writes must resume on an election quorum, and then all must converge. */
final class LivenessCheck {
  private static final Duration RESUMPTION_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration CONVERGENCE_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration RETRY_DELAY = Duration.ofMillis(100);
  private static final Duration DELAY_STEP = Duration.ofMillis(100);
  private static final int MAX_DELAY_STEP_COUNT = 60;

  private final SimulatedCluster cluster;
  private final SimulatedNetwork network;
  private final RandomChoices choices;
  private final FaultProfile profile;
  private final Set<Integer> waitingGateways = new TreeSet<>();

  LivenessCheck(SimulatedCluster cluster, RandomChoices choices, FaultProfile profile) {
    this.cluster = cluster;
    this.profile = profile;
    this.choices = choices;
    network = cluster.getNetwork();
  }

  /**
   * Connects only {@code N - f} replicas with intact disks, and requires a write through each.
   * {@code startLoad} runs once the network is stable.
   */
  void requireWritesToResume(Runnable startLoad) {
    List<SimulatedReplica> quorum =
        new ArrayList<>(
            cluster.getReplicas().stream().filter(SimulatedReplica::isDiskIntact).toList());
    int quorumSize = cluster.getMembership().getElectionQuorum();
    if (quorum.size() < quorumSize) {
      return; // The faults kept the new cluster from forming, which needs all replicas.
    }
    int leader = cluster.findLeader();
    if (quorum.size() > quorumSize && choices.drawBoolean(0.5)) {
      quorum.removeIf(replica -> replica.getIndex() == leader);
    }
    while (quorum.size() > quorumSize) {
      quorum.remove(choices.drawIndex(quorum.size()));
    }
    boolean delaysOthers = choices.drawBoolean(0.25);
    List<SimulatedReplica> others =
        cluster.getReplicas().stream().filter(replica -> !quorum.contains(replica)).toList();
    repairNetwork();
    for (SimulatedReplica replica : cluster.getReplicas()) {
      if (delaysOthers
          || quorum.contains(replica)
          || (profile == FaultProfile.OUTAGES && choices.drawBoolean(0.6))) {
        repairReplica(replica);
      } else {
        impairReplica(replica);
      }
    }
    if (delaysOthers) {
      increaseDelays(others);
    }
    OutageFaults outageFaults = new OutageFaults(cluster, choices);
    if (profile == FaultProfile.OUTAGES) {
      others.forEach(outageFaults::degradeReplica);
      outageFaults.disturbQuorum(quorum);
    }
    startLoad.run();
    requireWrites(quorum, RESUMPTION_TIMEOUT);
    outageFaults.stopFaults();
    cluster.getCoverage().countState(RareState.WRITES_RESUMED);
    if (delaysOthers) {
      // Links keep their order, so they are repaired only once their last delayed message has
      // arrived.
      repairNetwork();
      cluster.runFor(DELAY_STEP.multipliedBy(MAX_DELAY_STEP_COUNT));
    }
  }

  /**
   * Ends all faults. Every replica must serve a write, apply the log and serve the feed, and due
   * holds expire.
   */
  void requireConvergence() {
    repairNetwork();
    for (SimulatedReplica replica : cluster.getReplicas()) {
      if (!replica.isDiskIntact()) {
        replica.killProcess(); // A corruption may stop a running process at any later time.
      }
      repairReplica(replica);
    }
    requireWrites(cluster.getReplicas(), CONVERGENCE_TIMEOUT);
    long appliedIndex = cluster.getAppliedEntries().getLast().entry().getIndex();
    long logTimeMillis = cluster.getAppliedEntries().getLast().entry().getLogTimeMillis();
    long deadlineNanos = cluster.getNowNanos() + CONVERGENCE_TIMEOUT.toNanos();
    while (cluster.hasDueHolds(logTimeMillis)
        || !cluster.getReplicas().stream()
            .allMatch(replica -> hasConverged(replica, appliedIndex))) {
      if (cluster.getNowNanos() >= deadlineNanos) {
        throw createViolation(
            cluster.hasDueHolds(logTimeMillis)
                ? "a hold due at log time " + logTimeMillis + " has not expired"
                : "not all replicas are ready at index " + appliedIndex,
            CONVERGENCE_TIMEOUT);
      }
      cluster.runFor(RETRY_DELAY);
    }
    FeedCheck.checkFeeds(cluster, appliedIndex);
  }

  private static boolean hasConverged(SimulatedReplica replica, long appliedIndex) {
    replica.startProcess();
    return replica.getStatus().ready() && replica.getStatus().appliedIndex() >= appliedIndex;
  }

  private void repairNetwork() {
    network.healAllLinks();
    network.setNoise(SimulatedNetwork.Noise.NONE);
    network.releaseAllRules();
  }

  private static void repairReplica(SimulatedReplica replica) {
    replica.cancelDiskFaults();
    replica.repairDiskSpeed();
    replica.resumeProcess();
    replica.startProcess();
  }

  /** Kills {@code replica}, or leaves its faults and cuts a random part of its links. */
  private void impairReplica(SimulatedReplica replica) {
    if (choices.drawBoolean(0.3)) {
      replica.killProcess();
      return;
    }
    replica.startProcess();
    double inboundProbability = choices.drawInteger(0, 4) / 4.0;
    double outboundProbability = choices.drawInteger(0, 4) / 4.0;
    for (int peer = 0; peer < cluster.getReplicas().size(); peer++) {
      if (choices.drawBoolean(inboundProbability)) {
        network.cutOneWay(peer, replica.getIndex());
      }
      if (choices.drawBoolean(outboundProbability)) {
        network.cutOneWay(replica.getIndex(), peer);
      }
    }
  }

  /** Delays a random part of the links of {@code replicas}, too gradually to cause a timeout. */
  private void increaseDelays(List<SimulatedReplica> replicas) {
    record Link(int sender, int recipient) {}
    List<Link> links = new ArrayList<>();
    for (SimulatedReplica replica : replicas) {
      double probability = choices.drawInteger(1, 4) / 4.0;
      for (int peer = 0; peer < cluster.getReplicas().size(); peer++) {
        for (Link link :
            List.of(new Link(peer, replica.getIndex()), new Link(replica.getIndex(), peer))) {
          if (choices.drawBoolean(probability)) {
            links.add(link);
          }
        }
      }
    }
    int stepCount = choices.drawInteger(1, MAX_DELAY_STEP_COUNT);
    for (int step = 1; step <= stepCount; step++) {
      for (Link link : links) {
        network.delayOneWay(link.sender(), link.recipient(), DELAY_STEP.multipliedBy(step));
      }
      cluster.runFor(DELAY_STEP);
    }
  }

  private void requireWrites(List<SimulatedReplica> gateways, Duration timeout) {
    for (SimulatedReplica gateway : gateways) {
      waitingGateways.add(gateway.getIndex());
      requestSession(gateway.getIndex());
    }
    if (!cluster.runUntil(waitingGateways::isEmpty, timeout)) {
      throw createViolation(
          "no write succeeded through "
              + waitingGateways.stream().map(cluster.getMembership()::getId).toList(),
          timeout);
    }
  }

  private void requestSession(int gateway) {
    Call call = cluster.submitRequest(gateway, new Request.IssueClientId());
    call.setCallback(
        () -> {
          if (call.isOk()) {
            sendWrite(gateway, new ClientSession(call.getResponse().getClient().getClientId()));
          } else {
            cluster.scheduleAction(RETRY_DELAY, () -> requestSession(gateway));
          }
        });
  }

  private void sendWrite(int gateway, ClientSession session) {
    // An order may have to pass through a lease holder. Its rejection comes from the log too.
    io.sunlog.api.v1.Request write =
        choices.drawBoolean(0.3)
            ? InventoryRequests.appendRecord(1)
            : InventoryRequests.createOrder(
                choices.drawElement(RandomRequests.EVENT_IDS), "ann", 0);
    Call call = cluster.submitRequest(gateway, session.assignSequence(write));
    call.setCallback(
        () -> {
          if (call.getOutcome() instanceof Outcome.Written) {
            waitingGateways.remove(gateway);
          } else if (call.getOutcome() instanceof Outcome.SessionExpired) {
            requestSession(gateway);
          } else {
            cluster.scheduleAction(RETRY_DELAY, () -> sendWrite(gateway, session));
          }
        });
  }

  private InvariantViolation createViolation(String finding, Duration timeout) {
    return new InvariantViolation(
        InvariantViolation.Kind.LIVENESS,
        finding + " after " + timeout.toSeconds() + " s; " + cluster.describeReplicas());
  }
}
