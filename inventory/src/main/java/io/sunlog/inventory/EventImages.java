package io.sunlog.inventory;

import io.sunlog.statemachine.Snapshot;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The snapshot parts of every event, kept so that a capture visits no event. */
final class EventImages {
  /**
   * An event as of the capture that follows this object's creation. Its parts are collected when
   * the snapshot's thread needs them, or before the event's next change, whichever comes first.
   */
  private static final class Image {
    final String eventId;
    private @Nullable Event uncollectedEvent;
    private List<Snapshot> parts = List.of();

    Image(Event event) {
      eventId = event.getId();
      uncollectedEvent = event;
    }

    synchronized List<Snapshot> collectParts() {
      if (uncollectedEvent != null) {
        parts = uncollectedEvent.captureParts();
        uncollectedEvent = null;
      }
      return parts;
    }
  }

  private final List<Image> images = new ArrayList<>();
  private final Map<String, Integer> slotsByEventId = new HashMap<>();
  private long captureCount;

  /** Must follow the creation of {@code event}, and precede each of its changes. */
  void markChanged(Event event) {
    if (!event.markChangedAfter(captureCount)) {
      return;
    }
    Integer slot = slotsByEventId.putIfAbsent(event.getId(), images.size());
    if (slot == null) {
      images.add(new Image(event));
    } else {
      images.set(slot, new Image(event)).collectParts();
    }
  }

  void removeEvent(Event event) {
    Integer slot = slotsByEventId.remove(event.getId());
    if (slot != null) {
      Image last = images.removeLast();
      if (slot < images.size()) {
        images.set(slot, last);
        slotsByEventId.put(last.eventId, slot);
      }
    }
  }

  /** Captures all events. Any thread may then get their parts, by ascending event id. */
  Supplier<List<Snapshot>> captureEvents() {
    captureCount++;
    List<Image> captured = new ArrayList<>(images);
    return () ->
        captured.stream()
            .sorted(Comparator.comparing(image -> image.eventId))
            .flatMap(image -> image.collectParts().stream())
            .toList();
  }
}
