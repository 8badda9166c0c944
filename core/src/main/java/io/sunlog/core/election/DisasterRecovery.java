package io.sunlog.core.election;

import io.sunlog.core.context.ReplicaContext;
import io.sunlog.core.host.LocalState;
import io.sunlog.core.log.LogPosition;
import io.sunlog.core.log.Ticket;
import io.sunlog.core.message.Candidacy;
import io.sunlog.core.peer.PeerTable;
import io.sunlog.core.recovery.Recovery;
import io.sunlog.core.request.Outcome;
import io.sunlog.core.request.Request;
import io.sunlog.core.support.ReplicaSets;
import java.nio.charset.StandardCharsets;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Executes the operator's request to restart a cluster that has lost more than {@code f} disks. */
public final class DisasterRecovery {
  /** The state to which a ticket's confirmation applies. */
  private record Loss(long generation, LogPosition lastPosition, long keptIndex) {}

  private final ReplicaContext context;
  private final LocalState local;
  private final Recovery recovery;
  private final Candidate candidate;
  private @Nullable Loss offeredLoss;
  private long offeredRandomBits;

  public DisasterRecovery(
      ReplicaContext context, LocalState local, Recovery recovery, Candidate candidate) {
    this.context = context;
    this.local = local;
    this.recovery = recovery;
    this.candidate = candidate;
  }

  /** Returns whether {@code request} is a step of a {@link Request.Recover}. */
  public static boolean isRecovery(Request request) {
    return request instanceof Request.Recover
        || request instanceof Request.PrepareChange(Request.Recover _)
        || request instanceof Request.ExecuteChange(Request.Recover _, _, _);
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
  public @Nullable Outcome executeRequest(Request.Administration request) {
    if (request instanceof Request.ExecuteChange(Request.Recover recover, Ticket ticket, _)
        && recover.confirmed()) {
      return executeRecovery(recover, ticket);
    }
    if (request instanceof Request.PrepareChange(Request.Recover recover)
        && !hasValidClock(recover)) {
      return new Outcome.Refused(
          "the gateway's clock would start the log at index %d, above the limit of %d; set the clock"
              .formatted(recover.wallClockMicros(), LogPosition.MAX_START_INDEX));
    }
    Outcome report = describeLoss();
    return request instanceof Request.PrepareChange && report instanceof Outcome.Completed
        ? issueTicket()
        : report;
  }

  private static boolean hasValidClock(Request.Recover request) {
    return request.wallClockMicros() <= LogPosition.MAX_START_INDEX;
  }

  private Outcome issueTicket() {
    if (!getLoss().equals(offeredLoss)) {
      offeredLoss = getLoss();
      offeredRandomBits = context.getRandom().nextLong();
    }
    return new Outcome.TicketIssued(
        new Ticket(local.metadata().getGeneration(), 0, offeredRandomBits));
  }

  /**
   * Never refuses, because another copy may start the recovery. A copy that arrives after the log
   * or the generation has changed gives no confirmation: the operator has not accepted that loss.
   */
  private @Nullable Outcome executeRecovery(Request.Recover request, Ticket ticket) {
    long generation = local.metadata().getGeneration();
    if (getLoss().equals(offeredLoss)
        && ticket.randomBits() == offeredRandomBits
        && hasValidClock(request)) {
      candidate.confirmRecovery(request.wallClockMicros());
    }
    return generation > ticket.term()
            && local.terms().hasRecentLeaderMessage()
            && candidate.isElectable()
            && isRecoveryEntryReplicated()
        ? createCompletion(
            "The cluster has recovered in term "
                + generation
                + ". The log continues at a new index range. Client ids and data directories from"
                + " before the recovery are refused. If a replica has logged LOG_TRUNCATED, `sunlog"
                + " log --data-directory` prints the writes that it has discarded.")
        : null;
  }

  /** The entry is at the log's base until a compaction. At first only the winner's feed has it. */
  private boolean isRecoveryEntryReplicated() {
    long index = local.log().getBase().index();
    PeerTable peers = local.peers();
    int holderCount =
        peers.countPeers(
            peer ->
                peers.isConnected(
                    peer,
                    heartbeat ->
                        heartbeat.feed().lastIndex() >= index
                            && !heartbeat.feed().getMissing().containsIndex(index)));
    return holderCount
        >= Math.min(
            context.getMembership().getMinReplicationQuorum(), context.getReplicaCount() - 1);
  }

  private Loss getLoss() {
    return new Loss(
        local.metadata().getGeneration(), local.log().getLastPosition(), candidate.findKeptIndex());
  }

  private Outcome describeLoss() {
    if (local.terms().hasRecentLeaderMessage()) {
      return new Outcome.Refused(
          "the cluster has a leader, so it needs no recovery"
              + (recovery.findFlaggedReplicas() == ReplicaSets.EMPTY
                  ? ""
                  : "; these replicas are still fetching its state: " + describeFlaggedReplicas()));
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
    Candidacy bestPeer = local.peers().findBestCandidacy(_ -> true);
    if (bestPeer.lastPosition().isAfter(candidate.getCandidacy().lastPosition())) {
      return new Outcome.Refused(
          "the gateway does not reach %s, which has the most up-to-date log; connect all replicas"
              .formatted(context.getReplicaId(bestPeer.replica())));
    }
    return createCompletion(
        "Empty, damaged or old disks: "
            + describeFlaggedReplicas()
            + ". "
            + describeKeptLog()
            + " Any later write, acknowledged or not, is lost.");
  }

  private String describeKeptLog() {
    String selfId = context.getReplicaId(context.getSelf());
    long keptIndex = candidate.findKeptIndex();
    long lastIndex = local.log().getLastIndex();
    return keptIndex == lastIndex
        ? "The most up-to-date surviving log, on %s, ends at index %d. A recovery keeps that log."
            .formatted(selfId, lastIndex)
        : ("The committed part of the most up-to-date surviving log, on %s, ends at index %d. A"
                + " recovery keeps that part. It discards the entries %d to %d, because a later"
                + " leader may have acknowledged other writes at those indexes. Some of them may"
                + " have been acknowledged: `sunlog log --data-directory` still prints their"
                + " writes.")
            .formatted(selfId, keptIndex, keptIndex + 1, lastIndex);
  }

  private Outcome createCompletion(String text) {
    return new Outcome.Completed(candidate.findKeptIndex(), text.getBytes(StandardCharsets.UTF_8));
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
