package io.sunlog.core.state.peer;

import io.sunlog.core.model.log.Payload;
import io.sunlog.core.model.memory.HeapShares;
import io.sunlog.core.model.support.Limits;
import io.sunlog.core.model.support.ReportedMinimum;
import io.sunlog.core.model.support.Timeouts;
import io.sunlog.core.state.context.ReplicaContext;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The heap that each replica last reported, and the memory budget that follows from them. */
public final class ReportedHeaps {
  /** A replica that is silent for this long no longer keeps the budget from rising. */
  private static final long REPORT_TIMEOUT_NANOS = 300_000 * Timeouts.MILLISECOND;

  private final int self;
  private final long[] heapBytes;
  private final ReplicaContext.Stopwatch[] sinceReport;

  public ReportedHeaps(ReplicaContext context) {
    self = context.getSelf();
    heapBytes = new long[context.getReplicaCount()];
    Arrays.fill(heapBytes, ReportedMinimum.NOT_REPORTED);
    heapBytes[self] = context.getLimits().heapBytes();
    sinceReport = new ReplicaContext.Stopwatch[heapBytes.length];
    Arrays.setAll(sinceReport, _ -> context.startStopwatch());
  }

  public void recordHeap(int peer, long reportedBytes) {
    heapBytes[peer] = reportedBytes;
    sinceReport[peer].restart();
  }

  /** Returns the budget that should replace {@code current}, or null if that should stay. */
  public Payload.@Nullable MemoryBudget findNextBudget(Payload.@Nullable MemoryBudget current) {
    ReportedMinimum minimum = ReportedMinimum.findMinimum(heapBytes.length, this::getLimitingBytes);
    if (minimum == null) {
      return null;
    }
    Payload.MemoryBudget next = HeapShares.computeBudget(minimum.replica(), minimum.value());
    boolean lower = current == null || next.stateBytes() < current.stateBytes();
    // A replica that has not reported to this process may be the reason for the current budget.
    return lower || (minimum.allReported() && !next.equals(current)) ? next : null;
  }

  private long getLimitingBytes(int replica) {
    return heapBytes[replica] == Limits.UNKNOWN_HEAP
            || (replica != self && sinceReport[replica].hasElapsed(REPORT_TIMEOUT_NANOS))
        ? ReportedMinimum.UNLIMITED
        : heapBytes[replica];
  }
}
