package io.sunlog.node.loop;

import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * Logs from a thread of its own, so that a slow log destination cannot stall the protocol. Lines
 * that exceed its queue are counted and dropped.
 */
public final class BackgroundLogger implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger("io.sunlog.node");
  private static final int MAX_QUEUED_LINES = 1024;
  private static final int CLOSE_TIMEOUT_SECONDS = 2;

  private final String replicaId;
  private final AtomicLong droppedLineCount = new AtomicLong();
  private final ThreadPoolExecutor executor;

  public BackgroundLogger(String replicaId) {
    this.replicaId = replicaId;
    this.executor =
        new ThreadPoolExecutor(
            1,
            1,
            0,
            TimeUnit.SECONDS,
            new ArrayBlockingQueue<>(MAX_QUEUED_LINES),
            Thread.ofPlatform().name("sunlog-logger").daemon().factory(),
            (_, _) -> droppedLineCount.incrementAndGet());
  }

  public void logLine(Level level, String line) {
    executor.execute(
        () -> {
          LOGGER.atLevel(level).log("{}: {}", replicaId, line);
          reportDroppedLines();
        });
  }

  /** Logs {@code line} with the stack trace of {@code cause}. */
  public void logFailure(String line, Throwable cause) {
    executor.execute(() -> LOGGER.error("{}: {}", replicaId, line, cause));
  }

  /** Writes the queued lines, unless that takes more than two seconds. */
  @Override
  public void close() {
    executor.shutdown();
    try {
      if (!executor.awaitTermination(CLOSE_TIMEOUT_SECONDS, TimeUnit.SECONDS)) {
        executor.shutdownNow();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void reportDroppedLines() {
    long lineCount = droppedLineCount.getAndSet(0);
    if (lineCount > 0) {
      LOGGER.warn("{}: dropped {} log lines: the log is too slow", replicaId, lineCount);
    }
  }
}
