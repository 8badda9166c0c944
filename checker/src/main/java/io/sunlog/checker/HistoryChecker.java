package io.sunlog.checker;

import io.sunlog.api.v1.LogEntry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Checks that the clients' operations and the change feed form one linearizable history. */
public final class HistoryChecker {
  private HistoryChecker() {}

  /**
   * Checks the history that {@link HistoryWriter}s wrote to {@code directory}, streaming it.
   *
   * @throws HistoryFormatException if the history is truncated, damaged or of another format
   */
  public static CheckResult checkHistory(Path directory, CheckOptions options) throws IOException {
    try (HistoryReader reader = new HistoryReader(directory)) {
      return RealTimeSweep.checkHistory(reader.readOperations(), reader.readFeed(), options);
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  /**
   * Checks a history in memory, on the calling thread.
   *
   * @param operations in any order
   * @param feed every log index once, in order
   */
  public static CheckResult checkHistory(
      List<Operation> operations, List<LogEntry> feed, CheckOptions options) {
    List<Operation> sorted = new ArrayList<>(operations);
    sorted.sort(Comparator.comparingLong(Operation::invokeNanos));
    return RealTimeSweep.checkHistory(sorted.iterator(), feed.iterator(), options);
  }
}
