package io.sunlog.server;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Dates the renames of the directories above a configuration file. Timestamps alone cannot tell a
 * rename from a {@code chmod} or a new entry, so it stores each path's inode in the data directory.
 */
final class DirectoryRenames {
  static final String FILE_NAME = "configuration-directories";

  /** A rename sets the times of a directory and of its parent within this interval. */
  static final long RENAME_TOLERANCE_MILLIS = 10;

  private static final Logger LOGGER = LoggerFactory.getLogger(DirectoryRenames.class);

  /** An inode, and the time at which it got its path. */
  private static final Pattern RECORD_PATTERN = Pattern.compile("(-?\\d+) (\\d{1,18})");

  private record Status(Object device, String inode, FileTime changeTime, FileTime modifiedTime) {}

  private final Path stateFile;
  private final Executor saveExecutor;

  /** Limits the saves to one that runs and one that waits for {@link #saveLock}. */
  private final AtomicBoolean isSaveQueued = new AtomicBoolean();

  /** Guards {@link #stopped} and {@link #stateFile}. {@link #readRenameMillis} never takes it. */
  private final Object saveLock = new Object();

  /** Replaced, and never modified, after construction. */
  private volatile Properties recordsByPath = new Properties();

  private boolean stopped;

  /** Saves on another thread, so that a stalled data disk cannot block the reloading of tokens. */
  DirectoryRenames(Path dataDirectory) {
    this(dataDirectory, Thread.ofPlatform().name("sunlog-directory-records").daemon()::start);
  }

  DirectoryRenames(Path dataDirectory, Executor saveExecutor) {
    this.saveExecutor = saveExecutor;
    stateFile = dataDirectory.resolve(FILE_NAME);
    try (InputStream input = Files.newInputStream(stateFile)) {
      recordsByPath.load(input);
    } catch (NoSuchFileException _) {
      LOGGER.debug("{} does not exist yet", stateFile);
    } catch (IOException | IllegalArgumentException failure) {
      LOGGER.warn("Cannot read {}: {}", stateFile, failure.toString());
    }
  }

  /** Returns the latest time at which a directory above {@code realFile} got its path, or 0. */
  synchronized long readRenameMillis(Path realFile) throws IOException {
    Properties records = new Properties();
    Object device = readStatus(realFile).device();
    long latestMillis = 0;
    for (Path path = realFile.getParent();
        path != null && path.getParent() != null;
        path = path.getParent()) {
      Status parent = readStatus(path.getParent());
      // No rename has crossed a mount point.
      if (device.equals(parent.device())) {
        Status directory = readStatus(path);
        long renameMillis = estimateRenameMillis(path, directory, parent);
        records.setProperty(path.toString(), directory.inode() + " " + renameMillis);
        latestMillis = Math.max(latestMillis, renameMillis);
      }
    }
    if (!records.equals(recordsByPath)) {
      recordsByPath = records;
      if (!isSaveQueued.getAndSet(true)) {
        saveExecutor.execute(this::runQueuedSave);
      }
    }
    return latestMillis;
  }

  /** Prevents further writes, as the replica is about to release its data directory. */
  void stopSaving() {
    synchronized (saveLock) {
      stopped = true;
    }
  }

  private void runQueuedSave() {
    synchronized (saveLock) {
      isSaveQueued.set(false);
      if (!stopped) {
        saveRecords();
      }
    }
  }

  private long estimateRenameMillis(Path path, Status directory, Status parent) {
    long changeMillis = directory.changeTime().toMillis();
    // A rename sets the status change times of both, so it is no later than either.
    long maxRenameMillis = Math.min(changeMillis, parent.changeTime().toMillis());
    // A change of the entries would have set the modification time too.
    boolean hasStatusChange = !directory.changeTime().equals(directory.modifiedTime());
    Matcher record = RECORD_PATTERN.matcher(recordsByPath.getProperty(path.toString(), ""));
    if (!record.matches()) {
      return hasStatusChange ? maxRenameMillis : 0;
    }
    boolean isRenamedBack =
        hasStatusChange
            && Math.abs(changeMillis - parent.modifiedTime().toMillis()) <= RENAME_TOLERANCE_MILLIS;
    return record.group(1).equals(directory.inode()) && !isRenamedBack
        ? Long.parseLong(record.group(2))
        : maxRenameMillis;
  }

  private void saveRecords() {
    Path temporaryFile = stateFile.resolveSibling(FILE_NAME + ".tmp");
    try {
      try (OutputStream output =
          Channels.newOutputStream(
              Files.newByteChannel(
                  temporaryFile,
                  Set.of(
                      StandardOpenOption.CREATE,
                      StandardOpenOption.TRUNCATE_EXISTING,
                      StandardOpenOption.WRITE),
                  PosixFilePermissions.asFileAttribute(
                      PosixFilePermissions.fromString("rw-------"))))) {
        recordsByPath.store(output, null);
      }
      Files.move(temporaryFile, stateFile, ATOMIC_MOVE);
    } catch (IOException failure) {
      LOGGER.warn("Cannot write {}: {}", stateFile, failure.toString());
    }
  }

  private static Status readStatus(Path path) throws IOException {
    Map<String, Object> attributes =
        Files.readAttributes(path, "unix:dev,ino,ctime,lastModifiedTime");
    return new Status(
        Objects.requireNonNull(attributes.get("dev")),
        String.valueOf(attributes.get("ino")),
        (FileTime) Objects.requireNonNull(attributes.get("ctime")),
        (FileTime) Objects.requireNonNull(attributes.get("lastModifiedTime")));
  }
}
