package io.sunlog.core.read;

import io.sunlog.core.execution.machine.SelectedQueries;
import java.util.ArrayList;
import java.util.List;

/**
 * The reads that join one round.
 *
 * @param leased those for which the gateway has confirmed its term lease
 * @param clockFree those that only a rule without clocks may serve
 */
record RoundReads(List<SelectedQueries> leased, List<SelectedQueries> clockFree) {
  RoundReads() {
    this(new ArrayList<>(), new ArrayList<>());
  }

  boolean isEmpty() {
    return leased.isEmpty() && clockFree.isEmpty();
  }

  boolean areAllLeased() {
    return clockFree.isEmpty();
  }
}
