package io.sunlog.server;

import io.grpc.MethodDescriptor;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.DefaultHttp2HeadersEncoder;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Flags;
import io.netty.handler.codec.http2.Http2FrameTypes;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2HeadersEncoder;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.net.Socket;
import java.net.SocketException;

/**
 * An HTTP/2 connection that can leave messages incomplete. It enlarges a window only on request.
 */
final class RawGrpcClient {
  private final Socket socket;
  private final ByteBuf unsentFrames = Unpooled.buffer();
  private int lastStreamId = -1;
  private boolean buffering;
  private int maxStreamCount;
  private Integer goAwayStreamId;

  RawGrpcClient(Socket socket) throws IOException {
    this.socket = socket;
    socket.setSoTimeout(60_000);
    socket.setTcpNoDelay(true);
    socket.getOutputStream().write(ByteBufUtil.getBytes(Http2CodecUtil.connectionPrefaceBuf()));
    exchangeSettings();
    sendFrame(Http2FrameTypes.SETTINGS, new Http2Flags().ack(true), 0, new byte[0]);
  }

  int getMaxStreamCount() {
    return maxStreamCount;
  }

  /** Returns the stream id of a new call. */
  int startCall(MethodDescriptor<?, ?> method) throws IOException, Http2Exception {
    return startCall(method, new DefaultHttp2Headers());
  }

  int startCall(MethodDescriptor<?, ?> method, Http2Headers addedHeaders)
      throws IOException, Http2Exception {
    Http2Headers headers =
        new DefaultHttp2Headers()
            .method("POST")
            .scheme("http")
            .authority("localhost")
            .path("/" + method.getFullMethodName())
            .add("content-type", "application/grpc")
            .add("te", "trailers");
    headers.add(addedHeaders);
    lastStreamId += 2;
    ByteBuf block = Unpooled.buffer();
    try (var encoder = new DefaultHttp2HeadersEncoder(Http2HeadersEncoder.ALWAYS_SENSITIVE)) {
      encoder.encodeHeaders(lastStreamId, headers, block);
    }
    sendFrame(
        Http2FrameTypes.HEADERS,
        new Http2Flags().endOfHeaders(true),
        lastStreamId,
        ByteBufUtil.getBytes(block));
    return lastStreamId;
  }

  void sendData(int streamId, byte[] data) throws IOException {
    sendFrame(Http2FrameTypes.DATA, new Http2Flags(), streamId, data);
  }

  /** Sends the only {@code request} of a call, and half-closes it. */
  void sendLastMessage(int streamId, byte[] request) throws IOException {
    ByteBuf message = Unpooled.buffer().writeByte(0).writeInt(request.length).writeBytes(request);
    sendFrame(
        Http2FrameTypes.DATA,
        new Http2Flags().endOfStream(true),
        streamId,
        ByteBufUtil.getBytes(message));
  }

  /** Sends the frame with which a stub ends a call at its deadline. */
  void cancelCall(int streamId) throws IOException {
    byte[] errorCode = ByteBufUtil.getBytes(Unpooled.copyInt((int) Http2Error.CANCEL.code()));
    sendFrame(Http2FrameTypes.RST_STREAM, new Http2Flags(), streamId, errorCode);
  }

  /** {@code streamId} is 0 for the connection's window. */
  void enlargeWindow(int streamId, int addedBytes) throws IOException {
    byte[] increment = ByteBufUtil.getBytes(Unpooled.copyInt(addedBytes));
    sendFrame(Http2FrameTypes.WINDOW_UPDATE, new Http2Flags(), streamId, increment);
  }

  /** Defers all frames to one write in the next {@link #exchangeSettings}. */
  void startBuffering() {
    buffering = true;
  }

  /** Returns once the server has processed all earlier frames, or throws if it has closed. */
  void exchangeSettings() throws IOException {
    exchangeSettings(false);
  }

  /** As {@link #exchangeSettings()}, but a GOAWAY frame also ends the wait. */
  void exchangeSettingsUntilGoAway() throws IOException {
    exchangeSettings(true);
  }

  private void exchangeSettings(boolean endsAtGoAway) throws IOException {
    buffering = false;
    sendFrame(Http2FrameTypes.SETTINGS, new Http2Flags(), 0, new byte[0]);
    var input = new DataInputStream(socket.getInputStream());
    int lengthAndType;
    Http2Flags flags;
    do {
      lengthAndType = input.readInt();
      flags = new Http2Flags(input.readByte());
      input.skipNBytes(Integer.BYTES);
      ByteBuf payload = Unpooled.wrappedBuffer(input.readNBytes(lengthAndType >>> Byte.SIZE));
      if (endsAtGoAway && (byte) lengthAndType == Http2FrameTypes.GO_AWAY) {
        goAwayStreamId = payload.readInt();
        return;
      }
      while ((byte) lengthAndType == Http2FrameTypes.SETTINGS && payload.isReadable()) {
        char setting = payload.readChar();
        int value = payload.readInt();
        if (setting == Http2CodecUtil.SETTINGS_MAX_CONCURRENT_STREAMS) {
          maxStreamCount = value;
        }
      }
    } while ((byte) lengthAndType != Http2FrameTypes.SETTINGS || !flags.ack());
  }

  /** Returns the last stream id of the server's GOAWAY frame, or null if none has been read. */
  Integer getGoAwayStreamId() {
    return goAwayStreamId;
  }

  /** Returns the stream id of the next DATA frame. */
  int readAnsweredStreamId() throws IOException {
    var input = new DataInputStream(socket.getInputStream());
    while (true) {
      int lengthAndType = input.readInt();
      input.skipNBytes(1);
      int streamId = input.readInt();
      input.skipNBytes(lengthAndType >>> Byte.SIZE);
      if ((byte) lengthAndType == Http2FrameTypes.DATA) {
        return streamId;
      }
    }
  }

  /** Returns the size of the DATA frames up to the next trailers, or up to the connection's end. */
  int readResponseBytes() throws IOException {
    var input = new DataInputStream(socket.getInputStream());
    int dataBytes = 0;
    try {
      while (true) {
        int lengthAndType = input.readInt();
        Http2Flags flags = new Http2Flags(input.readByte());
        input.skipNBytes(Integer.BYTES + (lengthAndType >>> Byte.SIZE));
        if ((byte) lengthAndType == Http2FrameTypes.DATA) {
          dataBytes += lengthAndType >>> Byte.SIZE;
        } else if ((byte) lengthAndType == Http2FrameTypes.HEADERS && flags.endOfStream()) {
          return dataBytes;
        }
      }
    } catch (EOFException | SocketException closed) {
      return dataBytes;
    }
  }

  private void sendFrame(byte type, Http2Flags flags, int streamId, byte[] payload)
      throws IOException {
    Http2CodecUtil.writeFrameHeader(unsentFrames, payload.length, type, flags, streamId);
    unsentFrames.writeBytes(payload);
    if (!buffering) {
      socket.getOutputStream().write(ByteBufUtil.getBytes(unsentFrames));
      unsentFrames.clear();
    }
  }
}
