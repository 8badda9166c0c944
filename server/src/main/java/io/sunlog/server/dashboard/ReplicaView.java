package io.sunlog.server.dashboard;

import io.sunlog.core.model.message.Message;
import io.sunlog.core.model.quorum.Membership;
import io.sunlog.core.state.ReplicaStatus;
import io.sunlog.core.tuning.Observation;
import io.sunlog.server.monitoring.ReplicaState;
import io.sunlog.server.translation.Responses;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One replica, as the replica that serves the page sees it.
 *
 * @param httpAddress the {@code HOST:PORT} of its dashboard; null if the configuration has none
 * @param state a {@link ReplicaState}
 * @param inQuorum whether it is among the replicas whose fsyncs reach the leader first
 * @param roundTripMs its own round trip to each replica; null where it has none
 */
public record ReplicaView(
    String id,
    String region,
    @Nullable String httpAddress,
    String state,
    boolean inQuorum,
    boolean restartSafe,
    boolean termLease,
    long lagEntries,
    @Nullable Double syncMs,
    List<@Nullable Double> roundTripMs) {
  // Delays that differ by at most the first value, plus the second part, count as equal.
  private static final long MIN_TIE_MICROS = 2000;
  private static final int TIE_DIVISOR = 10;

  public static List<ReplicaView> describeReplicas(
      Membership membership, ReplicaStatus status, Map<String, String> httpAddresses) {
    List<Integer> quorum = findFastestQuorum(status);
    List<ReplicaView> views = new ArrayList<>();
    for (int replica = 0; replica < membership.getReplicaCount(); replica++) {
      ReplicaStatus.PeerStatus peer = status.peers().get(replica);
      Message.Heartbeat heartbeat = peer.getRecentHeartbeat();
      List<@Nullable Double> roundTrips = new ArrayList<>();
      for (int other = 0; other < membership.getReplicaCount(); other++) {
        int micros =
            heartbeat == null ? Observation.UNREACHABLE : heartbeat.roundTripMicros()[other];
        roundTrips.add(micros == Observation.UNREACHABLE ? null : Double.valueOf(micros / 1000.0));
      }
      views.add(
          new ReplicaView(
              membership.getId(replica),
              membership.getRegion(replica),
              httpAddresses.get(membership.getId(replica)),
              Responses.formatName(ReplicaState.classifyReplica(status, replica)),
              quorum.contains(replica),
              status.isRestartSafe(replica),
              heartbeat != null && heartbeat.telemetry().termLease(),
              peer.lagEntries(),
              heartbeat == null || heartbeat.diskStalled()
                  ? null
                  : Double.valueOf(heartbeat.syncMicros() / 1000.0),
              roundTrips));
    }
    return views;
  }

  /**
   * The leader commits on whichever replicas acknowledge first. These are estimated by round trip
   * plus fsync time, and are none if too few replicas are available. Of equally fast ones it names
   * the first, so that jitter does not change the result.
   */
  private static List<Integer> findFastestQuorum(ReplicaStatus status) {
    Message.Heartbeat leader =
        status.leader() == Membership.NO_REPLICA
            ? null
            : status.peers().get(status.leader()).getRecentHeartbeat();
    if (leader == null) {
      return List.of();
    }
    record Acknowledgement(int replica, long delayMicros) {}
    List<Acknowledgement> acknowledgements = new ArrayList<>();
    for (int replica = 0; replica < status.peers().size(); replica++) {
      ReplicaStatus.PeerStatus peer = status.peers().get(replica);
      Message.Heartbeat heartbeat = peer.heartbeat();
      long roundTrip = leader.roundTripMicros()[replica];
      if (heartbeat != null
          && peer.voter()
          && !heartbeat.diskStalled()
          && roundTrip != Observation.UNREACHABLE) {
        acknowledgements.add(new Acknowledgement(replica, roundTrip + heartbeat.syncMicros()));
      }
    }
    int size = status.quorums().replicationQuorum();
    if (acknowledgements.size() < size) {
      return List.of();
    }
    acknowledgements.sort(Comparator.comparingLong(Acknowledgement::delayMicros));
    long lastMicros = acknowledgements.get(size - 1).delayMicros();
    long toleranceMicros = MIN_TIE_MICROS + lastMicros / TIE_DIVISOR;
    return acknowledgements.stream()
        .sorted(
            Comparator.comparingLong(
                    (Acknowledgement next) ->
                        Math.abs(next.delayMicros() - lastMicros) <= toleranceMicros
                            ? lastMicros
                            : next.delayMicros())
                .thenComparing(next -> next.replica() != status.leader())
                .thenComparingInt(Acknowledgement::replica))
        .limit(size)
        .map(Acknowledgement::replica)
        .toList();
  }
}
