package io.sunlog.node.loop;

import io.sunlog.core.state.context.ProtocolEvent;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;
import org.slf4j.spi.LoggingEventBuilder;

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
    queueLine(createLine(level), line);
  }

  /** Logs {@code detail}, with {@code event} as a field. */
  public void logEvent(ProtocolEvent event, String detail) {
    Level level =
        event == ProtocolEvent.DISK_FLAGGED
                || event == ProtocolEvent.COMMIT_UNREACHABLE
                || event == ProtocolEvent.DISK_COPY_DETECTED
                || event == ProtocolEvent.STATE_DAMAGE_FOUND
                || event == ProtocolEvent.CONFIGURED_SETTINGS_IGNORED
                || event == ProtocolEvent.UNRELATED_EPOCH_DETECTED
            ? Level.WARN
            : Level.INFO;
    queueLine(createLine(level).addKeyValue("event", event.name()), detail);
  }

  /** Logs {@code line} with the stack trace of {@code cause}. */
  public void logFailure(String line, Throwable cause) {
    queueLine(createLine(Level.ERROR).setCause(cause), line);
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

  private LoggingEventBuilder createLine(Level level) {
    return LOGGER.atLevel(level).addKeyValue("replica", replicaId);
  }

  private void queueLine(LoggingEventBuilder line, String message) {
    executor.execute(
        () -> {
          line.log("{}", message);
          reportDroppedLines();
        });
  }

  private void reportDroppedLines() {
    long lineCount = droppedLineCount.getAndSet(0);
    if (lineCount > 0) {
      createLine(Level.WARN).log("dropped {} log lines: the log is too slow", lineCount);
    }
  }
}
