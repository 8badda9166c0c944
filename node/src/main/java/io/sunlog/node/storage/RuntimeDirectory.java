package io.sunlog.node.storage;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFileAttributes;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.nio.file.attribute.UserPrincipal;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Locates the directory in which one user's replicas keep their {@link ExternalWatermark}. */
public final class RuntimeDirectory {
  public static final String VARIABLE_NAME = "SUNLOG_RUNTIME_DIRECTORY";

  /** The system property that overrides {@link #VARIABLE_NAME}. */
  public static final String PROPERTY_NAME = "sunlog.runtimeDirectory";

  /** The value of {@link #VARIABLE_NAME} in the systemd unit, which an operator's shell lacks. */
  static final Path UNIT_PARENT = Path.of("/run/sunlog");

  private static final String NAME_PREFIX = "sunlog-";
  private static final Path SHARED_MEMORY = Path.of("/dev/shm");
  private static final Set<PosixFilePermission> MODE = PosixFilePermissions.fromString("rwx------");

  private RuntimeDirectory() {}

  /** Opens the directory that the environment selects, or throws an error with the remedy. */
  public static FileSystem openDefault() throws IOException {
    return openUnder(getParent());
  }

  /** Opens this user's directory in {@code parent}, to which other users may be able to write. */
  static FileSystem openUnder(Path parent) throws IOException {
    try {
      return new ForwardingFileSystem(LocalFileSystem.open(createDirectory(parent))) {
        @Override
        public @Nullable Closeable tryLockFile(String name) throws IOException {
          // A logout or a cleaner of temporary files can have removed the directory.
          var _ = createDirectory(parent);
          return super.tryLockFile(name);
        }
      };
    } catch (IOException e) {
      throw new ExternalWatermark.UnusableException(parent.toString(), e);
    }
  }

  /** Returns the parent of a replica, and the systemd unit's unless another is configured. */
  static List<Path> listOfflineParents() {
    return getConfiguredParent().isEmpty()
        ? List.of(getParent(), UNIT_PARENT)
        : List.of(getParent());
  }

  /** Opens every user's directory in {@code parents} that is readable, as all are under sudo. */
  static List<FileSystem> openReadableDirectories(List<Path> parents) throws IOException {
    List<FileSystem> directories = new ArrayList<>();
    for (Path parent : parents.stream().filter(Files::isReadable).toList()) {
      for (Path directory : listFiles(parent, NAME_PREFIX)) {
        if (Files.isDirectory(directory, NOFOLLOW_LINKS) && Files.isReadable(directory)) {
          directories.add(LocalFileSystem.openForReading(directory));
        }
      }
    }
    return directories;
  }

  private static String getConfiguredParent() {
    return System.getProperty(PROPERTY_NAME, System.getenv().getOrDefault(VARIABLE_NAME, ""));
  }

  /** The choice ignores permissions, because a fallback would hide the earlier watermarks. */
  private static Path getParent() {
    if (!getConfiguredParent().isEmpty()) {
      return Path.of(getConfiguredParent());
    }
    return Files.isDirectory(SHARED_MEMORY)
        ? SHARED_MEMORY
        : Path.of(System.getProperty("java.io.tmpdir"));
  }

  private static Path createDirectory(Path parent) throws IOException {
    // The property user.name is unusable for a user id without an account.
    Path probe = Files.createTempFile(parent, NAME_PREFIX, FileKind.TEMPORARY_SUFFIX);
    UserPrincipal user = Files.getOwner(probe);
    Files.delete(probe);
    Path directory = parent.resolve(NAME_PREFIX + user.getName());
    Files.createDirectories(directory, PosixFilePermissions.asFileAttribute(MODE));
    PosixFileAttributes attributes =
        Files.readAttributes(directory, PosixFileAttributes.class, NOFOLLOW_LINKS);
    if (!attributes.isDirectory()
        || !attributes.owner().equals(user)
        || !attributes.permissions().equals(MODE)) {
      throw new IOException(
          directory + " must be a directory of user " + user.getName() + " with mode 0700");
    }
    return directory;
  }

  private static List<Path> listFiles(Path directory, String namePrefix) throws IOException {
    try (Stream<Path> paths = Files.list(directory)) {
      return paths.filter(path -> path.toFile().getName().startsWith(namePrefix)).sorted().toList();
    }
  }
}
