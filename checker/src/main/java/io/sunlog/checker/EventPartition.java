package io.sunlog.checker;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** The sweep over some of the events in a {@link ParallelCheck}. Its steps run in order. */
final class EventPartition {
  /** The invocation of an operation, or an entry to apply. */
  sealed interface Step permits RoutedOperation, RoutedEntry {}

  private final RealTimeSweep sweep;
  private List<Step> unsubmittedSteps = new ArrayList<>();
  private CompletableFuture<?> lastSubmission = CompletableFuture.allOf();
  private volatile boolean hasViolation;

  EventPartition(long initialIndex, CheckOptions options) {
    sweep = RealTimeSweep.createForPartition(initialIndex, options);
  }

  void addStep(Step step) {
    unsubmittedSteps.add(step);
  }

  CompletableFuture<?> submitSteps(Executor executor) {
    List<Step> steps = unsubmittedSteps;
    unsubmittedSteps = new ArrayList<>();
    lastSubmission = lastSubmission.thenRunAsync(() -> runSteps(steps), executor);
    return lastSubmission;
  }

  boolean hasViolation() {
    return hasViolation;
  }

  /** Every submission must have completed. */
  CheckResult finishCheck() {
    return sweep.finishCheck();
  }

  private void runSteps(List<Step> steps) {
    for (Step step : steps) {
      switch (step) {
        case RoutedOperation routed -> sweep.invokeOperation(routed.operation());
        case RoutedEntry routed -> sweep.applyEntry(routed);
      }
    }
    hasViolation = sweep.hasViolation();
  }
}
