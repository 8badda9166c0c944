package io.sunlog.inventory;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An event that is resident, or differs from the {@link Catalog}'s. The lock of the {@link
 * EventStore} guards it.
 */
final class EventSlot {
  /** A resident event. */
  record Resident(Event event, EventImage.PartTable parts) {}

  final String eventId;
  final long scope;

  @Nullable Resident resident;

  /** The present state, or null if the event has been deleted. */
  @Nullable EventImage image;

  /** The image that the catalog's bytes consist of, or null. */
  @Nullable EventImage storedImage;

  // What EvictedChanges has counted and spilled of the image.
  long unsavedBytes;
  long slotBytes;
  List<SpillSpace.SpilledPart> spilledParts = List.of();

  EventSlot(String eventId) {
    this.eventId = eventId;
    scope = ByteSlice.computeAsciiHash(eventId);
  }
}
