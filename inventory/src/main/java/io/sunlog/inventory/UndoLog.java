package io.sunlog.inventory;

import java.util.ArrayDeque;

/** The inverses of the changes that a transaction has made so far. */
final class UndoLog {
  private final ArrayDeque<Runnable> steps = new ArrayDeque<>();

  /** {@code inverse} will run in the state that directly follows its change. */
  void addStep(Runnable inverse) {
    steps.addLast(inverse);
  }

  /** Runs the steps, newest first. No event may still record to this log. */
  void undoSteps() {
    steps.reversed().forEach(Runnable::run);
  }
}
