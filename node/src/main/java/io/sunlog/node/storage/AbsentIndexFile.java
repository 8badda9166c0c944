package io.sunlog.node.storage;

import io.sunlog.core.model.log.FeedCoverage;
import io.sunlog.core.model.log.IndexSet;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;

/** Stores {@link FeedCoverage#absent}. What the file loses is computed again from heartbeats. */
final class AbsentIndexFile {
  private static final String NAME = FileKind.ABSENT_INDEXES.getName();

  /** This many ranges fit in a file header. */
  private static final int MAX_RANGE_COUNT = 1000;

  private AbsentIndexFile() {}

  static void writeIndexes(FileSystem fileSystem, IndexSet indexes) throws IOException {
    long[] fields =
        indexes.ranges().stream()
            .limit(MAX_RANGE_COUNT)
            .flatMapToLong(range -> LongStream.of(range.first(), range.last()))
            .toArray();
    TemporaryFile.publishFile(fileSystem, NAME, FileKind.ABSENT_INDEXES.encodeHeader(fields));
  }

  /** Returns no indexes if the file is missing or corrupt. */
  static IndexSet readIndexes(FileSystem fileSystem) throws IOException {
    try {
      ByteBuffer fields = FileKind.ABSENT_INDEXES.readHeader(fileSystem, NAME);
      List<IndexSet.Range> ranges = new ArrayList<>();
      while (fields != null && fields.remaining() >= 2 * Long.BYTES) {
        ranges.add(new IndexSet.Range(fields.getLong(), fields.getLong()));
      }
      return new IndexSet(ranges);
    } catch (NoSuchFileException | FileKind.VersionException | IllegalArgumentException _) {
      return IndexSet.EMPTY;
    }
  }
}
