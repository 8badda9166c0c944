package io.sunlog.server.network;

import com.sun.management.UnixOperatingSystemMXBean;
import io.sunlog.node.transport.Transport;
import java.io.IOException;
import java.lang.management.ManagementFactory;

/** Gives clients the descriptors that the storage, the peers and the health checks cannot need. */
public final class DescriptorBudget {
  private static final int MIN_CONNECTIONS = 32;
  private static final int MAX_CONNECTIONS = 65_536;

  /** For jars, storage files and event loops. */
  private static final int FILE_DESCRIPTORS = 320;

  private DescriptorBudget() {}

  /**
   * Returns the cap on client connections for this process's descriptor limit.
   *
   * @throws IOException if that limit is too low for a replica
   */
  public static int computeMaxConnections(int replicaCount) throws IOException {
    if (ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean system
        && system.getMaxFileDescriptorCount() > 0) {
      return computeMaxConnections(system.getMaxFileDescriptorCount(), replicaCount);
    }
    return MAX_CONNECTIONS;
  }

  static int computeMaxConnections(long descriptorLimit, int replicaCount) throws IOException {
    int reservedCount =
        FILE_DESCRIPTORS
            + Transport.computeMaxSocketCount(replicaCount)
            + ConnectionLimiter.MAX_EXCESS_CONNECTIONS;
    if (descriptorLimit < reservedCount + MIN_CONNECTIONS) {
      throw new IOException(
          ("the descriptor limit is %d, but a replica in a cluster of %d needs at least %d; raise"
                  + " it with ulimit -n or LimitNOFILE")
              .formatted(descriptorLimit, replicaCount, reservedCount + MIN_CONNECTIONS));
    }
    return (int) Math.min(MAX_CONNECTIONS, descriptorLimit - reservedCount);
  }
}
