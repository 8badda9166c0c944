package io.sunlog.core.read;

import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.execution.ManualExecutor;
import io.sunlog.core.read.ReadFixture.Answer;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class DelegatedReadInstallTest {
  private final ManualExecutor executor = new ManualExecutor();

  @Test
  void delegatedQueryKeepsItsConflictWhenASnapshotReplacesItsState() {
    ReadFixture source = new ReadFixture(new ScopedCounters(), executor);
    source.appendCommands(1, 1);
    source.log.commitThrough(1);
    runUntilIdle(source);
    ReadFixture gateway = new ReadFixture(new ScopedCounters(), executor);
    gateway.appendCommands(1, 1);
    List<Runnable> delegatedTasks = new ArrayList<>();
    gateway.reads.executeAfterConflicts(
        gateway.createReads(delegatedTasks::add, 1), gateway.log.getLastPosition());
    runUntilIdle(gateway);
    assertThat(delegatedTasks).hasSize(1);

    gateway.applier.installState(source.applier.getState());
    runUntilIdle(gateway);
    delegatedTasks.forEach(Runnable::run);

    assertThat(gateway.answers).containsExactly(new Answer(1, 1, 1, 1));
  }

  private void runUntilIdle(ReadFixture fixture) {
    for (int count = 0; count < 5; count++) {
      fixture.flushReplica();
      executor.runBatches();
    }
  }
}
