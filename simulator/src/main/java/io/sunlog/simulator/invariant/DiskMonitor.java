package io.sunlog.simulator.invariant;

import io.sunlog.core.model.disk.RecoveredState;
import io.sunlog.core.model.log.AppliedEntry;
import io.sunlog.core.model.log.LogPosition;
import io.sunlog.core.model.message.DurableWatermark;
import io.sunlog.core.state.durable.Metadata;
import io.sunlog.simulator.invariant.InvariantViolation.Kind;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Tracks, across restarts, whether one replica's disk holds all that the replica has promised. */
public final class DiskMonitor {
  private enum Condition {
    INTACT,
    /** New, or recovered after an alteration, and its replica has not been a voter since. */
    UNVERIFIED,
    /** Verified, although it lacks some of what it held. */
    BEHIND
  }

  private record DurableState(LogPosition lastPosition, long term) {}

  /** A fault that changes the files. */
  public enum Alteration {
    WIPE,
    CORRUPTION,
    /** The files are replaced by copies, with new ids. */
    ROLLBACK_BY_COPY,
    /** The volume returns to an earlier state, in which the files keep their ids. */
    BLOCK_LEVEL_ROLLBACK,
    /** The same, but the runtime directory still has the mark. */
    ROLLBACK_UNDER_MARK
  }

  private final Coverage coverage;
  private Condition condition = Condition.UNVERIFIED;
  private @Nullable EntryNode durableLog;
  private DurableWatermark latestMark = DurableWatermark.NONE;
  private LogPosition lostPosition = LogPosition.ORIGIN;
  private DurableWatermark lostMark = DurableWatermark.NONE;
  private Map<Integer, DurableWatermark> savedPeerWatermarks = Map.of();

  private Alteration lastAlteration = Alteration.WIPE;
  private boolean copied;

  /** Whether a revert has lost entries since the last rejoin, so that the log may have forked. */
  private boolean reverted;

  private @Nullable Metadata durableMetadata;

  /**
   * The last durable state that was neither flagged nor a copy, or null if a peer has refused it.
   * Starts on a damaged, wiped or copied directory promise nothing, so they do not replace it.
   */
  private @Nullable DurableState lastReliableState;

  /**
   * What this start's disk held before a loss that its mark has described. Null once it is
   * unflagged.
   */
  private @Nullable DurableState repairTarget;

  /**
   * Whether the files have been altered since the last start. A running replica does not notice.
   */
  private boolean altered;

  public DiskMonitor(Coverage coverage) {
    this.coverage = coverage;
  }

  /** Returns false from the loss of data, and for a new disk, until the replica has caught up. */
  public boolean isIntact() {
    return condition == Condition.INTACT && !altered && !copied;
  }

  /** Returns the last index at which the durable log has the entry that {@code applied} has. */
  public long findDurableIndex(List<AppliedEntry> applied) {
    EntryNode node = durableLog;
    for (AppliedEntry record : applied.reversed()) {
      if (node != null) {
        node = node.findAncestor(record.entry().getIndex());
        if (node.position.equals(record.entry().getPosition())) {
          return node.getIndex();
        }
      }
    }
    return 0;
  }

  public void observeAlteration(Alteration alteration) {
    // A corruption that does no harm leaves the files as the earlier alteration made them.
    if (alteration != Alteration.CORRUPTION || !altered) {
      lastAlteration = alteration;
    }
    altered = true;
  }

  /** Records a revert to {@code snapshot}. A forked log can reach its former position again. */
  public void observeRevert(DiskMonitor snapshot) {
    observeAlteration(Alteration.BLOCK_LEVEL_ROLLBACK);
    repairTarget = null;
    reverted |= getDurablePosition().isAfter(snapshot.getDurablePosition());
  }

  public void observeMarkLoss() {
    if (lastAlteration == Alteration.ROLLBACK_UNDER_MARK) {
      lastAlteration = Alteration.BLOCK_LEVEL_ROLLBACK;
    }
  }

  /** Returns what the disk has lost since the last start, or null if it was not altered. */
  @Nullable DiskLoss observeStart(RecoveredState recovered, EntryNode log, long nowNanos) {
    byte[] stored = recovered.metadata();
    Metadata metadata = stored == null ? null : Metadata.decodeMetadata(stored);
    copied = recovered.copyEvidence() != null || (metadata != null && metadata.isCopied());
    repairTarget = altered && !copied && recovered.lostState() != null ? lastReliableState : null;
    durableMetadata = recovered.damage() == null ? metadata : null;
    DiskLoss loss = null;
    if (altered) {
      // The injected fault decides, so that an undetected copy still fails the run.
      copied |= lastAlteration == Alteration.ROLLBACK_BY_COPY;
      boolean evident =
          lastAlteration == Alteration.WIPE
              || lastAlteration == Alteration.ROLLBACK_UNDER_MARK
              || copied
              || recovered.damage() != null;
      loss =
          new DiskLoss(
              lastAlteration,
              evident,
              nowNanos,
              Objects.requireNonNullElse(durableLog, log),
              log,
              latestMark.term(),
              metadata == null ? 0 : metadata.getTerm());
      altered = false;
      savedPeerWatermarks = Map.of();
      condition = Condition.UNVERIFIED;
      lostPosition =
          getDurablePosition().isAfter(lostPosition) ? getDurablePosition() : lostPosition;
      lostMark = latestMark;
    }
    durableLog = log;
    recordStateIfReliable();
    return loss;
  }

  /** Returns whether the directory is a copy that has not caught up. */
  boolean isCopied() {
    return copied;
  }

  boolean isBehind() {
    return condition == Condition.BEHIND;
  }

  /** Returns the term that the disk had before its losses, or 0 once it has caught up. */
  long getLostTerm() {
    return lostMark.term();
  }

  Map<Integer, DurableWatermark> getSavedPeerWatermarks() {
    return savedPeerWatermarks;
  }

  void setSavedPeerWatermarks(Map<Integer, DurableWatermark> marks) {
    savedPeerWatermarks = marks;
  }

  void observeDurableWrite(EntryNode log, byte @Nullable [] metadata) {
    durableLog = log;
    if (metadata != null) {
      boolean wasReliable = isReliable();
      durableMetadata = Metadata.decodeMetadata(metadata);
      copied &= durableMetadata.isCopied();
      repairTarget = durableMetadata.isRejoinRequired() ? repairTarget : null;
      lastReliableState =
          wasReliable && durableMetadata.isRejoinRequired() ? null : lastReliableState;
    }
    recordStateIfReliable();
  }

  private boolean isReliable() {
    return durableMetadata != null && !durableMetadata.isRejoinRequired() && !copied;
  }

  private void recordStateIfReliable() {
    if (durableMetadata != null && isReliable()) {
      lastReliableState = new DurableState(getDurablePosition(), durableMetadata.getTerm());
    }
  }

  /**
   * Returns whether the durable state and {@code metadata} are as up to date as before the loss.
   *
   * @param snapshotPosition that of a durable snapshot to which the log is being reset, or the
   *     origin
   */
  boolean isRepaired(Metadata metadata, LogPosition snapshotPosition) {
    return repairTarget != null
        && !(repairTarget.lastPosition().isAfter(getDurablePosition())
            && repairTarget.lastPosition().isAfter(snapshotPosition))
        && metadata.getTerm() >= repairTarget.term();
  }

  /** Records a mark that the replica has told a peer. */
  void observeMark(DurableWatermark mark) {
    latestMark = mark.isAfter(latestMark) ? mark : latestMark;
    if (condition == Condition.BEHIND && hasCaughtUp(mark)) {
      markIntact();
    }
  }

  /** Records a request for votes, which implies the candidate's own and carries no mark. */
  void observeOwnVote(long term) {
    if (term > latestMark.term()) {
      latestMark = new DurableWatermark(latestMark.rejoin(), term, 0, 0);
    }
  }

  /** A vote for a recovery that gives up a commit needs a rejoin, even on an intact disk. */
  void observeRecoveryVote() {
    condition = Condition.UNVERIFIED;
  }

  void observeFlag(String reason) {
    if (isIntact() && !reverted) {
      throw new InvariantViolation(Kind.INTACT_DISK_FLAGGED, reason);
    }
    condition = Condition.UNVERIFIED;
  }

  void observeRejoin() {
    reverted = false;
    markIntact();
  }

  void observeVerification(DurableWatermark startMark) {
    if (condition != Condition.UNVERIFIED) {
      return;
    }
    if (hasCaughtUp(startMark)) {
      markIntact();
    } else {
      condition = Condition.BEHIND;
      coverage.countState(RareState.OLD_DISK_UNDETECTED);
    }
  }

  /** A log from before the lost mark's term may still allow a second vote in that term. */
  private boolean hasCaughtUp(DurableWatermark mark) {
    return !lostMark.isAfter(mark)
        && !lostPosition.isAfter(getDurablePosition())
        && getDurablePosition().term() >= lostMark.term();
  }

  private LogPosition getDurablePosition() {
    return durableLog == null ? LogPosition.ORIGIN : durableLog.position;
  }

  private void markIntact() {
    condition = Condition.INTACT;
    lostPosition = LogPosition.ORIGIN;
    lostMark = DurableWatermark.NONE;
  }
}
