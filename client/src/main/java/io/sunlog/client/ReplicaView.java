package io.sunlog.client;

import io.sunlog.api.v1.ReplicaStatus;
import java.time.Duration;

/**
 * What the client's probes last saw of a replica that answers them.
 *
 * @param roundTrip the minimum of the recent probes' round trips
 */
public record ReplicaView(Endpoint endpoint, Duration roundTrip, ReplicaStatus status) {}
