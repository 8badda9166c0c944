package io.sunlog.simulator.invariant;

import io.sunlog.core.tuning.ReadStrategy;

/** The facts of a violation that a rolled-back disk can cause. */
sealed interface Divergence {
  /** Neither log contains the other, although both should contain every committed entry. */
  record ForkedLog(EntryNode first, EntryNode second) implements Divergence {}

  /** Two sets of voters have each elected a leader of {@code term}. */
  record SecondLeader(long term, int firstVoters, int secondVoters) implements Divergence {}

  /** A read was answered at {@code answerIndex}, although {@code applied} preceded it. */
  record OutdatedRead(
      int gateway, ReadStrategy strategy, long submissionNanos, long answerIndex, EntryNode applied)
      implements Divergence {}
}
