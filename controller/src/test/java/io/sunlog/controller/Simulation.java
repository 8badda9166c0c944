package io.sunlog.controller;

import io.sunlog.core.model.quorum.Membership;
import io.sunlog.core.model.quorum.QuorumConfiguration;
import io.sunlog.core.model.support.ReplicaSets;
import io.sunlog.core.tuning.Observation;
import io.sunlog.core.tuning.Observation.ReplicaObservation;
import io.sunlog.core.tuning.Plan;
import io.sunlog.core.tuning.ReadStrategy;
import io.sunlog.core.tuning.TuningPolicy;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** Runs one controller for each replica against simulated demand, in steps of 10 ms. */
final class Simulation {
  private static final double STEP_SECONDS = 0.01;
  private static final int STEPS_PER_HEARTBEAT = 10;
  private static final int STEPS_PER_SCOPE_REPORT = 25;

  enum ClientModel {
    OPEN_LOOP,
    MULTIPLEXED,
    CLOSED_LOOP
  }

  /** The plan after a handoff or a change of w, timed from the start of the phase. */
  record Change(double seconds, String leader, int quorum, boolean handoff) {}

  record Result(List<Change> changes, double meanReadMs) {
    long countMoves() {
      return changes.stream().filter(Change::handoff).count();
    }

    double getSettleSeconds() {
      return changes.isEmpty() ? 0 : changes.getLast().seconds();
    }
  }

  final Membership membership;
  TuningPolicy policy = TuningPolicy.AUTOMATIC_WITH_LEASES;
  ClientModel clientModel = ClientModel.OPEN_LOOP;

  /** The write rate at which 10% of quorum reads conflict. */
  double tenPercentConflictWriteRate = 300;

  /** The share of the reads that have a clock token. */
  double tokenShare = 1;

  /** Added to the latency of every operation. */
  double queueingMs;

  /** The set of running replicas whose heartbeats do not reach the leader. */
  int silentReplicas;

  private final double[] reportedDelaysMs;
  private final double[][] roundTripMs;
  private final SplittableRandom random;
  private final List<SimulatedGateway> gateways = new ArrayList<>();
  private final List<AdaptiveController> controllers = new ArrayList<>();
  private final int[] regionSizes;
  private final double[][] sortedRoundTrips;
  private List<Change> changes = new ArrayList<>();
  private QuorumConfiguration quorums;
  private Phase previousPhase;
  private SimulatedScopes scopes;
  private byte[] publishedState = new byte[0];
  private int leader;
  private int quorumReaders;
  private long step;
  private double phaseStart;
  private double handoffEnd;
  private double quorumCommitEnd;
  private double readCount;
  private double readLatencySum;

  Simulation(Network network, int firstLeader, long seed) {
    membership = network.membership();
    roundTripMs = network.roundTripMs();
    random = new SplittableRandom(seed);
    quorums = membership.getInitialConfiguration();
    reportedDelaysMs = new double[roundTripMs.length];
    regionSizes = new int[roundTripMs.length];
    sortedRoundTrips = new double[roundTripMs.length][];
    for (int replica = 0; replica < roundTripMs.length; replica++) {
      gateways.add(new SimulatedGateway(random));
      controllers.add(new AdaptiveController(membership));
      regionSizes[replica] =
          Integer.bitCount(membership.findReplicas(membership.getRegion(replica)));
    }
    sortRoundTrips();
    electLeader(membership.getId(firstLeader));
  }

  /** Makes the gateways report their demand for each scope. */
  SimulatedScopes addScopes(int catalogSize) {
    scopes = new SimulatedScopes(membership, catalogSize, random);
    return scopes;
  }

  Result runPhase(Phase phase) {
    Phase from = previousPhase == null ? phase : previousPhase;
    changes = new ArrayList<>();
    phaseStart = getSeconds();
    readCount = readLatencySum = 0;
    for (long end = step + Math.round(phase.seconds() / STEP_SECONDS); step < end; step++) {
      double elapsed = getSeconds() - phaseStart;
      double progress = elapsed >= phase.rampSeconds() ? 1 : elapsed / phase.rampSeconds();
      for (int replica = 0; replica < gateways.size(); replica++) {
        if (gateways.get(replica).running) {
          generateLoad(replica, from, phase, progress);
        }
      }
      if ((step + 3L * leader) % STEPS_PER_HEARTBEAT == 0 && getSeconds() >= handoffEnd) {
        applyPlan(controllers.get(leader).choosePlan(observeCluster()));
      }
      if (step % 100 == 0) {
        publishedState = exportState();
      }
    }
    previousPhase = phase;
    return new Result(changes, readLatencySum / readCount);
  }

  void setRunning(String replicaId, boolean running) {
    SimulatedGateway gateway = gateways.get(membership.findReplica(replicaId));
    gateway.running = false;
    if (running) {
      gateway.startProcess();
    }
    sortRoundTrips();
  }

  /** Adds {@code delayMs} to the round trips that involve a member of {@code replicas}. */
  void setReportedDelay(int replicas, double delayMs) {
    for (int replica = 0; replica < reportedDelaysMs.length; replica++) {
      if (ReplicaSets.contains(replicas, replica)) {
        reportedDelaysMs[replica] = delayMs;
      }
    }
  }

  void electLeader(String replicaId) {
    leader = membership.findReplica(replicaId);
    controllers.get(leader).startLeadership(publishedState, 0, false, readLeaderClock());
  }

  void moveManually(String replicaId) {
    controllers.get(leader).recordManualMove(membership.findReplica(replicaId), readLeaderClock());
    handOff(membership.findReplica(replicaId));
  }

  boolean announceSale(String region, double delaySeconds) {
    return controllers
        .get(leader)
        .announceSale(region, (long) (delaySeconds * 1e9), readLeaderClock());
  }

  byte[] exportState() {
    return controllers.get(leader).exportState(readLeaderClock());
  }

  Explanation explainPlan() {
    return Explanation.decode(controllers.get(leader).explainPlan(readLeaderClock()));
  }

  String getLeaderId() {
    return membership.getId(leader);
  }

  String getLeaderRegion() {
    return membership.getRegion(leader);
  }

  int getReplicationQuorum() {
    return quorums.replicationQuorum();
  }

  int getQuorumReaders() {
    return quorumReaders;
  }

  Observation observeCluster() {
    List<ReplicaObservation> replicas = new ArrayList<>();
    for (int source = 0; source < gateways.size(); source++) {
      SimulatedGateway gateway = gateways.get(source);
      int[] micros = new int[gateways.size()];
      for (int target = 0; target < micros.length; target++) {
        double jittered = roundTripMs[source][target] * 1000 * random.nextDouble(1, 1.02);
        jittered +=
            source == target ? 0 : 1000 * (reportedDelaysMs[source] + reportedDelaysMs[target]);
        micros[target] = gateways.get(target).running ? (int) jittered : Observation.UNREACHABLE;
      }
      boolean silent = ReplicaSets.contains(silentReplicas, source);
      var load = gateway.receiveLoad(silent ? 0 : getSeconds());
      replicas.add(
          new ReplicaObservation(
              gateway.getReportedBootId(),
              gateway.running && !silent,
              gateway.running && !silent,
              micros,
              random.nextInt(500, 2500),
              load));
    }
    return new Observation(
        readLeaderClock(),
        leader,
        quorums,
        policy,
        replicas,
        ReplicaSets.EMPTY,
        scopes == null ? List.of() : scopes.listGrants());
  }

  private void generateLoad(int replica, Phase from, Phase to, double progress) {
    String region = membership.getRegion(replica);
    double totalRate = interpolateValue(from.rate(), to.rate(), progress);
    double reads = interpolateValue(from.readFraction(), to.readFraction(), progress);
    double share =
        interpolateValue(
                from.shares().getOrDefault(region, 0.0),
                to.shares().getOrDefault(region, 0.0),
                progress)
            / regionSizes[replica];
    double commitMs = sortedRoundTrips[leader][quorums.replicationQuorum() - 1] + 1.5;
    double writeMs = roundTripMs[replica][leader] + commitMs;
    int confirmationCount =
        policy.allowsStrategy(ReadStrategy.LEASE)
            ? membership.getLeaseConfirmationQuorum()
            : membership.getTermConfirmationQuorum();
    double leaderReadMs =
        Math.max(roundTripMs[replica][leader], sortedRoundTrips[replica][confirmationCount - 1]);
    double quorumMs = sortedRoundTrips[replica][quorums.readQuorum() - 1];
    boolean tested = ReplicaSets.contains(quorumReaders, replica) && quorumMs < leaderReadMs;
    double conflicts = 1 - Math.pow(0.9, totalRate * (1 - reads) / tenPercentConflictWriteRate);
    // More pessimistic than the cost model: every conflict waits for three quarters of a commit.
    double readMs = tested ? quorumMs + conflicts * 0.75 * commitMs : leaderReadMs;
    double rate = totalRate * share;
    double activeClients = 1;
    if (clientModel == ClientModel.CLOSED_LOOP) {
      double cycleSeconds = (reads * readMs + (1 - reads) * writeMs + 1) / 1000;
      activeClients = rate * (1 - Math.pow(reads, 1 / cycleSeconds));
      rate /= cycleSeconds;
    } else if (clientModel == ClientModel.OPEN_LOOP) {
      activeClients = 3000 * -Math.expm1(-rate * (1 - reads) / 3000);
    }
    SimulatedGateway gateway = gateways.get(replica);
    gateway.recordReads(
        rate * reads * STEP_SECONDS, readMs + queueingMs, tested, conflicts, tokenShare);
    gateway.recordWrites(rate * (1 - reads) * STEP_SECONDS, writeMs + queueingMs, activeClients);
    if (scopes != null && (step + replica) % STEPS_PER_SCOPE_REPORT == 0) {
      int count = (int) (rate * STEPS_PER_SCOPE_REPORT * STEP_SECONDS);
      controllers
          .get(leader)
          .recordScopeDemand(replica, scopes.drawReport(replica, count, reads), readLeaderClock());
    }
    readCount += rate * reads;
    readLatencySum += rate * reads * readMs;
    if ((step + replica) % STEPS_PER_HEARTBEAT == 0) {
      double delaySeconds = roundTripMs[replica][leader] / 2000 * random.nextDouble(1, 1.02);
      gateway.sendHeartbeat(getSeconds() + STEP_SECONDS, delaySeconds);
    }
  }

  private void applyPlan(Plan plan) {
    quorumReaders = plan.quorumReaders();
    if (scopes != null && plan.leader() == leader) {
      scopes.followPlan(plan);
    }
    QuorumConfiguration target = membership.getStableConfiguration(plan.replicationQuorum());
    if (plan.leader() != leader) {
      handOff(plan.leader());
    } else if (!quorums.equals(target) && getSeconds() >= quorumCommitEnd) {
      int previous = quorums.replicationQuorum();
      quorums = quorums.getNextStep(target, gateways.size());
      int quorum = quorums.replicationQuorum();
      quorumCommitEnd = getSeconds() + sortedRoundTrips[leader][quorum - 1] / 1000;
      if (quorum != previous) {
        changes.add(new Change(getSeconds() - phaseStart, getLeaderId(), quorum, false));
      }
    }
  }

  void handOff(int target) {
    publishedState = exportState();
    handoffEnd = getSeconds() + roundTripMs[leader][target] / 2000;
    leader = target;
    controllers.get(leader).startLeadership(publishedState, 0, true, readLeaderClock());
    changes.add(new Change(handoffEnd - phaseStart, getLeaderId(), getReplicationQuorum(), true));
  }

  private void sortRoundTrips() {
    for (int source = 0; source < gateways.size(); source++) {
      double[] row = roundTripMs[source];
      sortedRoundTrips[source] =
          IntStream.range(0, row.length)
              .mapToDouble(target -> gateways.get(target).running ? row[target] : 5000)
              .sorted()
              .toArray();
    }
  }

  private double getSeconds() {
    return step * STEP_SECONDS;
  }

  private long readLeaderClock() {
    return gateways.get(leader).readClock(getSeconds());
  }

  private static double interpolateValue(double from, double to, double progress) {
    return from + (to - from) * progress;
  }
}
