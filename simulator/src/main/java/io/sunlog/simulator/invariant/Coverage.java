package io.sunlog.simulator.invariant;

import java.util.Collections;
import java.util.EnumMap;
import java.util.Map;
import java.util.Set;

/** The number of times that each {@link RareState} was reached. */
public final class Coverage {
  private final Map<RareState, Long> counts = new EnumMap<>(RareState.class);

  public void countState(RareState state) {
    counts.merge(state, 1L, Long::sum);
  }

  public long getCount(RareState state) {
    return counts.getOrDefault(state, 0L);
  }

  public Set<RareState> getReachedStates() {
    return Collections.unmodifiableSet(counts.keySet());
  }
}
