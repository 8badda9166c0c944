package io.sunlog.server.network;

import io.netty.util.internal.PlatformDependent;
import io.sunlog.core.model.support.Limits;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A replica's one budget for the requests and responses in progress on all client connections. It
 * is thread-safe.
 *
 * <p>Above half of the limit it closes stalled connections. At three quarters, the admission limit,
 * large requests and responses are refused. Some memory cannot be refused, such as the results of
 * writes, so at the limit it closes the connections that hold the most.
 */
public final class ClientMemory {
  private static final Logger LOGGER = LoggerFactory.getLogger(ClientMemory.class);
  private static final int HEAP_DIVISOR = 8;
  private static final int DIRECT_MEMORY_DIVISOR = 4;

  /** Holds the largest request and the largest response. */
  private static final long MIN_LIMIT_BYTES = 16L << 20;

  private static final long MAX_LIMIT_BYTES = 1L << 30;

  /** An idle connection uses about a fifth of this, outside the budget. */
  private static final int HEAP_BYTES_PER_CONNECTION = 64 << 10;

  /** The part of any heap that the replica's queues need, and so holds no connections. */
  private static final long RESERVED_HEAP_BYTES = 128L << 20;

  private static final int MIN_CONNECTIONS = 1024;

  /** Beyond this part of the limit, TLS handshakes count as connections without a token. */
  private static final int HANDSHAKE_DIVISOR = 8;

  private static final long SCAN_INTERVAL_NANOS = Duration.ofMillis(100).toNanos();

  /** The values of an account at one time, since a sort needs keys that do not change. */
  private record Candidate(MemoryAccount account, boolean reclaimable, long sizeBytes) {}

  private final long heapBytes;
  private final long limitBytes;
  private final LongSupplier clock;
  private final AtomicLong usedBytes = new AtomicLong();

  /** What closed accounts hold until their event loops have closed the sockets. */
  private final AtomicLong closingBytes = new AtomicLong();

  private final AtomicLong handshakeBytes = new AtomicLong();
  private final Set<MemoryAccount> accounts = ConcurrentHashMap.newKeySet();
  private volatile long nextScanNanos;
  private long evictionCount;

  /** {@code clock} returns monotonic nanoseconds. */
  public ClientMemory(long heapBytes, LongSupplier clock) {
    this.heapBytes = heapBytes;
    this.clock = clock;
    limitBytes =
        Math.clamp(
            Math.min(
                heapBytes / HEAP_DIVISOR,
                PlatformDependent.maxDirectMemory() / DIRECT_MEMORY_DIVISOR),
            MIN_LIMIT_BYTES,
            MAX_LIMIT_BYTES);
    nextScanNanos = clock.getAsLong();
  }

  /** Returns the heap of {@code limits}, or that of this process if it is unknown. */
  public static long getHeapBytes(Limits limits) {
    return limits.heapBytes() == Limits.UNKNOWN_HEAP
        ? Runtime.getRuntime().maxMemory()
        : limits.heapBytes();
  }

  /** Returns the number of client connections that the heap can hold. */
  public long getMaxConnections() {
    return Math.max(MIN_CONNECTIONS, (heapBytes - RESERVED_HEAP_BYTES) / HEAP_BYTES_PER_CONNECTION);
  }

  public long getLimitBytes() {
    return limitBytes;
  }

  public long getUsedBytes() {
    return usedBytes.get();
  }

  /**
   * Opens the account of one connection. Any thread may call the arguments, which must not block.
   *
   * @param authenticated returns whether the connection has presented a token that is still valid,
   *     or need not have one yet
   * @param closeAction starts to close the connection
   */
  public MemoryAccount openAccount(BooleanSupplier authenticated, Runnable closeAction) {
    MemoryAccount account = new MemoryAccount(this, clock, authenticated, closeAction);
    accounts.add(account);
    return account;
  }

  /** Returns the distance to the admission limit, which can be negative. */
  long getAvailableBytes() {
    return limitBytes / 4 * 3 - usedBytes.get();
  }

  void addUsedBytes(long sizeBytes) {
    usedBytes.addAndGet(sizeBytes);
  }

  void addClosingBytes(long sizeBytes) {
    closingBytes.addAndGet(sizeBytes);
  }

  /** Records the part of the used bytes that TLS handshakes hold. */
  void addHandshakeBytes(long sizeBytes) {
    handshakeBytes.addAndGet(sizeBytes);
  }

  boolean hasHandshakeCapacity() {
    return handshakeBytes.get() <= limitBytes / HANDSHAKE_DIVISOR;
  }

  /** Returns whether the event loops must close connections before they read more input. */
  boolean isReleasePending() {
    return closingBytes.get() > limitBytes / 8;
  }

  void removeAccount(MemoryAccount account) {
    accounts.remove(account);
  }

  /** Closes connections if memory is short. The caller must hold no account's lock. */
  void reclaimMemory() {
    if (isScanDue()) {
      evictConnections();
    }
  }

  private boolean isScanDue() {
    long sizeBytes = usedBytes.get();
    return sizeBytes > limitBytes
        || (sizeBytes > limitBytes / 2 && clock.getAsLong() - nextScanNanos >= 0);
  }

  private synchronized void evictConnections() {
    if (!isScanDue()) {
      return;
    }
    long nowNanos = clock.getAsLong();
    nextScanNanos = nowNanos + SCAN_INTERVAL_NANOS;
    boolean exhausted = usedBytes.get() > limitBytes;
    List<Candidate> candidates =
        accounts.stream()
            .map(each -> new Candidate(each, each.isReclaimable(nowNanos), each.getUsedBytes()))
            .filter(each -> each.reclaimable() || (exhausted && each.sizeBytes() > 0))
            .sorted(
                Comparator.comparing(Candidate::reclaimable)
                    .thenComparingLong(Candidate::sizeBytes)
                    .reversed())
            .toList();
    for (Candidate candidate : candidates) {
      if (candidate.reclaimable() ? usedBytes.get() <= limitBytes / 2 : getAvailableBytes() >= 0) {
        return;
      }
      candidate.account().closeConnection();
      if (Long.bitCount(++evictionCount) == 1) {
        LOGGER.warn(
            "{} client connections were closed to keep requests and responses within {} bytes;"
                + " the latest held {} bytes",
            evictionCount,
            limitBytes,
            candidate.sizeBytes());
      }
    }
  }
}
