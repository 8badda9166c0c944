package io.sunlog.core.model.log;

/**
 * The wall time minus the log time of the last entry that has both. It gives the wall time of the
 * entries after that one, so a leader adds a wall time to a batch only when the clocks have
 * drifted.
 */
public record WallClockOffset(long millis) {
  /** The offset of a log in which no entry has a wall time. */
  public static final WallClockOffset UNKNOWN = new WallClockOffset(Long.MIN_VALUE);

  /** Covers the rounding of both times. Log time drifts by about 1 ms a second. */
  public static final long MAX_ERROR_MILLIS = 2;

  /** Returns the offset that holds from {@code entry} on. */
  public WallClockOffset advanceTo(LogEntry entry) {
    return entry.getWallTimeMillis() == LogEntry.NO_WALL_TIME
        ? this
        : new WallClockOffset(entry.getWallTimeMillis() - entry.getLogTimeMillis());
  }

  /** Returns the wall time of {@code entry}, or {@link LogEntry#NO_WALL_TIME}. */
  public long computeWallTime(LogEntry entry) {
    return millis == UNKNOWN.millis ? LogEntry.NO_WALL_TIME : entry.getLogTimeMillis() + millis;
  }

  /**
   * Returns a leader's new {@code entry}, with {@code wallTimeMillis} unless this offset implies
   * it. A protocol entry always gets it, so no leader relies on the offset of an earlier one.
   */
  public LogEntry stampEntry(LogEntry entry, long wallTimeMillis) {
    return entry.hasCommands()
            && Math.abs(computeWallTime(entry) - wallTimeMillis) <= MAX_ERROR_MILLIS
        ? entry
        : entry.withWallTime(wallTimeMillis);
  }
}
