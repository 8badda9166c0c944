package io.sunlog.archive;

import io.sunlog.archive.BaseManifest.ChunkId;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Lets the writer notice that objects are gone or corrupt. Each check lists all that the last index
 * needs, reads the next few of those, and reads the next few of the whole archive.
 */
final class Scrubber {
  /** The limits of each of a check's two reads. */
  private static final int MAX_READ_BYTES = 1 << 20;

  private static final Duration MAX_READ_TIME = Duration.ofMillis(500);

  /** Each request counts as this many further bytes. */
  private static final int REQUEST_BYTES = 16 << 10;

  private static final int CHUNK_ID_BYTES = 40;

  /**
   * The result of a check.
   *
   * @param base that from which the last index can be restored, if any
   * @param problem names a missing or damaged object
   */
  record Result(@Nullable BaseId base, @Nullable String problem) {}

  /** {@link BaseId}s and {@link ChunkId}s, followed by the numbers of segments. */
  private record ObjectIds(List<Object> ids, long firstSegment, long lastSegment) {
    long getCount() {
      return ids.size() + lastSegment + 1 - firstSegment;
    }

    Object getId(long position) {
      return position < ids.size() ? ids.get((int) position) : firstSegment + position - ids.size();
    }

    boolean containsId(Object id) {
      return id instanceof Long number
          ? firstSegment <= number && number <= lastSegment
          : ids.contains(id);
    }
  }

  private final Archive archive;
  private final WriterClock clock;
  private final Cursor neededCursor = new Cursor();
  private final Cursor archiveCursor = new Cursor();
  private Set<ChunkId> listedChunks = Set.of();

  Scrubber(Archive archive, WriterClock clock) {
    this.archive = archive;
    this.clock = clock;
  }

  /** {@code header} is the last one. No pruning may run meanwhile. */
  Result checkObjects(SegmentHeader header) throws IOException {
    RestorePoints points = RestorePoints.selectBases(header, archive.listBases());
    List<ChunkId> chunks = archive.listChunks();
    listedChunks = new HashSet<>(chunks);
    Replayer.Plan plan = points.planAttempt(header.getLastIndex());
    try {
      if (plan != null) {
        verifyPlan(plan, header);
      }
    } catch (ArchiveException e) {
      // The damage is still reported once a new base avoids it.
      archiveCursor.suspect = neededCursor.suspect;
      return new Result(null, e.getMessage());
    }
    BaseId base = plan == null ? null : plan.base();
    List<Object> ids = new ArrayList<>(points.includeFirstBases().bases());
    ids.addAll(chunks);
    try {
      archiveCursor.readObjects(new ObjectIds(ids, header.getFirstSegment(), header.number()));
      return new Result(base, null);
    } catch (ArchiveException e) {
      neededCursor.suspect = archiveCursor.suspect;
      return new Result(base, e.getMessage());
    }
  }

  private void verifyPlan(Replayer.Plan plan, SegmentHeader header) throws IOException {
    long firstSegment = plan.steps().getFirst().firstSegment();
    Object suspect = neededCursor.suspect;
    neededCursor.suspect = header.number();
    var _ = readObject(header.number());
    neededCursor.suspect = plan.base();
    List<Object> ids = new ArrayList<>(readCompleteManifest(plan.base()).chunks());
    Set<Long> numbers = new HashSet<>(archive.listSegments(firstSegment - 1, header.number() + 1));
    neededCursor.suspect =
        LongStream.rangeClosed(firstSegment, header.number())
            .filter(number -> !numbers.contains(number))
            .<Object>mapToObj(number -> number)
            .findFirst()
            .orElse(suspect);
    neededCursor.readObjects(new ObjectIds(ids, firstSegment, header.number()));
  }

  private BaseManifest readCompleteManifest(BaseId id) throws IOException {
    BaseManifest manifest = archive.readManifest(id);
    for (ChunkId chunk : manifest.chunks()) {
      if (!listedChunks.contains(chunk)) {
        throw archive.createAbsence(chunk.getKey());
      }
    }
    return manifest;
  }

  /** Returns about the size of the object {@code id}, or throws if it is missing or damaged. */
  private long readObject(Object id) throws IOException {
    return switch (id) {
      case BaseId base -> (long) CHUNK_ID_BYTES * readCompleteManifest(base).chunks().size();
      case ChunkId chunk -> archive.readChunk(chunk).length;
      default ->
          archive.readSegment((Long) id).records().stream()
              .mapToLong(record -> record.entry().getEncoded().length)
              .sum();
    };
  }

  /** Cycles through objects, and stays at a damaged one until that is repaired or unused. */
  private final class Cursor {
    private long position;
    private @Nullable Object suspect;

    void readObjects(ObjectIds objects) throws IOException {
      if (suspect != null && objects.containsId(suspect)) {
        var _ = readObject(suspect);
      }
      long startNanos = clock.readNanos();
      long readBytes = 0;
      for (long remaining = objects.getCount();
          remaining > 0
              && readBytes < MAX_READ_BYTES
              && clock.readNanos() - startNanos < MAX_READ_TIME.toNanos();
          remaining--) {
        position %= objects.getCount();
        Object id = objects.getId(position++);
        suspect = id;
        readBytes += REQUEST_BYTES + readObject(id);
      }
      suspect = null;
    }
  }
}
