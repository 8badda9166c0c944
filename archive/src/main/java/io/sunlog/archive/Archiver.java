package io.sunlog.archive;

import io.sunlog.archive.store.ObjectStore;
import io.sunlog.node.StableApi;
import io.sunlog.node.storage.ZstdLibrary;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a continuous archive. One thread follows the change feed, and another adds bases and
 * prunes. Both retry whatever is not an {@link ArchiveException}.
 */
@StableApi
public final class Archiver implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(Archiver.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
  private static final Duration MAX_BASE_RETRY_DELAY = Duration.ofMinutes(1);
  private static final Duration WARNING_INTERVAL = Duration.ofSeconds(10);

  /** A base is also due after this much feed, or its own size if more, which bounds a replay. */
  private static final long MIN_BASE_INTERVAL_BYTES = 2L << 30;

  /**
   * The schedule of bases and deletions.
   *
   * @param retention how far back a restore must reach; null deletes nothing
   */
  public record Options(Duration baseInterval, @Nullable Duration retention) {
    public static final Options DEFAULT = new Options(Duration.ofHours(6), null);

    public Options {
      if (!baseInterval.isPositive() || (retention != null && !retention.isPositive())) {
        throw new IllegalArgumentException(
            "baseInterval %s and retention %s must be positive".formatted(baseInterval, retention));
      }
    }
  }

  /**
   * The archive's progress.
   *
   * @param following whether this archiver has written a segment
   * @param age an upper bound on the age of the oldest write that no segment has
   * @param lastBaseTime null while the latest entries have no base, as at the first start
   */
  public record Status(
      boolean following,
      long lastIndex,
      Duration age,
      @Nullable Instant lastBaseTime,
      boolean baseDue) {}

  @FunctionalInterface
  private interface Loop {
    void runLoop() throws IOException, InterruptedException;
  }

  private final Archive archive;
  private final ArchiveSource source;
  private final Options options;
  private final SegmentWriter writer;
  private final FeedFollower follower;
  private final List<Thread> threads;
  private final CompletableFuture<Void> termination = new CompletableFuture<>();
  private volatile @Nullable BaseId lastBase;
  private volatile long lastBaseNanos;
  private volatile boolean stopping;

  private Archiver(Archive archive, ArchiveSource source, Options options) throws IOException {
    this.archive = archive;
    this.source = source;
    this.options = options;
    Archive.End end = archive.findEnd();
    SegmentHeader header = end == null ? null : end.header();
    writer = new SegmentWriter(archive, header);
    Duration age = header == null ? Duration.ZERO : measureAge(header.completeMillis());
    follower = new FeedFollower(source, writer, age);
    BaseId base = end == null ? null : findUsableBase(end);
    lastBase = base;
    lastBaseNanos =
        System.nanoTime() - (base == null ? 0 : measureAge(base.wallTimeMillis()).toNanos());
    threads =
        List.of(
            createThread("sunlog-archive-feed", this::followFeed),
            createThread("sunlog-archive-base", this::writeBases));
  }

  /** Starts or resumes the archive in {@code store}, which the caller closes after this. */
  public static Archiver start(ObjectStore store, ArchiveSource source, Options options)
      throws IOException {
    ZstdLibrary.loadLibrary();
    Archiver archiver = new Archiver(new Archive(store), source, options);
    archiver.threads.forEach(Thread::start);
    return archiver;
  }

  /** Returns the status without blocking. */
  public Status getStatus() {
    SegmentHeader header = writer.findDurableHeader();
    BaseId base = findCurrentBase();
    return new Status(
        writer.hasWritten(),
        header == null ? 0 : header.getLastIndex(),
        follower.measureAge(),
        base == null ? null : Instant.ofEpochMilli(base.wallTimeMillis()),
        isBaseDue());
  }

  /** Returns a future that completes after {@link #close}, or fails with the cause of a stop. */
  public CompletableFuture<Void> getTerminationFuture() {
    return termination.copy();
  }

  /** Stops, and stores the records that have arrived. An incomplete base is continued later. */
  @Override
  public void close() throws IOException {
    stopThreads();
    try {
      for (Thread thread : threads) {
        thread.join();
      }
      if (!termination.isDone()) {
        follower.writeRemainingRecords();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } finally {
      termination.complete(null);
    }
  }

  /** Returns the latest base, unless later entries need a new one because of damage. */
  private @Nullable BaseId findUsableBase(Archive.End end) throws IOException {
    if (end.headProblem() != null) {
      LOGGER.warn("{}; the archive continues after its last segment", end.headProblem());
    }
    List<BaseId> bases = archive.listBases();
    try {
      var _ = archive.readSegment(end.header().number());
      return bases.isEmpty() ? null : archive.readManifest(bases.getLast()).id();
    } catch (ArchiveException e) {
      LOGGER.warn("{}; the archive continues with a new base", e.getMessage());
      return null;
    }
  }

  private @Nullable BaseId findCurrentBase() {
    BaseId base = lastBase;
    SegmentHeader header = writer.findDurableHeader();
    if (base == null || header == null) {
      return null;
    }
    Timeline timeline = header.timelines().getLast();
    return timeline.firstBase() != null && timeline.containsIndex(base.index()) ? base : null;
  }

  private void followFeed() throws ArchiveException, InterruptedException {
    String lastWarning = "";
    long lastWarningNanos = 0;
    while (!stopping) {
      try {
        follower.followStream();
      } catch (ArchiveException e) {
        throw e;
      } catch (IOException e) {
        String warning = describeFailure(e);
        if (!stopping
            && (!warning.equals(lastWarning)
                || System.nanoTime() - lastWarningNanos > WARNING_INTERVAL.toNanos())) {
          LOGGER.warn(
              "The archive is {} ms behind; retrying after: {}",
              follower.measureAge().toMillis(),
              warning);
          lastWarning = warning;
          lastWarningNanos = System.nanoTime();
        }
        Thread.sleep(POLL_INTERVAL);
      }
    }
  }

  private void writeBases() throws ArchiveException, InterruptedException {
    long dueBytes = MIN_BASE_INTERVAL_BYTES;
    Duration delay = POLL_INTERVAL;
    boolean pruned = false;
    while (!stopping) {
      Thread.sleep(delay);
      if (!writer.hasWritten()) {
        continue;
      }
      try {
        long writtenBytes = writer.getWrittenBytes();
        if (isBaseDue() || writtenBytes >= dueBytes) {
          BaseWriter baseWriter = new BaseWriter(archive, writer);
          BaseId base = baseWriter.writeBase(source);
          lastBaseNanos = System.nanoTime();
          lastBase = base;
          dueBytes = writtenBytes + Math.max(MIN_BASE_INTERVAL_BYTES, baseWriter.getContentBytes());
          pruned = false;
        }
        delay = POLL_INTERVAL;
      } catch (ArchiveException e) {
        throw e;
      } catch (IOException e) {
        delay = Duration.ofMillis(Math.min(2 * delay.toMillis(), MAX_BASE_RETRY_DELAY.toMillis()));
        reportFailure("Cannot archive a base", e);
      }
      if (!pruned) {
        pruned = true;
        pruneArchive();
      }
    }
  }

  private boolean isBaseDue() {
    return findCurrentBase() == null
        || Duration.ofNanos(System.nanoTime() - lastBaseNanos).compareTo(options.baseInterval())
            >= 0;
  }

  /** A failure costs only space, and the next base repeats the work. */
  private void pruneArchive() {
    Duration retention = options.retention();
    try {
      if (retention != null) {
        new Pruner(archive, writer).pruneArchive(retention);
      }
    } catch (IOException e) {
      reportFailure("Cannot prune the archive", e);
    }
  }

  private void reportFailure(String summary, IOException failure) {
    if (!stopping) {
      LOGGER.warn("{}: {}", summary, describeFailure(failure));
    }
  }

  private static Duration measureAge(long wallTimeMillis) {
    return Duration.ofMillis(Math.max(0, System.currentTimeMillis() - wallTimeMillis));
  }

  private static String describeFailure(IOException failure) {
    return Objects.requireNonNullElse(failure.getMessage(), failure.toString());
  }

  private Thread createThread(String name, Loop loop) {
    return Thread.ofPlatform()
        .name(name)
        .daemon()
        .unstarted(
            () -> {
              try {
                loop.runLoop();
              } catch (InterruptedException _) {
                // Only a stop interrupts.
              } catch (IOException | RuntimeException | Error e) {
                termination.completeExceptionally(e);
              } finally {
                stopThreads();
              }
            });
  }

  private void stopThreads() {
    stopping = true;
    threads.forEach(Thread::interrupt);
  }
}
