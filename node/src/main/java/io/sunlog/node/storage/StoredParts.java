package io.sunlog.node.storage;

import io.sunlog.core.model.log.LogPosition;
import io.sunlog.node.storage.SnapshotContent.Range;
import io.sunlog.node.storage.SnapshotManifest.Extent;
import io.sunlog.statemachine.Snapshot;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Where the parts of one snapshot are on disk, so that the next one can refer to them. */
final class StoredParts {
  /**
   * A part that the state has dropped cannot be in a later snapshot, and must not keep its heap.
   */
  private static final class StoredPart extends WeakReference<Snapshot> {
    final Extent extent;

    StoredPart(Snapshot part, Extent extent) {
      super(part);
      this.extent = extent;
    }
  }

  private final SnapshotManifest manifest;
  private final List<StoredPart> storedParts = new ArrayList<>();
  private final long changedBytes;

  private StoredParts(
      SnapshotManifest manifest, IdentityHashMap<Snapshot, Extent> extents, long changedBytes) {
    this.manifest = manifest;
    extents.forEach((part, extent) -> storedParts.add(new StoredPart(part, extent)));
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
  static StoredParts locateParts(SnapshotContent content, List<Snapshot> parts, SnapshotInput input)
      throws IOException {
    SnapshotManifest manifest = content.getManifest();
    IdentityHashMap<Snapshot, Extent> extents = new IdentityHashMap<>(parts.size());
    ComparingOutput counter = new ComparingOutput(input);
    DataOutputStream output = new DataOutputStream(counter);
    input.seekTo(0);
    for (Snapshot part : parts) {
      long offset = counter.byteCount;
      if (part instanceof Range range) {
        // A range knows its own location, and need not be read.
        counter.byteCount += range.length();
        input.seekTo(counter.byteCount);
        continue;
      }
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
   * and those that the {@link SnapshotPlan} moves.
   */
  StoredParts writeNextSnapshot(
      TemporaryFile file,
      long fileNumber,
      LogPosition position,
      List<Snapshot> parts,
      Set<Long> damagedFileNumbers,
      long maxUnusedBytes)
      throws IOException {
    IdentityHashMap<Snapshot, Extent> extentsByPart = new IdentityHashMap<>(storedParts.size());
    for (StoredPart stored : storedParts) {
      Snapshot part = stored.get();
      if (part != null) {
        extentsByPart.put(part, stored.extent);
      }
    }
    SnapshotPlan plan =
        new SnapshotPlan(parts, extentsByPart, manifest, damagedFileNumbers, maxUnusedBytes);
    SnapshotDataFile.Output data =
        new SnapshotDataFile.Output(
            file, fileNumber, position, Long.reverse(position.index()) ^ (fileNumber << 24));
    DataOutputStream output = new DataOutputStream(data);
    IdentityHashMap<Snapshot, Extent> nextExtents = new IdentityHashMap<>(extentsByPart.size());
    List<Extent> ranges = new ArrayList<>(plan.getPieces().size());
    long newBytes = 0;
    long copyBudgetBytes = plan.getCopyBudgetBytes();
    for (SnapshotPlan.Piece piece : plan.getPieces()) {
      Extent extent = piece.extent;
      if (piece.part instanceof Range range && extent != null) {
        long copiedBytes = piece.moved ? Math.min(range.length(), copyBudgetBytes) : 0;
        copyBudgetBytes -= copiedBytes;
        copyRange(range.sliceRange(0, copiedBytes), extent, data, fileNumber, ranges);
        ranges.add(
            new Extent(
                extent.fileNumber(), extent.offset() + copiedBytes, extent.length() - copiedBytes));
        continue;
      }
      if (extent == null || piece.moved) {
        long offset = data.getContentBytes();
        piece.part.writeTo(output);
        long length = data.getContentBytes() - offset;
        if (extent == null) {
          newBytes += length;
          // The files stay bounded only if copying keeps pace with the replacement of their parts.
          copyBudgetBytes += length;
        }
        extent = new Extent(fileNumber, offset, length);
      }
      if (extent.length() > 0) {
        nextExtents.put(piece.part, extent);
        ranges.add(extent);
      }
    }
    plan.getFiles().put(fileNumber, data.publishFile());
    return new StoredParts(
        new SnapshotManifest(position, ranges, plan.getFiles()), nextExtents, newBytes);
  }

  /**
   * Copies {@code range}, which starts at {@code source}, and adds its new locations to {@code
   * extents}. Unreadable bytes stay where they are, until a repair replaces them.
   */
  private static void copyRange(
      Range range,
      Extent source,
      SnapshotDataFile.Output data,
      long fileNumber,
      List<Extent> extents)
      throws IOException {
    for (long offset = 0; offset < range.length(); offset += SnapshotDataFile.BUFFER_BYTES) {
      int length = (int) Math.min(SnapshotDataFile.BUFFER_BYTES, range.length() - offset);
      byte[] bytes = range.content().readIfIntact(range.offset() + offset, length);
      if (bytes == null) {
        extents.add(new Extent(source.fileNumber(), source.offset() + offset, length));
      } else {
        extents.add(new Extent(fileNumber, data.getContentBytes(), length));
        data.write(bytes);
      }
    }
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
