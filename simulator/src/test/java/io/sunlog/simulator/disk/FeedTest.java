package io.sunlog.simulator.disk;

import static io.sunlog.simulator.disk.StorageFixture.createOptions;
import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.log.AppliedEntry;
import io.sunlog.core.log.LogPosition;
import io.sunlog.node.storage.FeedPage;
import io.sunlog.node.storage.StorageOptions;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class FeedTest {
  private final MemoryFileSystem disk = new MemoryFileSystem(1);

  @Test
  void readsFromAnyIndexBeforeAndAfterARestart() throws IOException {
    StorageFixture fixture = new StorageFixture(disk, createOptions(100_000));
    fixture.appendFeed(1, 5000);
    fixture.saveSnapshot(new LogPosition(1, 5000));
    for (int start = 0; start < 2; start++) {
      for (long index = 5001; index >= 1; index -= 7) {
        FeedPage page = fixture.storage.readFeed(index, 9, 1 << 20);
        assertThat(StorageFixture.checkFeedPage(page, index)).isEqualTo(Math.min(9, 5001 - index));
      }
      assertThat(StorageFixture.checkFeedPage(fixture.storage.readFeed(3, 9, 1), 3)).isOne();
      assertThat(fixture.storage.readFeed(Long.MAX_VALUE, 9, 1))
          .isEqualTo(new FeedPage.Records(List.of(), 1, 5000));
      disk.losePower();
      fixture = new StorageFixture(disk, createOptions(100_000));
    }
  }

  @Test
  void restartsAfterAGap() throws IOException {
    StorageFixture fixture = new StorageFixture(disk, createOptions(512));
    fixture.appendFeed(1, 20);
    fixture.appendFeed(50, 60);
    assertThat(fixture.storage.readFeed(20, 9, 100)).isEqualTo(new FeedPage.Compacted(50, 60));
    fixture.checkFeed();
  }

  @Test
  void retainsBySize() throws IOException {
    StorageOptions options = createOptions(512).withFeedRetention(8000, Duration.ofDays(1));
    StorageFixture fixture = new StorageFixture(disk, options);
    for (long index = 1; index < 1000; index += 10) {
      fixture.appendFeed(index, index + 9);
      fixture.storage.runMaintenance();
    }
    long feedBytes = 0;
    for (String name : disk.listFiles()) {
      feedBytes += name.startsWith("feed-") ? disk.getFileSize(name) : 0;
    }
    assertThat(feedBytes).isBetween(7000L, 8000L);
    assertThat(fixture.storage.readFeed(1, 9, 100)).isInstanceOf(FeedPage.Compacted.class);
    fixture.checkFeed();
  }

  @Test
  void retainsByAge() throws IOException {
    AtomicLong hours = new AtomicLong();
    InstantSource clock = () -> Instant.EPOCH.plus(Duration.ofHours(hours.get()));
    StorageFixture fixture =
        new StorageFixture(
            disk, new StorageOptions(512, 1 << 20, Long.MAX_VALUE, Duration.ofHours(24), clock));
    while (hours.incrementAndGet() <= 100) {
      fixture.appendFeed(hours.get(), hours.get());
      fixture.storage.runMaintenance();
    }
    assertThat(fixture.storage.getFeedFirstIndex()).isBetween(72L, 76L);
    fixture.checkFeed();
  }

  @Test
  void cutsDamagedRecordsWithoutAGapOrAFailedStart() throws IOException {
    StorageFixture fixture = new StorageFixture(disk, createOptions(512));
    fixture.appendFeed(1, 30);
    fixture.saveSnapshot(new LogPosition(1, 30));
    List<String> names = disk.listFiles().stream().filter(name -> name.startsWith("feed")).toList();
    assertThat(names).hasSizeGreaterThan(3);
    for (String name : names) {
      for (int offset = -1; offset < disk.getFileSize(name); offset++) {
        MemoryFileSystem damaged = disk.copy();
        if (offset < 0) {
          damaged.deleteFile(name);
        } else {
          damaged.flipBit(name, offset, offset % Byte.SIZE);
        }
        StorageFixture restarted = new StorageFixture(damaged, createOptions(512));
        assertThat(restarted.recovered.damage()).isNull();
        restarted.appendFeed(31, 40);
        StorageFixture.checkFeedPage(restarted.storage.readFeed(31, 99, 1 << 20), 31);
        FeedPage page = restarted.storage.readFeed(1, 99, 1 << 20);
        assertThat(page.firstIndex()).isBetween(2L, 31L);
        restarted.checkFeed();
      }
    }
  }

  /** The feed stores a disposition as its ordinal. */
  @Test
  void keepsTheCodesOfDispositions() {
    assertThat(Arrays.stream(AppliedEntry.Disposition.values()).map(Enum::name))
        .startsWith("EXECUTED", "DUPLICATE", "SEQUENCE_REUSED", "SESSION_EXPIRED", "PROTOCOL");
  }
}
