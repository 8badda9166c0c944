package io.sunlog.simulator.scenario;

import static io.sunlog.core.model.log.Payload.WindowSize.MIN_SIZE;
import static io.sunlog.simulator.scenario.Messages.carriesEntry;
import static io.sunlog.simulator.scenario.Messages.carriesLogTail;
import static io.sunlog.simulator.scenario.Messages.hasType;
import static io.sunlog.simulator.scenario.Messages.isFrom;
import static io.sunlog.simulator.scenario.Messages.isTo;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofNanos;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.model.log.Payload;
import io.sunlog.core.model.message.Message;
import io.sunlog.core.model.support.Limits;
import io.sunlog.core.model.support.ReplicaSets;
import io.sunlog.core.state.context.ProtocolEvent;
import io.sunlog.simulator.cluster.Call;
import io.sunlog.simulator.cluster.Envelope;
import io.sunlog.simulator.cluster.InventoryRequests;
import io.sunlog.simulator.cluster.SimulatedReplica;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** No two leaders append commands at one index. The log monitor checks that in every run. */
class IndexWindowTest extends Scenario {
  private static final int GROWN_SIZE = 8192;

  @Test
  void successorSkipsEveryIndexThatACutOffLeaderHasUsed() {
    startCluster();
    long commitIndex = cluster.getStatus(TOKYO_1).commitIndex();
    dropAppendsOf(TOKYO_1);

    submitRecordsSingly(TOKYO_1, 2 * MIN_SIZE);

    assertThat(cluster.getStatus(TOKYO_1).lastIndex()).isEqualTo(commitIndex + MIN_SIZE);
    assertThat(sellAfterKilling(TOKYO_1)).isGreaterThan(commitIndex + MIN_SIZE);
  }

  @Test
  void directSuccessorAppendsWritesBeforeItsFirstCommit() {
    startCluster();
    long commitIndex = cluster.getStatus(TOKYO_1).commitIndex();
    dropAppendsOf(TOKYO_2);
    getReplica(TOKYO_1).killProcess();
    assertThat(cluster.awaitEvent(ProtocolEvent.ELECTION_WON).replica()).isEqualTo(TOKYO_2);

    submitRecordsSingly(TOKYO_2, 2 * MIN_SIZE);

    long lastIndex = cluster.getStatus(TOKYO_2).lastIndex();
    assertThat(cluster.getStatus(TOKYO_2).commitIndex()).isEqualTo(commitIndex);
    assertThat(lastIndex).isEqualTo(commitIndex + 1 + 2 * MIN_SIZE);
    assertThat(sellAfterKilling(TOKYO_2)).isGreaterThan(lastIndex);
  }

  /** A later leader takes a commit in this term as proof that it has the whole padding. */
  @Test
  void handoffTargetCommitsNoPartOfItsPredecessorsPadding() {
    useShortLinks();
    startCluster();
    long commitIndex = cluster.getStatus(TOKYO_1).commitIndex();
    network.dropMessages(
        hasType(Message.Append.class).and(isFrom(TOKYO_2)).and(isTo(SEOUL).negate()));
    getReplica(TOKYO_1).killProcess();
    assertThat(awaitElection()).isEqualTo(TOKYO_2);
    network.rewriteMessagesFrom(
        ReplicaSets.of(SEOUL), Messages.truncateAppendsAt(Payload.Padding.class));
    getReplica(TOKYO_2).hangDisk();

    pollUntil("the handoff", () -> cluster.findLeader() == SEOUL);
    cluster.runFor(ofMillis(300));

    assertThat(cluster.getStatus(LONDON_1).lastIndex()).isEqualTo(commitIndex + 1);
    assertThat(cluster.getStatus(SEOUL).commitIndex()).isEqualTo(commitIndex);
    healAndCheckHistory();
  }

  @Test
  void windowGrowsForABurstAndShrinksWhenIdle() {
    startCluster();

    submitRecords(TOKYO_1, 4 * MIN_SIZE).forEach(this::awaitOk);
    assertThat(listLoggedSizes()).containsExactly(GROWN_SIZE);

    cluster.runFor(ofSeconds(125));
    assertThat(listLoggedSizes()).containsExactly(GROWN_SIZE, MIN_SIZE);
    healAndCheckHistory();
  }

  @Test
  void grownWindowIsPaddedAfterARestartFromSnapshots() {
    builder.setLimits(new Limits.Builder().setSnapshotIntervalBytes(4096).build());
    startCluster();
    submitRecords(TOKYO_1, 4 * MIN_SIZE).forEach(this::awaitOk);
    cluster.runFor(ofSeconds(2));
    awaitOk(submitWrite(TOKYO_1, InventoryRequests.appendRecord(20_000)));
    cluster.runFor(ofSeconds(2));
    long lastIndex = cluster.getStatus(TOKYO_1).lastIndex();

    applyToReplicas(SimulatedReplica::restartProcess, getAllReplicas());
    cluster.awaitReady();

    assertThat(sellSeat(LONDON_1, SEAT).getResponse().getIndex())
        .isGreaterThan(lastIndex + GROWN_SIZE);
    healAndCheckHistory();
  }

  /** Each step of execution waits for the queued reads, and for two wake-ups of a thread. */
  @Test
  void wholePaddingIsAppliedInOneStep() {
    startCluster();
    submitRecords(TOKYO_1, 4 * MIN_SIZE).forEach(this::awaitOk);
    cluster.runFor(ofSeconds(1));
    long lastIndex = cluster.getStatus(TOKYO_2).lastIndex();

    getReplica(TOKYO_1).killProcess();
    cluster.awaitCondition(
        "the first commit", () -> cluster.getStatus(TOKYO_2).appliedIndex() > lastIndex);

    assertThat(cluster.getStatus(TOKYO_2).appliedIndex()).isGreaterThan(lastIndex + GROWN_SIZE);
  }

  @Test
  void winnerSendsItsFirstEntriesBeforeItHasAppendedItsWholeBacklog() {
    startCluster();
    submitRecords(TOKYO_1, 4 * MIN_SIZE).forEach(this::awaitOk);
    cluster.runFor(ofSeconds(1));
    long paddingEndIndex = cluster.getStatus(TOKYO_2).lastIndex() + 1 + GROWN_SIZE;
    List<Envelope> appends = recordMessages(isFrom(TOKYO_2).and(carriesEntry(_ -> true)));
    getReplica(TOKYO_1).killProcess();
    List<Call> backlog = new ArrayList<>();
    for (int batchCount = 0; batchCount < 20; batchCount++) {
      backlog.addAll(submitRecords(TOKYO_2, 50));
      cluster.runFor(ofMillis(5));
    }

    backlog.forEach(this::awaitOk);

    Message.Append first = (Message.Append) appends.getFirst().message();
    assertThat(first.entries().getLast().getLastIndex() - paddingEndIndex).isBetween(1L, 300L);
  }

  private void dropAppendsOf(int leader) {
    network.dropMessages(
        hasType(Message.Append.class)
            .or(hasType(Message.RelayedAppend.class))
            .or(hasType(Message.LogChunk.class))
            .or(carriesLogTail())
            .and(isFrom(leader)));
  }

  private long sellAfterKilling(int leader) {
    getReplica(leader).killProcess();
    cluster.runFor(ofSeconds(6));
    return sellSeat(LONDON_1, SEAT).getResponse().getIndex();
  }

  private List<Call> submitRecords(int gateway, int count) {
    return IntStream.range(0, count)
        .mapToObj(_ -> submitWrite(gateway, InventoryRequests.appendRecord(1)))
        .toList();
  }

  /** Batches of one command fill the window exactly. */
  private void submitRecordsSingly(int gateway, int count) {
    for (int ordinal = 0; ordinal < count; ordinal++) {
      submitRecords(gateway, 1);
      cluster.runFor(ofNanos(400_000));
    }
  }

  private List<Integer> listLoggedSizes() {
    return cluster.getAppliedEntries().stream()
        .map(record -> record.entry().decodePayload())
        .filter(Payload.WindowSize.class::isInstance)
        .map(payload -> ((Payload.WindowSize) payload).size())
        .toList();
  }
}
