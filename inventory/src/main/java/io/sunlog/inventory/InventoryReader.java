package io.sunlog.inventory;

import io.sunlog.statemachine.IndexTooLargeException;
import io.sunlog.statemachine.StoredBytes;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/** Builds an inventory from what an {@link InventoryCapture}, or an earlier release, wrote. */
final class InventoryReader {
  private static final int MIN_VERSION = 2;
  private static final int FIRST_CATALOG_VERSION = 4;

  /** Exceeds the records of {@link Limits#MAX_EVENTS} events with the longest ids. */
  private static final int MAX_CATALOG_BYTES = 1_000_000_000;

  private interface Parser {
    void parseSnapshot(InventoryReader reader) throws IOException;
  }

  private final EventStore store = new EventStore();
  private final List<CatalogPage> pages = new ArrayList<>();
  private final List<EventEntry> unpagedEntries = new ArrayList<>();
  private String lastEventId = "";
  private long eventBytes;
  private final List<String> runIds = new ArrayList<>();
  private int version;
  private long appliedIndex;

  private InventoryReader() {}

  /** Reads all of {@code input}, and makes every event resident. */
  static Inventory restoreSnapshot(DataInputStream input) throws IOException {
    return runParser(
        reader -> reader.scanSnapshot(input, reader::keepEvent, /* keepsRuns= */ true));
  }

  /** Parses all of {@code input}, with one event in memory at a time. */
  static void verifySnapshot(DataInputStream input) throws IOException {
    runParser(reader -> reader.scanSnapshot(input, reader::dropEvent, /* keepsRuns= */ false));
  }

  /**
   * Reads only the catalog, the holds and the streams, or all of a {@code content} that has no
   * catalog.
   */
  static Inventory openSnapshot(StoredBytes content, long maxIndexBytes) throws IOException {
    return runParser(reader -> reader.openCatalog(content, maxIndexBytes));
  }

  private static Inventory runParser(Parser parser) throws IOException {
    InventoryReader reader = new InventoryReader();
    try {
      parser.parseSnapshot(reader);
      reader.verifyRunIds();
    } catch (IllegalArgumentException | IndexOutOfBoundsException malformed) {
      throw new IOException(
          "the inventory snapshot is malformed: " + malformed.getMessage(), malformed);
    }
    return new Inventory(reader.store, reader.appliedIndex);
  }

  private void verifyRunIds() {
    OrderIndex index = store.getOrderIndex();
    int expectedCount = index.getRunCount() - index.getFirstRun();
    Limits.checkRange("the number of runs", runIds.size(), expectedCount, expectedCount);
    for (int slot = 0; slot < expectedCount; slot++) {
      if (!runIds.get(slot).equals(OrderIndexRun.formatId(index.getFirstRun() + slot))) {
        throw new IllegalArgumentException("run " + runIds.get(slot) + " follows a gap");
      }
    }
  }

  private void openCatalog(StoredBytes content, long maxIndexBytes) throws IOException {
    try (DataInputStream input = openRange(content, 0, InventoryCapture.HEADER_BYTES)) {
      readHeader(input);
    }
    if (version >= FIRST_CATALOG_VERSION) {
      readCatalog(content, maxIndexBytes);
    } else {
      try (DataInputStream input = new DataInputStream(content.openStream())) {
        scanSnapshot(
            input,
            event -> {
              event.scheduleExpiries();
              dropEvent(event);
            },
            /* keepsRuns= */ false);
        Limits.checkRange("the number of trailing bytes", input.available(), 0, 0);
      }
    }
    store.openCatalog(
        pages,
        content.sliceRange(InventoryCapture.HEADER_BYTES, eventBytes),
        /* outdated= */ version < FIRST_CATALOG_VERSION);
  }

  private void readCatalog(StoredBytes content, long maxIndexBytes) throws IOException {
    long endOffset = content.getLength() - Long.BYTES;
    long length;
    try (DataInputStream input = openRange(content, endOffset, Long.BYTES)) {
      length = input.readLong();
    }
    Limits.checkRange("the catalog's length", length, 0, Math.min(endOffset, MAX_CATALOG_BYTES));
    long indexBytes = 0;
    try (InputStream input = openRange(content, endOffset - length, length)) {
      CatalogInput entries = new CatalogInput(input);
      for (EventEntry entry = entries.readEntry(); entry != null; entry = entries.readEntry()) {
        Limits.checkRange("an event's length", entry.length(), 1, endOffset);
        indexBytes += MemoryModel.computeIndexBytes(entry.summary());
        if (indexBytes <= maxIndexBytes) {
          openEvent(entry, content);
        }
      }
    }
    if (indexBytes > maxIndexBytes) {
      throw new IndexTooLargeException(indexBytes, maxIndexBytes);
    }
    CatalogPage.addPages(unpagedEntries, pages);
    readTrailingState(content, InventoryCapture.HEADER_BYTES + eventBytes, endOffset - length);
  }

  private void openEvent(EventEntry entry, StoredBytes content) throws IOException {
    if (entry.summary().holdCount() > 0) {
      scheduleHolds(entry, content);
    }
    addEntry(entry);
    if (!OrderIndexRun.isRunId(entry.getEventId())) {
      store.getTotals().addEvent(entry.summary(), 1);
    }
  }

  private void readTrailingState(StoredBytes content, long offset, long endOffset)
      throws IOException {
    Limits.checkRange("the events' end", offset, 0, endOffset - InventoryCapture.END_BYTES);
    try (DataInputStream input = openRange(content, offset, endOffset - offset)) {
      if (SnapshotPart.readKind(input) != SnapshotPart.END) {
        throw new IllegalArgumentException("the events do not end at offset " + offset);
      }
      long expectedBytes = endOffset - offset - InventoryCapture.END_BYTES;
      long bodyBytes =
          store.getTotals().getStreams().restoreStreams(input)
              + SharedState.restoreParts(input, store);
      Limits.checkRange(
          "the length of the streams and the shared state",
          bodyBytes,
          expectedBytes,
          expectedBytes);
    }
  }

  private void scheduleHolds(EventEntry entry, StoredBytes content) throws IOException {
    try (InputStream input =
        openRange(content, InventoryCapture.HEADER_BYTES + eventBytes, entry.length())) {
      new EventReader(input)
          .readHolds(hold -> store.getSchedule().addHold(entry.getEventId(), hold));
    }
  }

  private static DataInputStream openRange(StoredBytes content, long offset, long length) {
    return new DataInputStream(content.sliceRange(offset, length).openStream());
  }

  private void readHeader(DataInputStream input) throws IOException {
    version = input.readInt();
    if (version < MIN_VERSION || version > InventoryCapture.VERSION) {
      throw new IOException(
          "the inventory snapshot has version %d, expected %d to %d"
              .formatted(version, MIN_VERSION, InventoryCapture.VERSION));
    }
    appliedIndex = input.readLong();
  }

  private void scanSnapshot(DataInputStream input, Consumer<Event> action, boolean keepsRuns)
      throws IOException {
    readHeader(input);
    for (EventReader reader = new EventReader(input); reader.hasNextEvent(); ) {
      OrderIndexRun run = reader.readRunIfNext();
      if (run != null) {
        addEntry(run.computeEntry());
        if (keepsRuns) {
          store.addRun(run);
        }
        continue;
      }
      EventReader.Parsed parsed =
          reader.readEvent(store.getLayouts(), store.getSchedule(), () -> {});
      addEntry(parsed.computeEntry());
      action.accept(parsed.event());
      Limits.checkRange("the event count", store.getTotals().getEventCount(), 0, Limits.MAX_EVENTS);
      Limits.checkRange(
          "the seat count", store.getTotals().getSeatCount(), 0, Limits.MAX_TOTAL_SEATS);
    }
    store.getTotals().getStreams().restoreStreams(input);
    CatalogPage.addPages(unpagedEntries, pages);
    if (version >= FIRST_CATALOG_VERSION) {
      SharedState.restoreParts(input, store);
      verifyCatalog(input);
    }
  }

  private void verifyCatalog(DataInputStream input) throws IOException {
    long length = 0;
    for (CatalogPage page : pages) {
      ByteArrayOutputStream expected = new ByteArrayOutputStream();
      page.writeTo(new DataOutputStream(expected));
      byte[] actual = new byte[page.getLength()];
      input.readFully(actual);
      if (!Arrays.equals(actual, expected.toByteArray())) {
        throw new IllegalArgumentException(
            "the catalog contradicts the events from " + page.getFirstEventId() + " on");
      }
      length += actual.length;
    }
    Limits.checkRange("the catalog's length", input.readLong(), length, length);
  }

  private void keepEvent(Event event) {
    event.scheduleExpiries();
    store.addEvent(event);
  }

  private void dropEvent(Event event) {
    store.getTotals().addEvent(new EventEntry.Summary(event), 1);
    store.getLayouts().releaseLayout(event.getSeats().getLayout());
  }

  private void addEntry(EventEntry entry) {
    if (entry.getEventId().compareTo(lastEventId) <= 0) {
      throw new IllegalArgumentException("event " + entry.getEventId() + " follows " + lastEventId);
    }
    lastEventId = entry.getEventId();
    if (OrderIndexRun.isRunId(lastEventId)) {
      runIds.add(lastEventId);
    }
    eventBytes += entry.length();
    unpagedEntries.add(entry);
    if (unpagedEntries.size() == CatalogPage.TARGET_ENTRY_COUNT) {
      pages.add(new CatalogPage(unpagedEntries));
      unpagedEntries.clear();
    }
  }
}
