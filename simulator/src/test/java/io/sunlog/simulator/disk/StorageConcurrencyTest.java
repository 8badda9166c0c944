package io.sunlog.simulator.disk;

import static io.sunlog.simulator.disk.StorageFixture.createOptions;
import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.model.disk.DiskRequest;
import io.sunlog.core.model.log.LogEntry;
import io.sunlog.core.model.log.LogPosition;
import io.sunlog.node.storage.FeedReadResult;
import io.sunlog.node.storage.LocalFileSystem;
import io.sunlog.node.storage.StorageOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Runs every queue, maintenance, compression and a feed reader at once on the local file system.
 */
class StorageConcurrencyTest {
  private static final int LAST_INDEX = 12_000;
  private static final int BATCH_SIZE = 30;
  private static final StorageOptions OPTIONS =
      createOptions(100_000).withFeedRetention(200_000, Duration.ofDays(1));

  private final AtomicLong durableIndex = new AtomicLong();
  private final AtomicLong snapshotIndex = new AtomicLong();
  private final AtomicBoolean finished = new AtomicBoolean();
  private StorageFixture fixture;

  private interface Step {
    void run(SplittableRandom random) throws IOException;
  }

  @Test
  void servesAllThreadsAtOnce(@TempDir Path directory) throws Exception {
    fixture = new StorageFixture(LocalFileSystem.open(directory), OPTIONS);
    List<Step> steps =
        List.of(
            _ -> writeLog(),
            _ -> appendFeed(),
            _ -> saveSnapshot(),
            _ -> fixture.runRetention(),
            _ -> fixture.storage.compressFeedSegment(() -> {}),
            this::readEntries,
            this::readFeed);
    try (ExecutorService executor = Executors.newCachedThreadPool()) {
      for (Future<Void> result :
          executor.invokeAll(steps.stream().map(this::repeatStep).toList())) {
        result.get();
      }
    }
    fixture.close();
    try (StorageFixture restarted = new StorageFixture(LocalFileSystem.open(directory), OPTIONS)) {
      assertThat(restarted.recovered.damage()).isNull();
      assertThat(restarted.recovered.entries())
          .isEqualTo(StorageFixture.createEntries(snapshotIndex.get() + 1, LAST_INDEX));
      restarted.checkFeed();
    }
  }

  private Callable<Void> repeatStep(Step step) {
    return () -> {
      try {
        SplittableRandom random = new SplittableRandom(1);
        while (!finished.get()) {
          step.run(random);
          Thread.sleep(1);
        }
        return null;
      } finally {
        finished.set(true);
      }
    };
  }

  private void writeLog() throws IOException {
    long lastIndex = durableIndex.get() + BATCH_SIZE;
    fixture.writeLog(null, StorageFixture.createEntries(durableIndex.get() + 1, lastIndex));
    durableIndex.set(lastIndex);
    fixture.execute(new DiskRequest.CompactLog(snapshotIndex.get()));
    finished.compareAndSet(false, lastIndex == LAST_INDEX);
  }

  private void appendFeed() throws IOException {
    if (fixture.storage.getFeedLastIndex() < durableIndex.get()) {
      fixture.appendFeed(fixture.storage.getFeedLastIndex() + 1, durableIndex.get());
    }
  }

  private void saveSnapshot() throws IOException {
    long index = fixture.storage.getFeedLastIndex();
    if (index > snapshotIndex.get() + 1000) {
      fixture.saveSnapshot(new LogPosition(1, index));
      snapshotIndex.set(index);
      fixture.deleteSnapshots(index);
    }
  }

  private void readEntries(SplittableRandom random) throws IOException {
    long throughIndex = durableIndex.get();
    if (throughIndex > 0) {
      long fromIndex = Math.max(1, throughIndex - random.nextInt(2500));
      List<LogEntry> entries = fixture.readEntries(fromIndex, throughIndex, 50_000);
      assertThat(entries)
          .isEqualTo(StorageFixture.createEntries(fromIndex, fromIndex + entries.size() - 1));
      assertThat(!entries.isEmpty() || fromIndex <= snapshotIndex.get()).isTrue();
    }
  }

  private void readFeed(SplittableRandom random) throws IOException {
    long fromIndex = Math.max(1, fixture.storage.getFeedLastIndex() - random.nextInt(3000));
    FeedReadResult page = fixture.storage.readFeed(fromIndex, 300, 1 << 20);
    if (page instanceof FeedReadResult.Compacted) {
      assertThat(page.firstIndex()).isGreaterThan(fromIndex);
    } else if (page instanceof FeedReadResult.Missing) {
      assertThat(fixture.storage.getFeedCoverage().expiryIndex()).isGreaterThan(fromIndex);
    } else {
      assertThat(StorageFixture.checkFeedPage(page, fromIndex) > 0 || page.lastIndex() == 0)
          .isTrue();
    }
  }
}
