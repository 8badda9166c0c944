package io.sunlog.core.execution;

import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.model.log.BatchOrigin;
import io.sunlog.core.model.log.CommandBatchBuilder;
import io.sunlog.core.model.log.Payload;
import io.sunlog.core.model.quorum.Membership;
import io.sunlog.core.model.support.Limits;
import io.sunlog.statemachine.Pager;
import java.lang.reflect.Proxy;
import java.util.List;
import org.junit.jupiter.api.Test;

/** HANG-374: counts the flushes in which a state that is not fully resident applies a backlog. */
final class ReplayPacingTest {
  private static final int COMMAND_BYTES = 60;
  private static final int COMMANDS_PER_ENTRY = 100;
  private static final long HEAP_BYTES = 1L << 30;

  @Test
  void replayOfASmallStateTakesFewFlushes() {
    assertThat(countFlushes(HEAP_BYTES, 250_000)).isBetween(8, 20);
  }

  @Test
  void shortBacklogStillLetsReadsInBetween() {
    assertThat(countFlushes(HEAP_BYTES, 32_000)).isEqualTo(8);
  }

  @Test
  void stateThatMayEvictKeepsTheBoundInBytes() {
    assertThat(countFlushes(Limits.UNKNOWN_HEAP, 250_000))
        .isGreaterThanOrEqualTo(250_000 * COMMAND_BYTES / (128 << 10));
  }

  private static int countFlushes(long heapBytes, int commandCount) {
    ManualExecutor executor = new ManualExecutor();
    ApplierFixture fixture =
        ApplierFixture.createFixture(
            new EchoStateMachine(),
            executor,
            new Membership(List.of(new Membership.Member("only-1", "only"))),
            Limits.DEFAULT.withHeapBytes(heapBytes));
    Applier applier = fixture.applier();
    applier.getLoads().setPager(createPager());
    for (int count = 0; count < commandCount; count += COMMANDS_PER_ENTRY) {
      CommandBatchBuilder builder = new CommandBatchBuilder();
      for (int ordinal = 0; ordinal < COMMANDS_PER_ENTRY; ordinal++) {
        builder.addCommand(new Payload.ScheduledCommand(new byte[COMMAND_BYTES]), 1);
      }
      fixture.log().appendBatch(1, builder.build(BatchOrigin.NONE), null);
    }
    fixture.log().commitThrough(commandCount);
    int flushCount = 0;
    for (; applier.getAppliedIndex() < commandCount && flushCount < 1000; flushCount++) {
      applier.applyCommitted();
      executor.runBatches();
      applier.pollBackgroundWork();
      fixture.mutable().disk().completeFeedWrites(applier.getAppliedIndex());
    }
    return flushCount;
  }

  /** Returns a pager that is not fully resident, but needs no load. */
  private static Pager createPager() {
    return (Pager)
        Proxy.newProxyInstance(
            Pager.class.getClassLoader(),
            new Class<?>[] {Pager.class},
            (_, method, _) -> method.getName().equals("isScopeResident"));
  }
}
