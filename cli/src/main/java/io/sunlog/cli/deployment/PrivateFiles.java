package io.sunlog.cli.deployment;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;

/** Writes files that no other user can read at any moment. */
final class PrivateFiles {
  private PrivateFiles() {}

  /** Atomically replaces {@code file} with mode 0600, and creates its directories with 0700. */
  static void writeFile(Path file, String content) throws IOException {
    Path directory = file.toAbsolutePath().resolveSibling("");
    Files.createDirectories(
        directory,
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
    Path temporary =
        Files.createTempFile(
            directory,
            ".",
            ".tmp",
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    try {
      Files.writeString(temporary, content, StandardOpenOption.WRITE, StandardOpenOption.DSYNC);
      moveFile(temporary, file);
    } finally {
      Files.deleteIfExists(temporary);
    }
  }

  /** Renames {@code source} within its directory, atomically and durably. */
  static void moveFile(Path source, Path target) throws IOException {
    Files.move(source, target, StandardCopyOption.ATOMIC_MOVE);
    try (FileChannel directory = FileChannel.open(target.toAbsolutePath().resolveSibling(""))) {
      directory.force(true);
    }
  }
}
