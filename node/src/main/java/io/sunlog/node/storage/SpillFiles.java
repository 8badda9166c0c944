package io.sunlog.node.storage;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.sunlog.statemachine.SpillFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Creates the {@link SpillFile} of each paged state. */
public final class SpillFiles implements Supplier<SpillFile> {
  private final FileSystem directory;
  private final AtomicLong lastNumber = new AtomicLong();
  private final AtomicLong totalBytes = new AtomicLong();
  private volatile GrowthListener growthListener = GrowthListener.NONE;

  private SpillFiles(FileSystem directory) {
    this.directory = directory;
  }

  /** Returns the source of a replica's files, which the next start of {@code directory} deletes. */
  public static SpillFiles inDataDirectory(FileSystem directory) {
    return new SpillFiles(directory);
  }

  /** Returns the source of an offline tool's files, which end with its process at the latest. */
  public static Supplier<SpillFile> inTemporaryDirectory() {
    return UnlinkedFile::new;
  }

  @Override
  public SpillFile get() {
    return new NamedFile(
        FileKind.SNAPSHOT.getName()
            + "spill-"
            + lastNumber.incrementAndGet()
            + FileKind.TEMPORARY_SUFFIX);
  }

  long getTotalBytes() {
    return totalBytes.get();
  }

  /** {@code listener} runs before each write that extends a file. */
  void setGrowthListener(GrowthListener listener) {
    growthListener = listener;
  }

  /** Each call opens the file, because the interrupt of a backup's thread closes its channel. */
  private final class NamedFile implements SpillFile {
    private final String name;
    private final AtomicLong sizeBytes = new AtomicLong();
    private volatile boolean exists;

    NamedFile(String name) {
      this.name = name;
    }

    @Override
    public String getPath() {
      return directory.getPath(name);
    }

    @Override
    public synchronized void writeBytes(ByteBuffer source, long position) throws IOException {
      try (FileSystem.File file = exists ? directory.openFile(name) : directory.createFile(name)) {
        exists = true;
        long addedBytes = Math.max(0, position + source.remaining() - sizeBytes.get());
        if (addedBytes > 0) {
          growthListener.handleGrowth();
        }
        sizeBytes.addAndGet(addedBytes);
        totalBytes.addAndGet(addedBytes);
        file.write(source, position);
      }
    }

    @Override
    public void readBytes(ByteBuffer target, long position) throws IOException {
      try (FileSystem.File file = directory.openFile(name)) {
        file.read(target, position);
      }
    }

    @Override
    public void deleteFile() throws IOException {
      if (exists) {
        directory.deleteFile(name);
        exists = false;
        totalBytes.addAndGet(-sizeBytes.getAndSet(0));
      }
    }
  }

  private static final class UnlinkedFile implements SpillFile {
    private @Nullable FileChannel channel;

    @Override
    public String getPath() {
      return "a temporary file in java.io.tmpdir, " + System.getProperty("java.io.tmpdir") + ",";
    }

    @Override
    public synchronized void writeBytes(ByteBuffer source, long position) throws IOException {
      try {
        if (channel == null) {
          channel =
              FileChannel.open(
                  Files.createTempFile("sunlog-spill-", FileKind.TEMPORARY_SUFFIX),
                  READ,
                  WRITE,
                  DELETE_ON_CLOSE);
        }
        while (source.hasRemaining()) {
          position += channel.write(source, position);
        }
      } catch (IOException e) {
        throw new IOException(getPath() + " cannot be written: " + e.getMessage(), e);
      }
    }

    @Override
    public synchronized void readBytes(ByteBuffer target, long position) throws IOException {
      for (int byteCount = 0; channel != null && byteCount >= 0 && target.hasRemaining(); ) {
        byteCount = channel.read(target, position);
        position += byteCount;
      }
    }

    @Override
    public synchronized void deleteFile() throws IOException {
      if (channel != null) {
        channel.close();
        channel = null;
      }
    }
  }
}
