package io.sunlog.core.execution;

import io.sunlog.core.execution.machine.AppliedState;
import io.sunlog.core.execution.machine.BatchExecutor;
import io.sunlog.core.execution.machine.StateLoader;
import io.sunlog.core.model.clock.ClockReading;
import io.sunlog.core.model.disk.DiskRequest;
import io.sunlog.core.model.disk.RecoveredState;
import io.sunlog.core.model.message.Message;
import io.sunlog.core.model.quorum.Membership;
import io.sunlog.core.model.support.Limits;
import io.sunlog.core.state.LocalState;
import io.sunlog.core.state.MutableState;
import io.sunlog.core.state.context.Effects;
import io.sunlog.core.state.context.ProtocolEvent;
import io.sunlog.core.state.context.ReplicaContext;
import io.sunlog.core.state.context.ReplicaOptions;
import io.sunlog.core.state.durable.ReplicatedLog;
import io.sunlog.core.tuning.TuningPolicy;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/** The empty log and the applier of a replica that has no peers and no disk. */
public record ApplierFixture(
    ReplicaContext context,
    MutableState mutable,
    LocalState local,
    ReplicatedLog log,
    Applier applier,
    List<DiskRequest> diskRequests) {
  public static ApplierFixture createFixture(EchoStateMachine stateMachine) {
    return createFixture(stateMachine, BatchExecutor.NONE);
  }

  public static ApplierFixture createFixture(
      EchoStateMachine stateMachine, BatchExecutor executor) {
    return createFixture(
        stateMachine, executor, new Membership(List.of(new Membership.Member("only-1", "only"))));
  }

  /** The other members of {@code membership} never connect. */
  public static ApplierFixture createFixture(
      EchoStateMachine stateMachine, BatchExecutor executor, Membership membership) {
    return createFixture(stateMachine, executor, membership, Limits.DEFAULT);
  }

  static ApplierFixture createFixture(
      EchoStateMachine stateMachine, BatchExecutor executor, Membership membership, Limits limits) {
    ReplicaOptions options =
        new ReplicaOptions(membership, 0, 1, TuningPolicy.AUTOMATIC_WITH_LEASES, limits);
    List<DiskRequest> diskRequests = new ArrayList<>();
    ReplicaContext context =
        new ReplicaContext(
            options,
            new SplittableRandom(1),
            new RecordingEffects(diskRequests),
            new ClockReading(0, 0));
    AppliedState state = new StateLoader(stateMachine, limits).createEmptyState(membership);
    MutableState mutable = MutableState.recover(context, RecoveredState.EMPTY, state.getPrefix());
    LocalState local = mutable.createViews();
    return new ApplierFixture(
        context,
        mutable,
        local,
        mutable.log(),
        new Applier(
            context,
            local,
            mutable.createExecutionWriter(context),
            state,
            stateMachine,
            executor,
            new Applier.Listener() {}),
        diskRequests);
  }

  private record RecordingEffects(List<DiskRequest> diskRequests) implements Effects {
    @Override
    public void sendMessage(int recipients, Message message) {}

    @Override
    public void submitDiskRequest(DiskRequest request) {
      diskRequests.add(request);
    }

    @Override
    public void reportEvent(ProtocolEvent event, String detail) {}
  }
}
