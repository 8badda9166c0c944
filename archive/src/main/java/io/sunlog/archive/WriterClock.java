package io.sunlog.archive;

import java.util.function.LongSupplier;

/** The clocks of an archive's writer, which a test can replace. */
record WriterClock(LongSupplier wallMillis, LongSupplier monotonicNanos) {
  static final WriterClock SYSTEM = new WriterClock(System::currentTimeMillis, System::nanoTime);

  long readWallMillis() {
    return wallMillis.getAsLong();
  }

  long readNanos() {
    return monotonicNanos.getAsLong();
  }

  /** Returns what the monotonic clock showed at {@code wallTimeMillis}, but no future value. */
  long convertToNanos(long wallTimeMillis) {
    return readNanos() - 1_000_000 * Math.max(0, readWallMillis() - wallTimeMillis);
  }
}
