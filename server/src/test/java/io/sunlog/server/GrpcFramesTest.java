package io.sunlog.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.DefaultHttp2HeadersEncoder;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Flags;
import io.netty.handler.codec.http2.Http2FrameTypes;
import io.netty.handler.codec.http2.Http2Headers;
import io.sunlog.api.v1.SunlogGrpc;
import java.io.DataInputStream;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class GrpcFramesTest {
  private static final byte[] EMPTY_MESSAGE = new byte[5];

  @Test
  void answersACallWithoutAPing(@TempDir Path directory) throws Exception {
    ServerConfiguration configuration = TestConfigurations.createCluster(directory, 1).getFirst();
    InetSocketAddress address = configuration.grpcAddress();
    try (SunlogServer _ = SunlogServer.start(configuration);
        Socket socket = new Socket(address.getAddress(), address.getPort())) {
      socket.setSoTimeout(60_000);
      socket.getOutputStream().write(encodeStatusCall());
      var input = new DataInputStream(socket.getInputStream());
      List<Byte> frameTypes = new ArrayList<>();
      while (!frameTypes.contains(Http2FrameTypes.DATA)) {
        int lengthAndType = input.readInt();
        frameTypes.add((byte) lengthAndType);
        input.skipNBytes(Http2CodecUtil.FRAME_HEADER_LENGTH - Integer.BYTES);
        input.skipNBytes(lengthAndType >>> Byte.SIZE);
      }

      assertThat(frameTypes).doesNotContain(Http2FrameTypes.PING);
    }
  }

  private static byte[] encodeStatusCall() throws Http2Exception {
    Http2Headers headers =
        new DefaultHttp2Headers()
            .method("POST")
            .scheme("http")
            .authority("localhost")
            .path("/" + SunlogGrpc.getGetStatusMethod().getFullMethodName())
            .add("content-type", "application/grpc")
            .add("te", "trailers");
    ByteBuf headerBlock = Unpooled.buffer();
    try (var encoder = new DefaultHttp2HeadersEncoder()) {
      encoder.encodeHeaders(1, headers, headerBlock);
    }
    ByteBuf output = Unpooled.buffer().writeBytes(Http2CodecUtil.connectionPrefaceBuf());
    Http2CodecUtil.writeFrameHeader(output, 0, Http2FrameTypes.SETTINGS, new Http2Flags(), 0);
    Http2CodecUtil.writeFrameHeader(
        output,
        headerBlock.readableBytes(),
        Http2FrameTypes.HEADERS,
        new Http2Flags().endOfHeaders(true),
        1);
    output.writeBytes(headerBlock);
    Http2CodecUtil.writeFrameHeader(
        output, EMPTY_MESSAGE.length, Http2FrameTypes.DATA, new Http2Flags().endOfStream(true), 1);
    return ByteBufUtil.getBytes(output.writeBytes(EMPTY_MESSAGE));
  }
}
