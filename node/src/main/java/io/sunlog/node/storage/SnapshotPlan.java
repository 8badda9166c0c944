package io.sunlog.node.storage;

import io.sunlog.node.storage.SnapshotContent.Range;
import io.sunlog.node.storage.SnapshotManifest.Extent;
import io.sunlog.statemachine.Snapshot;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Decides which bytes of the next snapshot stay where they are, and which are written. */
final class SnapshotPlan {
  /** A data file that holds less than one part in this many of the shared bytes is small. */
  private static final int SMALL_FILE_DIVISOR = 512;

  /** A small file is merged unless it exceeds the sum of the smaller ones by this much. */
  private static final long MERGE_MARGIN_BYTES = 1 << 20;

  /** One snapshot copies this many bytes from disk, or a part of the shared bytes if more. */
  private static final long MIN_COPY_BUDGET_BYTES = 64 << 20;

  private static final int COPY_BUDGET_DIVISOR = 128;

  /** From this many pieces on, each run of short ones is joined, which bounds the manifest. */
  private static final int MIN_FRAGMENTED_PIECE_COUNT = 1 << 16;

  private static final int SHORT_PIECE_BYTES = 64 << 10;
  private static final int MIN_RUN_PIECE_COUNT = 4;

  /** A part that is in memory, or a {@link Range} that is contiguous on disk. */
  static final class Piece {
    final Snapshot part;

    /** Null for a part that is not on disk. */
    final @Nullable Extent extent;

    /** Whether the new data file should get its bytes although they are on disk. */
    boolean moved;

    Piece(Snapshot part, @Nullable Extent extent) {
      this.part = part;
      this.extent = extent;
    }
  }

  private final List<Piece> pieces = new ArrayList<>();
  private final Map<Long, SnapshotDataFile> files;
  private long sharedBytes;

  /** Whether the volume lacks the room to leave any copying to later snapshots. */
  private boolean copiesAll;

  /**
   * {@code extentsByPart} locates parts in the data files of {@code previous}. The files that stay
   * have at most {@code maxUnusedBytes} of other content.
   */
  SnapshotPlan(
      List<Snapshot> parts,
      Map<Snapshot, Extent> extentsByPart,
      SnapshotManifest previous,
      Set<Long> damagedFileNumbers,
      long maxUnusedBytes) {
    files = new HashMap<>(previous.getFiles());
    for (Snapshot part : joinAdjacentRanges(parts)) {
      if (part instanceof Range range) {
        addRange(range);
      } else {
        pieces.add(new Piece(part, extentsByPart.get(part)));
      }
    }
    Map<Long, Long> usedBytesByFile = new HashMap<>();
    for (Piece piece : pieces) {
      if (piece.extent != null) {
        usedBytesByFile.merge(piece.extent.fileNumber(), piece.extent.length(), Long::sum);
        sharedBytes += piece.extent.length();
      }
    }
    Set<Long> vacated = selectVacatedFiles(usedBytesByFile);
    vacateLeastUsedFiles(usedBytesByFile, maxUnusedBytes, vacated);
    vacated.addAll(damagedFileNumbers);
    for (Piece piece : pieces) {
      piece.moved = piece.extent != null && vacated.contains(piece.extent.fileNumber());
    }
    if (pieces.size() >= MIN_FRAGMENTED_PIECE_COUNT) {
      moveShortRuns();
    }
  }

  List<Piece> getPieces() {
    return pieces;
  }

  /** Returns at least the data files of the pieces. */
  Map<Long, SnapshotDataFile> getFiles() {
    return files;
  }

  /**
   * Returns how much of the moved ranges to copy, in addition to the size of the new parts. Later
   * snapshots copy the rest.
   */
  long getCopyBudgetBytes() {
    return copiesAll
        ? sharedBytes
        : Math.max(MIN_COPY_BUDGET_BYTES, sharedBytes / COPY_BUDGET_DIVISOR);
  }

  private static List<Snapshot> joinAdjacentRanges(List<Snapshot> parts) {
    List<Snapshot> joined = new ArrayList<>();
    for (Snapshot part : parts) {
      if (part instanceof Range next
          && !joined.isEmpty()
          && joined.getLast() instanceof Range(SnapshotContent content, long offset, long length)
          && content.equals(next.content())
          && offset + length == next.offset()) {
        joined.set(joined.size() - 1, new Range(content, offset, length + next.length()));
      } else {
        joined.add(part);
      }
    }
    return joined;
  }

  private void addRange(Range range) {
    SnapshotManifest manifest = range.content().getManifest();
    for (long offset = 0; offset < range.length(); ) {
      Extent rest = manifest.findExtent(range.offset() + offset);
      long length = Math.min(rest.length(), range.length() - offset);
      files.computeIfAbsent(rest.fileNumber(), manifest.getFiles()::get);
      pieces.add(
          new Piece(
              range.sliceRange(offset, length),
              new Extent(rest.fileNumber(), rest.offset(), length)));
      offset += length;
    }
  }

  /**
   * Selects the files that are less than half in use, which bounds the disk at twice the content,
   * and merges small files as a binary counter carries, which bounds their number and the copying.
   */
  private Set<Long> selectVacatedFiles(Map<Long, Long> usedBytesByFile) {
    List<Map.Entry<Long, Long>> ascending = new ArrayList<>(usedBytesByFile.entrySet());
    ascending.sort(Comparator.comparingLong(Map.Entry::getValue));
    Set<Long> vacated = new HashSet<>();
    int mergedCount = 0;
    long smallerBytes = 0;
    for (int index = 0; index < ascending.size(); index++) {
      long number = ascending.get(index).getKey();
      long usedBytes = ascending.get(index).getValue();
      if (2 * usedBytes < getContentBytes(number)) {
        vacated.add(number);
      }
      if (SMALL_FILE_DIVISOR * usedBytes < sharedBytes
          && usedBytes <= smallerBytes + MERGE_MARGIN_BYTES) {
        mergedCount = index + 1;
      }
      smallerBytes += usedBytes;
    }
    ascending.subList(0, mergedCount).forEach(file -> vacated.add(file.getKey()));
    return vacated;
  }

  private void vacateLeastUsedFiles(
      Map<Long, Long> usedBytesByFile, long maxUnusedBytes, Set<Long> vacated) {
    List<Map.Entry<Long, Long>> ascending = new ArrayList<>(usedBytesByFile.entrySet());
    ascending.sort(
        Comparator.comparingDouble(
            file -> (double) file.getValue() / getContentBytes(file.getKey())));
    long unusedBytes =
        usedBytesByFile.keySet().stream().mapToLong(this::getContentBytes).sum() - sharedBytes;
    for (Map.Entry<Long, Long> file : ascending) {
      if (unusedBytes <= maxUnusedBytes) {
        break;
      }
      copiesAll = true;
      vacated.add(file.getKey());
      unusedBytes -= getContentBytes(file.getKey()) - file.getValue();
    }
  }

  private long getContentBytes(long fileNumber) {
    return Objects.requireNonNull(files.get(fileNumber)).contentBytes();
  }

  private void moveShortRuns() {
    int runStart = 0;
    int rangeCount = 0;
    for (int index = 0; index <= pieces.size(); index++) {
      if (index < pieces.size() && continuesRun(pieces.get(index))) {
        rangeCount += pieces.get(index).extent == null ? 0 : 1;
        continue;
      }
      if (rangeCount >= MIN_RUN_PIECE_COUNT) {
        pieces.subList(runStart, index).forEach(piece -> piece.moved = true);
      }
      runStart = index + 1;
      rangeCount = 0;
    }
  }

  private static boolean continuesRun(Piece piece) {
    return piece.extent == null
        || (piece.part instanceof Range && piece.extent.length() < SHORT_PIECE_BYTES);
  }
}
