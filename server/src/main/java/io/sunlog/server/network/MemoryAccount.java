package io.sunlog.server.network;

import java.time.Duration;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The part of the {@link ClientMemory} that one connection holds. Closing it releases all of its
 * charges, so none can outlast the connection. It is thread-safe.
 */
public final class MemoryAccount {
  /** The message for a request that {@link #hasCapacity} refuses. */
  public static final String REFUSAL_MESSAGE =
      "requests in progress and unread responses fill this connection's share of the memory";

  private static final Logger LOGGER = LoggerFactory.getLogger(MemoryAccount.class);

  /** A connection may hold this much whatever the others hold, so small requests always succeed. */
  private static final long GUARANTEED_BYTES = 32 << 10;

  private static final long MAX_ADMITTED_BYTES = 32L << 20;

  /** Covers one open call or one health check. */
  private static final long MAX_IDLE_BYTES = 4 << 10;

  /** A transfer has stalled if it takes the timeout for this many bytes. */
  private static final long MIN_PROGRESS_BYTES = 64 << 10;

  private static final long STALL_TIMEOUT_NANOS = Duration.ofSeconds(2).toNanos();

  /** Twice the time in which a gateway answers every request. */
  private static final long IDLE_TIMEOUT_NANOS = Duration.ofSeconds(10).toNanos();

  private final ClientMemory memory;
  private final LongSupplier clock;
  private final BooleanSupplier authenticated;
  private final Runnable closeAction;
  private volatile long usedBytes;
  private volatile boolean closed;
  private long closingBytes;
  private long transferBytes;
  private long progressBytes;
  private long progressNanos;

  /** The size of one buffer or queue of the connection. One thread at a time may use it. */
  public final class Charge {
    private final boolean transfer;
    private long sizeBytes;

    private Charge(boolean transfer) {
      this.transfer = transfer;
    }

    public MemoryAccount getAccount() {
      return MemoryAccount.this;
    }

    /** Sets the size, even beyond the capacity. That can close this or another connection. */
    public void setBytes(long newSizeBytes) {
      addBytes(newSizeBytes - sizeBytes);
    }

    public void addBytes(long addedBytes) {
      if (addedBytes != 0) {
        sizeBytes += addedBytes;
        addUsedBytes(addedBytes, transfer);
      }
      if (addedBytes > 0) {
        memory.reclaimMemory();
      }
    }

    /** Sets the size if the account has the capacity, and returns whether it did. */
    public boolean trySetBytes(long newSizeBytes) {
      boolean admitted = newSizeBytes <= sizeBytes || hasCapacity(newSizeBytes - sizeBytes);
      if (admitted) {
        setBytes(newSizeBytes);
      }
      return admitted;
    }
  }

  MemoryAccount(
      ClientMemory memory,
      LongSupplier clock,
      BooleanSupplier authenticated,
      Runnable closeAction) {
    this.memory = memory;
    this.clock = clock;
    this.authenticated = authenticated;
    this.closeAction = closeAction;
    progressNanos = clock.getAsLong();
  }

  /** Returns a charge for memory that stays in use until the client sends or reads more. */
  public Charge createTransferCharge() {
    return new Charge(true);
  }

  /** Returns a charge for an open call, or for memory that waits for the replica. */
  public Charge createProcessingCharge() {
    return new Charge(false);
  }

  /**
   * Returns whether the connection may take another {@code sizeBytes}. It may hold only as much as
   * remains available, so a few connections cannot take the capacity of all others.
   */
  public boolean hasCapacity(long sizeBytes) {
    if (usedBytes + sizeBytes <= GUARANTEED_BYTES) {
      return !closed;
    }
    return usedBytes + sizeBytes <= getAvailableBytes()
        && usedBytes <= MAX_ADMITTED_BYTES
        && !closed;
  }

  /** Returns whether the connection may open another call, which needs little memory. */
  public boolean hasCallCapacity() {
    return usedBytes <= GUARANTEED_BYTES || getAvailableBytes() > 0;
  }

  /** Returns what the replica can still admit, after it has closed stalled connections. */
  public long getAvailableBytes() {
    memory.reclaimMemory();
    return memory.getAvailableBytes();
  }

  /** Returns the time on the monotonic clock of the connection's timeouts. */
  public long getTimeNanos() {
    return clock.getAsLong();
  }

  public boolean isClosed() {
    return closed;
  }

  /** Releases the memory, and closes the connection without sending its remaining responses. */
  public void closeConnection() {
    markClosed();
    closeAction.run();
  }

  /** Closes the connection because {@code failure} has left one of its requests unanswered. */
  public void failConnection(Throwable failure) {
    boolean expected = closed || failure instanceof RejectedExecutionException;
    closeConnection();
    if (!expected) {
      LOGGER.error("Closing a client connection after a failure in one of its requests", failure);
    }
  }

  /** Records that the socket has closed. */
  synchronized void releaseMemory() {
    markClosed();
    memory.addClosingBytes(-closingBytes);
    closingBytes = 0;
  }

  private synchronized void markClosed() {
    closed = true;
    closingBytes += usedBytes;
    memory.addClosingBytes(usedBytes);
    memory.addUsedBytes(-usedBytes);
    usedBytes = 0;
    transferBytes = 0;
    memory.removeAccount(this);
  }

  long getUsedBytes() {
    return usedBytes;
  }

  /** Records that the socket has sent or received {@code byteCount} bytes. */
  synchronized void recordProgress(long byteCount) {
    progressBytes += byteCount;
    if (progressBytes >= MIN_PROGRESS_BYTES || transferBytes == 0) {
      restartTimeout();
    }
  }

  /** Returns whether the connection has made no progress for longer than any request takes. */
  synchronized boolean isIdle() {
    return clock.getAsLong() - progressNanos >= IDLE_TIMEOUT_NANOS;
  }

  /** Returns whether the connection holds memory although it is stalled, idle or has no token. */
  synchronized boolean isReclaimable(long nowNanos) {
    long elapsedNanos = nowNanos - progressNanos;
    return (transferBytes > 0 && elapsedNanos >= STALL_TIMEOUT_NANOS)
        || (usedBytes > MAX_IDLE_BYTES
            && (elapsedNanos >= IDLE_TIMEOUT_NANOS || !authenticated.getAsBoolean()));
  }

  private synchronized void addUsedBytes(long addedBytes, boolean transfer) {
    if (closed) {
      return;
    }
    if (transfer && transferBytes == 0) {
      restartTimeout();
    }
    transferBytes += transfer ? addedBytes : 0;
    usedBytes += addedBytes;
    memory.addUsedBytes(addedBytes);
  }

  private void restartTimeout() {
    progressBytes = 0;
    progressNanos = clock.getAsLong();
  }
}
