package io.sunlog.core.transfer;

import io.sunlog.core.execution.machine.AppliedState;
import io.sunlog.core.execution.machine.StateLoader;
import io.sunlog.core.model.disk.DiskEvent;
import io.sunlog.core.model.disk.DiskRequest;
import io.sunlog.core.model.log.SnapshotDescriptor;
import io.sunlog.core.model.message.Message;
import io.sunlog.core.model.message.PeerEvidence.EntryDigest;
import io.sunlog.core.state.LocalState;
import io.sunlog.core.state.context.ProtocolEvent;
import io.sunlog.core.state.context.ReplicaContext;
import io.sunlog.core.state.durable.DiskWriter;
import org.jspecify.annotations.Nullable;

/**
 * Fetches an offered snapshot in chunks, as fast as a {@link TransferPacer} allows, and installs
 * it.
 */
public final class SnapshotReceiver {
  /** No chunk is requested while this many of the largest size await the disk. */
  private static final int MAX_UNWRITTEN_CHUNKS = 16;

  private static final class Transfer {
    final int source;
    final SnapshotDescriptor snapshot;
    final @Nullable Long lastEntryDigest;
    final TransferPacer pacer;
    long receivedBytes;
    long requestedBytes;

    Transfer(int source, Message.SnapshotOffer offer, TransferPacer pacer) {
      this.source = source;
      snapshot = offer.snapshot();
      lastEntryDigest = offer.lastEntryDigest();
      this.pacer = pacer;
    }
  }

  private final ReplicaContext context;
  private final LocalState local;
  private final StateLoader loader;
  private @Nullable Transfer transfer;
  private boolean installing;
  private long unwrittenBytes;

  public SnapshotReceiver(ReplicaContext context, LocalState local, StateLoader loader) {
    this.context = context;
    this.local = local;
    this.loader = loader;
  }

  /** Does nothing if the log is already committed through the snapshot of {@code offer}. */
  public void startTransfer(int source, Message.SnapshotOffer offer, TransferPacer pacer) {
    SnapshotDescriptor snapshot = offer.snapshot();
    if (isUseful(snapshot)) {
      context.reportEvent(
          ProtocolEvent.SNAPSHOT_TRANSFER_STARTED,
          "index " + snapshot.position().index() + " from " + context.getReplicaId(source));
      transfer = new Transfer(source, offer, pacer);
    }
  }

  public void cancelTransfer() {
    transfer = null;
  }

  public boolean isFetching() {
    return transfer != null && isUseful(transfer.snapshot);
  }

  public boolean isFetching(SnapshotDescriptor snapshot) {
    return transfer != null && transfer.snapshot.equals(snapshot);
  }

  public boolean isInstalling() {
    return installing;
  }

  /** Writes the next expected chunk of the present transfer, and returns its size; otherwise 0. */
  public int handleChunk(Message.SnapshotChunk chunk) {
    if (transfer == null) {
      return 0;
    }
    int sizeBytes = chunk.data().length;
    transfer.pacer.recordResponse(chunk.offset(), sizeBytes);
    if (transfer.receivedBytes != chunk.offset()) {
      return 0;
    }
    transfer.receivedBytes += sizeBytes;
    unwrittenBytes += sizeBytes;
    context.submitDiskRequest(new DiskRequest.WriteSnapshotChunk(chunk.offset(), chunk.data()));
    if (transfer.receivedBytes >= transfer.snapshot.sizeBytes()) {
      startInstall(transfer.snapshot, transfer.lastEntryDigest);
      installing = true;
      transfer = null;
    }
    return sizeBytes;
  }

  /** A restart must not recover {@code snapshot} without {@code lastEntryDigest}. */
  private void startInstall(SnapshotDescriptor snapshot, @Nullable Long lastEntryDigest) {
    DiskRequest install = new DiskRequest.InstallSnapshot(snapshot, loader);
    if (lastEntryDigest == null) {
      context.submitDiskRequest(install);
      return;
    }
    local
        .metadata()
        .addSnapshotDigest(
            new EntryDigest(snapshot.position(), lastEntryDigest), local.log().getCommitIndex());
    local.disk().runWhenDurable(() -> context.submitDiskRequest(install));
  }

  public void completeChunkWrite(int sizeBytes) {
    unwrittenBytes -= sizeBytes;
  }

  /** Returns the snapshot's state, or null if the file was invalid. */
  public @Nullable AppliedState completeInstall(DiskEvent.SnapshotInstalled event) {
    installing = false;
    if (!event.valid()) {
      return null;
    }
    context.reportEvent(
        ProtocolEvent.SNAPSHOT_INSTALLED, "index " + event.snapshot().position().index());
    return loader.takeState(event.snapshot());
  }

  /** Makes the next request start after the received bytes. */
  public void cancelRequests() {
    if (transfer != null) {
      transfer.requestedBytes = transfer.receivedBytes;
    }
  }

  /** Sends the requests that the pacer allows. Call it during each flush. */
  public void requestChunks(DiskWriter disk) {
    if (transfer == null || !disk.mayPersistCommit(transfer.snapshot.position())) {
      return;
    }
    if (!transfer.pacer.hasPendingRequests() || transfer.requestedBytes < transfer.receivedBytes) {
      // Chunks arrived out of order, or in response to cancelled requests.
      cancelRequests();
    }
    while (transfer.requestedBytes < transfer.snapshot.sizeBytes()
        && unwrittenBytes
            < (long) MAX_UNWRITTEN_CHUNKS * context.getLimits().snapshotChunkBytes()) {
      int sizeBytes = transfer.pacer.getRequestBytes();
      if (sizeBytes == 0) {
        return;
      }
      context.sendMessage(
          transfer.source,
          new Message.SnapshotChunkRequest(transfer.snapshot, transfer.requestedBytes, sizeBytes));
      transfer.pacer.recordRequest(transfer.requestedBytes, sizeBytes);
      transfer.requestedBytes += sizeBytes;
    }
  }

  private boolean isUseful(SnapshotDescriptor snapshot) {
    return snapshot.position().index() > local.log().getCommitIndex();
  }
}
