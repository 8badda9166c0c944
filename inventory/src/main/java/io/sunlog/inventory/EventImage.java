package io.sunlog.inventory;

import io.sunlog.statemachine.Snapshot;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * An event as of the capture that follows this object's creation. Its parts are collected when
 * another thread needs them, or before the event's next change, whichever comes first.
 */
final class EventImage {
  /** The parts of one resident event, by the objects that {@link Event#captureParts} returns. */
  static final class PartTable {
    /** An object that the event has replaced must not keep its heap. */
    private static final class Row extends WeakReference<Snapshot> {
      final EventPart part;

      Row(Snapshot object, EventPart part) {
        super(object);
        this.part = part;
      }
    }

    private List<Row> rows = List.of();

    /** Takes those of {@code parts} that are stored. They have the bytes of {@code objects}. */
    synchronized void setStoredParts(List<Snapshot> objects, List<EventPart> parts) {
      setParts(objects, parts);
      rows.removeIf(row -> !row.part.isStored());
    }

    private void setParts(List<Snapshot> objects, List<EventPart> parts) {
      rows = new ArrayList<>(objects.size());
      for (int index = 0; index < objects.size(); index++) {
        rows.add(new Row(objects.get(index), parts.get(index)));
      }
    }

    private synchronized List<EventPart> resolveParts(List<Snapshot> objects) {
      IdentityHashMap<@Nullable Snapshot, EventPart> partsByObject =
          new IdentityHashMap<>(rows.size());
      rows.forEach(row -> partsByObject.put(row.get(), row.part));
      List<EventPart> parts =
          objects.stream()
              .map(
                  object ->
                      Objects.requireNonNullElseGet(
                          partsByObject.get(object), () -> EventPart.measurePart(object)))
              .toList();
      setParts(objects, parts);
      return parts;
    }
  }

  private record Collected(EventEntry.Summary summary, List<Snapshot> objects, PartTable table) {}

  private record Resolved(EventEntry entry, List<EventPart> parts) {}

  /** Computing checksums takes this lock, so that {@link #collectParts} never waits for it. */
  private final Object resolutionLock = new Object();

  /** Images that have the same state in another form share this object. */
  private Object version = resolutionLock;

  private @Nullable Event uncollectedEvent;
  private @Nullable PartTable table;
  private @Nullable Collected collected;
  private @Nullable Resolved resolved;

  EventImage(Event event, PartTable table) {
    uncollectedEvent = event;
    this.table = table;
  }

  EventImage(EventEntry.Summary summary, List<EventPart> parts) {
    resolved = new Resolved(new EventEntry(summary, parts), parts);
  }

  /** Defers the encoding and the checksum of {@code run}. */
  EventImage(OrderIndexRun run) {
    collected = new Collected(run.createSummary(), List.of(run), new PartTable());
  }

  /** Returns an image of the same version, whose {@code parts} have the same bytes. */
  EventImage withParts(List<EventPart> parts) {
    EventImage image = new EventImage(getEntry().summary(), parts);
    image.version = version;
    return image;
  }

  /** Returns an image of the same version, which reads {@code event} instead of these parts. */
  EventImage withEvent(Event event, PartTable eventParts) {
    EventImage image = new EventImage(event, eventParts);
    image.version = version;
    return image;
  }

  Object getVersion() {
    return version;
  }

  /** Ends the image's dependence on the event, which may then change. */
  synchronized void collectParts() {
    if (uncollectedEvent != null) {
      collected =
          new Collected(
              new EventEntry.Summary(uncollectedEvent),
              uncollectedEvent.captureParts(),
              Objects.requireNonNull(table));
      uncollectedEvent = null;
      table = null;
    }
  }

  EventEntry getEntry() {
    return resolveImage().entry();
  }

  List<EventPart> getParts() {
    return resolveImage().parts();
  }

  private Resolved resolveImage() {
    synchronized (resolutionLock) {
      if (resolved == null) {
        Collected source = takeCollected();
        List<EventPart> parts = source.table().resolveParts(source.objects());
        resolved = new Resolved(new EventEntry(source.summary(), parts), parts);
      }
      return Objects.requireNonNull(resolved);
    }
  }

  private synchronized Collected takeCollected() {
    collectParts();
    Collected taken = Objects.requireNonNull(collected);
    collected = null;
    return taken;
  }
}
