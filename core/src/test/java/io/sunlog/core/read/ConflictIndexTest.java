package io.sunlog.core.read;

import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.execution.Applier;
import io.sunlog.core.execution.ApplierFixture;
import io.sunlog.core.execution.EchoStateMachine;
import io.sunlog.core.execution.ManualExecutor;
import io.sunlog.core.execution.machine.SelectedQueries;
import io.sunlog.core.model.clock.ClockReading;
import io.sunlog.core.model.log.Payload;
import io.sunlog.core.model.request.QueryBatch;
import io.sunlog.core.model.request.ResultSink;
import io.sunlog.core.model.support.Timeouts;
import io.sunlog.statemachine.PendingCommands;
import org.junit.jupiter.api.Test;

class ConflictIndexTest {
  private static final int BACKLOG_ENTRY_COUNT = 10_000;
  private static final int BATCH_SIZE = 100;
  private static final byte[] QUERY = {};

  /** Counts its conflict tests, which all find none. */
  private static final class CountingStateMachine extends EchoStateMachine
      implements PendingCommands {
    int testCount;

    @Override
    public PendingCommands createPendingCommands() {
      return this;
    }

    @Override
    public void addCommand(long id, byte[] command) {}

    @Override
    public void removeCommand(long id) {}

    @Override
    public long findConflict(byte[] query, long throughId) {
      testCount++;
      return NO_CONFLICT;
    }
  }

  private final CountingStateMachine stateMachine = new CountingStateMachine();
  private final ManualExecutor executor = new ManualExecutor();
  private final ApplierFixture fixture = ApplierFixture.createFixture(stateMachine, executor);
  private final Applier applier = fixture.applier();
  private final ConflictIndex conflicts = new ConflictIndex(fixture.log(), applier, (_, _) -> {});

  ConflictIndexTest() {
    for (int count = 0; count < BACKLOG_ENTRY_COUNT; count++) {
      fixture.log().appendNew(1, new Payload.ScheduledCommand(new byte[1]));
    }
  }

  @Test
  void manyReadsOfALongBacklogTakeBoundedWorkAndAreTreatedAsConflicting() {
    SelectedQueries first = offerReads();
    for (int count = 0; count < 1000; count++) {
      offerReads();
    }
    SelectedQueries last = offerReads();
    finishQueuedWork();

    assertThat(first.isCompleted()).isTrue();
    assertThat(last.isCompleted()).isFalse();
    assertThat(stateMachine.testCount).isLessThan(100 * BATCH_SIZE);

    SelectedQueries later = offerReads();
    finishQueuedWork();
    assertThat(later.isCompleted()).isTrue();
  }

  @Test
  void delayInTheQueueSuspendsTestsTemporarily() {
    offerReads();
    applier.executeQueuedWork();
    setTimeMillis(60);
    SelectedQueries duringDelay = offerReads();
    finishQueuedWork();
    SelectedQueries afterDelay = offerReads();
    finishQueuedWork();

    assertThat(duringDelay.isCompleted()).isFalse();
    assertThat(afterDelay.isCompleted()).isFalse();
    assertThat(stateMachine.testCount).isEqualTo(BATCH_SIZE);

    setTimeMillis(300);
    SelectedQueries later = offerReads();
    finishQueuedWork();
    assertThat(later.isCompleted()).isTrue();
  }

  private SelectedQueries offerReads() {
    QueryBatch.Builder builder = new QueryBatch.Builder();
    for (int count = 0; count < BATCH_SIZE; count++) {
      builder.addQuery(QUERY, stateMachine.getQueryScope(QUERY));
    }
    SelectedQueries reads = new SelectedQueries(builder.buildBatch(null, ResultSink.NONE), null);
    conflicts.offerReads(reads, BACKLOG_ENTRY_COUNT);
    return reads;
  }

  private void finishQueuedWork() {
    applier.executeQueuedWork();
    executor.runBatches();
    applier.pollBackgroundWork();
  }

  private void setTimeMillis(long millis) {
    long nanos = millis * Timeouts.MILLISECOND;
    fixture.context().advanceClocks(new ClockReading(nanos, nanos));
  }
}
