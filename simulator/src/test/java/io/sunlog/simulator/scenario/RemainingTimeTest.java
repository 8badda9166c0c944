package io.sunlog.simulator.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.api.v1.HoldResult;
import io.sunlog.api.v1.Request;
import io.sunlog.core.model.message.Message;
import io.sunlog.simulator.cluster.Call;
import io.sunlog.simulator.cluster.InventoryRequests;
import org.junit.jupiter.api.Test;

/** A hold's {@code expires_in_s} on resends and reads. */
class RemainingTimeTest extends Scenario {
  @Test
  void resentHoldCountsDownToZero() {
    startCluster();
    Request hold = createHold(5);
    HoldResult first = awaitHold(LONDON_1, hold);
    assertThat(first.getExpiresInS()).isEqualTo(5);

    cluster.runFor(ofMillis(2200));
    assertThat(awaitHold(SEOUL, hold)).isEqualTo(first.toBuilder().setExpiresInS(2).build());
    cluster.runFor(ofSeconds(4));
    sellSeat(TOKYO_1, SEAT);
    assertThat(awaitHold(LONDON_1, hold)).isEqualTo(first.toBuilder().setExpiresInS(0).build());
    healAndCheckHistory();
  }

  @Test
  void resendsFollowAnExtensionAndARelease() {
    startCluster();
    Request hold = createHold(5);
    String holdId = awaitHold(TOKYO_1, hold).getHoldId();
    Request.Builder write = Request.newBuilder();
    write.getExtendHoldBuilder().setEventId(EVENT_ID).setBuyer("ann").setHoldId(holdId).setTtlS(60);
    Request extension = session.assignSequence(write.build());
    assertThat(awaitHold(TOKYO_1, extension).getExpiresInS()).isEqualTo(60);

    cluster.runFor(ofMillis(9500));
    assertThat(awaitHold(TOKYO_1, hold).getExpiresInS()).isEqualTo(50);
    assertThat(awaitHold(TOKYO_1, extension).getExpiresInS()).isEqualTo(50);
    write.getReleaseHoldBuilder().setEventId(EVENT_ID).setBuyer("ann").setHoldId(holdId);
    awaitOk(submitWrite(TOKYO_1, write.build()));
    assertThat(awaitHold(TOKYO_1, extension).getExpiresInS()).isZero();
    healAndCheckHistory();
  }

  @Test
  void resendThatOverlapsTheFirstAttemptIsAnsweredByItsOwnEntry() {
    startCluster();
    network.dropMessages(envelope -> envelope.message() instanceof Message.AppendAccepted);
    Request hold = createHold(60);
    Call first = cluster.submitRequest(TOKYO_1, hold);
    cluster.runFor(ofMillis(400));
    Call resend = cluster.submitRequest(TOKYO_1, hold);
    assertThat(first.isDone()).isFalse();
    network.releaseAllRules();

    assertThat(awaitOk(first).getResponse().getHoldResult().getExpiresInS()).isEqualTo(60);
    assertThat(awaitOk(resend).getResponse().getHoldResult().getExpiresInS()).isEqualTo(59);
    healAndCheckHistory();
  }

  @Test
  void replicaThatRestartedInAnIdleClusterReadsTheTrueRemainingTime() {
    startCluster();
    String holdId = awaitHold(TOKYO_1, createHold(60)).getHoldId();
    long deadlineNanos = cluster.getNowNanos() + ofSeconds(60).toNanos();
    cluster.runFor(ofSeconds(20));
    getReplica(LONDON_1).restartProcess();
    cluster.awaitReady();
    // A proxy would answer with its own log time.
    pollUntil("london-1 to stop proxying", () -> cluster.getStatus(LONDON_1).proxy() != LONDON_2);

    Request.Builder get = Request.newBuilder();
    get.getGetHoldBuilder().setEventId(EVENT_ID).setHoldId(holdId);
    Request.Builder list = Request.newBuilder();
    list.getListHoldsBuilder().setEventId(EVENT_ID).setBuyer("ann");
    double remainingSeconds = (deadlineNanos - cluster.getNowNanos()) / 1e9;
    Call single = cluster.submitRequest(LONDON_1, get.build());
    Call page = cluster.submitRequest(LONDON_1, list.build());

    assertThat((double) awaitOk(single).getResponse().getHold().getExpiresInS())
        .isBetween(remainingSeconds - 2, remainingSeconds);
    assertThat((double) awaitOk(page).getResponse().getHoldPage().getHolds(0).getExpiresInS())
        .isBetween(remainingSeconds - 2, remainingSeconds);
    healAndCheckHistory();
  }

  private Request createHold(int ttlSeconds) {
    return session.assignSequence(InventoryRequests.createHold(EVENT_ID, "ann", SEAT, ttlSeconds));
  }

  private HoldResult awaitHold(int gateway, Request write) {
    return awaitOk(cluster.submitRequest(gateway, write)).getResponse().getHoldResult();
  }
}
