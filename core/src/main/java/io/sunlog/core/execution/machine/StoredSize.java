package io.sunlog.core.execution.machine;

/** A state machine's size in a snapshot, and its modelled size at the same index. */
record StoredSize(long storedBytes, long modelledBytes) {
  static final StoredSize NONE = new StoredSize(0, 0);

  /** Counts the growth since that snapshot at its modelled size, and ignores deletions. */
  long estimateBytes(long presentModelledBytes) {
    return storedBytes + Math.max(0, presentModelledBytes - modelledBytes);
  }
}
