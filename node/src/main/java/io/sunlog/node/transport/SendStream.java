package io.sunlog.node.transport;

import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.List;

/**
 * The bounded output of one link: a byte stream, sent as segments over one or more connections.
 * {@link ReceiveStream} reassembles it.
 *
 * <p>Bytes go to the first connection that can transmit them at once, so the link's congestion
 * window is the sum of its connections'. While {@link DuplicationPolicy} asks for it, a duplicate
 * goes to one of the last connections, and the receiver need not wait for a retransmission.
 */
final class SendStream {
  /** A connection that carries segments. */
  interface Stripe {
    /** Returns the number of bytes that it can transmit without waiting for an acknowledgement. */
    int measureFreeBytes();

    /** Sends a copy of {@code bytes}, which start at {@code offset} in the stream. */
    void writeBytes(long offset, ByteBuf bytes);
  }

  private final int capacityBytes;
  private final DuplicationPolicy duplication;
  private final ByteQueue queue = new ByteQueue();
  private final List<Stripe> stripes = new ArrayList<>();
  private long nextOffset;

  SendStream(int capacityBytes, DuplicationPolicy duplication) {
    this.duplication = duplication;
    this.capacityBytes = capacityBytes;
  }

  void addStripe(Stripe stripe) {
    stripes.add(stripe);
  }

  void removeStripe(Stripe stripe) {
    stripes.remove(stripe);
  }

  /** Queues a frame with a copy of {@code body}, or returns false if it exceeds the capacity. */
  boolean offerFrame(ByteBuf body) {
    int frameBytes = MessageFrames.HEADER_BYTES + body.readableBytes();
    if (frameBytes > capacityBytes - queue.getBytes().readableBytes()) {
      return false;
    }
    MessageFrames.writeFrame(body, queue.getBytes());
    return true;
  }

  boolean hasQueuedBytes() {
    return queue.getBytes().isReadable();
  }

  /** Writes as many queued bytes as the stripes can transmit. The rest stays queued. */
  void writeQueuedBytes() {
    ByteBuf bytes = queue.getBytes();
    int startIndex = bytes.readerIndex();
    long startOffset = nextOffset;
    int usedCount = 0;
    while (usedCount < stripes.size() && bytes.isReadable()) {
      nextOffset += fillStripe(stripes.get(usedCount++), nextOffset, bytes);
    }
    if (bytes.isReadable()) {
      duplication.recordCongestion();
    }
    if (duplication.isDuplicating() && nextOffset > startOffset) {
      ByteBuf written = bytes.slice(startIndex, bytes.readerIndex() - startIndex);
      writeDuplicate(startOffset, written, Math.max(usedCount, stripes.size() / 2));
    }
    queue.discardReadBytes();
  }

  private void writeDuplicate(long startOffset, ByteBuf bytes, int minStripeIndex) {
    long offset = startOffset;
    for (int index = stripes.size() - 1; index >= minStripeIndex && bytes.isReadable(); index--) {
      offset += fillStripe(stripes.get(index), offset, bytes);
    }
  }

  /** Consumes as much of {@code bytes} as {@code stripe} can transmit, and returns that length. */
  private static int fillStripe(Stripe stripe, long offset, ByteBuf bytes) {
    int length = Math.min(stripe.measureFreeBytes(), bytes.readableBytes());
    if (length > 0) {
      stripe.writeBytes(offset, bytes.readSlice(length));
    }
    return length;
  }
}
