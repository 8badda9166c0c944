package io.sunlog.simulator.disk;

import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.model.disk.DiskRequest;
import io.sunlog.core.model.log.LogPosition;
import io.sunlog.node.storage.StorageOptions;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.Test;

/** A wrong wall clock deletes no record. The log time of index i is i hours. */
class FeedClockTest {
  private static final int RETENTION_HOURS = 100;

  private long wallHours;
  private final StorageOptions options =
      new StorageOptions(
          512,
          512,
          Long.MAX_VALUE,
          Duration.ofHours(RETENTION_HOURS),
          () -> Instant.EPOCH.plus(Duration.ofHours(wallHours)));
  private final MemoryFileSystem disk = new MemoryFileSystem(1);

  @Test
  void clockThatIsAheadDeletesNothing() throws IOException {
    StorageFixture fixture = openStorage(disk);
    fixture.appendFeed(1, 30);
    wallHours = 1000;
    fixture.appendFeed(31, 60);
    fixture.saveSnapshot(new LogPosition(1, 60));
    assertThat(findFirstIndex(fixture)).isOne();
    disk.killProcess();
    assertThat(findFirstIndex(openStorage(disk))).isOne();
  }

  @Test
  void clockThatWasBehindDeletesNothingOnAPeer() throws IOException {
    wallHours = -1000;
    StorageFixture source = openStorage(disk);
    source.appendFeed(1, 60);
    wallHours = 0;
    StorageFixture peer = openStorage(new MemoryFileSystem(2));
    peer.execute(new DiskRequest.SkipFeed(60));
    peer.fetchGaps(source);
    assertThat(findFirstIndex(peer)).isOne();
    assertThat(findFirstIndex(source)).isOne();
  }

  @Test
  void clockThatWasAheadDoesNotBlockTheExpiry() throws IOException {
    StorageFixture fixture = openStorage(disk);
    wallHours = 9000;
    fixture.appendFeed(1, 20);
    wallHours = 0;
    fixture.appendFeed(21, 150);
    wallHours = 150;
    assertThat(findFirstIndex(fixture)).isBetween(42L, 150L - RETENTION_HOURS);
  }

  @Test
  void recordsFromBeforeARestartExpireByLogTime() throws IOException {
    StorageFixture fixture = openStorage(disk);
    fixture.appendFeed(1, 149);
    fixture.saveSnapshot(new LogPosition(1, 149));
    disk.killProcess();
    wallHours = 1000;
    fixture = openStorage(disk);
    fixture.appendFeed(150, 150);
    assertThat(findFirstIndex(fixture)).isBetween(42L, 150L - RETENTION_HOURS);
  }

  private StorageFixture openStorage(MemoryFileSystem fileSystem) throws IOException {
    StorageFixture fixture = new StorageFixture(fileSystem, options);
    fixture.logTimeStep = Duration.ofHours(1);
    return fixture;
  }

  private static long findFirstIndex(StorageFixture fixture) throws IOException {
    for (int call = 0; call < 20; call++) {
      fixture.runRetention();
    }
    return fixture.storage.getFeedFirstIndex();
  }
}
