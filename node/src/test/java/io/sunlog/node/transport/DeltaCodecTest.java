package io.sunlog.node.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.sunlog.node.codec.MalformedMessageException;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;

final class DeltaCodecTest {
  private final Random random = new Random(1);
  private final DeltaCodec sender = new DeltaCodec();
  private final DeltaCodec receiver = new DeltaCodec();

  @Test
  void restoresMessagesOfChangingTypeLengthAndContentAroundDroppedOnes() {
    byte[] content = new byte[300];
    for (int step = 0; step < 20_000; step++) {
      for (int count = random.nextInt(20); count > 0; count--) {
        content[random.nextInt(content.length)] = (byte) random.nextInt();
      }
      content[0] = (byte) random.nextInt(-2, 2);
      byte[] message = Arrays.copyOf(content, random.nextInt(1, content.length));
      if (random.nextInt(10) == 0) {
        var _ = sender.encodeDelta(message);
      } else {
        transferMessage(message);
      }
    }
  }

  @Test
  void sendsOnlyTheChangedBytes() {
    byte[] message = new byte[120];
    random.nextBytes(message);
    assertThat(transferMessage(message.clone())).isEqualTo(123);

    message[40]++;
    message[42]++;

    assertThat(transferMessage(message)).isEqualTo(8);
  }

  @Test
  void refusesARunBeyondThePreviousMessage() {
    transferMessage(new byte[] {1, 2, 3});

    assertThatThrownBy(() -> receiver.decodeDelta(Unpooled.wrappedBuffer(new byte[] {1, 4, 0})))
        .isInstanceOf(MalformedMessageException.class)
        .hasMessageContaining("equalByteCount");
  }

  /** Returns the size of the delta. */
  private int transferMessage(byte[] message) {
    ByteBuf delta = sender.encodeDelta(message);
    sender.recordMessage(message);
    int sizeBytes = delta.readableBytes();
    assertThat(ByteBufUtil.getBytes(receiver.decodeDelta(delta))).isEqualTo(message);
    return sizeBytes;
  }
}
