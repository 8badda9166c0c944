package io.sunlog.core.snapshot;

import io.sunlog.core.apply.AppliedState;
import io.sunlog.core.apply.StateLoader;
import io.sunlog.core.disk.DiskEvent;
import io.sunlog.core.disk.DiskRequest;
import io.sunlog.core.disk.SnapshotDescriptor;
import io.sunlog.core.host.ProtocolEvent;
import io.sunlog.core.host.ReplicaContext;
import io.sunlog.core.host.Timeouts;
import io.sunlog.core.log.ReplicatedLog;
import io.sunlog.core.message.Message;
import org.jspecify.annotations.Nullable;

/**
 * Fetches an offered snapshot in chunks and installs it. The receiver sets the pace, with a window
 * that grows with each chunk and restarts after a timeout.
 */
public final class SnapshotReceiver {
  static final int MAX_WINDOW_CHUNKS = 16;
  private static final long MIN_CHUNK_TIMEOUT = 1000 * Timeouts.MILLISECOND;
  private static final long MAX_CHUNK_TIMEOUT = 4000 * Timeouts.MILLISECOND;

  /** A transfer without progress for this long gives way to the next offer. */
  private static final long ABANDON_TIMEOUT = 3000 * Timeouts.MILLISECOND;

  /**
   * How long after an install offers are ignored. They answer rejections from before the install,
   * and a leader that still lacks the next entries repeats its offer.
   */
  private static final long STALE_OFFER_PERIOD = 1000 * Timeouts.MILLISECOND;

  private static final class Transfer {
    final int source;
    final SnapshotDescriptor snapshot;
    long receivedBytes;
    long requestedBytes;
    int windowChunks = 2;

    Transfer(int source, SnapshotDescriptor snapshot) {
      this.source = source;
      this.snapshot = snapshot;
    }
  }

  private final ReplicaContext context;
  private final ReplicatedLog log;
  private final StateLoader loader;
  private final ReplicaContext.Stopwatch sinceProgress;
  private final ReplicaContext.Stopwatch sinceAttempt;
  private final ReplicaContext.Stopwatch sinceInstall;
  private @Nullable Transfer transfer;
  private boolean installing;
  private long unwrittenBytes;

  public SnapshotReceiver(ReplicaContext context, ReplicatedLog log, StateLoader loader) {
    this.context = context;
    this.log = log;
    this.loader = loader;
    sinceProgress = context.createStopwatch();
    sinceAttempt = context.createStopwatch();
    sinceInstall = context.createStopwatch();
  }

  public void handleOffer(int source, SnapshotDescriptor snapshot) {
    if (installing || !sinceInstall.hasElapsed(STALE_OFFER_PERIOD) || !isUseful(snapshot)) {
      return;
    }
    if (transfer != null
        && (!sinceProgress.hasElapsed(ABANDON_TIMEOUT)
            || (transfer.source == source && transfer.snapshot.equals(snapshot)))) {
      return;
    }
    context.reportEvent(
        ProtocolEvent.SNAPSHOT_TRANSFER_STARTED,
        "index " + snapshot.position().index() + " from " + context.getReplicaId(source));
    transfer = new Transfer(source, snapshot);
    sinceProgress.restart();
    sinceAttempt.restart();
    requestChunks();
  }

  public void handleChunk(int sender, Message.SnapshotChunk chunk) {
    if (transfer == null
        || transfer.source != sender
        || !transfer.snapshot.equals(chunk.snapshot())
        || transfer.receivedBytes != chunk.offset()) {
      return;
    }
    if (chunk.data().length == 0) {
      transfer = null;
      return;
    }
    sinceProgress.restart();
    sinceAttempt.restart();
    transfer.receivedBytes += chunk.data().length;
    transfer.windowChunks = Math.min(transfer.windowChunks + 1, MAX_WINDOW_CHUNKS);
    unwrittenBytes += chunk.data().length;
    context.submitDiskRequest(new DiskRequest.WriteSnapshotChunk(chunk.offset(), chunk.data()));
    if (transfer.receivedBytes >= transfer.snapshot.sizeBytes()) {
      context.submitDiskRequest(new DiskRequest.InstallSnapshot(transfer.snapshot, loader));
      installing = true;
      transfer = null;
    }
  }

  public void completeChunkWrite(int sizeBytes) {
    unwrittenBytes -= sizeBytes;
    requestChunks();
  }

  /** Returns the snapshot's state, or null if the file was invalid. */
  public @Nullable AppliedState completeInstall(DiskEvent.SnapshotInstalled event) {
    installing = false;
    if (!event.valid()) {
      return null;
    }
    sinceInstall.restart();
    context.reportEvent(
        ProtocolEvent.SNAPSHOT_INSTALLED, "index " + event.snapshot().position().index());
    return loader.takeState(event.snapshot());
  }

  public void advanceTime() {
    if (transfer == null) {
      return;
    }
    if (!isUseful(transfer.snapshot)) {
      transfer = null;
    } else if (sinceAttempt.restartIfElapsed(getChunkTimeoutNanos())) {
      transfer.requestedBytes = transfer.receivedBytes;
      transfer.windowChunks = 1;
      requestChunks();
    }
  }

  /** The timeout doubles without progress, so that a slow link does not fill with duplicates. */
  private long getChunkTimeoutNanos() {
    long lastAttemptDelayNanos = sinceProgress.getElapsedNanos() - sinceAttempt.getElapsedNanos();
    return Math.min(MIN_CHUNK_TIMEOUT + lastAttemptDelayNanos, MAX_CHUNK_TIMEOUT);
  }

  private boolean isUseful(SnapshotDescriptor snapshot) {
    return snapshot.position().index() > log.getCommitIndex();
  }

  private void requestChunks() {
    if (transfer == null) {
      return;
    }
    int chunkBytes = context.getLimits().snapshotChunkBytes();
    long windowEnd =
        transfer.receivedBytes - unwrittenBytes + (long) transfer.windowChunks * chunkBytes;
    transfer.requestedBytes = Math.max(transfer.requestedBytes, transfer.receivedBytes);
    while (transfer.requestedBytes < Math.min(windowEnd, transfer.snapshot.sizeBytes())) {
      context.sendMessage(
          transfer.source,
          new Message.SnapshotChunkRequest(transfer.snapshot, transfer.requestedBytes));
      transfer.requestedBytes += chunkBytes;
    }
  }
}
