package io.sunlog.core.read;

import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.execution.machine.BatchExecutor;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A protocol thread, an execution thread and three query threads share one state. */
class ConcurrentReadsTest {
  private static final int BATCH_COUNT = 20_000;
  private static final int QUERIES_PER_BATCH = 8;
  private static final int MAX_UNAPPLIED_INDEX_COUNT = 64;
  private static final long POLL_INTERVAL_NANOS = 20_000;

  private final SplittableRandom random = new SplittableRandom(1);

  /** For each log index, the count of each scope. */
  private final List<long[]> countsByIndex = new ArrayList<>();

  private static final class SlowCounters extends ScopedCounters {
    @Override
    void interruptCommand() {
      for (int count = 0; count < 20; count++) {
        Thread.onSpinWait();
      }
    }
  }

  private record FutureBatch(CompletableFuture<Void> completion)
      implements BatchExecutor.RunningBatch {
    @Override
    public boolean isDone() {
      return completion.isDone();
    }

    @Override
    public void awaitCompletion() {
      completion.join();
    }
  }

  @Test
  @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void everyQueryGetsOneCurrentAnswerThatMatchesItsIndex() {
    ReadFixture fixture;
    try (ExecutorService queryThreads = Executors.newFixedThreadPool(3);
        ExecutorService executionThread = Executors.newSingleThreadExecutor()) {
      fixture =
          new ReadFixture(
              new SlowCounters(),
              batch ->
                  new FutureBatch(
                      CompletableFuture.runAsync(() -> batch.runBatch(true), executionThread)));
      runLoad(fixture, queryThreads);
    }

    assertThat(fixture.answers).hasSize(BATCH_COUNT * QUERIES_PER_BATCH);
    assertThat(fixture.answers.stream().filter(answer -> !isCorrect(answer)).limit(5)).isEmpty();
    assertThat(fixture.answers).anyMatch(answer -> answer.index() < answer.minIndex());
  }

  private boolean isCorrect(ReadFixture.Answer answer) {
    return answer.count() == countsByIndex.get((int) answer.index())[answer.scope()]
        && answer.count() >= countsByIndex.get((int) answer.minIndex())[answer.scope()];
  }

  private void runLoad(ReadFixture fixture, Executor queryThreads) {
    countsByIndex.add(new long[ScopedCounters.MAX_SCOPE + 1]);
    for (int count = 0; count < BATCH_COUNT; count++) {
      if (random.nextInt(3) == 0) {
        fixture.log.commitThrough(fixture.log.getLastIndex());
      }
      appendCommands(fixture);
      int[] scopes = random.ints(QUERIES_PER_BATCH, 0, ScopedCounters.MAX_SCOPE + 1).toArray();
      fixture.reads.executeAfterConflicts(
          fixture.createReads(queryThreads::execute, scopes), fixture.log.getLastPosition());
      fixture.flushReplica();
      while (fixture.log.getCommitIndex() - fixture.applier.getAppliedIndex()
          > MAX_UNAPPLIED_INDEX_COUNT) {
        pollReplica(fixture);
      }
    }
    fixture.log.commitThrough(fixture.log.getLastIndex());
    while (fixture.answers.size() < BATCH_COUNT * QUERIES_PER_BATCH) {
      pollReplica(fixture);
    }
  }

  private void appendCommands(ReadFixture fixture) {
    int[] scopes = random.ints(random.nextInt(1, 4), 1, ScopedCounters.MAX_SCOPE + 1).toArray();
    for (int scope : scopes) {
      long[] counts = countsByIndex.getLast().clone();
      counts[0]++;
      counts[scope]++;
      countsByIndex.add(counts);
    }
    fixture.appendCommands(1, scopes);
  }

  private static void pollReplica(ReadFixture fixture) {
    LockSupport.parkNanos(POLL_INTERVAL_NANOS);
    fixture.flushReplica();
  }
}
