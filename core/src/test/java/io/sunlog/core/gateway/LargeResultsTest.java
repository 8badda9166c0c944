package io.sunlog.core.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.model.clock.ClockReading;
import io.sunlog.core.model.disk.DiskRequest;
import io.sunlog.core.model.message.Message;
import io.sunlog.core.model.message.TransferObject;
import io.sunlog.core.model.quorum.Membership;
import io.sunlog.core.model.request.Outcome;
import io.sunlog.core.model.request.PendingResults;
import io.sunlog.core.model.request.ResultBatch;
import io.sunlog.core.model.request.ResultSink;
import io.sunlog.core.model.support.Limits;
import io.sunlog.core.model.support.Timeouts;
import io.sunlog.core.state.context.Effects;
import io.sunlog.core.state.context.ProtocolEvent;
import io.sunlog.core.state.context.ReplicaContext;
import io.sunlog.core.state.context.ReplicaOptions;
import io.sunlog.core.transfer.Downloader;
import io.sunlog.core.transfer.UploadBuffers;
import io.sunlog.core.tuning.TuningPolicy;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One instance is both the proxy and the gateway, with a link that delivers in order. */
class LargeResultsTest implements Effects, ResultSink {
  private static final int PEER = 1;
  private static final long BOOT_ID = 7;
  private static final int RESULT_BYTES = 5 << 20;
  private static final int FAILURE_MILLIS = 3000;

  private final Membership membership =
      new Membership(
          List.of(
              new Membership.Member("a", "local"),
              new Membership.Member("b", "local"),
              new Membership.Member("c", "local")));
  private final ReplicaContext context =
      new ReplicaContext(
          new ReplicaOptions(membership, 0, BOOT_ID, TuningPolicy.AUTOMATIC, Limits.DEFAULT),
          new SplittableRandom(1),
          this,
          new ClockReading(0, 0));
  private final ArrayDeque<Message> link = new ArrayDeque<>();
  private final List<ResultBatch> delivered = new ArrayList<>();
  private final Downloader downloader = new Downloader(context);
  private final UploadBuffers buffers = new UploadBuffers(context);
  private final LargeResults largeResults = new LargeResults(context, downloader, buffers);

  @Test
  void chunksOfTwoAttemptsAreNeverMixed() {
    PendingResults results = new PendingResults(1, this);
    acceptOffer(sendResult(1, 1), results);
    deliverChunk(takeChunks().getFirst());
    TransferObject.ProxyResult second = sendResult(1, 2);
    acceptOffer(second, results);
    link.clear();
    for (int offset = 0; offset < RESULT_BYTES; offset += 512 << 10) {
      assertThat(buffers.trySendChunk(PEER, new Message.Fetch(second, offset, 1, 512 << 10, 0)))
          .isTrue();
      deliverChunk((Message.Chunk) link.removeFirst());
      link.clear();
    }
    assertThat(delivered).isEmpty();
    assertThat(largeResults.isReceiving(1)).isTrue();

    advanceTime(FAILURE_MILLIS);
    assertThat(largeResults.isReceiving(1)).isFalse();
    acceptOffer(sendResult(1, 3), results);
    deliverAllChunks(0);

    assertThat(getDeliveredBytes()).isEqualTo(createBytes(3));
  }

  @Test
  void duplicateDoesNotReplaceALostChunkWhichIsFetchedAgain() {
    acceptOffer(sendResult(1, 1), new PendingResults(1, this));
    Message.Chunk first = takeChunks().getFirst();
    deliverChunk(first);
    deliverChunk(first);
    deliverAllChunks(0);
    assertThat(delivered).isEmpty();

    advanceTime(1000);
    deliverAllChunks(0);

    assertThat(getDeliveredBytes()).isEqualTo(createBytes(1));
  }

  @Test
  void abandonedTransfersAreBoundedAndExpire() {
    for (int batchId = 0; batchId < 8; batchId++) {
      assertThat(sendResult(batchId, 1)).isNotNull();
    }
    assertThat(sendResult(8, 1)).isNull();
    assertThat(((Message.ProxyResults) link.getLast()).results().getFirst().outcome())
        .isEqualTo(RequestChannel.OVERLOADED);

    advanceTime(FAILURE_MILLIS);

    assertThat(sendResult(8, 1)).isNotNull();
  }

  @Test
  void resentBatchGetsItsOfferAgain() {
    TransferObject.ProxyResult result = sendResult(1, 1);

    assertThat(largeResults.tryRepeatOffers(new ProxyOrigin(PEER, BOOT_ID, 2))).isFalse();
    assertThat(largeResults.tryRepeatOffers(new ProxyOrigin(PEER, BOOT_ID, 1))).isTrue();
    assertThat(link).containsExactly(new Message.Offer(result));
  }

  @ParameterizedTest(name = "{0} Mbit/s")
  @ValueSource(ints = {21, 3})
  void concurrentTransfersOnASlowLinkAllComplete(int megabitsPerSecond) {
    for (int batchId = 0; batchId < 8; batchId++) {
      acceptOffer(sendResult(batchId, 1), new PendingResults(1, this));
    }

    deliverAllChunks(8.0 / 1000 / megabitsPerSecond);

    assertThat(delivered).hasSize(8);
  }

  @Test
  void gatewayWaitsOnlyForTheChunksThatMayBeQueuedBeforeItsOwn() {
    acceptOffer(sendResult(1, 1), new PendingResults(1, this));
    link.clear();
    advanceTime(1000);
    link.clear();
    acceptOffer(sendResult(2, 2), new PendingResults(1, this));

    for (int count = 0; count < 100 && largeResults.isReceiving(1); count++) {
      advanceTime(100);
      takeChunks().stream()
          .filter(chunk -> ((TransferObject.ProxyResult) chunk.object()).batchId() == 2)
          .forEach(this::deliverChunk);
      downloader.recordPartialMessage(PEER + 1);
    }

    assertThat(context.getNowNanos()).isEqualTo(FAILURE_MILLIS * Timeouts.MILLISECOND);
  }

  /** Returns the offered result, or null for another answer. */
  private TransferObject.ProxyResult sendResult(long batchId, int value) {
    ResultBatch results = new ResultBatch(1);
    results.addOutcome(0, new Outcome.Written(value, createBytes(value)));
    ProxyReplies.sendResults(
        context, largeResults, new ProxyOrigin(PEER, BOOT_ID, batchId), results);
    return link.getLast() instanceof Message.Offer
        ? (TransferObject.ProxyResult) ((Message.Offer) link.removeLast()).object()
        : null;
  }

  private void acceptOffer(TransferObject.ProxyResult result, PendingResults results) {
    largeResults.handleOffer(PEER, result, results);
    downloader.flush();
  }

  /** Answers the fetches that were sent, and returns the chunks without delivering them. */
  private List<Message.Chunk> takeChunks() {
    List<Message.Chunk> chunks = new ArrayList<>();
    while (!link.isEmpty()) {
      Message message = link.removeFirst();
      if (message instanceof Message.Fetch fetch) {
        assertThat(buffers.trySendChunk(PEER, fetch)).isTrue();
      } else {
        chunks.add((Message.Chunk) message);
      }
    }
    return chunks;
  }

  private void deliverChunk(Message.Chunk chunk) {
    downloader.handleChunk(PEER, chunk);
    advanceTime(0);
  }

  /** The transport reports a chunk that takes a second to arrive. */
  private void deliverAllChunks(double millisPerByte) {
    ArrayDeque<Message.Chunk> queue = new ArrayDeque<>(takeChunks());
    while (!queue.isEmpty()) {
      Message.Chunk chunk = queue.removeFirst();
      long halfMillis = (long) (chunk.data().length * millisPerByte / 2);
      advanceTime(halfMillis);
      if (halfMillis >= 500) {
        downloader.recordPartialMessage(PEER);
      }
      advanceTime(halfMillis);
      deliverChunk(chunk);
      queue.addAll(takeChunks());
    }
  }

  private void advanceTime(long millis) {
    long nowNanos = context.getNowNanos() + millis * Timeouts.MILLISECOND;
    context.advanceClocks(new ClockReading(nowNanos, nowNanos));
    downloader.advanceTime();
    buffers.advanceTime();
    largeResults.flush();
    downloader.flush();
  }

  private byte[] getDeliveredBytes() {
    assertThat(delivered).hasSize(1);
    return ((Outcome.Written) delivered.getFirst().getOutcome(0)).result();
  }

  private static byte[] createBytes(int value) {
    byte[] bytes = new byte[RESULT_BYTES];
    for (int offset = 0; offset < bytes.length; offset++) {
      bytes[offset] = (byte) (value + offset % 251);
    }
    return bytes;
  }

  @Override
  public void acceptResults(ResultBatch results) {
    delivered.add(results);
  }

  @Override
  public boolean isFull() {
    return false;
  }

  @Override
  public void sendMessage(int recipients, Message message) {
    link.add(message);
  }

  @Override
  public void submitDiskRequest(DiskRequest request) {}

  @Override
  public void reportEvent(ProtocolEvent event, String detail) {}
}
