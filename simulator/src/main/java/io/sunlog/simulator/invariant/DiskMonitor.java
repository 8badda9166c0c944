package io.sunlog.simulator.invariant;

import io.sunlog.core.log.LogPosition;
import io.sunlog.core.message.DiskMark;
import io.sunlog.simulator.invariant.InvariantViolation.Kind;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** Tracks, across restarts, whether one replica's disk holds all that the replica has promised. */
public final class DiskMonitor {
  private enum Condition {
    INTACT,
    /** New, or recovered after an alteration, and its replica has not been a voter since. */
    UNVERIFIED,
    /** Vouched for, although it lacks some of what it held. */
    BEHIND
  }

  private record Loss(LogPosition position, long term) {}

  private final Coverage coverage;
  private Condition condition = Condition.UNVERIFIED;
  private LogPosition durablePosition = LogPosition.ORIGIN;
  private DiskMark latestMark = DiskMark.NONE;
  private LogPosition lostPosition = LogPosition.ORIGIN;
  private DiskMark lostMark = DiskMark.NONE;
  private Map<Integer, DiskMark> savedPeerMarks = Map.of();

  /** What the disk lacked in each vote or probe reply before it had caught up. */
  private final Set<Loss> countedLosses = new HashSet<>();

  /**
   * Whether the files have been altered since the last start. A running replica does not notice.
   */
  private boolean altered;

  public DiskMonitor(Coverage coverage) {
    this.coverage = coverage;
  }

  /** Returns false from the loss of data, and for a new disk, until the replica has caught up. */
  public boolean isIntact() {
    return condition == Condition.INTACT && !altered;
  }

  /**
   * Returns whether the triple fault outside the fault model has occurred: the disk lost durable
   * state, no replying peer remembered a later mark, and the replica took part in an election, a
   * read quorum or a deposed leader's commit before it had caught up. The lost state must include
   * an entry after {@code agreedPosition}, or a later term.
   */
  public boolean wasCountedWithoutStateAfter(LogPosition agreedPosition) {
    return countedLosses.stream()
        .anyMatch(
            loss -> loss.position().isAfter(agreedPosition) || loss.term() > agreedPosition.term());
  }

  /** Records a wipe, a rollback or a corruption. */
  public void observeAlteration() {
    altered = true;
  }

  void observeStart(LogPosition recoveredPosition) {
    if (altered) {
      altered = false;
      savedPeerMarks = Map.of();
      condition = Condition.UNVERIFIED;
      lostPosition = durablePosition.isAfter(lostPosition) ? durablePosition : lostPosition;
      lostMark = latestMark;
    }
    durablePosition = recoveredPosition;
  }

  Map<Integer, DiskMark> getSavedPeerMarks() {
    return savedPeerMarks;
  }

  void setSavedPeerMarks(Map<Integer, DiskMark> marks) {
    savedPeerMarks = marks;
  }

  void observeDurablePosition(LogPosition position) {
    durablePosition = position;
  }

  /** Records a mark that the replica has told a peer. */
  void observeMark(DiskMark mark) {
    latestMark = mark.isAfter(latestMark) ? mark : latestMark;
    if (condition == Condition.BEHIND && hasCaughtUp(mark)) {
      markIntact();
    }
  }

  void observeFlag(String reason) {
    if (isIntact()) {
      throw new InvariantViolation(Kind.INTACT_DISK_FLAGGED, reason);
    }
  }

  void observeRejoin() {
    markIntact();
  }

  void observeVouching(DiskMark startMark) {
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

  /** Records a vote or a probe reply. */
  void observeParticipation() {
    if (condition == Condition.BEHIND) {
      countedLosses.add(new Loss(lostPosition, lostMark.term()));
    }
  }

  /** Records a voter's acknowledgement, which lets a deposed leader commit if its term is lost. */
  void observeAcknowledgement(long term) {
    if (term < lostMark.term()) {
      observeParticipation();
    }
  }

  /** A log from before the lost mark's term may still allow a second vote in that term. */
  private boolean hasCaughtUp(DiskMark mark) {
    return !lostMark.isAfter(mark)
        && !lostPosition.isAfter(durablePosition)
        && durablePosition.term() >= lostMark.term();
  }

  private void markIntact() {
    condition = Condition.INTACT;
    lostPosition = LogPosition.ORIGIN;
    lostMark = DiskMark.NONE;
  }
}
