package io.sunlog.core.recovery;

import io.sunlog.core.election.Candidate;
import io.sunlog.core.host.LocalState;
import io.sunlog.core.host.ReplicaContext;
import io.sunlog.core.host.Timeouts;
import io.sunlog.core.message.Candidacy;
import io.sunlog.core.request.Outcome;
import io.sunlog.core.request.Request;
import io.sunlog.core.support.ReplicaSets;
import java.nio.charset.StandardCharsets;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Executes the operator's request to restart a cluster that has lost more than {@code f} disks. */
public final class DisasterRecovery {
  private final ReplicaContext context;
  private final LocalState local;
  private final Recovery recovery;
  private final Candidate candidate;
  private final ReplicaContext.Stopwatch sinceConsent;

  public DisasterRecovery(
      ReplicaContext context, LocalState local, Recovery recovery, Candidate candidate) {
    this.context = context;
    this.local = local;
    this.recovery = recovery;
    this.candidate = candidate;
    sinceConsent = context.createStopwatch();
  }

  /** Returns the replica that must lead a recovery: the one with the most up-to-date log. */
  public int findBestSurvivor() {
    Candidacy own = candidate.getCandidacy();
    Candidacy bestPeer = local.peers().findBestCandidacy(_ -> true);
    return bestPeer.isBetterThan(own) ? bestPeer.replica() : own.replica();
  }

  /**
   * Executes {@code request} on the best survivor. Returns null while the election is under way;
   * the caller then repeats the request.
   */
  public @Nullable Outcome executeRequest(Request.Recover request) {
    long lastIndex = local.log().getLastIndex();
    if (local.terms().hasRecentLeaderMessage()) {
      return request.confirmed() && !sinceConsent.hasElapsed(Timeouts.REQUEST)
          ? createCompletion(
              "The cluster has recovered in term "
                  + local.terms().getTerm()
                  + ". Data directories from before the recovery are refused.")
          : new Outcome.Refused("the cluster has a leader, so it needs no recovery");
    }
    if (!recovery.needsUnanimousElection()) {
      return new Outcome.Refused(
          "a recovery needs all "
              + context.getReplicaCount()
              + " replicas running, more than "
              + context.getMembership().getToleratedFailures()
              + " of them on empty, damaged or old disks; "
              + (1 + local.peers().countPeers(local.peers()::isConnected))
              + " are running, and such disks are on: "
              + describeFlaggedReplicas());
    }
    if (!request.confirmed()) {
      return createCompletion(
          "Empty, damaged or old disks: "
              + describeFlaggedReplicas()
              + ". The most up-to-date surviving log, on "
              + context.getReplicaId(context.getSelf())
              + ", ends at index "
              + lastIndex
              + ". A recovery keeps that log. Any later write, acknowledged or not, is lost.");
    }
    sinceConsent.restart();
    candidate.consentToRecovery();
    return null;
  }

  private Outcome createCompletion(String text) {
    return new Outcome.Completed(local.log().getLastIndex(), text.getBytes(StandardCharsets.UTF_8));
  }

  private String describeFlaggedReplicas() {
    int flagged = recovery.findFlaggedReplicas();
    return flagged == ReplicaSets.EMPTY
        ? "none"
        : IntStream.range(0, context.getReplicaCount())
            .filter(replica -> ReplicaSets.contains(flagged, replica))
            .mapToObj(context::getReplicaId)
            .collect(Collectors.joining(", "));
  }
}
