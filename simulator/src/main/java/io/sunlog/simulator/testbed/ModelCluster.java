package io.sunlog.simulator.testbed;

import io.sunlog.controller.AdaptiveController;
import io.sunlog.controller.DecisionRule;
import io.sunlog.core.model.quorum.Membership;
import io.sunlog.core.model.quorum.QuorumConfiguration;
import io.sunlog.core.model.support.ReplicaSets;
import io.sunlog.core.tuning.Controller;
import io.sunlog.core.tuning.GatewayLoad;
import io.sunlog.core.tuning.Objective;
import io.sunlog.core.tuning.Observation;
import io.sunlog.core.tuning.Observation.ReplicaObservation;
import io.sunlog.core.tuning.Plan;
import io.sunlog.core.tuning.TuningPolicy;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** Runs each replica's real controller, with formulas in place of the protocol. */
final class ModelCluster {
  private static final double ELECTION_MS = 1500;
  private static final int STEPS_PER_SCOPE_REPORT = 3;

  /** A message on its way to the leader. */
  private record Delivery(int step, Runnable action) {}

  private final Scenario scenario;
  private final Membership membership;
  private final TuningPolicy policy;
  private final SplittableRandom random;
  private final Controller[] controllers;
  private final ModelGateway[] gateways;
  private final ModelGrants grants;
  private final List<Queue<Delivery>> links = new ArrayList<>();
  private final GatewayLoad[] reportedLoads;
  private final long[] reportedBootIds;
  private final boolean[] running;
  private QuorumConfiguration quorums;
  private int leader;
  private int quorumReaders;
  private int moveCount;
  private int step;

  /** Until this step there is no established leader, and each request waits this much longer. */
  private int establishedStep;

  private double leaderWaitMs;
  private int quorumCommitStep;

  ModelCluster(Scenario scenario, DecisionRule rule, Objective objective, long seed) {
    policy =
        TuningPolicy.AUTOMATIC_WITH_LEASES.withValue(
            TuningPolicy.Setting.OBJECTIVE, objective.getCode());
    this.scenario = scenario;
    membership = scenario.membership();
    random = new SplittableRandom(~seed);
    int count = scenario.getReplicaCount();
    controllers = new Controller[count];
    gateways = new ModelGateway[count];
    reportedLoads = new GatewayLoad[count];
    reportedBootIds = new long[count];
    running = new boolean[count];
    for (int replica = 0; replica < count; replica++) {
      controllers[replica] = new AdaptiveController(membership, rule);
      gateways[replica] = new ModelGateway(scenario, random);
      reportedLoads[replica] = GatewayLoad.NONE;
      running[replica] = true;
      links.add(new ArrayDeque<>());
    }
    grants = new ModelGrants(scenario.getGroupCount() * Scenario.SCOPES_PER_GROUP);
    quorums = membership.getInitialConfiguration();
    leader = scenario.firstLeader();
    controllers[leader].startLeadership(new byte[0], 0, false, readClock());
  }

  /** Returns the whole steps that {@code milliseconds} take, rounded up. */
  static int countSteps(double milliseconds) {
    return (int) Math.ceil(milliseconds / 1000 / Scenario.STEP_SECONDS);
  }

  int getLeader() {
    return leader;
  }

  int getReplicationQuorum() {
    return quorums.replicationQuorum();
  }

  int getMoveCount() {
    return moveCount;
  }

  /** Runs one step, and returns its weighted latency summed over the demand. */
  double runStep(Conditions conditions) {
    followFaults(conditions);
    grants.advanceTime(conditions, step);
    double cost = serveDemand(conditions);
    step++;
    for (int replica = 0; replica < gateways.length; replica++) {
      sendReports(replica, conditions);
    }
    if (step >= establishedStep) {
      followPlan(controllers[leader].choosePlan(observeCluster(conditions)), conditions);
    }
    return cost;
  }

  private void followFaults(Conditions conditions) {
    if (!conditions.running[leader]) {
      int[] voters =
          IntStream.range(0, running.length)
              .filter(replica -> conditions.running[replica])
              .toArray();
      changeLeader(voters[random.nextInt(voters.length)], false, ELECTION_MS);
      grants.endTerm();
    }
    for (int replica = 0; replica < running.length; replica++) {
      if (conditions.running[replica] && !running[replica]) {
        gateways[replica] = new ModelGateway(scenario, random);
      }
      running[replica] = conditions.running[replica];
    }
  }

  private double serveDemand(Conditions conditions) {
    int quorum = quorums.replicationQuorum();
    int scopeCount = scenario.getGroupCount() * Scenario.SCOPES_PER_GROUP;
    double[] regionalShares = new double[scopeCount];
    Arrays.setAll(
        regionalShares,
        scope ->
            conditions.getRegionalShare(
                scope / Scenario.SCOPES_PER_GROUP, grants.getReadHolder(scope), leader, quorum));
    double cost = 0;
    for (int gateway = 0; gateway < gateways.length; gateway++) {
      boolean quorumReader = ReplicaSets.contains(quorumReaders, gateway);
      double ungrantedMs =
          quorumReader
              ? conditions.getQuorumReadMs(
                  gateway, leader, gateways.length + 1 - quorums.readQuorum())
              : conditions.getLeaseReadMs(gateway, leader);
      double readMs = step < establishedStep ? leaderWaitMs : 0;
      double writeMs = readMs;
      for (int scope = 0; scope < scopeCount; scope++) {
        double share =
            conditions.groupShares[gateway][scope / Scenario.SCOPES_PER_GROUP]
                / Scenario.SCOPES_PER_GROUP;
        readMs +=
            share
                * conditions.getReadMs(
                    gateway, grants.getReadHolder(scope), regionalShares[scope], ungrantedMs);
        writeMs +=
            share * conditions.getWriteMs(gateway, grants.getWriteHolder(scope), leader, quorum);
      }
      cost += conditions.demand[gateway] * conditions.weighLatencies(readMs, writeMs);
      gateways[gateway].recordStep(
          conditions, gateway, scenario.closedLoop(), readMs, writeMs, quorumReader);
    }
    return cost;
  }

  private void sendReports(int replica, Conditions conditions) {
    Queue<Delivery> link = links.get(replica);
    if (running[replica]) {
      int arrivalStep = step + countSteps(conditions.roundTripMs[replica][leader] / 2);
      long bootId = gateways[replica].bootId;
      GatewayLoad load = gateways[replica].sampleLoad(step);
      link.add(
          new Delivery(
              arrivalStep,
              () -> {
                reportedBootIds[replica] = bootId;
                reportedLoads[replica] = load;
              }));
      if ((step + replica) % STEPS_PER_SCOPE_REPORT == 0) {
        var demand = gateways[replica].takeScopeDemand();
        link.add(
            new Delivery(
                arrivalStep,
                () -> controllers[leader].recordScopeDemand(replica, demand, readClock())));
      }
    }
    while (!link.isEmpty() && link.element().step() <= step) {
      link.remove().action().run();
    }
  }

  private Observation observeCluster(Conditions conditions) {
    List<ReplicaObservation> replicas = new ArrayList<>();
    for (int source = 0; source < gateways.length; source++) {
      int[] micros = new int[gateways.length];
      for (int target = 0; target < micros.length; target++) {
        double jittered =
            1000 * conditions.roundTripMs[source][target] * random.nextDouble(1, 1.02);
        micros[target] =
            running[source] && running[target] ? (int) jittered : Observation.UNREACHABLE;
      }
      int syncMicros = (int) (1000 * conditions.syncMs[source] * random.nextDouble(0.7, 1.3));
      replicas.add(
          new ReplicaObservation(
              reportedBootIds[source],
              running[source],
              running[source],
              micros,
              syncMicros,
              reportedLoads[source]));
    }
    return new Observation(
        readClock(), leader, quorums, policy, replicas, /* slowReplicas= */ 0, grants.listGrants());
  }

  private void followPlan(Plan plan, Conditions conditions) {
    quorumReaders = plan.quorumReaders();
    if (plan.leader() != leader) {
      moveCount++;
      changeLeader(
          plan.leader(),
          true,
          conditions.roundTripMs[leader][plan.leader()] / 2
              + conditions.getCommitMs(plan.leader(), quorums.replicationQuorum()));
      return;
    }
    QuorumConfiguration target = membership.getStableConfiguration(plan.replicationQuorum());
    if (!quorums.equals(target) && step >= quorumCommitStep) {
      quorums = quorums.getNextStep(target, gateways.length);
      quorumCommitStep =
          step + countSteps(conditions.getCommitMs(leader, quorums.replicationQuorum()));
    }
    grants.followPlan(plan, conditions, step);
  }

  private void changeLeader(int target, boolean handoff, double durationMs) {
    byte[] state = controllers[leader].exportState(readClock());
    leader = target;
    controllers[leader].startLeadership(state, 0, handoff, readClock());
    establishedStep = step + countSteps(durationMs);
    leaderWaitMs = durationMs / 2;
  }

  private long readClock() {
    return gateways[leader].readClock(step);
  }
}
