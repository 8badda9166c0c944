package io.sunlog.core.gateway;

import static io.sunlog.core.model.support.Invariants.checkInvariant;

import io.sunlog.core.model.log.ClientId;
import io.sunlog.core.model.support.Limits;
import java.util.BitSet;

/**
 * Counts a gateway's pending requests against its one limit. It is thread-safe. A channel tests it
 * for each request but adds only whole batches, so each channel can exceed the limit by the batches
 * that it has open.
 */
final class Credits {

  /** A pending request retains about a tenth of this, beside its command or query. */
  private static final int HEAP_BYTES_PER_REQUEST = 1024;

  private static final int RESERVE_SLOT_COUNT = 4096;

  /** A write of up to this size is limited only by the number of credits. */
  private static final int MAX_SMALL_WRITE_BYTES = 1024;

  /** The hashes of the client ids that have used the reserve since it was last renewed. */
  private final BitSet reserveSlots = new BitSet();

  private final int maxLimit;
  private final long maxBytes;
  private volatile int limit;
  private volatile int reserveLimit;
  private volatile int usedCount;
  private volatile long usedBytes;
  private volatile long usedWriteBytes;
  private volatile long writeLimitBytes = Long.MAX_VALUE;
  private int usedWriteCount;

  Credits(Limits limits) {
    maxLimit =
        limits.heapBytes() == Limits.UNKNOWN_HEAP
            ? limits.maxPendingRequests()
            : Math.clamp(
                limits.heapBytes() / HEAP_BYTES_PER_REQUEST, 1, limits.maxPendingRequests());
    maxBytes = limits.getMaxPendingBytes();
    limit = maxLimit;
  }

  /** Returns whether a request may join {@code openCount} requests that are not counted yet. */
  boolean hasCredit(int openCount, long openBytes) {
    return usedCount + openCount < limit && usedBytes + openBytes < maxBytes;
  }

  /** Returns whether {@link WriteByteLimit} admits a write of {@code sizeBytes}. */
  boolean admitsWrite(int sizeBytes, long openBytes) {
    return sizeBytes <= MAX_SMALL_WRITE_BYTES || usedWriteBytes + openBytes < writeLimitBytes;
  }

  /** As {@link #hasCredit}, for the credits beyond the limit that are shared among the clients. */
  boolean hasReserveCredit(int openCount, long openBytes) {
    return usedCount + openCount < reserveLimit && usedBytes + openBytes < maxBytes;
  }

  /**
   * Returns true once for each client until {@link #renewReserveSlots}, unless another has its
   * hash.
   */
  synchronized boolean claimReserveSlot(ClientId clientId) {
    int slot = Math.floorMod(clientId.randomBits(), RESERVE_SLOT_COUNT);
    boolean unused = !reserveSlots.get(slot);
    reserveSlots.set(slot);
    return unused;
  }

  synchronized void renewReserveSlots() {
    reserveSlots.clear();
  }

  synchronized void acquireCredits(PendingBatch batch) {
    usedCount += batch.getRequestCount();
    usedWriteCount += batch instanceof PendingCommandBatch ? batch.getRequestCount() : 0;
    usedWriteBytes += batch instanceof PendingCommandBatch ? batch.getSizeBytes() : 0;
    usedBytes += batch.getSizeBytes();
  }

  synchronized void releaseCredits(PendingBatch batch) {
    usedCount -= batch.getRequestCount();
    usedWriteCount -= batch instanceof PendingCommandBatch ? batch.getRequestCount() : 0;
    usedWriteBytes -= batch instanceof PendingCommandBatch ? batch.getSizeBytes() : 0;
    usedBytes -= batch.getSizeBytes();
    checkInvariant(
        usedCount >= 0, "usedCount is %d after the release of batch %d", usedCount, batch.id);
  }

  int getUsedCount() {
    return usedCount;
  }

  /** Returns the share of the used credits that writes hold. */
  synchronized double getWriteShare() {
    return (double) usedWriteCount / Math.max(1, usedCount);
  }

  /** Sets the limit that includes the reserve, or 0 for no reserve. */
  void setReserveLimit(int newLimit) {
    reserveLimit = Math.min(newLimit, maxLimit);
  }

  void setWriteLimitBytes(long newLimitBytes) {
    writeLimitBytes = newLimitBytes;
  }

  void setLimit(long newLimit) {
    limit = (int) Math.min(newLimit, maxLimit);
  }
}
