package io.sunlog.core.model.memory;

/**
 * Limits the sessions, which every snapshot stores, to what the state machine leaves of the
 * smallest volume. Only the result is in the log. See
 * journal/crash-641-sessions-fill-the-volume.md.
 */
public final class SessionDiskShare {
  /** All but the feed's minimum, the reserve, and what a file system withholds. */
  private static final double USABLE_SHARE = 0.85;

  /** The reserve, which a spill may take. */
  private static final double RESERVED_SHARE = 0.05;

  /** The last interval between two snapshots, and the next one. */
  private static final long LOG_BYTES = 96L << 20;

  /** The size of the most compact data files, and of the largest spill, for a byte of content. */
  private static final double FILE_FACTOR = 9.0 / 8;

  /** Half of a budget can be results, and half ids, of whose 256 bytes 37 are stored. */
  private static final double STORED_SHARE = 0.5 + 0.5 * 37 / 256;

  /** The sessions may always have this part of the volume. */
  private static final int MIN_VOLUME_DIVISOR = 16;

  /** No volume lowers the sessions' budget below that of a heap of 256 MiB. */
  private static final long MIN_BUDGET_BYTES = 16L << 20;

  /** A budget stays while it is within this part of the room, and a new one is in the middle. */
  private static final int HYSTERESIS_DIVISOR = 8;

  private SessionDiskShare() {}

  /**
   * Returns the sessions' budget that should follow {@code currentBytes}.
   *
   * @param heapShareBytes the budget that the heap allows
   * @param storedBytes the size of the state machine in a snapshot
   */
  public static long selectBudget(
      long currentBytes, long heapShareBytes, long volumeBytes, long storedBytes) {
    long minBytes =
        Math.min(heapShareBytes, Math.max(MIN_BUDGET_BYTES, volumeBytes / MIN_VOLUME_DIVISOR));
    long roomBytes = computeRoomBytes(volumeBytes, storedBytes);
    long hysteresisBytes = roomBytes / HYSTERESIS_DIVISOR;
    if (currentBytes <= Math.clamp(roomBytes, minBytes, heapShareBytes)
        && currentBytes >= Math.clamp(roomBytes - hysteresisBytes, minBytes, heapShareBytes)) {
      return currentBytes;
    }
    return roomBytes >= heapShareBytes
        ? heapShareBytes
        : Math.max(minBytes, roomBytes - hysteresisBytes / 2);
  }

  /** Returns the largest budget with which the data files, a spill and the next snapshot fit. */
  private static long computeRoomBytes(long volumeBytes, long storedBytes) {
    double spillBytes = Math.max(0, FILE_FACTOR * storedBytes - RESERVED_SHARE * volumeBytes);
    double snapshotBytes =
        (USABLE_SHARE * volumeBytes - LOG_BYTES - spillBytes) / (FILE_FACTOR + 1);
    return (long) ((snapshotBytes - storedBytes) / STORED_SHARE);
  }
}
