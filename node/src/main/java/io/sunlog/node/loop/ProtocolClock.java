package io.sunlog.node.loop;

import io.sunlog.core.model.clock.ClockReading;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import org.jspecify.annotations.Nullable;

/**
 * The replica's monotonic clocks. On 64-bit Linux they are {@code CLOCK_BOOTTIME}, which counts the
 * time that the machine is suspended, and {@code CLOCK_MONOTONIC_RAW}, which NTP does not slew.
 * Elsewhere both are {@link System#nanoTime}. Any thread may read them.
 */
public final class ProtocolClock {
  private static final int CLOCK_MONOTONIC_RAW = 4;
  private static final int CLOCK_BOOTTIME = 7;
  private static final long NANOS_PER_SECOND = 1_000_000_000;
  private static final @Nullable MethodHandle CLOCK_GETTIME = linkClockGettime();

  private ProtocolClock() {}

  public static ClockReading readClocks() {
    return readOtherClocks(readNanos());
  }

  /** Completes a reading whose {@code bootNanos} the caller has just read. */
  static ClockReading readOtherClocks(long bootNanos) {
    return new ClockReading(bootNanos, readRawNanos(), System.currentTimeMillis());
  }

  /** Returns {@link ClockReading#bootNanos}. */
  public static long readNanos() {
    return readClock(CLOCK_BOOTTIME);
  }

  /** Returns {@link ClockReading#rawNanos}. */
  static long readRawNanos() {
    return readClock(CLOCK_MONOTONIC_RAW);
  }

  private static long readClock(int clockId) {
    if (CLOCK_GETTIME == null) {
      return System.nanoTime();
    }
    long[] timespec = new long[2];
    int result;
    try {
      result = (int) CLOCK_GETTIME.invokeExact(clockId, MemorySegment.ofArray(timespec));
    } catch (Throwable e) {
      throw new IllegalStateException("cannot call clock_gettime", e);
    }
    if (result != 0) {
      throw new IllegalStateException("clock_gettime(" + clockId + ") returned " + result);
    }
    return timespec[0] * NANOS_PER_SECOND + timespec[1];
  }

  @SuppressWarnings("restricted") // The signature is that of POSIX, with a 64-bit timespec.
  private static @Nullable MethodHandle linkClockGettime() {
    if (!"Linux".equals(System.getProperty("os.name"))
        || ValueLayout.ADDRESS.byteSize() != Long.BYTES) {
      return null;
    }
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(
        linker.defaultLookup().findOrThrow("clock_gettime"),
        FunctionDescriptor.of(ValueLayout.JAVA_INT, ValueLayout.JAVA_INT, ValueLayout.ADDRESS),
        Linker.Option.critical(true));
  }
}
