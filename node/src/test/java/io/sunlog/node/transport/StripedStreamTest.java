package io.sunlog.node.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.sunlog.node.codec.MalformedMessageException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Connects a {@link SendStream} to a {@link ReceiveStream} through connections in memory. */
final class StripedStreamTest {
  private static final int CAPACITY_BYTES = 1 << 20;
  private static final int WINDOW_BYTES = 1000;

  private final Random random = new Random(1);
  private long nowNanos;
  private final DuplicationPolicy duplication = new DuplicationPolicy(() -> nowNanos);
  private final SendStream sender = new SendStream(CAPACITY_BYTES, duplication);
  private final ReceiveStream receiver = new ReceiveStream(CAPACITY_BYTES);
  private final List<FakeStripe> stripes = Stream.generate(FakeStripe::new).limit(4).toList();
  private final List<String> sentBodies = new ArrayList<>();
  private final List<String> receivedBodies = new ArrayList<>();

  private final class FakeStripe implements SendStream.Stripe {
    private final ByteBuf inFlight = Unpooled.buffer();
    private int freeBytes = WINDOW_BYTES;

    @Override
    public int measureFreeBytes() {
      return freeBytes;
    }

    @Override
    public void writeBytes(long offset, ByteBuf bytes) {
      freeBytes -= bytes.readableBytes();
      assertThat(freeBytes).isNotNegative();
      ByteBuf segments = Segments.encodeSegments(inFlight.alloc(), offset, bytes);
      inFlight.writeBytes(segments);
      segments.release();
    }

    void deliverSegments() {
      while (inFlight.isReadable()) {
        receiver.receiveSegment(
            Frames.readFrame(inFlight, Segments.MAX_BODY_BYTES),
            body -> receivedBodies.add(ByteBufUtil.hexDump(body)));
      }
      freeBytes = WINDOW_BYTES;
    }
  }

  @BeforeEach
  void addStripes() {
    stripes.forEach(sender::addStripe);
  }

  @Test
  void fillsTheWindowsInOrderAndKeepsTheRest() {
    sendFrame(1500);
    assertThat(stripes).map(stripe -> stripe.freeBytes).containsExactly(0, 500, 1000, 1000);

    sendFrame(3000);
    assertThat(stripes).map(stripe -> stripe.freeBytes).containsOnly(0);
    assertThat(sender.hasQueuedBytes()).isTrue();
  }

  @Test
  void stalledConnectionDelaysNothingAfterALoss() {
    duplication.recordLoss();
    sendFrame(1500);

    stripes.subList(1, 4).forEach(FakeStripe::deliverSegments);
    assertThat(receivedBodies).isEqualTo(sentBodies);

    stripes.getFirst().deliverSegments();
    assertThat(receivedBodies).isEqualTo(sentBodies);
  }

  @Test
  void duplicationEndsOnePeriodAfterTheLastOfManyLosses() {
    for (int count = 0; count < 100; count++) {
      duplication.recordLoss();
    }

    nowNanos += DuplicationPolicy.DUPLICATION_PERIOD.toNanos() - 1;
    assertThat(isNextWriteDuplicated()).isTrue();
    nowNanos++;
    assertThat(isNextWriteDuplicated()).isFalse();
  }

  @Test
  void fullWindowsStopDuplicationUntilALossAfterTheCongestion() {
    duplication.recordLoss();
    sendFrame(5 * WINDOW_BYTES);
    stripes.forEach(FakeStripe::deliverSegments);
    duplication.recordLoss();
    assertThat(isNextWriteDuplicated()).isFalse();

    nowNanos += DuplicationPolicy.CONGESTION_PERIOD.toNanos();
    assertThat(isNextWriteDuplicated()).isFalse();
    duplication.recordLoss();
    assertThat(isNextWriteDuplicated()).isTrue();
  }

  @Test
  void queueingDelayStopsDuplicationButJitterDoesNot() {
    duplication.recordRoundTrip(100_000);
    duplication.recordLoss();
    duplication.recordRoundTrip(105_000);
    assertThat(isNextWriteDuplicated()).isTrue();

    duplication.recordRoundTrip(130_000);
    duplication.recordLoss();
    assertThat(isNextWriteDuplicated()).isFalse();
  }

  @Test
  void deliversEachFrameOnceAndInOrderWhateverTheConnectionsDelay() {
    for (int step = 0; step < 20_000; step++) {
      nowNanos += DuplicationPolicy.CONGESTION_PERIOD.toNanos();
      if (step % 8000 < 4000) {
        duplication.recordLoss();
      }
      sendFrame(step % 5000 == 0 ? 200_000 : random.nextInt(MessageFrames.HEADER_BYTES, 1200));
      FakeStripe stripe = stripes.get(random.nextInt(stripes.size()));
      stripe.deliverSegments();
      stripe.freeBytes = random.nextInt(50) == 0 ? 150_000 : random.nextInt(2000);
    }
    do {
      sender.writeQueuedBytes();
      stripes.forEach(FakeStripe::deliverSegments);
    } while (sender.hasQueuedBytes());

    assertThat(receivedBodies).isEqualTo(sentBodies);
  }

  @Test
  void boundsTheSegmentsBehindAGap() {
    sendFrame(WINDOW_BYTES);
    stripes.get(1).freeBytes = CAPACITY_BYTES;
    sendFrame(CAPACITY_BYTES);

    assertThatThrownBy(stripes.get(1)::deliverSegments)
        .isInstanceOf(MalformedMessageException.class)
        .hasMessageContaining("wait for the segment at offset 0");
  }

  private boolean isNextWriteDuplicated() {
    sendFrame(10);
    boolean duplicated = stripes.getLast().inFlight.isReadable();
    stripes.forEach(FakeStripe::deliverSegments);
    return duplicated;
  }

  private void sendFrame(int frameBytes) {
    byte[] body = new byte[frameBytes - MessageFrames.HEADER_BYTES];
    random.nextBytes(body);
    assertThat(sender.offerFrame(Unpooled.wrappedBuffer(body))).isTrue();
    sender.writeQueuedBytes();
    sentBodies.add(ByteBufUtil.hexDump(body));
  }
}
