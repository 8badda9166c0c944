package io.sunlog.simulator.scenario;

import static io.sunlog.core.state.context.ProtocolEvent.ELECTION_WON;
import static io.sunlog.simulator.scenario.Messages.isFrom;
import static io.sunlog.simulator.scenario.Messages.isTo;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SlowCandidateTest extends LivenessScenario {
  @ParameterizedTest(name = "fsyncs of {0} ms")
  @ValueSource(ints = {1400, 1700, 1950})
  void healthyReplicasElectOneOfThemAlthoughTheBestCandidateHasASlowDisk(int syncMillis) {
    startCluster();
    startLoad(SEOUL, LONDON_1);
    getReplica(TOKYO_2).slowDisk(ofMillis(syncMillis), ofMillis(syncMillis));
    cluster.runFor(ofMillis(2L * syncMillis + 200));

    getReplica(TOKYO_1).pauseProcess();

    assertThat(measureLongestWriteGap(ofSeconds(14), getReplicasExcept(TOKYO_1, TOKYO_2)))
        .isLessThan(ofSeconds(3));
    healAndCheckHistory();
  }

  @Test
  void replicaWithSlowDiskIsElectedAtOnceIfItsVoteIsNeededAndItsLogIsTheLongest() {
    startCluster();
    startLoad(SEOUL);
    getReplica(LONDON_2).killProcess();
    getReplica(TOKYO_2).slowDisk(ofMillis(300), ofMillis(300));
    cluster.runFor(ofSeconds(3));
    network.dropMessages(isFrom(TOKYO_1).and(isTo(TOKYO_2).negate()));
    submitOrder(TOKYO_1, SEAT);
    cluster.runFor(ofMillis(50));

    getReplica(TOKYO_1).losePower();
    cluster.runFor(ofMillis(2500));

    assertThat(getReporters(ELECTION_WON)).containsExactly(TOKYO_2);
    healAndCheckHistory();
  }
}
