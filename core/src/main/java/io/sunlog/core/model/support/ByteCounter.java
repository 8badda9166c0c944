package io.sunlog.core.model.support;

/** Counts the bytes in queues that several threads share. */
public final class ByteCounter {
  private volatile long sizeBytes;

  public long getBytes() {
    return sizeBytes;
  }

  public synchronized void addBytes(long addedBytes) {
    sizeBytes += addedBytes;
  }
}
