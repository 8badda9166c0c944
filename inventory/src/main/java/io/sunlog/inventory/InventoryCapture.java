package io.sunlog.inventory;

import io.sunlog.statemachine.PagedSnapshot;
import io.sunlog.statemachine.Snapshot;
import io.sunlog.statemachine.StoredBytes;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * An inventory's snapshot: a header, the events' parts by ascending id, {@link SnapshotPart#END}
 * with the streams, the {@link SharedState}, the events' {@link EventEntry} records, and those
 * records' length. It merges the changed events into the stored snapshot, and refers to the others
 * as ranges of that.
 */
final class InventoryCapture implements PagedSnapshot {
  /**
   * Version 3 adds to version 2, and version 4 adds the shared state, the records and their length.
   */
  static final int VERSION = 4;

  static final int HEADER_BYTES = Integer.BYTES + Long.BYTES;
  static final int END_BYTES = 1 + Integer.BYTES;

  /** {@code image} is null for a deleted event. */
  record Change(String eventId, @Nullable EventImage image) {}

  private final EventStore store;
  private final long captureNumber;
  private final long appliedIndex;
  private final Catalog previous;
  private final List<Change> changes;
  private final StreamTable.Capture streams;
  private final List<MeasuredPart> sharedParts;

  // The first call of getParts fills these.
  private final List<Snapshot> parts = new ArrayList<>();
  private final List<CatalogPage> pages = new ArrayList<>();

  // The unchanged range of the previous events that is not yet in parts.
  private long rangeStart;
  private long rangeEnd;

  /** The heap of the events' parts that are not on disk. */
  private long heapBytes;

  InventoryCapture(
      EventStore store,
      long captureNumber,
      long appliedIndex,
      Catalog previous,
      List<Change> changes) {
    this.store = store;
    this.captureNumber = captureNumber;
    this.appliedIndex = appliedIndex;
    this.previous = previous;
    this.changes = changes;
    streams = store.getTotals().getStreams().captureStreams();
    sharedParts = SharedState.captureParts(store);
  }

  @Override
  public void writeTo(DataOutputStream output) throws IOException {
    for (Snapshot part : getParts()) {
      part.writeTo(output);
    }
  }

  @Override
  public synchronized List<Snapshot> getParts() {
    if (parts.isEmpty()) {
      long index = appliedIndex; // Storage keeps the parts, which must not keep this capture.
      parts.add(
          output -> {
            output.writeInt(VERSION);
            output.writeLong(index);
          });
      mergeChanges();
      streams.addPartsTo(parts);
      parts.addAll(sharedParts);
      parts.addAll(pages);
      long catalogBytes = countCatalogBytes();
      parts.add(output -> output.writeLong(catalogBytes));
      store.getCaptures().setHeapBytes(captureNumber, heapBytes);
    }
    return parts;
  }

  @Override
  public synchronized void markSaved(StoredBytes content) {
    long eventBytes = countEventBytes();
    long endOffset = content.getLength() - countTrailerBytes();
    store.switchCatalog(
        captureNumber,
        previous,
        changes,
        pages,
        content.sliceRange(endOffset - eventBytes, eventBytes));
  }

  @Override
  public synchronized OptionalLong getSavedBytes() {
    return OptionalLong.of(HEADER_BYTES + countEventBytes() + countTrailerBytes());
  }

  @Override
  public Runnable retainParts() {
    return store.retainCapture(captureNumber);
  }

  private long countEventBytes() {
    return pages.stream().mapToLong(CatalogPage::getEventBytes).sum();
  }

  /** Returns the size of all that follows the events' parts. */
  private long countTrailerBytes() {
    return END_BYTES
        + streams.bodyBytes()
        + sharedParts.stream().mapToLong(MeasuredPart::getLength).sum()
        + countCatalogBytes()
        + Long.BYTES;
  }

  private long countCatalogBytes() {
    return pages.stream().mapToLong(CatalogPage::getLength).sum();
  }

  private void mergeChanges() {
    changes.sort(Comparator.comparing(Change::eventId));
    ArrayDeque<Change> pending = new ArrayDeque<>(changes);
    List<CatalogPage> previousPages = previous.getPages();
    if (previousPages.isEmpty()) {
      mergePage(List.of(), pending, null);
    }
    for (int index = 0; index < previousPages.size(); index++) {
      CatalogPage page = previousPages.get(index);
      String endId =
          index + 1 < previousPages.size() ? previousPages.get(index + 1).getFirstEventId() : null;
      if (hasChangeBefore(pending, endId)) {
        mergePage(page.decodeEntries(), pending, endId);
      } else {
        pages.add(page);
        rangeEnd += page.getEventBytes();
      }
    }
    addUnchangedRange();
  }

  /** Merges {@code entries} with the changes before {@code endId}, or with all if that is null. */
  private void mergePage(
      List<EventEntry> entries, ArrayDeque<Change> pending, @Nullable String endId) {
    List<EventEntry> merged = new ArrayList<>();
    for (EventEntry entry : entries) {
      while (hasChangeBefore(pending, entry.getEventId())) {
        addChange(pending.removeFirst(), merged);
      }
      if (!pending.isEmpty() && pending.getFirst().eventId().equals(entry.getEventId())) {
        addChange(pending.removeFirst(), merged);
        rangeStart += entry.length();
      } else {
        merged.add(entry);
      }
      rangeEnd += entry.length();
    }
    while (hasChangeBefore(pending, endId)) {
      addChange(pending.removeFirst(), merged);
    }
    CatalogPage.addPages(merged, pages);
  }

  private static boolean hasChangeBefore(ArrayDeque<Change> pending, @Nullable String endId) {
    return !pending.isEmpty()
        && (endId == null || pending.getFirst().eventId().compareTo(endId) < 0);
  }

  private void addChange(Change change, List<EventEntry> entries) {
    addUnchangedRange();
    if (change.image() != null) {
      entries.add(change.image().getEntry());
      for (EventPart part : change.image().getParts()) {
        heapBytes += part.getHeapBytes();
      }
      parts.addAll(EventPart.mergeContents(change.image().getParts()));
    }
  }

  private void addUnchangedRange() {
    if (rangeStart < rangeEnd) {
      parts.add(previous.sliceEvents(rangeStart, rangeEnd - rangeStart));
      rangeStart = rangeEnd;
    }
  }
}
