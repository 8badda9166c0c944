package io.sunlog.simulator.scenario;

import static io.sunlog.core.context.ProtocolEvent.SNAPSHOT_INSTALLED;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofNanos;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.sunlog.controller.AdaptiveController;
import io.sunlog.controller.Explanation;
import io.sunlog.core.request.Outcome;
import io.sunlog.core.request.Request;
import io.sunlog.core.tuning.Controller;
import io.sunlog.node.storage.FileSystem;
import io.sunlog.simulator.cluster.SimulatedReplica;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** An acknowledged announcement keeps its opening time through restarts and clock faults. */
class AnnouncementDurabilityTest extends Scenario {
  /** A file's version follows its first record's length, checksum and magic number. */
  private static final int VERSION_OFFSET = 3 * Integer.BYTES;

  private long openingNanos;

  @BeforeEach
  void useAdaptiveController() {
    builder.setControllerFactory(AdaptiveController::new);
  }

  @Test
  void announcementAndCancellationSurviveRestartOfAllReplicas() {
    builder.synchronizeWallClocks();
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

  @Test
  void rollingRestartWithWrongWallClocksKeepsOpening() {
    startCluster();
    awaitOk(cluster.submitRequest(SEOUL, createAnnouncement(ofMinutes(5))));

    for (int replica : getAllReplicas()) {
      getReplica(replica).restartProcess();
      cluster.runFor(ofSeconds(2));
    }

    cluster.awaitReady();
    assertOpeningIsUnchanged();
  }

  /** Only the wall clocks measure an outage of all replicas. */
  @Test
  @ExpectedToFail(value = "OTHER-8", withExceptions = AssertionError.class)
  void restartOfAllWithWrongWallClocksKeepsOpening() {
    startCluster();
    awaitOk(cluster.submitRequest(SEOUL, createAnnouncement(ofMinutes(5))));

    applyToReplicas(SimulatedReplica::killProcess, getAllReplicas());
    healCluster();

    assertOpeningIsUnchanged();
  }

  @Test
  void restartOfAllKeepsOpeningIfMostWallClocksWereSetBeforeIt() {
    builder.synchronizeWallClocks();
    startCluster();
    awaitOk(cluster.submitRequest(SEOUL, createAnnouncement(ofMinutes(5))));
    for (int replica : getReplicasExcept(TOKYO_1)) {
      getReplica(replica).killProcess();
      getReplica(replica).stepClocks(ofMinutes(2), Duration.ZERO);
      getReplica(replica).startProcess();
      cluster.runFor(ofSeconds(5));
    }

    applyToReplicas(SimulatedReplica::killProcess, getAllReplicas());
    healCluster();

    assertOpeningIsUnchanged();
  }

  @Test
  void openedSaleDoesNotReturnIfTheWallClocksWereSetBackBeforeARestartOfAll() {
    builder.synchronizeWallClocks();
    startCluster();
    awaitOk(cluster.submitRequest(SEOUL, createAnnouncement(ofSeconds(45))));
    for (int replica : getReplicasExcept(TOKYO_1)) {
      getReplica(replica).killProcess();
      getReplica(replica).stepClocks(ofMinutes(-2), Duration.ZERO);
      getReplica(replica).startProcess();
      cluster.runFor(ofSeconds(7));
    }

    applyToReplicas(SimulatedReplica::killProcess, getAllReplicas());
    healCluster();

    assertThat(listSales()).noneMatch(sale -> sale.opensInSeconds() > 0);
  }

  /** e15b2a44 calls the entry malformed, unless a file's header has a version that it refuses. */
  @Test
  void directoryWithAnAnnouncementHasAFileOfFormat3() throws IOException {
    startCluster();

    awaitOk(cluster.submitRequest(SEOUL, createAnnouncement(ofMinutes(5))));

    FileSystem fileSystem = getReplica(TOKYO_1).copyDisk();
    List<Integer> versions = new ArrayList<>();
    for (String name : fileSystem.listFiles()) {
      if (name.matches("identity|file-ids|log-[0-9a-f]+")) {
        try (FileSystem.File file = fileSystem.openFile(name)) {
          ByteBuffer version = ByteBuffer.allocate(Integer.BYTES);
          file.read(version, VERSION_OFFSET);
          versions.add(version.getInt(0));
        }
      }
    }
    assertThat(versions).contains(3);
  }

  @Test
  void slewOfLeadersClockKeepsOpening() {
    startCluster();
    awaitOk(cluster.submitRequest(SEOUL, createAnnouncement(ofMinutes(5))));
    cluster.runFor(ofSeconds(1));

    getReplica(TOKYO_1).slewBootClock(11.0 / 12);
    cluster.runFor(ofSeconds(20));

    assertOpeningIsUnchanged();
  }

  @Test
  void waitForTicketAndForExecutionKeepsOpening() {
    startCluster();
    network.isolateReplicas(LONDON_1);
    cluster.scheduleAction(ofSeconds(2), network::healAllLinks);
    Request prepared = prepareChange(LONDON_1, createAnnouncement(ofMinutes(5)));
    cluster.runFor(ofSeconds(3));

    awaitOk(cluster.submitRequest(SEOUL, prepared));

    assertOpeningIsUnchanged();
  }

  @Test
  void limitCountsNeitherPastNorReplacedSales() {
    startCluster();
    awaitOk(cluster.submitRequest(TOKYO_1, new Request.AnnounceSale(TOKYO_1, 0)));
    for (int sale = 1; sale <= Controller.MAX_ANNOUNCEMENT_COUNT; sale++) {
      awaitOk(cluster.submitRequest(TOKYO_1, new Request.AnnounceSale(SEOUL, sale * 600_000L)));
    }

    awaitOk(cluster.submitRequest(TOKYO_1, new Request.AnnounceSale(SEOUL, 64 * 600_000L)));
    assertRefused(
        cluster.submitRequest(TOKYO_1, new Request.AnnounceSale(LONDON_1, 60_000)), "at most 64");

    assertThat(listSales()).hasSize(Controller.MAX_ANNOUNCEMENT_COUNT);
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
