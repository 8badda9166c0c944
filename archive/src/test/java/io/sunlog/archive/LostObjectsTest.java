package io.sunlog.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ConcurrentSkipListMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The store loses objects while the writer runs (LOSS-304, LOSS-305). */
@Timeout(120)
final class LostObjectsTest {
  @TempDir Path directory;
  private final ScriptedArchive run = new ScriptedArchive(null);

  LostObjectsTest() throws Exception {}

  @Test
  void emptiedStoreShowsInTheAgeUntilANewBase() throws Exception {
    run.runWriter(Duration.ofSeconds(40));
    run.store.objects.clear();
    long index = run.archiveCommand();

    assertThat(run.archiver.getStatus().age()).isGreaterThan(Duration.ofSeconds(40));
    assertThat(run.archiver.getStatus().baseDue()).isTrue();
    assertThat(run.openReader().listRanges()).isEmpty();

    run.runSteps();
    assertThat(run.archiver.getStatus().age()).isLessThan(Duration.ofSeconds(2));
    assertThat(run.archiver.isDamaged()).isTrue();
    assertThat(run.openReader().listRanges())
        .singleElement()
        .matches(range -> range.firstIndex() == index);
    run.verifyRestore(run.archiveCommand(), directory);
  }

  /** OTHER-476: most segments are missing, so a binary search meets them first. */
  @Test
  void searchesPassTheSegmentsOfAnEmptiedStore() throws Exception {
    for (int count = 0; count < 100; count++) {
      run.archiveCommand();
    }
    run.store.objects.clear();
    run.runWriter(Duration.ofSeconds(20));
    long index = run.archiveCommand();
    Instant time = Instant.ofEpochMilli(run.cluster.nowMillis);
    long lastIndex = run.archiveCommand();

    assertThat(run.openReader().findIndex(time)).isEqualTo(index);
    List<Long> indexes = new ArrayList<>();
    new ArchiveFeed(run.openReader())
        .readRecords(index, record -> indexes.add(record.entry().getIndex()));
    assertThat(indexes).containsExactly(index, lastIndex);
  }

  @Test
  void volumeThatReturnsGetsTheMissedEntries() throws Exception {
    var volume = run.store.objects;
    run.store.objects = new ConcurrentSkipListMap<>();
    long missedIndex = run.archiveCommand();
    run.runWriter(Duration.ofSeconds(20));
    run.store.objects = volume;
    run.runWriter(Duration.ofSeconds(10));

    assertThat(run.openReader().verifyObjects()).isEmpty();
    assertThat(run.archiver.isDamaged()).isFalse();
    run.verifyRestore(missedIndex, directory);
    run.verifyRestore(run.cluster.getLastIndex(), directory);
  }

  @Test
  void baseThatOutlastsTheLastSegmentsStillRestores() throws Exception {
    long firstLostSegment = run.archive.readHead().number() + 1;
    run.runWriter(ScriptedArchive.BASE_INTERVAL);
    long index = run.archiveCommand();
    run.store.listKeys("head").forEach(run.store::deleteObject);
    for (long number : run.archive.listSegments(firstLostSegment - 1, Archive.MAX_SEGMENT)) {
      run.store.deleteObject(Archive.getSegmentKey(number));
    }
    run.archiveCommand();

    assertThat(run.archive.listBases()).hasSize(2);
    run.verifyRestore(index, directory);
  }

  @ParameterizedTest
  @CsvSource({
    "feed, true",
    "feed, false",
    "bases, true",
    "bases, false",
    "chunks, true",
    "chunks, false"
  })
  void damageOfANeededObjectCausesANewBase(String prefix, boolean deletes) throws Exception {
    run.archiveCommand();
    String key = run.store.listKeys(prefix).getLast();
    run.archiveCommand();
    if (deletes) {
      run.store.deleteObject(key);
    } else {
      run.store.corruptObject(key);
    }
    run.runWriter(Duration.ofSeconds(10));

    run.verifyRestore(run.archiveCommand(), directory);
    assertThat(run.archiver.isDamaged()).isEqualTo(!run.openReader().verifyObjects().isEmpty());
  }

  @Test
  void newBaseReplacesTheDamagedChunksThatItWouldShare() throws Exception {
    long index = run.cluster.getLastIndex();
    run.store.listKeys("chunks").forEach(run.store::corruptObject);
    SegmentWriter writer = new SegmentWriter(run.archive, run.archive.readHead());
    writer.writeSegment();
    run.cluster.baseEndAction = () -> {};
    new BaseWriter(run.archive, writer).writeBase(run.cluster);

    assertThat(run.openReader().verifyObjects()).isEmpty();
    run.verifyRestore(index, directory);
  }

  @Test
  void damageOfAnOlderSegmentIsReported() throws Exception {
    run.archiveCommand();
    String key = run.store.listKeys("feed").getLast();
    run.runWriter(Duration.ofSeconds(70));
    run.store.corruptObject(key);
    run.runWriter(Duration.ofSeconds(20));

    assertThat(run.archiver.isDamaged()).isTrue();
    assertThat(run.archiver.getStatus().age()).isLessThan(Duration.ofSeconds(2));
  }

  /** OTHER-387: each write of a key adds a version in a versioned bucket. */
  @Test
  void noKeyIsWrittenForEverySegmentYetALostLastSegmentIsNamed() throws IOException {
    SegmentWriter writer = new SegmentWriter(run.archive, run.archive.readHead());
    List<String> keys = new ArrayList<>();
    run.store.writeListener = keys::add;
    for (int count = 0; count < 2100; count++) {
      writer.writeSegment();
    }

    assertThat(keys).filteredOn(Archive.HEAD::equals).hasSize(3);
    assertThat(keys).filteredOn(Archive.getHeadKey(1500)::equals).hasSize(1024);
    String lastKey = run.store.listKeys("feed").getLast();
    run.store.deleteObject(lastKey);
    assertThat(run.openReader().verifyObjects())
        .containsExactly("memory/" + lastKey + " is missing");
    run.store.deleteObject(run.store.listKeys("heads").getLast());
    assertThatThrownBy(run.openReader()::getLastIndex).hasMessageContaining("memory/heads/");
  }
}
