package io.sunlog.server;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lowers the priority of the threads that compete with the protocol and execution threads on a
 * small machine. With equal priorities, those two wait for a core as long as they run, and writes
 * queue behind them. Java's own priorities have no effect on Linux. See journal/design-rate-cpu.md
 * and journal/four-cores-at-the-limit.md.
 */
public final class BackgroundPriority {
  /** A thread that no request waits for still gets a sixth of a saturated core. */
  private static final int BACKGROUND_INCREMENT = 7;

  /** A client loop gets a quarter, so admitted requests finish before further ones are read. */
  private static final int CLIENT_LOOP_INCREMENT = 5;

  private static final Logger LOGGER = LoggerFactory.getLogger(BackgroundPriority.class);
  private static final Path THREADS = Path.of("/proc/self/task");
  private static final int PRIO_PROCESS = 0;

  /** Several of the threads start on demand. */
  private static final Duration SCAN_INTERVAL = Duration.ofSeconds(1);

  /** Most threads appear during the replica's start. See journal/restart-under-load.md. */
  private static final Duration START_SCAN_INTERVAL = Duration.ofMillis(200);

  private static final int START_SCAN_COUNT = 20;

  /** With more cores, the kernel finds an idle one for the protocol thread. */
  private static final int MAX_CORE_COUNT = 4;

  /** The kernel keeps 15 characters of a thread's name. */
  private static final Map<String, Integer> INCREMENTS_BY_NAME_PREFIX =
      Map.of(
          "C2 Compiler", BACKGROUND_INCREMENT,
          "ZWorker", BACKGROUND_INCREMENT,
          "sunlog-disk-sna", BACKGROUND_INCREMENT,
          "sunlog-disk-zst", BACKGROUND_INCREMENT,
          "sunlog-heap-pag", BACKGROUND_INCREMENT,
          "sunlog-feed-tai", CLIENT_LOOP_INCREMENT,
          "sunlog-client-i", CLIENT_LOOP_INCREMENT);

  private final Map<String, Integer> incrementsByNamePrefix;
  private final MethodHandle getPriority =
      findFunction("getpriority", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT));
  private final MethodHandle setPriority =
      findFunction("setpriority", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT));

  BackgroundPriority(Map<String, Integer> incrementsByNamePrefix) {
    this.incrementsByNamePrefix = incrementsByNamePrefix;
  }

  /** Starts a daemon thread, if this process runs on Linux and has few cores. */
  public static void startOnSmallMachine() {
    if (Runtime.getRuntime().availableProcessors() <= MAX_CORE_COUNT
        && Files.isDirectory(THREADS)) {
      Thread.ofPlatform().name("sunlog-priority").daemon().start(BackgroundPriority::scanThreads);
    }
  }

  private static void scanThreads() {
    BackgroundPriority priority = new BackgroundPriority(INCREMENTS_BY_NAME_PREFIX);
    try {
      for (long count = 0; ; count++) {
        priority.lowerPriorities();
        Thread.sleep(count < START_SCAN_COUNT ? START_SCAN_INTERVAL : SCAN_INTERVAL);
      }
    } catch (IOException | InterruptedException e) {
      LOGGER.warn("The background threads keep their priority", e);
    }
  }

  /** Sets the nice values relative to that of the calling thread. */
  void lowerPriorities() throws IOException {
    try (DirectoryStream<Path> threads = Files.newDirectoryStream(THREADS)) {
      for (Path thread : threads) {
        String name = readName(thread);
        for (Map.Entry<String, Integer> entry : incrementsByNamePrefix.entrySet()) {
          if (name.startsWith(entry.getKey())) {
            setNiceValue(Integer.parseInt(THREADS.relativize(thread).toString()), entry.getValue());
          }
        }
      }
    }
  }

  private static String readName(Path thread) {
    try {
      return Files.readString(thread.resolve("comm"));
    } catch (IOException _) {
      // The thread has ended.
      return "";
    }
  }

  /** Ignores a failure, which leaves the priority as it is. */
  private void setNiceValue(int threadId, int increment) {
    try {
      int ownValue = (int) getPriority.invokeExact(PRIO_PROCESS, 0);
      int _ = (int) setPriority.invokeExact(PRIO_PROCESS, threadId, ownValue + increment);
    } catch (Throwable e) {
      throw new IllegalStateException("cannot call setpriority", e);
    }
  }

  @SuppressWarnings("restricted")
  private static MethodHandle findFunction(String name, FunctionDescriptor signature) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), signature);
  }
}
