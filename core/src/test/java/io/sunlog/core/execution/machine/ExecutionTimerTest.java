package io.sunlog.core.execution.machine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.sunlog.core.execution.session.SessionTable;
import io.sunlog.core.model.log.AppliedEntry;
import io.sunlog.core.model.log.CommandKinds;
import org.junit.jupiter.api.Test;

class ExecutionTimerTest {
  private static final byte[] COMMAND = {1};

  private long nowNanos;
  private int readingCount;
  private final ExecutionTimer timer = new ExecutionTimer(this::readClock);

  @Test
  void shortCommandsShareReadingsAndKeepTheirTimeApartFromOtherKinds() {
    timer.startCommands();
    for (int count = 0; count < 100; count++) {
      executeCommand(4000, 3000);
    }
    executeCommand(0, 70_000);
    executeCommand(4000, 3000);
    timer.finishCommands();

    assertThat(readingCount).isLessThanOrEqualTo(10);
    assertThat(timer.getCommandCount()).isEqualTo(102);
    assertThat(timer.takeCosts())
        .extracting(KindCost::getKind, KindCost::getCommandCount, KindCost::getNanos)
        .containsExactly(
            tuple(CommandKinds.ESTIMATED, 101L, 303_000L),
            tuple(CommandKinds.computeKind(COMMAND), 1L, 70_000L));
  }

  @Test
  void commandWithALongEstimateEndsItsSlice() {
    timer.startRun(true);
    timer.startCommands();

    executeCommand(1_000_000, 30_000_000);

    assertThat(timer.hasCommandEndedSlice()).isTrue();
  }

  private void executeCommand(long estimateNanos, long durationNanos) {
    timer.startCommand(estimateNanos);
    nowNanos += durationNanos;
    timer.recordCommand(
        COMMAND,
        estimateNanos,
        new SessionTable.Execution(AppliedEntry.Disposition.EXECUTED, 1, new byte[0]));
  }

  private long readClock() {
    readingCount++;
    return nowNanos;
  }
}
