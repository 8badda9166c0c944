package io.sunlog.core.consensus.election;

import io.sunlog.core.model.log.IndexRanges;
import io.sunlog.core.model.log.IndexSet;
import io.sunlog.core.model.log.LogPosition;
import io.sunlog.core.model.message.Candidacy;
import io.sunlog.core.model.request.Outcome;
import io.sunlog.core.model.request.RecoveryToken;
import io.sunlog.core.model.request.Request;
import io.sunlog.core.model.support.ReplicaSets;
import io.sunlog.core.recovery.Recovery;
import io.sunlog.core.recovery.RecoveryTakeover;
import io.sunlog.core.state.LocalState;
import io.sunlog.core.state.context.ReplicaContext;
import io.sunlog.core.state.peer.PeerView;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Executes the operator's request to restart a cluster that has lost more than {@code f} disks. */
public final class DisasterRecovery {
  /** The state to which a token's confirmation applies. */
  private record Loss(long epochTerm, LogPosition lastPosition, long certainIndex) {}

  private final ReplicaContext context;
  private final LocalState local;
  private final Recovery recovery;
  private final Candidate candidate;
  private final RecoveryTakeover takeover;
  private final Supplier<IndexSet> lostIndexes;
  private @Nullable Loss offeredLoss;
  private long offeredRandomBits;

  public DisasterRecovery(
      ReplicaContext context,
      LocalState local,
      Recovery recovery,
      Candidate candidate,
      RecoveryTakeover takeover,
      Supplier<IndexSet> lostIndexes) {
    this.context = context;
    this.local = local;
    this.recovery = recovery;
    this.candidate = candidate;
    this.takeover = takeover;
    this.lostIndexes = lostIndexes;
  }

  /** Returns whether {@code request} is a step of a {@link Request.Recover}. */
  public static boolean isRecovery(Request request) {
    return request instanceof Request.Recover
        || request instanceof Request.PrepareRecovery
        || request instanceof Request.ConfirmRecovery;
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
    if (request instanceof Request.ConfirmRecovery(Request.Recover recover, RecoveryToken token)
        && recover.confirmed()) {
      return executeRecovery(token);
    }
    Outcome report = describeLoss();
    return request instanceof Request.PrepareRecovery && report instanceof Outcome.Completed
        ? issueToken()
        : report;
  }

  private Outcome issueToken() {
    if (!getLoss().equals(offeredLoss)) {
      offeredLoss = getLoss();
      offeredRandomBits = context.getRandom().nextLong();
    }
    return new Outcome.TokenIssued(
        new RecoveryToken(local.metadata().getEpoch().term(), offeredRandomBits));
  }

  /**
   * Never refuses, because another copy may start the recovery. A copy that arrives after the log
   * or the epoch has changed gives no confirmation: the operator has not accepted that loss.
   */
  private @Nullable Outcome executeRecovery(RecoveryToken token) {
    long epochTerm = local.metadata().getEpoch().term();
    if (getLoss().equals(offeredLoss) && token.randomBits() == offeredRandomBits) {
      candidate.confirmRecovery();
    }
    List<IndexSet.Range> skipped = lostIndexes.get().ranges();
    if (epochTerm <= token.epochTerm()
        || !local.terms().hasRecentLeaderMessage()
        || !candidate.isElectable()
        || skipped.isEmpty()
        || !isRecoveryEntryReplicated(skipped.getLast().last() + 1)) {
      return null;
    }
    long certainIndex = skipped.getLast().first() - 1;
    return createCompletion(
        certainIndex,
        ("The cluster has recovered in term %d. The entries through index %d keep their indexes."
                + " Any later ones of the surviving log follow the recovery entry at index %d."
                + " Client ids and data directories from before the recovery are refused.")
            .formatted(epochTerm, certainIndex, skipped.getLast().last() + 1));
  }

  /**
   * At first only the winner's feed has the recovery entry at {@code index} and the moved entries.
   * They end at the log's base until a compaction.
   */
  private boolean isRecoveryEntryReplicated(long index) {
    long lastIndex = Math.max(index, local.log().getBase().index());
    IndexSet entries = IndexSet.ofRange(index, lastIndex);
    PeerView peers = local.peers();
    int holderCount =
        peers.countConnectedPeers(
            heartbeat ->
                heartbeat.feed().lastIndex() >= lastIndex
                    && heartbeat.feed().getMissing().intersectWith(entries).isEmpty());
    return holderCount
        >= Math.min(
            context.getMembership().getMinReplicationQuorum(), context.getReplicaCount() - 1);
  }

  private Loss getLoss() {
    return new Loss(
        local.metadata().getEpoch().term(),
        local.log().getLastPosition(),
        takeover.getCertainPrefix().findLastIndex());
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
    if (!IndexRanges.hasRangeAfter(local.log().getLastIndex())) {
      return new Outcome.Refused(
          "the log ends at index %d, which leaves no new index range below %d"
              .formatted(local.log().getLastIndex(), IndexRanges.MAX_START_INDEX));
    }
    Candidacy bestPeer = local.peers().findBestCandidacy(_ -> true);
    if (bestPeer.lastPosition().isAfter(candidate.getCandidacy().lastPosition())) {
      return new Outcome.Refused(
          "the gateway does not reach %s, which has the most up-to-date log; connect all replicas"
              .formatted(context.getReplicaId(bestPeer.replica())));
    }
    try {
      takeover.checkTailIsMovable();
    } catch (RuntimeException failure) {
      return new Outcome.Refused("the uncertain commands cannot move to new indexes: " + failure);
    }
    return createCompletion(
        takeover.getCertainPrefix().findLastIndex(),
        "Empty, damaged or old disks: "
            + describeFlaggedReplicas()
            + ". "
            + describeKeptLog()
            + " Any later write, acknowledged or not, is lost."
            + (recovery.isCommitUnreachable()
                ? " The entries through index %d were committed."
                    .formatted(local.metadata().getWitnessedCommit().index())
                : ""));
  }

  private String describeKeptLog() {
    long certainIndex = takeover.getCertainPrefix().findLastIndex();
    long lastIndex = local.log().getLastIndex();
    String text =
        "The most up-to-date surviving log, on %s, ends at index %d. A recovery keeps that log."
            .formatted(context.getReplicaId(context.getSelf()), lastIndex);
    return certainIndex == lastIndex
        ? text
        : text
            + (" The entries %d to %d are uncertain: a lost leader may have committed other"
                    + " entries at those indexes. They move to new indexes, and some may never have"
                    + " been acknowledged. Their holds and orders %s.")
                .formatted(
                    certainIndex + 1,
                    lastIndex,
                    takeover.needsNewIds()
                        ? "get new ids, because an earlier release wrote them"
                        : "keep their ids");
  }

  private static Outcome createCompletion(long certainIndex, String text) {
    return new Outcome.Completed(certainIndex, text.getBytes(StandardCharsets.UTF_8));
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
