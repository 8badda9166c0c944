package io.sunlog.core.memory;

import io.sunlog.core.context.ReplicaContext;
import io.sunlog.core.log.Payload;
import io.sunlog.core.quorum.Membership;
import io.sunlog.core.support.Limits;
import io.sunlog.core.support.Timeouts;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The heap that each replica last reported, and the memory budget that follows from them. */
public final class ReportedHeaps {
  /** A replica that is silent for this long no longer keeps the budget from rising. */
  private static final long REPORT_TIMEOUT = 300_000 * Timeouts.MILLISECOND;

  private static final long NOT_REPORTED = -1;

  private final int self;
  private final long[] heapBytes;
  private final ReplicaContext.Stopwatch[] sinceReport;

  public ReportedHeaps(ReplicaContext context) {
    self = context.getSelf();
    heapBytes = new long[context.getReplicaCount()];
    Arrays.fill(heapBytes, NOT_REPORTED);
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
    int smallest = Membership.NO_REPLICA;
    boolean allReported = true;
    for (int replica = 0; replica < heapBytes.length; replica++) {
      if (heapBytes[replica] == Limits.UNKNOWN_HEAP
          || (replica != self && sinceReport[replica].hasElapsed(REPORT_TIMEOUT))) {
        continue;
      }
      if (heapBytes[replica] == NOT_REPORTED) {
        allReported = false;
      } else if (smallest == Membership.NO_REPLICA || heapBytes[replica] < heapBytes[smallest]) {
        smallest = replica;
      }
    }
    if (smallest == Membership.NO_REPLICA) {
      return null;
    }
    Payload.MemoryBudget next = HeapShares.computeBudget(smallest, heapBytes[smallest]);
    boolean lower = current == null || next.stateBytes() < current.stateBytes();
    // A replica that this process has not heard from may be the reason for the current budget.
    return lower || (allReported && !next.equals(current)) ? next : null;
  }
}
