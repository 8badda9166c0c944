package io.sunlog.archive;

import io.sunlog.archive.BaseManifest.ChunkId;
import io.sunlog.node.archive.ArchiveStreams.BaseStart;
import io.sunlog.node.archive.ArchiveStreams.Chunk;
import io.sunlog.node.archive.ArchiveStreams.Origin;
import io.sunlog.node.archive.ChunkHash;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Adds one base to an archive. It uploads only the chunks that the store lacks intact. */
final class BaseWriter {
  private static final Logger LOGGER = LoggerFactory.getLogger(BaseWriter.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

  private final Archive archive;
  private final SegmentWriter writer;
  private final Map<ChunkHash, ChunkId> storedChunks = new HashMap<>();
  private final Map<ChunkHash, ChunkId> damagedChunks = new HashMap<>();
  private final List<ChunkId> chunks = new ArrayList<>();
  private long contentBytes;
  private long newBytes;

  BaseWriter(Archive archive, SegmentWriter writer) {
    this.archive = archive;
    this.writer = writer;
  }

  /** Returns the uncompressed size of the base. */
  long getContentBytes() {
    return contentBytes;
  }

  /** Call it once, after the writer's first segment. */
  BaseId writeBase(ArchiveSource source) throws IOException, InterruptedException {
    int generation = writer.getGeneration();
    findStoredChunks();
    SegmentHeader before = Objects.requireNonNull(writer.findDurableHeader());
    long segment = before.number() + 1;
    BaseStart start;
    long wallTimeMillis;
    long uptimeMillis;
    try (DataInputStream input =
        new DataInputStream(source.openBase(Set.copyOf(storedChunks.keySet())))) {
      Origin origin = Origin.readFrom(input);
      writer.verifyOwner(origin);
      if (origin.hasOtherLog(before.origin())) {
        throw new IOException("the replica's state is from another log than the archive's entries");
      }
      start = BaseStart.readFrom(input);
      wallTimeMillis = writer.getClock().readWallMillis();
      uptimeMillis = writer.measureUptimeMillis();
      if (start.position().index() < before.getLastIndex()) {
        throw new IOException(
            "the replica's state is at index %d, before the archive's %d"
                .formatted(start.position().index(), before.getLastIndex()));
      }
      ParallelTasks.runAll(
          Stream.generate(() -> readNewChunk(input, segment))
              .takeWhile(Objects::nonNull)
              .iterator(),
          chunk -> uploadChunk(chunk, segment));
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
    BaseId id = new BaseId(segment, start.position().index(), wallTimeMillis);
    publishManifest(
        new BaseManifest(id, start.position().term(), uptimeMillis, chunks), generation);
    LOGGER.info(
        "Archived a base at index {}: {} bytes, of which {} are new",
        id.index(),
        contentBytes,
        newBytes);
    return id;
  }

  /**
   * Reads the chunks that no writer deletes: the latest base's, and those of later attempts. One
   * from before the pruned start is not shared, so that no needed object grows ever older.
   */
  private void findStoredChunks() throws IOException {
    List<BaseId> bases = archive.listBases();
    Set<ChunkId> used = new HashSet<>();
    try {
      if (!bases.isEmpty()) {
        used.addAll(archive.readManifest(bases.getLast()).chunks());
      }
    } catch (ArchiveException e) {
      LOGGER.warn("{}; the next base shares no chunk with it", e.getMessage());
    }
    archive.listChunks().stream()
        .filter(chunk -> bases.isEmpty() || chunk.segment() > bases.getLast().segment())
        .forEach(used::add);
    long firstSegment = Objects.requireNonNull(writer.findDurableHeader()).getFirstSegment();
    used.removeIf(chunk -> chunk.segment() < firstSegment);
    Map<ChunkId, String> problems = Archive.findProblems(used.stream(), archive::readChunk);
    for (ChunkId chunk : used) {
      (problems.containsKey(chunk) ? damagedChunks : storedChunks).put(chunk.hash(), chunk);
    }
    if (!problems.isEmpty()) {
      LOGGER.warn(
          "{}; the next base shares none of {} such chunks",
          problems.values().iterator().next(),
          problems.size());
    }
  }

  /** It also replaces a damaged copy, which repairs the earlier bases. */
  private void uploadChunk(Chunk chunk, long segment) throws IOException {
    byte[] object = ObjectCodec.encodeObject(output -> output.write(chunk.bytes()));
    archive.store().replaceObject(new ChunkId(segment, chunk.hash()).getKey(), object);
    ChunkId damaged = damagedChunks.get(chunk.hash());
    if (damaged != null) {
      archive.store().replaceObject(damaged.getKey(), object);
    }
  }

  /** Records the chunks up to the next one that must be uploaded. Returns null at the end. */
  private @Nullable Chunk readNewChunk(DataInputStream input, long segment) {
    try {
      for (Chunk chunk = Chunk.readFrom(input); chunk != null; chunk = Chunk.readFrom(input)) {
        ChunkId newId = new ChunkId(segment, chunk.hash());
        ChunkId storedId = storedChunks.putIfAbsent(chunk.hash(), newId);
        chunks.add(Objects.requireNonNullElse(storedId, newId));
        contentBytes += chunk.length();
        if (storedId == null) {
          if (chunk.bytes() == null) {
            throw new IOException("the replica has omitted the new chunk " + chunk.hash().hex());
          }
          newBytes += chunk.length();
          return chunk;
        }
      }
      return null;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void publishManifest(BaseManifest manifest, int generation)
      throws IOException, InterruptedException {
    BaseId id = manifest.id();
    while (writer.getLastIndex() < id.index()) {
      Thread.sleep(POLL_INTERVAL);
    }
    // This write fails if another writer has taken over, which may have pruned the new chunks.
    if (writer.changeTimelines(generation, timelines -> timelines).findTimeline(id.index())
        == null) {
      throw new IOException(
          "the archive lacks the entry at index " + id.index() + " of the new base");
    }
    archive.store().replaceObject(id.getKey(), ObjectCodec.encodeObject(manifest::writeTo));
    writer.changeTimelines(
        generation,
        timelines ->
            timelines.stream()
                .map(
                    each ->
                        each.firstBase() == null && each.containsIndex(id.index())
                            ? each.withFirstBase(id)
                            : each)
                .toList());
  }
}
