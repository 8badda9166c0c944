package io.sunlog.server.grpc;

import static io.netty.handler.codec.http2.Http2FrameTypes.DATA;
import static io.netty.handler.codec.http2.Http2FrameTypes.HEADERS;
import static io.netty.handler.codec.http2.Http2FrameTypes.WINDOW_UPDATE;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Flags;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WindowUpdateFilterTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 7, 9, 13, 1000})
  void passesTheWindowUpdatesOfStartedStreamsWhereverTheReadsEnd(int readBytes) {
    ByteBuf input =
        Unpooled.copiedBuffer(
            createFrame(HEADERS, 7, 300),
            createFrame(WINDOW_UPDATE, 0, 4),
            createFrame(DATA, 7, 0),
            createFrame(WINDOW_UPDATE, 7, 4),
            createFrame(WINDOW_UPDATE, 5, 4),
            createFrame(DATA, 5, 4));
    WindowUpdateFilter filter = new WindowUpdateFilter(5);
    ByteBuf output = Unpooled.buffer();

    while (input.isReadable()) {
      filter.filterInput(
          input.readSlice(Math.min(readBytes, input.readableBytes())),
          part -> {
            output.writeBytes(part);
            part.release();
          });
    }

    assertThat(output)
        .isEqualTo(
            Unpooled.copiedBuffer(
                createFrame(WINDOW_UPDATE, 0, 4), createFrame(WINDOW_UPDATE, 5, 4)));
    assertThat(input.refCnt()).isOne();
  }

  private static ByteBuf createFrame(byte type, int streamId, int payloadBytes) {
    ByteBuf frame = Unpooled.buffer();
    Http2CodecUtil.writeFrameHeader(frame, payloadBytes, type, new Http2Flags(), streamId);
    return frame.writeZero(payloadBytes);
  }
}
