package io.sunlog.core.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.model.clock.ClockReading;
import io.sunlog.core.model.disk.DiskRequest;
import io.sunlog.core.model.message.Message;
import io.sunlog.core.model.quorum.Membership;
import io.sunlog.core.model.request.Outcome;
import io.sunlog.core.model.request.PendingResults;
import io.sunlog.core.model.request.ResultBatch;
import io.sunlog.core.model.request.ResultSink;
import io.sunlog.core.model.support.Limits;
import io.sunlog.core.state.context.Effects;
import io.sunlog.core.state.context.ProtocolEvent;
import io.sunlog.core.state.context.ReplicaContext;
import io.sunlog.core.state.context.ReplicaOptions;
import io.sunlog.core.tuning.TuningPolicy;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class ResultChunksTest implements Effects, ResultSink {
  private static final ProxyOrigin PEER = new ProxyOrigin(1, 7, 3);

  private final Membership membership =
      new Membership(
          List.of(
              new Membership.Member("a", "local"),
              new Membership.Member("b", "local"),
              new Membership.Member("c", "local")));
  private final ReplicaContext context =
      new ReplicaContext(
          new ReplicaOptions(membership, 0, 1, TuningPolicy.AUTOMATIC, Limits.DEFAULT),
          new SplittableRandom(1),
          this,
          new ClockReading(0, 0));
  private final List<Message> messages = new ArrayList<>();
  private final List<ResultBatch> delivered = new ArrayList<>();
  private final ResultChunkSender sender = new ResultChunkSender(context);
  private final ChunkTimers timers = new ChunkTimers(context);
  private final ResultAssembler assembler =
      new ResultAssembler(timers, new PendingResults(1, this));

  @Test
  void chunksOfTwoAttemptsAreNeverMixed() {
    assembler.addChunk(PEER, sendChunks(1).getFirst());
    sendChunks(2).forEach(chunk -> assembler.addChunk(PEER, chunk));
    assertThat(delivered).isEmpty();
    assertThat(assembler.isReceiving()).isTrue();

    advanceByIdleTimeout();
    assertThat(assembler.isReceiving()).isFalse();
    sendChunks(3).forEach(chunk -> assembler.addChunk(PEER, chunk));

    assertThat(ProxyReplies.getResultBytes(delivered.getFirst().getOutcome(0)))
        .isEqualTo(createBytes(3));
  }

  @Test
  void duplicateDoesNotReplaceALostChunk() {
    List<Message.ProxyResultChunk> chunks = new ArrayList<>(sendChunks(1));
    chunks.set(2, chunks.get(1));

    chunks.forEach(chunk -> assembler.addChunk(PEER, chunk));

    assertThat(delivered).isEmpty();
  }

  @Test
  void abandonedTransfersAreBoundedAndExpire() {

    for (int count = 0; count < 8; count++) {
      assertThat(sendLargeResult()).isInstanceOf(Message.ProxyResultChunk.class);
    }
    assertThat(((Message.ProxyResults) sendLargeResult()).results().getFirst().outcome())
        .isEqualTo(RequestChannel.OVERLOADED);

    advanceByIdleTimeout();
    sender.removeIdleTransfers();

    assertThat(sendLargeResult()).isInstanceOf(Message.ProxyResultChunk.class);
  }

  /** The link delivers 5 MiB in the idle timeout, which is 21 Mbit/s. */
  @Test
  void concurrentTransfersOnASlowLinkAllComplete() {
    assertConcurrentTransfersComplete(40);
  }

  /** The link has 3 Mbit/s. */
  @Test
  void concurrentTransfersOnAVerySlowLinkAllComplete() {
    assertConcurrentTransfersComplete(6);
  }

  @Test
  void gatewayWaitsOnlyForTheChunksThatMayBeQueuedBeforeItsOwn() {
    assembler.addChunk(PEER, sendChunks(1).getFirst());
    advanceByIdleTimeout();
    timers.recordChunk(PEER.sender() + 1);
    assertThat(assembler.isReceiving()).isFalse();

    for (int count = 0; count < ResultChunkSender.MAX_QUEUED_CHUNK_COUNT; count++) {
      timers.recordChunk(PEER.sender());
      assertThat(assembler.isReceiving()).isTrue();
    }

    timers.recordChunk(PEER.sender());
    assertThat(assembler.isReceiving()).isFalse();
  }

  private void assertConcurrentTransfersComplete(int chunksPerIdleTimeout) {

    for (int count = 0; count < 8; count++) {
      var _ = sendLargeResult();
    }

    int completedCount = 0;
    for (int index = 0; index < messages.size(); index++) {
      long nowNanos = (index + 1) * ResultChunkSender.IDLE_TIMEOUT_NANOS / chunksPerIdleTimeout;
      context.advanceClocks(new ClockReading(nowNanos, nowNanos));
      sender.removeIdleTransfers();
      var chunk = (Message.ProxyResultChunk) messages.get(index);
      int chunkBytes = ProxyReplies.getResultBytes(chunk.result().outcome()).length;
      completedCount += chunk.offset() + chunkBytes == chunk.totalBytes() ? 1 : 0;
      sender.sendNextChunk(PEER, chunk.transferId());
    }

    assertThat(completedCount).isEqualTo(8);
  }

  private Message sendLargeResult() {
    ResultBatch results = new ResultBatch(1);
    results.addOutcome(0, new Outcome.Written(1, new byte[5 << 20]));
    ProxyReplies.sendResults(context, sender, PEER, results);
    return messages.getLast();
  }

  private List<Message.ProxyResultChunk> sendChunks(int value) {
    messages.clear();
    sender.startTransfer(
        PEER, new Message.ProxyResults.Result(0, new Outcome.Written(value, createBytes(value))));
    return messages.stream().map(Message.ProxyResultChunk.class::cast).toList();
  }

  private static byte[] createBytes(int value) {
    byte[] bytes = new byte[1 << 20];
    Arrays.fill(bytes, (byte) value);
    return bytes;
  }

  private void advanceByIdleTimeout() {
    long nowNanos = ResultChunkSender.IDLE_TIMEOUT_NANOS;
    context.advanceClocks(new ClockReading(nowNanos, nowNanos));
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
    messages.add(message);
  }

  @Override
  public void submitDiskRequest(DiskRequest request) {}

  @Override
  public void reportEvent(ProtocolEvent event, String detail) {}
}
