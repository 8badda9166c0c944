package io.sunlog.cli.operations;

import io.sunlog.api.v1.LogEntry;
import io.sunlog.archive.ArchiveFeed;
import io.sunlog.archive.ArchiveReader;
import io.sunlog.client.SunlogException;
import io.sunlog.core.execution.machine.StateImage;
import io.sunlog.core.model.log.AppliedEntry;
import io.sunlog.core.model.log.IndexRanges;
import io.sunlog.core.model.log.IndexSet;
import io.sunlog.core.model.quorum.Membership;
import io.sunlog.inventory.InventoryFactory;
import io.sunlog.node.BackupFile;
import io.sunlog.node.StateMachineGuard;
import io.sunlog.server.translation.FeedTranslator;
import io.sunlog.server.translation.Responses;
import java.io.IOException;
import java.nio.file.Path;
import java.util.function.LongConsumer;
import java.util.function.Predicate;

/** One read of a backup's change feed, which reports missing entries as a replica does. */
final class BackupFeed {
  private final long fromIndex;
  private final String key;
  private final LongConsumer truncationListener;
  private long nextIndex;
  private boolean stoppedByVisitor;

  /** {@code fromIndex} and {@code key} are the start and the filter of a {@code ReadLogRequest}. */
  BackupFeed(long fromIndex, String key, LongConsumer truncationListener) {
    this.fromIndex = fromIndex;
    this.key = key;
    this.truncationListener = truncationListener;
    nextIndex = Math.max(1, fromIndex);
  }

  /** Passes entries to {@code visitor} until it returns false; throws log_compacted at a gap. */
  void readEntries(Path file, Predicate<LogEntry> visitor) throws IOException {
    BackupFile backup = BackupFile.verifyFile(file);
    StateMachineGuard.verifyBackup(backup, new InventoryFactory());
    Membership membership = backup.findMembership();
    if (membership == null || backup.readFirstEntry() == null) {
      throw new IOException(file + " has a state, but no change feed");
    }
    FeedTranslator translator = new FeedTranslator(backup.getBackup().clusterId(), membership);
    StateImage image = backup.getBackup().image();
    IndexSet.Range lost = IndexRanges.findLostRange(image.lostIndexes(), fromIndex, image.index());
    if (lost != null && fromIndex > lost.last()) {
      String message =
          "from is %s, an index of another restore or recovery; the histories differ after %s"
              .formatted(fromIndex, lost.first() - 1);
      throw new SunlogException(Responses.createInvalid(Responses.ENTRIES_LOST, message).build());
    }
    backup.readFeed(
        fromIndex,
        record -> {
          advancePosition(record, image.lostIndexes());
          return visitEntry(record, translator, visitor);
        });
    if (!stoppedByVisitor && nextIndex <= image.index()) {
      throw createGapError(image.index() + 1, image.lostIndexes());
    }
  }

  /**
   * As {@link #readEntries(Path, Predicate)}. The entries that a recovery has lost precede its
   * entry.
   */
  void readEntries(ArchiveReader archive, Predicate<LogEntry> visitor) throws IOException {
    ArchiveFeed feed = new ArchiveFeed(archive);
    feed.verifyStateMachine(new InventoryFactory());
    FeedTranslator translator = new FeedTranslator(archive.getClusterId(), feed.getMembership());
    feed.readRecords(
        fromIndex,
        record -> {
          nextIndex = Math.min(nextIndex, record.entry().getPreviousIndex() + 1);
          advancePosition(record, IndexSet.EMPTY);
          return visitEntry(record, translator, visitor);
        });
  }

  /** Returns whether the read continues. */
  private boolean visitEntry(
      AppliedEntry record, FeedTranslator translator, Predicate<LogEntry> visitor) {
    stoppedByVisitor =
        (key.isEmpty() || FeedTranslator.hasKey(record, key))
            && !visitor.test(translator.translateEntry(record));
    return !stoppedByVisitor;
  }

  /** Returns the error for the gap from {@link #nextIndex} to before {@code endIndex}. */
  private SunlogException createGapError(long endIndex, IndexSet lostIndexes) {
    return new SunlogException(
        Responses.createInvalid(
                Responses.LOG_COMPACTED,
                "the backup lacks the indexes " + nextIndex + " to " + (endIndex - 1))
            .setLogPage(FeedTranslator.createGapPage(nextIndex, endIndex, lostIndexes))
            .build());
  }

  private void advancePosition(AppliedEntry record, IndexSet lostIndexes) {
    long index = record.entry().getIndex();
    long previousIndex = record.entry().getPreviousIndex();
    if (nextIndex > previousIndex + 1 && nextIndex < index) {
      String message =
          "from is %s, but a recovery kept only the entries through %s, and continued at %s"
              .formatted(nextIndex, previousIndex, index);
      throw new SunlogException(Responses.createInvalid(Responses.ENTRIES_LOST, message).build());
    }
    if (previousIndex >= nextIndex) {
      if (fromIndex > 0 || nextIndex > 1 || !key.isEmpty()) {
        throw createGapError(index, lostIndexes);
      }
      truncationListener.accept(index);
    }
    nextIndex = index + 1;
  }
}
