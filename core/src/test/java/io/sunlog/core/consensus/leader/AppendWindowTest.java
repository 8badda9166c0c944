package io.sunlog.core.consensus.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.execution.Applier;
import io.sunlog.core.execution.ApplierFixture;
import io.sunlog.core.execution.EchoStateMachine;
import io.sunlog.core.execution.machine.BatchExecutor;
import io.sunlog.core.model.clock.ClockReading;
import io.sunlog.core.model.log.BatchOrigin;
import io.sunlog.core.model.log.ClientId;
import io.sunlog.core.model.log.CommandBatch;
import io.sunlog.core.model.log.CommandBatchBuilder;
import io.sunlog.core.model.log.Payload;
import io.sunlog.core.model.support.Timeouts;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;

/** Bursts of commands of two bytes, which are costly unless their second byte is 0. */
final class AppendWindowTest {
  private static final byte[] CHEAP_COMMAND = {1, 0};
  private static final byte[] COSTLY_OF_THE_SAME_KIND = {1, 1};
  private static final byte[] COSTLY_OF_ANOTHER_KIND = {2, 1};
  private static final int BATCH_COMMAND_COUNT = 1000;
  private static final long WRITE_NANOS_PER_RESULT = 10 * Timeouts.MILLISECOND;
  private static final long MAX_WRITE_GAP_NANOS = 10_000 * Timeouts.MILLISECOND;

  private long executionNanos;
  private long costlyCommandNanos;
  private int costlyResultBytes;
  private long costlyEstimateNanos;
  private long clientCount;

  private final ApplierFixture fixture =
      ApplierFixture.createFixture(
          new EchoStateMachine() {
            @Override
            public byte[] apply(long index, long logTimeMillis, byte[] command) {
              executionNanos += command[1] * costlyCommandNanos;
              return new byte[command[1] * costlyResultBytes];
            }

            @Override
            public long estimateCommandNanos(byte[] command) {
              return command[1] * costlyEstimateNanos;
            }
          },
          new BatchExecutor() {
            @Override
            public LongSupplier getClock() {
              return () -> executionNanos;
            }

            @Override
            public RunningBatch startBatch(Batch batch) {
              return NONE.startBatch(batch);
            }
          });
  private final AppendWindow window =
      new AppendWindow(fixture.context(), fixture.local(), fixture.applier());

  @Test
  void firstWindowOfLargeResultsAfterCheapCommandsIsAppliedWithinTenSeconds() {
    costlyResultBytes = 1 << 20;
    executeCheapCommands();

    assertThat(fillWindow(COSTLY_OF_ANOTHER_KIND) * WRITE_NANOS_PER_RESULT)
        .isBetween(WRITE_NANOS_PER_RESULT, MAX_WRITE_GAP_NANOS);
  }

  @Test
  void firstWindowOfTheSlowestCommandsAfterCheapOnesIsAppliedWithinTenSeconds() {
    costlyCommandNanos = Timeouts.CONTACT_TIMEOUT_NANOS;
    executeCheapCommands();

    fillWindow(COSTLY_OF_ANOTHER_KIND);
    applyWindow();

    assertThat(executionNanos).isBetween(costlyCommandNanos, MAX_WRITE_GAP_NANOS);
  }

  @Test
  void estimateOfTheStateMachineLimitsCommandsThatResembleCheapOnes() {
    costlyEstimateNanos = WRITE_NANOS_PER_RESULT;
    executeCheapCommands();

    assertThat(fillWindow(COSTLY_OF_THE_SAME_KIND)).isBetween(1L, 20L);
  }

  @Test
  void costOfACommandIncludesTheWriteOfItsResultToTheFeed() {
    costlyResultBytes = 1 << 20;

    fillWindow(COSTLY_OF_ANOTHER_KIND);
    applyWindow();

    assertThat(fixture.applier().getCosts().estimateNanos(COSTLY_OF_ANOTHER_KIND))
        .isBetween(WRITE_NANOS_PER_RESULT / 2, WRITE_NANOS_PER_RESULT * 3 / 2);
  }

  /** No leader can tell them from the cheap ones before they commit. */
  @Test
  void costlyCommandsThatResembleCheapOnesGetOnlyOneLargeWindow() {
    costlyCommandNanos = 60 * Timeouts.MILLISECOND;
    long cheapCount = executeCheapCommands();

    assertThat(fillWindow(COSTLY_OF_THE_SAME_KIND)).isLessThan(2 * cheapCount);
    applyWindow();

    assertThat(fillWindow(COSTLY_OF_THE_SAME_KIND)).isBetween(1L, 16L);
  }

  @Test
  void costlyCommandsAfterAFewCheapOnesAreAppliedWithinTenSeconds() {
    costlyCommandNanos = 60 * Timeouts.MILLISECOND;
    for (int count = 0; count < 100; count++) {
      CommandBatchBuilder builder = new CommandBatchBuilder();
      builder.addCommand(
          new Payload.ClientCommand(new ClientId(0, ++clientCount), 1, 0, CHEAP_COMMAND), 1);
      CommandBatch batch = builder.build(BatchOrigin.NONE);
      if (window.checkRoom() && window.admitCommands(batch, 0, /* divisible= */ true) > 0) {
        fixture.log().appendBatch(1, batch, null);
      }
      applyWindow();
    }

    assertThat(fillWindow(COSTLY_OF_THE_SAME_KIND) * costlyCommandNanos)
        .isLessThan(MAX_WRITE_GAP_NANOS);
  }

  @Test
  void measurementCoversNoCommandAfterAnIdlePeriod() {
    executeCheapCommands();

    fixture.context().advanceClocks(new ClockReading(MAX_WRITE_GAP_NANOS, MAX_WRITE_GAP_NANOS));

    assertThat(fillWindow(COSTLY_OF_THE_SAME_KIND)).isEqualTo(16);
  }

  private long executeCheapCommands() {
    long count = 0;
    for (int round = 0; round < 5; round++) {
      count += fillWindow(CHEAP_COMMAND);
      applyWindow();
    }
    assertThat(count).isGreaterThan(6000);
    return count;
  }

  /** Appends copies of {@code command} until the window is full, and returns their number. */
  private long fillWindow(byte[] command) {
    long firstIndex = fixture.log().getLastIndex();
    while (window.checkRoom()) {
      CommandBatchBuilder builder = new CommandBatchBuilder();
      for (int count = 0; count < BATCH_COMMAND_COUNT; count++) {
        builder.addCommand(
            new Payload.ClientCommand(new ClientId(0, ++clientCount), 1, 0, command), 1);
      }
      CommandBatch batch = builder.build(BatchOrigin.NONE);
      int admittedCount = window.admitCommands(batch, 0, /* divisible= */ true);
      if (admittedCount > 0) {
        fixture.log().appendBatch(1, batch.sliceCommands(0, admittedCount), null);
      }
    }
    return fixture.log().getLastIndex() - firstIndex;
  }

  private void applyWindow() {
    Applier applier = fixture.applier();
    fixture.log().commitThrough(fixture.log().getLastIndex());
    while (applier.getAppliedIndex() < fixture.log().getCommitIndex()) {
      applier.applyCommitted();
      applier.pollBackgroundWork();
      fixture.mutable().disk().completeFeedWrites(fixture.log().getCommitIndex());
    }
  }
}
