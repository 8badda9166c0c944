package io.sunlog.inventory;

import io.sunlog.statemachine.PagedSnapshot;
import io.sunlog.statemachine.StateMachine;
import io.sunlog.statemachine.StoredBytes;
import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.util.concurrent.atomic.AtomicInteger;

/** A range of a snapshot that is stored in memory. It counts the streams that are opened. */
record StoredArray(byte[] bytes, int offset, int length, AtomicInteger streamCount)
    implements StoredBytes {
  /** Saves a snapshot, from which {@code machine} is then paged. */
  static StoredArray saveSnapshot(StateMachine machine) {
    PagedSnapshot snapshot = (PagedSnapshot) machine.captureSnapshot();
    byte[] bytes = InventoryDriver.writeSnapshot(snapshot);
    StoredArray stored = new StoredArray(bytes, 0, bytes.length, new AtomicInteger());
    snapshot.markSaved(stored);
    return stored;
  }

  @Override
  public long getLength() {
    return length;
  }

  @Override
  public StoredArray sliceRange(long sliceOffset, long sliceLength) {
    return new StoredArray(bytes, offset + (int) sliceOffset, (int) sliceLength, streamCount);
  }

  @Override
  public InputStream openStream() {
    streamCount.incrementAndGet();
    return new ByteArrayInputStream(bytes, offset, length);
  }

  @Override
  public void setDamageListener(DamageListener listener) {}
}
