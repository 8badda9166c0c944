package io.sunlog.server.grpc;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2FrameTypes;
import java.util.function.Consumer;

/**
 * Skips all HTTP/2 frames but the window updates of the connection, and of the streams up to {@code
 * lastStreamId}. Its input must start at a frame's first byte.
 */
final class WindowUpdateFilter {
  private static final int TYPE_OFFSET = 3;
  private static final int STREAM_ID_OFFSET = 5;

  private final int lastStreamId;
  private final ByteBuf header =
      Unpooled.wrappedBuffer(new byte[Http2CodecUtil.FRAME_HEADER_LENGTH]).clear();
  private int remainingPayloadBytes;
  private boolean passesFrame;

  WindowUpdateFilter(int lastStreamId) {
    this.lastStreamId = lastStreamId;
  }

  /** Reads all of {@code input}. {@code decoder} must release the buffers that it gets. */
  void filterInput(ByteBuf input, Consumer<ByteBuf> decoder) {
    while (input.isReadable()) {
      if (remainingPayloadBytes == 0) {
        readHeader(input, decoder);
        continue;
      }
      int length = Math.min(remainingPayloadBytes, input.readableBytes());
      remainingPayloadBytes -= length;
      if (passesFrame) {
        decoder.accept(input.readRetainedSlice(length));
      } else {
        input.skipBytes(length);
      }
    }
  }

  private void readHeader(ByteBuf input, Consumer<ByteBuf> decoder) {
    header.writeBytes(input, Math.min(header.writableBytes(), input.readableBytes()));
    if (header.isWritable()) {
      return;
    }
    remainingPayloadBytes = header.getUnsignedMedium(0);
    passesFrame =
        header.getByte(TYPE_OFFSET) == Http2FrameTypes.WINDOW_UPDATE
            && (header.getInt(STREAM_ID_OFFSET) & Integer.MAX_VALUE) <= lastStreamId;
    if (passesFrame) {
      decoder.accept(Unpooled.copiedBuffer(header));
    }
    header.clear();
  }
}
