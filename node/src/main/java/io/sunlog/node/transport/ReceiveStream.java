package io.sunlog.node.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.sunlog.node.codec.MalformedMessageException;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.function.Consumer;

/** Reassembles the frames of a {@link SendStream} from reordered and overlapping segments. */
final class ReceiveStream {
  /** An estimate of the memory that a buffered segment needs besides its payload. */
  private static final int SEGMENT_OVERHEAD_BYTES = 128;

  private record Segment(long offset, ByteBuf payload) {}

  private final int capacityBytes;
  private final ByteQueue contiguous = new ByteQueue();
  private final PriorityQueue<Segment> outOfOrder =
      new PriorityQueue<>(Comparator.comparingLong(Segment::offset));
  private int outOfOrderBytes;
  private long nextOffset;

  /** Creates a stream that buffers up to {@code capacityBytes} behind a missing segment. */
  ReceiveStream(int capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  /**
   * Passes the body of each frame that the segment {@code body} completes to {@code frameHandler}.
   *
   * @throws MalformedMessageException if the segment or a frame is invalid, or the buffer is full
   */
  void receiveSegment(ByteBuf body, Consumer<ByteBuf> frameHandler) {
    long offset = Segments.readOffset(body);
    if (offset < 0) {
      throw new MalformedMessageException("a segment's offset is negative: " + offset);
    }
    if (offset > nextOffset) {
      bufferSegment(offset, body);
      return;
    }
    if (offset == nextOffset && outOfOrder.isEmpty() && !contiguous.getBytes().isReadable()) {
      // The usual case needs no copy, except of an incomplete last frame.
      nextOffset += body.readableBytes();
      try {
        deliverFrames(body, frameHandler);
      } finally {
        contiguous.appendBytes(body);
      }
      return;
    }
    appendNewBytes(offset, body);
    while (!outOfOrder.isEmpty() && outOfOrder.element().offset() <= nextOffset) {
      Segment segment = outOfOrder.remove();
      outOfOrderBytes -= segment.payload().readableBytes() + SEGMENT_OVERHEAD_BYTES;
      appendNewBytes(segment.offset(), segment.payload());
    }
    deliverFrames(contiguous.getBytes(), frameHandler);
    contiguous.discardReadBytes();
  }

  boolean hasPartialFrame() {
    return contiguous.getBytes().isReadable() || !outOfOrder.isEmpty();
  }

  private static void deliverFrames(ByteBuf bytes, Consumer<ByteBuf> frameHandler) {
    ByteBuf frameBody;
    while ((frameBody = MessageFrames.readFrame(bytes)) != null) {
      frameHandler.accept(frameBody);
    }
  }

  private void bufferSegment(long offset, ByteBuf payload) {
    int sizeBytes = payload.readableBytes() + SEGMENT_OVERHEAD_BYTES;
    if (sizeBytes > capacityBytes - outOfOrderBytes) {
      throw new MalformedMessageException(
          "more than %d bytes wait for the segment at offset %d"
              .formatted(capacityBytes, nextOffset));
    }
    outOfOrderBytes += sizeBytes;
    outOfOrder.add(new Segment(offset, Unpooled.wrappedBuffer(ByteBufUtil.getBytes(payload))));
  }

  private void appendNewBytes(long offset, ByteBuf payload) {
    payload.skipBytes((int) Math.min(nextOffset - offset, payload.readableBytes()));
    contiguous.appendBytes(payload);
    nextOffset += payload.readableBytes();
  }
}
