package io.sunlog.core.execution;

import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.execution.machine.BatchExecutor;
import io.sunlog.core.model.clock.ClockReading;
import io.sunlog.core.model.log.BatchOrigin;
import io.sunlog.core.model.log.CommandBatchBuilder;
import io.sunlog.core.model.log.IntentId;
import io.sunlog.core.model.log.LogEntry;
import io.sunlog.core.model.log.LogPosition;
import io.sunlog.core.model.log.Payload;
import io.sunlog.core.model.support.Timeouts;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Commands of one byte whose results have 1 MiB. */
class ResultBacklogTest {
  private static final int COMMAND_COUNT = 100;

  /** The feed's backlog of 16 MiB, and the results between two suspensions. */
  private static final int MAX_UNWRITTEN_COUNT = 24;

  private static final long WRITE_NANOS_PER_RESULT = 10 * Timeouts.MILLISECOND;

  private final ManualExecutor executor = new ManualExecutor();
  private final List<Long> executedIndexes = new ArrayList<>();
  private final EchoStateMachine stateMachine =
      new EchoStateMachine() {
        @Override
        public byte[] apply(long index, long logTimeMillis, byte[] command) {
          executedIndexes.add(index);
          return new byte[1 << 20];
        }
      };

  @ParameterizedTest
  @CsvSource({"1,false", "1,true", "20,true", "100,false", "100,true"})
  void executionWaitsForTheFeedAndLaterTasksWaitForIt(int batchSize, boolean inBackground) {
    ApplierFixture fixture =
        ApplierFixture.createFixture(stateMachine, inBackground ? executor : BatchExecutor.NONE);
    Applier applier = fixture.applier();
    for (int count = 0; count < COMMAND_COUNT; count += batchSize) {
      commitBatch(fixture, batchSize);
      applier.applyCommitted();
    }
    long queuedIndex = applier.getQueuedPosition().index();
    List<Integer> observedCounts = new ArrayList<>();
    applier.addTask(_ -> observedCounts.add(executedIndexes.size()));

    executeWithinBacklog(fixture);

    assertThat(executedIndexes).hasSize(COMMAND_COUNT).isSorted().doesNotHaveDuplicates();
    assertThat(applier.getAppliedIndex()).isEqualTo(COMMAND_COUNT);
    assertThat(observedCounts).containsExactly((int) queuedIndex);
  }

  @ParameterizedTest
  @CsvSource({"false", "true"})
  void snapshotInstallWaitsForTheFeedToTakeTheQueuedResults(boolean inBackground) {
    ApplierFixture source = ApplierFixture.createFixture(new EchoStateMachine());
    commitBatch(source, 3 * COMMAND_COUNT);
    runUntilIdle(source.applier());
    ApplierFixture fixture =
        ApplierFixture.createFixture(stateMachine, inBackground ? executor : BatchExecutor.NONE);
    Applier applier = fixture.applier();
    commitBatch(fixture, COMMAND_COUNT);
    applier.applyCommitted();
    commitBatch(fixture, COMMAND_COUNT);

    applier.runAfterQueuedWork(() -> applier.installState(source.applier().getState()));
    executeWithinBacklog(fixture);

    assertThat(executedIndexes).hasSize(COMMAND_COUNT);
    assertThat(applier.getAppliedIndex()).isEqualTo(3 * COMMAND_COUNT);
  }

  @Test
  void imageOfASuspendedEntryHasTheIndexOfItsLastExecutedCommand() {
    ApplierFixture fixture = ApplierFixture.createFixture(stateMachine);
    commitBatch(fixture, COMMAND_COUNT);

    runUntilIdle(fixture.applier());

    assertThat(fixture.applier().getAppliedIndex()).isZero();
    assertThat(fixture.applier().captureStateMachine().index())
        .isEqualTo(executedIndexes.getLast());
  }

  @Test
  void costOfACommandIncludesTheWaitOfItsResultForTheFeed() {
    ApplierFixture fixture = ApplierFixture.createFixture(stateMachine);
    commitBatch(fixture, COMMAND_COUNT);

    executeAtWriteRate(fixture);

    assertThat(fixture.applier().getCosts().getMeanNanos())
        .isBetween(0.5 * WRITE_NANOS_PER_RESULT, 1.5 * WRITE_NANOS_PER_RESULT);
  }

  @Test
  @ExpectedToFail(value = "HANG-53", withExceptions = AssertionError.class)
  void firstWindowAfterCheapCommandsIsAppliedWithinTenSeconds() {
    ApplierFixture fixture = ApplierFixture.createFixture(stateMachine);
    CommandCosts costs = new CommandCosts(fixture.context(), true);
    costs.recordExecution(6_000, 0);
    for (long count = costs.estimateCommandCount(166 * Timeouts.MILLISECOND); count > 0; count--) {
      commitBatch(fixture, 1);
    }

    assertThat(executeAtWriteRate(fixture)).isLessThan(10_000 * Timeouts.MILLISECOND);
  }

  @Test
  void partsOfAnEntryExpandToItsCommands() {
    IntentId intent = new IntentId(new LogPosition(3, 2), 50);
    LogEntry entry =
        LogEntry.create(7, 3, 1000, createBuilder(10).build(BatchOrigin.NONE), intent)
            .withWallTime(2000);

    List<LogEntry> commands = new ArrayList<>(entry.sliceCommands(0, 4).expandCommands());
    commands.addAll(LogEntry.wrap(entry.sliceCommands(4, 10).getEncoded()).expandCommands());

    assertThat(commands).isEqualTo(entry.expandCommands());
  }

  private void executeWithinBacklog(ApplierFixture fixture) {
    Applier applier = fixture.applier();
    int writtenCount = 0;
    while (writtenCount < COMMAND_COUNT) {
      runUntilIdle(applier);
      assertThat(executedIndexes.size() - writtenCount).isBetween(1, MAX_UNWRITTEN_COUNT);
      writtenCount = executedIndexes.size();
      fixture.local().disk().getFeed().completeWrites(writtenCount);
    }
    runUntilIdle(applier);
  }

  /** Applies the committed commands, and returns the time that the feed's writes took. */
  private long executeAtWriteRate(ApplierFixture fixture) {
    long nowNanos = 0;
    for (long index = 1;
        fixture.applier().getAppliedIndex() < fixture.log().getCommitIndex();
        index++) {
      runUntilIdle(fixture.applier());
      nowNanos += WRITE_NANOS_PER_RESULT;
      fixture.context().advanceClocks(new ClockReading(nowNanos, nowNanos));
      fixture.local().disk().getFeed().completeWrites(index);
    }
    return nowNanos;
  }

  private void runUntilIdle(Applier applier) {
    do {
      applier.applyCommitted();
      applier.executeQueuedWork();
      executor.runBatches();
      applier.pollBackgroundWork();
    } while (applier.hasWork());
  }

  private static void commitBatch(ApplierFixture fixture, int commandCount) {
    fixture.log().appendBatch(1, createBuilder(commandCount).build(BatchOrigin.NONE), null);
    fixture.log().commitThrough(fixture.log().getLastIndex());
  }

  private static CommandBatchBuilder createBuilder(int commandCount) {
    CommandBatchBuilder builder = new CommandBatchBuilder();
    for (int ordinal = 0; ordinal < commandCount; ordinal++) {
      builder.addCommand(new Payload.ScheduledCommand(new byte[] {(byte) ordinal}), 1);
    }
    return builder;
  }
}
