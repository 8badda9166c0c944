package io.sunlog.core.execution;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.model.clock.ClockReading;
import io.sunlog.core.model.disk.DiskEvent;
import io.sunlog.core.model.disk.DiskRequest;
import io.sunlog.core.model.log.BatchOrigin;
import io.sunlog.core.model.log.ClientId;
import io.sunlog.core.model.log.CommandBatchBuilder;
import io.sunlog.core.model.log.Payload;
import io.sunlog.core.model.support.Timeouts;
import io.sunlog.statemachine.Pager;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class StateLoadsTest {
  private static final int UNIT_COUNT = 1000;
  private static final int COMMANDS_PER_ENTRY = 100;

  private final ApplierFixture fixture = ApplierFixture.createFixture(new EchoStateMachine());
  private final StateLoads loads = fixture.applier().getLoads();
  private long clockNanos;

  @Test
  void replayPrefetchesMoreUnitsThanFitAtOnce() {
    loads.setPager(createColdPager());
    appendCommands();

    List<String> loadedUnits = new ArrayList<>();
    for (int flushCount = 0; flushCount < 5; flushCount++) {
      fixture.applier().applyCommitted();
      List<DiskRequest> requests = List.copyOf(fixture.diskRequests());
      fixture.diskRequests().clear();
      assertThat(requests).hasSizeLessThanOrEqualTo(256);
      for (DiskRequest request : requests) {
        var load = (DiskRequest.LoadUnits) request;
        loadedUnits.addAll(load.units());
        loads.completeLoad(new DiskEvent.UnitsLoaded(load, null));
      }
    }

    assertThat(loadedUnits)
        .containsExactlyElementsOf(
            IntStream.rangeClosed(1, UNIT_COUNT).mapToObj(Integer::toString).toList());
  }

  @Test
  void loadThatMakesProgressIsNoStalledDisk() {
    loads.loadForEntry(createColdPager(), List.of("first", "second"));
    var load = (DiskRequest.LoadUnits) fixture.diskRequests().getLast();

    for (int step = 0; step < 100; step++) {
      load.progress().run();
      runFlushAfter(Timeouts.DISK_STALL_TIMEOUT_NANOS / 20);
      assertThat(fixture.local().disk().isStalled()).isFalse();
    }
    for (int step = 0; step < 21; step++) {
      runFlushAfter(Timeouts.DISK_STALL_TIMEOUT_NANOS / 20);
    }

    assertThat(fixture.local().disk().isStalled()).isTrue();
  }

  @Test
  void progressOfOtherQueuesHidesNoStalledLoad() {
    Pager pager = createColdPager();
    loads.setPager(pager);
    appendCommands();
    fixture.applier().applyCommitted();
    loads.loadForEntry(pager, List.of("1"));
    DiskRequest.Queue hungQueue = fixture.diskRequests().getFirst().getQueue();
    assertThat(fixture.diskRequests())
        .map(DiskRequest::getQueue)
        .containsAll(DiskRequest.COMMAND_LOAD_QUEUES);

    for (int step = 0; step < 21; step++) {
      for (DiskRequest request : fixture.diskRequests()) {
        if (request.getQueue() != hungQueue) {
          ((DiskRequest.LoadUnits) request).progress().run();
        }
      }
      runFlushAfter(Timeouts.DISK_STALL_TIMEOUT_NANOS / 20);
    }

    assertThat(fixture.local().disk().isStalled()).isTrue();
  }

  @Test
  void entryResumesAfterItsOwnPrefetchAndLoadsIfThatWasSkipped() {
    Pager pager = createColdPager();
    loads.setPager(pager);
    appendCommands();
    fixture.applier().applyCommitted();
    var prefetch = (DiskRequest.LoadUnits) fixture.diskRequests().getFirst();
    fixture.diskRequests().clear();

    loads.loadForEntry(pager, List.of("1"));
    assertThat(fixture.diskRequests()).isEmpty();
    loads.completeLoad(new DiskEvent.UnitsLoaded(prefetch, null));
    assertThat(loads.isEntryWaiting()).isFalse();

    loads.prefetchCommands(Objects.requireNonNull(fixture.log().getEntry(1).getBatch()));
    assertThat(fixture.diskRequests()).containsExactly(prefetch);
    loads.loadForEntry(pager, List.of("1"));
    loads.completeLoad(new DiskEvent.UnitsLoaded(prefetch, null));

    assertThat(((DiskRequest.LoadUnits) fixture.diskRequests().getLast()).optional()).isFalse();
    assertThat(loads.isEntryWaiting()).isTrue();
  }

  @Test
  void loadsThatAReplayWouldRepeatMakeASnapshotDue() {
    Snapshotter snapshotter =
        new Snapshotter(
            fixture.context(),
            fixture.local(),
            fixture.mutable().createExecutionWriter(fixture.context()),
            fixture.applier(),
            null);
    applyClientCommand();

    completeLoads(8, /* forCommand= */ false);
    completeLoads(5, /* forCommand= */ true);
    assertThat(savesSnapshot(snapshotter)).isFalse();
    completeLoads(3, /* forCommand= */ true);

    assertThat(savesSnapshot(snapshotter)).isTrue();
  }

  private void applyClientCommand() {
    CommandBatchBuilder builder = new CommandBatchBuilder();
    builder.addCommand(new Payload.ClientCommand(new ClientId(1, 1), 1, 1, new byte[1]), 1);
    fixture.log().appendBatch(1, builder.build(BatchOrigin.NONE), null);
    fixture.log().commitThrough(1);
    fixture.applier().applyCommitted();
    fixture.applier().pollBackgroundWork();
    fixture.mutable().disk().completeFeedWrites(1);
  }

  /** Each load has 100 MiB. */
  private void completeLoads(int loadCount, boolean forCommand) {
    var load =
        new DiskRequest.LoadUnits(createColdPager(), List.of("1"), forCommand, true, () -> {});
    for (int count = 0; count < loadCount; count++) {
      loads.completeLoad(new DiskEvent.UnitsLoaded(load, null));
    }
  }

  private boolean savesSnapshot(Snapshotter snapshotter) {
    snapshotter.saveSnapshotIfDue();
    fixture.applier().executeQueuedWork();
    fixture.applier().pollBackgroundWork();
    snapshotter.saveSnapshotIfDue();
    return fixture.diskRequests().stream().anyMatch(DiskRequest.SaveSnapshot.class::isInstance);
  }

  private void runFlushAfter(long durationNanos) {
    clockNanos += durationNanos;
    fixture.context().advanceClocks(new ClockReading(clockNanos, clockNanos));
    fixture.applier().applyCommitted();
  }

  /** Each command has its own scope, and is the name of its unit. */
  private void appendCommands() {
    CommandBatchBuilder builder = new CommandBatchBuilder();
    for (int scope = 1; scope <= UNIT_COUNT; scope++) {
      builder.addCommand(
          new Payload.ScheduledCommand(Integer.toString(scope).getBytes(UTF_8)), scope);
      if (scope % COMMANDS_PER_ENTRY == 0) {
        fixture.log().appendBatch(1, builder.build(BatchOrigin.NONE), null);
      }
    }
  }

  private static Pager createColdPager() {
    return (Pager)
        Proxy.newProxyInstance(
            Pager.class.getClassLoader(),
            new Class<?>[] {Pager.class},
            (_, method, arguments) ->
                switch (method.getName()) {
                  case "isFullyResident", "isScopeResident", "isSnapshotOverdue" -> false;
                  case "findCommandLoads" -> List.of(new String((byte[]) arguments[0], UTF_8));
                  case "getUnitBytes" -> 100L << 20;
                  case "evictUnits", "recordUpcomingScope" -> null;
                  case "hashCode" -> 0;
                  case "equals" -> true;
                  default -> throw new UnsupportedOperationException(method.getName());
                });
  }
}
