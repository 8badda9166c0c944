package io.sunlog.bench.cluster;

/**
 * A replica's addresses as a client in some region sees them.
 *
 * @param grpc an address such as {@code 127.0.0.1:7001}
 * @param http a URL such as {@code http://127.0.0.1:7002}
 */
public record Endpoint(String replicaId, String region, String grpc, String http) {}
