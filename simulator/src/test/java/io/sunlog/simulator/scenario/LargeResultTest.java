package io.sunlog.simulator.scenario;

import static io.sunlog.simulator.scenario.Messages.hasType;
import static io.sunlog.simulator.scenario.Messages.isFrom;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.log.AppliedEntry;
import io.sunlog.core.message.Message;
import io.sunlog.core.support.Limits;
import io.sunlog.inventory.Command;
import io.sunlog.inventory.CommandCodec;
import io.sunlog.inventory.InventoryFactory;
import io.sunlog.inventory.Result;
import io.sunlog.inventory.ResultCodec;
import io.sunlog.simulator.cluster.Call;
import io.sunlog.simulator.cluster.Envelope;
import io.sunlog.simulator.cluster.FeedRead;
import io.sunlog.simulator.cluster.InventoryRequests;
import io.sunlog.statemachine.StateMachine;
import io.sunlog.statemachine.StateMachineFactory;
import java.io.DataInputStream;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Reads through a peer, of a feed record whose result exceeds the transport's frame limit. */
class LargeResultTest extends Scenario {
  private static final int FRAME_LIMIT_BYTES = 4 << 20;
  private static final int SNAPSHOT_INTERVAL_BYTES = 4 << 10;
  private static final int RECORD_BYTES = 13;
  private static final byte[] LARGE_RESULT = createLargeResult();

  private static final class LargeResultFactory implements StateMachineFactory {
    @Override
    public StateMachine createEmpty() {
      return wrapInventory(new InventoryFactory().createEmpty());
    }

    @Override
    public StateMachine restoreSnapshot(DataInputStream input) throws IOException {
      return wrapInventory(new InventoryFactory().restoreSnapshot(input));
    }

    private static StateMachine wrapInventory(StateMachine inventory) {
      byte[] command = CommandCodec.encodeCommand(new Command.AppendRecord(new byte[RECORD_BYTES]));
      return (StateMachine)
          Proxy.newProxyInstance(
              StateMachine.class.getClassLoader(),
              new Class<?>[] {StateMachine.class},
              (_, method, arguments) ->
                  method.getName().equals("apply") && Arrays.equals((byte[]) arguments[2], command)
                      ? LARGE_RESULT
                      : method.invoke(inventory, arguments));
    }
  }

  private long largeIndex;

  @Test
  void pageEndsBeforeTheLargeRecordWhichFollowsInChunks() {
    startClusterWithGap();

    assertThat(awaitRecords(getReplica(LONDON_1).readFeed(largeIndex - 1, 10, 1 << 20))).hasSize(1);
    assertHasLargeResult(getReplica(LONDON_1).readFeed(largeIndex, 10, 1 << 20));
  }

  @Test
  void readContinuesWithAnotherPeerAndBeyondItsTimeout() {
    startClusterWithGap();
    List<Envelope> chunks = recordMessages(hasType(Message.FeedResultChunk.class));
    long startNanos = cluster.getNowNanos();
    FeedRead read = getReplica(LONDON_1).readFeed(largeIndex, 1, 1);

    for (int failureCount = 1; failureCount <= 4; failureCount++) {
      int chunkCount = 3 * failureCount;
      cluster.awaitCondition("chunks", () -> chunks.size() >= chunkCount);
      network.dropMessages(
          hasType(Message.FeedMessage.class).and(isFrom(chunks.getLast().sender())));
    }

    assertHasLargeResult(read);
    assertThat(cluster.getNowNanos() - startNanos).isGreaterThan(ofSeconds(3).toNanos());
  }

  private void startClusterWithGap() {
    builder.setStateMachines(_ -> new LargeResultFactory()).setEncodesMessages(true);
    builder.setFeedRetentionBytes(1 << 30);
    builder.setLimits(
        new Limits.Builder()
            .setMaxSessionBytes(1 << 20)
            .setLogCacheBytes(1024)
            .setSnapshotIntervalBytes(SNAPSHOT_INTERVAL_BYTES)
            .build());
    useShortLinks();
    startCluster();
    largeIndex =
        awaitOk(submitWrite(TOKYO_1, InventoryRequests.appendRecord(RECORD_BYTES)))
            .getResponse()
            .getIndex();
    for (int batch = 0; batch < 16; batch++) {
      List<Call> calls =
          Stream.generate(() -> submitWrite(TOKYO_1, InventoryRequests.appendRecord(1024)))
              .limit(SNAPSHOT_INTERVAL_BYTES / 1024)
              .toList();
      calls.forEach(this::awaitOk);
      cluster.runFor(ofMillis(50));
    }
    network.dropMessages(hasType(Message.FeedExtentRequest.class));
    network.dropMessages(
        hasType(
            Message.FeedReadReply.class,
            reply ->
                reply.records().stream().anyMatch(r -> r.result().length > FRAME_LIMIT_BYTES)));
    getReplica(LONDON_1).wipeDisk();
    getReplica(LONDON_1).startProcess();
    cluster.awaitCondition(
        "a gap",
        () -> getReplica(LONDON_1).getFeedCoverage().getMissing().containsIndex(largeIndex));
  }

  private List<AppliedEntry> awaitRecords(FeedRead read) {
    cluster.awaitCondition("a feed read", read::isDone);
    return read.getPage().records();
  }

  private void assertHasLargeResult(FeedRead read) {
    List<AppliedEntry> records = awaitRecords(read);
    assertThat(records).map(record -> record.entry().getIndex()).containsExactly(largeIndex);
    assertThat(Arrays.mismatch(records.getFirst().result(), LARGE_RESULT)).isNegative();
  }

  private static byte[] createLargeResult() {
    byte[] states = new byte[FRAME_LIMIT_BYTES + 1];
    for (int seat = 0; seat < states.length; seat++) {
      states[seat] = (byte) (seat % 3);
    }
    return ResultCodec.encodeResult(new Result.SeatRange(0, states));
  }
}
