package io.sunlog.core.state.durable;

import io.sunlog.core.model.disk.DiskRequest;
import io.sunlog.core.model.log.FeedRecord;
import io.sunlog.core.model.support.Timeouts;
import io.sunlog.core.state.context.ReplicaContext;
import java.util.ArrayDeque;
import java.util.List;

/** Submits applied entries to the change feed, and tracks which are not written yet. */
public final class FeedWriter {
  private record Batch(long lastIndex, long sizeBytes) {}

  private final ReplicaContext context;
  private final ArrayDeque<Batch> unwrittenBatches = new ArrayDeque<>();
  private final ReplicaContext.Stopwatch sinceProgress;
  private long unwrittenBytes;

  FeedWriter(ReplicaContext context) {
    this.context = context;
    sinceProgress = context.startStopwatch();
  }

  void appendRecords(List<FeedRecord> records) {
    long sizeBytes = 0;
    for (FeedRecord record : records) {
      sizeBytes += record.getSizeBytes();
    }
    if (unwrittenBatches.isEmpty()) {
      sinceProgress.restart();
    }
    unwrittenBytes += sizeBytes;
    unwrittenBatches.addLast(new Batch(records.getLast().entry().getLastIndex(), sizeBytes));
    context.submitDiskRequest(new DiskRequest.AppendFeed(records));
  }

  void completeWrites(long lastIndex) {
    sinceProgress.restart();
    while (!isWrittenThrough(lastIndex)) {
      unwrittenBytes -= unwrittenBatches.removeFirst().sizeBytes();
    }
  }

  /** Returns whether the feed has every applied entry up to {@code index}. */
  public boolean isWrittenThrough(long index) {
    return unwrittenBatches.isEmpty() || unwrittenBatches.getFirst().lastIndex() > index;
  }

  public boolean isBacklogFull() {
    return unwrittenBytes >= context.getLimits().maxBacklogBytes();
  }

  /** Returns whether the feed keeps entries from being applied, and makes no progress. */
  boolean isStalled() {
    return isBacklogFull() && sinceProgress.hasElapsed(Timeouts.DISK_STALL_TIMEOUT_NANOS);
  }
}
