package io.sunlog.core.state.durable;

import io.sunlog.core.model.disk.DiskRequest;
import io.sunlog.core.model.log.FeedRecord;
import io.sunlog.core.model.log.LogPrefix;
import io.sunlog.core.state.context.ReplicaContext;
import java.util.List;

/** The changes that execution makes to the log and the disk. */
public final class ExecutionWriter {
  private final ReplicaContext context;
  private final ReplicatedLog log;
  private final DiskWriter disk;

  public ExecutionWriter(ReplicaContext context, ReplicatedLog log, DiskWriter disk) {
    this.context = context;
    this.log = log;
    this.disk = disk;
  }

  public void appendFeedRecords(List<FeedRecord> records) {
    disk.getFeed().appendRecords(records);
  }

  /** Notes that committed entries wait for a load, until {@link #finishLoad}. */
  public void startLoad() {
    disk.startLoad();
  }

  public void finishLoad() {
    disk.finishLoad();
  }

  /** See {@link ReplicatedLog#acceptSnapshot}. */
  public void acceptSnapshot(LogPrefix prefix) {
    log.acceptSnapshot(prefix);
  }

  /** Deletes the durable entries through {@code index}, which a saved snapshot must cover. */
  public void compactLog(long index) {
    long throughIndex = Math.min(index, disk.getDurableIndex());
    if (throughIndex > log.getBase().index()) {
      log.compactThrough(throughIndex);
      context.submitDiskRequest(new DiskRequest.CompactLog(throughIndex));
    }
  }
}
