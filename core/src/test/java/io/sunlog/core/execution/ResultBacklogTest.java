package io.sunlog.core.execution;

import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.execution.machine.BatchExecutor;
import io.sunlog.core.model.log.BatchOrigin;
import io.sunlog.core.model.log.CommandBatchBuilder;
import io.sunlog.core.model.log.IntentId;
import io.sunlog.core.model.log.LogEntry;
import io.sunlog.core.model.log.LogPosition;
import io.sunlog.core.model.log.Payload;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Commands of one byte whose results have 1 MiB. */
class ResultBacklogTest {
  private static final int COMMAND_COUNT = 100;

  /** The feed's backlog of 16 MiB, and the results between two suspensions. */
  private static final int MAX_UNWRITTEN_COUNT = 24;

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
      fixture.mutable().disk().completeFeedWrites(writtenCount);
    }
    runUntilIdle(applier);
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
