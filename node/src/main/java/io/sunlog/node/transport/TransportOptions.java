package io.sunlog.node.transport;

import io.sunlog.core.model.log.LogId;
import io.sunlog.core.state.context.ReplicaOptions;
import io.sunlog.node.tls.ReplicaTls;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The identity and the addresses of one start of a replica.
 *
 * @param peerAddresses the address of each replica, by index. It is read from other threads, at
 *     each connection attempt
 * @param tls null for connections without encryption or authentication
 * @param distantRoundTrip the round trip from which a link uses several connections
 */
public record TransportOptions(
    String clusterId,
    LogId logId,
    ReplicaOptions replica,
    InetSocketAddress listenAddress,
    List<InetSocketAddress> peerAddresses,
    @Nullable ReplicaTls tls,
    Duration distantRoundTrip) {
  public static final Duration DEFAULT_DISTANT_ROUND_TRIP = Duration.ofMillis(8);
}
