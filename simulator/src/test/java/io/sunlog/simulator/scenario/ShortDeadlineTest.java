package io.sunlog.simulator.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.api.v1.Request;
import io.sunlog.simulator.cluster.Call;
import io.sunlog.simulator.cluster.InventoryRequests;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Callers cancel each attempt after a deadline below the target latency, and resend at once. */
class ShortDeadlineTest extends Scenario {
  private static final Duration DEADLINE = ofMillis(300);

  /** The time until a refusal reaches its caller. */
  private static final Duration CLIENT_ROUND_TRIP = ofMillis(100);

  private static final Duration CALLER_TIMEOUT = ofSeconds(1);
  private static final int RECORD_BYTES = 100;

  /** The writes that a replica executes in a second. */
  private static final int CAPACITY = 2000;

  private int answeredCount;

  @BeforeEach
  void startClusterWithSlowCommands() {
    builder.setSegmentBytes(1 << 20).setCommandNanos(_ -> ofSeconds(1).toNanos() / CAPACITY);
    startCluster();
  }

  @Test
  void threeTimesTheCapacityGetsMostOfItAndEndsWithTheExcess() {
    startCallers(3 * CAPACITY);
    cluster.runFor(ofSeconds(3));
    assertThat(measureAnswerRate(3)).isGreaterThan(0.8 * CAPACITY);

    stopLoad();
    startCallers(CAPACITY / 2);
    cluster.runFor(ofSeconds(3));

    assertThat(measureAnswerRate(1)).isBetween(0.45 * CAPACITY, 0.55 * CAPACITY);
  }

  @Test
  void attemptsThatWereCancelledDuringAnOutageNeverEnterTheLog() {
    network.isolateReplicas(TOKYO_2);
    cluster.runFor(ofSeconds(1));
    long lastIndex = cluster.getStatus(TOKYO_1).lastIndex();
    for (int count = 0; count < 100; count++) {
      submitWrite(TOKYO_2, InventoryRequests.appendRecord(RECORD_BYTES)).cancel();
    }
    cluster.runFor(ofMillis(1));
    Call awaited = submitWrite(TOKYO_2, InventoryRequests.appendRecord(RECORD_BYTES));
    cluster.runFor(ofMillis(500));
    assertThat(cluster.getStatus(TOKYO_2).pendingRequestCount()).isOne();

    network.healAllLinks();

    assertThat(awaitOk(awaited).getResponse().getIndex()).isLessThan(lastIndex + 10);
    healAndCheckHistory();
  }

  @Test
  void retriesDoNotProlongAnOutageOfFiveSeconds() {
    startCallers(CAPACITY / 2);
    cluster.runFor(ofSeconds(1));
    network.isolateReplicas(TOKYO_2);
    cluster.runFor(ofSeconds(5));

    network.healAllLinks();
    cluster.runFor(ofSeconds(3));

    assertThat(measureAnswerRate(2)).isGreaterThan(0.45 * CAPACITY);
  }

  private double measureAnswerRate(int seconds) {
    answeredCount = 0;
    cluster.runFor(ofSeconds(seconds));
    return (double) answeredCount / seconds;
  }

  private void startCallers(int rate) {
    repeatAction(
        ofMillis(20),
        () -> {
          for (int count = 0; count < rate / 50; count++) {
            submitAttempt(cluster.getNowNanos() + CALLER_TIMEOUT.toNanos());
          }
        });
  }

  /** Each attempt has a new sequence, as the session's window would expire an old one. */
  private void submitAttempt(long endNanos) {
    if (cluster.getNowNanos() >= endNanos) {
      return;
    }
    Request write = InventoryRequests.appendRecord(RECORD_BYTES);
    Call call = submitWrite(TOKYO_2, write);
    call.setCallback(
        () -> {
          if (call.isOk() && !call.isCancelled()) {
            answeredCount++;
          } else if (!call.isCancelled()) {
            cluster.scheduleAction(CLIENT_ROUND_TRIP, () -> submitAttempt(endNanos));
          }
        });
    cluster.scheduleAction(
        DEADLINE,
        () -> {
          if (!call.isDone()) {
            call.cancel();
            submitAttempt(endNanos);
          }
        });
  }
}
