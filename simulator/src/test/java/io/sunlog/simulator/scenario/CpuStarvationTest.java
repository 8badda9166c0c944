package io.sunlog.simulator.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.simulator.cluster.ProcessThrottle;
import io.sunlog.simulator.cluster.SimulatedReplica;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Replicas lack CPU time, for which stalls of their processes stand. */
class CpuStarvationTest extends LivenessScenario {
  /** The capped clock omits the stalls, so the 1 s without a vote after a start takes 20 s. */
  @Test
  @ExpectedToFail(value = "HANG-24", withExceptions = AssertionError.class)
  void starvedRestartedVoterDoesNotDelayTheElection() {
    startCluster();
    applyToReplicas(SimulatedReplica::killProcess, TOKYO_1, TOKYO_2);

    getReplica(SEOUL).restartProcess();
    startStalls(SEOUL, 150, 8);

    assertWritesResume(getReplicasExcept(TOKYO_1, TOKYO_2));
  }

  @Test
  @ExpectedToFail(value = "HANG-25", withExceptions = AssertionError.class)
  void sevenStarvedReplicasResumeWritesWithinTenSecondsOfARestartOfAll() {
    startCluster();
    int[] survivors = getReplicasExcept(TOKYO_1, TOKYO_2);
    applyToReplicas(SimulatedReplica::killProcess, getAllReplicas());

    applyToReplicas(SimulatedReplica::startProcess, survivors);
    for (int replica : survivors) {
      startStalls(replica, 300 - 7 * replica, 30 + replica);
    }

    assertWritesResume(survivors);
  }

  @Test
  @ExpectedToFail(value = "HANG-26", withExceptions = AssertionError.class)
  void longStallsOfAllReplicasDoNotStopWrites() {
    startCluster();

    for (int replica : getAllReplicas()) {
      startStalls(replica, 2200 - 30 * replica, 500 + replica);
    }

    assertThat(measureLongestWriteGap(ofSeconds(20), getAllReplicas())).isLessThan(MAX_WRITE_GAP);
  }

  private void startStalls(int replica, int stallMillis, int runMillis) {
    new ProcessThrottle(cluster, replica, ofMillis(stallMillis), ofMillis(runMillis), () -> true)
        .startStalls();
  }
}
