package io.sunlog.node.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.log.IndexSet;
import io.sunlog.core.log.LogPosition;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RetainedIndexFileTest {
  @Test
  void startKeepsTheDeletedPrefixAbsentAndRemovesTheFile(@TempDir Path path) throws IOException {
    FileSystem directory = LocalFileSystem.open(path);
    AbsentIndexFile.writeIndexes(directory, IndexSet.ofRange(70, 79));
    try (TemporaryFile file = new TemporaryFile(directory, RetainedIndexFile.NAME)) {
      file.appendBytes(FileKind.RETAINED_INDEX.encodeHeader(50));
      file.publishAs(RetainedIndexFile.NAME);
    }

    for (int start = 0; start < 2; start++) {
      assertThat(FeedRecovery.recoverAbsentIndexes(directory, new LogPosition(1, 100)))
          .isEqualTo(IndexSet.ofRange(1, 49).withIndexes(IndexSet.ofRange(70, 79)));
      assertThat(directory.listFiles()).doesNotContain(RetainedIndexFile.NAME);
    }
  }
}
