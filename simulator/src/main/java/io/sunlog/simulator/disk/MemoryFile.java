package io.sunlog.simulator.disk;

import io.sunlog.node.storage.FileSystem.FileId;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BooleanSupplier;

/** A file's content in the page cache and on the disk. Bytes after either size are zero. */
final class MemoryFile {
  /** A write, or a truncation to {@code offset} if {@code bytes} is empty. */
  private record Change(int offset, byte[] bytes) {}

  private final int blockBytes;
  private final FileId id;
  private final List<Change> unsyncedChanges = new ArrayList<>();
  private Content cached = new Content();
  private Content durable = new Content();
  private int unreadableStart;
  private int unreadableEnd;
  private boolean corrupted;

  MemoryFile(int blockBytes, FileId id) {
    this.blockBytes = blockBytes;
    this.id = id;
  }

  FileId getId() {
    return id;
  }

  int getSize() {
    return cached.size;
  }

  /** Returns whether a bit was flipped in this file, or in the one of which it is a copy. */
  boolean isCorrupted() {
    return corrupted;
  }

  void setUnreadableRange(int offset, int length) {
    unreadableStart = offset;
    unreadableEnd = offset + length;
  }

  void read(ByteBuffer target, long position) throws IOException {
    if (Math.max(position, unreadableStart)
        < Math.min(position + target.remaining(), unreadableEnd)) {
      throw new IOException("Input/output error");
    }
    if (position < cached.size) {
      int offset = (int) position;
      target.put(cached.bytes, offset, Math.min(target.remaining(), cached.size - offset));
    }
  }

  void write(ByteBuffer source, int offset, int length) {
    if (length > 0) {
      byte[] bytes = new byte[length];
      source.get(bytes);
      addChange(new Change(offset, bytes));
    }
  }

  void truncate(int sizeBytes) {
    if (sizeBytes < cached.size) {
      addChange(new Change(sizeBytes, new byte[0]));
    }
  }

  private void addChange(Change change) {
    cached.applyChange(change);
    unsyncedChanges.add(change);
  }

  void sync() {
    unsyncedChanges.forEach(durable::applyChange);
    unsyncedChanges.clear();
  }

  /**
   * Writes the blocks that {@code persists} selects, and forgets that the others are dirty, as
   * Linux does after a failed fsync. The page cache keeps all of them.
   */
  void syncPartially(BooleanSupplier persists) {
    for (Change change : unsyncedChanges) {
      if (change.bytes().length == 0 && persists.getAsBoolean()) {
        durable.applyChange(change);
      }
      int start = 0;
      while (start < change.bytes().length) {
        int offset = change.offset() + start;
        int end = Math.min(change.bytes().length, start + blockBytes - offset % blockBytes);
        if (persists.getAsBoolean()) {
          durable.applyChange(new Change(offset, Arrays.copyOfRange(change.bytes(), start, end)));
        }
        start = end;
      }
    }
    unsyncedChanges.clear();
  }

  void losePower(BooleanSupplier persists) {
    syncPartially(persists);
    cached = durable.copy();
  }

  void flipBit(int offset, int bit) {
    sync();
    corrupted = true;
    cached.bytes[offset] ^= (byte) (1 << bit);
    durable.applyChange(new Change(offset, new byte[] {cached.bytes[offset]}));
  }

  /** Returns a durable file with {@code copyId} and this file's cached content. */
  MemoryFile copy(FileId copyId) {
    MemoryFile copy = new MemoryFile(blockBytes, copyId);
    copy.cached = cached.copy();
    copy.durable = cached.copy();
    copy.corrupted = corrupted;
    return copy;
  }

  private static final class Content {
    private byte[] bytes = new byte[0];
    private int size;

    void applyChange(Change change) {
      int end = change.offset() + change.bytes().length;
      if (change.bytes().length == 0) {
        Arrays.fill(bytes, Math.min(end, size), size, (byte) 0);
        size = Math.min(end, size);
        return;
      }
      if (end > bytes.length) {
        bytes = Arrays.copyOf(bytes, Math.max(end, 2 * bytes.length));
      }
      System.arraycopy(change.bytes(), 0, bytes, change.offset(), change.bytes().length);
      size = Math.max(size, end);
    }

    Content copy() {
      Content copy = new Content();
      copy.bytes = Arrays.copyOf(bytes, size);
      copy.size = size;
      return copy;
    }
  }
}
