package io.sunlog.simulator.inventory;

import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.api.WriteIdentity;
import io.sunlog.api.v1.HoldPage;
import io.sunlog.api.v1.Outcome;
import io.sunlog.api.v1.Request;
import io.sunlog.api.v1.Response;
import io.sunlog.api.v1.SeatList;
import io.sunlog.api.v1.Section;
import io.sunlog.simulator.campaign.RandomGroups;
import io.sunlog.simulator.campaign.RandomPresales;
import io.sunlog.simulator.cluster.InventoryRequests;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Compares the inventory with the checker's independent model of docs/reference/inventory.md. */
final class InventoryDifferentialTest {
  private static final int SEED_COUNT = Integer.getInteger("inventory.seedCount", 100);
  private static final int STEP_COUNT = 1500;
  private static final int INVENTORY_OPERATION_COUNT = 26;

  private final InventoryComparison comparison = new InventoryComparison();
  private final Set<Request.OperationCase> successfulOperations = new TreeSet<>();
  private final Set<String> rejectionReasons = new TreeSet<>();

  @BeforeEach
  void enableLatestVersion() {
    comparison.enableLatestVersion();
  }

  @Test
  void matchesModelOnRandomSequences() throws IOException {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      try {
        runSequence(new Random(seed), /* withPresales= */ false);
      } catch (RuntimeException failure) {
        throw new IllegalStateException("seed " + seed, failure);
      } catch (AssertionError failure) {
        throw new AssertionError("seed " + seed + ": " + failure.getMessage(), failure);
      }
    }
    assertThat(successfulOperations).hasSize(INVENTORY_OPERATION_COUNT);
    assertThat(rejectionReasons)
        .containsExactly(
            "buyer_limit",
            "category_exists",
            "category_not_found",
            "event_cancelled",
            "event_closed",
            "event_exists",
            "event_not_empty",
            "event_not_found",
            "hold_expired",
            "hold_not_found",
            "memory_budget_exceeded",
            "order_not_found",
            "seat_not_found",
            "seat_not_in_order",
            "seat_unavailable",
            "section_exists",
            "section_not_found",
            "wrong_buyer");
  }

  @Test
  void matchesModelWithChannelsAndTickets() throws IOException {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      try {
        runSequence(new Random(seed), /* withPresales= */ true);
      } catch (RuntimeException | AssertionError failure) {
        throw new AssertionError("seed " + seed + ": " + failure.getMessage(), failure);
      }
    }
    assertThat(successfulOperations)
        .map(Enum::name)
        .contains(
            "SET_CHANNEL",
            "SET_ACCESS_CODES",
            "LIST_CHANNELS",
            "LIST_ACCESS_CODES",
            "TRANSFER_ORDER",
            "CHECK_IN");
    assertThat(rejectionReasons)
        .contains(
            "already_checked_in",
            "channel_not_found",
            "code_exhausted",
            "code_not_found",
            "code_required",
            "wrong_channel");
  }

  @Test
  void matchesModelWithGroups() {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      Random random = new Random(seed);
      try {
        runSequence(
            random,
            /* withPresales= */ seed % 2 == 0,
            new RandomGroups(random::nextInt, RequestGenerator.BUYERS));
      } catch (IOException | RuntimeException | AssertionError failure) {
        throw new AssertionError("seed " + seed + ": " + failure.getMessage(), failure);
      }
    }
    assertThat(successfulOperations)
        .map(Enum::name)
        .contains("CREATE_GROUP", "UPDATE_GROUP", "DELETE_GROUP", "GET_GROUP", "LIST_BUYER_ORDERS");
    assertThat(rejectionReasons).contains("group_exists", "group_not_empty", "group_not_found");
  }

  @Test
  void limitsTheSeatsThatATransactionFreesOrSearches() {
    createEvent("e", 4_000_000);
    List<Request> releases = new ArrayList<>();
    for (String holdId : createHolds(11, 1000)) {
      Request.Builder release = Request.newBuilder();
      release.getReleaseHoldBuilder().setEventId("e").setBuyer("ann").setHoldId(holdId);
      releases.add(release.build());
    }
    Request.Builder search = Request.newBuilder();
    search.getCreateOrderBuilder().setEventId("e").setBuyer("ann").setCount(1);

    for (List<Request> writes : List.of(releases, Collections.nCopies(3, search.build()))) {
      int allowedCount = writes.size() - 1;
      Response response =
          comparison.executeRequest(InventoryRequests.createTransaction(writes).toBuilder());
      assertThat(response.getReason()).isEqualTo("capacity_exceeded");
      assertThat(response.getTransactionResult().getFailedWrite()).isEqualTo(allowedCount);
      assertThat(
              comparison
                  .executeRequest(
                      InventoryRequests.createTransaction(writes.subList(0, allowedCount))
                          .toBuilder())
                  .getOutcome())
          .isEqualTo(Outcome.OUTCOME_OK);
    }
  }

  @Test
  void limitsAGroupTo200EventsAndAPageTo100() {
    Request.Builder group = Request.newBuilder();
    group.getCreateGroupBuilder().setGroupId("tour").setMaxSeatsPerBuyer(150);
    comparison.executeRequest(group);
    List<String> reasons = new ArrayList<>();
    for (int number = 0; number <= 200; number++) {
      Request.Builder creation = InventoryRequests.createEvent("e" + number, 1).toBuilder();
      creation.getCreateEventBuilder().setGroup("tour");
      reasons.add(comparison.executeRequest(creation).getReason());
      reasons.add(
          comparison
              .executeRequest(InventoryRequests.createOrder("e" + number, "ann", 0).toBuilder())
              .getReason());
    }
    assertThat(reasons).filteredOn("buyer_limit"::equals).hasSize(50);
    assertThat(reasons).endsWith("capacity_exceeded", "event_not_found");
    Request.Builder list = Request.newBuilder();
    list.getListBuyerOrdersBuilder().setBuyer("ann").setLimit(1000);
    for (int expectedCount : List.of(100, 50)) {
      var page = comparison.executeRequest(list).getOrderPage();
      assertThat(page.getOrdersCount()).isEqualTo(expectedCount);
      list.getListBuyerOrdersBuilder().setPageToken(page.getNextPageToken());
    }
    assertThat(list.getListBuyerOrders().getPageToken()).isEmpty();
  }

  @Test
  void limitsHowFarAddedSectionsPassTheBudget() {
    createEvent("e", 100);
    for (int number = 0; number < 63; number++) {
      Request.Builder channel = Request.newBuilder();
      channel.getSetChannelBuilder().setEventId("e").setName("c" + number);
      comparison.executeRequest(channel);
    }
    Request.Builder add = Request.newBuilder();
    add.getAddSectionsBuilder()
        .setEventId("e")
        .addSectionsBuilder()
        .setName("b")
        .setSeats(9_000_000);
    List<String> reasons = new ArrayList<>();

    // The write adds 20.7 MiB.
    for (int spareMib : List.of(8, 9)) {
      comparison.setSpareBytes(spareMib << 20);
      reasons.add(comparison.executeRequest(add).getReason());
    }

    assertThat(reasons).containsExactly("memory_budget_exceeded", "");
  }

  @Test
  void limitsAnEventTo63Channels() throws IOException {
    createEvent("e", 100);
    List<String> reasons = new ArrayList<>();
    for (int seat = 0; seat < 64; seat++) {
      Request.Builder request = Request.newBuilder();
      request.getSetChannelBuilder().setEventId("e").setName("c" + seat).addSeats(seat);
      reasons.add(comparison.executeRequest(request).getReason());
    }
    assertThat(reasons).endsWith("", "capacity_exceeded");
    comparison.restoreSnapshot();
    for (int seat = 0; seat < 63; seat++) {
      Request.Builder request = Request.newBuilder();
      request
          .getCreateHoldBuilder()
          .setEventId("e")
          .setBuyer("ann")
          .setCount(1)
          .setChannel("c" + seat);
      assertThat(comparison.executeRequest(request).getHoldResult().getSeatsList())
          .containsExactly(seat);
    }
  }

  @Test
  void remembersLast8192ExpiredHolds() throws IOException {
    createEvent("e", 10_000);
    List<String> holdIds = new ArrayList<>();
    for (int round = 0; round < 3; round++) {
      holdIds.addAll(createHolds(5000, 1));
      comparison.advanceLog(0, 600_000);
      assertThat(comparison.expireDueHolds()).isEqualTo(5000);
      comparison.restoreSnapshot();
    }
    comparison.restoreSnapshot();
    List<String> reasons = new ArrayList<>();
    for (String holdId : holdIds) {
      Request.Builder request = Request.newBuilder();
      request.getReleaseHoldBuilder().setEventId("e").setBuyer("other").setHoldId(holdId);
      reasons.add(comparison.executeRequest(request).getReason());
    }
    assertThat(reasons).filteredOn("hold_expired"::equals).hasSize(8192);
  }

  @Test
  void endsPagesAtItemAndSeatLimits() {
    createEvent("e", 250_000);
    createHolds(205, 1000);
    createHolds(1100, 1);
    assertThat(listPageSizes(1000)).containsExactly(100, 100, 1000, 105);
    assertThat(listPageSizes(0)).hasSize(14).startsWith(100).endsWith(5);
    Request.Builder range = Request.newBuilder();
    range.getGetSeatRangeBuilder().setEventId("e").setFrom(140_000);
    assertThat(comparison.executeRequest(range).getSeatRange().getStates()).hasSize(100_000);
  }

  @Test
  void rejectsEventBeyondEventLimitOfVersion2() {
    comparison.enableVersion(2);
    for (int i = 0; i < 100_000; i++) {
      assertThat(createEvent("e" + i, 1).getOutcome()).isEqualTo(Outcome.OUTCOME_OK);
    }
    assertThat(createEvent("e0", 1).getReason()).isEqualTo("event_exists");
    assertThat(createEvent("last", 1).getReason()).isEqualTo("capacity_exceeded");
    Request.Builder deletion = Request.newBuilder();
    deletion.getDeleteEventBuilder().setEventId("e0");
    comparison.executeRequest(deletion);
    assertThat(createEvent("last", 1).getOutcome()).isEqualTo(Outcome.OUTCOME_OK);
    comparison.enableLatestVersion();
    assertThat(createEvent("e0", 1).getOutcome()).isEqualTo(Outcome.OUTCOME_OK);
  }

  @Test
  void pagesASeatMapAndLimitsItsItems() {
    createEvent("e", 1);
    List<String> reasons = new ArrayList<>();
    for (int i = 0; i < 9; i++) {
      Request.Builder addition = Request.newBuilder();
      Section.Builder section =
          addition.getAddSectionsBuilder().setEventId("e").addSectionsBuilder().setName("s" + i);
      for (int row = 0; row < 12_500; row++) {
        section.addRowsBuilder().setName("r" + row).setSeats(2);
      }
      reasons.add(comparison.executeRequest(addition).getReason());
    }
    assertThat(reasons).endsWith("", "capacity_exceeded");
    Request.Builder read = Request.newBuilder();
    read.getGetSeatMapBuilder().setEventId("e");
    for (String expectedToken : List.of("s3", "s5", "s7", "")) {
      assertThat(comparison.executeRequest(read).getSeatMap().getNextPageToken())
          .isEqualTo(expectedToken);
      read.getGetSeatMapBuilder().setPageToken(expectedToken);
    }
  }

  @Test
  void namesOnlyOneOfTheFirst1000OrdersAfterTheHold() {
    createEvent("e", 2000);
    List<String> holdIds = createHolds(1001, 1);
    holdIds.forEach(this::purchaseHold);
    assertThat(purchaseHold(holdIds.get(999)).hasOrder()).isTrue();
    assertThat(purchaseHold(holdIds.get(1000)).hasOrder()).isFalse();
  }

  @Test
  void limitsAnExchangedOrderTo1000Seats() {
    createEvent("e", 2000);
    String orderId = purchaseHold(createHolds(1, 1000).getFirst()).getOrderResult().getOrderId();
    Request.Builder exchange = Request.newBuilder();
    exchange
        .getExchangeSeatsBuilder()
        .setEventId("e")
        .setBuyer("ann")
        .setOrderId(orderId)
        .setReturnedSeats(SeatList.newBuilder().addNumbers(0))
        .setCount(2);
    assertThat(comparison.executeRequest(exchange).getReason()).isEqualTo("capacity_exceeded");
    exchange.getExchangeSeatsBuilder().setCount(1);
    assertThat(comparison.executeRequest(exchange).getExchangeResult().getSeatsCount())
        .isEqualTo(1000);
  }

  private Response purchaseHold(String holdId) {
    Request.Builder request = Request.newBuilder();
    request.getPurchaseHoldBuilder().setEventId("e").setBuyer("ann").setHoldId(holdId);
    return comparison.executeRequest(request);
  }

  private void runSequence(Random random, boolean withPresales) throws IOException {
    runSequence(random, withPresales, null);
  }

  private void runSequence(Random random, boolean withPresales, @Nullable RandomGroups groups)
      throws IOException {
    InventoryComparison sequence = new InventoryComparison();
    RequestGenerator generator = new RequestGenerator(random);
    RandomPresales presales =
        new RandomPresales(random::nextInt, 2 * generator.getMaxSectionSeats());
    sequence.advanceLog(random.nextBoolean() ? 0 : 1L << 40, random.nextLong(1L << 40));
    int upgradeStep = random.nextInt(4) == 0 ? STEP_COUNT / 2 : 0;
    for (int step = 0; step < STEP_COUNT; step++) {
      if (step == upgradeStep) {
        sequence.enableLatestVersion();
      }
      // Steps of 250 ms reach deadlines exactly, and the others miss them by 1 ms.
      sequence.advanceLog(
          random.nextInt(3), List.of(0, 0, 0, 0, 250, 249, 1).get(random.nextInt(7)));
      Request.Builder request = generator.generateRequest();
      while (!sequence.isEnabled(request)) {
        request = generator.generateRequest();
      }
      if (withPresales && step >= upgradeStep) {
        request =
            WriteIdentity.isWrite(request.getOperationCase())
                ? presales.varyWrite(request, generator.chooseEventId())
                : presales.varyRead(request, generator.chooseEventId());
      }
      if (groups != null && step >= upgradeStep && random.nextInt(8) == 0) {
        request =
            (random.nextBoolean() ? groups.drawRead() : groups.drawWrite(generator.chooseEventId()))
                .toBuilder();
        if (random.nextInt(20) == 0) {
          sequence.limitWorkingSet(random.nextDouble());
        }
      }
      Response response = sequence.executeRequest(request);
      if (groups != null) {
        groups.observeRead(request.build(), response);
      }
      presales.observeWrite(request.build(), response);
      generator.recordResponse(request, response);
      if (response.getOutcome() == Outcome.OUTCOME_OK) {
        successfulOperations.add(request.getOperationCase());
      } else {
        rejectionReasons.add(response.getReason());
      }
      switch (random.nextInt(150)) {
        case 0, 1 -> sequence.restoreSnapshot();
        case 2, 3, 4 -> expireRandomHolds(sequence, generator, random);
        case 5, 6, 7 -> expireAllDueHolds(sequence, generator);
        case 8 -> sequence.advanceLog(0, random.nextInt(700) * 1000L);
        case 9 -> sequence.setSpareBytes(List.of(-500, 0, 1, 1000).get(random.nextInt(4)));
        case 10, 11, 12, 13 -> sequence.setSpareBytes(1L << 40);
        default -> {}
      }
    }
  }

  /** Names holds in any order, with duplicates, of other events, and before their deadlines. */
  private static void expireRandomHolds(
      InventoryComparison sequence, RequestGenerator generator, Random random) {
    List<RequestGenerator.Reservation> holds = generator.getHolds();
    if (!holds.isEmpty()) {
      sequence.expireHolds(
          generator.chooseEventId(),
          random.ints(20, 0, holds.size()).mapToObj(i -> holds.get(i).id()).toList());
    }
  }

  private static void expireAllDueHolds(InventoryComparison sequence, RequestGenerator generator) {
    sequence.expireDueHolds();
    List<String> ids = generator.getHolds().stream().map(RequestGenerator.Reservation::id).toList();
    for (String eventId : RequestGenerator.EVENT_IDS) {
      assertThat(sequence.expireHolds(eventId, ids)).as("due holds without a command").isZero();
    }
  }

  private Response createEvent(String eventId, int seatCount) {
    Request.Builder request = Request.newBuilder();
    request
        .getCreateEventBuilder()
        .setEventId(eventId)
        .addSections(Section.newBuilder().setName("all").setSeats(seatCount));
    return comparison.executeRequest(request);
  }

  private List<String> createHolds(int holdCount, int seatsPerHold) {
    Request.Builder request = Request.newBuilder();
    request.getCreateHoldBuilder().setEventId("e").setBuyer("ann").setCount(seatsPerHold);
    List<String> holdIds = new ArrayList<>();
    for (int i = 0; i < holdCount; i++) {
      holdIds.add(comparison.executeRequest(request).getHoldResult().getHoldId());
    }
    return holdIds;
  }

  private List<Integer> listPageSizes(int limit) {
    Request.Builder request = Request.newBuilder();
    request.getListHoldsBuilder().setEventId("e").setBuyer("ann").setLimit(limit);
    List<Integer> pageSizes = new ArrayList<>();
    do {
      HoldPage page = comparison.executeRequest(request).getHoldPage();
      pageSizes.add(page.getHoldsCount());
      request.getListHoldsBuilder().setPageToken(page.getNextPageToken());
    } while (!request.getListHolds().getPageToken().isEmpty());
    return pageSizes;
  }
}
