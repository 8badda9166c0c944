package io.sunlog.core.state.peer;

import io.sunlog.core.model.log.Payload;
import io.sunlog.core.model.memory.HeapShares;
import io.sunlog.core.model.memory.SessionDiskShare;
import io.sunlog.core.model.support.Limits;
import io.sunlog.core.model.support.ReportedMinimum;
import io.sunlog.core.model.support.Timeouts;
import io.sunlog.core.state.context.ReplicaContext;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The heap and volume that each replica last reported, and the budget that follows from them. */
public final class ReportedHeaps {
  private final int self;
  private final int toleratedFailures;
  private final long[] heapBytes;
  private final long[] volumeBytes;
  private final ReplicaContext.Stopwatch[] sinceReport;

  ReportedHeaps(ReplicaContext context) {
    self = context.getSelf();
    toleratedFailures = context.getMembership().getToleratedFailures();
    heapBytes = new long[context.getReplicaCount()];
    Arrays.fill(heapBytes, ReportedMinimum.NOT_REPORTED);
    volumeBytes = heapBytes.clone();
    heapBytes[self] = context.getLimits().heapBytes();
    volumeBytes[self] = context.getLimits().volumeBytes();
    sinceReport = new ReplicaContext.Stopwatch[heapBytes.length];
    Arrays.setAll(sinceReport, _ -> context.startStopwatch());
  }

  void recordHeap(int peer, long reportedBytes, long reportedVolumeBytes) {
    heapBytes[peer] = reportedBytes;
    volumeBytes[peer] = reportedVolumeBytes;
    sinceReport[peer].restart();
  }

  /**
   * Returns the budget that should replace {@code current}, or null if that should stay.
   *
   * @param storedBytes the size of the state machine in a snapshot
   */
  public Payload.@Nullable MemoryBudget findNextBudget(
      Payload.@Nullable MemoryBudget current, long storedBytes) {
    ReportedMinimum minimum = findMinimum(heapBytes);
    if (minimum == null) {
      return null;
    }
    Payload.MemoryBudget next = HeapShares.computeBudget(minimum.replica(), minimum.value());
    ReportedMinimum volume = findMinimum(volumeBytes);
    long diskBytes = volume == null ? 0 : HeapShares.computeDiskBudget(volume.value());
    // A replica that has not reported to this process may be the reason for the current budget.
    if (current != null && !minimum.allReported()) {
      next = next.stateBytes() < current.stateBytes() ? next : current;
      diskBytes = Math.min(diskBytes, current.diskBytes());
    }
    long sessionBytes =
        diskBytes == 0
            ? next.sessionBytes()
            : SessionDiskShare.selectBudget(
                current == null ? 0 : current.sessionBytes(),
                next.sessionBytes(),
                HeapShares.computeVolumeBytes(diskBytes),
                storedBytes);
    next = new Payload.MemoryBudget(next.replica(), next.stateBytes(), sessionBytes, diskBytes);
    return next.equals(current) ? null : next;
  }

  /**
   * Returns the heap that sizes this replica's resident state: its own, or the largest that an
   * election quorum has. A leader admits writes by its own loads, so it must not have far fewer
   * than the followers that it needs. The {@code f} smallest heaps slow no other replica.
   */
  public long findPagingHeapBytes() {
    long[] sizes = new long[heapBytes.length];
    Arrays.setAll(
        sizes,
        replica ->
            heapBytes[replica] == ReportedMinimum.NOT_REPORTED
                ? ReportedMinimum.UNLIMITED
                : getLimitingBytes(heapBytes, replica));
    Arrays.sort(sizes);
    return Math.min(heapBytes[self], sizes[toleratedFailures]);
  }

  private @Nullable ReportedMinimum findMinimum(long[] sizes) {
    return ReportedMinimum.findMinimum(sizes.length, replica -> getLimitingBytes(sizes, replica));
  }

  private long getLimitingBytes(long[] sizes, int replica) {
    return sizes[replica] == Limits.UNKNOWN_HEAP
            || (replica != self && sinceReport[replica].hasElapsed(Timeouts.ABSENCE_TIMEOUT_NANOS))
        ? ReportedMinimum.UNLIMITED
        : sizes[replica];
  }
}
