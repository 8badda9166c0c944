package io.sunlog.core.read;

import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.apply.ApplierFixture;
import io.sunlog.core.apply.EchoStateMachine;
import io.sunlog.core.log.Payload;
import io.sunlog.statemachine.PendingCommands;
import org.junit.jupiter.api.Test;

class ConflictIndexTest {
  private static final int BACKLOG_ENTRY_COUNT = 10_000;
  private static final int READ_COUNT = 100_000;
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

  @Test
  void manyReadsOfALongBacklogTakeBoundedWorkAndAreTreatedAsConflicting() {
    CountingStateMachine stateMachine = new CountingStateMachine();
    ApplierFixture fixture = ApplierFixture.createFixture(stateMachine);
    for (int count = 0; count < BACKLOG_ENTRY_COUNT; count++) {
      fixture.log().appendNew(1, new Payload.ScheduledCommand(new byte[1]));
    }
    ConflictIndex conflicts = new ConflictIndex(fixture.log(), fixture.applier());

    conflicts.renewBudget();
    assertThat(conflicts.findLastConflict(QUERY, BACKLOG_ENTRY_COUNT))
        .isEqualTo(ConflictIndex.NO_CONFLICT);
    for (int count = 0; count < READ_COUNT; count++) {
      conflicts.findLastConflict(QUERY, BACKLOG_ENTRY_COUNT);
    }
    assertThat(conflicts.findLastConflict(QUERY, BACKLOG_ENTRY_COUNT))
        .isEqualTo(BACKLOG_ENTRY_COUNT);
    assertThat(stateMachine.testCount).isLessThan(READ_COUNT / 10);

    conflicts.renewBudget();
    assertThat(conflicts.findLastConflict(QUERY, BACKLOG_ENTRY_COUNT))
        .isEqualTo(ConflictIndex.NO_CONFLICT);
  }
}
