package io.sunlog.simulator.disk;

import io.sunlog.node.storage.FileSystem;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A data directory in memory, for one thread. Its faults depend only on the seed and the calls.
 *
 * <p>{@link #killProcess}, {@link #losePower} and {@link #wipe} end the process that uses it: the
 * lock is released, open files become invalid and scheduled faults are cancelled.
 */
public final class MemoryFileSystem implements FileSystem {
  /** Far smaller than a real sector, so that the small writes of a simulation tear. */
  private static final int BLOCK_BYTES = 32;

  private static final long NEVER = Long.MAX_VALUE;

  /** Thrown by the operation in which a scheduled crash happens, and by every later one. */
  public static final class CrashException extends IOException {
    private static final long serialVersionUID = 1;

    CrashException() {
      super("simulated crash");
    }
  }

  /** A creation, a deletion or, with both names, an atomic rename. */
  private record DirectoryChange(
      @Nullable String removed, @Nullable String added, MemoryFile file) {
    void applyTo(Map<String, MemoryFile> directory) {
      if (removed != null) {
        directory.remove(removed, file);
      }
      if (added != null) {
        directory.put(added, file);
      }
    }
  }

  private final SplittableRandom random;
  private final SplittableRandom fileIdRandom;
  private final Map<String, MemoryFile> files = new TreeMap<>();
  private final Map<String, MemoryFile> durableFiles = new TreeMap<>();
  private final List<DirectoryChange> unsyncedChanges = new ArrayList<>();
  private final Set<String> corruptedNames = new TreeSet<>();
  private Predicate<String> isUnreadable = _ -> false;
  private String directoryPath = "memory:/";
  private long processNumber;
  private boolean locked;
  private boolean writesFailing;
  private boolean crashed;
  private long operationsUntilCrash = NEVER;
  private long syncsUntilFailure = NEVER;
  private long capacityBytes = NEVER;
  private long syncCount;

  public MemoryFileSystem(long seed) {
    this.random = new SplittableRandom(seed);
    this.fileIdRandom = new SplittableRandom(~seed);
  }

  /** Ends the process. Unsynced data stays in the page cache, and stays unsynced. */
  public void killProcess() {
    processNumber++;
    locked = false;
    crashed = false;
    operationsUntilCrash = NEVER;
    syncsUntilFailure = NEVER;
  }

  /** Ends the process, and keeps a random subset of the unsynced blocks and directory changes. */
  public void losePower() {
    killProcess();
    BooleanSupplier persists = choosePersistence();
    for (DirectoryChange change : unsyncedChanges) {
      if (persists.getAsBoolean()) {
        change.applyTo(durableFiles);
      }
    }
    unsyncedChanges.clear();
    files.clear();
    durableFiles.values().forEach(file -> file.losePower(choosePersistence()));
    files.putAll(durableFiles);
  }

  /** Ends the process, and deletes every file. */
  public void wipe() {
    killProcess();
    files.clear();
    durableFiles.clear();
    unsyncedChanges.clear();
  }

  /**
   * Returns a durable copy of the visible files that keeps their ids, as a volume snapshot does.
   */
  public MemoryFileSystem copy() {
    return copyWithIds(MemoryFile::getId);
  }

  /** Returns a durable copy of the visible files with new ids, as {@code cp} makes. */
  public MemoryFileSystem copyFiles() {
    return copyWithIds(_ -> drawFileId());
  }

  private FileId drawFileId() {
    return new FileId(fileIdRandom.nextLong(Long.MAX_VALUE), FileId.UNKNOWN_BIRTH_TIME);
  }

  private MemoryFileSystem copyWithIds(Function<MemoryFile, FileId> chooseId) {
    MemoryFileSystem copy = new MemoryFileSystem(random.nextLong());
    files.forEach((name, file) -> copy.files.put(name, file.copy(chooseId.apply(file))));
    copy.durableFiles.putAll(copy.files);
    copy.corruptedNames.addAll(corruptedNames);
    return copy;
  }

  /**
   * Lets {@code operationCount} more modifying operations succeed. The next one takes partial
   * effect and throws {@link CrashException}. The caller then kills the process or cuts the power.
   */
  public void scheduleCrash(long operationCount) {
    operationsUntilCrash = operationCount;
  }

  /** Lets {@code successCount} more fsyncs succeed, and fails one, which drops dirty blocks. */
  public void scheduleSyncFailure(long successCount) {
    syncsUntilFailure = successCount;
  }

  /** Makes a write that would take {@link #getUsedBytes} past {@code sizeBytes} fail midway. */
  public void setCapacity(long sizeBytes) {
    capacityBytes = sizeBytes;
  }

  /** Fails every write to a file without an effect, and no other operation. */
  public void setWritesFailing(boolean writesFailing) {
    this.writesFailing = writesFailing;
  }

  public long getUsedBytes() {
    return files.values().stream().mapToLong(MemoryFile::getSize).sum();
  }

  /** Returns the number of file and directory fsyncs so far. */
  public long getSyncCount() {
    return syncCount;
  }

  public int getFileSize(String name) throws IOException {
    return findFile(name).getSize();
  }

  /** Durably inverts bit {@code bit} (0 to 7) of the byte at {@code offset}. */
  public void flipBit(String name, int offset, int bit) throws IOException {
    corruptedNames.add(name);
    findFile(name).flipBit(offset, bit);
  }

  /** Fails every read of the {@code length} bytes at {@code offset}, and no other. */
  public void setUnreadableRange(String name, int offset, int length) throws IOException {
    findFile(name).setUnreadableRange(offset, length);
  }

  /** Fails every read of a file that was opened under a name that meets {@code isUnreadable}. */
  public void setUnreadableFiles(Predicate<String> isUnreadable) {
    this.isUnreadable = isUnreadable;
  }

  /** Inverts a random bit of a random file, if any has content. The bit may be in unused space. */
  public void flipRandomBit() {
    List<MemoryFile> candidates =
        files.values().stream().filter(file -> file.getSize() > 0).toList();
    if (!candidates.isEmpty()) {
      MemoryFile file = candidates.get(random.nextInt(candidates.size()));
      files.keySet().stream()
          .filter(name -> file.equals(files.get(name)))
          .forEach(corruptedNames::add);
      file.flipBit(random.nextInt(file.getSize()), random.nextInt(Byte.SIZE));
    }
  }

  /** Returns whether {@code message} has the path of a file in which a bit was flipped. */
  public boolean namesCorruptedFile(String message) {
    return corruptedNames.stream().map(this::getPath).anyMatch(message::contains);
  }

  /** Returns whether a file with a flipped bit and {@code namePrefix} can outlast a power loss. */
  public boolean hasCorruptedFile(String namePrefix) {
    return Stream.of(files, durableFiles)
        .flatMap(directory -> directory.entrySet().stream())
        .anyMatch(file -> file.getKey().startsWith(namePrefix) && file.getValue().isCorrupted());
  }

  /** Changes the path, as mounting the volume elsewhere does. */
  public void setDirectoryPath(String directoryPath) {
    this.directoryPath = directoryPath;
  }

  @Override
  public String getPath(String name) {
    return directoryPath + name;
  }

  @Override
  public Closeable lockDirectory() throws IOException {
    if (locked) {
      throw new IOException("data directory " + getPath("") + " is in use by another process");
    }
    locked = true;
    long owner = processNumber;
    return () -> locked &= owner != processNumber;
  }

  /** No two simulated processes share a machine. */
  @Override
  public Closeable tryLockFile(String name) {
    return () -> {};
  }

  @Override
  public List<String> listFiles() throws IOException {
    checkRunning();
    return List.copyOf(files.keySet());
  }

  @Override
  public File createFile(String name) throws IOException {
    if (files.containsKey(name)) {
      throw new FileAlreadyExistsException(getPath(name));
    }
    changeDirectory(new DirectoryChange(null, name, new MemoryFile(BLOCK_BYTES, drawFileId())));
    return openFile(name);
  }

  @Override
  public File openFile(String name) throws IOException {
    checkRunning();
    return new Descriptor(name, findFile(name));
  }

  @Override
  public FileId getFileId(String name) throws IOException {
    checkRunning();
    return findFile(name).getId();
  }

  @Override
  public void renameFile(String source, String target) throws IOException {
    if (corruptedNames.contains(source)) {
      corruptedNames.add(target);
    }
    changeDirectory(new DirectoryChange(source, target, findFile(source)));
  }

  @Override
  public void deleteFile(String name) throws IOException {
    MemoryFile file = files.get(name);
    if (file != null) {
      changeDirectory(new DirectoryChange(name, null, file));
    }
  }

  @Override
  public void syncDirectory() throws IOException {
    if (beginSync()) {
      throw new IOException("Input/output error");
    }
    unsyncedChanges.forEach(change -> change.applyTo(durableFiles));
    unsyncedChanges.clear();
  }

  private void changeDirectory(DirectoryChange change) throws IOException {
    beginOperation();
    checkRunning();
    change.applyTo(files);
    unsyncedChanges.add(change);
  }

  private MemoryFile findFile(String name) throws NoSuchFileException {
    MemoryFile file = files.get(name);
    if (file == null) {
      throw new NoSuchFileException(getPath(name));
    }
    return file;
  }

  /** Favors the extremes, which an independent choice for each block would almost never produce. */
  private BooleanSupplier choosePersistence() {
    double probability = Math.clamp(random.nextDouble(-0.25, 1.25), 0, 1);
    return () -> random.nextDouble() < probability;
  }

  private void checkRunning() throws CrashException {
    if (crashed) {
      throw new CrashException();
    }
  }

  /** Sets {@link #crashed} if the scheduled crash happens in this operation. */
  private void beginOperation() throws CrashException {
    checkRunning();
    crashed = operationsUntilCrash-- == 0;
  }

  /** Returns whether this fsync fails. */
  private boolean beginSync() throws CrashException {
    beginOperation();
    checkRunning();
    syncCount++;
    return syncsUntilFailure-- == 0;
  }

  private final class Descriptor implements File {
    private final String name;
    private final MemoryFile file;
    private final long owner = processNumber;
    private boolean closed;

    Descriptor(String name, MemoryFile file) {
      this.name = name;
      this.file = file;
    }

    @Override
    public long getSize() throws IOException {
      checkOpen();
      return file.getSize();
    }

    @Override
    public void read(ByteBuffer target, long position) throws IOException {
      checkOpen();
      if (isUnreadable.test(name)) {
        throw new IOException("Input/output error");
      }
      file.read(target, position);
    }

    @Override
    public void write(ByteBuffer source, long position) throws IOException {
      checkOpen();
      if (writesFailing) {
        throw new IOException("Input/output error");
      }
      beginOperation();
      int length = crashed ? random.nextInt(source.remaining() + 1) : source.remaining();
      if (capacityBytes != NEVER) {
        long maxSizeBytes = file.getSize() + Math.max(0, capacityBytes - getUsedBytes());
        length = Math.clamp(maxSizeBytes - position, 0, length);
      }
      file.write(source, Math.toIntExact(position), length);
      checkRunning();
      if (source.hasRemaining()) {
        throw new IOException("No space left on device");
      }
    }

    @Override
    public void truncate(long sizeBytes) throws IOException {
      checkOpen();
      beginOperation();
      checkRunning();
      file.truncate(Math.toIntExact(sizeBytes));
    }

    @Override
    public void sync() throws IOException {
      checkOpen();
      if (beginSync()) {
        file.syncPartially(choosePersistence());
        throw new IOException("Input/output error");
      }
      file.sync();
    }

    @Override
    public void close() {
      closed = true;
    }

    private void checkOpen() throws CrashException {
      checkRunning();
      if (closed || owner != processNumber) {
        throw new IllegalStateException("the file is closed, or its process has ended");
      }
    }
  }
}
