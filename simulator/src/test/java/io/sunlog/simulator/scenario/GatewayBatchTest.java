package io.sunlog.simulator.scenario;

import static io.sunlog.simulator.scenario.Messages.hasType;
import static io.sunlog.simulator.scenario.Messages.isTo;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.model.log.ClientId;
import io.sunlog.core.model.log.Payload;
import io.sunlog.core.model.message.Message;
import io.sunlog.core.model.request.Outcome;
import io.sunlog.core.model.request.Request;
import io.sunlog.core.tuning.GatewayLoad;
import io.sunlog.simulator.cluster.Call;
import io.sunlog.simulator.cluster.Envelope;
import io.sunlog.simulator.cluster.InventoryRequests;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class GatewayBatchTest extends Scenario {
  private static final int REQUEST_COUNT = 5;

  @Test
  void requestsThatArriveTogetherShareOneProposalAndGetTheirOwnResults() {
    startCluster();
    List<Envelope> proposals = recordMessages(hasType(Message.Propose.class));

    assertOrdersAndReadsSucceed();

    assertThat(proposals).hasSize(1);
    assertThat(((Message.Propose) proposals.getFirst().message()).proposals()).hasSize(1);
    healAndCheckHistory();
  }

  @Test
  void proxyGetsOneMessageForEachBatch() {
    startCluster();
    network.cutLink(LONDON_1, TOKYO_1);
    pollUntil("london-1 to proxy", () -> cluster.getStatus(LONDON_1).proxy() == LONDON_2);
    List<Envelope> proxied =
        recordMessages(hasType(Message.ProxyBatchMessage.class).and(isTo(LONDON_2)));

    assertOrdersAndReadsSucceed();

    assertThat(proxied).hasSize(2);
    healAndCheckHistory();
  }

  @Test
  void proxyAnswersBatchWhoseFirstEntryItHasAlreadyApplied() {
    startCluster();
    Call order = submitOrder(LONDON_1, SEAT);
    long lastIndex = cluster.getStatus(TOKYO_1).lastIndex();
    network.dropMessages(isTo(LONDON_1).and(hasType(Message.Append.class)));
    pollUntil("the entry", () -> cluster.getStatus(TOKYO_1).lastIndex() > lastIndex);
    network.cutLink(LONDON_1, TOKYO_1);

    assertThat(awaitOk(order).getLatency()).isLessThan(ofMillis(1500));
    healAndCheckHistory();
  }

  @Test
  void clientIdBeyondTheLogDelaysNoOtherWrite() {
    startCluster();
    long lastIndex = cluster.getStatus(TOKYO_1).lastIndex();
    var command = new Payload.ClientCommand(new ClientId(1L << 40, 1), 1, 0, new byte[1]);

    Call held = cluster.submitRequest(LONDON_1, new Request.Write(command));
    Call order = submitOrder(LONDON_1, SEAT);

    assertThat(awaitOk(order).getLatency()).isLessThan(ofMillis(400));
    assertThat(awaitOutcome(held)).isEqualTo(Outcome.Refused.UNISSUED_CLIENT_ID);
    assertThat(cluster.getStatus(TOKYO_1).lastIndex()).isEqualTo(lastIndex + 1);
    healAndCheckHistory();
  }

  @Test
  void refusedRequestsReachHeartbeatsAsDemand() {
    builder.setLimits(SmallLimits.LIMITS);
    startCluster();
    List<Envelope> heartbeats =
        recordMessages(hasType(Message.Heartbeat.class).and(sent -> sent.sender() == LONDON_1));

    for (int count = 0; count < 3 * SmallLimits.PENDING_REQUESTS; count++) {
      submitRead(LONDON_1, SEAT);
    }
    cluster.runFor(ofSeconds(1));

    GatewayLoad load = ((Message.Heartbeat) heartbeats.getLast().message()).telemetry().load();
    assertThat(load.readCount()).isEqualTo(3L * SmallLimits.PENDING_REQUESTS);
    assertThat(load.refusedCount()).isEqualTo(2L * SmallLimits.PENDING_REQUESTS);
  }

  @Test
  void resentHoldIsNotAnsweredByAnOldEntryThatRestartedGatewayHasYetToApply() {
    startCluster();
    getReplica(LONDON_1).killProcess();
    var hold = session.assignSequence(InventoryRequests.createHold(EVENT_ID, "ann", SEAT, 2));
    long holdIndex = awaitOk(cluster.submitRequest(TOKYO_1, hold)).getResponse().getIndex();
    cluster.runFor(ofSeconds(3));
    getReplica(LONDON_1).restartProcess();
    assertThat(cluster.getStatus(LONDON_1).appliedIndex()).isLessThan(holdIndex);

    Call resend = awaitOk(cluster.submitRequest(LONDON_1, hold));

    assertThat(resend.getResponse().getIndex()).isEqualTo(holdIndex);
    assertThat(resend.getResponse().getHoldResult().getExpiresInS()).isZero();
    healAndCheckHistory();
  }

  private void assertOrdersAndReadsSucceed() {
    List<Call> orders =
        IntStream.range(0, REQUEST_COUNT).mapToObj(seat -> submitOrder(LONDON_1, seat)).toList();
    orders.forEach(this::awaitOk);
    List<Call> reads =
        IntStream.range(0, REQUEST_COUNT).mapToObj(seat -> submitRead(LONDON_1, seat)).toList();
    for (int seat = 0; seat < REQUEST_COUNT; seat++) {
      var order = orders.get(seat).getResponse().getOrderResult();
      assertThat(order.getSeatsList()).containsExactly(seat);
      assertThat(awaitOk(reads.get(seat)).getResponse().getSeat().getOrderId())
          .isEqualTo(order.getOrderId());
    }
  }
}
