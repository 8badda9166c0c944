package io.sunlog.node.storage;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.file.NoSuchFileException;
import java.util.function.LongConsumer;

/**
 * A file whose unreadable blocks read as zeros, so that their records are corrupt. If the file
 * cannot be opened, all its blocks are unreadable.
 */
final class LenientFile implements FileSystem.File {
  private static final int BLOCK_BYTES = 4096;

  /**
   * Replaces an unreadable size, by which a start bounds a segment's index count. Each index before
   * the last record takes at least one byte of the segment size.
   */
  private static final long ASSUMED_SIZE_BYTES =
      (long) StorageOptions.DEFAULT.feedSegmentBytes() + Short.MAX_VALUE;

  private final FileSystem.File file;
  private final LongConsumer errorListener;
  private boolean readFailed;

  LenientFile(FileSystem fileSystem, String name) throws IOException {
    this(openFile(fileSystem, name), _ -> {});
  }

  /** {@code errorListener} receives the offset of each unreadable block. */
  LenientFile(FileSystem.File file, LongConsumer errorListener) {
    this.file = file;
    this.errorListener = errorListener;
    readFailed = file instanceof UnopenableFile;
  }

  private static FileSystem.File openFile(FileSystem fileSystem, String name) throws IOException {
    try {
      return fileSystem.openFile(name);
    } catch (NoSuchFileException e) {
      throw e;
    } catch (IOException _) {
      // This throws if the error is not specific to the file, such as a lack of descriptors.
      var _ = fileSystem.listFiles();
    }
    try {
      return fileSystem.openFile(name);
    } catch (IOException e) {
      return new UnopenableFile(readSizeBound(fileSystem, name), e);
    }
  }

  private static long readSizeBound(FileSystem fileSystem, String name) throws NoSuchFileException {
    try {
      return fileSystem.readFileSize(name);
    } catch (NoSuchFileException e) {
      throw e;
    } catch (IOException _) {
      return ASSUMED_SIZE_BYTES;
    }
  }

  boolean hasReadFailed() {
    return readFailed;
  }

  @Override
  public void read(ByteBuffer target, long position) throws IOException {
    int start = target.position();
    if (tryRead(target, position)) {
      return;
    }
    target.position(start);
    long endOffset = Math.min(position + target.remaining(), file.getSize());
    for (long offset = position; offset < endOffset; ) {
      int length = (int) Math.min(BLOCK_BYTES - offset % BLOCK_BYTES, endOffset - offset);
      ByteBuffer block = ByteBuffer.allocate(length);
      if (!tryRead(block, offset)) {
        readFailed = true;
        errorListener.accept(offset);
      }
      target.put(block.clear());
      offset += length;
    }
  }

  private boolean tryRead(ByteBuffer target, long position) throws ClosedChannelException {
    try {
      file.read(target, position);
      return true;
    } catch (ClosedChannelException e) {
      throw e; // An interrupt says nothing about the disk.
    } catch (IOException _) {
      return false;
    }
  }

  @Override
  public long getSize() throws IOException {
    return file.getSize();
  }

  @Override
  public void write(ByteBuffer source, long position) throws IOException {
    file.write(source, position);
  }

  @Override
  public void truncate(long sizeBytes) throws IOException {
    file.truncate(sizeBytes);
  }

  @Override
  public void sync() throws IOException {
    file.sync();
  }

  @Override
  public void close() throws IOException {
    file.close();
  }

  private record UnopenableFile(long sizeBytes, IOException openError) implements FileSystem.File {
    @Override
    public long getSize() {
      return sizeBytes;
    }

    @Override
    public void read(ByteBuffer target, long position) throws IOException {
      throw openError;
    }

    @Override
    public void write(ByteBuffer source, long position) throws IOException {
      throw openError;
    }

    @Override
    public void truncate(long newSizeBytes) throws IOException {
      throw openError;
    }

    @Override
    public void sync() throws IOException {
      throw openError;
    }

    @Override
    public void close() {}
  }
}
