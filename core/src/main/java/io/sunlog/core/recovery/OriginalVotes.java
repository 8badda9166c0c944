package io.sunlog.core.recovery;

import io.sunlog.core.model.log.OriginalLog;
import java.util.ArrayList;
import java.util.List;

/**
 * The votes for and against one digest. A replica that fetched an entry from a peer says nothing
 * about that entry, and a fork can be at any index. So the digest needs a majority at each index,
 * among the replicas whose {@link OriginalLog} reaches it.
 */
final class OriginalVotes {
  /** The first element is no vote, but makes the check start at index 1. */
  private final List<Long> supportingEnds = new ArrayList<>(List.of(0L));

  private final List<Long> opposingEnds = new ArrayList<>();

  /** Those of {@link #opposingEnds} whose replicas have another digest, or will report theirs. */
  private final List<Long> presentOpposingEnds = new ArrayList<>();

  /** A later entry may have one holder, which must not be outvoted by the absent replicas. */
  private long commitIndex;

  void addVote(OriginalLog log, boolean supporting) {
    (supporting ? supportingEnds : opposingEnds).add(log.lastIndex());
    commitIndex = Math.max(commitIndex, log.commitIndex());
  }

  /** Adds a vote against the digest that also counts after the known commits. */
  void addPresentOpponent(OriginalLog log) {
    addVote(log, false);
    presentOpposingEnds.add(log.lastIndex());
  }

  /** Checks the indexes through {@code maxIndex} at which the number of supporters falls. */
  boolean hasMajorityThrough(long maxIndex) {
    for (long end : supportingEnds) {
      long opposingCount = countAfter(end < commitIndex ? opposingEnds : presentOpposingEnds, end);
      long supportingCount = countAfter(supportingEnds, end);
      // A fork needs two holders. One for each side suffices, as the others can have failed.
      boolean contested =
          opposingCount > 0
              && (end < commitIndex || supportingCount + countAfter(opposingEnds, end) > 1);
      if (end < maxIndex && contested && opposingCount >= supportingCount) {
        return false;
      }
    }
    return true;
  }

  private static long countAfter(List<Long> ends, long index) {
    return ends.stream().filter(end -> end > index).count();
  }
}
