package io.sunlog.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sunlog.core.model.log.AppliedEntry;
import io.sunlog.node.BackupFormat;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The index of a time, while or after a clock was wrong (WRONG-327). */
@Timeout(120)
final class TimeSearchTest {
  private static final long YEAR_MILLIS = Duration.ofDays(365).toMillis();

  private final ScriptedArchive run = new ScriptedArchive(null);
  private final ScriptedCluster cluster = run.cluster;

  TimeSearchTest() throws Exception {}

  @ParameterizedTest
  @CsvSource({
    "31536000, true, false",
    "31536000, false, false",
    "31536000, true, true",
    "100, true, false",
    "1000, false, false",
    "-100, true, false",
    "-2678400, false, false"
  })
  void timesBeforeAndAfterAWrongLeaderClockAreExact(
      long errorSeconds, boolean writerRuns, boolean allClocksAreWrong) throws Exception {
    Map<Instant, Long> indexes = appendCommands(5, writerRuns);
    setErrors(1000 * errorSeconds, allClocksAreWrong);
    appendCommands(2, writerRuns);
    setErrors(0, true);
    indexes.putAll(appendCommands(30, writerRuns));
    appendCommands(1, true);

    verifyIndexes(indexes);
  }

  /** WRONG-479: the checkpoints stepped back too, so the last right entry seemed to be ahead. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void timesAreExactIfAClockOfTheCheckpointsStepsBackWithTheLeaders(boolean isWriterSlow)
      throws Exception {
    Map<Instant, Long> indexes = appendCommands(5, true);
    cluster.leaderErrorMillis = -3_600_000;
    cluster.sourceErrorMillis = isWriterSlow ? 0 : cluster.leaderErrorMillis;
    run.writerErrorMillis = isWriterSlow ? cluster.leaderErrorMillis : 0;
    indexes.putAll(appendCommands(5, true));
    setErrors(0, true);
    indexes.putAll(appendCommands(5, true));
    appendCommands(1, true);

    verifyIndexes(indexes);
  }

  @Test
  void timeBeforeAllClocksStepBackRestoresNoLaterEntry() throws Exception {
    appendCommands(4, true);
    var expected = appendCommands(1, true).entrySet().iterator().next();
    setErrors(-3_600_000, true);
    appendCommands(5, true);
    setErrors(0, true);
    appendCommands(6, true);

    assertThat(run.openReader().findIndex(expected.getKey())).isEqualTo(expected.getValue());
  }

  @Test
  void timesWhileAllClocksWereBrieflySlowAreExact() throws Exception {
    appendCommands(5, true);
    setErrors(-3_600_000, true);
    Map<Instant, Long> indexes = appendCommands(5, true);
    setErrors(0, true);
    indexes.putAll(appendCommands(5, true));
    appendCommands(1, true);

    verifyIndexes(indexes);
  }

  /** The clocks may show such a time twice. An entry between the time and the step is needed. */
  @ParameterizedTest
  @CsvSource({"20, 2", "20, 30", "100, 2", "100, 16", "100, 30", "3600, 5"})
  void timeBeforeAllClocksStepBackForGoodIsExactOrRefused(long stepSeconds, int laterCount)
      throws Exception {
    Map<Instant, Long> indexes = appendCommands(9, true);
    appendCommands(1, true);
    setErrors(-1000 * stepSeconds, true);
    appendCommands(laterCount, true);

    verifyIndexesOrRefusals(indexes);
  }

  /**
   * The clocks show this time twice, and no entry lies between its first occurrence and the step.
   */
  @Test
  void timeJustBeforeAllClocksStepBackForGoodIsExactOrRefused() throws Exception {
    appendCommands(4, true);
    Map<Instant, Long> indexes = appendCommands(1, true);
    cluster.advanceTime(Duration.ofSeconds(1));
    setErrors(-100_000, true);
    appendCommands(30, true);

    verifyIndexesOrRefusals(indexes);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void timeInAnIdlePeriodBeforeAStepIsRefusedAcrossWriterRestarts(boolean writerRuns)
      throws Exception {
    appendCommands(4, true);
    Map<Instant, Long> earlier = appendCommands(1, true);
    Instant time = Instant.ofEpochMilli(cluster.nowMillis + 60_000);
    cluster.advanceTime(Duration.ofMinutes(2));
    run.restartWriter();
    setErrors(-300_000, true);
    appendCommands(30, writerRuns);
    run.restartWriter();
    appendCommands(40, true);

    verifyIndexesOrRefusals(earlier);
    assertThatThrownBy(() -> run.openReader().findIndex(time))
        .hasMessageContaining("may have shown it twice");
    // A time that only the new clock showed.
    long index = appendCommands(1, true).values().iterator().next();
    Instant laterTime = Instant.ofEpochMilli(cluster.nowMillis - 300_000 + 500);
    appendCommands(1, true);
    assertThat(run.openReader().findIndex(laterTime)).isEqualTo(index);
  }

  @ParameterizedTest
  @ValueSource(ints = {90, 300})
  void timeInAnOutageBeforeAStepIsRefused(int stepSeconds) throws Exception {
    appendCommands(5, true);
    Instant time = Instant.ofEpochMilli(cluster.nowMillis + 60_000);
    cluster.advanceTime(Duration.ofMinutes(2));
    cluster.outageMillis += Duration.ofMinutes(2).toMillis();
    setErrors(-1000L * stepSeconds, true);
    appendCommands(60, true);

    assertThatThrownBy(() -> run.openReader().findIndex(time))
        .hasMessageContaining("may have shown it twice");
  }

  @ParameterizedTest
  @CsvSource({"20, 100, 30", "120, 300, 70", "120, 900, 170"})
  void timeBeforeAStepInSegmentsOfFormat1IsRefused(int idleSeconds, int stepSeconds, int laterCount)
      throws Exception {
    Map<Instant, Long> earlier = appendCommands(4, true);
    appendCommands(1, true);
    Instant time = Instant.ofEpochMilli(cluster.nowMillis + idleSeconds * 500L);
    for (int second = 0; second < idleSeconds; second += 20) {
      cluster.advanceTime(Duration.ofSeconds(20));
      run.followFeed();
    }
    setErrors(-1000L * stepSeconds, true);
    appendCommands(laterCount, true);
    long index = appendCommands(1, true).values().iterator().next();
    Instant laterTime = Instant.ofEpochMilli(cluster.nowMillis + cluster.leaderErrorMillis + 500);
    appendCommands(1, true);
    removeFieldsOfFormat2();

    assertThatThrownBy(() -> run.openReader().findIndex(time))
        .hasMessageContaining("may have shown it twice");
    verifyIndexesOrRefusals(earlier);
    assertThat(run.openReader().findIndex(laterTime)).isEqualTo(index);
  }

  @Test
  void searchInFormat1ReadsFewSegmentsAndPassesUnreadableOnes() throws Exception {
    appendCommands(1000, true);
    Map<Instant, Long> indexes = appendCommands(1, true);
    appendCommands(1, true);
    removeFieldsOfFormat2();
    AtomicInteger readCount = new AtomicInteger();
    run.store.readListener = _ -> readCount.incrementAndGet();
    verifyIndexes(indexes);
    assertThat(readCount.get()).isLessThan(200);

    long lastNumber = run.openReader().getHeader().number();
    for (long number = lastNumber - 40; number < lastNumber - 30; number++) {
      run.store.corruptObject(Archive.getSegmentKey(number));
    }
    verifyIndexes(indexes);
  }

  @Test
  void everyStepBeyondTheMaximumCountStillRefusesItsTime() throws Exception {
    List<Instant> times = new ArrayList<>();
    for (int step = 1; step <= ClockStep.MAX_COUNT + 3; step++) {
      appendCommands(8, true);
      times.add(Instant.ofEpochMilli(cluster.nowMillis + cluster.leaderErrorMillis + 500));
      cluster.advanceTime(Duration.ofSeconds(1));
      setErrors(-20_000L * step, true);
    }
    appendCommands(8, true);

    ArchiveReader reader = run.openReader();
    assertThat(reader.getHeader().clockSteps()).hasSize(ClockStep.MAX_COUNT);
    for (Instant time : times) {
      assertThatThrownBy(() -> reader.findIndex(time))
          .hasMessageContaining("cannot restore the time");
    }
  }

  /** The archive is the same if all clocks were fast, and then corrected. */
  @Test
  @ExpectedToFail(value = "WRONG-479", withExceptions = AssertionError.class)
  void timeLongAfterAllClocksStepBackRestoresNoLaterEntry() throws Exception {
    appendCommands(5, true);
    setErrors(-20_000, true);
    appendCommands(10, true);
    Map<Instant, Long> indexes = appendCommands(1, true);
    appendCommands(10, true);

    verifyIndexes(indexes);
  }

  @Test
  void timeThatAFastClockShowedEarlierIsThatOfTheRightClock() throws Exception {
    setErrors(100_000, false);
    appendCommands(30, true);
    setErrors(0, false);
    appendCommands(1, true);
    Map<Instant, Long> indexes = appendCommands(10, true);
    appendCommands(1, true);

    verifyIndexes(indexes);
  }

  @Test
  void timeWhileTheLeaderClockWasFastIsRefused() throws Exception {
    appendCommands(2, true);
    setErrors(YEAR_MILLIS, false);
    Instant time = appendCommands(5, true).keySet().iterator().next();
    assertThatThrownBy(() -> run.openReader().findIndex(time))
        .hasMessageContaining("the leader's clock was ahead");

    setErrors(0, false);
    appendCommands(2, true);
    assertThatThrownBy(() -> run.openReader().findIndex(time))
        .hasMessageContaining("the leader's clock was ahead");
  }

  @Test
  void logTimeDatesTheEntriesOfASlowLeaderClockUnlessItOmitsAnOutage() throws Exception {
    appendCommands(2, true);
    setErrors(-YEAR_MILLIS, false);
    Map<Instant, Long> indexes = appendCommands(5, true);
    Instant outageTime = Instant.ofEpochMilli(cluster.nowMillis + 60_000);
    cluster.advanceTime(Duration.ofMinutes(2));
    cluster.outageMillis += Duration.ofMinutes(2).toMillis();
    appendCommands(20, true);

    verifyIndexes(indexes);
    assertThatThrownBy(() -> run.openReader().findIndex(outageTime))
        .hasMessageContaining("the leader's clock was behind");
  }

  @Test
  void timeThatAFastClockShowedWhileTheWriterWasDownIsRefused() throws Exception {
    appendCommands(1, true);
    setErrors(100_000, false);
    appendCommands(30, false);
    setErrors(0, false);
    Map<Instant, Long> indexes = appendCommands(10, false);
    appendCommands(1, true);

    for (Instant time : indexes.keySet()) {
      assertThatThrownBy(() -> run.openReader().findIndex(time))
          .hasMessageContaining("the leader's clock was ahead");
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {-1, 1})
  void wrongClockOfTheSourceOrTheWriterChangesNoIndex(long sign) throws Exception {
    cluster.sourceErrorMillis = sign * YEAR_MILLIS;
    Map<Instant, Long> indexes = appendCommands(5, true);
    cluster.sourceErrorMillis = 0;
    run.writerErrorMillis = sign * YEAR_MILLIS;
    indexes.putAll(appendCommands(5, true));
    appendCommands(1, true);

    verifyIndexes(indexes);
  }

  @Test
  void timeInAnOutageHasTheLastIndexBeforeIt() throws Exception {
    long index = run.archiveCommand();
    Instant time = Instant.ofEpochMilli(cluster.nowMillis + 60_000);
    cluster.advanceTime(Duration.ofMinutes(2));
    cluster.outageMillis += Duration.ofMinutes(2).toMillis();
    appendCommands(20, true);

    assertThat(run.openReader().findIndex(time)).isEqualTo(index);
  }

  @Test
  void futureEntryCostsNoScanAndNoTimeAfterItIsPruned() throws Exception {
    setErrors(YEAR_MILLIS, false);
    appendCommands(1, true);
    setErrors(0, false);
    appendCommands(300, true);
    Map<Instant, Long> indexes = appendCommands(1, true);
    AtomicInteger readCount = new AtomicInteger();
    run.store.readListener = _ -> readCount.incrementAndGet();
    verifyIndexes(indexes);
    assertThat(readCount.get()).isLessThan(150);

    run.retention = Duration.ofMinutes(1);
    run.restartWriter();
    run.runWriter(Duration.ofMinutes(3));
    indexes = appendCommands(3, true);
    appendCommands(1, true);
    verifyIndexes(indexes);
    assertThatThrownBy(
            () -> run.openReader().findIndex(Instant.ofEpochMilli(cluster.nowMillis + 1)))
        .hasMessageContaining("cannot restore the time");
  }

  /** OTHER-388. */
  @Test
  void listedTimesAreAccepted() throws Exception {
    run.archiveCommand();
    run.appendCommand();
    run.appendCommand();
    cluster.expireFeed();
    run.runSteps();
    cluster.sourceErrorMillis = -2000;
    run.archiveCommand();

    ArchiveReader reader = run.openReader();
    assertThat(reader.listRanges()).hasSize(2);
    for (ArchiveReader.Range range : reader.listRanges()) {
      assertThat(reader.findIndex(range.firstTime())).isEqualTo(range.firstIndex());
      assertThat(reader.findIndex(range.lastTime())).isEqualTo(range.lastIndex());
    }
  }

  /** Afterwards each header reads as that of 0.1.0 does. */
  private void removeFieldsOfFormat2() throws IOException {
    for (long number : run.archive.listSegments(0, Archive.MAX_SEGMENT)) {
      Archive.Segment segment = run.archive.readSegment(number);
      SegmentHeader full = segment.header();
      var header =
          new SegmentHeader(
              full.origin(),
              number,
              full.writerId(),
              full.lastEntryDigest(),
              full.previousEntryMillis(),
              full.completeMillis(),
              /* uptimeMillis= */ 0,
              /* clockSteps= */ List.of(),
              full.timelines());
      byte[] object =
          ObjectCodec.encodeObject(
              output -> {
                header.writeTo(output);
                for (AppliedEntry record : segment.records()) {
                  BackupFormat.writeRecord(output, record);
                }
                output.writeByte(BackupFormat.END_OF_FEED);
              });
      run.store.replaceObject(Archive.getSegmentKey(number), object);
      run.archive.writeHead(header, null);
    }
  }

  private void setErrors(long errorMillis, boolean onAllClocks) {
    cluster.leaderErrorMillis = errorMillis;
    if (onAllClocks) {
      cluster.sourceErrorMillis = errorMillis;
      run.writerErrorMillis = errorMillis;
    }
  }

  /** Returns a real time after each command, and the command's index. */
  private Map<Instant, Long> appendCommands(int count, boolean writerRuns) throws IOException {
    Map<Instant, Long> indexes = new LinkedHashMap<>();
    for (int slot = 0; slot < count; slot++) {
      cluster.advanceTime(Duration.ofSeconds(6));
      long index = run.appendCommand();
      indexes.put(Instant.ofEpochMilli(cluster.nowMillis + 500), index);
      if (writerRuns) {
        run.followFeed();
      }
    }
    return indexes;
  }

  private void verifyIndexes(Map<Instant, Long> indexes) throws IOException {
    ArchiveReader reader = run.openReader();
    for (var expected : indexes.entrySet()) {
      assertThat(reader.findIndex(expected.getKey())).isEqualTo(expected.getValue());
    }
  }

  private void verifyIndexesOrRefusals(Map<Instant, Long> indexes) throws IOException {
    ArchiveReader reader = run.openReader();
    for (var expected : indexes.entrySet()) {
      try {
        assertThat(reader.findIndex(expected.getKey())).isEqualTo(expected.getValue());
      } catch (ArchiveException refusal) {
        assertThat(refusal).hasMessageContaining("cannot restore the time");
      }
    }
  }
}
