package io.sunlog.core.read;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sunlog.core.execution.ManualExecutor;
import io.sunlog.core.model.log.LogPosition;
import io.sunlog.core.read.ReadFixture.Answer;
import io.sunlog.core.tuning.ReadStrategy;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ReadExecutorTest {
  private final ManualExecutor executor = new ManualExecutor();
  private final List<Runnable> delegatedTasks = new ArrayList<>();
  private ReadFixture fixture = new ReadFixture(new ScopedCounters(), executor);

  @Test
  void readWaitsForCommittedEntriesThatExceedTheQueue() {
    for (int count = 0; count < 10_000; count++) {
      fixture.appendCommands(1, 1);
    }
    fixture.log.commitThrough(10_000);

    fixture.reads.executeAtPosition(
        fixture.createReads(Runnable::run, 1), new LogPosition(1, 10_000), ReadStrategy.LEASE);
    runUntilIdle();

    assertThat(fixture.answers).containsExactly(new Answer(1, 10_000, 10_000, 10_000));
  }

  @Test
  void readsThatExceedTheQueueAreAnsweredByLaterFlushes() {
    for (int count = 0; count < 200; count++) {
      fixture.reads.executeAtPosition(
          fixture.createReads(Runnable::run, new int[100]),
          new LogPosition(1, 0),
          ReadStrategy.LEASE);
    }

    fixture.flushReplica();
    fixture.flushReplica();
    executor.runBatches();
    assertThat(fixture.answers).hasSizeBetween(1, 10_000);

    runUntilIdle();
    assertThat(fixture.answers).hasSize(20_000);
  }

  @Test
  void quorumReadIsTestedAgainstTheEntriesThatReplaceTruncatedOnes() {
    fixture.appendCommands(1, 1);
    submitQuorumRead(1);
    fixture.log.truncateFrom(1);
    fixture.appendCommands(2, 2);
    submitQuorumRead(2);
    assertThat(fixture.answers).isEmpty();

    fixture.log.commitThrough(1);
    runUntilIdle();

    assertThat(fixture.answers)
        .containsExactlyInAnyOrder(new Answer(1, 1, 1, 0), new Answer(2, 1, 1, 1));
  }

  @Test
  void delegatedQueryNamesTheIndexOfItsScopeAndGlobalQueryIsNotDelegated() {
    fixture.reads.executeAtPosition(
        fixture.createReads(delegatedTasks::add, 0, 1, 2),
        new LogPosition(1, 0),
        ReadStrategy.LEASE);
    runUntilIdle();
    fixture.appendCommands(1, 1, 3);
    fixture.log.commitThrough(2);
    runUntilIdle();

    delegatedTasks.forEach(Runnable::run);

    assertThat(fixture.answers)
        .containsExactly(new Answer(0, 0, 0, 0), new Answer(1, 0, 1, 1), new Answer(2, 0, 0, 0));
  }

  @Test
  void batchThatOneScopeDominatesIsNotDelegated() {
    int[] skewed = IntStream.range(0, 20).map(position -> position < 15 ? 1 : 2).toArray();
    int[] balanced = IntStream.range(0, 30).map(position -> position < 15 ? 1 : 2).toArray();
    fixture.reads.executeAtPosition(
        fixture.createReads(delegatedTasks::add, skewed),
        new LogPosition(1, 0),
        ReadStrategy.LEASE);
    fixture.reads.executeAtPosition(
        fixture.createReads(delegatedTasks::add, balanced),
        new LogPosition(1, 0),
        ReadStrategy.LEASE);

    runUntilIdle();

    assertThat(fixture.answers).hasSize(skewed.length);
    assertThat(delegatedTasks).hasSize(1);
  }

  @Test
  void delegatedQueryDoesNotSeeAPartOfAFailedCommand() {
    fixture =
        new ReadFixture(
            new ScopedCounters() {
              @Override
              void interruptCommand() {
                throw new ArithmeticException("the command fails");
              }
            },
            executor);
    fixture.reads.executeAtPosition(
        fixture.createReads(delegatedTasks::add, 1), new LogPosition(1, 0), ReadStrategy.LEASE);
    runUntilIdle();
    fixture.appendCommands(1, 1);
    fixture.log.commitThrough(1);
    assertThatThrownBy(this::runUntilIdle).isInstanceOf(ArithmeticException.class);

    delegatedTasks.getFirst().run();

    assertThat(fixture.answers).isEmpty();
  }

  @Test
  void exceptionOfDelegatedQueryFailsOnlyThatQuery() {
    List<String> refusals = new ArrayList<>();
    fixture.refusalHandler = refusal -> refusals.add(refusal.message());
    int unknownScope = ScopedCounters.MAX_SCOPE + 1;
    fixture.reads.executeAtPosition(
        fixture.createReads(delegatedTasks::add, 1, unknownScope, 2),
        new LogPosition(1, 0),
        ReadStrategy.LEASE);
    runUntilIdle();

    delegatedTasks.getFirst().run();
    fixture.flushReplica();

    assertThat(refusals).singleElement().asString().contains("ArrayIndexOutOfBoundsException");
    assertThat(fixture.answers).containsExactly(new Answer(1, 0, 0, 0), new Answer(2, 0, 0, 0));
  }

  @Test
  void exceptionOfDelegatedQuerysSinkStopsTheReplica() {
    var failure = new IllegalStateException("the sink fails");
    fixture.refusalHandler =
        _ -> {
          throw failure;
        };
    int unknownScope = ScopedCounters.MAX_SCOPE + 1;
    fixture.reads.executeAtPosition(
        fixture.createReads(delegatedTasks::add, unknownScope),
        new LogPosition(1, 0),
        ReadStrategy.LEASE);
    runUntilIdle();

    delegatedTasks.getFirst().run();

    assertThatThrownBy(fixture::flushReplica).isSameAs(failure);
  }

  private void submitQuorumRead(int scope) {
    fixture.reads.executeAfterConflicts(
        fixture.createReads(Runnable::run, scope), fixture.log.getLastPosition());
    runUntilIdle();
  }

  private void runUntilIdle() {
    for (int count = 0; count < 5; count++) {
      fixture.flushReplica();
      executor.runBatches();
    }
  }
}
