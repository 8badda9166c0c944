package io.sunlog.inventory;

import io.sunlog.statemachine.StoredBytes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The events of one stored snapshot by ascending id, and where their bytes are. It is immutable.
 */
final class Catalog {
  static final Catalog EMPTY = new Catalog(List.of(), null);

  /** An event's {@code entry}, the {@code page} that has it, and its {@code bytes}. */
  record Location(EventEntry entry, CatalogPage page, StoredBytes bytes) {}

  /** Finds events by ascending id, and so decodes each entry once. One thread may use it. */
  final class Cursor {
    private int pageIndex = -1;
    private Iterator<EventEntry> laterEntries = Collections.emptyIterator();

    /** The last decoded entry of the page, or null before its first. */
    private @Nullable EventEntry entry;

    private long endOffset;

    /** {@code eventId} is not below that of an earlier call. */
    @Nullable Location findEvent(String eventId) {
      int index = findPageIndex(eventId);
      if (index != pageIndex) {
        pageIndex = index;
        laterEntries = pages.get(index).iterateEntries();
        entry = null;
        endOffset = offsets[index];
      }
      while ((entry == null || entry.getEventId().compareTo(eventId) < 0)
          && laterEntries.hasNext()) {
        entry = laterEntries.next();
        endOffset += entry.length();
      }
      return entry == null || !entry.getEventId().equals(eventId)
          ? null
          : new Location(
              entry, pages.get(index), sliceEvents(endOffset - entry.length(), entry.length()));
    }
  }

  private final List<CatalogPage> pages;
  private final String[] firstEventIds;

  /** The offset of each page's first event in {@link #events}, followed by the total length. */
  private final long[] offsets;

  private final @Nullable StoredBytes events;

  /** {@code events} starts with the first event's bytes, and is null only without pages. */
  Catalog(List<CatalogPage> pages, @Nullable StoredBytes events) {
    this.pages = pages;
    this.events = events;
    firstEventIds = pages.stream().map(CatalogPage::getFirstEventId).toArray(String[]::new);
    offsets = new long[pages.size() + 1];
    for (int index = 0; index < pages.size(); index++) {
      offsets[index + 1] = offsets[index] + pages.get(index).getEventBytes();
    }
  }

  List<CatalogPage> getPages() {
    return pages;
  }

  StoredBytes sliceEvents(long offset, long length) {
    return Objects.requireNonNull(events).sliceRange(offset, length);
  }

  @Nullable Location findEvent(String eventId) {
    return new Cursor().findEvent(eventId);
  }

  /** Returns the ids of the events that have a byte in [{@code from}, {@code to}). */
  List<String> findEventIdsIn(long from, long to) {
    List<String> eventIds = new ArrayList<>();
    int found = Arrays.binarySearch(offsets, Math.max(0, from));
    for (int index = found >= 0 ? found : -found - 2;
        index < pages.size() && offsets[index] < to;
        index++) {
      long offset = offsets[index];
      for (EventEntry entry : pages.get(index).decodeEntries()) {
        if (offset < to && offset + entry.length() > from) {
          eventIds.add(entry.getEventId());
        }
        offset += entry.length();
      }
    }
    return eventIds;
  }

  /** Returns the entries whose id follows {@code afterEventId}. */
  Stream<EventEntry> streamEntries(String afterEventId) {
    return pages.subList(Math.max(0, findPageIndex(afterEventId)), pages.size()).stream()
        .flatMap(page -> page.decodeEntries().stream())
        .dropWhile(entry -> entry.getEventId().compareTo(afterEventId) <= 0);
  }

  /** Returns the last page whose first id is not above {@code eventId}, or -1. */
  private int findPageIndex(String eventId) {
    int found = Arrays.binarySearch(firstEventIds, eventId);
    return found >= 0 ? found : -found - 2;
  }
}
