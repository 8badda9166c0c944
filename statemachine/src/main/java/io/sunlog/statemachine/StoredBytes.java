package io.sunlog.statemachine;

import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;

/**
 * A range of a snapshot on disk, which any thread may read. As a part of a later snapshot it is not
 * read or written again. It is readable until the next {@link PagedSnapshot#markSaved} returns.
 */
public interface StoredBytes extends Snapshot {
  /** Is called on the reading thread. */
  @FunctionalInterface
  interface DamageListener {
    /** {@code offset} is relative to the listener's range, and may be outside it. */
    void onDamage(long offset, long length);
  }

  long getLength();

  StoredBytes sliceRange(long offset, long length);

  /** Returns a buffered stream, which throws rather than return a corrupt byte. */
  InputStream openStream();

  /** Makes {@code listener} the one receiver of the failed reads of the whole snapshot. */
  void setDamageListener(DamageListener listener);

  @Override
  default void writeTo(DataOutputStream output) throws IOException {
    try (InputStream input = openStream()) {
      input.transferTo(output);
    }
  }
}
