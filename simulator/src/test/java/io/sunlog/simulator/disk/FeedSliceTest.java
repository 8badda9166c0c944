package io.sunlog.simulator.disk;

import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.model.disk.DiskRequest;
import io.sunlog.core.model.log.AppliedEntry;
import io.sunlog.core.model.log.BatchOrigin;
import io.sunlog.core.model.log.CommandBatchBuilder;
import io.sunlog.core.model.log.FeedRecordBuilder;
import io.sunlog.core.model.log.IndexSet;
import io.sunlog.core.model.log.LogEntry;
import io.sunlog.core.model.log.LogPosition;
import io.sunlog.core.model.log.Payload;
import io.sunlog.node.storage.StorageOptions;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A replica fetches a gap whose bounds are inside the records of its source. */
class FeedSliceTest {
  private static final StorageOptions OPTIONS = StorageFixture.createOptions(4096);
  private static final int LAST_INDEX = 30;

  @ParameterizedTest
  @CsvSource({"6, 10", "11, 15", "13, 17", "6, 20", "6, 25", "10, 11"})
  void gapIsFetchedFromUndividedRecords(int gapFirst, int gapLast) throws IOException {
    StorageFixture source = new StorageFixture(new MemoryFileSystem(1), OPTIONS);
    for (int index = 1; index < LAST_INDEX; index += 10) {
      appendRecord(source, index, index + 9);
    }
    MemoryFileSystem disk = new MemoryFileSystem(2);
    StorageFixture target = new StorageFixture(disk, OPTIONS);
    appendRecord(target, 1, gapFirst - 1);
    appendRecord(target, gapLast + 1, LAST_INDEX);
    assertThat(source.readExtent(new IndexSet.Range(gapFirst, gapLast))).isNotNull();

    target.fetchGaps(source);
    target.saveSnapshot(new LogPosition(1, LAST_INDEX));
    disk.killProcess();

    assertThat(readAllRecords(new StorageFixture(disk, OPTIONS)))
        .hasSize(LAST_INDEX)
        .usingRecursiveComparison()
        .isEqualTo(readAllRecords(source));
  }

  private static List<AppliedEntry> readAllRecords(StorageFixture fixture) throws IOException {
    return fixture.storage.readFeed(1, LAST_INDEX, 1 << 20).records();
  }

  private static void appendRecord(StorageFixture fixture, int firstIndex, int lastIndex)
      throws IOException {
    CommandBatchBuilder commands = new CommandBatchBuilder();
    FeedRecordBuilder results = new FeedRecordBuilder();
    for (int index = firstIndex; index <= lastIndex; index++) {
      commands.addCommand(new Payload.ScheduledCommand(new byte[] {(byte) index}), 1);
      results.addResult(AppliedEntry.Disposition.EXECUTED, new byte[index]);
    }
    LogEntry entry = LogEntry.create(firstIndex, 1, 0, commands.build(BatchOrigin.NONE), null);
    fixture.execute(new DiskRequest.AppendFeed(List.of(results.build(entry))));
  }
}
