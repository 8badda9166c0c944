package io.sunlog.bench.cluster;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Copies a directory in passes. The first runs beside the process that writes the directory; the
 * last runs while that process is stopped, and reads only the files that may have changed.
 */
final class DirectoryMirror {
  /** A file that was modified this recently may change again without a new modification time. */
  private static final Duration TIMESTAMP_MARGIN = Duration.ofSeconds(1);

  private static final int BLOCK_BYTES = 256 << 10;

  private record FileVersion(@Nullable Object fileKey, long size, FileTime modified) {}

  private final Path sourceRoot;
  private final Path targetRoot;
  private final Map<Path, FileVersion> copiedVersions = new HashMap<>();
  private final ByteBuffer sourceBlock = ByteBuffer.allocateDirect(BLOCK_BYTES);
  private final ByteBuffer targetBlock = ByteBuffer.allocateDirect(BLOCK_BYTES);

  DirectoryMirror(Path sourceRoot, Path targetRoot) {
    this.sourceRoot = sourceRoot;
    this.targetRoot = targetRoot;
  }

  /** Makes the target equal to the source. It is exact only if the source does not change. */
  void copyChanges() throws IOException {
    copyDirectory(sourceRoot, targetRoot);
  }

  /** Deletes a file or a directory tree, if it exists. Symbolic links are not followed. */
  static void deleteRecursively(Path path) throws IOException {
    if (Files.isDirectory(path, LinkOption.NOFOLLOW_LINKS)) {
      for (Path child : listDirectory(path)) {
        deleteRecursively(child);
      }
    }
    Files.deleteIfExists(path);
  }

  private void copyDirectory(Path source, Path target) throws IOException {
    Files.createDirectories(target);
    for (Path child : listDirectory(target)) {
      if (!Files.exists(source.resolve(child.getFileName()))) {
        deleteRecursively(child);
      }
    }
    for (Path child : listDirectory(source)) {
      Path childTarget = target.resolve(child.getFileName());
      try {
        if (Files.isDirectory(child)) {
          copyDirectory(child, childTarget);
        } else {
          copyFileIfChanged(child, childTarget);
        }
      } catch (NoSuchFileException _) {
        deleteRecursively(childTarget); // The writer deleted it during this pass.
      }
    }
  }

  private void copyFileIfChanged(Path source, Path target) throws IOException {
    BasicFileAttributes attributes = Files.readAttributes(source, BasicFileAttributes.class);
    FileVersion version =
        new FileVersion(attributes.fileKey(), attributes.size(), attributes.lastModifiedTime());
    if (version.equals(copiedVersions.get(source)) && Files.exists(target)) {
      return;
    }
    boolean isSettled =
        version.modified.toInstant().isBefore(Instant.now().minus(TIMESTAMP_MARGIN));
    copyChangedBlocks(source, target);
    if (isSettled) {
      copiedVersions.put(source, version);
    }
  }

  /** Compares before it writes, because most of a preallocated log segment does not change. */
  private void copyChangedBlocks(Path source, Path target) throws IOException {
    try (FileChannel input = FileChannel.open(source);
        FileChannel output =
            FileChannel.open(
                target,
                StandardOpenOption.CREATE,
                StandardOpenOption.READ,
                StandardOpenOption.WRITE)) {
      long position = 0;
      while (input.read(sourceBlock.clear(), position) > 0) {
        int length = sourceBlock.flip().remaining();
        output.read(targetBlock.clear().limit(length), position);
        if (!sourceBlock.equals(targetBlock.flip())) {
          while (sourceBlock.hasRemaining()) {
            output.write(sourceBlock, position + sourceBlock.position());
          }
        }
        position += length;
      }
      output.truncate(position);
    }
  }

  private static List<Path> listDirectory(Path directory) throws IOException {
    try (Stream<Path> children = Files.list(directory)) {
      return children.toList();
    } catch (UncheckedIOException failure) {
      throw new IOException("cannot list " + directory, failure);
    }
  }
}
