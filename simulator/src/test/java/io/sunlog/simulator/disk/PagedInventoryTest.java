package io.sunlog.simulator.disk;

import static io.sunlog.simulator.disk.StorageFixture.createOptions;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sunlog.core.model.disk.DiskRequest;
import io.sunlog.core.model.disk.SnapshotReader;
import io.sunlog.core.model.log.LogPosition;
import io.sunlog.core.model.log.SnapshotDescriptor;
import io.sunlog.inventory.Command;
import io.sunlog.inventory.CommandCodec;
import io.sunlog.inventory.InventoryFactory;
import io.sunlog.inventory.Query;
import io.sunlog.inventory.QueryCodec;
import io.sunlog.inventory.Rejection;
import io.sunlog.inventory.ReservationKind;
import io.sunlog.inventory.Result;
import io.sunlog.inventory.ResultCodec;
import io.sunlog.inventory.SeatAccess;
import io.sunlog.inventory.SeatSelection;
import io.sunlog.inventory.SeatSet;
import io.sunlog.inventory.Section;
import io.sunlog.node.storage.FileSystem;
import io.sunlog.node.storage.ForwardingFileSystem;
import io.sunlog.node.storage.LocalFileSystem;
import io.sunlog.node.storage.SnapshotPin;
import io.sunlog.node.storage.SpillFiles;
import io.sunlog.statemachine.Pager;
import io.sunlog.statemachine.PendingCommands;
import io.sunlog.statemachine.Snapshot;
import io.sunlog.statemachine.StateMachine;
import io.sunlog.statemachine.StoredBytes;
import io.sunlog.statemachine.StoredUnit;
import io.sunlog.statemachine.Timetable;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** An inventory that is paged from storage behaves as one that stays in memory. */
class PagedInventoryTest implements SnapshotReader {
  private static final int EVENT_COUNT = 100;
  private static final String FIRST_DATA_FILE = "snapshot-data-0000000000000000001";

  private final StateMachine reference = new InventoryFactory().createEmpty();
  private final List<byte[]> log = new ArrayList<>();
  private final List<byte[]> results = new ArrayList<>();
  private SplittableRandom random = new SplittableRandom(1);
  private MemoryFileSystem disk = new MemoryFileSystem(1);
  private StorageFixture fixture;
  private StateMachine inventory;
  private Pager pager;
  private long readBytes;

  static IntStream listSeeds() {
    return IntStream.range(0, Integer.getInteger("paging.seeds", 12));
  }

  @Override
  public void readFrom(DataInputStream input) {
    throw new AssertionError("a paged state is opened, not read");
  }

  @Override
  public void readFrom(DataInputStream input, Supplier<StoredBytes> remainder) throws IOException {
    inventory = new InventoryFactory().openSnapshot(remainder.get());
  }

  @Override
  public boolean isPaged() {
    return true;
  }

  @Override
  public List<Snapshot> getRestoredParts() {
    return inventory.captureSnapshot().getParts();
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void evictionsCrashesAndFullDisksChangeNoResult(int seed) throws IOException {
    random = new SplittableRandom(seed);
    disk = new MemoryFileSystem(seed);
    startReplica(disk);
    for (int round = 0; round < 40; round++) {
      pager.setResidentLimit(random.nextInt(3) * random.nextLong(200_000));
      runOperations(1 + random.nextInt(150));
      long index = log.size();
      byte[] expected = writeSnapshot(reference.captureSnapshot());
      Snapshot capture = inventory.captureSnapshot();
      runOperations(random.nextInt(60));
      assertThat(writeSnapshot(inventory.captureSnapshot()))
          .isEqualTo(writeSnapshot(reference.captureSnapshot()));
      assertThat(writeSnapshot(capture)).isEqualTo(expected);
      saveWithRandomFault(index, capture);
    }
    assertSameState();
  }

  @Test
  void concurrentLoadsQueriesAndSnapshotsChangeNoResult(@TempDir Path directory) throws Exception {
    startReplica(LocalFileSystem.open(directory));
    fillEvents(20);
    pager.setResidentLimit(50_000);
    // No later command names this event, so any thread may query it.
    applyCommand(new Command.CreateEvent("e50-idle", List.of(new Section("a", 9, 0)), 0, true));
    byte[] query = QueryCodec.encodeQuery(new Query.GetEvent("e50-idle"));
    byte[] expected = reference.executeQuery(query);
    AtomicBoolean stopped = new AtomicBoolean();
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      SplittableRandom loaderRandom = random.split();
      Future<?> loader =
          threads.submit(
              () -> {
                while (!stopped.get()) {
                  pager.loadUnit("e" + loaderRandom.nextInt(EVENT_COUNT));
                  assertThat(inventory.executeQuery(query)).isEqualTo(expected);
                }
                return null;
              });
      Future<?> save = CompletableFuture.completedFuture(null);
      try {
        for (int round = 0; round < 30; round++) {
          runOperations(100);
          save.get();
          long index = log.size();
          Snapshot capture = inventory.captureSnapshot();
          save = threads.submit(() -> saveSnapshot(index, capture));
        }
      } finally {
        stopped.set(true);
      }
      loader.get();
      save.get();
    }
    assertThat(pager.listDamagedUnits()).isEmpty();
    assertSameState();
    fixture.close();
  }

  @Test
  void streamsAndTheEventsBeforeThemSurviveEvictionsAndRestarts() throws IOException {
    startReplica(disk);
    fillEvents(50);
    for (int round = 0; round < 3; round++) {
      for (int step = 0; step < 1500; step++) {
        Long expectedIndex = random.nextInt(4) == 0 ? Long.valueOf(0) : null;
        applyCommand(
            new Command.AppendToStream(
                "s" + random.nextInt(1000), expectedIndex, random.nextInt(5) == 0, new byte[1]));
      }
      saveSnapshot();
      runOperations(200);
      saveSnapshot();
      restartReplica();
      assertSameState();
    }
  }

  /** OTHER-643: no hold expired until up to 32,768 events had been loaded and opened. */
  @Test
  void fewOpeningsOfEventsOnDiskAreDueAtOnce() throws IOException {
    startReplica(disk);
    for (int number = 0; number < 1500; number++) {
      applyCommand(
          new Command.CreateEvent("e" + number, List.of(new Section("a", 1, 0)), 0, false));
      applyCommand(new Command.UpdateEvent("e" + number, 5000L, null, null));
    }
    assertThat(inventory.getTimetableCommands(5000, Set.of())).hasSize(1500);

    saveSnapshot();
    restartReplica();

    assertThat(inventory.getTimetableCommands(5000, Set.of())).hasSize(1024);
  }

  @Test
  void startFindsScheduledSalesWithoutLoadingTheirEvents() throws IOException {
    startReplica(disk);
    fillEvents(50);
    applyCommand(new Command.SetOnSale("e7", false));
    applyCommand(new Command.UpdateEvent("e7", 5000L, 9000L, "tokyo"));
    applyCommand(new Command.UpdateEvent("e8", null, 7000L, null));
    applyCommand(new Command.UpdateEvent("e9", null, 1000L, null));
    applyCommand(new Command.DeleteEvent("e9", true));
    saveSnapshot();

    restartReplica();

    assertThat(inventory.getTimetable())
        .isEqualTo(new Timetable(5000, List.of(new Timetable.Announcement("tokyo", 5000))));
    assertThat(inventory.getTimetableCommands(4999, Set.of())).isEmpty();
    List<byte[]> due = inventory.getTimetableCommands(7000, Set.of());
    assertThat(due.stream().map(CommandCodec::decodeCommand))
        .containsExactly(
            new Command.SetOnSaleAsScheduled("e7", true, 5000),
            new Command.SetOnSaleAsScheduled("e8", false, 7000));
    assertThat(pager.findCommandLoads(due.getFirst())).containsExactly("e7");
    due.forEach(this::applyCommand);
    applyCommand(new Command.SetOnSale("e7", false));
    applyCommand(due.getFirst());
    assertThat(ResultCodec.decodeResult(results.getLast()))
        .isEqualTo(new Result.Rejected(Rejection.SCHEDULE_CHANGED));
    saveSnapshot();
    restartReplica();
    assertThat(inventory.getTimetable()).isEqualTo(new Timetable(9000, List.of()));
    assertSameState();
  }

  @Test
  void startReadsOnlyTheCatalogAndTheHolds() throws IOException {
    startReplica(disk);
    fillEvents(500);
    applyCommand(
        new Command.CreateHold("e7", "ann", new SeatSelection.BestAvailable(1, "", true), 1));
    long sizeBytes = saveSnapshot().sizeBytes();

    disk.losePower();
    startReplica(createCountingFileSystem());

    // One read of the event with the hold, and the catalog and the order index's tail twice.
    long indexBytes = computeIndexBytes(500);
    assertThat(readBytes - 2 * indexBytes).isLessThan((sizeBytes - indexBytes) / 8);
    assertThat(pager.getResidentBytes()).isLessThan(inventory.getModelledBytes() / 100);
    assertThat(inventory.getDueCommands(Long.MAX_VALUE))
        .hasSize(1)
        .containsExactlyElementsOf(reference.getDueCommands(Long.MAX_VALUE));
    assertSameState();
  }

  @Test
  void writeToAnOldEventStoresOnlyItsPage() throws IOException {
    startReplica(disk);
    fillEvents(500);
    saveSnapshot();
    restartReplica();
    pager.setResidentLimit(0);

    // The first order of e0 follows its creation.
    applyCommand(new Command.RefundOrder("e0", "buyer-0", 2));
    assertThat(pager.findQueryLoads(encodeEventQuery("e0"))).containsExactly("e0");
    var saved = fixture.saveSnapshot(new LogPosition(1, log.size()), inventory.captureSnapshot());

    long eventBytes = (saved.snapshot().sizeBytes() - computeIndexBytes(500)) / EVENT_COUNT;
    assertThat(saved.changedBytes()).isBetween(eventBytes / 5, eventBytes / 2);
    assertSameState();
  }

  @Test
  void readByIdLoadsNoEventAndNeverReturnsAnOldVersion() throws IOException {
    startReplica(disk);
    fillEvents(500);
    applyCommand(
        new Command.CreateHold("e0", "ann", new SeatSelection.BestAvailable(1, "", true), 1));
    long holdId = log.size();
    saveSnapshot();
    restartReplica();
    long residentBytes = pager.getResidentBytes();

    // The first order of e0 follows its creation.
    assertThat(readById("e0", ReservationKind.ORDER, 2))
        .isInstanceOf(Result.FoundReservation.class);
    assertThat(readById("e0", ReservationKind.HOLD, holdId))
        .isInstanceOf(Result.FoundReservation.class);
    for (ReservationKind kind : ReservationKind.values()) {
      var _ = readById("e0", kind, holdId + 1);
      // Each event has 501 consecutive indexes.
      for (long id = 502; id < holdId; id += 257) {
        var _ = readById("e" + (id - 1) / 501, kind, id);
      }
    }
    // The loop has displaced the first answer.
    var _ = readById("e0", ReservationKind.ORDER, 2);
    PendingCommands pending = inventory.createPendingCommands();
    byte[] refund = CommandCodec.encodeCommand(new Command.RefundOrder("e0", "buyer-0", 2));
    pending.addCommand(1, refund);
    byte[] query = QueryCodec.encodeQuery(new Query.GetReservation("e0", ReservationKind.ORDER, 2));
    assertThat(pending.findConflict(query, 1)).isOne();
    assertThat(pager.getResidentBytes()).isEqualTo(residentBytes);

    pager.setResidentLimit(0);
    applyCommand(refund);
    for (int round = 0; round < 2; round++) {
      assertThat(readById("e0", ReservationKind.ORDER, 2))
          .isEqualTo(new Result.Rejected(Rejection.ORDER_NOT_FOUND));
      pager.evictUnits();
      applyCommand(new Command.AppendRecord(new byte[1]));
      saveSnapshot();
    }
  }

  @Test
  void channelsCodeUsesAndCheckInsSurviveARestart() throws IOException {
    startReplica(disk);
    var selection = new SeatSelection.BestAvailable(1, "", true);
    var access = new SeatAccess("", "299");
    for (String eventId : List.of("held", "sold")) {
      applyCommand(new Command.CreateEvent(eventId, List.of(new Section("a", 90, 0)), 0, true));
      applyCommand(
          new Command.SetChannel(eventId, "fans", new SeatSet.Interval(70, 9), "", null, true));
      applyCommand(
          new Command.SetAccessCodes(
              eventId, IntStream.range(0, 300).mapToObj(Integer::toString).toList(), "fans", 1));
    }
    applyCommand(new Command.CreateHold("held", "ann", selection, 600, access));
    applyCommand(new Command.CreateOrder("sold", "ann", selection, "", false, access));
    long orderId = log.size();
    applyCommand(new Command.CheckIn("sold", orderId, new int[0], ""));
    saveSnapshot();
    restartReplica();

    assertThat(readById("held", ReservationKind.ORDER, orderId))
        .isEqualTo(new Result.Rejected(Rejection.ORDER_NOT_FOUND));
    var found = (Result.FoundReservation) readById("sold", ReservationKind.ORDER, orderId);
    assertThat(found.reservation().listCheckedInSeats()).containsExactly(70);
    for (String eventId : List.of("held", "sold")) {
      applyCommand(new Command.CreateHold(eventId, "bob", selection, 600, access));
      assertThat(ResultCodec.decodeResult(results.getLast()))
          .isEqualTo(new Result.Rejected(Rejection.CODE_EXHAUSTED));
    }
    assertSameState();
  }

  @Test
  void diskBudgetModelsLessThanTwiceTheStoredBytes() throws IOException {
    startReplica(disk);
    fillEvents(1000);
    long storedBytes = saveSnapshot().sizeBytes();
    restartReplica();
    assertThat(inventory.getModelledBytes()).isGreaterThan(2 * storedBytes);

    inventory.setDiskBudget(1L << 40);

    assertThat(inventory.getModelledBytes()).isBetween(storedBytes, 2 * storedBytes);
  }

  @Test
  void manyReadsByIdLoadTheirEvent() throws IOException {
    startReplica(disk);
    fillEvents(30);
    saveSnapshot();
    restartReplica();

    for (long id = 2; id < 12; id++) {
      assertThat(readById("e0", ReservationKind.ORDER, id))
          .isInstanceOf(Result.FoundReservation.class);
    }

    assertThat(pager.findQueryLoads(encodeEventQuery("e0"))).isEmpty();
  }

  @Test
  void readByIdReportsDamageOfItsEvent() throws IOException {
    startReplica(disk);
    fillEvents(30);
    saveSnapshot();
    restartReplica();
    disk.setUnreadableRange(FIRST_DATA_FILE, 0, disk.getFileSize(FIRST_DATA_FILE));

    assertThatThrownBy(() -> readById("e0", ReservationKind.ORDER, 2))
        .isInstanceOf(IOException.class);

    assertThat(pager.listDamagedUnits()).extracting(StoredUnit::name).contains("e0");
  }

  /** Loads and executes the query as a replica does, and compares its result with the reference. */
  private Result readById(String eventId, ReservationKind kind, long id) throws IOException {
    byte[] query = QueryCodec.encodeQuery(new Query.GetReservation(eventId, kind, id));
    for (String unit : pager.findQueryLoads(query)) {
      pager.loadUnit(unit);
    }
    assertThat(pager.findQueryLoads(query)).isEmpty();
    byte[] result = inventory.executeQuery(query);
    assertThat(result).isEqualTo(reference.executeQuery(query));
    return ResultCodec.decodeResult(result);
  }

  @Test
  void changingEveryEventKeepsTheLimitAndRequestsASnapshot() throws IOException {
    startReplica(disk);
    pager.setResidentLimit(100_000);
    fillEvents(600);

    assertThat(pager.getResidentBytes()).isLessThanOrEqualTo(100_000);
    assertThat(inventory.getModelledBytes()).isGreaterThan(3_000_000);
    assertThat(pager.needsSnapshot()).isTrue();
    saveSnapshot();
    assertThat(pager.needsSnapshot()).isFalse();
  }

  @Test
  void diskUseStaysWithinTwiceTheContentWhileEventsAreDeleted() throws IOException {
    startReplica(disk);
    fillEvents(50);
    pager.setResidentLimit(0);
    for (int event = 0; event < EVENT_COUNT; event++) {
      applyCommand(new Command.DeleteEvent("e" + event * 37 % EVENT_COUNT, true));
      assertThat(2 * saveSnapshot().sizeBytes() + 4000).isGreaterThan(disk.getUsedBytes());
    }
  }

  @Test
  void pinnedCaptureOutlivesItsFiles() throws IOException {
    startReplica(disk);
    fillEvents(5);
    saveSnapshot();
    byte[] expected = writeSnapshot(reference.captureSnapshot());
    SnapshotPin pin = fixture.storage.pinSnapshotData();
    Snapshot capture = inventory.captureSnapshot();
    pin.restrictTo(capture.getParts());
    for (int event = 0; event < EVENT_COUNT; event++) {
      applyCommand(new Command.DeleteEvent("e" + event, true));
    }
    saveSnapshot();

    assertThat(writeSnapshot(capture)).isEqualTo(expected);
    pin.close();
    fixture.deleteSnapshots(log.size());
    assertThat(disk.listFiles()).doesNotContain(FIRST_DATA_FILE);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void damageIsNeverAnAnswerAndIntactBytesRepairIt(int seed) throws IOException {
    random = new SplittableRandom(seed);
    startReplica(disk);
    fillEvents(30);
    saveSnapshot();
    PagedInventoryTest peer = new PagedInventoryTest();
    peer.log.addAll(log);
    peer.startReplica(disk.copy());
    pager.setResidentLimit(0);
    for (int event = seed % 2 * EVENT_COUNT; event < EVENT_COUNT; event++) {
      applyCommand(new Command.SetOnSale("e" + event, false));
    }
    pager.evictUnits();
    int offset = random.nextInt(2000, disk.getFileSize(FIRST_DATA_FILE) / 2);
    if (seed % 3 == 0) {
      disk.setUnreadableRange(FIRST_DATA_FILE, offset, 1);
    } else {
      disk.flipBit(FIRST_DATA_FILE, offset, random.nextInt(8));
    }

    assertThat(countFailingQueries()).isBetween(1L, 4L);
    for (StoredUnit unit : pager.listDamagedUnits()) {
      byte[] intact = writeSnapshot(peer.pager.findStoredBytes(unit).orElseThrow());
      byte[] altered = intact.clone();
      altered[random.nextInt(altered.length)] ^= 1;
      assertThatThrownBy(() -> pager.repairUnit(unit, new ByteArrayInputStream(altered)))
          .isInstanceOf(IOException.class);
      pager.repairUnit(unit, new ByteArrayInputStream(intact));
    }
    assertThat(countFailingQueries()).isZero();
    assertThat(pager.needsSnapshot()).isTrue();

    for (int round = 0; round < 2; round++) {
      applyCommand(new Command.AppendRecord(new byte[1]));
      saveSnapshot();
    }
    assertThat(disk.listFiles()).doesNotContain(FIRST_DATA_FILE);
    restartReplica();
    assertSameState();
  }

  @Test
  void buyersOrdersComeFromAFewReadsOfAStoredRunThatAPeerCanRepair() throws IOException {
    startReplica(disk);
    fillEvents(0);
    var oneSeat = new SeatSelection.BestAvailable(1, "", true);
    applyCommand(new Command.CreateOrder("e7", "ana", oneSeat, ""));
    applyCommand(new Command.CreateEvent("large", List.of(new Section("a", 600_000, 0)), 0, true));
    for (int first = 0; first < 540_000; first += 100) {
      applyCommand(
          new Command.Transaction(
              IntStream.range(first, first + 100)
                  .<Command.EventCommand>mapToObj(
                      number ->
                          new Command.CreateOrder(
                              "large",
                              "b" + number,
                              new SeatSelection.Named(new int[] {number}),
                              ""))
                  .toList()));
    }
    applyCommand(new Command.DeleteEvent("large", true));
    applyCommand(new Command.CreateOrder("e3", "ana", oneSeat, ""));
    byte[] query = QueryCodec.encodeQuery(new Query.ListBuyerOrders("ana", "", 0, 10));
    byte[] expected = reference.executeQuery(query);
    assertThat(((Result.BuyerOrderPage) ResultCodec.decodeResult(expected)).orders())
        .map(Result.EventOrder::eventId)
        .containsExactly("e3", "e7");
    saveSnapshot();
    PagedInventoryTest peer = new PagedInventoryTest();
    peer.startReplica(disk.copy());
    disk.losePower();
    startReplica(createCountingFileSystem());
    readBytes = 0;

    for (int round = 0; round < 2; round++) {
      assertThat(pager.findQueryLoads(query)).hasSize(1 + round);
      for (String unit : pager.findQueryLoads(query)) {
        pager.loadUnit(unit);
      }
    }
    long loadedBytes = readBytes;
    assertThat(pager.findQueryLoads(query)).isEmpty();
    assertThat(inventory.executeQuery(query)).isEqualTo(expected);
    assertThat(readBytes).isEqualTo(loadedBytes).isBetween(1L, 500_000L);

    restartReplica();
    disk.setUnreadableRange(FIRST_DATA_FILE, 1_000_000, 2_500_000);
    assertThatThrownBy(() -> writeSnapshot(inventory.captureSnapshot()))
        .isInstanceOf(IOException.class);
    assertThat(pager.listDamagedUnits()).hasSize(1);
    StoredUnit run = pager.listDamagedUnits().getFirst();
    pager.repairUnit(
        run,
        new ByteArrayInputStream(writeSnapshot(peer.pager.findStoredBytes(run).orElseThrow())));
    assertThat(inventory.executeQuery(query)).isEqualTo(expected);
    assertSameState();
    byte[] snapshot = writeSnapshot(inventory.captureSnapshot());
    StateMachine restored =
        new InventoryFactory()
            .restoreSnapshot(new DataInputStream(new ByteArrayInputStream(snapshot)));
    assertThat(restored.executeQuery(query)).isEqualTo(expected);
    assertThat(writeSnapshot(restored.captureSnapshot())).isEqualTo(snapshot);
  }

  /** OTHER-385: the index kept 8 bytes for each order for good. */
  @Test
  void orderIndexIsRebuiltWithoutTheOrdersOfDeletedEvents() throws IOException {
    startReplica(disk);
    fillEvents(0);
    var oneSeat = new SeatSelection.BestAvailable(1, "", true);
    applyCommand(new Command.CreateOrder("e3", "ana", oneSeat, ""));
    applyCommand(new Command.CreateOrder("e7", "ana", oneSeat, ""));
    applyCommand(
        new Command.CreateEvent("large", List.of(new Section("a", 1_100_000, 0)), 0, true));
    for (int first = 0; first < 1_050_000; first += 100) {
      applyCommand(
          new Command.Transaction(
              IntStream.range(first, first + 100)
                  .<Command.EventCommand>mapToObj(
                      seat ->
                          new Command.CreateOrder(
                              "large", "b" + seat, new SeatSelection.Named(new int[] {seat}), ""))
                  .toList()));
    }
    assertThat(inventory.getDueCommands(0, Set.of())).isEmpty();
    applyCommand(new Command.DeleteEvent("large", true));
    assertThat(saveSnapshot().sizeBytes()).isGreaterThan(8 << 20);
    inventory.getDueCommands(0, Set.of()).forEach(this::applyCommand);
    applyCommand(new Command.CreateOrder("e0", "ana", oneSeat, ""));
    saveSnapshot();
    restartReplica();
    assertThat(listOrderedEvents("ana")).containsExactly("e0", "e3", "e7");

    for (List<byte[]> steps = inventory.getDueCommands(0, Set.of());
        !steps.isEmpty();
        steps = inventory.getDueCommands(0, Set.of())) {
      // The last event is deleted instead of added.
      for (byte[] step : steps) {
        if (CommandCodec.decodeCommand(step).equals(new Command.IndexOrders("e99"))) {
          applyCommand(new Command.DeleteEvent("e99", true));
        } else {
          applyCommand(step);
        }
      }
    }

    assertThat(listOrderedEvents("ana")).containsExactly("e0", "e3", "e7");
    assertThat(saveSnapshot().sizeBytes()).isLessThan(100_000);
    restartReplica();
    assertThat(listOrderedEvents("ana")).containsExactly("e0", "e3", "e7");
    assertSameState();
  }

  /** CRASH-640: the index kept the ids of up to 524,288 events in memory, also deleted ones. */
  @Test
  void orderIndexKeepsFewIdsInMemory() throws IOException {
    startReplica(disk);
    var oneSeat = new SeatSelection.BestAvailable(1, "", true);
    List<String> keptIds = new ArrayList<>();
    for (int number = 0; number < 16_000; number++) {
      inventory.setMemoryBudget(16 << 20);
      reference.setMemoryBudget(16 << 20);
      String eventId = "%0128d".formatted(number);
      applyCommand(new Command.CreateEvent(eventId, List.of(new Section("a", 1, 0)), 0, true));
      applyCommand(new Command.CreateOrder(eventId, "b" + number % 2000, oneSeat, ""));
      if (number % 2000 == 0) {
        keptIds.add(eventId);
      } else {
        applyCommand(new Command.DeleteEvent(eventId, true));
      }
      if (number % 3000 == 2999) {
        saveSnapshot();
        restartReplica();
      }
    }

    assertThat(listOrderedEvents("b0")).isEqualTo(keptIds);
    assertThat(inventory.getDueCommands(0, Set.of())).as("steps of a rebuild").isEmpty();
    saveSnapshot();
    disk.losePower();
    startReplica(createCountingFileSystem());
    assertThat(readBytes).as("bytes that a start keeps").isLessThan(1 << 20);
    assertSameState();
  }

  /** CRASH-810: each short run stored its events' ids again, outside the disk budget. */
  @Test
  void repeatedIdsOfTheOrderIndexCountInTheDiskBudgetUntilARebuild() throws IOException {
    List<String> eventIds = createEventsWithLongIds(5000);
    setBudgets(16 << 20, 20 << 20);
    int roundCount = 0;
    while (sellOneSeatOfEach(eventIds) && roundCount < 30) {
      roundCount++;
    }

    assertThat(roundCount).as("rounds before the first rejection").isBetween(5, 25);
    assertThat(inventory.getModelledBytes()).isGreaterThanOrEqualTo(20 << 20);
    assertThat(saveSnapshot().sizeBytes()).isLessThan(20 << 20);
    restartReplica();
    setBudgets(16 << 20, 20 << 20);
    assertThat(sellOneSeatOfEach(eventIds)).isFalse();
    long fullBytes = saveSnapshot().sizeBytes();

    // Deleted orders are not the reason, so only the ids can start the rebuild.
    int stepCount = 0;
    for (List<byte[]> steps = inventory.getDueCommands(0, Set.of());
        !steps.isEmpty() && stepCount < 3 * eventIds.size();
        steps = inventory.getDueCommands(0, Set.of())) {
      steps.forEach(this::applyCommand);
      stepCount += steps.size();
    }

    assertThat(inventory.getDueCommands(0, Set.of())).isEmpty();
    assertThat(saveSnapshot().sizeBytes()).isLessThan(fullBytes);
    assertThat(sellOneSeatOfEach(eventIds)).isTrue();
    assertThat(listOrderedEvents("b1")).isEqualTo(eventIds.subList(0, 10));
    assertSameState();
  }

  /** CRASH-810: each chunk in memory also stores its events' ids. */
  @Test
  void idsOfTheOrderIndexInMemoryTakeLittleOfTheDiskBudget() throws IOException {
    List<String> eventIds = createEventsWithLongIds(1000);
    setBudgets(1 << 30, 8 << 20);
    for (int round = 0; round < 100; round++) {
      assertThat(sellOneSeatOfEach(eventIds)).isTrue();
    }

    assertThat(saveSnapshot().sizeBytes()).isLessThan(8 << 20);
    assertSameState();
  }

  private List<String> createEventsWithLongIds(int eventCount) throws IOException {
    startReplica(disk);
    List<String> eventIds = IntStream.range(0, eventCount).mapToObj("%0128d"::formatted).toList();
    for (String eventId : eventIds) {
      applyCommand(new Command.CreateEvent(eventId, List.of(new Section("a", 100, 0)), 0, true));
    }
    return eventIds;
  }

  private void setBudgets(long memoryBytes, long diskBytes) {
    for (StateMachine machine : List.of(inventory, reference)) {
      machine.setMemoryBudget(memoryBytes);
      machine.setDiskBudget(diskBytes);
    }
  }

  /** Returns whether the last order was sold. */
  private boolean sellOneSeatOfEach(List<String> eventIds) {
    var oneSeat = new SeatSelection.BestAvailable(1, "", true);
    String buyer = "b" + log.size() / eventIds.size();
    eventIds.forEach(eventId -> applyCommand(new Command.CreateOrder(eventId, buyer, oneSeat, "")));
    return ResultCodec.decodeResult(results.getLast()) instanceof Result.Sold;
  }

  private List<String> listOrderedEvents(String buyer) {
    byte[] query = QueryCodec.encodeQuery(new Query.ListBuyerOrders(buyer, "", 0, 10));
    var page = (Result.BuyerOrderPage) ResultCodec.decodeResult(inventory.executeQuery(query));
    return page.orders().stream().map(Result.EventOrder::eventId).toList();
  }

  @Test
  void writeOfAGroupNamesTheLoadsOfAllItsEvents() throws IOException {
    startReplica(disk);
    fillEvents(1);
    applyCommand(new Command.CreateGroup("tour", 5));
    List.of("e1", "e2", "e3")
        .forEach(
            eventId -> applyCommand(new Command.UpdateEvent(eventId, null, null, null, "tour")));
    saveSnapshot();
    restartReplica();
    pager.loadUnit("e1");
    byte[] order =
        CommandCodec.encodeCommand(
            new Command.CreateOrder(
                "e1", "buyer-0", new SeatSelection.BestAvailable(1, "", true), ""));

    assertThat(pager.isScopeResident(inventory.getCommandScope(order))).isFalse();
    assertThat(pager.findCommandLoads(order)).containsExactlyInAnyOrder("e2", "e3");
    applyCommand(order);
    assertThat(ResultCodec.decodeResult(results.getLast()))
        .isEqualTo(new Result.Rejected(Rejection.BUYER_LIMIT));
  }

  @Test
  void firstOrderOfABuyerDoesNotLoadTheWholeGroup() throws IOException {
    startReplica(disk);
    fillEvents(200);
    applyCommand(new Command.CreateGroup("tour", 5));
    for (int event = 0; event < EVENT_COUNT; event++) {
      applyCommand(new Command.UpdateEvent("e" + event, null, null, null, "tour"));
    }
    saveSnapshot();
    restartReplica();

    applyCommand(
        new Command.CreateOrder("e1", "ana", new SeatSelection.BestAvailable(1, "", true), ""));

    assertThat(pager.getResidentBytes()).isLessThan(reference.getModelledBytes() / 10);
  }

  @Test
  void scrubFindsDamageAndAResidentEventIsWrittenAgainFromMemory() throws IOException {
    startReplica(disk);
    fillEvents(30);
    saveSnapshot();
    disk.flipBit(FIRST_DATA_FILE, 5000, 0);

    for (int round = 0; round < 2; round++) {
      applyCommand(new Command.AppendRecord(new byte[1]));
      saveSnapshot();
    }

    assertThat(disk.listFiles()).doesNotContain(FIRST_DATA_FILE);
    restartReplica();
    assertSameState();
  }

  @Test
  void repairAfterACaptureRequestsAnotherSnapshot() throws IOException {
    startReplica(disk);
    fillEvents(30);
    saveSnapshot();
    disk.flipBit(FIRST_DATA_FILE, 5000, 0);
    applyCommand(new Command.AppendRecord(new byte[1]));
    Snapshot capture = inventory.captureSnapshot();
    long index = log.size();
    assertThatThrownBy(() -> writeSnapshot(capture)).isInstanceOf(IOException.class);
    applyCommand(new Command.AppendRecord(new byte[1]));

    saveSnapshot(index, capture);

    assertThat(pager.needsSnapshot()).isTrue();
    saveSnapshot();
    assertThat(disk.listFiles()).doesNotContain(FIRST_DATA_FILE);
  }

  @Test
  void damagedCatalogIsDamageOfTheDirectory() throws IOException {
    startReplica(disk);
    fillEvents(30);
    saveSnapshot();
    disk.flipBit(FIRST_DATA_FILE, disk.getFileSize(FIRST_DATA_FILE) - 1500, 0);

    restartReplica();

    assertThat(fixture.recovered.damage()).contains(FIRST_DATA_FILE + " is corrupt");
    assertThat(fixture.recovered.snapshot()).isNull();
  }

  /** HANG-180: each start repeated the digest, which met the same damage. */
  @Test
  void damageThatFailsADigestIsReportedByTheNextStart() throws IOException {
    startReplica(disk);
    fillEvents(30);
    saveSnapshot();
    disk.flipBit(FIRST_DATA_FILE, 5000, 0);
    restartReplica();
    assertThat(fixture.recovered.damage()).isNull();
    var request = new DiskRequest.DigestSnapshot(inventory.captureSnapshot());

    assertThatThrownBy(() -> fixture.execute(request))
        .hasMessageContaining(FIRST_DATA_FILE + " is corrupt");

    restartReplica();
    assertThat(fixture.recovered.damage()).contains(FIRST_DATA_FILE + " is corrupt");
    assertThat(fixture.recovered.snapshot()).isNull();
  }

  private void saveWithRandomFault(long index, Snapshot capture) throws IOException {
    int fault = random.nextInt(8);
    if (fault == 0) {
      disk.setCapacity(disk.getUsedBytes() + random.nextInt(3000));
    } else if (fault <= 2) {
      disk.scheduleCrash(random.nextInt(25));
    }
    try {
      saveSnapshot(index, capture);
    } catch (IOException e) {
      assertThat(fault).as(e.toString()).isLessThanOrEqualTo(2);
    }
    if (fault <= 3) {
      disk.setCapacity(Long.MAX_VALUE);
      if (fault == 1) {
        disk.killProcess();
      } else {
        disk.losePower();
      }
      startReplica(disk);
      assertThat(fixture.recovered.damage()).isNull();
    }
  }

  private void restartReplica() throws IOException {
    disk.losePower();
    startReplica(disk);
  }

  /** Opens the newest snapshot, and replays the commands after it. */
  private void startReplica(FileSystem fileSystem) throws IOException {
    inventory = new InventoryFactory().createEmpty();
    fixture = new StorageFixture(fileSystem, createOptions(64), this);
    pager = inventory.getPager().orElseThrow();
    pager.setResidentLimit(Long.MAX_VALUE);
    pager.setSpillFile(SpillFiles.inDataDirectory(fileSystem).get());
    inventory.enableVersion(inventory.getVersion());
    reference.enableVersion(reference.getVersion());
    SnapshotDescriptor snapshot = fixture.recovered.snapshot();
    for (int index = snapshot == null ? 0 : (int) snapshot.position().index();
        index < log.size();
        index++) {
      assertThat(inventory.apply(index + 1, computeTime(index + 1), log.get(index)))
          .isEqualTo(results.get(index));
    }
  }

  private static long computeTime(long index) {
    return 10 * index;
  }

  /** Returns the size of the order index after {@link #fillEvents}. */
  private static long computeIndexBytes(int orderCount) {
    return 7L * orderCount * EVENT_COUNT;
  }

  private void fillEvents(int orderCount) {
    for (int event = 0; event < EVENT_COUNT; event++) {
      String eventId = "e" + event;
      applyCommand(new Command.CreateEvent(eventId, List.of(new Section("a", 2000, 0)), 0, true));
      for (int order = 0; order < orderCount; order++) {
        applyCommand(
            new Command.CreateOrder(
                eventId, "buyer-" + order, new SeatSelection.BestAvailable(2, "", true), "paid"));
      }
    }
  }

  private void runOperations(int count) {
    for (int step = 0; step < count; step++) {
      applyCommand(generateCommand());
      List<byte[]> due = reference.getDueCommands(computeTime(log.size()));
      assertThat(inventory.getDueCommands(computeTime(log.size()))).containsExactlyElementsOf(due);
      due.forEach(this::applyCommand);
      byte[] query = QueryCodec.encodeQuery(generateQuery());
      assertThat(inventory.executeQuery(query)).isEqualTo(reference.executeQuery(query));
    }
  }

  /** Half of the operations are on three events, which so get several pages. */
  private String pickEvent() {
    return "e" + random.nextInt(random.nextBoolean() ? 3 : EVENT_COUNT);
  }

  private Command generateCommand() {
    String eventId = pickEvent();
    String buyer = "b" + random.nextInt(2);
    long id = Math.max(1, log.size() - random.nextInt(random.nextBoolean() ? 30 : 3000));
    var selection = new SeatSelection.BestAvailable(1 + random.nextInt(3), "", true);
    return switch (random.nextInt(16)) {
      case 0, 1, 2 -> new Command.CreateEvent(eventId, List.of(new Section("a", 900, 0)), 0, true);
      case 3 -> new Command.DeleteEvent(eventId, eventId.length() > 2);
      case 4 -> new Command.SetOnSale(eventId, random.nextInt(5) > 0);
      case 5, 6 -> new Command.CreateHold(eventId, buyer, selection, 1 + random.nextInt(5));
      case 7, 8 -> new Command.PurchaseHold(eventId, buyer, id, "");
      case 9, 10 -> new Command.RefundOrder(eventId, buyer, id);
      case 11 ->
          new Command.SetBlocked(
              eventId, random.nextBoolean(), new SeatSelection.Named(new int[] {800}), "");
      default -> new Command.CreateOrder(eventId, buyer, selection, "p".repeat(200));
    };
  }

  private Query generateQuery() {
    return switch (random.nextInt(4)) {
      case 0 ->
          new Query.ListEvents(random.nextBoolean() ? "" : pickEvent(), 1 + random.nextInt(70));
      case 1 -> new Query.GetEvent(pickEvent());
      case 2 -> new Query.GetSeatRange(pickEvent(), 0, 900);
      default -> new Query.ListReservations(pickEvent(), ReservationKind.ORDER, "b0", 0, 20);
    };
  }

  private void applyCommand(Command command) {
    applyCommand(CommandCodec.encodeCommand(command));
  }

  private void applyCommand(byte[] command) {
    log.add(command);
    results.add(reference.apply(log.size(), computeTime(log.size()), command));
    assertThat(inventory.apply(log.size(), computeTime(log.size()), command))
        .isEqualTo(results.getLast());
  }

  private static byte[] encodeEventQuery(String eventId) {
    return QueryCodec.encodeQuery(new Query.GetEvent(eventId));
  }

  /** Checks the answer for each event that has one. */
  private long countFailingQueries() {
    long failureCount = 0;
    for (int event = 0; event < EVENT_COUNT; event++) {
      byte[] query =
          QueryCodec.encodeQuery(
              new Query.ListReservations("e" + event, ReservationKind.ORDER, "", 0, 1000));
      try {
        assertThat(inventory.executeQuery(query)).isEqualTo(reference.executeQuery(query));
      } catch (UncheckedIOException _) {
        failureCount++;
      }
    }
    return failureCount;
  }

  private SnapshotDescriptor saveSnapshot() throws IOException {
    return saveSnapshot(log.size(), inventory.captureSnapshot());
  }

  private SnapshotDescriptor saveSnapshot(long index, Snapshot capture) throws IOException {
    SnapshotDescriptor snapshot =
        fixture.saveSnapshot(new LogPosition(1, index), capture).snapshot();
    fixture.deleteSnapshots(index);
    return snapshot;
  }

  private void assertSameState() throws IOException {
    byte[] bytes = writeSnapshot(inventory.captureSnapshot());
    assertThat(bytes).isEqualTo(writeSnapshot(reference.captureSnapshot()));
    assertThat(inventory.getModelledBytes()).isEqualTo(reference.getModelledBytes());
    assertThat(countFailingQueries()).isZero();
    new InventoryFactory().verifySnapshot(new DataInputStream(new ByteArrayInputStream(bytes)));
  }

  private static byte[] writeSnapshot(Snapshot snapshot) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    snapshot.writeTo(new DataOutputStream(bytes));
    return bytes.toByteArray();
  }

  private FileSystem createCountingFileSystem() {
    return new ForwardingFileSystem(disk) {
      @Override
      public File openFile(String name) throws IOException {
        File file = super.openFile(name);
        return (File)
            Proxy.newProxyInstance(
                File.class.getClassLoader(),
                new Class<?>[] {File.class},
                (_, method, arguments) -> {
                  if (method.getName().equals("read") && name.startsWith("snapshot-")) {
                    readBytes += ((ByteBuffer) arguments[0]).remaining();
                  }
                  return method.invoke(file, arguments);
                });
      }
    };
  }
}
