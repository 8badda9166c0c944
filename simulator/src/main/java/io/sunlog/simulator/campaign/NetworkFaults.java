package io.sunlog.simulator.campaign;

import io.sunlog.core.model.message.Lane;
import io.sunlog.core.model.message.Message;
import io.sunlog.core.model.quorum.Membership;
import io.sunlog.core.model.support.ReplicaSets;
import io.sunlog.core.state.context.ProtocolEvent;
import io.sunlog.simulator.cluster.Envelope;
import io.sunlog.simulator.cluster.SimulatedCluster;
import io.sunlog.simulator.cluster.SimulatedNetwork;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** The faults of links and messages. Each is repaired after a random time. */
final class NetworkFaults {
  private final SimulatedCluster cluster;
  private final SimulatedNetwork network;
  private final RandomChoices choices;
  private final FaultScheduler scheduler;
  private final int replicaCount;

  NetworkFaults(SimulatedCluster cluster, RandomChoices choices, FaultScheduler scheduler) {
    this.cluster = cluster;
    this.choices = choices;
    this.scheduler = scheduler;
    network = cluster.getNetwork();
    replicaCount = cluster.getReplicas().size();
  }

  /** Cuts the links out of {@code side}, into it, or both. */
  void partitionNetwork(int side) {
    boolean outbound = choices.drawBoolean(0.75);
    boolean inbound = !outbound || choices.drawBoolean(0.7);
    impairLinks(
        (sender, recipient) ->
            ReplicaSets.contains(side, sender)
                ? outbound && !ReplicaSets.contains(side, recipient)
                : inbound && ReplicaSets.contains(side, recipient),
        network::cutOneWay);
  }

  /**
   * Withholds entries from {@code target}, and later cuts it off from the leader together with
   * about half of the others. It then has an old configuration, peers to ask, and no peer to proxy
   * to.
   */
  void partitionLaggingReplica(int target) {
    SimulatedNetwork.Rule rule =
        network.dropMessages(
            envelope ->
                envelope.recipient() == target && envelope.message() instanceof Message.Append);
    scheduler.scheduleAction(
        choices.drawDuration(100, 2000),
        () -> {
          int leader = cluster.findLeader();
          int side =
              ReplicaSets.of(target)
                  | (choices.drawReplicaSet(replicaCount, 0.5)
                      & ~(leader == Membership.NO_REPLICA
                          ? ReplicaSets.EMPTY
                          : ReplicaSets.of(leader)));
          impairLinks(
              (sender, recipient) ->
                  ReplicaSets.contains(side, sender) != ReplicaSets.contains(side, recipient),
              network::cutOneWay);
          rule.releaseMessages();
        });
  }

  /**
   * Closes the streams of {@code target} and refuses new ones for a while, as a firewall does. Its
   * process continues, so a leader is replaced while it holds its leases.
   */
  void resetConnections(int target) {
    boolean receives = choices.drawBoolean(0.5);
    Predicate<Envelope> predicate =
        envelope -> envelope.sender() == target || (!receives && envelope.recipient() == target);
    SimulatedNetwork.Rule rule =
        choices.drawBoolean(0.5)
            ? network.holdMessages(predicate)
            : network.dropMessages(predicate);
    network.closeStreams(target, true);
    if (choices.drawBoolean(0.5)) {
      network.reopenStreams(target);
    }
    scheduler.scheduleAction(choices.drawDuration(20, 2000), rule::releaseMessages);
    if (choices.drawBoolean(0.5)) {
      // The leader's entries then race the ballot.
      cluster.runOnNextEvent(
          ProtocolEvent.FAST_VOTE_CAST,
          _ -> scheduler.scheduleAction(Duration.ZERO, rule::releaseMessages));
    }
  }

  void cutRandomLinks(int target) {
    boolean everywhere = choices.drawBoolean(0.5);
    impairLinks(
        (sender, recipient) ->
            (sender == target || recipient == target)
                ? choices.drawBoolean(0.5)
                : (everywhere && choices.drawBoolean(0.15)),
        network::cutOneWay);
  }

  void delayLinks(int target) {
    impairLinks(
        (sender, recipient) ->
            (sender == target || recipient == target) && choices.drawBoolean(0.6),
        (sender, recipient) ->
            network.delayOneWay(sender, recipient, choices.drawDuration(20, 2000)));
  }

  /** Caps {@code target}, and often others too. The lowest caps do not carry the heartbeats. */
  void capBandwidth(int target) {
    double otherProbability = choices.drawBoolean(0.5) ? 0 : choices.drawInteger(1, 4) / 4.0;
    int bytesPerSecond = choices.drawLogUniform(5000, 500_000);
    Duration maxQueueDelay = choices.drawDuration(20, 2000);
    List<Integer> replicas =
        IntStream.range(0, replicaCount)
            .filter(replica -> replica == target || choices.drawBoolean(otherProbability))
            .boxed()
            .toList();
    int queueKind = choices.drawIndex(4);
    for (int replica : replicas) {
      switch (queueKind) {
        case 0 -> network.limitUplink(replica, bytesPerSecond);
        case 1 -> network.limitDownlink(replica, bytesPerSecond);
        default -> network.capBandwidth(replica, bytesPerSecond, maxQueueDelay);
      }
    }
    scheduler.scheduleAction(
        scheduler.drawFaultDuration(), () -> replicas.forEach(network::removeCap));
  }

  /** Stops one lane, or only the appends, so that some replicas lag but still answer probes. */
  void blockMessages(int target) {
    int recipients =
        ReplicaSets.of(target)
            | choices.drawReplicaSet(replicaCount, choices.drawInteger(0, 7) / 10.0);
    Lane lane = choices.drawBoolean(0.6) ? null : choices.drawElement(List.of(Lane.values()));
    Predicate<Envelope> predicate =
        envelope ->
            ReplicaSets.contains(recipients, envelope.recipient())
                && (lane == null
                    ? envelope.message() instanceof Message.Append
                    : envelope.message().getLane() == lane);
    SimulatedNetwork.Rule rule =
        choices.drawBoolean(0.5)
            ? network.holdMessages(predicate)
            : network.dropMessages(predicate);
    scheduler.scheduleAction(scheduler.drawFaultDuration(), rule::releaseMessages);
  }

  void addNoise() {
    network.setNoise(
        new SimulatedNetwork.Noise(
            drawNoiseProbability(),
            drawNoiseProbability(),
            drawNoiseProbability(),
            choices.drawDuration(5, 3000)));
    scheduler.scheduleAction(
        scheduler.drawFaultDuration().multipliedBy(2),
        () -> network.setNoise(SimulatedNetwork.Noise.NONE));
  }

  private double drawNoiseProbability() {
    return choices.drawBoolean(0.3) ? 0 : 1.0 / choices.drawLogUniform(3, 100);
  }

  private void impairLinks(
      BiPredicate<Integer, Integer> selector, BiConsumer<Integer, Integer> fault) {
    List<Runnable> repairs = new ArrayList<>();
    for (int link = 0; link < replicaCount * replicaCount; link++) {
      int sender = link / replicaCount;
      int recipient = link % replicaCount;
      if (sender != recipient && selector.test(sender, recipient)) {
        fault.accept(sender, recipient);
        repairs.add(() -> network.healLink(sender, recipient));
      }
    }
    scheduler.scheduleAction(scheduler.drawFaultDuration(), () -> repairs.forEach(Runnable::run));
  }
}
