package io.sunlog.node.storage;

import io.sunlog.core.model.log.LogPosition;
import io.sunlog.node.storage.SnapshotManifest.Extent;
import io.sunlog.statemachine.Snapshot;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Where the parts of one snapshot are on disk, so that the next one can refer to them. */
final class StoredParts {
  /** A data file that holds less than one part in this many of the shared bytes is merged. */
  private static final int MAX_SHARED_FILE_COUNT = 512;

  private final SnapshotManifest manifest;
  private final IdentityHashMap<Snapshot, Extent> extentsByPart;
  private final long changedBytes;

  private StoredParts(
      SnapshotManifest manifest, IdentityHashMap<Snapshot, Extent> extents, long changedBytes) {
    this.manifest = manifest;
    this.extentsByPart = extents;
    this.changedBytes = changedBytes;
  }

  static StoredParts createEmpty() {
    return new StoredParts(
        new SnapshotManifest(LogPosition.ORIGIN, List.of(), Map.of()), new IdentityHashMap<>(), 0);
  }

  /**
   * Locates the {@code parts} of a state that was restored from {@code manifest}. They count as
   * stored only if they write the content of {@code input}. A checksum could not tell: parts that
   * end in their own CRC have the same one in any order.
   */
  static StoredParts locateParts(SnapshotManifest manifest, List<Snapshot> parts, InputStream input)
      throws IOException {
    IdentityHashMap<Snapshot, Extent> extents = new IdentityHashMap<>(parts.size());
    ComparingOutput counter = new ComparingOutput(input);
    DataOutputStream output = new DataOutputStream(counter);
    for (Snapshot part : parts) {
      long offset = counter.byteCount;
      part.writeTo(output);
      long length = counter.byteCount - offset;
      if (length > 0 && counter.byteCount <= manifest.getContentBytes()) {
        Extent extent = manifest.findExtent(offset);
        if (length <= extent.length()) {
          extents.put(part, new Extent(extent.fileNumber(), extent.offset(), length));
        }
      }
    }
    boolean matches = counter.byteCount == manifest.getContentBytes() && counter.matches;
    return matches ? new StoredParts(manifest, extents, 0) : createEmpty();
  }

  SnapshotManifest getManifest() {
    return manifest;
  }

  /** Returns the size of the parts that the previous snapshot did not have. */
  long getChangedBytes() {
    return changedBytes;
  }

  /**
   * Publishes the data file {@code fileNumber} of the next snapshot. It gets the new {@code parts},
   * and those in a file that is mostly obsolete, very small, or {@code corruptFileNumber}.
   */
  StoredParts writeNextSnapshot(
      TemporaryFile file,
      long fileNumber,
      LogPosition position,
      List<Snapshot> parts,
      long corruptFileNumber)
      throws IOException {
    Map<Long, SnapshotDataFile> files = selectSharedFiles(parts);
    files.remove(corruptFileNumber);
    SnapshotDataFile.Output data =
        new SnapshotDataFile.Output(
            file, fileNumber, position, Long.reverse(position.index()) ^ (fileNumber << 24));
    DataOutputStream output = new DataOutputStream(data);
    IdentityHashMap<Snapshot, Extent> nextExtents = new IdentityHashMap<>(parts.size());
    List<Extent> ranges = new ArrayList<>(parts.size());
    long newBytes = 0;
    for (Snapshot part : parts) {
      Extent extent = extentsByPart.get(part);
      if (extent == null || !files.containsKey(extent.fileNumber())) {
        long offset = data.getContentBytes();
        part.writeTo(output);
        long length = data.getContentBytes() - offset;
        newBytes += extent == null ? length : 0;
        extent = new Extent(fileNumber, offset, length);
      }
      if (extent.length() > 0) {
        nextExtents.put(part, extent);
        ranges.add(extent);
      }
    }
    files.put(fileNumber, data.publishFile());
    return new StoredParts(new SnapshotManifest(position, ranges, files), nextExtents, newBytes);
  }

  /** The selected files are at least half in use, which bounds the disk at twice the content. */
  private Map<Long, SnapshotDataFile> selectSharedFiles(List<Snapshot> parts) {
    Map<Long, Long> usedBytesByFile = new HashMap<>();
    long sharedBytes = 0;
    for (Snapshot part : parts) {
      Extent extent = extentsByPart.get(part);
      if (extent != null) {
        usedBytesByFile.merge(extent.fileNumber(), extent.length(), Long::sum);
        sharedBytes += extent.length();
      }
    }
    Map<Long, SnapshotDataFile> selected = new HashMap<>();
    for (Map.Entry<Long, Long> used : usedBytesByFile.entrySet()) {
      SnapshotDataFile file = Objects.requireNonNull(manifest.getFiles().get(used.getKey()));
      if (2 * used.getValue() >= file.contentBytes()
          && MAX_SHARED_FILE_COUNT * used.getValue() >= sharedBytes) {
        selected.put(file.number(), file);
      }
    }
    return selected;
  }

  /** Counts the written bytes, and compares them with those of a stream. */
  private static final class ComparingOutput extends OutputStream {
    private final InputStream expected;
    private final byte[] buffer = new byte[SnapshotDataFile.BLOCK_CONTENT_BYTES];
    long byteCount;
    boolean matches = true;

    ComparingOutput(InputStream expected) {
      this.expected = expected;
    }

    @Override
    public void write(int value) throws IOException {
      matches = matches && expected.read() == (value & 0xff);
      byteCount++;
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
      byteCount += length;
      while (matches && length > 0) {
        int count = Math.min(length, buffer.length);
        int readCount = expected.readNBytes(buffer, 0, count);
        matches = Arrays.equals(buffer, 0, readCount, bytes, offset, offset + count);
        offset += count;
        length -= count;
      }
    }
  }
}
