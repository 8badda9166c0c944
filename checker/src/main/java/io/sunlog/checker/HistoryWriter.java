package io.sunlog.checker;

import io.sunlog.api.v1.LogEntry;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Writes one file of a history directory: a part with operations, or the change feed.
 *
 * <p>Thread-safe. {@link #append} only adds the record to a batch; a background thread encodes,
 * compresses and writes the batches. Any number of threads or processes may write parts of their
 * own to one directory. A history has one feed.
 */
public final class HistoryWriter<T> implements Closeable {
  static final String FEED_FILE_NAME = "feed.log";
  static final String PART_SUFFIX = ".operations";

  private static final Pattern PART_NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,99}");
  private static final int BATCH_SIZE = 512;
  private static final int MAX_QUEUED_BATCHES = 512;

  private final Path file;
  private final BlockingQueue<List<T>> queue = new ArrayBlockingQueue<>(MAX_QUEUED_BATCHES);
  private final Thread thread;
  private volatile @Nullable Throwable failure;
  private List<T> batch = new ArrayList<>(BATCH_SIZE);
  private long blockedNanos;
  private boolean closed;

  private HistoryWriter(Path file, RecordCodec<T> codec) throws IOException {
    this.file = file;
    BlockFileWriter<T> output = new BlockFileWriter<>(file, codec);
    thread =
        Thread.ofPlatform()
            .daemon()
            .name("history-writer-" + file.getFileName())
            .start(() -> writeBatches(output));
  }

  /**
   * Creates the part {@code partName} in {@code directory}. Append each operation when it
   * completes; the order need not be exact.
   */
  public static HistoryWriter<Operation> createPart(Path directory, String partName)
      throws IOException {
    if (!PART_NAME.matcher(partName).matches()) {
      throw new IllegalArgumentException("partName '" + partName + "' must match " + PART_NAME);
    }
    Path file = Files.createDirectories(directory).resolve(partName + PART_SUFFIX);
    return new HistoryWriter<>(file, RecordCodec.OPERATIONS);
  }

  /**
   * Creates the feed in {@code directory}. Append every log index once, in order, up to at least
   * the commit index after the last operation completed.
   */
  public static HistoryWriter<LogEntry> createFeed(Path directory) throws IOException {
    Path file = Files.createDirectories(directory).resolve(FEED_FILE_NAME);
    return new HistoryWriter<>(file, RecordCodec.FEED);
  }

  /**
   * Adds {@code record}. No record is dropped: the call blocks while 262,144 records are queued.
   *
   * @throws UncheckedIOException if an earlier record could not be written
   */
  public synchronized void append(T record) {
    if (closed) {
      throw new IllegalStateException("the writer of " + file + " is closed");
    }
    batch.add(record);
    if (batch.size() >= BATCH_SIZE) {
      enqueueBatch(batch);
      batch = new ArrayList<>(BATCH_SIZE);
    }
  }

  /** Returns the total time for which {@link #append} has waited for the background thread. */
  public synchronized long getBlockedNanos() {
    return blockedNanos;
  }

  /** Writes the queued records and completes the file. */
  @Override
  public synchronized void close() throws IOException {
    if (closed) {
      return;
    }
    closed = true;
    try {
      if (!batch.isEmpty()) {
        enqueueBatch(batch);
      }
      enqueueBatch(List.of());
      thread.join();
      requireNoFailure();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IOException("interrupted while closing " + file, e);
    } catch (UncheckedIOException e) {
      throw new IOException(e.getMessage(), e);
    }
  }

  private void enqueueBatch(List<T> records) {
    requireNoFailure();
    if (queue.offer(records)) {
      return;
    }
    long startNanos = System.nanoTime();
    try {
      while (!queue.offer(records, 100, TimeUnit.MILLISECONDS)) {
        requireNoFailure();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new UncheckedIOException("interrupted while writing " + file, new IOException(e));
    } finally {
      blockedNanos += System.nanoTime() - startNanos;
    }
  }

  private void requireNoFailure() {
    Throwable cause = failure;
    if (cause != null) {
      throw new UncheckedIOException("cannot write " + file + ": " + cause, new IOException(cause));
    }
  }

  /** Runs until the empty batch that {@link #close} enqueues. */
  private void writeBatches(BlockFileWriter<T> output) {
    try (output) {
      for (List<T> records = queue.take(); !records.isEmpty(); records = queue.take()) {
        for (T record : records) {
          output.append(record);
        }
      }
      output.finish();
    } catch (IOException | InterruptedException | RuntimeException | Error e) {
      failure = e;
    }
  }
}
