package io.sunlog.checker;

/**
 * The sizes that the budget limits, or a change to them.
 *
 * @param indexBytes the size of the catalog, the schedules and the streams
 */
record ModelledSize(long totalBytes, long diskBytes, long indexBytes) {
  static final ModelledSize ZERO = new ModelledSize(0, 0, 0);

  static ModelledSize measureEvent(EventModel event) {
    int scheduleBytes = event.opensAt.isEmpty() && event.closesAt.isEmpty() ? 0 : 320;
    return new ModelledSize(
        event.getModelledBytes(),
        event.getDiskBytes(),
        32
            + event.id.length()
            + 96L * event.holds.size()
            + scheduleBytes
            + (event.group == null ? 0 : 128 + event.id.length()));
  }

  ModelledSize addSize(ModelledSize other) {
    return new ModelledSize(
        totalBytes + other.totalBytes, diskBytes + other.diskBytes, indexBytes + other.indexBytes);
  }

  ModelledSize subtractSize(ModelledSize other) {
    return new ModelledSize(
        totalBytes - other.totalBytes, diskBytes - other.diskBytes, indexBytes - other.indexBytes);
  }

  /** Returns whether an event of {@code eventBytes} must not grow. */
  boolean reachesBudget(long eventBytes, long memoryBudgetBytes, long diskBudgetBytes) {
    if (diskBudgetBytes == 0) {
      return totalBytes >= memoryBudgetBytes;
    }
    return diskBytes >= diskBudgetBytes || indexBytes + eventBytes >= memoryBudgetBytes;
  }
}
