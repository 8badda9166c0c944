package io.sunlog.node;

import io.sunlog.node.storage.SnapshotPin;
import io.sunlog.statemachine.PagedSnapshot;
import io.sunlog.statemachine.Snapshot;
import io.sunlog.statemachine.StoredBytes;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.lang.ref.Cleaner;
import java.lang.ref.Reference;
import java.util.List;

/**
 * A capture of a paged state, whose files stay until it has been written or closed, or is
 * unreachable.
 */
final class PinnedSnapshot implements Snapshot, AutoCloseable {
  private static final Cleaner CLEANER = Cleaner.create();
  private static final int SLICE_BYTES = 256 << 10;

  private final Snapshot content;
  private final SnapshotPin pin;
  private final Cleaner.Cleanable cleanup;

  PinnedSnapshot(Snapshot content, SnapshotPin pin) {
    this.pin = pin;
    this.content = content;
    Runnable release = content instanceof PagedSnapshot paged ? paged.retainParts() : () -> {};
    cleanup =
        CLEANER.register(
            this,
            () -> {
              pin.close();
              release.run();
            });
  }

  @Override
  public void writeTo(DataOutputStream output) throws IOException {
    try {
      List<Snapshot> parts = content.getParts();
      pin.restrictTo(parts);
      for (Snapshot part : parts) {
        if (part instanceof StoredBytes stored) {
          copyStoredBytes(stored, output);
        } else {
          part.writeTo(output);
        }
      }
    } finally {
      close();
      Reference.reachabilityFence(this);
    }
  }

  @Override
  public void close() {
    cleanup.clean();
  }

  /** No file is open while {@code output} blocks, because its deletion would free no space. */
  private void copyStoredBytes(StoredBytes stored, DataOutputStream output) throws IOException {
    for (long offset = 0; offset < stored.getLength(); offset += SLICE_BYTES) {
      output.write(readSlice(stored, offset));
    }
  }

  private byte[] readSlice(StoredBytes stored, long offset) throws IOException {
    int length = (int) Math.min(SLICE_BYTES, stored.getLength() - offset);
    try (InputStream input = stored.sliceRange(offset, length).openStream()) {
      return input.readNBytes(length);
    } catch (IOException e) {
      if (pin.isClosed()) {
        throw new IOException(
            "the replica's volume is nearly full, so it has deleted snapshot files that this"
                + " transfer still needed; raise the transfer's rate, or enlarge the volume",
            e);
      }
      throw e;
    }
  }
}
