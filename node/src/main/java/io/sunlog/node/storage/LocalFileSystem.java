package io.sunlog.node.storage;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A directory of the operating system. Interrupting a thread that uses a file closes the file. */
public final class LocalFileSystem implements FileSystem {
  public static final String LOCK_FILE = "lock";

  private static final String BIRTH_TIME_PROBE_FILE = "birth-time" + FileKind.TEMPORARY_SUFFIX;

  /** A file system can refuse a write while it reports a few usable blocks. */
  private static final long MIN_USABLE_BYTES = 1 << 20;

  /** The files hold buyers' data. */
  private static final FileAttribute<?> FILE_MODE =
      PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------"));

  private static final FileAttribute<?> DIRECTORY_MODE =
      PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------"));

  /** Closing any descriptor of a file drops the process's POSIX lock, so none is opened twice. */
  private static final Set<Path> LOCKED_FILES = ConcurrentHashMap.newKeySet();

  private final Path directory;
  private final boolean readOnly;

  /** Null until the first {@link #getFileId}. */
  private @Nullable Boolean hasBirthTimes;

  private LocalFileSystem(Path directory, boolean readOnly) {
    this.directory = directory;
    this.readOnly = readOnly;
  }

  /** Opens {@code directory}, and creates it durably if it does not exist. */
  public static LocalFileSystem open(Path directory) throws IOException {
    createDirectory(directory.toAbsolutePath(), DIRECTORY_MODE);
    return new LocalFileSystem(directory.toRealPath(), /* readOnly= */ false);
  }

  /**
   * Opens the existing {@code directory}. Its files are opened for reading, under a shared lock.
   */
  static LocalFileSystem openForReading(Path directory) throws IOException {
    if (Files.exists(directory) && !Files.isDirectory(directory)) {
      throw new IOException(directory + " is not a directory");
    }
    return new LocalFileSystem(directory.toRealPath(), /* readOnly= */ true);
  }

  private static void createDirectory(Path directory, FileAttribute<?>... attributes)
      throws IOException {
    Path parent = directory.getParent();
    if (parent == null || Files.isDirectory(directory)) {
      return;
    }
    if (Files.exists(directory) && !Files.isDirectory(directory)) {
      throw new IOException(directory + " is not a directory");
    }
    createDirectory(parent);
    Files.createDirectories(directory, attributes);
    syncDirectory(parent);
  }

  @Override
  public String getPath(String name) {
    return directory.resolve(name).toString();
  }

  @Override
  public Closeable lockDirectory() throws IOException {
    Path lockFile = directory.resolve(LOCK_FILE);
    if (readOnly && !Files.exists(lockFile)) {
      return () -> {};
    }
    Closeable lock = tryLockFile(LOCK_FILE);
    if (lock == null) {
      throw new IOException(
          "data directory %s is in use by another %s"
              .formatted(directory, LOCKED_FILES.contains(lockFile) ? "replica" : "process"));
    }
    return lock;
  }

  @Override
  public @Nullable Closeable tryLockFile(String name) throws IOException {
    Path lockFile = directory.resolve(name);
    if (!LOCKED_FILES.add(lockFile)) {
      return null;
    }
    try {
      FileChannel channel =
          FileChannel.open(lockFile, readOnly ? Set.of(READ) : Set.of(CREATE, WRITE), FILE_MODE);
      Closeable lock =
          () -> {
            try {
              channel.close();
            } finally {
              LOCKED_FILES.remove(lockFile);
            }
          };
      if (channel.tryLock(0, Long.MAX_VALUE, /* shared= */ readOnly) == null) {
        lock.close();
        return null;
      }
      return lock;
    } catch (IOException e) {
      LOCKED_FILES.remove(lockFile);
      throw e;
    }
  }

  /**
   * Returns whether the file system has birth times. Without them, Java reports the modification
   * time as the creation time. The probe is a file of its own, because setting a file's time opens
   * and closes it, which would drop the lock.
   */
  private boolean probeBirthTimes() throws IOException {
    Path probe = directory.resolve(BIRTH_TIME_PROBE_FILE);
    Files.deleteIfExists(probe);
    Files.createFile(probe);
    try {
      Object creationTime = Files.getAttribute(probe, "creationTime");
      Files.setLastModifiedTime(
          probe, FileTime.from(Files.getLastModifiedTime(probe).toInstant().plusSeconds(60)));
      return creationTime.equals(Files.getAttribute(probe, "creationTime"));
    } finally {
      Files.delete(probe);
    }
  }

  @Override
  public synchronized FileId getFileId(String name) throws IOException {
    if (hasBirthTimes == null) {
      // A reader must not create the probe. Without birth times, its ids match no recorded one.
      hasBirthTimes = readOnly || probeBirthTimes();
    }
    Path file = directory.resolve(name);
    return new FileId(
        (Long) Files.getAttribute(file, "unix:ino"),
        hasBirthTimes
            ? ((FileTime) Files.getAttribute(file, "creationTime")).to(TimeUnit.NANOSECONDS)
            : FileId.UNKNOWN_BIRTH_TIME);
  }

  @Override
  public List<String> listFiles() throws IOException {
    try (Stream<Path> paths = Files.list(directory)) {
      return paths.map(path -> String.valueOf(path.getFileName())).sorted().toList();
    }
  }

  @Override
  public File createFile(String name) throws IOException {
    return new LocalFile(
        FileChannel.open(directory.resolve(name), Set.of(CREATE_NEW, READ, WRITE), FILE_MODE),
        getPath(name));
  }

  @Override
  public File openFile(String name) throws IOException {
    return new LocalFile(
        FileChannel.open(directory.resolve(name), readOnly ? Set.of(READ) : Set.of(READ, WRITE)),
        getPath(name));
  }

  @Override
  public long readFileSize(String name) throws IOException {
    return Files.size(directory.resolve(name));
  }

  @Override
  public void renameFile(String source, String target) throws IOException {
    Files.move(
        directory.resolve(source), directory.resolve(target), StandardCopyOption.ATOMIC_MOVE);
  }

  @Override
  public void deleteFile(String name) throws IOException {
    Files.deleteIfExists(directory.resolve(name));
  }

  @Override
  public void syncDirectory() throws IOException {
    syncDirectory(directory);
  }

  @Override
  public boolean isVolumeFull() {
    try {
      FileStore volume = Files.getFileStore(directory);
      // A volume without a size limit reports 0 for both values.
      return volume.getTotalSpace() > 0 && volume.getUsableSpace() < MIN_USABLE_BYTES;
    } catch (IOException _) {
      return false;
    }
  }

  private static void syncDirectory(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path, READ)) {
      channel.force(true);
    }
  }

  private record LocalFile(FileChannel channel, String path) implements File {
    @Override
    public long getSize() throws IOException {
      return channel.size();
    }

    @Override
    public void read(ByteBuffer target, long position) throws IOException {
      while (target.hasRemaining()) {
        int byteCount;
        try {
          byteCount = channel.read(target, position);
        } catch (ClosedChannelException e) {
          throw e;
        } catch (IOException e) {
          throw new IOException(
              path + " is unreadable at offset " + position + ": " + e.getMessage(), e);
        }
        if (byteCount < 0) {
          return;
        }
        position += byteCount;
      }
    }

    @Override
    public void write(ByteBuffer source, long position) throws IOException {
      while (source.hasRemaining()) {
        position += channel.write(source, position);
      }
    }

    @Override
    public void truncate(long sizeBytes) throws IOException {
      channel.truncate(sizeBytes);
    }

    @Override
    public void sync() throws IOException {
      channel.force(false);
    }

    @Override
    public void close() throws IOException {
      channel.close();
    }
  }
}
