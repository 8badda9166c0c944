package io.sunlog.server;

import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * Backs ZGC's heap with huge pages on Linux, while the heap is in use. That heap is shared memory,
 * to which the JVM's option for transparent huge pages does not apply with a distribution's default
 * settings. See journal/collector.md.
 */
final class HeapPages {
  private static final Path MAPPINGS = Path.of("/proc/self/maps");
  private static final long HUGE_PAGE_BYTES = 2 << 20;
  private static final int MADV_POPULATE_WRITE = 23;
  private static final int MADV_COLLAPSE = 25;

  record Range(long start, long end) {}

  private HeapPages() {}

  /**
   * Makes the committed heap resident, in huge pages where the kernel (6.1 or later) grants them.
   * Returns the size of those.
   */
  @SuppressWarnings("restricted") // Neither advice changes the memory's content.
  static long populateHeap() throws IOException {
    if (!Files.isReadable(MAPPINGS)) {
      return 0;
    }
    Linker linker = Linker.nativeLinker();
    MethodHandle madvise =
        linker.downcallHandle(
            linker.defaultLookup().findOrThrow("madvise"),
            FunctionDescriptor.of(
                ValueLayout.JAVA_INT,
                ValueLayout.JAVA_LONG,
                ValueLayout.JAVA_LONG,
                ValueLayout.JAVA_INT));
    long hugeBytes = 0;
    for (Range range : findHeapRanges(Files.readAllLines(MAPPINGS))) {
      // One page at a time, because a thread that touches the page waits for the call.
      for (long address = range.start(); address < range.end(); address += HUGE_PAGE_BYTES) {
        hugeBytes += advisePage(madvise, address, MADV_COLLAPSE) ? HUGE_PAGE_BYTES : 0;
        advisePage(madvise, address, MADV_POPULATE_WRITE);
      }
    }
    return hugeBytes;
  }

  static List<Range> findHeapRanges(List<String> mappings) {
    return mappings.stream()
        .filter(line -> line.contains(" rw-s ") && line.contains("/memfd:java_heap"))
        .map(line -> line.split("[- ]", 3))
        .map(
            fields ->
                new Range(
                    Long.parseUnsignedLong(fields[0], 16), Long.parseUnsignedLong(fields[1], 16)))
        .toList();
  }

  private static boolean advisePage(MethodHandle madvise, long address, int advice) {
    try {
      return (int) madvise.invokeExact(address, HUGE_PAGE_BYTES, advice) == 0;
    } catch (Throwable e) {
      throw new IllegalStateException("cannot call madvise", e);
    }
  }
}
