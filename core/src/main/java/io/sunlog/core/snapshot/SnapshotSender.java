package io.sunlog.core.snapshot;

import io.sunlog.core.disk.DiskEvent;
import io.sunlog.core.disk.DiskRequest;
import io.sunlog.core.host.ReplicaContext;
import io.sunlog.core.host.Timeouts;
import io.sunlog.core.message.Message;
import java.util.Arrays;
import java.util.Set;
import java.util.stream.Collectors;

/** Serves chunks of snapshot files. A replica keeps serving a transfer after it stops leading. */
public final class SnapshotSender {
  /**
   * How long after its last request a follower may still need the snapshot and the log after it.
   */
  private static final long RETENTION = 10_000 * Timeouts.MILLISECOND;

  private static final class Transfer {
    final ReplicaContext.Stopwatch sinceRequest;
    long snapshotIndex;
    int pendingReadCount;

    Transfer(ReplicaContext.Stopwatch sinceRequest) {
      this.sinceRequest = sinceRequest;
    }
  }

  private final ReplicaContext context;
  private final Transfer[] transfers;

  public SnapshotSender(ReplicaContext context) {
    this.context = context;
    transfers = new Transfer[context.getReplicaCount()];
    Arrays.setAll(transfers, _ -> new Transfer(context.createStopwatch()));
  }

  public void handleRequest(int follower, Message.SnapshotChunkRequest request) {
    Transfer transfer = transfers[follower];
    transfer.sinceRequest.restart();
    transfer.snapshotIndex = request.snapshot().position().index();
    if (transfer.pendingReadCount < SnapshotReceiver.MAX_WINDOW_CHUNKS) {
      transfer.pendingReadCount++;
      context.submitDiskRequest(
          new DiskRequest.ReadSnapshotChunk(
              follower,
              request.snapshot(),
              request.offset(),
              context.getLimits().snapshotChunkBytes()));
    }
  }

  public void completeRead(DiskEvent.ChunkRead event) {
    DiskRequest.ReadSnapshotChunk request = event.request();
    transfers[request.follower()].pendingReadCount--;
    context.sendMessage(
        request.follower(),
        new Message.SnapshotChunk(request.snapshot(), request.offset(), event.data()));
  }

  /** Returns the indexes of the snapshots in transfer. */
  public Set<Long> getNeededIndexes() {
    return Arrays.stream(transfers)
        .filter(transfer -> !transfer.sinceRequest.hasElapsed(RETENTION))
        .map(transfer -> transfer.snapshotIndex)
        .collect(Collectors.toUnmodifiableSet());
  }
}
