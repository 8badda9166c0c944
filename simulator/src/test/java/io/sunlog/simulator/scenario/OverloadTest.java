package io.sunlog.simulator.scenario;

import static io.sunlog.core.state.context.ProtocolEvent.ELECTION_STARTED;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofNanos;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.model.log.AppliedEntry;
import io.sunlog.core.model.message.Lane;
import io.sunlog.core.model.message.Message;
import io.sunlog.core.model.request.Outcome;
import io.sunlog.core.model.request.Request;
import io.sunlog.core.model.request.Request.ReadBarrier;
import io.sunlog.core.model.support.Timeouts;
import io.sunlog.core.state.ReplicaStatus;
import io.sunlog.simulator.cluster.Call;
import io.sunlog.simulator.cluster.InventoryRequests;
import io.sunlog.simulator.cluster.SimulatedNetwork.Rule;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OverloadTest extends Scenario {
  private static final Outcome OVERLOADED = new Outcome.Unknown(Outcome.Reason.OVERLOADED);
  private static final int RECORD_BYTES = 100;

  /** Carries about 1,850 writes of {@link #RECORD_BYTES} a second. */
  private static final int LINK_BYTES_PER_SECOND = 200_000;

  @BeforeEach
  void startClusterWithSlowLinks() {
    builder.setSegmentBytes(1 << 20);
    startCluster();
    network.limitBandwidth(LINK_BYTES_PER_SECOND);
  }

  @ParameterizedTest
  @ValueSource(ints = {TOKYO_1, SEOUL})
  void writesAboveLinkBandwidthAreShedWhileAdmittedOnesComplete(int gateway) {
    startExcessLoad(gateway);
    cluster.runFor(ofSeconds(4));
    int firstSettledIndex = loadCalls.size();
    cluster.runFor(ofSeconds(4));
    stopLoad();
    List<Call> excessCalls = List.copyOf(loadCalls);
    startRecordLoad(gateway, ofMillis(10), RECORD_BYTES);
    cluster.runFor(ofSeconds(1));

    assertThat(excessCalls.stream().filter(call -> !call.isOk() && !isShed(call)).count())
        .as("admitted writes that did not succeed")
        .isZero();
    List<Call> settledCalls = excessCalls.subList(firstSettledIndex, excessCalls.size());
    List<Duration> latencies =
        settledCalls.stream().filter(Call::isOk).map(Call::getLatency).sorted().toList();
    assertThat(latencies.size())
        .as("writes admitted in 4 s")
        .isBetween(6000, settledCalls.size() / 2);
    assertThat(latencies.getLast()).isLessThan(ofSeconds(1));
    assertThat(getEvents(ELECTION_STARTED)).isEmpty();

    loadCalls.clear();
    cluster.runFor(ofSeconds(2));
    assertLoadSucceeded(ofMillis(100));
    healAndCheckHistory();
  }

  @Test
  void writesAreShedAlthoughMostRequestsAreTimelyReads() {
    startExcessLoad(TOKYO_2);
    repeatAction(
        ofMillis(10),
        () -> {
          for (int count = 0; count < 240; count++) {
            submitRead(TOKYO_2, SEAT);
          }
        });
    cluster.runFor(ofSeconds(8));

    assertThat(
            loadCalls.stream()
                .filter(call -> call.isDone() && !call.isOk() && !isShed(call))
                .count())
        .as("admitted writes that did not succeed")
        .isZero();
    List<Call> answered = loadCalls.stream().filter(Call::isOk).toList();
    assertThat(answered.size()).isGreaterThan(12_000);
    assertThat(answered.getLast().getLatency()).isLessThan(ofSeconds(1));
  }

  @Test
  void queuedWritesAreNotResent() {
    startExcessLoad(TOKYO_1);
    cluster.runFor(ofSeconds(2));
    stopLoad();
    cluster.runFor(ofSeconds(5));

    assertThat(loadCalls)
        .anyMatch(call -> call.getLatency().toNanos() > 2 * Timeouts.RESEND_INTERVAL_NANOS);
    assertThat(cluster.getAppliedEntries().stream().map(AppliedEntry::disposition).distinct())
        .containsOnly(AppliedEntry.Disposition.PROTOCOL, AppliedEntry.Disposition.EXECUTED);
    healAndCheckHistory();
  }

  @Test
  void queueBehindSlowHandoffIsNotShed() {
    repeatAction(ofMillis(1), () -> loadCalls.add(submitRead(SEOUL, SEAT)));
    cluster.runFor(ofSeconds(2));
    Rule coldLinks =
        network.holdMessages(
            envelope ->
                envelope.recipient() == SEOUL
                    && envelope.message().getLane() == Lane.DATA
                    && !(envelope.sender() == TOKYO_1
                        && envelope.message() instanceof Message.Append));

    cluster.submitRequest(TOKYO_1, new Request.MoveLeader(LONDON_1));
    cluster.runFor(ofMillis(2200));
    assertThat(cluster.getStatus(SEOUL).pendingRequestCount()).isGreaterThan(1024);
    coldLinks.releaseMessages();
    cluster.runFor(ofSeconds(1));

    assertThat(cluster.getStatus(SEOUL).leader()).isEqualTo(LONDON_1);
    assertLoadSucceeded(ofSeconds(3));
    healAndCheckHistory();
  }

  @Test
  void writesWaitOutsideTheLogWhileTheLeaderExecutesSlowly() {
    builder.setMaxBatchDuration(ofMillis(200));
    startCluster();
    startRecordLoad(TOKYO_1, ofMillis(10), 1);
    cluster.runFor(ofSeconds(1));
    stopLoad();
    long maxUnappliedCount = 0;
    for (int step = 0; step < 100; step++) {
      for (int count = 0; step < 10 && count < 1000; count++) {
        loadCalls.add(submitWrite(TOKYO_1, InventoryRequests.appendRecord(1)));
      }
      cluster.runFor(ofMillis(2));
      ReplicaStatus status = cluster.getStatus(TOKYO_1);
      maxUnappliedCount = Math.max(maxUnappliedCount, status.lastIndex() - status.appliedIndex());
    }
    cluster.runFor(ofSeconds(1));

    assertThat(maxUnappliedCount).isBetween(4096L, 5096L);
    assertLoadSucceeded(ofSeconds(1));
    healAndCheckHistory();
  }

  @Test
  void pauseOfTheClientsDoesNotLowerTheLimit() {
    network.limitBandwidth(2 * LINK_BYTES_PER_SECOND);
    startExcessLoad(TOKYO_1);
    startExcessLoad(TOKYO_1);
    cluster.runFor(ofSeconds(5));
    stopLoad();
    cluster.runFor(ofMillis(1600));
    loadCalls.clear();
    for (int count = 0; count < 4000; count++) {
      loadCalls.add(submitWrite(TOKYO_1, InventoryRequests.appendRecord(RECORD_BYTES)));
    }
    cluster.runFor(ofMillis(10));

    assertThat(loadCalls.stream().filter(call -> !isShed(call)).count()).isBetween(1800L, 3000L);
  }

  private static boolean isShed(Call call) {
    return call.isDone() && call.getOutcome().equals(OVERLOADED) && call.getLatency().isZero();
  }

  /** Offers 6,000 writes a second, which stay far below the fixed bounds on pending requests. */
  private void startExcessLoad(int gateway) {
    repeatAction(
        ofMillis(10),
        () -> {
          for (int count = 0; count < 60; count++) {
            loadCalls.add(submitWrite(gateway, InventoryRequests.appendRecord(RECORD_BYTES)));
          }
        });
  }

  /** The first timeouts lower the limit. Clients retry overloaded only within a budget. */
  @Test
  void gatewayWithoutALeaderDoesNotCallItselfOverloaded() {
    startCluster();
    startRecordLoad(TOKYO_2, ofMillis(2), 60);
    cluster.runFor(ofSeconds(1));

    network.isolateReplicas(TOKYO_1, TOKYO_2, SEOUL);
    cluster.runFor(ofMillis(6500));

    assertThat(loadCalls.getLast().getOutcome())
        .isEqualTo(new Outcome.Unknown(Outcome.Reason.NO_LEADER));
    assertThat(loadCalls).noneMatch(OverloadTest::isShed);
  }

  @Test
  void gatewayAdmitsItsUsualLoadAsSoonAsLongOutageEnds() {
    startCluster();
    List<Call> reads = new ArrayList<>();
    Runnable addRead = () -> reads.add(cluster.submitRequest(FRANKFURT_1, new ReadBarrier()));
    repeatAction(ofNanos(100_000), addRead);
    cluster.runFor(ofSeconds(2));
    network.isolateReplicas(TOKYO_1, TOKYO_2, SEOUL);
    // This load stands for the clients' retries.
    repeatAction(ofNanos(100_000), addRead);
    cluster.runFor(ofSeconds(10));
    assertThat(reads.getLast().getOutcome())
        .isEqualTo(new Outcome.Unknown(Outcome.Reason.NO_LEADER));
    stopLoad();
    repeatAction(ofNanos(100_000), addRead);

    network.healAllLinks();
    pollUntil("contact with the leader", () -> cluster.getStatus(FRANKFURT_1).ready());
    cluster.runFor(ofMillis(300));
    reads.clear();
    cluster.runFor(ofSeconds(2));

    assertThat(reads.stream().filter(read -> read.isDone() && !read.isOk()).count()).isZero();
  }
}
