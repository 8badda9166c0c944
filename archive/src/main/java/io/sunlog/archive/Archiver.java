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
 * Keeps a continuous archive. One thread follows the change feed, and another runs the {@link
 * Maintainer}. Both retry whatever is not an {@link ArchiveException}.
 */
@StableApi
public final class Archiver implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(Archiver.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
  private static final Duration WARNING_INTERVAL = Duration.ofSeconds(10);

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
   * @param age an upper bound on the age of the oldest write that cannot be restored
   * @param lastBaseTime null while the latest entries have no intact base, as at the first start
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

  private final SegmentWriter writer;
  private final FeedFollower follower;
  private final Maintainer maintainer;
  private final List<Thread> threads;
  private final CompletableFuture<Void> termination = new CompletableFuture<>();

  /** The monotonic time of the archive's oldest entry, or of this start for a new archive. */
  private final long firstEntryNanos;

  private volatile boolean stopping;

  /** Starts no thread. */
  Archiver(Archive archive, ArchiveSource source, Options options, WriterClock clock)
      throws IOException {
    Archive.End end = archive.findEnd();
    if (end != null && end.headProblem() != null) {
      LOGGER.warn("{}; the archive continues after its last segment", end.headProblem());
    }
    SegmentHeader header = end == null ? null : end.header();
    firstEntryNanos =
        header == null
            ? clock.readNanos()
            : clock.convertToNanos(header.timelines().getFirst().firstEntryMillis());
    writer = new SegmentWriter(archive, header, clock);
    follower = new FeedFollower(source, writer);
    maintainer = new Maintainer(archive, source, options, writer, this::reportFailure);
    threads =
        List.of(
            createThread("sunlog-archive-feed", this::followFeed),
            createThread("sunlog-archive-base", this::maintainArchive));
  }

  /** Starts or resumes the archive in {@code store}, which the caller closes after this. */
  public static Archiver start(ObjectStore store, ArchiveSource source, Options options)
      throws IOException {
    ZstdLibrary.loadLibrary();
    Archiver archiver = new Archiver(new Archive(store), source, options, WriterClock.SYSTEM);
    archiver.threads.forEach(Thread::start);
    return archiver;
  }

  /** Returns the status without blocking. */
  public Status getStatus() {
    SegmentHeader header = writer.findDurableHeader();
    BaseId base = maintainer.findCurrentBase();
    Duration age = follower.measureAge();
    if (!(maintainer.isRestorable() && follower.isAgeValid())) {
      age =
          Duration.ofNanos(
              Math.max(age.toNanos(), writer.getClock().readNanos() - firstEntryNanos));
    }
    return new Status(
        writer.hasWritten(),
        header == null ? 0 : header.getLastIndex(),
        age,
        base == null ? null : Instant.ofEpochMilli(base.wallTimeMillis()),
        maintainer.isBaseDue());
  }

  /** Returns, without blocking, whether the writer knows of a missing or damaged object. */
  public boolean isDamaged() {
    return maintainer.isDamaged();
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

  FeedFollower getFollower() {
    return follower;
  }

  Maintainer getMaintainer() {
    return maintainer;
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

  private void maintainArchive() throws ArchiveException, InterruptedException {
    while (!stopping) {
      Thread.sleep(POLL_INTERVAL);
      maintainer.runStep();
    }
  }

  private void reportFailure(String summary, IOException failure) {
    if (!stopping) {
      LOGGER.warn("{}: {}", summary, describeFailure(failure));
    }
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
