package io.sunlog.cli.operations;

import io.sunlog.archive.ArchiveReader;
import io.sunlog.archive.store.ObjectStore;
import io.sunlog.inventory.InventoryFactory;
import io.sunlog.node.Backup;
import io.sunlog.node.NodeConfiguration;
import io.sunlog.node.Restorer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.OffsetDateTime;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/**
 * The choice of a restore's moment, and the restore of a file or an archive, as a picocli mixin.
 */
public final class RestoreOptions {
  /**
   * What a restore has written.
   *
   * @param time that of the entry at {@code index}, or of the backup
   * @param nextIndex the first index of the new log
   */
  public record Summary(
      String clusterId, long index, String time, long replayedEntries, long nextIndex) {}

  /** A restore whose source and moment have been checked. */
  @FunctionalInterface
  public interface PreparedRestore {
    Summary restoreInto(NodeConfiguration configuration) throws IOException;
  }

  @Spec
  @SuppressWarnings("NullAway.Init")
  private CommandSpec spec;

  @Option(
      names = "--to-index",
      paramLabel = "I",
      description = "Restore an archive through this log index. Default: its last.")
  private @Nullable Long toIndex;

  @Option(
      names = "--to-time",
      paramLabel = "T",
      description = "Restore an archive through this time, such as 2030-05-01T10:00:00+09:00.")
  private @Nullable String toTime;

  @Mixin private StoreOptions stores = new StoreOptions();

  boolean hasMoment() {
    return toIndex != null || toTime != null;
  }

  /** {@code source} is null if the command restores nothing. */
  public void validateOptions(@Nullable String source) {
    stores.validateOptions(source);
    if (toIndex != null && toTime != null) {
      throw createUsageError("--to-index excludes --to-time");
    }
    if (hasMoment() && (source == null || Files.isRegularFile(Path.of(source)))) {
      throw createUsageError(
          "--to-index and --to-time need an archive of 'sunlog backup --follow'");
    }
  }

  ObjectStore openStore(String source) throws IOException {
    return stores.openStore(source);
  }

  /** Verifies a backup file, or finds the moment in an archive. It writes nothing. */
  public PreparedRestore prepareRestore(String source) throws IOException {
    if (!StoreOptions.isArchive(source)) {
      Backup backup = Backup.readFile(Path.of(source), new InventoryFactory());
      return configuration ->
          new Summary(
              backup.clusterId(),
              backup.image().index(),
              backup.creationTime().toString(),
              0,
              Restorer.restoreBackup(backup, configuration) + 1);
    }
    long index = findIndex(source);
    return configuration -> {
      try (ObjectStore store = openStore(source)) {
        ArchiveReader archive = ArchiveReader.open(store);
        var restored = archive.restoreIndex(index, configuration, new InventoryFactory());
        return new Summary(
            archive.getClusterId(),
            index,
            restored.entryTime().toString(),
            restored.replayedEntryCount(),
            restored.startIndex() + 1);
      }
    };
  }

  private long findIndex(String source) throws IOException {
    Instant time = toTime == null ? null : parseTime(toTime);
    try (ObjectStore store = openStore(source)) {
      ArchiveReader archive = ArchiveReader.open(store);
      long index =
          toIndex != null
              ? toIndex
              : time != null ? archive.findIndex(time) : archive.getLastIndex();
      archive.verifyIndex(index);
      return index;
    }
  }

  private Instant parseTime(String text) {
    try {
      return OffsetDateTime.parse(text).toInstant();
    } catch (DateTimeException malformed) {
      throw createUsageError(
          "--to-time must be a time with an offset, such as 2030-05-01T10:00:00+09:00, but is '"
              + text
              + "'");
    }
  }

  ParameterException createUsageError(String message) {
    return new ParameterException(spec.commandLine(), message);
  }
}
