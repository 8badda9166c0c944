package io.sunlog.simulator.scenario;

import static io.sunlog.simulator.scenario.Messages.hasType;
import static io.sunlog.simulator.scenario.Messages.isFrom;
import static io.sunlog.simulator.scenario.Messages.isTo;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofNanos;
import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.model.message.Message.Append;
import io.sunlog.core.model.message.Message.AppendAccepted;
import io.sunlog.core.model.message.Message.ProbeReply;
import io.sunlog.core.model.message.Message.Propose;
import io.sunlog.simulator.cluster.Call;
import io.sunlog.simulator.cluster.Envelope;
import io.sunlog.simulator.cluster.InventoryRequests;
import io.sunlog.simulator.cluster.SimulatedTopology;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The leader is tokyo-1, and seoul-1, 32 ms away, completes the quorum. */
class PacingTest extends Scenario {
  private static final int WRITE_COUNT = 1000;
  private static final Duration WRITE_INTERVAL = ofNanos(200_000);

  @Test
  void onlyTheDecidingFollowerSyncsFrequentBatches() {
    startCluster();
    Duration idleLatency = sellSeat(TOKYO_2, SEAT).getLatency();
    List<Envelope> batches =
        recordMessages(hasType(Append.class, append -> !append.entries().isEmpty()));
    List<Envelope> acknowledgements = recordMessages(hasType(AppendAccepted.class));

    List<Call> writes = submitWrites(TOKYO_2);

    assertThat(batches.stream().filter(isTo(SEOUL)).count()).isBetween(150L, 400L);
    assertThat(acknowledgements.stream().filter(isFrom(TOKYO_2)).count()).isLessThan(40);
    assertThat(batches.stream().filter(isTo(FRANKFURT_1)).count()).isLessThan(40);
    // Jitter, a slow fsync and the wait for the previous one take up to 3 ms of this.
    assertThat(writes)
        .allSatisfy(write -> assertThat(write.getLatency()).isLessThan(idleLatency.plusMillis(4)));
  }

  @Test
  void idleLeaderSendsAtOnce() {
    startCluster();
    List<Envelope> batches =
        recordMessages(hasType(Append.class, append -> !append.entries().isEmpty()));

    submitOrder(TOKYO_1, SEAT);
    cluster.runFor(ofMillis(1));

    assertThat(batches).as("the batch for tokyo-2, 0.5 ms away").hasSize(1);
  }

  @Test
  void followerThatBecomesDecidingGetsFrequentBatches() {
    startCluster();
    getReplica(SEOUL).killProcess();
    cluster.runFor(ofMillis(700));
    List<Envelope> batches =
        recordMessages(hasType(Append.class, append -> !append.entries().isEmpty()));

    submitWrites(TOKYO_1);

    assertThat(batches.stream().filter(isTo(VIRGINIA_1)).count()).isGreaterThan(100);
  }

  @Test
  void followerWhoseCommittedEntriesAreHeldCanTakeOver() {
    SimulatedTopology topology = SimulatedTopology.createPaired();
    topology.roundTripMicros()[TOKYO_1][SEOUL] = 1000;
    topology.roundTripMicros()[SEOUL][TOKYO_1] = 1000;
    builder.setTopology(topology);
    startCluster();
    submitOrder(TOKYO_1, SEAT);
    cluster.runFor(WRITE_INTERVAL);
    sellSeat(TOKYO_1, SEAT + 1);

    awaitMove(TOKYO_1, FRANKFURT_1);

    assertThat(cluster.awaitReady()).isEqualTo(FRANKFURT_1);
  }

  @Test
  void distantGatewayWithMostWritesProposesMoreOftenThanOneWithFew() {
    startCluster();
    startRecordLoad(FRANKFURT_2, ofMillis(4), 8);
    List<Envelope> batches = recordMessages(hasType(Propose.class));
    startRecordLoad(LONDON_1, WRITE_INTERVAL, 8);
    cluster.runFor(ofMillis(500));
    batches.clear();

    cluster.runFor(ofMillis(200));

    assertThat(batches.stream().filter(isFrom(LONDON_1)).count()).isBetween(400L, 700L);
    assertThat(batches.stream().filter(isFrom(FRANKFURT_2)).count()).isLessThan(40);
  }

  @Test
  void busyGatewayWithASmallShareGetsFewCommitAnnouncements() {
    builder.setSegmentBytes(1 << 20);
    startCluster();
    startRecordLoad(LONDON_1, ofNanos(250_000), 8);
    repeatAction(
        ofNanos(500_000),
        () ->
            IntStream.range(0, 40)
                .forEach(_ -> submitWrite(TOKYO_1, InventoryRequests.appendRecord(8))));
    cluster.runFor(ofMillis(450));
    List<Envelope> appends = recordMessages(isTo(LONDON_1).and(hasType(Append.class)));

    cluster.runFor(ofMillis(100));

    assertThat(appends).hasSizeBetween(12, 25);
  }

  @Test
  void appendsLeaveWithTheBatchesOfTheLeadersOwnGateway() {
    startCluster();
    int distantRecordBytes = 200;
    startRecordLoad(VIRGINIA_1, ofMillis(1), distantRecordBytes);
    startRecordLoad(TOKYO_1, ofNanos(400_000), 8);
    cluster.runFor(ofMillis(300));
    List<Envelope> batches =
        recordMessages(
            isTo(SEOUL).and(hasType(Append.class, append -> !append.entries().isEmpty())));
    List<Envelope> batchesEndingWithDistantWrite =
        recordMessages(
            isTo(SEOUL)
                .and(
                    hasType(
                        Append.class,
                        append ->
                            !append.entries().isEmpty()
                                && append.entries().getLast().getEncoded().length
                                    > distantRecordBytes)));

    cluster.runFor(ofMillis(200));

    assertThat(batches.size()).isBetween(200, 280);
    assertThat(batchesEndingWithDistantWrite.size()).isLessThan(10);
  }

  @Test
  void appendsForAReadingGatewayJoinTheRepliesToItsRounds() {
    startCluster();
    startRecordLoad(TOKYO_1, ofMillis(1), 8);
    repeatAction(ofMillis(7), () -> submitRead(VIRGINIA_1, SEAT));
    cluster.runFor(ofMillis(500));
    List<Envelope> messages =
        recordMessages(
            isFrom(TOKYO_1)
                .and(isTo(VIRGINIA_1))
                .and(
                    hasType(Append.class, append -> !append.replyRequested())
                        .or(hasType(ProbeReply.class))));

    cluster.runFor(ofMillis(700));

    long joinedCount =
        IntStream.range(1, messages.size())
            .filter(
                index ->
                    messages.get(index - 1).message() instanceof ProbeReply reply
                        && messages.get(index).message() instanceof Append append
                        && append.commitIndex() == reply.leaderReadIndex())
            .count();
    // Each of the 7 heartbeats may precede the announcements for two of the 100 rounds.
    assertThat(joinedCount).isGreaterThanOrEqualTo(86);
    assertThat(messages.stream().filter(hasType(Append.class)).count()).isLessThan(110);
  }

  @Test
  void commitIsAnnouncedPromptlyOnlyToTheGatewayOfItsWrite() {
    startCluster();
    Duration idleLatency = sellSeat(TOKYO_2, SEAT).getLatency();
    List<Envelope> announcements =
        recordMessages(
            isTo(TOKYO_2)
                .and(
                    hasType(
                        Append.class,
                        append -> append.entries().isEmpty() && !append.replyRequested())));

    submitBurst(TOKYO_1);
    assertThat(announcements).hasSizeLessThan(8);

    assertThat(submitBurst(TOKYO_2))
        .allSatisfy(write -> assertThat(write.getLatency()).isLessThan(idleLatency.plusMillis(2)));
  }

  /** Returns 20 completed writes, the last of which was appended before the first commit. */
  private List<Call> submitBurst(int gateway) {
    List<Call> writes = new ArrayList<>();
    for (int count = 0; count < 20; count++) {
      writes.add(submitWrite(gateway, InventoryRequests.appendRecord(8)));
      cluster.runFor(ofMillis(1));
    }
    writes.forEach(this::awaitOk);
    return writes;
  }

  private List<Call> submitWrites(int gateway) {
    List<Call> writes = new ArrayList<>();
    for (int seat = 1; seat <= WRITE_COUNT; seat++) {
      writes.add(submitOrder(gateway, seat));
      cluster.runFor(WRITE_INTERVAL);
    }
    writes.forEach(this::awaitOk);
    return writes;
  }
}
