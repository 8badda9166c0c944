package io.sunlog.inventory;

import io.sunlog.inventory.SeatSelection.BestAvailable;
import java.util.Arrays;

/** The pending best-available writes of one section, or of a whole event, by selection. */
final class SectionDemand {
  private final String section;

  /** Pairs of a selection's seat count, negated if they need not be adjacent, and its list. */
  private long[] selections = new long[4];

  private int selectionCount;
  private long seatCount;

  SectionDemand(String section) {
    this.section = section;
  }

  String getSection() {
    return section;
  }

  /** Returns the number of seats that all its writes ask for. */
  long getSeatCount() {
    return seatCount;
  }

  /** Returns the number of selections, some of which may have an empty list. */
  int getSelectionCount() {
    return selectionCount;
  }

  int getRequestedSeatCount(int selection) {
    return (int) Math.abs(selections[2 * selection]);
  }

  boolean isAdjacent(int selection) {
    return selections[2 * selection] > 0;
  }

  long getList(int selection) {
    return selections[2 * selection + 1];
  }

  void addWrite(BestAvailable best, long writeNumber, WriteLists lists) {
    int code = best.adjacent() ? best.count() : -best.count();
    int selection = findOrAddSelection(code, lists);
    selections[2 * selection] = code;
    selections[2 * selection + 1] = lists.prependWrite(getList(selection), writeNumber);
    seatCount += best.count();
  }

  void removeSeats(int count) {
    seatCount -= count;
  }

  private int findOrAddSelection(int code, WriteLists lists) {
    int unused = selectionCount;
    for (int selection = 0; selection < selectionCount; selection++) {
      if (selections[2 * selection] == code) {
        return selection;
      }
      unused = lists.isEmpty(getList(selection)) ? selection : unused;
    }
    if (2 * unused == selections.length) {
      selections = Arrays.copyOf(selections, 2 * selections.length);
    }
    selectionCount = Math.max(selectionCount, unused + 1);
    return unused;
  }
}
