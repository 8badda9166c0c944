package io.sunlog.server.grpc;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Flags;
import io.netty.handler.codec.http2.Http2FrameTypes;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2HeadersEncoder;
import io.netty.handler.codec.http2.Http2RemoteFlowController.FlowControlled;
import io.netty.handler.codec.http2.Http2Stream;

/**
 * The headers, message and trailers of a unary call, written as one buffer unless flow control
 * divides them. Netty's frame writer takes six buffers and their promises, which cost a fifth of a
 * call's CPU time. The message stays in the heap until the socket takes it.
 */
final class UnaryResponse implements FlowControlled {
  /** Every client accepts a frame of this size. */
  private static final int MAX_FRAME_BYTES = Http2CodecUtil.DEFAULT_MAX_FRAME_SIZE;

  private static final int HEADER_FRAMES_CAPACITY = 96;

  private final Http2ConnectionHandler handler;
  private final Http2Stream stream;
  private final byte[] message;
  private final int endOffset;
  private int offset;

  /** The first {@code sizeBytes} of {@code message} are the response, after its length prefix. */
  UnaryResponse(Http2ConnectionHandler handler, Http2Stream stream, byte[] message, int sizeBytes) {
    this.handler = handler;
    this.stream = stream;
    this.message = message;
    endOffset = sizeBytes;
  }

  @Override
  public int size() {
    return endOffset - offset;
  }

  @Override
  public void write(ChannelHandlerContext context, int allowedBytes) {
    int sliceBytes = Math.min(size(), allowedBytes);
    int sliceEnd = offset + sliceBytes;
    if (sliceBytes == 0) {
      return;
    }
    int frameCount = Math.ceilDiv(sliceBytes, MAX_FRAME_BYTES);
    ByteBuf output =
        context
            .alloc()
            .ioBuffer(
                HEADER_FRAMES_CAPACITY
                    + frameCount * Http2CodecUtil.FRAME_HEADER_LENGTH
                    + sliceBytes);
    try {
      if (offset == 0) {
        writeHeaders(UnaryHeaders.RESPONSE_HEADERS, false, output);
      }
      while (offset < sliceEnd) {
        int frameBytes = Math.min(sliceEnd - offset, MAX_FRAME_BYTES);
        Http2CodecUtil.writeFrameHeader(
            output, frameBytes, Http2FrameTypes.DATA, new Http2Flags(), stream.id());
        output.writeBytes(message, offset, frameBytes);
        offset += frameBytes;
      }
      if (size() == 0) {
        writeHeaders(UnaryHeaders.OK_TRAILERS, true, output);
      }
    } catch (Http2Exception refused) {
      // The client takes no header list of this size. The compression state is now unknown.
      output.release();
      handler.onError(
          context,
          true,
          Http2Exception.connectionError(
              Http2Error.INTERNAL_ERROR, refused, "cannot encode headers"));
      throw new IllegalStateException(refused);
    }
    ChannelFuture written = context.write(output);
    if (size() == 0) {
      UnaryCalls.closeStream(handler, context, stream, written);
    }
  }

  private void writeHeaders(Http2Headers headers, boolean endOfStream, ByteBuf output)
      throws Http2Exception {
    int startOffset = output.writerIndex();
    Http2Flags flags = new Http2Flags().endOfHeaders(true).endOfStream(endOfStream);
    Http2CodecUtil.writeFrameHeader(output, 0, Http2FrameTypes.HEADERS, flags, stream.id());
    // The configuration is the connection's encoder, which holds the compression state.
    ((Http2HeadersEncoder) handler.encoder().configuration().headersConfiguration())
        .encodeHeaders(stream.id(), headers, output);
    output.setMedium(
        startOffset, output.writerIndex() - startOffset - Http2CodecUtil.FRAME_HEADER_LENGTH);
  }

  /** The stream has closed, and the message needs no release. */
  @Override
  public void error(ChannelHandlerContext context, Throwable cause) {}

  @Override
  public void writeComplete() {}

  @Override
  public boolean merge(ChannelHandlerContext context, FlowControlled next) {
    return false;
  }
}
