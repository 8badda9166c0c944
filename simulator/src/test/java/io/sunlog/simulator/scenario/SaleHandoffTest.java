package io.sunlog.simulator.scenario;

import static io.sunlog.core.state.context.ProtocolEvent.HANDOFF_COMPLETED;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.controller.AdaptiveController;
import io.sunlog.core.model.request.Request;
import io.sunlog.core.tuning.TuningPolicy;
import io.sunlog.simulator.scenario.SaleLoad.Operation;
import java.util.Map;
import java.util.function.Predicate;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Frankfurt's sale opens during Tokyo's, under the real controller on default settings. */
class SaleHandoffTest extends Scenario {
  private static final int RATE = 3000;

  private SaleLoad load;

  @BeforeEach
  void startSaleInTokyo() {
    builder
        .setControllerFactory(AdaptiveController::new)
        .setPolicy(TuningPolicy.AUTOMATIC)
        .synchronizeWallClocks();
    startProcesses();
    cluster.awaitReady();
    createEvent();
    load = new SaleLoad(cluster, SEED);
    load.startPhase(RATE, Map.of("tokyo", 0.84));
    cluster.runFor(ofSeconds(3));
    assertThat(cluster.findLeader()).isIn(TOKYO_1, TOKYO_2);
  }

  @Test
  void announcedSaleIsAtItsFloorFromItsFirstRequest() {
    cluster.submitRequest(TOKYO_1, new Request.AnnounceSale(FRANKFURT_1, 2000));
    cluster.runFor(ofMillis(1300));
    assertThat(cluster.findLeader()).isIn(TOKYO_1, TOKYO_2);
    cluster.runFor(ofMillis(700));
    long openingNanos = cluster.getNowNanos();

    load.startPhase(RATE, Map.of("frankfurt", 0.84));
    cluster.runFor(ofSeconds(2));
    load.stopLoad();

    Predicate<Operation> buyers =
        operation ->
            operation.startNanos() >= openingNanos
                && operation.homeSale()
                && operation.region().equals("frankfurt");
    assertThat(load.computePercentile(100, buyers)).isLessThan(ofMillis(21 + 8));
  }

  @Test
  void overlapMovesTheLeaderOnceToBetweenTheSales() {
    int earlierMoveCount = getEvents(HANDOFF_COMPLETED).size();

    load.startPhase(RATE, Map.of("tokyo", 0.52, "frankfurt", 0.34));
    cluster.runFor(ofSeconds(5));

    assertThat(cluster.findLeader()).isIn(VIRGINIA_1, VIRGINIA_2);
    assertThat(getEvents(HANDOFF_COMPLETED)).hasSize(earlierMoveCount + 1);
  }
}
