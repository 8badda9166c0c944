package io.sunlog.node.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import io.sunlog.core.log.LogPosition;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFileAttributes;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.nio.file.attribute.UserPrincipal;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The directory outside the data volume in which one user's replicas keep their {@link
 * ExternalMark}.
 */
public final class RuntimeDirectory {
  static final String VARIABLE_NAME = "SUNLOG_RUNTIME_DIRECTORY";

  /** The newest marks stay even without their data directories, whose volumes may be unmounted. */
  static final int RETAINED_MARK_COUNT = 256;

  /** The value of {@link #VARIABLE_NAME} in the systemd unit, which an operator's shell lacks. */
  static final Path UNIT_PARENT = Path.of("/run/sunlog");

  private static final Path SHARED_MEMORY = Path.of("/dev/shm");
  private static final Set<PosixFilePermission> MODE = PosixFilePermissions.fromString("rwx------");

  private record MarkFile(Path path, long modifiedMillis) {}

  private RuntimeDirectory() {}

  /** Opens the directory that the environment selects. It logs a failure, and then returns null. */
  public static @Nullable FileSystem openDefault() {
    try {
      return openUnder(getDefaultParent());
    } catch (IOException e) {
      ExternalMark.logFailure(e);
      return null;
    }
  }

  private static Path getDefaultParent() {
    String configured = System.getenv().getOrDefault(VARIABLE_NAME, "");
    if (!configured.isEmpty()) {
      return Path.of(configured);
    }
    return Files.isWritable(SHARED_MEMORY)
        ? SHARED_MEMORY
        : Path.of(System.getProperty("java.io.tmpdir"));
  }

  /** Like {@link #findHighestPosition}, over every directory that an offline command reads. */
  public static LogPosition findHighestOfflinePosition(FileSystem dataDirectory) {
    return findHighestOfflinePosition(listOfflineParents(), dataDirectory);
  }

  static LogPosition findHighestOfflinePosition(List<Path> parents, FileSystem dataDirectory) {
    return openExistingDirectories(parents, dataDirectory).stream()
        .map(directory -> findHighestPosition(directory, dataDirectory))
        .max(Comparator.comparingLong(LogPosition::index))
        .orElse(LogPosition.ORIGIN);
  }

  /** Returns the default parent, and the systemd unit's unless {@link #VARIABLE_NAME} is set. */
  static List<Path> listOfflineParents() {
    return System.getenv().getOrDefault(VARIABLE_NAME, "").isEmpty()
            && Files.isWritable(UNIT_PARENT)
        ? List.of(getDefaultParent(), UNIT_PARENT)
        : List.of(getDefaultParent());
  }

  /**
   * Opens the directories in {@code parents} of this user, and of the owner of {@code
   * dataDirectory}, who differs under {@code sudo}. It logs a failure, and omits that directory.
   */
  static List<FileSystem> openExistingDirectories(List<Path> parents, FileSystem dataDirectory) {
    List<FileSystem> directories = new ArrayList<>();
    for (Path parent : parents) {
      for (UserPrincipal user : findOfflineUsers(parent, dataDirectory)) {
        try {
          Path directory = resolveDirectory(parent, user);
          verifyPrivateDirectory(directory, user);
          directories.add(LocalFileSystem.openForReading(directory));
        } catch (NoSuchFileException e) {
          // No replica of this user has used the parent.
        } catch (IOException e) {
          ExternalMark.logFailure(e);
        }
      }
    }
    return directories;
  }

  private static Set<UserPrincipal> findOfflineUsers(Path parent, FileSystem dataDirectory) {
    Set<UserPrincipal> users = new LinkedHashSet<>();
    try {
      // A mount point can have another owner than its files, and a restore finds no files.
      for (String name : List.of(FileKind.IDENTITY.getName(), "")) {
        Path path = Path.of(dataDirectory.getPath(name));
        if (Files.exists(path)) {
          users.add(Files.getOwner(path));
        }
      }
      users.add(findUser(parent));
    } catch (IOException e) {
      ExternalMark.logFailure(e);
    }
    return users;
  }

  /**
   * Returns the position with the highest index that any log at the path of {@code dataDirectory}
   * has reached on this machine, in any cluster. Returns the origin if no mark remains.
   */
  public static LogPosition findHighestPosition(
      @Nullable FileSystem runtimeDirectory, FileSystem dataDirectory) {
    if (runtimeDirectory == null) {
      return LogPosition.ORIGIN;
    }
    try {
      return runtimeDirectory.listFiles().stream()
          .filter(name -> name.startsWith(ExternalMark.NAME_PREFIX))
          .map(name -> ExternalMark.readPosition(runtimeDirectory, name, dataDirectory.getPath("")))
          .max(Comparator.comparingLong(LogPosition::index))
          .orElse(LogPosition.ORIGIN);
    } catch (IOException e) {
      ExternalMark.logFailure(e);
      return LogPosition.ORIGIN;
    }
  }

  /** Opens this user's directory in {@code parent}, to which other users may be able to write. */
  static FileSystem openUnder(Path parent) throws IOException {
    UserPrincipal user = findUser(parent);
    Path directory = resolveDirectory(parent, user);
    Files.createDirectories(directory, PosixFilePermissions.asFileAttribute(MODE));
    verifyPrivateDirectory(directory, user);
    deleteObsoleteMarks(directory, ExternalMark.NAME_PREFIX);
    deleteObsoleteMarks(directory, LatestMarkFile.NAME_PREFIX);
    deleteObsoleteMarks(directory, LatestMarkFile.ADDRESS_NAME_PREFIX);
    return LocalFileSystem.open(directory);
  }

  private static Path resolveDirectory(Path parent, UserPrincipal user) {
    return parent.resolve("sunlog-" + user.getName());
  }

  private static void verifyPrivateDirectory(Path directory, UserPrincipal user)
      throws IOException {
    PosixFileAttributes attributes =
        Files.readAttributes(directory, PosixFileAttributes.class, NOFOLLOW_LINKS);
    if (!attributes.isDirectory()
        || !attributes.owner().equals(user)
        || !attributes.permissions().equals(MODE)) {
      throw new IOException(
          directory + " must be a directory of user " + user.getName() + " with mode 0700");
    }
  }

  /** The property {@code user.name} is unusable for a user id without an account. */
  private static UserPrincipal findUser(Path parent) throws IOException {
    Path probe = Files.createTempFile(parent, "sunlog-", FileKind.TEMPORARY_SUFFIX);
    try {
      return Files.getOwner(probe);
    } finally {
      Files.delete(probe);
    }
  }

  /** Deletes the older marks whose data directories were removed or replaced. */
  private static void deleteObsoleteMarks(Path directory, String namePrefix) throws IOException {
    List<MarkFile> marks;
    try (Stream<Path> paths = Files.list(directory)) {
      marks =
          paths
              .filter(path -> path.toFile().getName().startsWith(namePrefix))
              .map(path -> new MarkFile(path, path.toFile().lastModified()))
              .sorted(Comparator.comparingLong(MarkFile::modifiedMillis).reversed())
              .toList();
    }
    if (marks.size() <= RETAINED_MARK_COUNT) {
      return;
    }
    Set<String> dataPaths = new HashSet<>();
    for (int rank = 0; rank < marks.size(); rank++) {
      Path path = marks.get(rank).path();
      String dataPath = readDataPath(path);
      if (dataPath.isEmpty() && !path.toString().endsWith(FileKind.TEMPORARY_SUFFIX)) {
        // A file without a path is the evidence of a failed write, and its directory may exist.
        continue;
      }
      boolean replaced = !dataPaths.add(dataPath);
      if (rank >= RETAINED_MARK_COUNT && (replaced || !hasIdentityFile(dataPath))) {
        Files.deleteIfExists(path);
      }
    }
  }

  static boolean hasIdentityFile(String dataPath) {
    return new File(dataPath, FileKind.IDENTITY.getName()).exists();
  }

  /** Returns the empty string for a mark that another process is creating or has deleted. */
  static String readDataPath(Path mark) throws IOException {
    try {
      byte[] bytes = Files.readAllBytes(mark);
      int offset = Math.min(bytes.length, ExternalMark.RECORD_BYTES);
      return new String(bytes, offset, bytes.length - offset, UTF_8);
    } catch (NoSuchFileException e) {
      return "";
    }
  }
}
