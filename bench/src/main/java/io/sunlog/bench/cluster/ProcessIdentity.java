package io.sunlog.bench.cluster;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * A process that this tool started. The start time distinguishes it from a later process that
 * reuses the pid.
 *
 * @param startTime on Linux, the boot id and the clock ticks since boot, which a step of the wall
 *     clock does not change
 */
record ProcessIdentity(long pid, String startTime) {
  static final boolean IS_LINUX = "Linux".equals(System.getProperty("os.name"));

  // Indexes into /proc/PID/stat, counted from the field that follows the command name.
  private static final int STATE_INDEX = 0;
  private static final int THREAD_COUNT_INDEX = 17;
  private static final int START_TIME_INDEX = 19;

  /** Identifies a process that was just started. It may have exited already. */
  static ProcessIdentity identifyProcess(long pid) {
    return new ProcessIdentity(pid, readStartTime(pid).orElse("exited"));
  }

  /** Returns true for a paused process too. */
  boolean isRunning() {
    return readStartTime(pid).filter(startTime::equals).isPresent();
  }

  /** Does nothing if the process has exited. */
  void sendSignal(Signal signal) throws IOException {
    if (isRunning() && !signal.sendTo(pid) && isRunning()) {
      throw new IOException("not permitted to send SIG" + signal + " to process " + pid);
    }
  }

  /** Returns user plus system time, or zero if the process has exited. */
  Duration readCpuTime() {
    return ProcessHandle.of(pid)
        .flatMap(handle -> handle.info().totalCpuDuration())
        .filter(_ -> isRunning())
        .orElse(Duration.ZERO);
  }

  /** Returns whether every thread has reacted to SIGSTOP. Only Linux tells; elsewhere, true. */
  boolean isStopped() {
    if (!IS_LINUX) {
      return true;
    }
    try (Stream<Path> threads = Files.list(Path.of("/proc/" + pid + "/task"))) {
      return threads
          .flatMap(thread -> readStatFields(thread).stream())
          .allMatch(fields -> fields.get(STATE_INDEX).equals("T"));
    } catch (IOException _) {
      return !isRunning();
    }
  }

  private static Optional<String> readStartTime(long pid) {
    if (!IS_LINUX) {
      return ProcessHandle.of(pid)
          .flatMap(handle -> handle.info().startInstant())
          .map(Instant::toString);
    }
    String bootId = readProcFile(Path.of("/proc/sys/kernel/random/boot_id")).orElse("");
    // A zombie has exited, but it holds its ports and files until its last other thread is gone.
    return readStatFields(Path.of("/proc/" + pid))
        .filter(
            fields ->
                !"ZX".contains(fields.get(STATE_INDEX))
                    || Integer.parseInt(fields.get(THREAD_COUNT_INDEX)) > 1)
        .map(fields -> bootId + "/" + fields.get(START_TIME_INDEX));
  }

  private static Optional<List<String>> readStatFields(Path directory) {
    return readProcFile(directory.resolve("stat"))
        .map(line -> List.of(line.substring(line.lastIndexOf(')') + 1).strip().split(" ", -1)))
        .filter(fields -> fields.size() > START_TIME_INDEX);
  }

  /** Reads in one system call, which the files under {@code /proc/sys} require. */
  static Optional<String> readProcFile(Path file) {
    try {
      return Optional.of(String.join("\n", Files.readAllLines(file, StandardCharsets.ISO_8859_1)));
    } catch (IOException _) {
      return Optional.empty();
    }
  }
}
