package io.sunlog.simulator.scenario;

import static io.sunlog.core.state.context.ProtocolEvent.ELECTION_STARTED;
import static java.time.Duration.ofMillis;

import io.sunlog.simulator.cluster.SimulatedCluster;
import io.sunlog.simulator.cluster.SimulatedReplica;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** Random faults during an election by all replicas, and during the steps that follow it. */
final class Interruptions {
  private static final int FAULT_COUNT = 6;

  private Interruptions() {}

  static IntStream listSeeds() {
    return IntStream.range(0, Integer.getInteger("scenario.interruptionCount", 10));
  }

  /** Waits for the next election, injects the faults, and ends them. No disk is lost. */
  static void interruptElections(SimulatedCluster cluster, int seed) {
    SplittableRandom random = new SplittableRandom(seed);
    int candidate = cluster.awaitEvent(ELECTION_STARTED).replica();
    for (int fault = 0; fault < FAULT_COUNT; fault++) {
      cluster.runFor(ofMillis(random.nextInt(fault == 0 || random.nextBoolean() ? 600 : 3000)));
      int victim = random.nextBoolean() ? candidate : random.nextInt(Scenario.REPLICA_COUNT);
      switch (random.nextInt(6)) {
        case 0 -> cluster.getReplica(victim).killProcess();
        case 1 -> cluster.getReplica(victim).losePower();
        case 2 -> cluster.getReplica(victim).pauseProcess();
        case 3 -> cluster.getNetwork().isolateReplicas(victim);
        case 4 -> cluster.getReplicas().forEach(SimulatedReplica::losePower);
        default ->
            cluster.getReplicas().stream()
                .filter(_ -> random.nextBoolean())
                .forEach(SimulatedReplica::losePower);
      }
      if (random.nextBoolean()) {
        cluster.runFor(ofMillis(random.nextInt(1500)));
        endFaults(cluster);
      }
    }
    endFaults(cluster);
  }

  private static void endFaults(SimulatedCluster cluster) {
    cluster.getNetwork().healAllLinks();
    cluster.getReplicas().forEach(SimulatedReplica::resumeProcess);
    cluster.getReplicas().forEach(SimulatedReplica::startProcess);
  }
}
