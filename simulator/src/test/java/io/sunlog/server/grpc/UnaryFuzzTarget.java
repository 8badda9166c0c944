package io.sunlog.server.grpc;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.grpc.StatusException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.Http2Headers;
import io.sunlog.api.v1.GetSeatRequest;
import io.sunlog.api.v1.Request;
import io.sunlog.api.v1.SunlogGrpc;
import io.sunlog.server.service.ParsedSizeLimit;
import io.sunlog.simulator.fuzz.FuzzTarget;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.zip.GZIPOutputStream;

/**
 * One unary gRPC call. An input has a byte each for the method, the encoding and the frame size,
 * then a padded {@code grpc-timeout}, and then the content of the DATA frames.
 */
public final class UnaryFuzzTarget implements FuzzTarget {
  private static final int TIMEOUT_OFFSET = 3;
  private static final int DATA_OFFSET = TIMEOUT_OFFSET + 10;
  private static final List<String> ENCODINGS = List.of("identity", "gzip", "zstd");
  private static final List<MethodDescriptor<?, ?>> METHODS =
      SunlogGrpc.getServiceDescriptor().getMethods().stream()
          .filter(method -> method.getType() == MethodDescriptor.MethodType.UNARY)
          .toList();

  @Override
  public List<byte[]> createSeeds() throws IOException {
    byte[] message = GetSeatRequest.newBuilder().setEventId("gala").build().toByteArray();
    var compressed = new ByteArrayOutputStream();
    try (var output = new GZIPOutputStream(compressed)) {
      output.write(message);
    }
    return List.of(createSeed(0, message), createSeed(1, compressed.toByteArray()));
  }

  private static byte[] createSeed(int compressedFlag, byte[] message) {
    return ByteBuffer.allocate(DATA_OFFSET + CallInput.PREFIX_BYTES + message.length)
        .put((byte) METHODS.indexOf(SunlogGrpc.getGetSeatMethod()))
        .put((byte) compressedFlag)
        .put((byte) 2)
        .put(" 300m     ".getBytes(ISO_8859_1))
        .put((byte) compressedFlag)
        .putInt(message.length)
        .put(message)
        .array();
  }

  @Override
  public boolean testInput(byte[] input) {
    if (input.length < DATA_OFFSET) {
      return false;
    }
    String timeout = new String(input, TIMEOUT_OFFSET, DATA_OFFSET - TIMEOUT_OFFSET, ISO_8859_1);
    Http2Headers headers =
        new DefaultHttp2Headers(false)
            .method("POST")
            .path("/" + METHODS.get(Math.floorMod(input[0], METHODS.size())).getFullMethodName())
            .add("content-type", "application/grpc")
            .add("grpc-encoding", ENCODINGS.get(Math.floorMod(input[1], ENCODINGS.size())))
            .add("grpc-timeout", timeout.trim());
    UnaryHeaders.parseDeadlineNanos(headers, 0)
        .ifPresent(deadlineNanos -> assertThat(deadlineNanos).isNotNegative());
    Status failure = Status.INTERNAL.withDescription(timeout);
    assertThat(UnaryHeaders.encodeFailure(failure).get("grpc-message")).matches("[ -~]*");

    byte[] data = Arrays.copyOfRange(input, DATA_OFFSET, input.length);
    byte[] message = joinMessage(headers, data, 1 + Byte.toUnsignedInt(input[2]));
    assertThat(message).isEqualTo(joinMessage(headers, data, data.length));
    if (message == null) {
      return false;
    }
    if (data[0] == 0) {
      int endOffset = CallInput.PREFIX_BYTES + ByteBuffer.wrap(data).getInt(1);
      assertThat(message).isEqualTo(Arrays.copyOfRange(data, CallInput.PREFIX_BYTES, endOffset));
    }
    UnaryMethod method = UnaryMethod.findMethod(headers);
    try {
      if (ParsedSizeLimit.isExceeded(
          method.operation().getMessageType(), message, 0, message.length)) {
        return false;
      }
      Request request = method.parseRequest(message);
      assertThat(request.getOperationCase().getNumber()).isEqualTo(method.operation().getNumber());
      return true;
    } catch (IOException malformed) {
      return false;
    }
  }

  /** Returns null if the message is incomplete or refused. */
  private static byte[] joinMessage(Http2Headers headers, byte[] data, int frameBytes) {
    UnaryInput input = new UnaryInput(UnaryHeaders.getEncoding(headers));
    ByteBuf remaining = Unpooled.wrappedBuffer(data);
    try {
      while (remaining.isReadable()) {
        ByteBuf frame = remaining.readSlice(Math.min(frameBytes, remaining.readableBytes()));
        if (input.readFrame(frame, sizeBytes -> sizeBytes <= GrpcServer.MAX_MESSAGE_BYTES)) {
          return input.decodeMessage();
        }
      }
      return null;
    } catch (IOException | StatusException refused) {
      return null;
    }
  }
}
