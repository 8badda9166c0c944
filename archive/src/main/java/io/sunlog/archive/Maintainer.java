package io.sunlog.archive;

import io.sunlog.archive.store.StoreFullException;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps an archive's last index restorable: it checks the objects, adds bases, and prunes. One
 * thread runs its steps, and any may read its state.
 */
final class Maintainer {
  private static final Logger LOGGER = LoggerFactory.getLogger(Maintainer.class);
  private static final Duration MIN_RETRY_DELAY = Duration.ofMillis(200);
  private static final Duration MAX_RETRY_DELAY = Duration.ofMinutes(1);
  private static final Duration MIN_CHECK_INTERVAL = Duration.ofSeconds(10);

  /** The interval between checks is at least this multiple of the last one's duration. */
  private static final int CHECK_INTERVAL_FACTOR = 20;

  /** A base is also due after this much feed, or its own size if more, which bounds a replay. */
  private static final long MIN_BASE_INTERVAL_BYTES = 2L << 30;

  /** A base from which the last index could be restored, in one generation of the writer. */
  private record CheckedBase(BaseId id, int generation, long timeNanos) {}

  private final Archive archive;
  private final ArchiveSource source;
  private final Archiver.Options options;
  private final SegmentWriter writer;
  private final WriterClock clock;
  private final Scrubber scrubber;
  private final BiConsumer<String, IOException> failureListener;
  private volatile @Nullable CheckedBase checkedBase;
  private volatile @Nullable String problem;
  private int checkedGeneration;
  private long nextCheckNanos;
  private long nextBaseNanos;
  private Duration retryDelay = MIN_RETRY_DELAY;
  private long dueBytes = MIN_BASE_INTERVAL_BYTES;
  private boolean pruned;

  /** {@code failureListener} gets a summary and the cause of each failure that is retried. */
  Maintainer(
      Archive archive,
      ArchiveSource source,
      Archiver.Options options,
      SegmentWriter writer,
      BiConsumer<String, IOException> failureListener)
      throws IOException {
    this.archive = archive;
    this.source = source;
    this.options = options;
    this.writer = writer;
    this.failureListener = failureListener;
    clock = writer.getClock();
    scrubber = new Scrubber(archive, clock);
    nextBaseNanos = clock.readNanos();
    checkObjects(null);
  }

  /** Does what is due. It throws only what a retry cannot end. */
  void runStep() throws ArchiveException, InterruptedException {
    if (checkedGeneration != writer.getGeneration() || clock.readNanos() - nextCheckNanos >= 0) {
      try {
        checkObjects(null);
      } catch (IOException e) {
        failureListener.accept("Cannot check the archive", e);
      }
    }
    if (clock.readNanos() - nextBaseNanos < 0) {
      return;
    }
    if (writer.isStoreFull()) {
      // No base can end now. The pruning is repeated with the first segments, in case it fails.
      pruned = false;
      pruneArchive();
      delayRetry();
      return;
    }
    if (!writer.hasWritten()) {
      return;
    }
    if (isBaseDue() || writer.getWrittenBytes() >= dueBytes) {
      writeBase();
    }
    if (!pruned) {
      pruned = true;
      pruneArchive();
    }
  }

  /** Returns whether the last segment can be restored, as far as the checks have shown. */
  boolean isRestorable() {
    CheckedBase base = findCheckedBase();
    SegmentHeader header = writer.findDurableHeader();
    return base != null
        && header != null
        && new RestorePoints(header, List.of(base.id)).planReplay(header.getLastIndex()) != null;
  }

  /** Returns whether the last check has found a missing or damaged object. */
  boolean isDamaged() {
    return problem != null;
  }

  /** Returns the latest base, unless later entries need a new one. */
  @Nullable BaseId findCurrentBase() {
    CheckedBase base = findCheckedBase();
    SegmentHeader header = writer.findDurableHeader();
    if (base == null || header == null) {
      return null;
    }
    Timeline timeline = header.timelines().getLast();
    return timeline.firstBase() != null && timeline.containsIndex(base.id.index()) ? base.id : null;
  }

  boolean isBaseDue() {
    CheckedBase base = checkedBase;
    return base == null
        || findCurrentBase() == null
        || Duration.ofNanos(clock.readNanos() - base.timeNanos).compareTo(options.baseInterval())
            >= 0;
  }

  private @Nullable CheckedBase findCheckedBase() {
    CheckedBase base = checkedBase;
    return base != null && base.generation == writer.getGeneration() ? base : null;
  }

  /** {@code newBase} has just been written, if it is not null. */
  private void checkObjects(@Nullable BaseId newBase) throws IOException {
    long startNanos = clock.readNanos();
    checkedGeneration = writer.getGeneration();
    nextCheckNanos = startNanos + MIN_CHECK_INTERVAL.toNanos();
    SegmentHeader header = writer.findDurableHeader();
    if (header == null) {
      return;
    }
    Scrubber.Result result = scrubber.checkObjects(header);
    nextCheckNanos =
        startNanos
            + Math.max(
                MIN_CHECK_INTERVAL.toNanos(),
                CHECK_INTERVAL_FACTOR * (clock.readNanos() - startNanos));
    BaseId base = result.base();
    if (result.problem() != null && !Objects.equals(result.problem(), problem)) {
      LOGGER.error(
          "The archive is damaged: {}; {}",
          result.problem(),
          base == null ? "its last index needs a new base" : "a restore that needs it fails");
    }
    problem = result.problem();
    CheckedBase previous = checkedBase;
    if (base == null) {
      checkedBase = null;
    } else if (previous != null && base.equals(previous.id)) {
      checkedBase = new CheckedBase(base, checkedGeneration, previous.timeNanos);
    } else {
      long timeNanos =
          base.equals(newBase) ? startNanos : clock.convertToNanos(base.wallTimeMillis());
      checkedBase = new CheckedBase(base, checkedGeneration, timeNanos);
    }
  }

  private void writeBase() throws ArchiveException, InterruptedException {
    BaseId base = null;
    try {
      long writtenBytes = writer.getWrittenBytes();
      BaseWriter baseWriter = new BaseWriter(archive, writer);
      base = baseWriter.writeBase(source);
      dueBytes = writtenBytes + Math.max(MIN_BASE_INTERVAL_BYTES, baseWriter.getContentBytes());
      pruned = false;
      checkObjects(base);
    } catch (ArchiveException e) {
      throw e;
    } catch (IOException e) {
      pruned &= !(e instanceof StoreFullException);
      failureListener.accept("Cannot archive a base", e);
    }
    if (base != null && base.equals(findCurrentBase())) {
      retryDelay = MIN_RETRY_DELAY;
    } else {
      delayRetry();
    }
  }

  private void delayRetry() {
    nextBaseNanos = clock.readNanos() + retryDelay.toNanos();
    retryDelay = Duration.ofMillis(Math.min(2 * retryDelay.toMillis(), MAX_RETRY_DELAY.toMillis()));
  }

  /** A failure costs only space, and the next base repeats the work. */
  private void pruneArchive() {
    Duration retention = options.retention();
    try {
      if (retention != null && writer.findDurableHeader() != null) {
        new Pruner(archive, writer).pruneArchive(retention);
      }
    } catch (IOException e) {
      failureListener.accept("Cannot prune the archive", e);
    }
  }
}
