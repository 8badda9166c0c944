package io.sunlog.server.network;

import com.sun.management.UnixOperatingSystemMXBean;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler.Sharable;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.sunlog.node.transport.Transport;
import java.lang.management.ManagementFactory;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Closes accepted connections beyond a cap, so that clients cannot use up the descriptors that the
 * log and the peers need. It belongs in the pipeline of listening channels.
 */
@Sharable
public final class ConnectionLimiter extends ChannelInboundHandlerAdapter {
  private static final Logger LOGGER = LoggerFactory.getLogger(ConnectionLimiter.class);
  private static final int MAX_CONNECTIONS = 65_536;
  private static final int MIN_RESERVED_DESCRIPTORS = 2048;

  /** For jars, storage files and event loops. */
  private static final int FILE_DESCRIPTORS = 384;

  private final int maxConnections;
  private final Semaphore permits;
  private final AtomicLong refusalCount = new AtomicLong();

  public ConnectionLimiter(int maxConnections) {
    this.maxConnections = maxConnections;
    permits = new Semaphore(maxConnections);
  }

  /** Returns the cap for this process's descriptor limit. */
  public static int computeMaxConnections(int replicaCount) {
    if (ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean system
        && system.getMaxFileDescriptorCount() > 0) {
      return computeMaxConnections(system.getMaxFileDescriptorCount(), replicaCount);
    }
    return MAX_CONNECTIONS;
  }

  static int computeMaxConnections(long descriptorLimit, int replicaCount) {
    int reservedCount =
        Math.max(
            MIN_RESERVED_DESCRIPTORS,
            FILE_DESCRIPTORS + Transport.computeMaxSocketCount(replicaCount));
    return (int)
        Math.min(MAX_CONNECTIONS, Math.max(descriptorLimit / 2, descriptorLimit - reservedCount));
  }

  int getConnectionCount() {
    return maxConnections - permits.availablePermits();
  }

  @Override
  @SuppressWarnings("FutureReturnValueIgnored") // addListener returns its receiver.
  public void channelRead(ChannelHandlerContext context, Object message) {
    Channel accepted = (Channel) message;
    if (permits.tryAcquire()) {
      accepted.closeFuture().addListener(_ -> permits.release());
      context.fireChannelRead(accepted);
      return;
    }
    // The channel has no event loop yet, which an ordinary close needs.
    accepted.unsafe().closeForcibly();
    long count = refusalCount.incrementAndGet();
    if (Long.bitCount(count) == 1) {
      LOGGER.warn("Refused {} client connections at the cap of {}", count, maxConnections);
    }
  }
}
