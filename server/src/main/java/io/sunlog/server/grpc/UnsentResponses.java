package io.sunlog.server.grpc;

import io.sunlog.api.ProtoOutput;
import io.sunlog.server.network.MemoryAccount;
import io.sunlog.server.service.CoalescedTask;
import io.sunlog.server.service.ResponseSink;
import java.util.ArrayDeque;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** The encoded responses that one stream has yet to send. */
final class UnsentResponses implements ResponseSink {
  private static final int TARGET_BATCH_BYTES = 64 << 10;

  private static final int MIN_CAPACITY = 256;

  private final ArrayDeque<EncodedBatch> batches = new ArrayDeque<>(2);
  private final MemoryAccount.Charge charge;

  /** Null once the stream has closed. */
  private volatile @Nullable CoalescedTask sender;

  private long unsentBytes;
  private int lastBatchBytes;

  UnsentResponses(CoalescedTask sender, MemoryAccount account) {
    charge = account.createTransferCharge();
    this.sender = sender;
  }

  @Override
  public boolean isClosed() {
    return sender == null;
  }

  /** Discards the present and all later responses. */
  void discardResponses() {
    sender = null;
    batches.clear();
    unsentBytes = 0;
    charge.setBytes(0);
  }

  long getUnsentBytes() {
    return unsentBytes;
  }

  /** Removes the oldest batch, or returns null. */
  @Nullable EncodedBatch pollBatch() {
    EncodedBatch batch = batches.pollFirst();
    if (batch != null) {
      unsentBytes -= batch.output.getSize();
      charge.addBytes(-batch.output.getArray().length);
    }
    return batch;
  }

  @Override
  public <T> void addEncoded(long requestId, T value, BiConsumer<T, ProtoOutput> encoder) {
    if (sender == null) {
      return;
    }
    if (batches.isEmpty() || lastBatchBytes >= TARGET_BATCH_BYTES) {
      batches.addLast(
          new EncodedBatch(MIN_CAPACITY + Math.min(lastBatchBytes, TARGET_BATCH_BYTES) * 5 / 4));
      charge.addBytes(batches.getLast().output.getArray().length);
      sender.scheduleTask();
    }
    EncodedBatch batch = batches.getLast();
    int earlierBytes = batch.output.getSize();
    int earlierCapacity = batch.output.getArray().length;
    int start = batch.startResponse(requestId);
    encoder.accept(value, batch.output);
    batch.output.endMessage(start);
    lastBatchBytes = batch.output.getSize();
    unsentBytes += lastBatchBytes - earlierBytes;
    charge.addBytes(batch.output.getArray().length - earlierCapacity);
  }
}
