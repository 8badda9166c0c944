package io.sunlog.node.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.model.log.IndexSet;
import io.sunlog.core.model.log.LogPosition;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RetainedIndexFileTest {
  /**
   * Version 2 saved the deleted prefix as absent, and has no file that tells it from a lost one.
   */
  @Test
  void prefixThatVersion2DeletedIsNotCompactedBeforeThePeersReport(@TempDir Path path)
      throws IOException {
    FileSystem directory = LocalFileSystem.open(path);
    AbsentIndexFile.writeIndexes(directory, IndexSet.ofRange(1, 49));

    FeedRecovery.convertDeletedPrefix(directory, 2);
    IndexSet absent = FeedRecovery.recoverAbsentIndexes(directory, new LogPosition(1, 100));

    try (Feed feed =
        new Feed(
            directory,
            StorageOptions.DEFAULT,
            List.of(),
            new DetachedFeed(directory, List.of()),
            absent,
            100)) {
      assertThat(feed.readRecords(49, 1, 1)).isEqualTo(new FeedReadResult.Missing(1, 100));
    }
  }

  @Test
  void deletedPrefixIsAGapThatAPeerMayStore(@TempDir Path path) throws IOException {
    FileSystem directory = LocalFileSystem.open(path);
    AbsentIndexFile.writeIndexes(
        directory, IndexSet.ofRange(1, 49).withIndexes(IndexSet.ofRange(70, 79)));
    try (TemporaryFile file = new TemporaryFile(directory, RetainedIndexFile.NAME)) {
      file.appendBytes(FileKind.RETAINED_INDEX.encodeHeader(50));
      file.publishAs(RetainedIndexFile.NAME);
    }

    for (int startCount = 0; startCount < 2; startCount++) {
      FeedRecovery.convertDeletedPrefix(directory, 3);
      IndexSet absent = FeedRecovery.recoverAbsentIndexes(directory, new LogPosition(1, 100));
      try (Feed feed =
          new Feed(
              directory,
              StorageOptions.DEFAULT,
              List.of(),
              new DetachedFeed(directory, List.of()),
              absent,
              100)) {
        assertThat(feed.readRecords(49, 1, 1)).isEqualTo(new FeedReadResult.Missing(1, 100));
        assertThat(feed.getCoverage().absent()).isEqualTo(IndexSet.ofRange(70, 79));
        assertThat(feed.getCoverage().expiryIndex()).isEqualTo(1);
      }
      assertThat(directory.listFiles()).doesNotContain(RetainedIndexFile.NAME);
    }
  }
}
