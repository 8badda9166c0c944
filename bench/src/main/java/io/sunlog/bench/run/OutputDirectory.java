package io.sunlog.bench.run;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.sunlog.bench.report.ReportFiles;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.stream.Stream;

/** The directory of a run's results, locked against other runs while it is open. */
public final class OutputDirectory implements Closeable {
  /** Also marks the directory as one whose results a later run may replace. */
  private static final String LOCK_FILE_NAME = ".sunlog-bench";

  static final String WATCHERS_FILE_NAME = "watchers.json";

  private final Path path;
  private final FileChannel lockFile;

  private OutputDirectory(Path path, FileChannel lockFile) {
    this.path = path;
    this.lockFile = lockFile;
  }

  /** Opens or creates the directory. It refuses to replace files that no run wrote. */
  public static OutputDirectory open(Path path) throws IOException {
    Files.createDirectories(path);
    Path lockPath = path.resolve(LOCK_FILE_NAME);
    for (String name :
        List.of(
            "history",
            "cluster",
            RegionalPart.FILE_NAME,
            WATCHERS_FILE_NAME,
            ReportFiles.JSON_FILE_NAME,
            ReportFiles.HTML_FILE_NAME)) {
      if (Files.exists(path.resolve(name)) && !Files.exists(lockPath)) {
        throw new IOException(
            path.resolve(name)
                + " exists and is not from a benchmark run; choose another directory");
      }
    }
    FileChannel lockFile =
        FileChannel.open(lockPath, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    if (lockFile.tryLock() == null) {
      lockFile.close();
      throw new IOException("another benchmark is writing to " + path);
    }
    return new OutputDirectory(path, lockFile);
  }

  public Path getPath() {
    return path;
  }

  public Path getHistoryDirectory() {
    return path.resolve("history");
  }

  public Path getClusterDirectory() {
    return path.resolve("cluster");
  }

  /** Deletes the stopped cluster's directory, except for the logs of its processes. */
  public void deleteClusterData() throws IOException {
    List<Path> entries;
    try (Stream<Path> listing = Files.list(getClusterDirectory())) {
      entries = listing.filter(entry -> !entry.endsWith("logs")).toList();
    }
    for (Path entry : entries) {
      deleteTree(entry);
    }
  }

  /** Deletes a file or a directory with its content, if it exists. */
  public static void deleteTree(Path root) throws IOException {
    if (Files.exists(root)) {
      MoreFiles.deleteRecursively(root, RecursiveDeleteOption.ALLOW_INSECURE);
    }
  }

  @Override
  public void close() throws IOException {
    lockFile.close();
  }

  /** Deletes the history and reports of an earlier run. */
  public void deleteResults() throws IOException {
    deleteTree(getHistoryDirectory());
    Files.deleteIfExists(path.resolve(RegionalPart.FILE_NAME));
    Files.deleteIfExists(path.resolve(WATCHERS_FILE_NAME));
    Files.deleteIfExists(path.resolve(ReportFiles.JSON_FILE_NAME));
    Files.deleteIfExists(path.resolve(ReportFiles.HTML_FILE_NAME));
  }
}
