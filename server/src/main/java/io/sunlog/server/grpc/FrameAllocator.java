package io.sunlog.server.grpc;

import io.netty.buffer.AbstractByteBufAllocator;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;

/**
 * Keeps the frames of large responses in the heap until the socket takes them. The heap has a
 * reserve for them, but a container leaves little direct memory, and the peers need that.
 */
final class FrameAllocator extends AbstractByteBufAllocator {
  private static final int MAX_DIRECT_FRAME_BYTES = 1024;

  private final ByteBufAllocator delegate;

  FrameAllocator(ByteBufAllocator delegate) {
    super(true);
    this.delegate = delegate;
  }

  /** gRPC allocates a frame with this method. */
  @Override
  public ByteBuf buffer(int initialCapacity, int maxCapacity) {
    return initialCapacity > MAX_DIRECT_FRAME_BYTES
        ? heapBuffer(initialCapacity, maxCapacity)
        : delegate.buffer(initialCapacity, maxCapacity);
  }

  @Override
  public boolean isDirectBufferPooled() {
    return delegate.isDirectBufferPooled();
  }

  @Override
  protected ByteBuf newHeapBuffer(int initialCapacity, int maxCapacity) {
    return Unpooled.buffer(initialCapacity, maxCapacity);
  }

  @Override
  protected ByteBuf newDirectBuffer(int initialCapacity, int maxCapacity) {
    return delegate.directBuffer(initialCapacity, maxCapacity);
  }
}
