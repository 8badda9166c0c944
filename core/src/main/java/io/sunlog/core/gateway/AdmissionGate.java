package io.sunlog.core.gateway;

import static io.sunlog.core.model.support.Invariants.checkInvariant;

import io.sunlog.core.model.log.CommandBatch;
import io.sunlog.core.model.log.CommandCursor;
import io.sunlog.core.model.log.CommandKinds;
import io.sunlog.core.model.support.Limits;

/**
 * Charges a gateway's pending requests against its memory bounds, and against the limit that its
 * {@link OverloadDetector} sets. It is thread-safe. A channel tests it for each request but adds
 * only whole batches, so each channel can exceed a limit by the batches that it has open.
 *
 * <p>A flow is the writes of one kind from one client. The first of a flow in each second may use a
 * small reserve beyond the limits, so that other flows cannot starve it.
 *
 * <p>The writes of {@link BlockedGrants} count toward the memory bounds, and toward a small limit
 * of their own instead of the detector's.
 */
final class AdmissionGate {
  /** The work of a request, in addition to one unit for each byte. */
  private static final int REQUEST_WORK = 64;

  /** A pending request retains about a tenth of this, beside its command or query. */
  private static final int HEAP_BYTES_PER_REQUEST = 1024;

  /** The reserve of one scan interval. */
  private static final int RESERVE_WORK = 4096;

  /** The leader examines each blocked write again ten times a second. */
  private static final long MAX_BLOCKED_WORK = 256 << 10;

  /** Blocked writes get at most this part of the bound on the count. */
  private static final int BLOCKED_COUNT_DIVISOR = 4;

  private static final int SCANS_PER_PERIOD = 10;
  private static final int FLOW_SLOT_COUNT = 1 << 16;

  /** For each hash of a flow, the period of its last admission. A lost update is harmless. */
  private final byte[] flowPeriods = new byte[FLOW_SLOT_COUNT];

  private final int maxCount;
  private final long maxBytes;
  private volatile long maxWork = Long.MAX_VALUE;
  private volatile boolean leaderless;
  private volatile long reserveWork;
  private volatile int scanCount = SCANS_PER_PERIOD;
  private volatile int pendingCount;
  private volatile long pendingBytes;
  private long pendingWriteWork;

  // The blocked writes are no part of the three fields above.
  private volatile int blockedCount;
  private volatile long blockedBytes;

  AdmissionGate(Limits limits) {
    maxCount =
        limits.heapBytes() == Limits.UNKNOWN_HEAP
            ? limits.maxPendingRequests()
            : Math.clamp(
                limits.heapBytes() / HEAP_BYTES_PER_REQUEST, 1, limits.maxPendingRequests());
    maxBytes = limits.getMaxPendingBytes();
  }

  static long computeWork(long requestCount, long sizeBytes) {
    return REQUEST_WORK * requestCount + sizeBytes;
  }

  /** Returns whether a request may join {@code openCount} requests that are not charged yet. */
  boolean hasRoom(int openCount, long openBytes) {
    int count = pendingCount + openCount;
    long sizeBytes = pendingBytes + openBytes;
    return count + blockedCount < maxCount
        && sizeBytes + blockedBytes < maxBytes
        && computeWork(count, sizeBytes) < maxWork;
  }

  /** A blocked write needs this in addition to {@link #hasRoom}. */
  boolean hasRoomForBlockedWrite(int openCount, long openBytes) {
    int count = blockedCount + openCount;
    return count <= maxCount / BLOCKED_COUNT_DIVISOR
        && computeWork(count, blockedBytes + openBytes) < MAX_BLOCKED_WORK;
  }

  boolean hasReserve() {
    return reserveWork > REQUEST_WORK;
  }

  /** As {@link #hasRoom}, for a write of the client with {@code randomBits}. */
  boolean admitWrite(long randomBits, byte[] command, int openCount, long openBytes) {
    int slot = computeFlowSlot(randomBits, command);
    if (!hasRoom(openCount, openBytes)) {
      return claimReserve(slot, computeWork(1, command.length));
    }
    flowPeriods[slot] = getPeriod();
    return true;
  }

  /**
   * Returns whether the peer's {@code commands} fit, or one of them may use the reserve for all.
   */
  boolean admitProxiedWrites(CommandBatch commands) {
    long work = computeWork(commands.getCommandCount(), commands.getSizeBytes());
    boolean admitted = hasRoom(0, 0);
    for (CommandCursor cursor = commands.openCursor(); !admitted && cursor.moveToNext(); ) {
      admitted = claimReserve(computeFlowSlot(cursor.getRandomBits(), cursor.copyCommand()), work);
    }
    return admitted;
  }

  void chargeBatch(PendingBatch batch) {
    addCharge(batch, 1);
  }

  /** Moves the charge of {@code batch} to the blocked writes. */
  synchronized void blockBatch(PendingBatch batch) {
    addCharge(batch, -1);
    batch.markBlocked();
    addCharge(batch, 1);
  }

  synchronized void releaseBatch(PendingBatch batch) {
    addCharge(batch, -1);
    checkInvariant(
        pendingCount >= 0,
        "pendingCount is %d after the release of batch %d",
        pendingCount,
        batch.id);
  }

  int getPendingCount() {
    return pendingCount;
  }

  int getBlockedCount() {
    return blockedCount;
  }

  long getPendingWork() {
    return computeWork(pendingCount, pendingBytes);
  }

  /** Returns the writes' share of the pending work. */
  synchronized double getWriteShare() {
    return (double) pendingWriteWork / Math.max(1, getPendingWork());
  }

  /** {@code newLeaderless} is whether refusals are due to the lack of a leader. */
  void setMaxWork(long newMaxWork, boolean newLeaderless) {
    leaderless = newLeaderless;
    maxWork = newMaxWork;
  }

  boolean isLeaderless() {
    return leaderless;
  }

  /** Starts a scan interval, which has a reserve if it is {@code available}. */
  synchronized void renewReserve(boolean available) {
    scanCount++;
    reserveWork = available ? RESERVE_WORK : 0;
  }

  private synchronized void addCharge(PendingBatch batch, int sign) {
    if (batch.isBlocked()) {
      blockedCount += sign * batch.getRequestCount();
      blockedBytes += sign * batch.getSizeBytes();
      return;
    }
    pendingCount += sign * batch.getRequestCount();
    pendingBytes += sign * batch.getSizeBytes();
    if (batch instanceof PendingCommandBatch) {
      pendingWriteWork += sign * computeWork(batch.getRequestCount(), batch.getSizeBytes());
    }
  }

  private synchronized boolean claimReserve(int slot, long work) {
    if (work > reserveWork || flowPeriods[slot] == getPeriod()) {
      return false;
    }
    reserveWork -= work;
    flowPeriods[slot] = getPeriod();
    return true;
  }

  private byte getPeriod() {
    return (byte) (scanCount / SCANS_PER_PERIOD);
  }

  private static int computeFlowSlot(long randomBits, byte[] command) {
    return Math.floorMod(
        randomBits * (CommandKinds.COUNT + 1) + CommandKinds.computeKind(command), FLOW_SLOT_COUNT);
  }
}
