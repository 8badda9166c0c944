package io.sunlog.archive;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * A backward step of the wall time between two consecutive entries or checkpoints. The former clock
 * may have shown each time from {@code startMillis} to before {@code endMillis} between them, and
 * the new clock can show it again. No entry has those times' first occurrence, so a search would
 * not find it.
 *
 * @param index of the entry before the step, or {@link #MERGED}
 */
record ClockStep(long index, long startMillis, long endMillis) {
  /** The index of a range that covers several steps. */
  static final long MERGED = 0;

  /** Every segment's header repeats the steps. */
  static final int MAX_COUNT = 32;

  /**
   * Returns {@code steps}, with this one if the clock showed only {@code nextMillis} at its end.
   */
  List<ClockStep> addIfBehind(List<ClockStep> steps, long nextMillis) {
    if (endMillis <= startMillis || nextMillis >= endMillis - TimeSearch.TOLERANCE_MILLIS) {
      return steps;
    }
    List<ClockStep> extended = new ArrayList<>(steps);
    extended.add(this);
    extended.sort(Comparator.comparingLong(ClockStep::startMillis));
    if (extended.size() > MAX_COUNT) {
      mergeNearestSteps(extended);
    }
    return extended;
  }

  private static void mergeNearestSteps(List<ClockStep> steps) {
    int nearest = 1;
    for (int slot = 2; slot < steps.size(); slot++) {
      if (computeGapMillis(steps, slot) < computeGapMillis(steps, nearest)) {
        nearest = slot;
      }
    }
    ClockStep later = steps.remove(nearest);
    ClockStep earlier = steps.get(nearest - 1);
    steps.set(
        nearest - 1,
        new ClockStep(MERGED, earlier.startMillis, Math.max(earlier.endMillis, later.endMillis)));
  }

  private static long computeGapMillis(List<ClockStep> steps, int slot) {
    return steps.get(slot).startMillis - steps.get(slot - 1).endMillis;
  }

  boolean containsTime(long timeMillis) {
    return startMillis <= timeMillis && timeMillis < endMillis;
  }

  void writeTo(DataOutputStream output) throws IOException {
    output.writeLong(index);
    output.writeLong(startMillis);
    output.writeLong(endMillis);
  }

  static ClockStep readFrom(DataInputStream input) throws IOException {
    return new ClockStep(input.readLong(), input.readLong(), input.readLong());
  }
}
