package io.sunlog.simulator.scenario;

import static io.sunlog.core.model.log.Payload.OperatorChange.ANY_REVISION;
import static io.sunlog.core.state.context.ProtocolEvent.SNAPSHOT_INSTALLED;
import static java.time.Duration.ofHours;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofNanos;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.sunlog.controller.AdaptiveController;
import io.sunlog.controller.Explanation;
import io.sunlog.core.model.log.OperatorCommand;
import io.sunlog.core.model.request.Outcome;
import io.sunlog.core.model.request.Request;
import io.sunlog.core.tuning.Controller;
import io.sunlog.simulator.cluster.Call;
import io.sunlog.simulator.cluster.SimulatedReplica;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An acknowledged announcement keeps its UTC time through restarts and clock faults. */
class AnnouncementDurabilityTest extends Scenario {

  private long openingNanos;

  @BeforeEach
  void useAdaptiveController() {
    builder.setControllerFactory(AdaptiveController::new).synchronizeWallClocks();
  }

  @Test
  void announcementAndCancellationSurviveRestartOfAllReplicas() {
    startCluster();
    awaitOk(cluster.submitRequest(SEOUL, createAnnouncement(ofSeconds(40))));
    awaitOk(cluster.submitRequest(SEOUL, new Request.AnnounceSale(LONDON_1, 30_000)));
    awaitOk(cluster.submitRequest(SEOUL, new Request.CancelAnnouncements(LONDON_2)));

    applyToReplicas(SimulatedReplica::killProcess, getAllReplicas());
    cluster.runFor(ofSeconds(10));
    healCluster();

    assertOpeningIsUnchanged();
    moveLeader(TOKYO_2);
    cluster.runFor(ofNanos(openingNanos - cluster.getNowNanos()).minusMillis(2300));
    assertThat(cluster.findLeader()).isEqualTo(TOKYO_2);
    cluster.runFor(ofMillis(800));
    assertThat(cluster.findLeader()).isIn(VIRGINIA_1, VIRGINIA_2);
    healAndCheckHistory();
  }

  @Test
  void leaderThatInstalledSnapshotHasAnnouncement() {
    builder.setLimits(SmallLimits.LIMITS);
    startCluster();
    awaitOk(cluster.submitRequest(SEOUL, createAnnouncement(ofMinutes(5))));
    getReplica(LONDON_1).wipeDisk();
    startRecordLoad(TOKYO_1, ofMillis(20), 4096);
    cluster.runFor(ofSeconds(3));
    stopLoad();
    healCluster();

    moveLeader(LONDON_1);

    assertThat(getReporters(SNAPSHOT_INSTALLED)).contains(LONDON_1);
    assertOpeningIsUnchanged();
  }

  /** OTHER-8: a wrong clock neither shifts nor deletes the logged time. */
  @ParameterizedTest
  @ValueSource(ints = {-120, 2, 120})
  void restartOfAllWithWrongWallClocksKeepsOpening(int stepMinutes) {
    startCluster();
    awaitOk(cluster.submitRequest(SEOUL, createAnnouncement(ofMinutes(5))));
    restartWithClockStep(ofMinutes(stepMinutes), getAllReplicas());
    awaitOk(cluster.submitRequest(SEOUL, new Request.CancelAnnouncements(LONDON_1)));

    restartWithClockStep(ofMinutes(-stepMinutes), getAllReplicas());

    assertOpeningIsUnchanged();
  }

  @Test
  void wrongWallClocksOfAllFollowersKeepOpening() {
    startCluster();
    awaitOk(cluster.submitRequest(SEOUL, createAnnouncement(ofMinutes(5))));

    for (int replica : getReplicasExcept(TOKYO_1)) {
      restartWithClockStep(ofMinutes(2), replica);
    }

    assertOpeningIsUnchanged();
  }

  @Test
  void waitBeforeExecutionKeepsOpening() {
    startCluster();
    Request prepared = prepareChange(LONDON_1, new Request.AnnounceSale(VIRGINIA_1, 300_000));
    openingNanos = cluster.getNowNanos() + ofMinutes(5).toNanos();
    cluster.runFor(ofSeconds(3));

    awaitOk(cluster.submitRequest(SEOUL, prepared));

    assertOpeningIsUnchanged();
  }

  @Test
  void openingFarFromTheLeadersClockIsRefused() {
    startCluster();
    var sale =
        (OperatorCommand.AnnounceSale)
            prepareChange(SEOUL, createAnnouncement(ofMinutes(5))).change().command();

    for (int days : new int[] {-32, 32}) {
      var distant =
          new OperatorCommand.AnnounceSale(
              sale.replica(), sale.openingMillis() + Duration.ofDays(days).toMillis());
      assertRefused(
          cluster.submitRequest(SEOUL, new Request.AnonymousChange(distant, ANY_REVISION)),
          "within 30 days");
    }
    assertThat(listSales()).isEmpty();
  }

  @Test
  void slewOfLeadersClockLeavesTheOpeningForItsSuccessor() {
    startCluster();
    awaitOk(cluster.submitRequest(SEOUL, createAnnouncement(ofMinutes(5))));
    cluster.runFor(ofSeconds(1));

    getReplica(TOKYO_1).slewBootClock(11.0 / 12);
    cluster.runFor(ofSeconds(20));
    moveLeader(TOKYO_2);

    assertOpeningIsUnchanged();
  }

  @Test
  void limitCountsNeitherPastNorReplacedSales() {
    startCluster();
    awaitOk(cluster.submitRequest(TOKYO_1, new Request.AnnounceSale(TOKYO_1, 0)));
    cluster.runFor(ofMillis(Controller.SALE_HOLD_MILLIS));
    for (int sale = 1; sale <= Controller.MAX_ANNOUNCEMENT_COUNT; sale++) {
      awaitOk(cluster.submitRequest(TOKYO_1, new Request.AnnounceSale(SEOUL, sale * 600_000L)));
    }

    awaitOk(cluster.submitRequest(TOKYO_1, new Request.AnnounceSale(SEOUL, 64 * 600_000L)));
    assertRefused(
        cluster.submitRequest(TOKYO_1, new Request.AnnounceSale(LONDON_1, 60_000)), "at most 64");

    assertThat(listSales()).hasSize(Controller.MAX_ANNOUNCEMENT_COUNT);
  }

  /** Such a leader counts the first sale as past, and so accepts one more than the limit. */
  @Test
  void leaderWithFastWallClockDeletesNoPendingSaleAtTheLimit() {
    startCluster();
    awaitOk(cluster.submitRequest(SEOUL, createAnnouncement(ofMinutes(10))));
    for (int sale = 1; sale < Controller.MAX_ANNOUNCEMENT_COUNT; sale++) {
      awaitOk(
          cluster.submitRequest(
              TOKYO_1, new Request.AnnounceSale(SEOUL, ofMinutes(100 + sale).toMillis())));
    }
    restartWithClockStep(ofHours(1), getAllReplicas());
    awaitOk(cluster.submitRequest(SEOUL, new Request.AnnounceSale(LONDON_1, 600_000)));

    restartWithClockStep(ofHours(-1), getAllReplicas());

    assertThat(listSales()).map(Explanation.AnnouncedSale::region).contains("virginia", "london");
  }

  @Test
  void leaderWithFastWallClockAcceptsNoSaleThatEvictsAPendingOne() {
    startCluster();
    awaitOk(cluster.submitRequest(SEOUL, createAnnouncement(ofMinutes(10))));
    restartWithClockStep(ofHours(24), TOKYO_1);
    moveLeader(TOKYO_1);

    List<Call> calls = new ArrayList<>();
    for (int sale = 1; sale <= 200; sale++) {
      long delayMillis = ofMinutes(20 + sale).toMillis();
      calls.add(cluster.submitRequest(TOKYO_2, new Request.AnnounceSale(SEOUL, delayMillis)));
    }

    assertRefused(calls.getLast(), "check the clock of tokyo-1");
    moveLeader(TOKYO_2);
    assertThat(listSales()).map(Explanation.AnnouncedSale::region).contains("virginia");
  }

  private void restartWithClockStep(Duration step, int... replicas) {
    applyToReplicas(SimulatedReplica::killProcess, replicas);
    applyToReplicas(replica -> replica.stepClocks(step, Duration.ZERO), replicas);
    healCluster();
  }

  private Request.Change createAnnouncement(Duration delay) {
    openingNanos = cluster.getNowNanos() + delay.toNanos();
    return new Request.AnnounceSale(VIRGINIA_1, delay.toMillis());
  }

  private List<Explanation.AnnouncedSale> listSales() {
    Outcome plan =
        awaitOutcome(cluster.submitRequest(cluster.findLeader(), new Request.ExplainPlan()));
    return Explanation.decode(((Outcome.Completed) plan).detail()).announcedSales();
  }

  private void assertOpeningIsUnchanged() {
    List<Explanation.AnnouncedSale> sales = listSales();
    assertThat(sales).map(Explanation.AnnouncedSale::region).containsExactly("virginia");
    assertThat(sales.getFirst().opensInSeconds())
        .isCloseTo((openingNanos - cluster.getNowNanos()) / 1e9, within(0.15));
  }
}
