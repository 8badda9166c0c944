package io.sunlog.server;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * Allocates the pages of ZGC's heap on Linux, before or after the collector commits them. That heap
 * is a file in shared memory, which ZGC uses from its lowest offset on. The JVM's option for huge
 * pages does not apply to it with a distribution's default settings. See journal/collector.md.
 */
final class HeapPages {
  private static final Path DESCRIPTORS = Path.of("/proc/self/fd");
  private static final long HUGE_PAGE_BYTES = 2 << 20;
  private static final int PROT_READ_WRITE = 3;
  private static final int MAP_SHARED = 0x01;
  private static final int MAP_FIXED = 0x10;
  private static final long MAP_FAILED = -1;
  private static final int MADV_POPULATE_WRITE = 23;
  private static final int MADV_COLLAPSE = 25;

  private final MethodHandle mmap =
      findFunction(
          "mmap",
          FunctionDescriptor.of(
              JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_INT, JAVA_INT, JAVA_INT, JAVA_LONG));
  private final MethodHandle madvise =
      findFunction("madvise", FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));
  private final int descriptor;

  /** An aligned range of a mapping that this object owns. It maps one huge page at a time. */
  private final long windowAddress;

  private long populatedBytes;

  HeapPages(int descriptor) throws IOException {
    this.descriptor = descriptor;
    long address = mapFile(0, 2 * HUGE_PAGE_BYTES, MAP_SHARED, 0);
    windowAddress = Math.ceilDiv(address, HUGE_PAGE_BYTES) * HUGE_PAGE_BYTES;
  }

  /** Returns the pages of this process's heap, or null without ZGC on Linux. */
  static @Nullable HeapPages openHeap() throws IOException {
    Integer descriptor = findDescriptor("/memfd:java_heap");
    return descriptor == null ? null : new HeapPages(descriptor);
  }

  /** Returns an open descriptor whose path starts with {@code pathPrefix}, or null. */
  static @Nullable Integer findDescriptor(String pathPrefix) throws IOException {
    if (!Files.isDirectory(DESCRIPTORS)) {
      return null;
    }
    try (DirectoryStream<Path> links = Files.newDirectoryStream(DESCRIPTORS)) {
      for (Path link : links) {
        try {
          if (Files.readSymbolicLink(link).toString().startsWith(pathPrefix)) {
            return Integer.valueOf(DESCRIPTORS.relativize(link).toString());
          }
        } catch (NoSuchFileException _) {
          // Another thread has closed the descriptor.
        }
      }
    }
    return null;
  }

  /**
   * Makes the first {@code sizeBytes} of the file resident, in huge pages where the kernel (6.1 or
   * later) grants them. The content does not change.
   */
  void populatePages(long sizeBytes) throws IOException {
    // One page at a time, because a thread that touches the page waits for the call.
    for (; populatedBytes + HUGE_PAGE_BYTES <= sizeBytes; populatedBytes += HUGE_PAGE_BYTES) {
      mapFile(windowAddress, HUGE_PAGE_BYTES, MAP_SHARED | MAP_FIXED, populatedBytes);
      // The kernel does not collapse a range without any page.
      adviseWindow(1, MADV_POPULATE_WRITE);
      adviseWindow(HUGE_PAGE_BYTES, MADV_COLLAPSE);
      adviseWindow(HUGE_PAGE_BYTES, MADV_POPULATE_WRITE);
    }
  }

  private long mapFile(long address, long length, int flags, long offset) throws IOException {
    long mappedAddress;
    try {
      mappedAddress =
          (long) mmap.invokeExact(address, length, PROT_READ_WRITE, flags, descriptor, offset);
    } catch (Throwable e) {
      throw new IllegalStateException("cannot call mmap", e);
    }
    if (mappedAddress == MAP_FAILED) {
      throw new IOException("cannot map descriptor " + descriptor + " at offset " + offset);
    }
    return mappedAddress;
  }

  /** Ignores a failure, which leaves the pages to be allocated on demand. */
  private void adviseWindow(long length, int advice) {
    try {
      int _ = (int) madvise.invokeExact(windowAddress, length, advice);
    } catch (Throwable e) {
      throw new IllegalStateException("cannot call madvise", e);
    }
  }

  @SuppressWarnings("restricted")
  private static MethodHandle findFunction(String name, FunctionDescriptor signature) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), signature);
  }
}
