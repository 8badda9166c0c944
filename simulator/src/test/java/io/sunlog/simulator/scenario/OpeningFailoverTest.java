package io.sunlog.simulator.scenario;

import static io.sunlog.core.state.context.ProtocolEvent.ELECTION_WON;
import static io.sunlog.core.state.context.ProtocolEvent.HANDOFF_STARTED;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofNanos;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.controller.AdaptiveController;
import io.sunlog.core.tuning.TuningPolicy;
import io.sunlog.simulator.cluster.SimulatedReplica;
import io.sunlog.simulator.scenario.SaleLoad.Operation;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Replicas fail while the demand and the leader move from Tokyo to Frankfurt's sale. */
class OpeningFailoverTest extends Scenario {
  private static final int RATE = 2500;
  private static final Duration MAX_EXCESS = ofMillis(25);

  private SaleLoad load;

  @BeforeEach
  void openSecondSale() {
    builder.setControllerFactory(AdaptiveController::new).setPolicy(TuningPolicy.AUTOMATIC);
    startProcesses();
    cluster.awaitReady();
    createEvent();
    load = new SaleLoad(cluster, SEED);
    load.startPhase(RATE, Map.of("tokyo", 0.8));
    cluster.runFor(ofSeconds(5));
    load.startPhase(RATE, Map.of("frankfurt", 0.8));
  }

  /** The new leader's latest figures still have most of the demand in the failed region. */
  @Test
  void leaderReachesTheSaleAlthoughItsFormerRegionFailsInTheFirstSecond() {
    cluster.runFor(ofMillis(500));

    applyToReplicas(SimulatedReplica::killProcess, TOKYO_1, TOKYO_2);

    assertSaleRecovers(ofMillis(280), ofMillis(21));
  }

  @Test
  void leaderFollowsTheBuyersOfARegionThatFailsDuringItsHandoff() {
    cluster.awaitEvent(HANDOFF_STARTED);

    applyToReplicas(SimulatedReplica::killProcess, FRANKFURT_1, FRANKFURT_2);

    assertSaleRecovers(ofMillis(380), ofMillis(77));
  }

  /** {@code floor} is the survivors' least write latency, which the sale must near within 3 s. */
  private void assertSaleRecovers(Duration maxElectionTime, Duration floor) {
    long faultNanos = cluster.getNowNanos();
    long settledNanos = faultNanos + ofSeconds(3).toNanos();
    cluster.runFor(ofSeconds(4));
    load.stopLoad();

    assertThat(ofNanos(cluster.getEvents(ELECTION_WON).getLast().timeNanos() - faultNanos))
        .isLessThan(maxElectionTime);
    assertThat(load.computePercentile(99, each -> isSaleWrite(each, settledNanos)))
        .isLessThan(floor.plus(MAX_EXCESS));
    healAndCheckHistory();
  }

  private static boolean isSaleWrite(Operation operation, long fromNanos) {
    return operation.write() && operation.homeSale() && operation.startNanos() >= fromNanos;
  }
}
