package io.sunlog.inventory;

import io.sunlog.statemachine.Snapshot;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;

/** The snapshot parts of every event, kept so that a capture visits only the changed events. */
final class EventImages {
  private record Image(String eventId, List<Snapshot> parts) {}

  private final List<Image> images = new ArrayList<>();
  private final Map<String, Integer> slotsByEventId = new HashMap<>();
  private Set<Event> changedEvents = new HashSet<>();

  /** Records that {@code event} is new, or may have changed. */
  void markChanged(Event event) {
    if (event.markUncaptured()) {
      changedEvents.add(event);
    }
  }

  void removeEvent(Event event) {
    changedEvents.remove(event);
    Integer slot = slotsByEventId.remove(event.getId());
    if (slot != null) {
      Image last = images.removeLast();
      if (slot < images.size()) {
        images.set(slot, last);
        slotsByEventId.put(last.eventId(), slot);
      }
    }
  }

  /** Captures all events. Any thread may then get their parts, by ascending event id. */
  Supplier<List<Snapshot>> captureEvents() {
    for (Event event : changedEvents) {
      Image image = new Image(event.getId(), event.captureParts());
      Integer slot = slotsByEventId.putIfAbsent(event.getId(), images.size());
      if (slot == null) {
        images.add(image);
      } else {
        images.set(slot, image);
      }
    }
    changedEvents = new HashSet<>();
    List<Image> captured = new ArrayList<>(images);
    return () ->
        captured.stream()
            .sorted(Comparator.comparing(Image::eventId))
            .flatMap(image -> image.parts().stream())
            .toList();
  }
}
