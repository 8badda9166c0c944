package io.sunlog.inventory;

import io.sunlog.inventory.Result.EventListing;
import io.sunlog.statemachine.StoredUnit;
import java.util.List;

/**
 * An event's record in the {@link Catalog}: all that is known of it while it is not resident.
 *
 * @param length the size of its parts in a snapshot
 * @param checksum the sum of those parts' checksums
 */
record EventEntry(Summary summary, long length, long checksum) {
  /** The fields that derive from the event's state. */
  record Summary(
      EventListing listing, int holdCount, long modelledBytes, long derivedBytes, SaleTimes times) {
    Summary(Event event) {
      this(
          new EventListing(
              event.getId(),
              event.isOnSale(),
              event.isCancelled(),
              event.getSeats().getSeatCount()),
          event.getHoldCount(),
          event.getModelledBytes(),
          event.getDerivedBytes(),
          event.getTimes());
    }

    /** Returns what the resident event takes of the {@link HeapAccount}. */
    long getHeapBytes() {
      return modelledBytes - MemoryModel.computeReservedBytes(holdCount);
    }
  }

  EventEntry(Summary summary, List<EventPart> parts) {
    this(
        summary,
        parts.stream().mapToLong(EventPart::getLength).sum(),
        parts.stream().mapToLong(EventPart::getChecksum).sum());
  }

  String getEventId() {
    return summary.listing().eventId();
  }

  StoredUnit getUnit() {
    return new StoredUnit(getEventId(), length, checksum);
  }

  void writeTo(ByteWriter writer) {
    EventListing listing = summary.listing();
    writer
        .writeText(listing.eventId())
        .writeBoolean(listing.onSale())
        .writeBoolean(listing.cancelled())
        .writeNumber(listing.seatCount())
        .writeNumber(summary.holdCount())
        .writeNumber(summary.modelledBytes())
        .writeNumber(summary.derivedBytes());
    summary.times().writeTo(writer).writeNumber(length).writeNumber(checksum);
  }

  static EventEntry readFrom(ByteReader reader) {
    EventListing listing =
        new EventListing(
            reader.readText(), reader.readBoolean(), reader.readBoolean(), reader.readInt());
    return new EventEntry(
        new Summary(
            listing,
            reader.readInt(),
            reader.readNumber(),
            reader.readNumber(),
            SaleTimes.readFrom(reader)),
        reader.readNumber(),
        reader.readNumber());
  }
}
