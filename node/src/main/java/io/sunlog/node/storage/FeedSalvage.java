package io.sunlog.node.storage;

import io.sunlog.core.model.log.IndexSet;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Copies the intact records out of a damaged or detached file of the change feed. */
final class FeedSalvage {
  /** A new {@code segment}, whose {@code file} is not yet published. */
  record Copy(FeedSegment segment, TemporaryFile file) implements Closeable {
    @Override
    public void close() throws IOException {
      file.close();
    }
  }

  /**
   * The start of a file up to {@code sizeBytes}, which has the indexes before {@code nextIndex}.
   */
  record Prefix(long sizeBytes, long nextIndex) {}

  /**
   * What remains of a file, and the segment that has its later records, if any.
   *
   * @param detached whether the whole file was kept under its detached name
   */
  record Split(Prefix prefix, @Nullable FeedSegment suffix, boolean detached) {}

  private final FileSystem fileSystem;
  private final FeedFile file;
  private final String name;
  private boolean copyFailed;

  FeedSalvage(FileSystem fileSystem, FeedFile file, String name) {
    this.fileSystem = fileSystem;
    this.file = file;
    this.name = name;
  }

  /** Returns whether a copy of intact records has failed its verification. */
  boolean hasCopyFailed() {
    return copyFailed;
  }

  /** Returns the valid records from the file's {@code firstIndex}, and those after a corruption. */
  List<FeedSegment> findIntactParts(long firstIndex) throws IOException {
    List<FeedSegment> parts = new ArrayList<>();
    long offset = 0;
    long nextIndex = firstIndex;
    FeedSegment.Header header =
        FeedSegment.Header.readHeader(file, fileSystem.getPath(name), firstIndex);
    if (header != null) {
      FeedSegment prefix = new FeedSegment(header, name, header.getSizeBytes(), file.getSize());
      FeedSegment.Cursor cursor = prefix.openCursor(file, firstIndex);
      prefix.lastIndex = cursor.verifyThrough(Long.MAX_VALUE);
      parts.add(prefix);
      offset = cursor.getOffset();
      nextIndex = cursor.getNextIndex();
    }
    parts.addAll(FeedRunScanner.findRuns(file, name, offset, nextIndex).listRuns());
    return parts;
  }

  /**
   * Copies the records of {@code part} within {@code range}. Returns null if there are none, if
   * they have become unreadable, or if they end in a term before {@code minTerm}.
   */
  @Nullable Copy copyRecords(
      FeedSegment part, IndexSet.Range range, long minTerm, long createdMillis) throws IOException {
    long firstIndex = Math.max(range.first(), part.header.firstIndex());
    FeedSegment.Cursor cursor = part.openCursor(file, firstIndex);
    if (cursor.verifyThrough(firstIndex - 1) != firstIndex - 1) {
      return null;
    }
    long startOffset = cursor.getOffset();
    long lastIndex = cursor.verifyThrough(range.last());
    if (lastIndex < firstIndex || cursor.getLastTerm() < minTerm) {
      return null;
    }
    FeedSegment.Header header =
        new FeedSegment.Header(
            firstIndex, createdMillis, 0, 0, lastIndex, cursor.getOffset() - startOffset);
    TemporaryFile copy = new TemporaryFile(fileSystem, FileKind.FEED.getName(firstIndex));
    try {
      copy.appendBytes(header.encode());
      copy.appendRange(file, startOffset, cursor.getOffset());
      FeedSegment segment = verifyCopy(copy, firstIndex);
      if (segment != null && segment.lastIndex == lastIndex) {
        return new Copy(segment, copy);
      }
    } catch (IOException e) {
      copy.close();
      throw e;
    }
    copyFailed = true;
    copy.close();
    fileSystem.deleteFile(copy.getName());
    return null;
  }

  /**
   * Returns the valid records at the start of {@code copy}, or null if its header is invalid. A
   * block that has failed since its verification was copied as zeros.
   */
  private @Nullable FeedSegment verifyCopy(TemporaryFile copy, long firstIndex) throws IOException {
    try (FeedFile written = new FeedFile(fileSystem, copy.getName())) {
      FeedSegment.Header header =
          FeedSegment.Header.readHeader(written, fileSystem.getPath(name), firstIndex);
      if (header == null) {
        return null;
      }
      FeedSegment segment = new FeedSegment(header, copy.getSize());
      FeedSegment.Cursor cursor = segment.openCursor(written, firstIndex);
      segment.lastIndex = cursor.verifyThrough(Long.MAX_VALUE);
      segment.sizeBytes = cursor.getOffset();
      return segment;
    }
  }

  /**
   * Ends the file after {@code prefix}, or earlier if that is unreadable. The intact records at the
   * file's end that are among {@code suffixIndexes} become a segment of their own.
   *
   * @param header the file's header, or null if that is corrupt
   * @param detachedName the name under which the whole file is kept if a read of it or of a copy
   *     has failed, if it has intact records between two corruptions, or if it is compressed
   * @param alwaysDetach whether to keep the whole file in any case
   */
  Split splitFile(
      FeedSegment.@Nullable Header header,
      Prefix prefix,
      IndexSet suffixIndexes,
      long createdMillis,
      String detachedName,
      boolean alwaysDetach)
      throws IOException {
    FeedRunScanner.Runs runs =
        suffixIndexes.isEmpty()
            ? new FeedRunScanner.Runs(List.of(), null)
            : FeedRunScanner.findRuns(file, name, prefix.sizeBytes(), prefix.nextIndex());
    boolean hasInnerRecords =
        runs.innerRuns().stream()
            .anyMatch(run -> suffixIndexes.containsIndex(run.header.firstIndex()));
    FeedSegment lastRun = runs.suffix();
    try (Copy suffix =
        lastRun == null
            ? null
            : copyRecords(lastRun, suffixIndexes.ranges().getFirst(), 0, createdMillis)) {
      boolean needsCopy = file.getCompressed() != null && prefix.sizeBytes() < file.getSize();
      boolean detached =
          alwaysDetach || hasInnerRecords || copyFailed || file.hasReadFailed() || needsCopy;
      Prefix remaining = detached ? replaceByPrefix(header, prefix, detachedName) : prefix;
      if (suffix != null) {
        suffix.file().publishAs(suffix.segment().name);
      }
      if (!detached) {
        file.truncate(prefix.sizeBytes());
      }
      return new Split(remaining, suffix == null ? null : suffix.segment(), detached);
    }
  }

  /** Returns the valid part of the copy of {@code prefix} that replaces the file. */
  private Prefix replaceByPrefix(
      FeedSegment.@Nullable Header header, Prefix prefix, String detachedName) throws IOException {
    try (TemporaryFile copy = new TemporaryFile(fileSystem, name + "-prefix")) {
      Prefix valid = prefix;
      if (header != null) {
        copy.appendBytes(header.encode());
        copy.appendRange(file, header.getSizeBytes(), prefix.sizeBytes());
        FeedSegment segment = verifyCopy(copy, header.firstIndex());
        valid =
            segment == null
                ? new Prefix(header.getSizeBytes(), header.firstIndex())
                : new Prefix(segment.sizeBytes, segment.lastIndex + 1);
        // With its former size, a start would take the file as complete.
        copy.truncateFile(valid.sizeBytes());
      }
      fileSystem.renameFile(name, detachedName);
      fileSystem.syncDirectory();
      copy.publishAs(name);
      return valid;
    }
  }
}
