package io.sunlog.client.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.GlobalEventExecutor;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class HostResolverTest {
  @Test
  void callersShareABlockedLookupAndDoNotWaitForIt() throws Exception {
    CompletableFuture<InetAddress> lookupResult = new CompletableFuture<>();
    AtomicInteger lookupCount = new AtomicInteger();
    HostResolver resolver =
        new HostResolver(
            host -> {
              lookupCount.incrementAndGet();
              return lookupResult.join();
            });

    Future<InetSocketAddress> first = resolveHost(resolver, "replica.test");
    Future<InetSocketAddress> second = resolveHost(resolver, "replica.test");
    assertThat(resolveHost(resolver, "127.0.0.1").await().isSuccess()).isTrue();
    lookupResult.complete(InetAddress.getLoopbackAddress());

    assertThat(first.get())
        .isEqualTo(second.get())
        .isEqualTo(new InetSocketAddress(InetAddress.getLoopbackAddress(), 80));
    assertThat(lookupCount).hasValue(1);
  }

  @Test
  void reportsAnUnknownHost() throws Exception {
    HostResolver resolver =
        new HostResolver(
            host -> {
              throw new UnknownHostException(host);
            });

    assertThat(resolveHost(resolver, "replica.test").await().cause())
        .isInstanceOf(UnknownHostException.class)
        .hasMessage("replica.test");
  }

  private static Future<InetSocketAddress> resolveHost(HostResolver resolver, String host) {
    return resolver
        .getResolver(GlobalEventExecutor.INSTANCE)
        .resolve(InetSocketAddress.createUnresolved(host, 80));
  }
}
