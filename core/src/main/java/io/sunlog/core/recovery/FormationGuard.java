package io.sunlog.core.recovery;

import io.sunlog.core.context.ProtocolEvent;
import io.sunlog.core.context.ReplicaContext;
import io.sunlog.core.host.LocalState;
import io.sunlog.core.message.Message;
import io.sunlog.core.peer.PeerTable;
import io.sunlog.core.state.Metadata;
import io.sunlog.core.support.Timeouts;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Separates logs that have formed independently under one cluster id. They use the same terms and
 * indexes, so only {@link Metadata#getFormationId} distinguishes them.
 */
public final class FormationGuard {
  /** How long a report counts, and how long an empty disk waits for a conflicting one. */
  private static final long REPORT_TIMEOUT_NANOS = 1000 * Timeouts.MILLISECOND;

  /** Follows a recovery whose survivors had all lost the id. Every derived id is odd. */
  private static final long UNKNOWN_FORMATION_ID = 2;

  /** A series of one peer's heartbeats with the same formation. */
  private record Report(
      boolean hasFormation,
      boolean hasEntries,
      long formationId,
      ReplicaContext.Stopwatch sinceFirstHeartbeat,
      ReplicaContext.Stopwatch sinceLastHeartbeat) {}

  private final ReplicaContext context;
  private final LocalState local;
  private final Metadata metadata;
  private final @Nullable Report[] reports;

  /** The id under which this disk had committed entries before this start, or null. */
  private final @Nullable Long committedId;

  FormationGuard(ReplicaContext context, LocalState local, @Nullable Long recoveredId) {
    this.context = context;
    this.local = local;
    metadata = local.metadata();
    reports = new Report[context.getReplicaCount()];
    committedId = recoveredId == null || recoveredId == UNKNOWN_FORMATION_ID ? null : recoveredId;
    if (committedId != null && metadata.getGeneration() == 0) {
      metadata.setFormationId(committedId);
    }
  }

  /**
   * Derives the id from the random {@code bootIds} of the election by all replicas that this
   * replica has won, unless an earlier one has fixed it. Call it before entering the generation. A
   * recovery continues an existing log, so it derives none.
   */
  public void assignFormationId(List<Long> bootIds, boolean isRecovery) {
    PeerTable peers = local.peers();
    if (metadata.getGeneration() == 0
        && peers.countPeers(peer -> !peers.supportsProtocol(peer, 3)) == 0) {
      long hash = 0;
      for (long bootId : bootIds) {
        hash = 31 * hash + bootId;
      }
      metadata.setFormationId(isRecovery ? findSurvivingId() : hash | 1);
    }
  }

  /** A winner with entries cannot tell whether they belong to the log of a peer's id. */
  private long findSurvivingId() {
    if (committedId != null) {
      return committedId;
    }
    List<Long> peerIds =
        Arrays.stream(reports)
            .filter(Objects::nonNull)
            .map(Report::formationId)
            .filter(formationId -> formationId != 0)
            .distinct()
            .toList();
    return peerIds.size() == 1 && !local.log().hasClientEntries()
        ? peerIds.getFirst()
        : UNKNOWN_FORMATION_ID;
  }

  /**
   * Returns whether this empty disk must ignore the term of the admitted {@code heartbeat}. It may
   * still change its formation, and would then raise the other log's term by a recovery's step.
   */
  public boolean defersTerm(Message.Heartbeat heartbeat) {
    return hasOnlyCopiedId()
        && metadata.getGeneration() - metadata.getTerm() >= Metadata.MIN_RECOVERY_TERM_STEP
        && !heartbeat.serving()
        && local.peers().countPeers(peer -> !hasReportedOwnId(peer)) > 0;
  }

  private boolean hasReportedOwnId(int peer) {
    Report report = reports[peer];
    return report != null
        && report.hasFormation()
        && report.formationId() == metadata.getFormationId();
  }

  /**
   * Returns false if {@code heartbeat} may be from another formation than this disk's.
   *
   * @throws IllegalStateException if the cluster has another formation than this disk
   */
  boolean admitHeartbeat(int sender, Message.Heartbeat heartbeat) {
    Report previous = reports[sender];
    boolean hasFormation = heartbeat.generation() > 0;
    boolean hasEntries = heartbeat.lastPosition().term() > 0;
    Report report =
        previous != null
                && previous.hasFormation() == hasFormation
                && previous.hasEntries() == hasEntries
                && previous.formationId() == heartbeat.formationId()
            ? previous
            : new Report(
                hasFormation,
                hasEntries,
                heartbeat.formationId(),
                context.startStopwatch(),
                context.createStopwatch());
    reports[sender] = report;
    report.sinceLastHeartbeat().restart();
    if (!hasFormation
        || ((metadata.getGeneration() > 0 || hasCommittedId())
            && heartbeat.formationId() == metadata.getFormationId())
        || heartbeat.formationId() == UNKNOWN_FORMATION_ID
        || metadata.getFormationId() == UNKNOWN_FORMATION_ID
        || hasVotedInLaterGeneration(heartbeat.generation())) {
      return true;
    }
    boolean isClustersFormation =
        heartbeat.serving()
            || countHolders(heartbeat.formationId()) > context.getReplicaCount() / 2;
    if (mayJoinGeneration(heartbeat.generation())) {
      return isClustersFormation || isUndisputed(report) || (hasEntries && hasIdWithoutHolder());
    }
    if (hasOnlyCopiedId()
        && (heartbeat.generation() == metadata.getGeneration()
            || metadata.getTerm() - heartbeat.term() < Metadata.MIN_RECOVERY_TERM_STEP)
        && (isClustersFormation || (hasEntries && countHolders(metadata.getFormationId()) == 0))) {
      metadata.setFormationId(heartbeat.formationId());
      if (heartbeat.generation() < metadata.getGeneration()) {
        // A mark of the later generation would flag its replica after every rejoin.
        metadata.clearPeerMarks();
        local.terms().enterGeneration(heartbeat.generation());
      }
      return true;
    }
    if (isClustersFormation && !local.terms().hasRecentLeaderMessage()) {
      throw new IllegalStateException(
          describeConflict(sender, heartbeat)
              + ". This directory keeps its data. To join the peers, move it away and start the"
              + " replica on an empty one. To return to this directory's log, stop all replicas,"
              + " and start them on their directories of its formation");
    }
    if (!report.equals(previous)) {
      context.reportEvent(
          ProtocolEvent.OTHER_FORMATION_DETECTED, describeConflict(sender, heartbeat));
    }
    return false;
  }

  /** Returns whether this empty disk has copied an id that no peer with entries still reports. */
  private boolean hasIdWithoutHolder() {
    return metadata.getGeneration() > 0
        && hasOnlyCopiedId()
        && countHolders(metadata.getFormationId()) == 0;
  }

  /** The winner of a repeated first election may have missed the id of the interrupted one. */
  private boolean hasVotedInLaterGeneration(long generation) {
    long laterTermCount = metadata.getUnanimousVoteTerm() - generation;
    return generation > metadata.getGeneration()
        && laterTermCount >= 0
        && laterTermCount < Metadata.MIN_RECOVERY_TERM_STEP
        && !Formation.hasOwnClientEntries(local.log());
  }

  /** Returns whether this disk has no formation, or only an earlier, interrupted one. */
  private boolean mayJoinGeneration(long generation) {
    if (hasCommittedId()) {
      return false;
    }
    return metadata.getGeneration() == 0
        || (generation > metadata.getGeneration()
            && generation > local.log().getLastPosition().term()
            && metadata.getLastCommittedTerm() == 0
            && !Formation.hasOwnClientEntries(local.log()));
  }

  /** Before a recovery, a single survivor may have the only report of the cluster's formation. */
  private boolean isUndisputed(Report report) {
    return countReports(other -> other.formationId() != report.formationId()) == 0
        && (report.sinceFirstHeartbeat().hasElapsed(REPORT_TIMEOUT_NANOS)
            || local.peers().countPeers(peer -> reports[peer] == null) == 0);
  }

  private boolean hasCommittedId() {
    return committedId != null && committedId == metadata.getFormationId();
  }

  private boolean hasOnlyCopiedId() {
    return local.log().getLastIndex() == 0
        && !hasCommittedId()
        && metadata.getLastCommittedTerm() == 0
        && metadata.getUnanimousVoteTerm() == 0;
  }

  /** A peer without entries may have copied the id from one stale directory. */
  private int countHolders(long formationId) {
    return countReports(report -> report.hasEntries() && report.formationId() == formationId);
  }

  private int countReports(Predicate<Report> condition) {
    return local
        .peers()
        .countPeers(
            peer -> {
              Report report = reports[peer];
              return report != null
                  && report.hasFormation()
                  && condition.test(report)
                  && !report.sinceLastHeartbeat().hasElapsed(REPORT_TIMEOUT_NANOS);
            });
  }

  private String describeConflict(int sender, Message.Heartbeat heartbeat) {
    return ("this data directory belongs to another formation (%x) than that of %s (%x): two logs"
            + " were started on empty or restored directories under one cluster_id")
        .formatted(
            metadata.getFormationId(), context.getReplicaId(sender), heartbeat.formationId());
  }
}
