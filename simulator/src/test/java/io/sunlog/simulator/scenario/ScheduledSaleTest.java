package io.sunlog.simulator.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.sunlog.api.v1.EventSummary;
import io.sunlog.api.v1.Request;
import io.sunlog.api.v1.Response;
import io.sunlog.api.v1.UpdateEventRequest;
import io.sunlog.api.v1.WriteEntry;
import io.sunlog.controller.AdaptiveController;
import io.sunlog.core.model.log.Payload;
import io.sunlog.core.model.message.Message;
import io.sunlog.core.tuning.TuningPolicy;
import io.sunlog.server.translation.FeedTranslator;
import io.sunlog.simulator.cluster.InventoryRequests;
import io.sunlog.simulator.cluster.SimulatedNetwork.Rule;
import io.sunlog.simulator.cluster.SimulatedReplica;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The leader opens and closes sales at the times that their events name. */
class ScheduledSaleTest extends Scenario {
  private static final String SALE_ID = "final";

  /** The commit from Tokyo takes 33 ms. */
  private static final Duration MAX_OPENING_DELAY = ofMillis(50);

  private static final Duration MAX_ONE_WAY_DELAY = ofMillis(125);

  @BeforeEach
  void synchronizeClocks() {
    builder.synchronizeWallClocks();
  }

  @Test
  void saleOpensAndClosesOnceAtItsTimes() {
    startCluster();
    long openingMillis = createSale(2000, "");
    awaitOk(
        submitWrite(
            TOKYO_1, wrapUpdate(startUpdate().setClosesAt(formatTime(openingMillis + 1000)))));

    runUntilWallTime(openingMillis);
    assertThat(listScheduledWrites()).isEmpty();
    cluster.runFor(MAX_OPENING_DELAY);
    assertThat(listScheduledWrites()).containsExactly("OPEN_EVENT");
    assertThat(readTotals().getOnSale()).isTrue();
    runUntilWallTime(openingMillis + 1000);
    assertThat(listScheduledWrites()).containsExactly("OPEN_EVENT");
    cluster.runFor(ofSeconds(2));

    assertThat(listScheduledWrites()).containsExactly("OPEN_EVENT", "CLOSE_EVENT");
    assertThat(readTotals())
        .isEqualTo(EventSummary.newBuilder().setEventId(SALE_ID).setSeats(10).setFree(10).build());
  }

  @Test
  void fastClocksOnAMinorityWithTheLeaderDoNotOpenASaleEarly() {
    startCluster();
    long openingMillis = createSale(8000, "");
    long openingNanos =
        cluster.getNowNanos() + (openingMillis - cluster.readMedianWallTimeMillis()) * 1_000_000;
    applyToReplicas(
        replica -> replica.stepClocks(Duration.ofHours(1), Duration.ZERO),
        TOKYO_1,
        TOKYO_2,
        SEOUL,
        VIRGINIA_1);

    cluster.runFor(Duration.ofNanos(openingNanos - cluster.getNowNanos()));
    assertThat(cluster.findLeader()).isIn(TOKYO_1, TOKYO_2, SEOUL, VIRGINIA_1);
    assertThat(listScheduledWrites()).isEmpty();
    cluster.runFor(ofMillis(300));

    assertThat(listScheduledWrites()).containsExactly("OPEN_EVENT");
  }

  @Test
  void saleOpensOnTimeAfterTheLeaderHasBeenCutFromFivePeersForLong() {
    startCluster();
    List.of(FRANKFURT_1, FRANKFURT_2, LONDON_1, LONDON_2, VIRGINIA_2)
        .forEach(peer -> network.cutLink(TOKYO_1, peer));
    cluster.runFor(Duration.ofMinutes(5));

    runUntilWallTime(createSale(2000, ""));
    cluster.runFor(MAX_OPENING_DELAY.plus(MAX_ONE_WAY_DELAY));

    assertThat(listScheduledWrites()).containsExactly("OPEN_EVENT");
  }

  @Test
  void manySalesWithOneOpeningTimeAllOpenOnTime() {
    int saleCount = 2000;
    builder.setSegmentBytes(1 << 20);
    startCluster();
    long openingMillis = cluster.readMedianWallTimeMillis() + 4000;
    for (int number = 0; number < saleCount; number++) {
      Request.Builder request = InventoryRequests.createEvent("sale-" + number, 10).toBuilder();
      request.getCreateEventBuilder().setOpensAt(formatTime(openingMillis));
      loadCalls.add(submitWrite(TOKYO_1, request.build()));
      cluster.runFor(ofMillis(1));
    }
    assertLoadSucceeded(ofSeconds(1));

    runUntilWallTime(openingMillis);
    cluster.runFor(MAX_OPENING_DELAY);

    assertThat(listScheduledWrites().size()).as("opened sales").isEqualTo(saleCount);
  }

  /** Each event has 3.3 MB, a replica keeps 6 MiB, and a load takes 45 ms. */
  @Test
  void openingsOfEventsOnDiskAreAppendedOnceAndDelayNoSale() {
    int saleCount = 60;
    long openingMillis = createLargeSales(saleCount);
    runUntilWallTime(openingMillis - 100);
    getReplica(TOKYO_1).slowDisk(ofMillis(45), ofMillis(45));

    startRecordLoad(TOKYO_1, ofMillis(100), 1);
    cluster.runFor(ofSeconds(5));

    assertLoadSucceeded(ofSeconds(1));
    assertThat(listScheduledWrites()).hasSize(saleCount).containsOnly("OPEN_EVENT");
  }

  /** The records fill the index window, and nothing commits for 1.5 s. */
  @Test
  void openingThatWaitsForRoomInTheLogIsAppendedOnce() {
    startCluster();
    long openingMillis = cluster.readMedianWallTimeMillis() + 4000;
    Request.Builder sale = InventoryRequests.createEvent("sale", 10).toBuilder();
    sale.getCreateEventBuilder().setOpensAt(formatTime(openingMillis));
    awaitOk(submitWrite(TOKYO_1, sale.build()));
    runUntilWallTime(openingMillis - 100);
    Rule acknowledgements = network.holdMessages(Messages.hasType(Message.AppendAccepted.class));

    for (int count = 0; count < 1000; count++) {
      submitWrite(TOKYO_1, InventoryRequests.appendRecord(1));
      cluster.runFor(Duration.ofNanos(50_000));
    }
    cluster.runFor(ofMillis(1500));
    acknowledgements.releaseMessages();
    cluster.runFor(ofSeconds(8));

    assertThat(listScheduledWrites()).containsExactly("OPEN_EVENT");
  }

  /** OTHER-643. The same sales as above, beside which a client's write takes under 1 s. */
  @Test
  void openingsOfEventsOnDiskDelayNoExpiry() {
    long openingMillis = createLargeSales(60);
    runUntilWallTime(openingMillis - 800);
    awaitOk(submitWrite(TOKYO_1, InventoryRequests.createHold(EVENT_ID, "ann", SEAT, 1)));
    runUntilWallTime(openingMillis - 100);
    getReplica(TOKYO_1).slowDisk(ofMillis(45), ofMillis(45));

    cluster.awaitCondition(
        "the expiry", () -> !listScheduledWrites().stream().allMatch("OPEN_EVENT"::equals));

    long deadlineMillis = openingMillis + 200;
    assertThat(cluster.readMedianWallTimeMillis() - deadlineMillis).isLessThan(1000);
    cluster.runFor(ofSeconds(5));
    assertThat(listScheduledWrites()).as("60 openings and one expiry").hasSize(61);
  }

  @Test
  void saleOpensOnceAfterAnEvictionAndAFailoverAtItsTime() {
    startCluster();
    long openingMillis = createSale(2000, "");
    cluster.runFor(ofSeconds(1));
    applyToReplicas(SimulatedReplica::evictState, getAllReplicas());
    runUntilWallTime(openingMillis - 10);

    getReplica(TOKYO_1).killProcess();
    cluster.runFor(ofSeconds(5));
    getReplica(TOKYO_1).startProcess();
    cluster.runFor(ofSeconds(3));

    assertThat(listScheduledWrites()).containsExactly("OPEN_EVENT");
  }

  @Test
  void saleOpensAfterARestartOfAllReplicas() {
    startCluster();
    createSale(1000, "");

    applyToReplicas(SimulatedReplica::killProcess, getAllReplicas());
    cluster.runFor(ofSeconds(2));
    applyToReplicas(SimulatedReplica::startProcess, getAllReplicas());
    cluster.awaitReady();
    cluster.runFor(ofSeconds(2));

    assertThat(listScheduledWrites()).containsExactly("OPEN_EVENT");
  }

  @Test
  void leaderIsInTheRegionBeforeTheOpening() {
    builder.setControllerFactory(AdaptiveController::new).setPolicy(TuningPolicy.AUTOMATIC);
    startProcesses();
    cluster.awaitReady();
    createEvent();
    cluster.runFor(ofSeconds(3));
    boolean inFrankfurt = List.of(FRANKFURT_1, FRANKFURT_2).contains(cluster.findLeader());
    String region = inFrankfurt ? "tokyo" : "frankfurt";
    long openingMillis = createSale(5000, region);

    // Tokyo has all the demand, so the controller starts the move only 0.6 s before the opening.
    runUntilWallTime(openingMillis - 200);
    assertThat(cluster.getMembership().getRegion(cluster.findLeader())).isEqualTo(region);
    runUntilWallTime(openingMillis);
    cluster.runFor(MAX_OPENING_DELAY);
    assertThat(listScheduledWrites()).containsExactly("OPEN_EVENT");
    cluster.runFor(ofSeconds(2));
    assertThat(cluster.getMembership().getRegion(cluster.findLeader())).isEqualTo(region);
  }

  @Test
  void updateMovesTheOpeningAndAManualCloseCancelsIt() {
    startCluster();
    long openingMillis = createSale(1000, "");
    awaitOk(
        submitWrite(
            TOKYO_1, wrapUpdate(startUpdate().setOpensAt(formatTime(openingMillis + 2000)))));
    runUntilWallTime(openingMillis + 1000);
    assertThat(readTotals().getOpensAt()).isEqualTo(formatTime(openingMillis + 2000));
    assertThat(awaitUpdate(startUpdate().setClosesAt(formatTime(openingMillis))).getReason())
        .isEqualTo("closes_before_opening");

    Request.Builder close = Request.newBuilder();
    close.getCloseEventBuilder().setEventId(SALE_ID);
    awaitOk(submitWrite(TOKYO_1, close.build()));
    cluster.runFor(ofSeconds(3));

    assertThat(listScheduledWrites()).isEmpty();
    assertThat(readTotals().hasOpensAt()).isFalse();
  }

  @Test
  void pastOpeningHappensAtOnceUnlessTheClosingHasPassedToo() {
    startCluster();
    long openingMillis = createSale(60_000, "") - 120_000;
    var update = startUpdate().setOpensAt(formatTime(openingMillis));

    awaitUpdate(update.clone().setClosesAt(formatTime(openingMillis + 1)));
    cluster.runFor(ofMillis(200));
    assertThat(listScheduledWrites()).containsExactly("CLOSE_EVENT");
    awaitUpdate(update);
    cluster.runFor(ofMillis(200));

    assertThat(listScheduledWrites()).containsExactly("CLOSE_EVENT", "OPEN_EVENT");
    assertThat(awaitUpdate(update).getReason()).isEqualTo("event_on_sale");
  }

  @Test
  void invalidSchedulesNameTheirField() {
    startCluster();
    String time = "2030-05-01T10:00:00+09:00";

    assertInvalid(startUpdate().setRegion("atlantis"), "region must be one of");
    assertInvalid(startUpdate().setRegion("tokyo-1"), "region must be one of");
    assertInvalid(startUpdate().setOpensAt("2030-05-01T10:00:00"), "opens_at must be an RFC 3339");
    assertInvalid(startUpdate().setClosesAt("+999999999-01-01T00:00:00Z"), "closes_at must be");
    assertInvalid(startUpdate().setOpensAt(time).setClosesAt(time), "closes_at must be after");
    assertInvalid(startUpdate(), "one of opens_at");
  }

  private void assertInvalid(UpdateEventRequest.Builder update, String messageStart) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> awaitUpdate(update))
        .withMessageStartingWith(messageStart);
  }

  /**
   * Starts a cluster whose heaps have room for only one of the sales, and returns their opening.
   */
  private long createLargeSales(int saleCount) {
    builder.setHeapSizes(_ -> 32 << 20).setVolumeSizes(_ -> 1L << 40);
    startCluster();
    long openingMillis = cluster.readMedianWallTimeMillis() + 4000;
    for (int number = 0; number < saleCount; number++) {
      Request.Builder request =
          InventoryRequests.createEvent("sale-" + number, 10_000_000).toBuilder();
      request.getCreateEventBuilder().setOpensAt(formatTime(openingMillis));
      awaitOk(submitWrite(TOKYO_1, request.build()));
    }
    return openingMillis;
  }

  /** Returns the wall time of the opening. */
  private long createSale(long delayMillis, String region) {
    long openingMillis = cluster.readMedianWallTimeMillis() + delayMillis;
    Request.Builder request = InventoryRequests.createEvent(SALE_ID, 10).toBuilder();
    request.getCreateEventBuilder().setOpensAt(formatTime(openingMillis)).setRegion(region);
    awaitOk(submitWrite(TOKYO_1, request.build()));
    return openingMillis;
  }

  private Response awaitUpdate(UpdateEventRequest.Builder update) {
    return cluster.awaitCall(submitWrite(TOKYO_1, wrapUpdate(update))).getResponse();
  }

  private EventSummary readTotals() {
    Request.Builder request = Request.newBuilder();
    request.getGetEventBuilder().setEventId(SALE_ID).setSections(false);
    return awaitOk(cluster.submitRequest(TOKYO_1, request.build())).getResponse().getEvent();
  }

  private void runUntilWallTime(long timeMillis) {
    cluster.runFor(ofMillis(timeMillis - cluster.readMedianWallTimeMillis()));
  }

  /** Returns the feed's scheduled operations, each followed by its rejection, if any. */
  private List<String> listScheduledWrites() {
    FeedTranslator feed = new FeedTranslator("scenario", cluster.getMembership());
    return cluster.getAppliedEntries().stream()
        .filter(applied -> applied.entry().decodePayload() instanceof Payload.ScheduledCommand)
        .map(applied -> describeWrite(feed.translateEntry(applied).getWrite()))
        .toList();
  }

  private static String describeWrite(WriteEntry write) {
    return write.getRequest().getOperationCase() + write.getResult().getReason();
  }

  private static UpdateEventRequest.Builder startUpdate() {
    return UpdateEventRequest.newBuilder().setEventId(SALE_ID);
  }

  private static Request wrapUpdate(UpdateEventRequest.Builder update) {
    return Request.newBuilder().setUpdateEvent(update).build();
  }

  private static String formatTime(long timeMillis) {
    return Instant.ofEpochMilli(timeMillis).toString();
  }
}
