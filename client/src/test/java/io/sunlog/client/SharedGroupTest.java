package io.sunlog.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class SharedGroupTest extends ClientFixture {
  @Test
  void pendingWriteEndsWhenTheGroupStopsBeforeTheClientIsClosed() throws Exception {
    FakeReplica replica = startReplica("only", 0);
    EventLoopGroup group = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
    SunlogClient client = connectClient(createOptions().setEventLoopGroup(group));
    var write = client.getDefaultSession().getAsyncInventory().openEvent("e");
    replica.takeExchange();

    group.shutdownGracefully(0, 5, TimeUnit.SECONDS).sync();

    assertThat(write).succeedsWithin(Duration.ofSeconds(20));
    assertThat(write.join().getReason()).isEqualTo("client_closed");
    assertThat(write.join().getWriteIdentity()).isPresent();
  }
}
