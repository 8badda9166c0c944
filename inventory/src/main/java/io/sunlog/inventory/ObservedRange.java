package io.sunlog.inventory;

import io.sunlog.inventory.Command.SeatRequest;
import io.sunlog.inventory.SeatSelection.BestAvailable;
import io.sunlog.inventory.SeatSelection.Named;
import java.util.List;

/**
 * The seats [{@code from}, {@code to}) that a query reads. It decides whether a pending write can
 * take one of them while they are all unchanged, after any of the other pending {@code writes}.
 */
record ObservedRange(SeatMap seats, EventWrites writes, int from, int to) {
  /** The free runs that one test looks at, before it assumes that a write can reach the range. */
  private static final int MAX_RUN_COUNT = 512;

  /** Returns whether {@code command}, which names a free seat of the range, can succeed. */
  boolean canTakeNamedSeats(Command command) {
    for (int seat : ((Named) ((SeatRequest) command).selection()).seats()) {
      if (seat >= seats.getSeatCount() || !canBeFree(seat, seats.getOwner(seat))) {
        return false;
      }
    }
    return true;
  }

  /** Returns whether a write of {@code best} can take one of the range's free seats. */
  boolean canTakeBestSeats(BestAvailable best) {
    return !hasEnoughLowerSeats(best) && (!best.adjacent() || hasRunInRange(best));
  }

  /**
   * Best available takes the lowest seats that fit. This counts disjoint free runs below the range
   * that no write names. Each seat that another best-available write takes breaks at most one of
   * them, so with more runs than those seats, one remains and the write stays below the range.
   */
  private boolean hasEnoughLowerSeats(BestAvailable best) {
    int runLength = best.adjacent() ? best.count() : 1;
    long otherSeatCount = writes.countBestAvailableSeats(best.section()) - best.count();
    long missingRunCount = otherSeatCount + best.count() / runLength;
    int remainingRunCount = MAX_RUN_COUNT;
    for (SectionSeats section : getCandidates(best, 0, from)) {
      int start = section.findFreeRun(section.getFirstSeat(), runLength);
      while (start != SectionSeats.NOT_FOUND) {
        if (start + runLength > from || missingRunCount > remainingRunCount--) {
          return false;
        }
        if (!hasNamedSeat(start, start + runLength) && --missingRunCount == 0) {
          return true;
        }
        start = section.findFreeRun(start + runLength, runLength);
      }
    }
    return false;
  }

  /** Returns whether enough adjacent seats, one of them in the range, can be free together. */
  private boolean hasRunInRange(BestAvailable best) {
    int reach = best.count() - 1;
    for (SectionSeats section : getCandidates(best, from, to)) {
      int end = Math.min(to + reach, section.getEndSeat());
      int runLength = 0;
      for (int seat = Math.max(from - reach, section.getFirstSeat()); seat < end; seat++) {
        if (!canBeFree(seat, section.getOwner(seat))) {
          runLength = 0;
        } else {
          runLength = section.isRowStart(seat) ? 1 : runLength + 1;
        }
        if (runLength == best.count()) {
          return true;
        }
      }
    }
    return false;
  }

  /** Returns the section that {@code best} names, or else those with a seat in the given range. */
  private List<SectionSeats> getCandidates(BestAvailable best, int firstSeat, int endSeat) {
    return best.section().isEmpty()
        ? seats.getSections(firstSeat, endSeat)
        : seats.getSections(best.section());
  }

  private boolean hasNamedSeat(int firstSeat, int endSeat) {
    for (int seat = firstSeat; seat < endSeat; seat++) {
      if (writes.findWritesOfSeat(seat) != null) {
        return true;
      }
    }
    return false;
  }

  /** A taken seat can become free only by a write on its owner, and not within the range. */
  private boolean canBeFree(int seat, long owner) {
    return owner == 0 || ((seat < from || seat >= to) && writes.findWritesOfOwner(owner) != null);
  }
}
