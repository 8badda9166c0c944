package io.sunlog.inventory;

/**
 * Sums over all events, resident or not, and the streams, which count in the same sizes. Only the
 * thread that applies commands changes them.
 */
final class EventTotals {
  private final SaleTimetable timetable = new SaleTimetable();
  private final StreamTable streams = new StreamTable();
  private final EventGroups groups = new EventGroups();
  private int eventCount;
  private long seatCount;
  private long modelledBytes;
  private long derivedBytes;
  private long reservedBytes;
  private long indexBytes;

  /** {@code sign} is 1 to add the event, and -1 to remove it. */
  void addEvent(EventEntry.Summary event, int sign) {
    eventCount += sign;
    replaceTimes(
        event.listing().eventId(),
        sign > 0 ? SaleTimes.NONE : event.times(),
        sign > 0 ? event.times() : SaleTimes.NONE);
    seatCount += (long) sign * event.listing().seatCount();
    indexBytes += (long) sign * (MemoryModel.CATALOG_BYTES + event.listing().eventId().length());
    addChange(sign * event.modelledBytes(), sign * event.derivedBytes(), sign * event.holdCount());
  }

  void replaceTimes(String eventId, SaleTimes previous, SaleTimes next) {
    timetable.replaceTimes(eventId, previous, next);
    groups.moveMember(eventId, previous.group(), next.group());
  }

  void addChange(long addedBytes, long addedDerivedBytes, int addedHoldCount) {
    derivedBytes += addedDerivedBytes;
    modelledBytes += addedBytes;
    reservedBytes += MemoryModel.computeReservedBytes(addedHoldCount);
    indexBytes += (long) MemoryModel.SCHEDULED_HOLD_BYTES * addedHoldCount;
  }

  void addSeats(int addedCount) {
    seatCount += addedCount;
  }

  SaleTimetable getTimetable() {
    return timetable;
  }

  EventGroups getGroups() {
    return groups;
  }

  int getEventCount() {
    return eventCount;
  }

  long getSeatCount() {
    return seatCount;
  }

  StreamTable getStreams() {
    return streams;
  }

  long getModelledBytes() {
    return modelledBytes + streams.getModelledBytes();
  }

  /** Returns the part of the modelled size that can be evicted. */
  long getEventBytes() {
    return modelledBytes;
  }

  /** Returns the sum of {@link EventEntry.Summary#getHeapBytes}. */
  long getHeapBytes() {
    return modelledBytes - reservedBytes;
  }

  /** Returns the modelled size on disk. */
  long getDiskBytes() {
    return getModelledBytes() - derivedBytes;
  }

  /**
   * Returns the modelled size of the catalog, the schedules and the streams, which are never
   * evicted.
   */
  long getIndexBytes() {
    return indexBytes
        + groups.getModelledBytes()
        + streams.getModelledBytes()
        + (long) MemoryModel.SCHEDULED_SALE_BYTES * timetable.getEventCount();
  }
}
