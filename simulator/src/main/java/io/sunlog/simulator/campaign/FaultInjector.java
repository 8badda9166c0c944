package io.sunlog.simulator.campaign;

import io.sunlog.core.host.ProtocolEvent;
import io.sunlog.core.message.Lane;
import io.sunlog.core.message.Message;
import io.sunlog.core.quorum.Membership;
import io.sunlog.core.request.Request;
import io.sunlog.core.support.ReplicaSets;
import io.sunlog.core.tuning.TuningPolicy;
import io.sunlog.simulator.cluster.Envelope;
import io.sunlog.simulator.cluster.ObservedEvent;
import io.sunlog.simulator.cluster.SimulatedCluster;
import io.sunlog.simulator.cluster.SimulatedNetwork;
import io.sunlog.simulator.cluster.SimulatedReplica;
import io.sunlog.simulator.disk.MemoryFileSystem;
import io.sunlog.simulator.invariant.MachineClock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Injects faults at random times, and right after protocol events. Each run uses a random subset of
 * the faults, because one kind often hides the states that another needs.
 */
final class FaultInjector {
  private static final Duration SUPERVISION_INTERVAL = Duration.ofMillis(100);

  /** A pause between such a message and the next step tests when a lease's clock is read. */
  private static final List<Class<? extends Message>> LEASE_MESSAGE_TYPES =
      List.of(
          Message.Heartbeat.class,
          Message.HeartbeatReply.class,
          Message.ProbeReply.class,
          Message.GrantProbe.class,
          Message.GrantConfirmation.class,
          Message.RegionalRead.class,
          Message.ReleaseRequest.class,
          Message.Propose.class);

  private final SimulatedCluster cluster;
  private final SimulatedNetwork network;
  private final RandomChoices choices;
  private final int replicaCount;
  private final List<IntConsumer> faults = new ArrayList<>();
  private final Map<ProtocolEvent, Double> triggerProbabilities =
      new EnumMap<>(ProtocolEvent.class);
  private final @Nullable MemoryFileSystem[] backups;
  private final long[] restartNanos;
  private final List<SimulatedReplica> drainingReplicas = new ArrayList<>();
  private final int meanGapMillis;
  private final int maxDurationMillis;
  private boolean stopped;

  FaultInjector(SimulatedCluster cluster, RandomChoices choices) {
    this.cluster = cluster;
    this.choices = choices;
    network = cluster.getNetwork();
    replicaCount = cluster.getReplicas().size();
    backups = new MemoryFileSystem[replicaCount];
    restartNanos = new long[replicaCount];
    meanGapMillis = choices.drawLogUniform(400, 3000);
    maxDurationMillis = choices.drawLogUniform(1500, 8000);
    List<IntConsumer> allFaults =
        List.of(
            victim -> stopReplica(victim, SimulatedReplica::killProcess),
            victim -> stopReplica(victim, SimulatedReplica::losePower),
            victim -> cluster.getReplica(victim).restartProcess(),
            this::drainReplica,
            this::losePowerTogether,
            victim ->
                cluster
                    .getReplica(victim)
                    .crashDuringDiskOperation(choices.drawIndex(12), choices.drawBoolean(0.8)),
            victim -> cluster.getReplica(victim).failSync(choices.drawIndex(6)),
            victim ->
                applyTemporarily(
                    victim, SimulatedReplica::pauseProcess, SimulatedReplica::resumeProcess),
            victim ->
                applyTemporarily(
                    victim, SimulatedReplica::hangDisk, SimulatedReplica::repairDiskSpeed),
            victim ->
                applyTemporarily(
                    victim,
                    replica -> replica.slowDisk(choices.drawDuration(30, 1000)),
                    SimulatedReplica::repairDiskSpeed),
            victim -> loseDisk(victim, SimulatedReplica::wipeDisk),
            victim -> loseDisk(victim, this::corruptDisk),
            this::rollBackDisk,
            victim -> partitionNetwork(ReplicaSets.of(victim)),
            victim -> partitionNetwork(ReplicaSets.of(victim) | drawReplicaSet(0.3)),
            this::cutRandomLinks,
            this::partitionLaggingReplica,
            this::delayLinks,
            this::blockMessages,
            _ -> addNoise(),
            this::sendOperatorRequest,
            this::changeClockRate,
            this::suspendReplica,
            this::suspendAtLeaseMessage);
    double share = choices.drawInteger(2, 10) / 10.0;
    allFaults.stream().filter(_ -> choices.drawBoolean(share)).forEach(faults::add);
    faults.add(choices.drawElement(allFaults));
    for (ProtocolEvent event : ProtocolEvent.values()) {
      boolean frequent =
          event == ProtocolEvent.ROUTE_CHANGED
              || event == ProtocolEvent.SNAPSHOT_SAVED
              || event == ProtocolEvent.GRANT_APPENDED
              || event == ProtocolEvent.GRANT_RELEASED;
      triggerProbabilities.put(
          event,
          choices.drawBoolean(0.5) ? 0 : frequent ? 0.02 : 1.0 / choices.drawLogUniform(2, 12));
    }
  }

  void startFaults() {
    if (choices.drawBoolean(0.4)) {
      IntStream.range(0, replicaCount).forEach(this::changeClockRate);
    }
    cluster.addEventListener(this::handleEvent);
    scheduleNextFault();
    superviseReplicas();
  }

  /** Cancels all future faults and repairs. The present faults stay, and drains end. */
  void stopFaults() {
    stopped = true;
    drainingReplicas.forEach(SimulatedReplica::killProcess);
  }

  private void scheduleAction(Duration delay, Runnable action) {
    cluster.scheduleAction(
        delay,
        () -> {
          if (!stopped) {
            action.run();
          }
        });
  }

  private void scheduleNextFault() {
    scheduleAction(
        Duration.ofMillis(choices.drawIndex(2 * meanGapMillis)),
        () -> {
          injectFault(drawVictim());
          scheduleNextFault();
        });
  }

  /** Prefers the leader and the lease holders. */
  private int drawVictim() {
    int leader = cluster.findLeader();
    if (leader == Membership.NO_REPLICA) {
      return choices.drawIndex(replicaCount);
    }
    if (choices.drawBoolean(0.4)) {
      return leader;
    }
    List<Integer> holders = cluster.getHolders(leader);
    return holders.isEmpty() || choices.drawBoolean(0.5)
        ? choices.drawIndex(replicaCount)
        : choices.drawElement(holders);
  }

  /** Aims at the replica that reported {@code event}, at its handoff target, or at any replica. */
  private void handleEvent(ObservedEvent event) {
    SimulatedReplica reporter = cluster.getReplica(event.replica());
    if (stopped || !choices.drawBoolean(triggerProbabilities.getOrDefault(event.kind(), 0.0))) {
      return;
    }
    if (event.kind() == ProtocolEvent.QUORUM_CHANGE_APPENDED && choices.drawBoolean(0.5)) {
      partitionLaggingReplica(choices.drawIndex(replicaCount));
      return;
    }
    int target =
        reporter.isRunning() ? reporter.getStatus().handoffTarget() : Membership.NO_REPLICA;
    int other = target == Membership.NO_REPLICA ? choices.drawIndex(replicaCount) : target;
    int victim = choices.drawBoolean(0.6) ? event.replica() : other;
    scheduleAction(
        choices.drawBoolean(0.4) ? Duration.ZERO : choices.drawDuration(1, 300),
        () -> injectFault(victim));
  }

  private void injectFault(int victim) {
    choices.drawElement(faults).accept(victim);
  }

  private void superviseReplicas() {
    for (SimulatedReplica replica : cluster.getReplicas()) {
      int index = replica.getIndex();
      if (!replica.isRunning()
          && cluster.getNowNanos() >= restartNanos[index]
          && choices.drawBoolean(0.5)) {
        if (choices.drawBoolean(0.1)) {
          replica.crashDuringDiskOperation(choices.drawIndex(10), true);
        }
        replica.startProcess();
      }
      if (choices.drawBoolean(backups[index] == null ? 0.1 : 0.02)) {
        backups[index] = replica.copyDisk();
      }
    }
    scheduleAction(SUPERVISION_INTERVAL, this::superviseReplicas);
  }

  private Duration drawFaultDuration() {
    return choices.drawDuration(choices.drawBoolean(0.3) ? 10 : 700, maxDurationMillis);
  }

  private int drawReplicaSet(double probability) {
    return IntStream.range(0, replicaCount)
        .filter(_ -> choices.drawBoolean(probability))
        .map(ReplicaSets::of)
        .sum();
  }

  private void stopReplica(int victim, Consumer<SimulatedReplica> fault) {
    fault.accept(cluster.getReplica(victim));
    restartNanos[victim] = cluster.getNowNanos() + drawFaultDuration().toNanos();
  }

  /** The process ends at a random time, before or after its drain is complete. */
  private void drainReplica(int victim) {
    SimulatedReplica replica = cluster.getReplica(victim);
    replica.startDrain();
    drainingReplicas.add(replica);
    scheduleAction(
        choices.drawDuration(100, 5000),
        () -> {
          drainingReplicas.remove(replica);
          replica.killProcess();
        });
  }

  private void applyTemporarily(
      int victim, Consumer<SimulatedReplica> fault, Consumer<SimulatedReplica> repair) {
    fault.accept(cluster.getReplica(victim));
    scheduleAction(drawFaultDuration(), () -> repair.accept(cluster.getReplica(victim)));
  }

  private void changeClockRate(int victim) {
    double drift = choices.drawBoolean(0.7) ? choices.drawIndex(2) : choices.random().nextDouble();
    cluster
        .getReplica(victim)
        .setClockRate(Math.max(MachineClock.MIN_RATE, 1 - drift * (1 - MachineClock.MIN_RATE)));
  }

  /**
   * Freezes {@code victim}, or only pauses it if another clock is unreliable. It often resumes in a
   * minority that cannot tell it what it has missed.
   */
  private void suspendReplica(int victim) {
    boolean mayFreeze =
        cluster.getReplicas().stream()
            .allMatch(replica -> replica.getIndex() == victim || replica.isClockReliable());
    applyTemporarily(
        victim,
        mayFreeze && choices.drawBoolean(0.8)
            ? SimulatedReplica::freezeMachine
            : SimulatedReplica::pauseProcess,
        SimulatedReplica::resumeProcess);
    if (choices.drawBoolean(0.6)) {

      partitionNetwork(
          ReplicaSets.of(victim)
              | (choices.drawBoolean(0.7)
                  ? ReplicaSets.of(choices.drawIndex(replicaCount))
                  : ReplicaSets.EMPTY));
    }
  }

  /** Suspends {@code victim} just before it handles the next message of a random type. */
  private void suspendAtLeaseMessage(int victim) {
    Class<? extends Message> type = choices.drawElement(LEASE_MESSAGE_TYPES);
    network.runBeforeNextMessage(
        envelope -> envelope.recipient() == victim && type.isInstance(envelope.message()),
        () -> {
          if (!stopped) {
            suspendReplica(victim);
          }
        });
  }

  private void losePowerTogether(int victim) {
    int victims = ReplicaSets.of(victim) | drawReplicaSet(choices.drawBoolean(0.4) ? 1 : 0.25);
    for (SimulatedReplica replica : cluster.getReplicas()) {
      if (ReplicaSets.contains(victims, replica.getIndex())) {
        replica.losePower();
      }
    }
  }

  /** The fault model allows at most {@code f} disks that are lost, or new, and not caught up. */
  private void loseDisk(int victim, Consumer<SimulatedReplica> fault) {
    long unsoundCount =
        cluster.getReplicas().stream()
            .filter(replica -> replica.getIndex() == victim || !replica.isDiskSound())
            .count();
    if (unsoundCount <= cluster.getMembership().getToleratedFailures()) {
      fault.accept(cluster.getReplica(victim));
    }
  }

  private void corruptDisk(SimulatedReplica replica) {
    replica.corruptDisk();
    scheduleAction(
        drawFaultDuration(), choices.drawBoolean(0.5) ? replica::killProcess : replica::losePower);
  }

  private void rollBackDisk(int victim) {
    MemoryFileSystem backup = backups[victim];
    if (backup != null) {
      loseDisk(victim, replica -> replica.rollBackDisk(backup));
    }
  }

  /** Cuts the links out of {@code side}, into it, or both. */
  private void partitionNetwork(int side) {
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
   * Withholds entries from {@code victim}, and later cuts it off from the leader together with
   * about half of the others. It then has an old configuration, peers to ask, and no peer to proxy
   * to.
   */
  private void partitionLaggingReplica(int victim) {
    SimulatedNetwork.Rule rule =
        network.dropMessages(
            envelope ->
                envelope.recipient() == victim && envelope.message() instanceof Message.Append);
    scheduleAction(
        choices.drawDuration(100, 2000),
        () -> {
          int leader = cluster.findLeader();
          int side =
              ReplicaSets.of(victim)
                  | (drawReplicaSet(0.5)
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

  private void cutRandomLinks(int victim) {
    boolean everywhere = choices.drawBoolean(0.5);
    impairLinks(
        (sender, recipient) ->
            (sender == victim || recipient == victim)
                ? choices.drawBoolean(0.5)
                : (everywhere && choices.drawBoolean(0.15)),
        network::cutOneWay);
  }

  private void delayLinks(int victim) {
    impairLinks(
        (sender, recipient) ->
            (sender == victim || recipient == victim) && choices.drawBoolean(0.6),
        (sender, recipient) ->
            network.delayOneWay(sender, recipient, choices.drawDuration(20, 2000)));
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
    scheduleAction(drawFaultDuration(), () -> repairs.forEach(Runnable::run));
  }

  /** Stops one lane, or only the appends, so that some replicas lag but still answer probes. */
  private void blockMessages(int victim) {
    int recipients = ReplicaSets.of(victim) | drawReplicaSet(choices.drawInteger(0, 7) / 10.0);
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
    scheduleAction(drawFaultDuration(), rule::releaseMessages);
  }

  private void addNoise() {
    network.setNoise(
        new SimulatedNetwork.Noise(
            drawNoiseProbability(),
            drawNoiseProbability(),
            drawNoiseProbability(),
            choices.drawDuration(5, 3000)));
    scheduleAction(
        drawFaultDuration().multipliedBy(2), () -> network.setNoise(SimulatedNetwork.Noise.NONE));
  }

  private double drawNoiseProbability() {
    return choices.drawBoolean(0.3) ? 0 : 1.0 / choices.drawLogUniform(3, 100);
  }

  private void sendOperatorRequest(int gateway) {
    TuningPolicy.Setting setting = choices.drawElement(List.of(TuningPolicy.Setting.values()));
    Request request =
        switch (choices.drawIndex(6)) {
          case 0 -> new Request.ExplainPlan();
          case 1 -> new Request.Recover(false);
          case 2, 3 -> new Request.MoveLeader(choices.drawIndex(replicaCount));
          default ->
              new Request.ChangePolicy(
                  setting,
                  RandomClusters.drawSettingValue(choices, cluster.getMembership(), setting));
        };
    cluster.submitRequest(gateway, request);
  }
}
