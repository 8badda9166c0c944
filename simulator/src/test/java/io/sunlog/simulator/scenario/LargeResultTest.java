package io.sunlog.simulator.scenario;

import static io.sunlog.simulator.scenario.Messages.carriesChunkOf;
import static io.sunlog.simulator.scenario.Messages.fetches;
import static io.sunlog.simulator.scenario.Messages.hasType;
import static io.sunlog.simulator.scenario.Messages.isFrom;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.api.v1.Request;
import io.sunlog.core.model.log.AppliedEntry;
import io.sunlog.core.model.message.Message;
import io.sunlog.core.model.message.TransferObject.FeedGap;
import io.sunlog.core.model.message.TransferObject.FeedPage;
import io.sunlog.core.model.support.Limits;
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
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Feed reads and writes through a peer, with a result that exceeds the transport's frame limit. */
class LargeResultTest extends Scenario {
  private static final int FRAME_LIMIT_BYTES = 4 << 20;
  private static final int SNAPSHOT_INTERVAL_BYTES = 4 << 10;
  private static final int RECORD_BYTES = 13;
  private static final long SLOW_BYTES_PER_SECOND = 625_000;

  private final class LargeResultFactory implements StateMachineFactory {
    @Override
    public StateMachine createEmpty() {
      return wrapInventory(new InventoryFactory().createEmpty());
    }

    @Override
    public StateMachine restoreSnapshot(DataInputStream input) throws IOException {
      return wrapInventory(new InventoryFactory().restoreSnapshot(input));
    }

    private StateMachine wrapInventory(StateMachine inventory) {
      byte[] command = CommandCodec.encodeCommand(new Command.AppendRecord(new byte[RECORD_BYTES]));
      return (StateMachine)
          Proxy.newProxyInstance(
              StateMachine.class.getClassLoader(),
              new Class<?>[] {StateMachine.class},
              (_, method, arguments) ->
                  method.getName().equals("apply") && Arrays.equals((byte[]) arguments[2], command)
                      ? largeResult
                      : method.invoke(inventory, arguments));
    }
  }

  private byte[] largeResult = createLargeResult(FRAME_LIMIT_BYTES + 1);
  private Request largeRequest = InventoryRequests.appendRecord(RECORD_BYTES);
  private int largeRecordCount = 1;
  private final List<Long> largeIndexes = new ArrayList<>();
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
    List<Envelope> chunks = recordMessages(carriesChunkOf(FeedPage.class));
    long startNanos = cluster.getNowNanos();
    FeedRead read = getReplica(LONDON_1).readFeed(largeIndex, 1, 1);

    for (int failureCount = 1; failureCount <= 4; failureCount++) {
      int sourceCount = failureCount;
      cluster.awaitCondition(
          "a chunk from another peer",
          () -> chunks.stream().map(Envelope::sender).distinct().count() >= sourceCount);
      network.dropMessages(
          hasType(Message.TransferMessage.class).and(isFrom(chunks.getLast().sender())));
    }

    assertHasLargeResult(read);
    assertThat(cluster.getNowNanos() - startNanos).isGreaterThan(ofSeconds(3).toNanos());
    assertThat(chunks)
        .filteredOn(chunk -> ((Message.Chunk) chunk.message()).offset() == 0)
        .hasSize(1);
  }

  @Test
  void chunksThatDoNotMatchThePagesChecksumGiveNoRecord() {
    startClusterWithGap();
    network.rewriteMessages(
        message ->
            message instanceof Message.Chunk chunk && chunk.offset() > 0
                ? new Message.Chunk(
                    chunk.object(),
                    chunk.offset(),
                    chunk.sizeBytes(),
                    new byte[chunk.data().length])
                : message);

    assertThat(awaitRecords(getReplica(LONDON_1).readFeed(largeIndex, 1, 1)).size()).isZero();

    network.rewriteMessages(message -> message);
    assertHasLargeResult(getReplica(LONDON_1).readFeed(largeIndex, 1, 1));
  }

  @Test
  void recordBelowTheFrameLimitArrivesOnASlowLink() {
    largeResult = createLargeResult(3_000_000);
    startClusterWithGap();
    network.limitDownlink(LONDON_1, SLOW_BYTES_PER_SECOND);

    assertHasLargeResult(getReplica(LONDON_1).readFeed(largeIndex, 1, 1));
  }

  @Test
  void largeCommandArrivesInChunks() {
    Request.Builder request = Request.newBuilder();
    var event = request.getCreateEventBuilder().setEventId("map");
    for (int number = 0; number < 40; number++) {
      var section = event.addSectionsBuilder().setName("s" + number);
      for (int row = 0; row < 500; row++) {
        section.addRowsBuilder().setName("%016d".formatted(row)).setSeats(1);
      }
    }
    largeRequest = request.build();
    startClusterWithGap();
    List<Envelope> chunks = recordMessages(carriesChunkOf(FeedPage.class));

    assertThat(awaitRecords(getReplica(LONDON_1).readFeed(largeIndex, 1, 1)))
        .map(AppliedEntry::entry)
        .containsExactly(
            awaitRecords(getReplica(TOKYO_1).readFeed(largeIndex, 1, 1)).getFirst().entry());
    assertThat(chunks).hasSizeGreaterThan(1);
  }

  @Test
  void concurrentReadsTransferEachRecordOnceAndOneAtATime() {
    largeRecordCount = 3;
    startClusterWithGap();
    List<Envelope> requests = recordMessages(fetches(FeedPage.class));

    assertConcurrentReadsSucceed(
        Stream.generate(() -> largeIndexes).limit(2).flatMap(List::stream).toList());

    List<Message.Fetch> messages =
        requests.stream().map(request -> (Message.Fetch) request.message()).toList();
    assertThat(messages)
        .map(fetch -> List.of(fetch.object(), fetch.offset()))
        .doesNotHaveDuplicates();
    List<Message.Fetch> remainders = messages.stream().filter(fetch -> fetch.offset() > 0).toList();
    assertThat(
            IntStream.range(1, remainders.size())
                .filter(i -> !remainders.get(i).object().equals(remainders.get(i - 1).object())))
        .hasSize(largeRecordCount - 1);
  }

  @Test
  void readsDoNotTimeOutBehindTheRepliesOfEarlierOnes() {
    largeResult = createLargeResult(200_000);
    largeRecordCount = 16;
    startClusterWithGap();
    network.limitDownlink(LONDON_1, SLOW_BYTES_PER_SECOND);

    assertConcurrentReadsSucceed(largeIndexes);
  }

  /** The link has 3 Mbit/s, so each result takes 11.2 s. */
  @Test
  void concurrentProxiedResultsArriveOnAVerySlowLink() {
    int writeCount = 3;
    builder.setStateMachines(_ -> new LargeResultFactory()).setEncodesMessages(true);
    builder.setFeedRetentionBytes(1 << 30);
    useShortLinks();
    startCluster();
    network.cutLink(TOKYO_1, LONDON_1);
    pollUntil("london-1 to proxy", () -> cluster.getStatus(LONDON_1).proxy() >= 0);
    network.limitDownlink(LONDON_1, 375_000);

    for (int count = 0; count < writeCount; count++) {
      resendUntilOk(session.assignSequence(largeRequest));
      cluster.runFor(ofMillis(20));
    }
    cluster.runFor(ofSeconds(15L * writeCount));

    assertThat(loadCalls.stream().filter(Call::isOk).count()).isEqualTo(writeCount);
  }

  private void resendUntilOk(Request write) {
    Call call = cluster.submitRequest(LONDON_1, write);
    loadCalls.add(call);
    call.setCallback(
        () -> {
          if (!call.isOk()) {
            cluster.scheduleAction(ofMillis(500), () -> resendUntilOk(write));
          }
        });
  }

  private void assertConcurrentReadsSucceed(List<Long> indexes) {
    List<FeedRead> reads =
        indexes.stream().map(index -> getReplica(LONDON_1).readFeed(index, 1, 1)).toList();
    for (int position = 0; position < reads.size(); position++) {
      assertHasLargeResult(reads.get(position), indexes.get(position));
    }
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
    for (int count = 0; count < largeRecordCount; count++) {
      largeIndex = awaitOk(submitWrite(TOKYO_1, largeRequest)).getResponse().getIndex();
      largeIndexes.add(largeIndex);
    }
    for (int batch = 0; batch < 16; batch++) {
      List<Call> calls =
          Stream.generate(() -> submitWrite(TOKYO_1, InventoryRequests.appendRecord(1024)))
              .limit(SNAPSHOT_INTERVAL_BYTES / 1024)
              .toList();
      calls.forEach(this::awaitOk);
      cluster.runFor(ofMillis(50));
    }
    network.dropMessages(fetches(FeedGap.class));
    network.dropMessages(
        hasType(Message.Chunk.class, chunk -> chunk.data().length > FRAME_LIMIT_BYTES));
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
    assertHasLargeResult(read, largeIndex);
  }

  private void assertHasLargeResult(FeedRead read, long expectedIndex) {
    List<AppliedEntry> records = awaitRecords(read);
    assertThat(records).map(record -> record.entry().getIndex()).containsExactly(expectedIndex);
    assertThat(Arrays.mismatch(records.getFirst().result(), largeResult)).isNegative();
  }

  private static byte[] createLargeResult(int seatCount) {
    byte[] states = new byte[seatCount];
    for (int seat = 0; seat < states.length; seat++) {
      states[seat] = (byte) (seat % 3);
    }
    return ResultCodec.encodeResult(new Result.SeatRange(0, states));
  }
}
