package io.sunlog.node.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.sunlog.core.model.log.LogId;
import io.sunlog.core.model.message.Lane;
import io.sunlog.node.codec.MalformedMessageException;
import io.sunlog.node.codec.MessageCodec;
import io.sunlog.simulator.fuzz.FuzzTarget;
import io.sunlog.simulator.fuzz.MessageFuzzTarget;
import io.sunlog.simulator.fuzz.SampleData;
import java.util.List;

/**
 * Parses the bytes of a connection from a buffer: a handshake and then segments. An incomplete
 * handshake or frame must consume nothing. The package gives access to the parsers.
 */
public final class ConnectionFuzzTarget implements FuzzTarget {
  private static final int FIRST_FRAME_INDEX = Integer.BYTES + Short.BYTES;
  private static final Handshake HANDSHAKE =
      new Handshake(
          "cluster", LogId.deriveFrom("cluster"), 1, 2, 3, 4, "a", "b", Lane.CONTROL, 1, 5, null);

  private final MessageCodec codec = new MessageCodec(SampleData.REPLICA_COUNT);

  @Override
  public List<byte[]> createSeeds() {
    return new MessageFuzzTarget()
        .createSeeds().stream().map(ConnectionFuzzTarget::createStream).toList();
  }

  @Override
  public boolean testInput(byte[] input) {
    parseStream(Unpooled.wrappedBuffer(input));
    return parseStream(repairChecksums(Unpooled.copiedBuffer(input)));
  }

  private static byte[] createStream(byte[] message) {
    ByteBuf frame = Unpooled.buffer();
    MessageFrames.writeFrame(new DeltaCodec().encodeDelta(message), frame);
    ByteBuf output = HANDSHAKE.encode().writeBytes(Frames.createKeepalive());
    for (int offset : new int[] {frame.readableBytes() / 2, 0}) {
      ByteBuf segments =
          Segments.encodeSegments(output.alloc(), offset, frame.duplicate().skipBytes(offset));
      output.writeBytes(segments);
      segments.release();
    }
    return ByteBufUtil.getBytes(output);
  }

  private static ByteBuf repairChecksums(ByteBuf stream) {
    int index = FIRST_FRAME_INDEX;
    while (index + Frames.HEADER_BYTES <= stream.writerIndex()) {
      long endIndex = index + Frames.HEADER_BYTES + stream.getUnsignedInt(index);
      if (endIndex > stream.writerIndex()) {
        break;
      }
      Frames.endFrame(stream.slice(0, (int) endIndex), index);
      index = (int) endIndex;
    }
    return stream;
  }

  private boolean parseStream(ByteBuf stream) {
    try {
      Handshake handshake = Handshake.readFrom(stream);
      if (handshake == null) {
        assertThat(stream.readerIndex()).isZero();
        return false;
      }
      var _ = handshake.findMismatch(HANDSHAKE);
      DeltaCodec deltaCodec = new DeltaCodec();
      ReceiveStream receiveStream = new ReceiveStream(4096);
      while (stream.isReadable()) {
        int startIndex = stream.readerIndex();
        ByteBuf body = Frames.readFrame(stream, Segments.MAX_BODY_BYTES);
        if (body == null) {
          assertThat(stream.readerIndex()).isEqualTo(startIndex);
          return false;
        }
        if (body.isReadable()) {
          receiveStream.receiveSegment(
              body, delta -> codec.decodeMessage(deltaCodec.decodeDelta(delta)));
        }
      }
      return true;
    } catch (MalformedMessageException _) {
      return false;
    }
  }
}
