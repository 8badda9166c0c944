package io.sunlog.core.read;

import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.apply.AppliedState;
import io.sunlog.core.apply.Applier;
import io.sunlog.core.apply.StateLoader;
import io.sunlog.core.disk.DiskRequest;
import io.sunlog.core.disk.RecoveredState;
import io.sunlog.core.host.BatchExecutor;
import io.sunlog.core.host.Effects;
import io.sunlog.core.host.Limits;
import io.sunlog.core.host.LocalState;
import io.sunlog.core.host.ProtocolEvent;
import io.sunlog.core.host.ReplicaContext;
import io.sunlog.core.host.ReplicaOptions;
import io.sunlog.core.log.Payload;
import io.sunlog.core.message.Message;
import io.sunlog.core.quorum.Membership;
import io.sunlog.core.tuning.TuningPolicy;
import io.sunlog.statemachine.PendingCommands;
import io.sunlog.statemachine.Snapshot;
import io.sunlog.statemachine.StateMachine;
import io.sunlog.statemachine.StateMachineFactory;
import java.io.DataInputStream;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class ConflictIndexTest {
  private static final int BACKLOG_ENTRY_COUNT = 10_000;
  private static final int READ_COUNT = 100_000;
  private static final byte[] QUERY = {};

  /** Puts everything into one scope, and counts its conflict tests, which all find none. */
  private static final class CountingStateMachine
      implements StateMachine, StateMachineFactory, PendingCommands {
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

    @Override
    public long getCommandScope(byte[] command) {
      return 1;
    }

    @Override
    public long getQueryScope(byte[] query) {
      return 1;
    }

    @Override
    public byte[] apply(long index, long logTimeMillis, byte[] command) {
      return command;
    }

    @Override
    public byte[] executeQuery(byte[] query) {
      return query;
    }

    @Override
    public Snapshot captureSnapshot() {
      return _ -> {};
    }

    @Override
    public StateMachine createEmpty() {
      return this;
    }

    @Override
    public StateMachine restoreSnapshot(DataInputStream input) {
      return this;
    }
  }

  private static final class IgnoredEffects implements Effects {
    @Override
    public void sendMessage(int recipients, Message message) {}

    @Override
    public void submitDiskRequest(DiskRequest request) {}

    @Override
    public void reportEvent(ProtocolEvent event, String detail) {}
  }

  @Test
  void manyReadsOfALongBacklogTakeBoundedWorkAndAreTreatedAsConflicting() {
    Membership membership = new Membership(List.of(new Membership.Member("only-1", "only")));
    ReplicaOptions options =
        new ReplicaOptions(membership, 0, 1, TuningPolicy.AUTOMATIC, Limits.DEFAULT);
    ReplicaContext context =
        new ReplicaContext(options, new SplittableRandom(1), new IgnoredEffects(), 0);
    CountingStateMachine stateMachine = new CountingStateMachine();
    AppliedState state = new StateLoader(stateMachine, Limits.DEFAULT).createEmptyState(membership);
    LocalState local = LocalState.recover(context, RecoveredState.EMPTY, state.getPrefix());
    for (int count = 0; count < BACKLOG_ENTRY_COUNT; count++) {
      local.log().appendNew(1, new Payload.ScheduledCommand(new byte[1]));
    }
    ConflictIndex conflicts =
        new ConflictIndex(
            local.log(),
            new Applier(context, local, state, stateMachine, BatchExecutor.NONE, (_, _, _) -> {}));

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
