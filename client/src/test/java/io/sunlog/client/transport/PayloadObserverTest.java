package io.sunlog.client.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class PayloadObserverTest {
  @Test
  void reportsSegmentsButNotControlFrames() {
    AtomicInteger reportCount = new AtomicInteger();
    var channel = new EmbeddedChannel(new PayloadObserver(reportCount::incrementAndGet));

    for (int count = 0; count < 100; count++) {
      channel.writeInbound(Unpooled.wrappedBuffer(new byte[17]));
    }
    assertThat(reportCount).hasValue(0);

    channel.writeInbound(
        Unpooled.wrappedBuffer(new byte[64]), Unpooled.wrappedBuffer(new byte[472]));
    assertThat(reportCount).hasValue(1);
    assertThat(channel.inboundMessages()).hasSize(102);
    channel.finishAndReleaseAll();
  }
}
