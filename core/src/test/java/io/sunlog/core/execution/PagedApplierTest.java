package io.sunlog.core.execution;

import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.execution.machine.BatchExecutor;
import io.sunlog.core.execution.machine.SelectedQueries;
import io.sunlog.core.model.disk.DiskEvent;
import io.sunlog.core.model.disk.DiskRequest;
import io.sunlog.core.model.log.BatchOrigin;
import io.sunlog.core.model.log.CommandBatchBuilder;
import io.sunlog.core.model.log.Payload;
import io.sunlog.core.model.quorum.Membership;
import io.sunlog.core.model.request.Outcome;
import io.sunlog.core.model.request.QueryBatch;
import io.sunlog.core.model.request.ResultBatch;
import io.sunlog.core.model.support.Limits;
import io.sunlog.core.tuning.ReadStrategy;
import io.sunlog.statemachine.PagedStateMachineFactory;
import io.sunlog.statemachine.Pager;
import io.sunlog.statemachine.StateMachine;
import io.sunlog.statemachine.StoredBytes;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** An applier whose state has one unit. */
final class PagedApplierTest {
  private final class PagedMachine extends EchoStateMachine implements PagedStateMachineFactory {
    @Override
    public byte[] apply(long index, long logTimeMillis, byte[] command) {
      snapshotOverdue |= commandsSpill;
      return command;
    }

    @Override
    public byte[] executeQuery(byte[] query) {
      if (evictsDamagedUnit) {
        resident = false;
        throw new UncheckedIOException(new IOException("the unit cannot be loaded"));
      }
      return query;
    }

    @Override
    public Optional<Pager> getPager() {
      return Optional.of(createPager());
    }

    @Override
    public StateMachine openSnapshot(StoredBytes content) {
      return this;
    }

    @Override
    public void verifySnapshot(DataInputStream input) {}
  }

  private boolean resident = true;
  private boolean snapshotOverdue;
  private boolean commandsSpill;
  private boolean evictsDamagedUnit;

  private final List<ResultBatch> answers = new ArrayList<>();
  private final ApplierFixture fixture =
      ApplierFixture.createFixture(
          new PagedMachine(),
          BatchExecutor.NONE,
          new Membership(List.of(new Membership.Member("only-1", "only"))),
          Limits.DEFAULT.withHeapBytes(256 << 20));
  private final Applier applier = fixture.applier();

  @Test
  void queryWhoseDamagedUnitIsEvictedAtTheLastMomentWaitsForALoad() {
    evictsDamagedUnit = true;
    queueQuery();
    assertThat(answers).isEmpty();

    evictsDamagedUnit = false;
    assertQueryIsAnsweredAfterALoad();
  }

  /** CRASH-480: the parts that the snapshot is saving would spill a second time. */
  @Test
  void queryLoadsNothingWhileASnapshotIsOverdue() {
    resident = false;
    snapshotOverdue = true;
    queueQuery();
    assertThat(fixture.diskRequests()).isEmpty();

    snapshotOverdue = false;
    runFlushes();
    assertQueryIsAnsweredAfterALoad();
  }

  /** CRASH-480: the entry would spill the successors of the parts that the snapshot is saving. */
  @Test
  void noEntryIsQueuedBehindACapture() {
    appendCommands(1);
    applier.captureSnapshot(_ -> {});

    applier.applyCommitted();
    assertThat(applier.getQueuedPosition().index()).isZero();

    runFlushes();
    assertThat(applier.getAppliedIndex()).isEqualTo(1);
  }

  @Test
  void replayOfASmallStateQueuesNoMoreIndexesThanTheHeapCanKeepAsChangedUnits() {
    for (int count = 0; count < 100; count++) {
      appendCommands(1024);
    }
    commandsSpill = true;

    runFlushes();

    assertThat(applier.getAppliedIndex()).isEqualTo(8192);
  }

  private void assertQueryIsAnsweredAfterALoad() {
    resident = true;
    var load = (DiskRequest.LoadUnits) fixture.diskRequests().getLast();
    applier.getLoads().completeLoad(new DiskEvent.UnitsLoaded(load, null));
    runFlushes();
    assertThat(answers.getFirst().getOutcome(0)).isInstanceOf(Outcome.Answered.class);
  }

  private void appendCommands(int commandCount) {
    CommandBatchBuilder builder = new CommandBatchBuilder();
    for (int count = 0; count < commandCount; count++) {
      builder.addCommand(new Payload.ScheduledCommand(new byte[1]), 1);
    }
    fixture.log().appendBatch(1, builder.build(BatchOrigin.NONE), null);
    fixture.log().commitThrough(fixture.log().getLastIndex());
  }

  private void queueQuery() {
    QueryBatch.Builder builder = new QueryBatch.Builder();
    builder.addQuery(new byte[1], 1);
    QueryBatch batch = builder.buildBatch(null, applier.createProtocolSink(answers::add));
    applier.getQueries().queueReads(new SelectedQueries(batch, null), ReadStrategy.REGIONAL);
    runFlushes();
  }

  private void runFlushes() {
    for (int count = 0; count < 3; count++) {
      applier.applyCommitted();
      applier.executeQueuedWork();
      applier.pollBackgroundWork();
    }
  }

  private Pager createPager() {
    return (Pager)
        Proxy.newProxyInstance(
            Pager.class.getClassLoader(),
            new Class<?>[] {Pager.class},
            (_, method, _) ->
                switch (method.getName()) {
                  case "isFullyResident", "isScopeResident" -> resident;
                  case "isSnapshotOverdue" -> snapshotOverdue;
                  case "findQueryLoads" -> resident ? List.of() : List.of("unit");
                  case "reserveForQuery" -> Optional.<Runnable>of(() -> {});
                  case "getResidentBytes" -> 0L;
                  case "setResidentLimit", "evictUnits", "recordUpcomingScope" -> null;
                  case "toString" -> "pager";
                  case "hashCode" -> 0;
                  case "equals" -> true;
                  default -> throw new UnsupportedOperationException(method.getName());
                });
  }
}
