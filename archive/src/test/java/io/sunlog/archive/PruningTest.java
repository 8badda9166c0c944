package io.sunlog.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
final class PruningTest {
  private static final Duration RETENTION = Duration.ofMinutes(3);

  @TempDir Path directory;
  private final ScriptedArchive run = new ScriptedArchive(RETENTION);

  PruningTest() throws Exception {}

  /** LOSS-305. */
  @Test
  void corruptBaseDoesNotReplaceAnIntactOne() throws Exception {
    run.runWriter(Duration.ofSeconds(90));
    long index = run.cluster.getLastIndex();
    List<BaseId> bases = run.archive.listBases();
    run.store.corruptObject(run.archive.readManifest(bases.getLast()).chunks().getFirst().getKey());
    new Pruner(run.archive, new SegmentWriter(run.archive, run.archive.readHead()))
        .pruneArchive(Duration.ofSeconds(1));

    assertThat(run.archive.listBases()).hasSize(2).isEqualTo(bases);
    run.store.deleteObject(bases.getLast().getKey());
    run.verifyRestore(index, directory);
  }

  /** LOSS-305: a bucket's lifecycle rule goes by the time of an object's last write. */
  @Test
  void noNeededObjectOutlivesTwiceTheRetention() throws Exception {
    var oldObjects = run.store.objects.clone();
    run.runWriter(RETENTION.multipliedBy(2).plus(ScriptedArchive.BASE_INTERVAL.multipliedBy(4)));

    oldObjects.forEach((key, object) -> assertThat(run.store.objects.get(key)).isNotSameAs(object));
    run.verifyRestore(run.cluster.getLastIndex(), directory);
  }

  /** LOSS-307. */
  @Test
  void baseOfAnIdleClusterCanEndAfterARecovery() throws Exception {
    long index = run.archiveCommand();
    run.cluster.advanceTime(ScriptedArchive.BASE_INTERVAL);
    run.cluster.baseEndAction =
        () -> {
          run.cluster.baseEndAction = run::followFeed;
          run.cluster.recoverCluster(index);
          run.followFeed();
        };
    run.runSteps();
    run.cluster.advanceTime(RETENTION);
    run.runSteps();

    assertThat(run.openReader().listRanges().getFirst().firstIndex()).isEqualTo(index);
    assertThat(run.openReader().verifyObjects()).isEmpty();
    run.verifyRestore(index, directory);
    run.verifyRestore(run.archiveCommand(), directory);
  }

  /** LOSS-308. */
  @ParameterizedTest
  @CsvSource({"-31, 0", "365, 0", "0, -31", "0, 365", "-31, -31", "365, 365"})
  void wrongClocksNeitherShortenNorEndPruning(int sourceErrorDays, int writerErrorDays)
      throws Exception {
    run.runWriter(RETENTION.multipliedBy(2));
    run.cluster.sourceErrorMillis = Duration.ofDays(sourceErrorDays).toMillis();
    run.writerErrorMillis = Duration.ofDays(writerErrorDays).toMillis();
    for (int round = 0; round < 8; round++) {
      long index = run.archiveCommand();
      if (round == 2) {
        run.cluster.sourceErrorMillis = 0;
        run.writerErrorMillis = 0;
        run.restartWriter();
      }
      run.runWriter(RETENTION.minusSeconds(20));
      run.openReader().verifyIndex(index);
      assertThat(run.archive.listBases()).hasSizeLessThan(7);
    }
  }

  /** LOSS-309. */
  @Test
  void baseBeforeTheIndexThatARecoveryKeptStaysWhileItsWritesNeedIt() throws Exception {
    long keptIndex = run.archiveCommand();
    run.runWriter(Duration.ofSeconds(70));
    run.cluster.advanceTime(Duration.ofSeconds(40));
    run.cluster.recoverCluster(keptIndex);
    long index = run.appendCommand();
    run.appendCommand();
    run.followFeed();
    run.cluster.advanceTime(RETENTION.minusSeconds(20));
    run.runSteps();

    run.verifyRestore(index, directory);
    run.runWriter(RETENTION.plus(ScriptedArchive.BASE_INTERVAL.multipliedBy(2)));
    assertThat(run.openReader().listRanges()).hasSize(1);
  }

  @Test
  void writerThatPausedBeforeItsHeadDoesNotFillThePrunedNumbers() throws Exception {
    Archiver paused = run.archiver;
    run.archiveCommand();
    String headKey = run.store.listKeys("heads").getLast();
    byte[] head = run.store.readObject(headKey);
    run.restartWriter();
    run.runWriter(RETENTION.multipliedBy(2));
    run.store.replaceObject(headKey, head);
    run.archiver = paused;

    assertThatThrownBy(run::archiveCommand).hasMessageContaining("only one writer");
  }

  /** OTHER-388. */
  @Test
  void verificationReportsDamageButNotWhatWasPrunedMeanwhile() throws Exception {
    run.runWriter(Duration.ofSeconds(150));
    ArchiveReader reader = run.openReader();
    String key = run.store.listKeys("feed").getLast();
    run.runWriter(Duration.ofSeconds(10));
    SegmentWriter writer = new SegmentWriter(run.archive, run.archive.readHead());
    new Pruner(run.archive, writer).pruneArchive(Duration.ofSeconds(1));

    assertThat(run.archive.listBases()).hasSize(1);
    assertThat(reader.verifyObjects()).isEmpty();
    run.store.deleteObject(key);
    assertThat(reader.verifyObjects()).containsExactly("memory/" + key + " is missing");
  }

  /** OTHER-707. */
  @Test
  void shorterRetentionFreesAFullStore() throws Exception {
    ScriptedArchive full = new ScriptedArchive(null);
    full.runWriter(Duration.ofMinutes(5));
    full.store.capacityBytes = full.store.computeSizeBytes();
    full.retention = Duration.ofMinutes(1);
    full.restartWriter();

    for (int attempt = 0; attempt < 30; attempt++) {
      try {
        full.followFeed();
      } catch (IOException e) {
        assertThat(e).hasMessageContaining("No space left");
      }
      full.archiver.getMaintainer().runStep();
    }

    assertThat(full.store.computeSizeBytes()).isLessThan(full.store.capacityBytes);
  }

  /** The writer is killed after {@code stepCount} steps of its changes, if it takes that many. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 6, 9, 15, 30, 60, 75, 90, 1000})
  void pruningOfAFullStoreKeepsTheRetentionAndResumesTheFeed(int stepCount) throws Exception {
    ScriptedArchive full = new ScriptedArchive(null);
    full.runWriter(Duration.ofMinutes(4));
    long keptIndex = full.archiveCommand();
    full.runWriter(Duration.ofSeconds(80));
    fillStore(full, Duration.ofSeconds(100));
    long pendingIndex = full.cluster.getLastIndex();

    full.stepsBeforeKill.set(stepCount);
    full.archiver.getMaintainer().runStep();
    full.verifyRestore(keptIndex, directory);
    full.restartWriter();
    for (int attempt = 0; attempt < 3; attempt++) {
      tryFollowFeed(full);
      full.archiver.getMaintainer().runStep();
    }

    assertThat(full.openReader().verifyObjects()).isEmpty();
    full.verifyRestore(keptIndex, directory);
    full.verifyRestore(pendingIndex, directory);
    full.verifyRestore(full.archiveCommand(), directory);
  }

  @Test
  void fullStoreKeepsWhatTheRetentionNeeds() throws Exception {
    ScriptedArchive full = new ScriptedArchive(null);
    full.runWriter(Duration.ofMinutes(3));
    List<String> keys = full.store.listKeys("");
    fillStore(full, Duration.ofMinutes(5));

    full.cluster.advanceTime(Duration.ofHours(1));
    tryFollowFeed(full);
    full.archiver.getMaintainer().runStep();

    assertThat(full.store.listKeys("")).isEqualTo(keys);
  }

  @Test
  void replacedWriterDeletesNothingFromAFullStore() throws Exception {
    ScriptedArchive full = new ScriptedArchive(null);
    full.runWriter(Duration.ofMinutes(3));
    fillStore(full, Duration.ofSeconds(1));
    Archiver replaced = full.archiver;
    full.store.capacityBytes = Long.MAX_VALUE;
    full.retention = null;
    full.restartWriter();
    String headKey = full.store.listKeys("heads").getLast();
    byte[] head = full.store.readObject(headKey);
    full.archiveCommand();
    // The successor has found space for its segments, but not for its head.
    full.store.replaceObject(headKey, head);
    full.store.capacityBytes = full.store.computeSizeBytes();
    List<String> keys = full.store.listKeys("");

    replaced.getMaintainer().runStep();

    assertThat(full.store.listKeys("")).isEqualTo(keys);
  }

  /** Restarts the writer with {@code retention} on a store that has no space for its segment. */
  private static void fillStore(ScriptedArchive full, Duration retention) throws IOException {
    full.store.capacityBytes = full.store.computeSizeBytes();
    full.retention = retention;
    full.restartWriter();
    assertThatThrownBy(full::archiveCommand).hasMessageContaining("No space left");
  }

  private static void tryFollowFeed(ScriptedArchive full) {
    try {
      full.followFeed();
    } catch (IOException e) {
      assertThat(e).hasMessageContaining("No space left");
    }
  }
}
