package io.sunlog.core.recovery;

import io.sunlog.core.model.disk.DiskEvent;
import io.sunlog.core.model.disk.DiskRequest;
import io.sunlog.core.model.log.AppliedEntry;
import io.sunlog.core.model.log.FeedPageCodec;
import io.sunlog.core.model.log.LogEntry;
import io.sunlog.core.model.message.Message;
import io.sunlog.core.model.message.PeerEvidence.EntryDigest;
import io.sunlog.core.model.message.TransferObject;
import io.sunlog.core.state.context.ReplicaContext;
import io.sunlog.core.state.durable.LogView;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Computes the digest of one index from the log's cache, or else from the change feed. */
final class EntryDigests {
  private static final int MAX_PENDING_READS = 64;

  private final ReplicaContext context;
  private final LogView log;

  /** Storage completes the reads in the order of their requests. */
  private final Queue<Consumer<@Nullable EntryDigest>> callbacks = new ArrayDeque<>();

  EntryDigests(ReplicaContext context, LogView log) {
    this.context = context;
    this.log = log;
  }

  /**
   * Passes the digest of {@code index} to {@code callback}, or null if that index is not stored.
   * Drops the request while {@link #MAX_PENDING_READS} are pending.
   */
  void readDigest(long index, Consumer<@Nullable EntryDigest> callback) {
    if (index < 1 || index > log.getLastIndex()) {
      callback.accept(null);
    } else if (index >= log.getFirstCachedIndex()) {
      callback.accept(computeDigest(log.getEntry(index).expandCommands(index, index).getFirst()));
    } else if (callbacks.size() < MAX_PENDING_READS) {
      callbacks.add(callback);
      Message.Fetch fetch = new Message.Fetch(new TransferObject.FeedPage(index, 1, 1), 0, 1, 1, 0);
      context.submitDiskRequest(new DiskRequest.ReadChunk(context.getSelf(), fetch, null));
    }
  }

  void completeRead(DiskEvent.ChunkRead event) {
    List<AppliedEntry> records =
        event.reply() instanceof Message.Chunk(TransferObject.FeedPage page, _, _, byte[] data)
            ? FeedPageCodec.decodePage(data, page.fromIndex())
            : List.of();
    callbacks.remove().accept(records.isEmpty() ? null : computeDigest(records.getFirst().entry()));
  }

  /** The feed has a wall time for entries that have none in the log. */
  private static EntryDigest computeDigest(LogEntry entry) {
    return EntryDigest.computeDigest(
        entry.getPosition(), entry.withWallTime(LogEntry.NO_WALL_TIME));
  }
}
