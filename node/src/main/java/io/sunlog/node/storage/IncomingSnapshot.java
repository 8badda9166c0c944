package io.sunlog.node.storage;

import static io.sunlog.node.storage.SnapshotDataFile.BLOCK_BYTES;
import static io.sunlog.node.storage.SnapshotDataFile.BLOCK_CONTENT_BYTES;
import static io.sunlog.node.storage.SnapshotDataFile.HEADER_BYTES;

import io.sunlog.core.model.log.IndexSet;
import io.sunlog.core.model.log.LogPosition;
import io.sunlog.core.model.log.SnapshotDescriptor;
import io.sunlog.node.storage.SnapshotManifest.Extent;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Writes the snapshot that a peer sends. Each attempt has one data file. The next attempt refers to
 * the ranges of earlier files that its {@link SnapshotLayout} shares, so nothing is copied.
 */
final class IncomingSnapshot implements Closeable {
  /** One transfer, from its header on. */
  private final class Attempt {
    /** The transferred file, whose size is not known. */
    final SnapshotDataFile header;

    final long fileNumber = fileNumbers.getAsLong();
    final TemporaryFile file;
    final SnapshotDataFile.Output output;
    final ExtentMap content = new ExtentMap();
    @Nullable SnapshotLayout layout;

    Attempt(SnapshotDataFile header) throws IOException {
      this.header = header;
      file = new TemporaryFile(fileSystem, FileKind.SNAPSHOT_DATA.getName(fileNumber));
      output = new SnapshotDataFile.Output(file, fileNumber, header.position(), header.salt());
    }
  }

  private final FileSystem fileSystem;
  private final LongSupplier fileNumbers;

  /** The data files of earlier attempts. */
  private final Map<Long, SnapshotDataFile> files = new HashMap<>();

  /** What those have of each data file of {@link #source}. */
  private final Map<Long, ExtentMap> contentBySourceFile = new HashMap<>();

  /** The incomplete header or block that ends at {@link #nextOffset}. */
  private final ByteBuffer block = ByteBuffer.allocate(BLOCK_BYTES);

  private @Nullable Attempt attempt;
  private int source;
  private long snapshotIndex;
  private long nextOffset;
  private volatile long contentBytes;

  IncomingSnapshot(FileSystem fileSystem, LongSupplier fileNumbers) {
    this.fileSystem = fileSystem;
    this.fileNumbers = fileNumbers;
  }

  /** Ignores what is corrupt or out of order; {@link #completeTransfer} then fails. */
  void writeChunk(long offset, byte[] data) throws IOException {
    if (offset == 0) {
      endAttempt();
    }
    if (offset != nextOffset || offset == 0) {
      block.clear();
      nextOffset = offset;
    }
    for (int start = 0; start < data.length; ) {
      boolean inHeader = nextOffset < HEADER_BYTES;
      int unitBytes = inHeader ? HEADER_BYTES : BLOCK_BYTES;
      int length = Math.min(unitBytes - block.position(), data.length - start);
      block.put(data, start, length);
      start += length;
      nextOffset += length;
      if (block.position() == unitBytes && inHeader) {
        startAttempt();
      } else if (block.position() == unitBytes) {
        writeBlock();
      }
    }
  }

  /** Returns the offsets of the transferred file that earlier attempts make needless. */
  List<IndexSet.Range> resumeTransfer(int peer, byte[] encodedLayout) throws IOException {
    SnapshotLayout layout = SnapshotLayout.decode(encodedLayout);
    Attempt current = attempt;
    if (current == null || layout == null || layout.salt() != current.header.salt()) {
      return List.of();
    }
    current.layout = layout;
    contentBytes = layout.extents().stream().mapToLong(Extent::length).sum();
    ExtentMap shared = peer == source ? findSharedContent(layout) : new ExtentMap();
    source = peer;
    contentBySourceFile.clear();

    // As for a saved snapshot, a file that is less than half in use is not kept.
    Map<Long, Long> usedBytes = new HashMap<>();
    for (Extent extent : shared.extentsByOffset.values()) {
      usedBytes.merge(extent.fileNumber(), extent.length(), Long::sum);
    }
    for (SnapshotDataFile file : List.copyOf(files.values())) {
      if (2 * usedBytes.getOrDefault(file.number(), 0L) <= file.contentBytes()) {
        deleteFile(file.number());
      }
    }
    shared.extentsByOffset.values().removeIf(extent -> !files.containsKey(extent.fileNumber()));
    return adoptWholeBlocks(shared, current);
  }

  /** Returns the manifest of durable files, or null if they are not exactly {@code expected}. */
  @Nullable SnapshotManifest completeTransfer(SnapshotDescriptor expected) throws IOException {
    writeBlock();
    Attempt current = attempt;
    if (current == null) {
      return null;
    }
    publishAttempt(current);
    SnapshotManifest manifest =
        new SnapshotManifest(
            current.header.position(),
            List.copyOf(current.content.extentsByOffset.values()),
            files);
    // The ranges are disjoint and end by the last offset, so the size shows that none is missing.
    boolean valid =
        manifest.getDescriptor().equals(expected)
            && nextOffset <= expected.sizeBytes()
            && areFilesIntact(manifest);
    if (valid) {
      files.keySet().removeAll(manifest.getFiles().keySet());
    }
    discardAll();
    return valid ? manifest : null;
  }

  /** Deletes what has arrived of a snapshot that this replica has passed. */
  void discardIfBefore(long index) throws IOException {
    if (snapshotIndex < index) {
      discardAll();
    }
  }

  /**
   * Returns the size of the snapshot in transfer, or 0 if it is unknown. Any thread may call it.
   */
  long getContentBytes() {
    return contentBytes;
  }

  Set<Long> getFileNumbers() {
    return new HashSet<>(files.keySet());
  }

  @Override
  public void close() throws IOException {
    if (attempt != null) {
      attempt.file.close();
    }
  }

  private void startAttempt() throws IOException {
    block.flip();
    SnapshotDataFile header =
        new SnapshotDataFile(
            0,
            new LogPosition(
                block.getLong(FileKind.HEADER_BYTES),
                block.getLong(FileKind.HEADER_BYTES + Long.BYTES)),
            block.getLong(FileKind.HEADER_BYTES + 2 * Long.BYTES),
            0);
    if (header.encodeHeader().equals(block)) {
      attempt = new Attempt(header);
      snapshotIndex = header.position().index();
    }
    block.clear();
  }

  private void writeBlock() throws IOException {
    block.flip();
    long number = (nextOffset - block.limit() - HEADER_BYTES) / BLOCK_BYTES;
    long offset = number * BLOCK_CONTENT_BYTES;
    if (attempt != null
        && attempt.header.isValidBlock(number, block)
        && !attempt.content.containsOffset(offset)) {
      int length = block.limit() - Integer.BYTES;
      attempt.content.addExtent(
          offset, new Extent(attempt.fileNumber, attempt.output.getContentBytes(), length));
      attempt.output.write(block.array(), 0, length);
    }
    block.clear();
  }

  /** Keeps the present attempt's content for later ones, if its layout is known. */
  private void endAttempt() throws IOException {
    if (attempt == null || attempt.layout == null) {
      discardAttempt();
      return;
    }
    long offset = 0;
    for (Extent extent : attempt.layout.extents()) {
      ExtentMap target =
          contentBySourceFile.computeIfAbsent(extent.fileNumber(), _ -> new ExtentMap());
      attempt.content.copyRange(offset, extent.length(), target, extent.offset());
      offset += extent.length();
    }
    publishAttempt(attempt);
  }

  private void publishAttempt(Attempt current) throws IOException {
    try (TemporaryFile _ = current.file) {
      attempt = null;
      files.put(current.fileNumber, current.output.publishFile());
    }
  }

  private ExtentMap findSharedContent(SnapshotLayout layout) {
    ExtentMap shared = new ExtentMap();
    long offset = 0;
    for (Extent extent : layout.extents()) {
      ExtentMap stored = contentBySourceFile.get(extent.fileNumber());
      if (stored != null) {
        stored.copyRange(extent.offset(), extent.length(), shared, offset);
      }
      offset += extent.length();
    }
    return shared;
  }

  /** Adds the blocks of {@code shared} that have not begun to arrive, and returns their offsets. */
  private List<IndexSet.Range> adoptWholeBlocks(ExtentMap shared, Attempt current) {
    List<IndexSet.Range> skipped = new ArrayList<>();
    long minBlock = Math.ceilDiv(nextOffset - HEADER_BYTES, BLOCK_BYTES);
    long runStart = 0;
    long runEnd = 0;
    for (Map.Entry<Long, Extent> entry : shared.extentsByOffset.entrySet()) {
      runStart = entry.getKey() == runEnd ? runStart : entry.getKey();
      runEnd = entry.getKey() + entry.getValue().length();
      long firstBlock = Math.max(minBlock, Math.ceilDiv(runStart, BLOCK_CONTENT_BYTES));
      long endBlock = runEnd / BLOCK_CONTENT_BYTES;
      if (firstBlock < endBlock && !shared.extentsByOffset.containsKey(runEnd)) {
        long offset = firstBlock * BLOCK_CONTENT_BYTES;
        shared.copyRange(offset, endBlock * BLOCK_CONTENT_BYTES - offset, current.content, offset);
        skipped.add(
            new IndexSet.Range(
                HEADER_BYTES + firstBlock * BLOCK_BYTES,
                HEADER_BYTES + endBlock * BLOCK_BYTES - 1));
      }
    }
    return skipped;
  }

  private boolean areFilesIntact(SnapshotManifest manifest) throws IOException {
    try {
      for (SnapshotDataFile file : manifest.getFiles().values()) {
        file.verifyContent(fileSystem, 0, file.contentBytes());
      }
      return true;
    } catch (SnapshotDataFile.CorruptionException _) {
      return false;
    }
  }

  private void discardAttempt() throws IOException {
    if (attempt != null) {
      attempt.file.close();
      fileSystem.deleteFile(attempt.file.getName());
      attempt = null;
    }
  }

  private void discardAll() throws IOException {
    discardAttempt();
    contentBytes = 0;
    contentBySourceFile.clear();
    for (long number : getFileNumbers()) {
      deleteFile(number);
    }
  }

  private void deleteFile(long number) throws IOException {
    files.remove(number);
    fileSystem.deleteFile(FileKind.SNAPSHOT_DATA.getName(number));
  }
}
