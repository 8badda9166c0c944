package io.sunlog.core.transfer;

import io.sunlog.core.execution.Applier;
import io.sunlog.core.execution.machine.AppliedState;
import io.sunlog.core.execution.machine.StateLoader;
import io.sunlog.core.model.disk.DiskEvent;
import io.sunlog.core.model.disk.DiskRequest;
import io.sunlog.core.model.log.SnapshotDescriptor;
import io.sunlog.core.model.message.Message;
import io.sunlog.core.model.message.PeerEvidence.EntryDigest;
import io.sunlog.core.model.message.TransferObject;
import io.sunlog.core.model.quorum.Membership;
import io.sunlog.core.recovery.RevertDetector;
import io.sunlog.core.recovery.StateComparison;
import io.sunlog.core.state.LocalState;
import io.sunlog.core.state.context.ProtocolEvent;
import io.sunlog.core.state.context.ReplicaContext;
import org.jspecify.annotations.Nullable;

/**
 * Writes an offered snapshot to storage, and installs it. It skips the ranges that storage has from
 * an interrupted transfer, of the same snapshot or of an earlier one.
 */
public final class SnapshotReceiver {
  /** No chunk is written while this many of the largest size await the disk. */
  private static final int MAX_UNWRITTEN_CHUNKS = 16;

  private static final class Transfer {
    final int source;
    final TransferObject.SnapshotFile offer;
    final Download layout;
    final Download file;
    DiskRequest.@Nullable ResumeSnapshot resumption;

    Transfer(int source, TransferObject.SnapshotFile offer, Downloader downloader) {
      this.source = source;
      this.offer = offer;
      layout =
          createPausedDownload(downloader, new TransferObject.SnapshotLayout(offer.snapshot()));
      file = createPausedDownload(downloader, offer);
    }

    private static Download createPausedDownload(Downloader downloader, TransferObject object) {
      return downloader.startDownload(object, Membership.NO_REPLICA, Download.Priority.CATCH_UP);
    }
  }

  private final ReplicaContext context;
  private final LocalState local;
  private final RevertDetector revertDetector;
  private final StateComparison stateComparison;
  private final Applier applier;
  private final StateLoader loader;
  private final Downloader downloader;
  private @Nullable Transfer transfer;

  /** The received snapshot whose install waits for the {@link OwnTailSaver}. */
  private TransferObject.@Nullable SnapshotFile received;

  private boolean installing;
  private long unwrittenBytes;

  public SnapshotReceiver(
      ReplicaContext context,
      LocalState local,
      RevertDetector revertDetector,
      StateComparison stateComparison,
      Applier applier,
      StateLoader loader,
      Downloader downloader) {
    this.context = context;
    this.local = local;
    this.revertDetector = revertDetector;
    this.stateComparison = stateComparison;
    this.applier = applier;
    this.loader = loader;
    this.downloader = downloader;
  }

  /**
   * Does nothing if the log already has applicable entries through the snapshot of {@code offer}.
   */
  void startTransfer(int source, TransferObject.SnapshotFile offer) {
    if (isUseful(offer.snapshot())) {
      context.reportEvent(
          ProtocolEvent.SNAPSHOT_TRANSFER_STARTED,
          "index " + offer.snapshot().position().index() + " from " + context.getReplicaId(source));
      transfer = new Transfer(source, offer, downloader);
    }
  }

  void cancelTransfer() {
    if (transfer != null) {
      transfer.layout.cancel();
      transfer.file.cancel();
      transfer = null;
    }
  }

  /** Returns null unless a snapshot that is still useful is being fetched. */
  @Nullable Download getDownload() {
    return transfer != null && isUseful(transfer.offer.snapshot()) ? transfer.file : null;
  }

  /** Returns whether the transfer is of a snapshot that only replaces a damaged state. */
  boolean isReplacingDamage() {
    return transfer != null
        && isUseful(transfer.offer.snapshot())
        && transfer.offer.snapshot().position().index() <= local.log().getCommitIndex();
  }

  boolean isInstalling() {
    return installing;
  }

  /** Writes the chunks that have arrived, and returns their size. Call it during each flush. */
  int writeChunks(Download.Priority priority) {
    Transfer current = transfer;
    if (current == null) {
      return 0;
    }
    current.layout.priority = priority;
    current.file.priority = priority;
    if (current.file.getSource() != current.source) {
      current.file.recordProgress();
      if (local.disk().mayPersistCommit(current.offer.snapshot().position())) {
        current.layout.switchSource(current.source);
        current.file.switchSource(current.source);
      }
    }

    int writtenBytes = 0;
    Message.Chunk chunk;
    while (unwrittenBytes < (long) MAX_UNWRITTEN_CHUNKS * context.getLimits().snapshotChunkBytes()
        && (chunk = current.file.pollChunk()) != null) {
      writtenBytes += chunk.data().length;
      unwrittenBytes += chunk.data().length;
      context.submitDiskRequest(new DiskRequest.WriteSnapshotChunk(chunk.offset(), chunk.data()));
    }

    if (current.file.isComplete()) {
      received = current.offer;
      installing = true;
      cancelTransfer();
    } else if (current.resumption == null && current.file.getNextOffset() > 0) {
      byte[] layout = current.layout.pollContent();
      if (layout != null) {
        current.resumption = new DiskRequest.ResumeSnapshot(current.source, layout);
        context.submitDiskRequest(current.resumption);
      }
    }
    return writtenBytes;
  }

  /** Starts the install of a received snapshot, once {@code tailSaver} allows that. */
  public void flush(OwnTailSaver tailSaver) {
    if (received != null && tailSaver.advanceSave(received.snapshot().position().index())) {
      startInstall(received.snapshot(), received.lastEntryDigest());
      received = null;
    }
  }

  public void completeChunkWrite(int sizeBytes) {
    unwrittenBytes -= sizeBytes;
  }

  public void completeResumption(DiskEvent.SnapshotResumed event) {
    if (transfer != null && event.request().equals(transfer.resumption)) {
      Download file = transfer.file;
      event.storedOffsets().forEach(range -> file.skipRange(range.first(), range.last() + 1));
    }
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

  /** A restart must not recover {@code snapshot} without its origin and {@code lastEntryDigest}. */
  private void startInstall(SnapshotDescriptor snapshot, @Nullable Long lastEntryDigest) {
    DiskRequest install = new DiskRequest.InstallSnapshot(snapshot, loader);
    stateComparison.recordSnapshotInstall();
    if (lastEntryDigest != null) {
      revertDetector.recordSnapshotDigest(new EntryDigest(snapshot.position(), lastEntryDigest));
    }
    local.disk().runWhenDurable(() -> context.submitDiskRequest(install));
  }

  boolean isUseful(SnapshotDescriptor snapshot) {
    return snapshot.position().index() > applier.getApplicableIndex();
  }
}
