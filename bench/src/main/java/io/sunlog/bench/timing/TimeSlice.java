package io.sunlog.bench.timing;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.Map;

/**
 * Asks Linux 6.12 and later for a short time slice. On a busy machine such a thread starts sooner
 * after a wake-up. It gets no larger share of the processor, and needs no privilege.
 */
public final class TimeSlice {
  private static final long SLICE_NANOS = 300_000;

  /** The number of {@code sched_setattr(2)}, which that of {@code sched_getattr} follows. */
  private static final Map<String, Long> CALL_NUMBERS =
      Map.of("Linux/amd64", 314L, "Linux/aarch64", 274L);

  private static final long ATTRIBUTE_BYTES = 48;
  private static final long RUNTIME_OFFSET = 24;

  private TimeSlice() {}

  /** Shortens the time slice of the calling thread, where the system supports that. */
  @SuppressWarnings("restricted")
  public static void shortenTimeSlice() {
    Long callNumber =
        CALL_NUMBERS.get(System.getProperty("os.name") + "/" + System.getProperty("os.arch"));
    if (callNumber == null) {
      return;
    }
    Linker linker = Linker.nativeLinker();
    MethodHandle systemCall =
        linker.downcallHandle(
            linker.defaultLookup().findOrThrow("syscall"),
            FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, ADDRESS, JAVA_LONG, JAVA_LONG),
            Linker.Option.firstVariadicArg(1));
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment attributes = arena.allocate(ATTRIBUTE_BYTES, Long.BYTES);
      if ((long) systemCall.invokeExact(callNumber + 1, 0L, attributes, ATTRIBUTE_BYTES, 0L) == 0) {
        attributes.set(JAVA_LONG, RUNTIME_OFFSET, SLICE_NANOS);
        var _ = (long) systemCall.invokeExact((long) callNumber, 0L, attributes, 0L, 0L);
      }
    } catch (Throwable failure) {
      throw new IllegalStateException("cannot call sched_setattr", failure);
    }
  }
}
