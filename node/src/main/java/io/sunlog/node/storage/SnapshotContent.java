package io.sunlog.node.storage;

import io.sunlog.node.storage.SnapshotManifest.Extent;
import io.sunlog.statemachine.StoredBytes;
import java.io.IOException;
import java.io.InputStream;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The readable content of one snapshot. It reports each failed read. Any thread may use it. */
final class SnapshotContent {
  /** A range of {@code content}. */
  record Range(SnapshotContent content, long offset, long length) implements StoredBytes {
    @Override
    public long getLength() {
      return length;
    }

    @Override
    public Range sliceRange(long sliceOffset, long sliceLength) {
      Objects.checkFromIndexSize(sliceOffset, sliceLength, length);
      return new Range(content, offset + sliceOffset, sliceLength);
    }

    @Override
    public InputStream openStream() {
      return new SnapshotInput(content, offset, offset + length);
    }

    @Override
    public void setDamageListener(DamageListener listener) {
      content.listener =
          (damageOffset, damageLength) -> listener.onDamage(damageOffset - offset, damageLength);
    }
  }

  private final FileSystem fileSystem;
  private final SnapshotManifest manifest;
  private final Set<Long> damagedFileNumbers;
  private final @Nullable SnapshotContent original;
  private volatile StoredBytes.@Nullable DamageListener listener;
  private volatile @Nullable IOException lastFailure;
  private volatile byte @Nullable [] layout;

  /** A failed read adds its file to the thread-safe {@code damagedFileNumbers}. */
  SnapshotContent(FileSystem fileSystem, SnapshotManifest manifest, Set<Long> damagedFileNumbers) {
    this(fileSystem, manifest, damagedFileNumbers, null);
  }

  private SnapshotContent(
      FileSystem fileSystem,
      SnapshotManifest manifest,
      Set<Long> damagedFileNumbers,
      @Nullable SnapshotContent original) {
    this.original = original;
    this.fileSystem = fileSystem;
    this.manifest = manifest;
    this.damagedFileNumbers = damagedFileNumbers;
  }

  /** Returns this content for a second state. The first one hears of its failed reads too. */
  SnapshotContent createCopy() {
    return new SnapshotContent(fileSystem, manifest, damagedFileNumbers, this);
  }

  FileSystem getFileSystem() {
    return fileSystem;
  }

  SnapshotManifest getManifest() {
    return manifest;
  }

  /** Returns the encoded {@link SnapshotLayout}. */
  byte[] getLayout() throws IOException {
    byte[] encoded = layout;
    if (encoded == null) {
      encoded = SnapshotLayout.describeManifest(manifest, fileSystem).encode();
      layout = encoded;
    }
    return encoded;
  }

  Range getRange() {
    return new Range(this, 0, manifest.getContentBytes());
  }

  /** Returns whether a paged state uses this content, and so repairs its damage. */
  boolean isPaged() {
    return listener != null;
  }

  @Nullable IOException getLastFailure() {
    return lastFailure;
  }

  /** {@code extent} is where the read of the content from {@code offset} on has failed. */
  void recordFailure(long offset, Extent extent, IOException failure) {
    lastFailure = failure;
    damagedFileNumbers.add(extent.fileNumber());
    StoredBytes.DamageListener present = listener;
    if (present != null) {
      present.onDamage(offset, extent.length());
    }
    if (original != null) {
      original.recordFailure(offset, extent, failure);
    }
  }

  /** Reads what this content has of the file range {@code suspect}, to report its damage. */
  void locateDamage(Extent suspect) {
    long contentOffset = 0;
    for (Extent extent : manifest.getExtents()) {
      long end = Math.min(extent.offset() + extent.length(), suspect.offset() + suspect.length());
      for (long from = Math.max(extent.offset(), suspect.offset());
          from < end && extent.fileNumber() == suspect.fileNumber();
          from += SnapshotDataFile.BUFFER_BYTES) {
        var _ =
            readIfIntact(
                contentOffset + from - extent.offset(),
                (int) Math.min(SnapshotDataFile.BUFFER_BYTES, end - from));
      }
      contentOffset += extent.length();
    }
  }

  /** Returns null if the read fails, which has then been reported. */
  byte @Nullable [] readIfIntact(long offset, int length) {
    try (InputStream input = new SnapshotInput(this, offset, offset + length)) {
      byte[] bytes = new byte[length];
      input.readNBytes(bytes, 0, length);
      return bytes;
    } catch (IOException _) {
      return null;
    }
  }
}
