package io.sunlog.simulator.disk;

import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.model.disk.DiskRequest;
import io.sunlog.core.model.log.AppliedEntry;
import io.sunlog.core.model.log.FeedRecord;
import io.sunlog.core.model.log.IndexSet;
import io.sunlog.core.model.log.LogEntry;
import io.sunlog.core.model.log.LogPosition;
import io.sunlog.core.model.log.Payload;
import io.sunlog.node.storage.DirectoryInspector;
import io.sunlog.node.storage.StorageOptions;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A stored recovery entry shows, without any peer, which indexes have no record. */
class FeedSkippedIndexesTest {
  private static final StorageOptions OPTIONS = StorageFixture.createOptions(4096);
  private static final long TERM = 7;
  private static final long RANGE_START = 1000;

  @ParameterizedTest
  @ValueSource(longs = {5, 20})
  void onlySkippedIndexesAreAbsentAfterARestart(long keptIndex) throws IOException {
    StorageFixture fixture = restartAfterEntry(createRecoveryEntry(keptIndex));

    assertThat(fixture.storage.getFeedCoverage().absent())
        .isEqualTo(IndexSet.ofRange(keptIndex + 1, RANGE_START - 1));
    assertThat(fixture.storage.getFeedCoverage().getMissing())
        .isEqualTo(IndexSet.ofRange(6, keptIndex));
  }

  @Test
  void fetchedRecoveryEntryShowsTheSkippedIndexes() throws IOException {
    StorageFixture fixture = new StorageFixture(new MemoryFileSystem(2), OPTIONS);
    fixture.execute(new DiskRequest.SkipFeed(RANGE_START));

    fixture.fetchExtent(restartAfterEntry(createRecoveryEntry(5)));
    fixture.storage.runMaintenance();

    assertThat(fixture.storage.getFeedCoverage().getMissing()).isEqualTo(IndexSet.ofRange(1, 5));
  }

  @Test
  void gapBeforeAnotherEntryStaysMissing() throws IOException {
    StorageFixture fixture = restartAfterEntry(StorageFixture.createEntry(TERM, RANGE_START));

    assertThat(fixture.storage.getFeedCoverage().getMissing())
        .isEqualTo(IndexSet.ofRange(6, RANGE_START - 1));
  }

  @Test
  void skippedIndexesOfADetachedSegmentAreNoDamage() throws IOException {
    assertThat(inspectDetachedSegment(5)).isEmpty();
  }

  @Test
  void keptIndexesOfADetachedSegmentAreDamage() throws IOException {
    assertThat(inspectDetachedSegment(20)).singleElement().asString().endsWith("indexes 6 to 20");
  }

  /** Returns the damage of a directory with a detached file for the indexes 6 through 30. */
  private static List<String> inspectDetachedSegment(long keptIndex) throws IOException {
    MemoryFileSystem disk = writeFeed(createRecoveryEntry(keptIndex));
    disk.createFile("detached-feed-6-30").close();
    try (DirectoryInspector inspector = DirectoryInspector.open(disk)) {
      return inspector.getReport().damage();
    }
  }

  private static LogEntry createRecoveryEntry(long keptIndex) {
    return LogEntry.create(RANGE_START, TERM, 0, new Payload.Recovery(keptIndex, 0));
  }

  /** The feed has the indexes 1 through 5, and {@code entry}. */
  private static MemoryFileSystem writeFeed(LogEntry entry) throws IOException {
    MemoryFileSystem disk = new MemoryFileSystem(1);
    StorageFixture fixture = new StorageFixture(disk, OPTIONS);
    fixture.appendFeed(1, 5);
    AppliedEntry applied = new AppliedEntry(entry, AppliedEntry.Disposition.PROTOCOL, new byte[0]);
    fixture.execute(new DiskRequest.AppendFeed(List.of(FeedRecord.of(applied))));
    fixture.saveSnapshot(new LogPosition(TERM, RANGE_START));
    disk.killProcess();
    return disk;
  }

  private static StorageFixture restartAfterEntry(LogEntry entry) throws IOException {
    StorageFixture restarted = new StorageFixture(writeFeed(entry), OPTIONS);
    restarted.storage.runMaintenance();
    return restarted;
  }
}
