package io.sunlog.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sunlog.core.execution.machine.StateImage;
import io.sunlog.core.model.log.AppliedEntry;
import io.sunlog.core.model.log.LogEntry;
import io.sunlog.core.model.log.Payload;
import io.sunlog.core.model.quorum.Membership;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BackupWriterTest {
  private static final long STATE_INDEX = 6;

  @TempDir Path directory;

  @Test
  void feedEndsAtTheIndexOfTheState() throws IOException {
    BackupFile file = writeBackup(index -> createPage(2, index));

    assertThat(file.getFirstFeedIndex()).isEqualTo(2);
    assertThat(readIndexes(file)).containsExactly(2L, 3L, 4L, 5L, 6L);
  }

  @Test
  void gapIsReportedAndEarlierRecordsAreKept() throws IOException {
    BackupFile file = writeBackup(index -> createPage(index == 1 ? 1 : 5, index));

    assertThat(file.getFirstFeedIndex()).isEqualTo(5);
    assertThat(readIndexes(file)).containsExactly(1L, 2L, 5L, 6L);
  }

  @Test
  void feedThatEndsBeforeTheStateFailsTheBackup() {
    assertThatThrownBy(
            () ->
                writeBackup(index -> index == 1 ? createPage(1, 1) : new FeedPage(1, 2, List.of())))
        .hasMessage("the change feed has no record at index 3");
  }

  private BackupFile writeBackup(BackupWriter.FeedSource source) throws IOException {
    Path file = directory.resolve("backup");
    try (OutputStream output = Files.newOutputStream(file)) {
      StateImage image = new StateImage(STATE_INDEX, 0, 1, state -> state.writeInt(7));
      BackupWriter writer =
          BackupWriter.startFile(new Backup("test", Instant.EPOCH, image, null), output);
      writer.writeFeed(new Membership(List.of(new Membership.Member("a-1", "a"))), source, 1);
      writer.finishFile();
    }
    return BackupFile.verifyFile(file);
  }

  private static FeedPage createPage(long firstIndex, long fromIndex) {
    return new FeedPage(
        firstIndex,
        100,
        fromIndex < firstIndex
            ? List.of()
            : List.of(createRecord(fromIndex), createRecord(fromIndex + 1)));
  }

  private static AppliedEntry createRecord(long index) {
    return new AppliedEntry(
        LogEntry.create(index, 1, 0, new Payload.NoOp(0), null),
        AppliedEntry.Disposition.PROTOCOL,
        new byte[0]);
  }

  private static List<Long> readIndexes(BackupFile file) throws IOException {
    List<Long> indexes = new ArrayList<>();
    file.readFeed(0, record -> indexes.add(record.entry().getIndex()));
    return indexes;
  }
}
