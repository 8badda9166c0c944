package io.sunlog.simulator.scenario;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.api.v1.Request;
import io.sunlog.api.v1.Response;
import io.sunlog.core.model.request.Outcome;
import io.sunlog.simulator.cluster.Call;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Eight writers, one at each follower, race for one stream while the leader is killed. */
class StreamRaceTest extends Scenario {
  private static final int APPENDS_PER_WRITER = 5;
  private static final int APPEND_COUNT = APPENDS_PER_WRITER * (REPLICA_COUNT - 1);

  /** The expected index of each accepted append, by its own index. */
  private final TreeMap<Long, Long> predecessors = new TreeMap<>();

  private int mismatchCount;

  private final class Writer {
    private final int gateway;
    private final List<Call> attempts = new ArrayList<>();
    private Request request;
    private int acceptedCount;

    Writer(int gateway) {
      this.gateway = gateway;
      request = createAppend(0);
      sendAttempt(gateway);
    }

    void sendAttempt(int replica) {
      attempts.add(cluster.submitRequest(replica, request));
    }

    void handleResponses() {
      if (attempts.isEmpty() || !attempts.stream().allMatch(Call::isDone)) {
        return;
      }
      List<Response> decisions =
          attempts.stream()
              .filter(call -> call.getOutcome() instanceof Outcome.Written)
              .map(Call::getResponse)
              .distinct()
              .toList();
      attempts.clear();
      assertThat(decisions).as("the distinct results of one write").hasSizeLessThan(2);
      for (Response response : decisions) {
        if (response.getReason().isEmpty()) {
          predecessors.put(response.getIndex(), request.getAppendRecord().getExpectedIndex());
          acceptedCount++;
        } else {
          assertThat(response.getReason()).isEqualTo("index_mismatch");
          mismatchCount++;
        }
        request = createAppend(response.getStreamResult().getLastIndex());
      }
      if (acceptedCount < APPENDS_PER_WRITER) {
        sendAttempt(gateway);
      }
    }
  }

  @Test
  void eachAcceptedAppendFollowsExactlyThePreviousOne() {
    startCluster();
    List<Writer> writers = IntStream.of(getReplicasExcept(TOKYO_1)).mapToObj(Writer::new).toList();

    runWriters(writers, APPEND_COUNT / 4);
    getReplica(TOKYO_1).killProcess();
    List<Writer> interrupted =
        writers.stream().filter(writer -> !writer.attempts.isEmpty()).toList();
    interrupted.forEach(writer -> writer.sendAttempt(LONDON_2));
    runWriters(writers, APPEND_COUNT);

    assertThat(interrupted).hasSizeGreaterThan(4);
    assertThat(mismatchCount).isGreaterThan(APPEND_COUNT);
    predecessors.forEach(
        (index, expectedIndex) ->
            assertThat(predecessors.lowerKey(index))
                .isEqualTo(expectedIndex == 0 ? null : expectedIndex));
    Response last = cluster.awaitCall(cluster.submitRequest(SEOUL, createAppend(0))).getResponse();
    assertThat(last.getStreamResult().getLastIndex()).isEqualTo(predecessors.lastKey());
    healAndCheckHistory();
  }

  private void runWriters(List<Writer> writers, int appendCount) {
    for (int step = 0; predecessors.size() < appendCount; step++) {
      assertThat(step).as("steps of 5 ms").isLessThan(12_000);
      cluster.runFor(ofMillis(5));
      writers.forEach(Writer::handleResponses);
    }
  }

  private Request createAppend(long expectedIndex) {
    Request.Builder request = Request.newBuilder();
    request.getAppendRecordBuilder().setStream("ledger").setExpectedIndex(expectedIndex);
    return session.assignSequence(request.build());
  }
}
