package io.sunlog.simulator.scenario;

import static io.sunlog.simulator.scenario.Messages.hasType;
import static io.sunlog.simulator.scenario.Messages.isFrom;
import static io.sunlog.simulator.scenario.Messages.isTo;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.model.log.LogEntry;
import io.sunlog.core.model.log.LogPosition;
import io.sunlog.core.model.log.Payload;
import io.sunlog.core.model.message.Message.Append;
import io.sunlog.core.model.message.Message.AppendAccepted;
import io.sunlog.core.model.message.Message.Heartbeat;
import io.sunlog.core.model.message.Message.Propose;
import io.sunlog.core.model.request.Outcome;
import io.sunlog.core.model.support.ReplicaSets;
import io.sunlog.core.state.context.ProtocolEvent;
import io.sunlog.simulator.cluster.Call;
import io.sunlog.simulator.cluster.Envelope;
import io.sunlog.simulator.cluster.InventoryRequests;
import io.sunlog.simulator.cluster.SimulatedNetwork.Rule;
import io.sunlog.simulator.invariant.RareState;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Writes that reach a gateway at one instant form one batch, and so one log entry. */
class BatchEntryTest extends GrantScenario {
  private static final int BATCH_SIZE = 5;
  private static final String OTHER_EVENT_ID = "other";

  @Test
  void batchIsOneEntryWithOneIndexForEachCommand() {
    startCluster();
    long lastIndex = cluster.getStatus(TOKYO_1).lastIndex();
    List<Envelope> appends = recordMessages(isTo(SEOUL).and(hasType(Append.class)));

    List<Call> orders = submitOrders(VIRGINIA_1);

    assertThat(orders.stream().map(order -> ((Outcome.Written) awaitOutcome(order)).index()))
        .containsExactlyElementsOf(
            LongStream.rangeClosed(lastIndex + 1, lastIndex + BATCH_SIZE).boxed().toList());
    assertThat(
            appends.stream().flatMap(envelope -> ((Append) envelope.message()).entries().stream()))
        .singleElement()
        .returns(BATCH_SIZE, LogEntry::getIndexCount);
    healAndCheckHistory();
  }

  @Test
  void leaderSplitsBatchThatWasSentBeforeAGrant() {
    startCluster();
    awaitOk(submitWrite(TOKYO_1, InventoryRequests.createEvent(OTHER_EVENT_ID, 10)));
    Rule proposals = network.holdMessages(isFrom(TOKYO_2).and(hasType(Propose.class)));
    List<Call> orders = submitOrdersForTwoEvents();
    grantEvent(HOLDER);

    proposals.releaseMessages();

    awaitOk(orders.getFirst());
    assertThat(orders.getLast().isDone())
        .as("the order that passes through the holder is done")
        .isFalse();
    awaitOk(orders.getLast());
    assertThat(getCount(RareState.BATCH_SPLIT)).isEqualTo(2);
    assertThat(getAppliedIntentNumbers()).containsExactly(1L);
    healAndCheckHistory();
  }

  @Test
  void leaderDropsResentBatchThatItHasAppended() {
    startCluster();
    long lastIndex = cluster.getStatus(TOKYO_1).lastIndex();
    List<Envelope> proposals = recordMessages(hasType(Propose.class));
    Rule acknowledgements = network.holdMessages(hasType(AppendAccepted.class));
    List<Call> orders = submitOrders(TOKYO_2);
    pollUntil("a resend", () -> proposals.size() > 1);
    cluster.runFor(ofMillis(10));

    acknowledgements.releaseMessages();

    orders.forEach(this::awaitOk);
    assertThat(cluster.getStatus(TOKYO_1).lastIndex()).isEqualTo(lastIndex + BATCH_SIZE);
    healAndCheckHistory();
  }

  @Test
  void resendReplacesLostPartOfSplitBatch() {
    startCluster();
    awaitOk(submitWrite(TOKYO_1, InventoryRequests.createEvent(OTHER_EVENT_ID, 10)));
    Rule loss = network.dropMessages(isTo(HOLDER).and(hasType(Propose.class)));
    Rule proposals = network.holdMessages(isFrom(TOKYO_2).and(hasType(Propose.class)));
    List<Call> orders = submitOrdersForTwoEvents();
    grantEvent(HOLDER);
    proposals.releaseMessages();
    awaitOk(orders.getFirst());
    pollUntil("the loss of the granted part", () -> loss.getMatchCount() == 1);

    loss.releaseMessages();

    awaitOk(orders.getLast());
    healAndCheckHistory();
  }

  @Test
  void oneIntentCoversEveryCommandOfABatch() {
    startClusterWithGrant();
    network.holdMessages(isTo(HOLDER, NEIGHBOR).and(hasType(Append.class)));
    submitOrders(HOLDER);
    cluster.runFor(ofMillis(160));
    assertThat(getAppliedIntentNumbers()).containsExactly(1L, 2L, 3L, 4L, 5L);
    assertThat(getCount(RareState.BATCH_INTENT_APPENDED)).isOne();

    List<Call> reads =
        IntStream.rangeClosed(0, BATCH_SIZE).mapToObj(seat -> submitRead(HOLDER, seat)).toList();
    cluster.runFor(ofMillis(20));

    assertThat(reads.subList(0, BATCH_SIZE)).noneMatch(Call::isDone);
    assertThat(reads.getLast().isOk()).as("the read of an unsold seat is answered").isTrue();
    healAndCheckHistory();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void followerWhoseDivergentLogEndsInsideABatchGetsTheWholeBatch(boolean reportsItsLog) {
    useShortLinks();
    startCluster();
    LogPosition inner =
        new LogPosition(
            cluster.getStatus(TOKYO_1).term(), cluster.getStatus(TOKYO_1).lastIndex() + 1);
    List<Envelope> probes =
        recordMessages(hasType(Append.class, append -> append.previous().equals(inner)));
    int follower = VIRGINIA_2;
    Rule appends = network.dropMessages(hasType(Append.class).and(isTo(follower).negate()));
    network.rewriteMessagesFrom(
        ~ReplicaSets.of(TOKYO_1), Messages.truncateAppendsAt(Payload.Padding.class));
    network.isolateReplicas(TOKYO_1);
    submitOrders(TOKYO_1);
    int secondLeader = awaitElection();
    network.dropMessages(isTo(secondLeader).and(hasType(Propose.class)));
    cluster.runFor(ofMillis(20));
    assertThat(cluster.getStatus(follower).lastIndex()).isEqualTo(inner.index());
    getReplica(secondLeader).killProcess();
    Rule silence =
        network.dropMessages(
            isFrom(follower)
                .and(isTo(TOKYO_1).and(hasType(Heartbeat.class, _ -> reportsItsLog)).negate()));
    Rule firstAppends =
        network.dropMessages(isTo(follower).and(hasType(Append.class, _ -> !reportsItsLog)));
    appends.releaseMessages();
    network.healAllLinks();
    assertThat(awaitElection()).isEqualTo(TOKYO_1);
    cluster.runFor(ofMillis(50));

    silence.releaseMessages();
    firstAppends.releaseMessages();
    cluster.runFor(ofSeconds(1));

    assertThat(getReporters(ProtocolEvent.LOG_TRUNCATED)).containsExactly(follower);
    assertThat(probes.isEmpty()).as("no probe is inside the batch").isEqualTo(reportsItsLog);
    healAndCheckHistory();
  }

  private List<Call> submitOrdersForTwoEvents() {
    return List.of(
        submitWrite(TOKYO_2, InventoryRequests.createOrder(OTHER_EVENT_ID, "ann", 0)),
        submitOrder(TOKYO_2, SEAT));
  }

  private List<Call> submitOrders(int gateway) {
    return IntStream.range(0, BATCH_SIZE).mapToObj(seat -> submitOrder(gateway, seat)).toList();
  }
}
