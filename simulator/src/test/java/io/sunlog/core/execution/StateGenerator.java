package io.sunlog.core.execution;

import io.sunlog.core.execution.machine.AppliedState;
import io.sunlog.core.execution.session.SessionTable;
import io.sunlog.core.model.disk.DiskEvent;
import io.sunlog.core.model.disk.DiskRequest;
import io.sunlog.core.model.log.ClientId;
import io.sunlog.core.model.log.LogPosition;
import io.sunlog.core.model.log.LogPrefix;
import io.sunlog.core.model.log.Payload;
import io.sunlog.core.model.log.SnapshotDescriptor;
import io.sunlog.core.model.quorum.QuorumConfiguration;
import io.sunlog.core.model.support.Limits;
import io.sunlog.inventory.Command;
import io.sunlog.inventory.CommandCodec;
import io.sunlog.inventory.InventoryFactory;
import io.sunlog.inventory.SeatSelection;
import io.sunlog.inventory.Section;
import io.sunlog.node.storage.LocalFileSystem;
import io.sunlog.node.storage.Storage;
import io.sunlog.node.storage.StorageIdentity;
import io.sunlog.node.storage.StorageOptions;
import io.sunlog.statemachine.StateMachine;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * Writes the snapshot of a large inventory, for measurements that cannot wait for the API to sell
 * it. docs/reference/costs.md has the command.
 */
public final class StateGenerator {
  private static final int SECTION_SEATS = 1000;
  private static final int SOLD_SECTION_SEATS = 950;
  private static final int LARGE_EVENT_SECTIONS = 60;
  private static final int SMALL_EVENT_SECTIONS = 2;

  /** Holds, rejections and other events' writes come between the orders of one event. */
  private static final int MAX_INDEX_GAP = 100;

  /** The modelled growth between two snapshots, which bounds the heap. */
  private static final long SNAPSHOT_INTERVAL_BYTES = 256L << 20;

  private final Storage storage;
  private final int replicaCount;
  private final long term;
  private final int referenceLength;
  private final StateMachine inventory = new InventoryFactory().createEmpty();
  private final SplittableRandom random = new SplittableRandom(1);
  private long index = 1_000_000;
  private long seatCount;
  private long orderCount;
  private int eventCount;
  private byte[] lastResult = {};

  private StateGenerator(Storage storage, int replicaCount, long term, int referenceLength) {
    this.storage = storage;
    this.replicaCount = replicaCount;
    this.term = term;
    this.referenceLength = referenceLength;
    inventory.enableVersion(inventory.getVersion());
    inventory.setDiskBudget(Long.MAX_VALUE);
    inventory.getPager().orElseThrow().setResidentLimit(1);
  }

  public static void main(String[] arguments) throws IOException {
    if (arguments.length != 6) {
      throw new IllegalArgumentException(
          "expected the arguments OUTPUT_DIRECTORY SEATS SESSIONS REPLICAS TERM REFERENCE_LENGTH,"
              + " not "
              + List.of(arguments));
    }
    try (Storage storage =
        Storage.open(
            LocalFileSystem.open(Path.of(arguments[0])),
            new StorageIdentity("generated", "generated"),
            StorageOptions.DEFAULT,
            _ -> {})) {
      StateGenerator generator =
          new StateGenerator(
              storage,
              Integer.parseInt(arguments[3]),
              Long.parseLong(arguments[4]),
              Integer.parseInt(arguments[5]));
      generator.sellEvents(Long.parseLong(arguments[1]));
      SnapshotDescriptor snapshot =
          generator.saveSnapshot(generator.createSessions(Integer.parseInt(arguments[2])));
      System.out.printf(
          "%,d events, %,d seats, %,d orders; %,d bytes modelled, %,d stored%n",
          generator.eventCount,
          generator.seatCount,
          generator.orderCount,
          generator.inventory.getModelledBytes(),
          snapshot.sizeBytes());
    }
  }

  /** Half of the seats are in large events, and half in small ones. */
  private void sellEvents(long minSeatCount) throws IOException {
    long savedBytes = 0;
    while (seatCount < minSeatCount) {
      boolean large = eventCount % (1 + LARGE_EVENT_SECTIONS / SMALL_EVENT_SECTIONS) == 0;
      List<Section> sections =
          IntStream.range(0, large ? LARGE_EVENT_SECTIONS : SMALL_EVENT_SECTIONS)
              .mapToObj(number -> new Section("s" + number, SECTION_SEATS, 0))
              .toList();
      String eventId = "past-" + eventCount++;
      applyCommand(new Command.CreateEvent(eventId, sections, 0, true));
      sections.forEach(section -> sellSection(eventId, section));
      if (inventory.getModelledBytes() - savedBytes >= SNAPSHOT_INTERVAL_BYTES) {
        savedBytes = inventory.getModelledBytes();
        var _ = saveSnapshot(new SessionTable(Limits.DEFAULT));
      }
    }
  }

  private void sellSection(String eventId, Section section) {
    seatCount += section.seatCount();
    for (int remaining = SOLD_SECTION_SEATS; remaining > 0; orderCount++) {
      int count = Math.min(remaining, 1 + random.nextInt(4));
      remaining -= count;
      applyCommand(
          new Command.CreateOrder(
              eventId,
              "buyer-" + random.nextInt(100_000_000, 1_000_000_000),
              new SeatSelection.BestAvailable(count, section.name(), true),
              ("pay-" + HexFormat.of().toHexDigits(random.nextLong()))
                  .substring(0, referenceLength)));
    }
  }

  private void applyCommand(Command command) {
    index += 1 + random.nextInt(MAX_INDEX_GAP);
    lastResult = inventory.apply(index, 0, CommandCodec.encodeCommand(command));
  }

  /** Each session keeps the result of one order. */
  private SessionTable createSessions(int sessionCount) {
    SessionTable sessions = new SessionTable(Limits.DEFAULT);
    for (int count = 0; count < sessionCount; count++) {
      ClientId clientId = new ClientId(index, random.nextLong());
      sessions.applyCommand(
          ++index, new Payload.ClientCommand(clientId, 1, 1, lastResult), lastResult::clone);
    }
    return sessions;
  }

  private SnapshotDescriptor saveSnapshot(SessionTable sessions) throws IOException {
    int majority = replicaCount / 2 + 1;
    LogPrefix prefix =
        new LogPrefix(
            new LogPosition(term, index),
            Duration.ofDays(365).toMillis(),
            new QuorumConfiguration(majority, replicaCount - majority + 1),
            List.of());
    DiskRequest request =
        new DiskRequest.SaveSnapshot(
            prefix.position(), new AppliedState(prefix, sessions, inventory).captureSnapshot());
    List<DiskEvent> events = new ArrayList<>();
    storage.execute(
        request.getQueue(),
        List.of(request, new DiskRequest.DeleteSnapshots(index, Set.of())),
        events::add);
    return ((DiskEvent.SnapshotSaved) events.getFirst()).snapshot();
  }
}
