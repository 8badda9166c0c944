package io.sunlog.archive;

import io.sunlog.core.model.log.AppliedEntry;
import io.sunlog.node.BackupFormat;
import io.sunlog.node.archive.ArchiveStreams.Checkpoint;
import io.sunlog.node.archive.ArchiveStreams.Origin;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.time.Duration;

/** Copies a source's change feed into segments, and measures how far those are behind. */
final class FeedFollower {
  /** Just under two intervals between checkpoints. */
  private static final Duration SEGMENT_INTERVAL = Duration.ofMillis(900);

  /** An idle cluster's segments prove that the archive is complete, and detect a second writer. */
  private static final Duration IDLE_SEGMENT_INTERVAL = Duration.ofSeconds(10);

  /** A new stream returns to the nearest replica, and resets the drift between the two clocks. */
  private static final Duration MAX_STREAM_AGE = Duration.ofMinutes(10);

  /** A cluster whose log ends before the archive's for this many checkpoints has lost entries. */
  private static final int MAX_SHORT_CHECKPOINT_COUNT = 10;

  private static final int BUFFER_BYTES = 64 << 10;

  private final ArchiveSource source;
  private final SegmentWriter writer;
  private final WriterClock clock;
  private long lastSegmentNanos;

  /** The archive has every write that was acknowledged before this monotonic time. */
  private volatile long completeNanos;

  /** The writer's generation for which {@link #completeNanos} holds. */
  private volatile int completeGeneration;

  FeedFollower(ArchiveSource source, SegmentWriter writer) {
    this.source = source;
    this.writer = writer;
    clock = writer.getClock();
    SegmentHeader header = writer.findDurableHeader();
    completeNanos =
        header == null ? clock.readNanos() : clock.convertToNanos(header.completeMillis());
    lastSegmentNanos = clock.readNanos() - IDLE_SEGMENT_INTERVAL.toNanos();
  }

  /** Returns an upper bound on the age of a write that no segment has. Any thread may call it. */
  Duration measureAge() {
    return Duration.ofNanos(Math.max(0, clock.readNanos() - completeNanos));
  }

  /** Returns false while {@link #measureAge} counts segments that the store has lost. */
  boolean isAgeValid() {
    return completeGeneration == writer.getGeneration();
  }

  /** Follows one stream until it is old, or fails. */
  void followStream() throws IOException {
    writeRemainingRecords();
    long startNanos = clock.readNanos();
    int generation = writer.getGeneration();
    long fromIndex = writer.startStream();
    try (DataInputStream input =
        new DataInputStream(new BufferedInputStream(source.openFeed(fromIndex), BUFFER_BYTES))) {
      writer.verifyOrigin(Origin.readFrom(input));
      boolean hasRecord = false;
      int shortCheckpointCount = 0;
      while (true) {
        AppliedEntry record = BackupFormat.readRecord(input);
        if (record != null) {
          writer.addRecord(record);
          hasRecord = true;
          continue;
        }
        Checkpoint checkpoint = Checkpoint.readFrom(input);
        if (hasRecord) {
          handleCheckpoint(checkpoint, startNanos + checkpoint.elapsedNanos(), generation);
        } else if (fromIndex > 0 && ++shortCheckpointCount == MAX_SHORT_CHECKPOINT_COUNT) {
          throw writer.createDivergence(
              "ends at index %d, before %d".formatted(checkpoint.index(), fromIndex));
        }
        if (checkpoint.elapsedNanos() > MAX_STREAM_AGE.toNanos()) {
          return;
        }
      }
    } catch (IllegalArgumentException malformed) {
      throw new IOException(
          "the replica sent a malformed record: " + malformed.getMessage(), malformed);
    }
  }

  /** Stores what a failed stream has delivered, which may be the last copy. */
  void writeRemainingRecords() throws IOException {
    if (writer.hasUnwrittenRecords()) {
      writer.writeSegment();
    }
  }

  private void handleCheckpoint(Checkpoint checkpoint, long checkpointNanos, int generation)
      throws IOException {
    long ownTimeMillis =
        clock.readWallMillis() - Duration.ofNanos(clock.readNanos() - checkpointNanos).toMillis();
    writer.markComplete(
        checkpoint.wallTimeMillis(), ownTimeMillis, Math.min(checkpointNanos, clock.readNanos()));
    boolean hasRecords = writer.hasUnwrittenRecords();
    Duration interval = hasRecords ? SEGMENT_INTERVAL : IDLE_SEGMENT_INTERVAL;
    if (!writer.hasWritten()
        || generation != completeGeneration
        || checkpointNanos - lastSegmentNanos >= interval.toNanos()) {
      writer.writeSegment();
      // Checkpoints that have queued behind a slow store share the next segment.
      lastSegmentNanos =
          Math.max(checkpointNanos, clock.readNanos() - SEGMENT_INTERVAL.toNanos() / 2);
    } else if (hasRecords) {
      return;
    }
    completeNanos = checkpointNanos;
    completeGeneration = generation;
  }
}
