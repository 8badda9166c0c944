package io.sunlog.checker;

import io.sunlog.api.v1.LogEntry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Function;

/** Checks that the clients' operations and the change feed form one linearizable history. */
public final class HistoryChecker {
  private static final int MAX_THREADS = 16;

  private HistoryChecker() {}

  /**
   * Checks the history that {@link HistoryWriter}s wrote to {@code directory}, streaming it.
   *
   * @throws HistoryFormatException if the history is truncated, damaged or of another format
   */
  public static CheckResult checkHistory(Path directory, CheckOptions options) throws IOException {
    int threadCount = Math.min(MAX_THREADS, Runtime.getRuntime().availableProcessors());
    try (ExecutorService executor =
        Executors.newFixedThreadPool(
            threadCount, Thread.ofPlatform().daemon().name("checker-", 0).factory())) {
      HistoryReader reader = new HistoryReader(directory, executor);
      return verifyInParallel(reader, options, executor)
          .orElseGet(() -> searchSequentially(reader, options));
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  static Optional<CheckResult> verifyInParallel(
      HistoryReader reader, CheckOptions options, Executor executor) {
    return ParallelCheck.verifyHistory(
        reader.readOperations(), reader.readFeed(RoutedEntry::new), options, executor);
  }

  static CheckResult searchSequentially(HistoryReader reader, CheckOptions options) {
    return RealTimeSweep.checkHistory(
        reader.readOperations(), reader.readFeed(Function.identity()), options);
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
    sorted.replaceAll(Operation::includeStaleness);
    sorted.sort(Comparator.comparingLong(Operation::invokeNanos));
    return RealTimeSweep.checkHistory(
        sorted.stream().map(RoutedOperation::createFrom).iterator(), feed.iterator(), options);
  }
}
