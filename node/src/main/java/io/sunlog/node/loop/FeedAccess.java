package io.sunlog.node.loop;

import io.sunlog.core.Replica;
import io.sunlog.core.model.clock.ClockReading;
import io.sunlog.core.model.log.AppliedEntry;
import io.sunlog.node.storage.Storage;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * Passes the change feed's coverage, pins and retention index, and other threads' reads of its
 * gaps, to the protocol thread. Each read blocks its thread, which bounds the queue.
 */
public final class FeedAccess {
  private record Read(
      long fromIndex, int maxCount, int maxBytes, CompletableFuture<List<AppliedEntry>> result) {}

  private final Storage storage;
  private final Queue<Read> queuedReads = new ConcurrentLinkedQueue<>();
  private final Set<Read> pendingReads = ConcurrentHashMap.newKeySet();
  private volatile long pinnedIndex = Long.MAX_VALUE;
  private volatile long startIndex = 1;
  private volatile boolean closed;

  public FeedAccess(Storage storage) {
    this.storage = storage;
  }

  /** Sets the argument of {@link Replica#exchangeFeedPins}. */
  public void pinFeed(long fromIndex) {
    pinnedIndex = fromIndex;
  }

  /**
   * Returns {@link Replica#findFeedStartIndex}, or a later index that storage has reached since.
   */
  public long getStartIndex() {
    return Math.max(startIndex, storage.getFeedFirstIndex());
  }

  /** Waits for {@link Replica#readFeedFromPeer}. Returns no records if the replica stops. */
  public List<AppliedEntry> readFromPeer(long fromIndex, int maxCount, int maxBytes) {
    Read read = new Read(fromIndex, maxCount, maxBytes, new CompletableFuture<>());
    pendingReads.add(read);
    try {
      if (closed) {
        return List.of();
      }
      queuedReads.add(read);
      return read.result().join();
    } finally {
      pendingReads.remove(read);
    }
  }

  /** The protocol thread calls this before each {@link Replica#advanceTime}. */
  void updateReplica(Replica replica, ClockReading now) {
    for (Read read = queuedReads.poll(); read != null; read = queuedReads.poll()) {
      replica.readFeedFromPeer(
          read.fromIndex(), read.maxCount(), read.maxBytes(), read.result()::complete, now);
    }
    exchangeFeedState(replica);
  }

  /** The protocol thread also calls this before the feed can be read. */
  void exchangeFeedState(Replica replica) {
    storage.pinFeedForPeers(replica.exchangeFeedPins(pinnedIndex));
    storage.setFeedDemands(replica.getFeedDemands());
    storage.setFeedRetentionIndex(replica.getRetentionIndex());
    replica.setFeedCoverage(storage.getFeedCoverage());
    startIndex = replica.findFeedStartIndex();
  }

  void close() {
    closed = true;
    pendingReads.forEach(read -> read.result().complete(List.of()));
  }
}
