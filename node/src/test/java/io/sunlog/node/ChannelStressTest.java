package io.sunlog.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.model.log.ClientId;
import io.sunlog.core.model.log.Payload;
import io.sunlog.core.model.request.Outcome;
import io.sunlog.core.model.request.Request;
import io.sunlog.core.model.request.RequestSubmitter;
import io.sunlog.core.model.support.Limits;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Event loops and plain threads submit requests to one replica at the same time. */
@Timeout(120)
final class ChannelStressTest {
  private static final int THREAD_COUNT = 4;
  private static final int REQUESTS_PER_TASK = 50;
  private static final int TASK_COUNT = 2000;
  private static final int REQUEST_COUNT = TASK_COUNT * REQUESTS_PER_TASK;

  /** Has few credits, and always uses the execution thread. */
  private static final Limits LIMITS =
      new Limits.Builder()
          .setMaxPendingRequests(2048)
          .setMaxBacklogBytes(16 << 20)
          .setLogCacheBytes(8 << 20)
          .setSnapshotIntervalBytes(16L << 20)
          .setBusyExecutionPercent(0)
          .build();

  private final AtomicReferenceArray<Outcome> outcomes = new AtomicReferenceArray<>(REQUEST_COUNT);
  private final AtomicInteger outcomeCount = new AtomicInteger();
  private final List<ExecutorService> eventLoops =
      Stream.generate(Executors::newSingleThreadExecutor).limit(THREAD_COUNT).toList();
  private InProcessCluster cluster;
  private SunlogNode node;

  @BeforeEach
  void startCluster(@TempDir Path directory) throws IOException {
    cluster = new InProcessCluster(directory, 1, LIMITS);
    cluster.startAllNodes();
    node = cluster.getNode(0);
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
    eventLoops.forEach(ExecutorService::close);
  }

  @Test
  void eachRequestGetsItsOwnOutcomeAndEveryCreditIsReleased() {
    submitRequests(() -> {});

    Set<Long> totals = new HashSet<>();
    long expectedTotal = 0;
    for (int id : IntStream.range(0, REQUEST_COUNT).toArray()) {
      if (outcomes.get(id) instanceof Outcome.Written written) {
        totals.add(CounterMachine.decodeValue(written.result()));
        expectedTotal += id;
      }
    }
    totals.add(0L);
    for (int id : IntStream.range(0, REQUEST_COUNT).toArray()) {
      // A write adds its id, so the total before it is another write's result.
      switch (outcomes.get(id)) {
        case Outcome.Written written when isWrite(id) ->
            assertThat(totals.contains(CounterMachine.decodeValue(written.result()) - id)).isTrue();
        case Outcome.Answered answer when !isWrite(id) ->
            assertThat(totals.contains(CounterMachine.decodeValue(answer.result()))).isTrue();
        case Outcome other ->
            assertThat(other).isEqualTo(new Outcome.Unknown(Outcome.Reason.OVERLOADED));
      }
    }
    assertThat(totals).hasSizeGreaterThan(1000);
    assertThat(cluster.readCounter(0)).isEqualTo(expectedTotal);
    cluster.waitUntil(() -> node.getStatus().pendingRequestCount() == 0);
  }

  @Test
  void eachRequestGetsOneOutcomeWhileTheReplicaStops() {
    submitRequests(() -> Thread.ofPlatform().start(node::close));

    assertThat(IntStream.range(0, REQUEST_COUNT).filter(id -> outcomes.get(id) == null)).isEmpty();
    assertThat(node.getCounters().getUnknownOutcomeCount(Outcome.Reason.NO_LEADER)).isPositive();
  }

  private void submitRequests(Runnable midpointAction) {
    long issueIndex =
        cluster
            .executeRequest(0, new Request.IssueClientId(), Outcome.ClientIdIssued.class)
            .clientId()
            .issueIndex();
    List<RequestSubmitter> submitters = eventLoops.stream().map(node::createSubmitter).toList();
    for (int task = 0; task < TASK_COUNT; task++) {
      int firstId = task * REQUESTS_PER_TASK;
      cluster.waitUntil(() -> firstId - outcomeCount.get() < 2 * LIMITS.maxPendingRequests());
      RequestSubmitter submitter = submitters.get(task % THREAD_COUNT);
      eventLoops.get(task % THREAD_COUNT).execute(() -> submitTask(submitter, issueIndex, firstId));
      if (task == TASK_COUNT / 2) {
        midpointAction.run();
      }
    }
    cluster.waitUntil(() -> outcomeCount.get() >= REQUEST_COUNT);
    eventLoops.forEach(ExecutorService::close);
    assertThat(outcomeCount).hasValue(REQUEST_COUNT);
  }

  private void submitTask(RequestSubmitter submitter, long issueIndex, int firstId) {
    for (int offset = 0; offset < REQUESTS_PER_TASK; offset++) {
      int id = firstId + offset;
      Request request =
          isWrite(id)
              ? new Request.Write(
                  new Payload.ClientCommand(
                      new ClientId(issueIndex, firstId),
                      offset + 1,
                      0,
                      CounterMachine.encodeValue(id)))
              : new Request.Read(new byte[0]);
      if (id % 3 == 0) {
        node.submit(request, outcome -> recordOutcome(id, 0, outcome));
      } else {
        submitter.submitRequest(request, this::recordOutcome, id);
      }
    }
  }

  private void recordOutcome(long id, long unusedSequence, Outcome outcome) {
    outcomes.set((int) id, outcome);
    outcomeCount.incrementAndGet();
  }

  private static boolean isWrite(int id) {
    return id % 2 == 1;
  }
}
