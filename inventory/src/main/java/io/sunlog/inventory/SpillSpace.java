package io.sunlog.inventory;

import io.sunlog.statemachine.Snapshot;
import io.sunlog.statemachine.SpillFile;
import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;

/**
 * Stores unsaved parts in the blocks of a {@link SpillFile}. A released part's blocks are reused
 * once no open capture can have it, so an event that spills repeatedly does not grow the file. Any
 * thread may use this class. A failure of the file is unchecked, because no peer can repair it.
 */
final class SpillSpace {
  private static final int BLOCK_BYTES = 512;

  /** The bytes of one part in the file. */
  final class SpilledPart implements Snapshot {
    private final int length;
    private final long crc;

    /** Pairs of a first block and an end block. */
    private final int[] runs;

    /** Only the captures after this one, through {@link #lastCaptureNumber}, can have this part. */
    private final long previousCaptureNumber = captures.getLastNumber();

    private long lastCaptureNumber;
    private volatile boolean freed;

    private SpilledPart(byte[] bytes) {
      length = bytes.length;
      crc = computeCrc(bytes);
      runs = allocateBlocks(length);
    }

    /** Throws {@link IOException} if another load or a snapshot has made this part obsolete. */
    @Override
    public void writeTo(DataOutputStream output) throws IOException {
      byte[] bytes = new byte[length];
      try {
        transferBytes(bytes, file::readBytes);
        if (computeCrc(bytes) != crc) {
          throw new IOException(
              file.getPath() + " is corrupt from offset " + (long) runs[0] * BLOCK_BYTES + " on");
        }
      } catch (IOException e) {
        if (freed) {
          throw e;
        }
        throw new UncheckedIOException(e);
      }
      output.write(bytes);
    }

    private void transferBytes(byte[] bytes, Transfer transfer) throws IOException {
      for (int run = 0, offset = 0; run < runs.length; run += 2) {
        int byteCount = Math.min(length - offset, (runs[run + 1] - runs[run]) * BLOCK_BYTES);
        transfer.transferRun(
            ByteBuffer.wrap(bytes, offset, byteCount), (long) runs[run] * BLOCK_BYTES);
        offset += byteCount;
      }
    }
  }

  private interface Transfer {
    void transferRun(ByteBuffer bytes, long position) throws IOException;
  }

  private final SpillFile file;
  private final OpenCaptures captures;

  /** Orders the writes and the deletion. No I/O holds this object's own lock. */
  private final Object fileLock = new Object();

  private final BitSet usedBlocks = new BitSet();
  private final List<SpilledPart> capturedParts = new ArrayList<>();

  /** No block before this one is free. */
  private int firstFreeBlock;

  private volatile long partBytes;
  private volatile long fileBytes;

  SpillSpace(SpillFile file, OpenCaptures captures) {
    this.file = file;
    this.captures = captures;
  }

  /** Returns the size of the parts that have been written and not released. */
  long getPartBytes() {
    return partBytes;
  }

  long getFileBytes() {
    return fileBytes;
  }

  SpilledPart writePart(EventPart part) {
    ByteArrayOutputStream encoded = new ByteArrayOutputStream(part.getLength());
    try {
      part.getContent().writeTo(new DataOutputStream(encoded));
      byte[] bytes = encoded.toByteArray();
      synchronized (fileLock) {
        SpilledPart spilled = new SpilledPart(bytes);
        spilled.transferBytes(bytes, file::writeBytes);
        return spilled;
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Notes that the present state no longer has {@code part}. It does no I/O. */
  synchronized void releasePart(SpilledPart part) {
    partBytes -= part.length;
    part.lastCaptureNumber = captures.getLastNumber();
    if (!freeUnlessCaptured(part)) {
      capturedParts.add(part);
    }
  }

  /** Frees the parts of the captures that have ended, and deletes the file if it is then empty. */
  void reclaimSpace() {
    synchronized (fileLock) {
      synchronized (this) {
        capturedParts.removeIf(this::freeUnlessCaptured);
        if (!usedBlocks.isEmpty()) {
          return;
        }
      }
      try {
        file.deleteFile();
        fileBytes = 0;
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  private boolean freeUnlessCaptured(SpilledPart part) {
    if (captures.hasCaptureBetween(part.previousCaptureNumber, part.lastCaptureNumber)) {
      return false;
    }
    part.freed = true;
    for (int run = 0; run < part.runs.length; run += 2) {
      usedBlocks.clear(part.runs[run], part.runs[run + 1]);
    }
    firstFreeBlock = Math.min(firstFreeBlock, part.runs[0]);
    return true;
  }

  /** Takes the lowest free blocks for a part of {@code length} bytes. */
  private synchronized int[] allocateBlocks(int length) {
    partBytes += length;
    IntStream.Builder runs = IntStream.builder();
    for (int remaining = Math.ceilDiv(length, BLOCK_BYTES); remaining > 0; ) {
      int first = usedBlocks.nextClearBit(firstFreeBlock);
      int nextUsed = usedBlocks.nextSetBit(first);
      int end = Math.min(first + remaining, nextUsed < 0 ? Integer.MAX_VALUE : nextUsed);
      usedBlocks.set(first, end);
      runs.add(first).add(end);
      remaining -= end - first;
      firstFreeBlock = end;
    }
    fileBytes = Math.max(fileBytes, (long) firstFreeBlock * BLOCK_BYTES);
    return runs.build().toArray();
  }

  private static long computeCrc(byte[] bytes) {
    CRC32C crc = new CRC32C();
    crc.update(bytes);
    return crc.getValue();
  }
}
