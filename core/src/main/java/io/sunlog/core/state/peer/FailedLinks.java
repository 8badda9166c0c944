package io.sunlog.core.state.peer;

import io.sunlog.core.model.quorum.Membership;
import io.sunlog.core.model.support.Timeouts;
import io.sunlog.core.state.context.ReplicaContext;
import io.sunlog.core.tuning.Observation;
import java.util.Arrays;

/**
 * Tells a failed link from a replica's stop or start, which its peers notice at different times.
 */
final class FailedLinks {
  /** Covers a peer's contact timeout, and the delay of its report. */
  private static final long DISAGREEMENT_TIMEOUT_NANOS = 2 * Timeouts.CONTACT_TIMEOUT_NANOS;

  private final ReplicaContext context;
  private final ReplicaContext.Stopwatch[] sinceAgreement;

  FailedLinks(ReplicaContext context) {
    this.context = context;
    sinceAgreement = new ReplicaContext.Stopwatch[context.getReplicaCount()];
    Arrays.setAll(sinceAgreement, _ -> context.startStopwatch());
  }

  boolean hasFailedLink(int replica) {
    return sinceAgreement[replica].hasElapsed(DISAGREEMENT_TIMEOUT_NANOS);
  }

  /** {@code leader} may be {@link Membership#NO_REPLICA}. */
  void compareReports(PeerView peers, int leader) {
    for (int index = 0; index < sinceAgreement.length; index++) {
      int replica = index;
      boolean disputed =
          (replica == context.getSelf() || peers.isConnected(replica))
              ? (leader != Membership.NO_REPLICA
                  && peers.isConnected(
                      leader,
                      report -> report.roundTripMicros()[replica] == Observation.UNREACHABLE))
              : peers.hasConnectedPeer(
                  report -> report.roundTripMicros()[replica] != Observation.UNREACHABLE);
      if (!disputed) {
        sinceAgreement[replica].restart();
      }
    }
  }
}
