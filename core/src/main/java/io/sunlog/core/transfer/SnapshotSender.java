package io.sunlog.core.transfer;

import io.sunlog.core.model.disk.DiskEvent;
import io.sunlog.core.model.disk.DiskRequest;
import io.sunlog.core.model.log.SnapshotDescriptor;
import io.sunlog.core.model.message.Message;
import io.sunlog.core.model.support.Timeouts;
import io.sunlog.core.state.context.ReplicaContext;
import java.util.Arrays;
import java.util.Set;
import java.util.stream.Collectors;

/** Serves chunks of snapshot files. */
public final class SnapshotSender {
  /**
   * How long after its last request a follower may still need the snapshot and the log after it.
   */
  public static final long RETENTION_NANOS = 10_000 * Timeouts.MILLISECOND;

  private static final class Transfer {
    final ReplicaContext.Stopwatch sinceRequest;
    long snapshotIndex;
    int pendingReadCount;
    long pendingReadBytes;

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

  /** Keeps {@code snapshot} and the log after it for {@code follower}. */
  public void retainSnapshot(int follower, SnapshotDescriptor snapshot) {
    transfers[follower].sinceRequest.restart();
    transfers[follower].snapshotIndex = snapshot.position().index();
  }

  public void handleRequest(int follower, Message.SnapshotChunkRequest request) {
    retainSnapshot(follower, request.snapshot());
    Transfer transfer = transfers[follower];
    if (transfer.pendingReadCount < TransferPacer.MAX_PENDING_REQUESTS
        && transfer.pendingReadBytes < TransferPacer.MAX_PENDING_BYTES) {
      int maxBytes = Math.min(request.maxBytes(), context.getLimits().snapshotChunkBytes());
      transfer.pendingReadCount++;
      transfer.pendingReadBytes += maxBytes;
      context.submitDiskRequest(
          new DiskRequest.ReadSnapshotChunk(
              follower, request.snapshot(), request.offset(), maxBytes));
    }
  }

  public void completeRead(DiskEvent.ChunkRead event) {
    DiskRequest.ReadSnapshotChunk request = event.request();
    transfers[request.follower()].pendingReadCount--;
    transfers[request.follower()].pendingReadBytes -= request.maxBytes();
    context.sendMessage(
        request.follower(),
        new Message.SnapshotChunk(request.snapshot(), request.offset(), event.data()));
  }

  /** Returns the indexes of the snapshots in transfer. */
  public Set<Long> getNeededIndexes() {
    return Arrays.stream(transfers)
        .filter(transfer -> !transfer.sinceRequest.hasElapsed(RETENTION_NANOS))
        .map(transfer -> transfer.snapshotIndex)
        .collect(Collectors.toUnmodifiableSet());
  }
}
