package io.sunlog.server.network;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class AcceptPacerTest {
  private final AtomicBoolean lagging = new AtomicBoolean();
  private final AcceptPacer pacer = new AcceptPacer(lagging::get);
  private final long nowNanos = System.nanoTime();

  @Test
  void closesOldConnectionsOnlyWhileCallersGiveUp() {
    for (int count = 1; count < AcceptPacer.MIN_ABANDONED_COUNT; count++) {
      assertThat(pacer.admitConnection(5000, false, nowNanos)).isTrue();
      assertThat(pacer.admitConnection(0, true, nowNanos)).isTrue();
      assertThat(pacer.admitConnection(300, true, nowNanos)).isTrue();
    }

    assertThat(pacer.admitConnection(300, true, nowNanos)).isFalse();
    assertThat(pacer.admitConnection(200, false, nowNanos)).isFalse();
    assertThat(pacer.admitConnection(10, false, nowNanos)).isTrue();
    assertThat(pacer.admitConnection(200, false, nowNanos + TimeUnit.SECONDS.toNanos(2))).isTrue();
  }

  @Test
  void pausesTheListenerWhileTheLoopsLag() {
    EmbeddedChannel listener = new EmbeddedChannel(pacer);
    listener.freezeTime();
    listener.writeInbound("connection");
    assertThat(listener.config().isAutoRead()).isTrue();

    lagging.set(true);
    listener.writeInbound("connection");
    assertThat(listener.config().isAutoRead()).isFalse();

    listener.advanceTimeBy(100, TimeUnit.MILLISECONDS);
    listener.runPendingTasks();
    assertThat(listener.config().isAutoRead()).isTrue();
  }
}
