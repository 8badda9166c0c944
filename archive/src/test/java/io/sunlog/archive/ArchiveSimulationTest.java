package io.sunlog.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sunlog.archive.Archive.Segment;
import io.sunlog.core.model.log.AppliedEntry;
import io.sunlog.core.model.log.IndexRanges;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Mixes kills of the writer, recoveries, other logs, pruning and wrong clocks. With an odd seed,
 * objects also vanish or are corrupted. {@code -Darchive.seeds} runs more seeds.
 */
@Timeout(120)
@SuppressWarnings("NullAway.Init")
final class ArchiveSimulationTest {
  private static final Duration RETENTION = Duration.ofMinutes(3);
  private static final int EVENT_COUNT = 150;
  private static final long[] CLOCK_ERRORS_MILLIS = {
    0, 0, 0, 90_000, -90_000, Duration.ofDays(365).toMillis(), -Duration.ofDays(31).toMillis()
  };

  @TempDir Path directory;
  private Random random;
  private boolean damagesObjects;
  private ScriptedArchive run;
  private ScriptedCluster cluster;
  private ConcurrentSkipListMap<String, byte[]> hiddenObjects = new ConcurrentSkipListMap<>();

  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("archive.seeds", 12));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void everyListedIndexRestoresUnlessTheWriterReportsDamage(long seed) throws Exception {
    random = new Random(seed * 0x9E3779B97F4A7C15L);
    damagesObjects = seed % 2 == 1;
    run = new ScriptedArchive(RETENTION);
    cluster = run.cluster;
    cluster.baseEndAction =
        () -> {
          if (random.nextInt(6) == 0) {
            run.followFeed();
            recoverCluster();
          }
          run.followFeed();
        };
    for (int count = 0; count < EVENT_COUNT; count++) {
      try {
        runEvent();
      } catch (IOException e) {
        // The writer of a hidden volume looks like a second writer.
        assertThat(e.getMessage())
            .matches(damagesObjects ? "injected fault|.*only one writer" : "injected fault");
        restartWriter();
      }
    }

    cluster.baseEndAction = run::followFeed;
    run.retention = null;
    restartWriter();
    run.runWriter(Duration.ofMinutes(3));
    ArchiveReader reader = run.openReader();
    List<Long> listedIndexes = new ArrayList<>();
    for (ArchiveReader.Range range : reader.listRanges()) {
      LongStream.rangeClosed(range.firstIndex(), range.lastIndex()).forEach(listedIndexes::add);
    }
    assertThat(run.archiver.getStatus().age()).isLessThan(Duration.ofSeconds(2));
    run.verifyRestore(cluster.getLastIndex(), directory);
    if (run.archiver.isDamaged()) {
      assertThat(damagesObjects).isTrue();
      assertThat(reader.verifyObjects()).isNotEmpty();
    } else {
      assertThat(reader.verifyObjects()).isEmpty();
      assertThat(findRestorableIndexes()).containsAll(listedIndexes);
      run.verifyRestore(listedIndexes.getFirst(), directory);
      run.verifyRestore(listedIndexes.get(random.nextInt(listedIndexes.size())), directory);
    }
  }

  private void runEvent() throws Exception {
    cluster.advanceTime(Duration.ofSeconds(random.nextInt(15)));
    switch (random.nextInt(damagesObjects ? 44 : 40)) {
      case 0, 1 -> recoverCluster();
      case 2 -> cluster.expireFeed();
      case 3 -> {
        cluster.advanceTime(Duration.ofSeconds(random.nextInt(200)));
        restartWriter();
      }
      case 4, 5 -> run.stepsBeforeKill.set(random.nextInt(40));
      case 6 -> cluster.leaderErrorMillis = chooseClockError();
      case 7 -> cluster.sourceErrorMillis = chooseClockError();
      case 8 -> run.writerErrorMillis = chooseClockError();
      case 9 -> {
        run.writerErrorMillis = chooseClockError();
        cluster.sourceErrorMillis = run.writerErrorMillis;
        cluster.leaderErrorMillis = run.writerErrorMillis;
      }
      case 10 -> verifyOtherLogIsRefused();
      case 11, 12, 13, 14, 15, 16, 17, 18 -> run.appendCommand();
      case 19, 20, 21, 22, 23, 24 -> run.archiveCommand();
      case 40 -> chooseKeys().forEach(run.store::deleteObject);
      case 41 -> chooseKeys().forEach(run.store::corruptObject);
      case 42 -> {
        var visibleObjects = run.store.objects;
        run.store.objects = hiddenObjects;
        hiddenObjects = visibleObjects;
      }
      case 43 -> deleteLastSegments();
      default -> runMaintenance();
    }
  }

  private void runMaintenance() throws Exception {
    run.followFeed();
    Set<Long> indexes = findRestorableIndexes();
    run.archiver.getMaintainer().runStep();
    long cutoffMillis = cluster.nowMillis - RETENTION.toMillis();
    indexes.removeIf(
        index -> cluster.endMillis.getOrDefault(index, Long.MAX_VALUE) <= cutoffMillis);
    indexes.removeAll(findRestorableIndexes());
    assertThat(indexes).as("the points within the retention that were pruned").isEmpty();
    if (!damagesObjects) {
      assertThat(run.archiver.isDamaged()).isFalse();
      assertThat(run.openReader().verifyObjects()).isEmpty();
    }
  }

  private void restartWriter() throws IOException {
    try {
      run.restartWriter();
    } catch (ArchiveException refusal) {
      // Without the head and the last segment, an operator needs a new target.
      assertThat(damagesObjects).isTrue();
      run.store.objects.clear();
      run.restartWriter();
    }
  }

  private void recoverCluster() {
    List<AppliedEntry> history = cluster.listHistory(cluster.getLastIndex());
    int lostCount = random.nextBoolean() ? 0 : random.nextInt(Math.min(12, history.size()));
    cluster.recoverCluster(history.get(history.size() - 1 - lostCount).entry().getIndex());
  }

  private void verifyOtherLogIsRefused() throws IOException {
    run.followFeed();
    long distance = random.nextBoolean() ? 1 + random.nextInt(3) : 3 * IndexRanges.MIN_GAP;
    var objects = run.store.objects.clone();
    run.source = cluster.createOtherLog(cluster.getLastIndex() + distance);
    assertThatThrownBy(run::followFeed).hasMessageContaining("another history");
    assertThat(run.store.objects).isEqualTo(objects);
    run.source = cluster;
    restartWriter();
  }

  private long chooseClockError() {
    return CLOCK_ERRORS_MILLIS[random.nextInt(CLOCK_ERRORS_MILLIS.length)];
  }

  private List<String> chooseKeys() {
    List<String> keys =
        run.store.listKeys(List.of("head", "feed", "bases", "chunks").get(random.nextInt(4)));
    return keys.isEmpty() || random.nextInt(6) == 0
        ? keys
        : List.of(keys.get(random.nextInt(keys.size())));
  }

  private void deleteLastSegments() {
    run.store.listKeys("head").forEach(run.store::deleteObject);
    run.store.listKeys("feed").reversed().stream()
        .limit(random.nextInt(10))
        .forEach(run.store::deleteObject);
  }

  /** Returns the indexes that an intact base and the cluster's own entries after it lead to. */
  private Set<Long> findRestorableIndexes() throws IOException {
    Set<Long> indexes = new TreeSet<>();
    Archive.End end;
    try {
      end = run.archive.findEnd();
    } catch (ArchiveException damaged) {
      return indexes;
    }
    if (end == null) {
      return indexes;
    }
    List<BaseId> bases = new ArrayList<>();
    for (BaseId base : run.archive.listBases()) {
      try {
        for (BaseManifest.ChunkId chunk : run.archive.readManifest(base).chunks()) {
          var _ = run.archive.readChunk(chunk);
        }
        bases.add(base);
      } catch (ArchiveException _) {
        // An operator moves it away.
      }
    }
    Map<Long, Segment> segments = new HashMap<>();
    for (long number : run.archive.listSegments(0, Archive.MAX_SEGMENT)) {
      try {
        segments.put(number, run.archive.readSegment(number));
      } catch (ArchiveException _) {
        // No replay passes it.
      }
    }
    RestorePoints points = RestorePoints.selectBases(end.header(), bases);
    for (long index : cluster.records.keySet()) {
      Replayer.Plan plan = points.planReplay(index);
      if (plan != null && canReplay(plan, segments)) {
        indexes.add(index);
      }
    }
    return indexes;
  }

  private boolean canReplay(Replayer.Plan plan, Map<Long, Segment> segments) {
    long index = plan.base().index();
    for (Replayer.Step step : plan.steps()) {
      for (long number = step.firstSegment(); index < step.lastIndex(); number++) {
        Segment segment = segments.get(number);
        if (segment == null || number > step.lastSegment()) {
          return false;
        }
        for (AppliedEntry record : segment.records()) {
          long next = record.entry().getIndex();
          if (next > plan.base().index() && next <= step.lastIndex()) {
            if (record.entry().getPreviousIndex() != index
                || !record.entry().equals(cluster.records.get(next).entry())) {
              return false;
            }
            index = next;
          }
        }
      }
    }
    return true;
  }
}
