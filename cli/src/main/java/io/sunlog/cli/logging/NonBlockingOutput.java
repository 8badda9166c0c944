package io.sunlog.cli.logging;

import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.nio.charset.Charset;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Writes to a destination from a thread of its own, so that no other thread waits for a full pipe
 * or a stalled disk. A write that exceeds the queue is counted and dropped whole.
 */
public final class NonBlockingOutput extends OutputStream {
  static final int MAX_QUEUED_BYTES = 1 << 20;
  private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(1);

  private static volatile @Nullable NonBlockingOutput standardError;

  private final OutputStream destination;
  private final LongConsumer dropListener;

  /** The first element stays until it is written. */
  private final ArrayDeque<byte[]> chunks = new ArrayDeque<>();

  private long queuedBytes;
  private long droppedCount;

  /** {@code dropListener} gets the number of dropped writes once the queue is empty again. */
  NonBlockingOutput(OutputStream destination, LongConsumer dropListener) {
    this.destination = destination;
    this.dropListener = dropListener;
  }

  /** Replaces {@link System#err}, which the log, uncaught exceptions and error messages use. */
  public static void replaceStandardError() {
    NonBlockingOutput output =
        new NonBlockingOutput(
            System.err,
            count ->
                LoggerFactory.getLogger(NonBlockingOutput.class)
                    .warn("dropped {} log lines: standard error was not read", count));
    output.startWriter();
    standardError = output;
    Charset charset = System.err.charset();
    System.setErr(new PrintStream(output, false, charset));
    Runtime.getRuntime()
        .addShutdownHook(new Thread(NonBlockingOutput::drainStandardError, "sunlog-stderr-drain"));
  }

  /** Waits up to a second for the queued output. Call it before {@link Runtime#halt}. */
  public static void drainStandardError() {
    NonBlockingOutput output = standardError;
    if (output != null) {
      output.awaitEmptyQueue(DRAIN_TIMEOUT);
    }
  }

  void startWriter() {
    Thread.ofPlatform().name("sunlog-stderr").daemon().start(this::writeChunks);
  }

  @Override
  public void write(int value) {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public synchronized void write(byte[] bytes, int offset, int length) {
    if (queuedBytes >= MAX_QUEUED_BYTES) {
      droppedCount++;
    } else if (length > 0) {
      chunks.addLast(Arrays.copyOfRange(bytes, offset, offset + length));
      queuedBytes += length;
      notifyAll();
    }
  }

  synchronized void awaitEmptyQueue(Duration timeout) {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    try {
      while (!chunks.isEmpty() && deadlineNanos - System.nanoTime() > 0) {
        wait(Math.max(1, Duration.ofNanos(deadlineNanos - System.nanoTime()).toMillis()));
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private void writeChunks() {
    try {
      while (true) {
        destination.write(awaitChunk());
        destination.flush();
        long count = finishChunk();
        if (count > 0) {
          dropListener.accept(count);
        }
      }
    } catch (IOException | InterruptedException _) {
      // The queue fills, and later writes are dropped.
    }
  }

  private synchronized byte[] awaitChunk() throws InterruptedException {
    while (chunks.isEmpty()) {
      wait();
    }
    return chunks.getFirst();
  }

  /** Returns the number of dropped writes to report now. */
  private synchronized long finishChunk() {
    queuedBytes -= chunks.removeFirst().length;
    notifyAll();
    long count = chunks.isEmpty() ? droppedCount : 0;
    droppedCount -= count;
    return count;
  }
}
