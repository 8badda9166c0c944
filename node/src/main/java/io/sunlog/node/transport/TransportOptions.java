package io.sunlog.node.transport;

import io.sunlog.core.host.ReplicaOptions;
import java.net.InetSocketAddress;
import java.util.List;

/**
 * The identity and the addresses of one start of a replica.
 *
 * @param peerAddresses the address of each replica, by index
 */
public record TransportOptions(
    String clusterId,
    ReplicaOptions replica,
    InetSocketAddress listenAddress,
    List<InetSocketAddress> peerAddresses) {}
