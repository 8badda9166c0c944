package io.sunlog.simulator.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One replica's round trips to all peers are near or above 2 s, from which they exclude it. */
class DistantGatewayTest extends Scenario {
  @ParameterizedTest(name = "{0} ms each way, under load: {1}")
  @CsvSource({"950, false, true", "1000, false, false", "1500, false, false", "1500, true, false"})
  void gatewayAnswersAndIsReadyOnlyWhileItsPeersIncludeIt(
      int delayMillis, boolean loaded, boolean expectedReady) {
    startCluster();
    if (loaded) {
      startLoad(TOKYO_2);
    }
    for (int peer : getReplicasExcept(SEOUL)) {
      network.delayOneWay(SEOUL, peer, ofMillis(delayMillis));
      network.delayOneWay(peer, SEOUL, ofMillis(delayMillis));
    }
    cluster.runFor(ofSeconds(8));

    assertThat(cluster.getStatus(SEOUL).ready()).isEqualTo(expectedReady);
    sellSeat(SEOUL, SEAT);
    readSeat(SEOUL, SEAT);
    healAndCheckHistory();
  }
}
