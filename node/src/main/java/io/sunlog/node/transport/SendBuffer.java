package io.sunlog.node.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import java.util.ArrayDeque;

/**
 * The bounded output of one connection. Frames are packed into chunks, and the channel gets the
 * next batch only after the kernel has taken the previous one. A stalled connection therefore holds
 * full chunks, and its memory stays below twice the capacity.
 */
final class SendBuffer {
  private static final int CHUNK_BYTES = 16 << 10;

  private final Channel channel;
  private final int capacityBytes;
  private final ArrayDeque<ByteBuf> chunks = new ArrayDeque<>();
  private int queuedBytes;
  private int writingBytes;

  SendBuffer(Channel channel, int capacityBytes) {
    this.channel = channel;
    this.capacityBytes = capacityBytes;
  }

  /** Copies the readable bytes of {@code frame}, or returns false if they exceed the capacity. */
  boolean offerFrame(ByteBuf frame) {
    int length = frame.readableBytes();
    if (length > capacityBytes - queuedBytes - writingBytes) {
      return false;
    }
    ByteBuf chunk = chunks.peekLast();
    if (chunk == null || chunk.writableBytes() < length) {
      chunk = channel.alloc().ioBuffer(Math.max(CHUNK_BYTES, length));
      chunks.addLast(chunk);
    }
    chunk.writeBytes(frame, frame.readerIndex(), length);
    queuedBytes += length;
    return true;
  }

  /** Writes the queued frames with one gathering write, unless an earlier write is incomplete. */
  @SuppressWarnings("FutureReturnValueIgnored") // A failed write also fails the last one.
  void writeQueuedFrames() {
    if (queuedBytes == 0 || writingBytes != 0) {
      return;
    }
    writingBytes = queuedBytes;
    queuedBytes = 0;
    while (chunks.size() > 1) {
      channel.write(chunks.removeFirst());
    }
    ChannelFuture lastWrite = channel.writeAndFlush(chunks.removeFirst());
    lastWrite.addListener(
        result -> {
          writingBytes = 0;
          if (!result.isSuccess() && channel.isOpen()) {
            channel.pipeline().fireExceptionCaught(result.cause());
          }
        });
  }

  void discardQueuedFrames() {
    chunks.forEach(ByteBuf::release);
    chunks.clear();
    queuedBytes = 0;
  }
}
