package io.sunlog.inventory;

import io.sunlog.statemachine.Snapshot;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;

/**
 * Consecutive {@link EventEntry} records, packed and immutable. A snapshot has only the records, so
 * its bytes do not depend on where a replica's pages end.
 */
final class CatalogPage implements Snapshot {
  static final int TARGET_ENTRY_COUNT = 32;

  private final String firstEventId;
  private final long eventBytes;
  private final byte[] records;

  /** {@code entries} are not empty. */
  CatalogPage(List<EventEntry> entries) {
    ByteWriter writer = new ByteWriter(40 * entries.size());
    entries.forEach(entry -> entry.writeTo(writer));
    firstEventId = entries.getFirst().getEventId();
    eventBytes = entries.stream().mapToLong(EventEntry::length).sum();
    records = writer.toByteArray();
  }

  /** Adds pages of about equal size with {@code entries} to {@code pages}. */
  static void addPages(List<EventEntry> entries, List<CatalogPage> pages) {
    long pageCount = Math.min(entries.size(), Math.max(1, entries.size() / TARGET_ENTRY_COUNT));
    for (int page = 0; page < pageCount; page++) {
      pages.add(
          new CatalogPage(
              entries.subList(
                  (int) ((long) page * entries.size() / pageCount),
                  (int) ((page + 1L) * entries.size() / pageCount))));
    }
  }

  String getFirstEventId() {
    return firstEventId;
  }

  /** Returns the sum of the entries' {@link EventEntry#length}. */
  long getEventBytes() {
    return eventBytes;
  }

  int getLength() {
    return records.length;
  }

  List<EventEntry> decodeEntries() {
    List<EventEntry> entries = new ArrayList<>(TARGET_ENTRY_COUNT);
    iterateEntries().forEachRemaining(entries::add);
    return entries;
  }

  /** Decodes an entry at each step. */
  Iterator<EventEntry> iterateEntries() {
    ByteReader reader = new ByteReader().moveTo(records, 0);
    return new Iterator<>() {
      @Override
      public boolean hasNext() {
        return reader.getPosition() < records.length;
      }

      @Override
      public EventEntry next() {
        return EventEntry.readFrom(reader);
      }
    };
  }

  @Override
  public void writeTo(DataOutputStream output) throws IOException {
    output.write(records);
  }
}
