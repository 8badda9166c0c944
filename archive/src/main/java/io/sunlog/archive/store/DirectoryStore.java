package io.sunlog.archive.store;

import io.sunlog.node.StableApi;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A file for each object, with mode 0600. The file system must have hard links. */
@StableApi
public final class DirectoryStore implements ObjectStore {
  private static final String TEMPORARY_DIRECTORY = "tmp";

  /** An older temporary file belongs to a process that was killed. */
  private static final Duration MAX_TEMPORARY_AGE = Duration.ofHours(1);

  /** A failed write counts as one to a full volume unless its content would leave this free. */
  private static final long MIN_USABLE_BYTES = 1 << 20;

  private final Path root;
  private final AtomicBoolean written = new AtomicBoolean();

  /** The first write creates {@code root}, whose parent must exist. */
  public DirectoryStore(Path root) throws IOException {
    if (Files.exists(root) && !Files.isDirectory(root)) {
      throw new IOException(root + " is a file, but an archive is a directory");
    }
    if (!Files.exists(root) && !Files.isDirectory(getParent(root))) {
      throw new IOException("the parent directory of " + root + " does not exist");
    }
    this.root = root;
  }

  @Override
  public String getLocation(String key) {
    return root.resolve(key).toString();
  }

  @Override
  public byte @Nullable [] readObject(String key) throws IOException {
    try (InputStream input = Files.newInputStream(root.resolve(key))) {
      return input.readNBytes(MAX_OBJECT_BYTES);
    } catch (NoSuchFileException _) {
      return null;
    } catch (IOException e) {
      throw createFailure("read", key, e);
    }
  }

  @Override
  public boolean createObject(String key, byte[] content) throws IOException {
    return writeFile(key, content, /* replaces= */ false);
  }

  @Override
  public void replaceObject(String key, byte[] content) throws IOException {
    writeFile(key, content, /* replaces= */ true);
  }

  @Override
  public void deleteObject(String key) throws IOException {
    Files.deleteIfExists(root.resolve(key));
  }

  @Override
  public List<String> listNames(String directory, String afterName, String beforeName)
      throws IOException {
    try (Stream<Path> files = Files.list(root.resolve(directory))) {
      return files
          .map(file -> file.getFileName().toString())
          .filter(name -> name.compareTo(afterName) > 0 && name.compareTo(beforeName) < 0)
          .sorted()
          .toList();
    } catch (NoSuchFileException _) {
      return List.of();
    } catch (IOException | UncheckedIOException e) {
      throw createFailure("list", directory, e);
    }
  }

  @Override
  public void close() {}

  private boolean writeFile(String key, byte[] content, boolean replaces) throws IOException {
    Path file = root.resolve(key);
    try {
      Path temporary = createTemporaryFile();
      try {
        try (FileChannel channel =
            FileChannel.open(Files.write(temporary, content), StandardOpenOption.WRITE)) {
          channel.force(true);
        }
        createDirectory(getParent(file));
        if (!replaces) {
          return linkIfAbsent(file, temporary);
        }
        Files.move(temporary, file, StandardCopyOption.ATOMIC_MOVE);
        return true;
      } finally {
        Files.deleteIfExists(temporary);
        if (Files.exists(file)) {
          syncDirectory(getParent(file));
        }
      }
    } catch (IOException e) {
      IOException failure = createFailure("write", key, e);
      throw lacksSpace(e, content.length)
          ? new StoreFullException(failure.getMessage(), e)
          : failure;
    }
  }

  /** The locale can translate the message, and the free space shows neither quotas nor inodes. */
  private boolean lacksSpace(IOException failure, int contentBytes) {
    String message = String.valueOf(failure.getMessage());
    File volume = root.toFile();
    return message.contains("No space left on device")
        || message.contains("quota exceeded")
        || (volume.getTotalSpace() > 0
            && volume.getUsableSpace() < contentBytes + MIN_USABLE_BYTES);
  }

  /** Unlike a rename, a link fails atomically if the name exists. */
  private static boolean linkIfAbsent(Path link, Path target) throws IOException {
    try {
      Files.createLink(link, target);
      return true;
    } catch (FileAlreadyExistsException _) {
      return false;
    }
  }

  private Path createTemporaryFile() throws IOException {
    Path directory = root.resolve(TEMPORARY_DIRECTORY);
    if (!written.get()) {
      // A later write does not create it again: its volume may have been unmounted.
      createDirectory(root);
      written.set(true);
      Instant minTime = Instant.now().minus(MAX_TEMPORARY_AGE);
      for (String name : listNames(TEMPORARY_DIRECTORY)) {
        Path file = directory.resolve(name);
        if (file.toFile().lastModified() < minTime.toEpochMilli() && file.toFile().exists()) {
          Files.deleteIfExists(file);
        }
      }
    }
    createDirectory(directory);
    return Files.createTempFile(directory, null, null);
  }

  private static synchronized void createDirectory(Path directory) throws IOException {
    if (!Files.isDirectory(directory)) {
      Files.createDirectory(
          directory,
          PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
      syncDirectory(getParent(directory));
    }
  }

  private static void syncDirectory(Path directory) throws IOException {
    try (FileChannel channel = FileChannel.open(directory)) {
      channel.force(true);
    }
  }

  private static Path getParent(Path path) {
    return Objects.requireNonNull(path.toAbsolutePath().getParent());
  }

  private IOException createFailure(String operation, String key, Exception cause) {
    return new IOException("cannot %s %s: %s".formatted(operation, getLocation(key), cause), cause);
  }
}
