package io.sunlog.core.model.disk;

import io.sunlog.core.model.log.FeedCoverage;
import io.sunlog.core.model.log.FeedExtent;
import io.sunlog.core.model.log.FeedRecord;
import io.sunlog.core.model.log.IndexSet;
import io.sunlog.core.model.log.LogEntry;
import io.sunlog.core.model.log.LogPosition;
import io.sunlog.core.model.log.SnapshotDescriptor;
import io.sunlog.core.model.message.Message;
import io.sunlog.core.model.message.TransferObject;
import io.sunlog.statemachine.Pager;
import io.sunlog.statemachine.Snapshot;
import io.sunlog.statemachine.StoredBytes;
import io.sunlog.statemachine.StoredUnit;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Asynchronous work for storage. Each {@link Queue} executes its requests in order, and
 * independently of the other queues. The protocol bounds the outstanding work. An I/O error stops
 * the replica.
 */
public sealed interface DiskRequest {
  /** Separates slow work from the log's writes. */
  enum Queue {
    LOG,
    FEED,
    READ,
    SNAPSHOT,
    HISTORY,
    COMMAND_LOAD,
    COMMAND_LOAD_2,
    COMMAND_LOAD_3,
    COMMAND_LOAD_4,
    QUERY_LOAD
  }

  /** A replay needs more loads than one thread can read and parse. */
  List<Queue> COMMAND_LOAD_QUEUES =
      List.of(Queue.COMMAND_LOAD, Queue.COMMAND_LOAD_2, Queue.COMMAND_LOAD_3, Queue.COMMAND_LOAD_4);

  /** Equal {@code units} have one queue, so that a load never repeats a prefetch in progress. */
  static Queue selectCommandLoadQueue(List<String> units) {
    return COMMAND_LOAD_QUEUES.get(Math.floorMod(units.hashCode(), COMMAND_LOAD_QUEUES.size()));
  }

  /** Work on the gaps of change feeds. Each answers one {@link DiskEvent.HistoryEvent}. */
  sealed interface HistoryRequest extends DiskRequest {}

  default Queue getQueue() {
    return switch (this) {
      case Write _, CompactLog _, SaveDiscardedEntries _ -> Queue.LOG;
      case AppendFeed _, SkipFeed _ -> Queue.FEED;
      case HistoryRequest _, SaveWitnessedCommit _ -> Queue.HISTORY;
      case LoadUnits load ->
          load.forCommand() ? selectCommandLoadQueue(load.units()) : Queue.QUERY_LOAD;
      case RepairUnit _ -> Queue.QUERY_LOAD;
      case ReadEntries _ -> Queue.READ;
      case ReadChunk read ->
          switch (read.fetch().object()) {
            case TransferObject.SnapshotFile _, TransferObject.SnapshotLayout _ -> Queue.READ;
            case TransferObject.StateUnit _ -> Queue.QUERY_LOAD;
            default -> Queue.HISTORY;
          };
      case SaveSnapshot _,
          WriteSnapshotChunk _,
          ResumeSnapshot _,
          DigestSnapshot _,
          SaveUnconfirmedFeed _,
          ConfirmFeed _,
          DiscardState _,
          InstallSnapshot _,
          DeleteSnapshots _ ->
          Queue.SNAPSHOT;
    };
  }

  /**
   * Changes the durable state. Storage may merge consecutive writes into one fsync, and answers
   * {@link DiskEvent.Written} for the last of them.
   *
   * <p>A crash leaves a prefix of the steps, which are, in order: replace the metadata; reset the
   * log; remove the entries from {@code truncateFrom}; append each entry. A later write's metadata
   * never becomes durable before an earlier write's entries.
   *
   * @param sequence increases by 1 with each write
   * @param metadata at most 4,000 bytes that replace the stored ones atomically, or null
   * @param resetTo the position of an installed snapshot, after which an empty log restarts, or
   *     null
   * @param truncateFrom the first index to remove, or {@link #NO_TRUNCATION}
   * @param entries consecutive entries that continue the log
   * @param periodic whether the write has only metadata, and was due only for the disk counter.
   *     Such writes never end, so they must not grow the log
   */
  record Write(
      long sequence,
      byte @Nullable [] metadata,
      @Nullable LogPosition resetTo,
      long truncateFrom,
      List<LogEntry> entries,
      boolean periodic)
      implements DiskRequest {
    public static final long NO_TRUNCATION = Long.MAX_VALUE;

    /** Creates a write that is not periodic. */
    public Write(
        long sequence,
        byte @Nullable [] metadata,
        @Nullable LogPosition resetTo,
        long truncateFrom,
        List<LogEntry> entries) {
      this(sequence, metadata, resetTo, truncateFrom, entries, false);
    }
  }

  /**
   * Durably replaces {@link RecoveredState#witnessedCommit}, without waiting for a {@link Write}.
   * Answers {@link DiskEvent.WitnessedCommitSaved}.
   */
  record SaveWitnessedCommit(WitnessedCommit commit) implements DiskRequest {}

  /** Durably keeps {@code entries} outside the log, before a later {@link Write} removes them. */
  record SaveDiscardedEntries(List<LogEntry> entries) implements DiskRequest {}

  /** Allows the entries up to {@code throughIndex}, which a snapshot covers, to be deleted. */
  record CompactLog(long throughIndex) implements DiskRequest {}

  /**
   * Adds consecutive records to the change feed, and answers {@link DiskEvent.FeedAppended}. After
   * a restart they repeat from the snapshot on. Indexes that they skip become a gap.
   */
  record AppendFeed(List<FeedRecord> records) implements DiskRequest {}

  /**
   * Ends the change feed with a gap through {@code throughIndex}, unless it has reached that index.
   * Answers {@link DiskEvent.FeedAppended}.
   */
  record SkipFeed(long throughIndex) implements DiskRequest {}

  /**
   * Reads durable, committed entries from the one that contains {@code fromIndex}, to at most
   * {@code throughIndex} and about {@code maxBytes}, for {@code follower}. Answers {@link
   * DiskEvent.EntriesRead}.
   */
  record ReadEntries(int follower, long fromIndex, long throughIndex, int maxBytes)
      implements DiskRequest {}

  /**
   * Writes a snapshot, and answers {@link DiskEvent.SnapshotSaved}. The protocol sends this after
   * {@link DiskEvent.FeedAppended} for {@code position}, and storage makes the feed durable before
   * the snapshot. The durable log may end before {@code position}.
   */
  record SaveSnapshot(LogPosition position, Snapshot content) implements DiskRequest {}

  /**
   * Reads the reply to the {@code fetch} of {@code peer}, and answers {@link DiskEvent.ChunkRead}.
   * A feed page is read whole.
   *
   * @param unit the bytes of a fetched {@link TransferObject.StateUnit}, and otherwise null
   */
  record ReadChunk(int peer, Message.Fetch fetch, @Nullable StoredBytes unit)
      implements DiskRequest {}

  /**
   * Continues the incoming snapshot, or starts another at offset 0. Answers {@link
   * DiskEvent.ChunkWritten}.
   */
  record WriteSnapshotChunk(long offset, byte[] data) implements DiskRequest {}

  /**
   * Adds to the incoming snapshot what earlier transfers from {@code source} have left of it.
   * Answers {@link DiskEvent.SnapshotResumed}.
   *
   * @param layout the snapshot's {@link TransferObject.SnapshotLayout}
   */
  record ResumeSnapshot(int source, byte[] layout) implements DiskRequest {}

  /**
   * Verifies the incoming file against {@code snapshot}, makes it a durable snapshot, and passes
   * its content to {@code reader}. Answers {@link DiskEvent.SnapshotInstalled}.
   */
  record InstallSnapshot(SnapshotDescriptor snapshot, SnapshotReader reader)
      implements DiskRequest {}

  /**
   * Deletes the snapshots whose index is below {@code beforeIndex} and not in {@code keptIndexes}.
   * Those in {@code transferIndexes} stay only until the volume needs their space.
   */
  record DeleteSnapshots(long beforeIndex, Set<Long> keptIndexes, Set<Long> transferIndexes)
      implements DiskRequest {
    public DeleteSnapshots(long beforeIndex, Set<Long> keptIndexes) {
      this(beforeIndex, keptIndexes, Set.of());
    }
  }

  /**
   * Makes {@code units} resident, and answers {@link DiskEvent.UnitsLoaded}.
   *
   * @param optional whether to skip a unit for which {@code pager} has no room
   * @param progress runs on the queue's thread after each step of a load
   */
  record LoadUnits(
      Pager pager, List<String> units, boolean forCommand, boolean optional, Runnable progress)
      implements DiskRequest {}

  /** The consecutive records of a {@link SaveUnconfirmedFeed}. */
  interface RecordSource extends AutoCloseable {
    /** Returns null after the last record. */
    @Nullable FeedRecord computeNextRecord();

    @Override
    void close();
  }

  /**
   * Passes the saved snapshot {@code base}, unless that is null, to {@code reader} for a temporary
   * state. Then durably keeps the records of {@code source} outside the change feed. Answers {@link
   * DiskEvent.UnconfirmedFeedSaved}.
   */
  record SaveUnconfirmedFeed(
      @Nullable SnapshotDescriptor base, SnapshotReader reader, RecordSource source)
      implements DiskRequest {}

  /**
   * Lets {@link AttachFeed} use each file of {@link SaveUnconfirmedFeed} that has one of {@code
   * indexes}. Answers {@link DiskEvent.FeedConfirmed}.
   */
  record ConfirmFeed(IndexSet indexes) implements DiskRequest {}

  /** Calls {@link Pager#discardState}, after the earlier saves of that replaced state. */
  record DiscardState(Pager pager) implements DiskRequest {}

  /** Answers {@link DiskEvent.SnapshotDigested}. */
  record DigestSnapshot(Snapshot snapshot) implements DiskRequest {}

  /**
   * Replaces a damaged {@code unit} with {@code chunks}. Answers {@link DiskEvent.UnitRepaired}.
   */
  record RepairUnit(Pager pager, StoredUnit unit, List<byte[]> chunks) implements DiskRequest {}

  /** Appends to the one incoming feed file, which offset 0 truncates. */
  record WriteFeedChunk(FeedExtent extent, long offset, byte[] data) implements HistoryRequest {}

  /** Verifies the incoming feed file against {@code extent}, and makes it a durable segment. */
  record ImportFeedExtent(FeedExtent extent) implements HistoryRequest {}

  /**
   * Copies those of {@code indexes} that one detached segment has into the feed's gaps. If they end
   * in a term before {@code minTerm}, a later record or the state's {@code lostIndexes} must show
   * that no recovery discarded them.
   */
  record AttachFeed(IndexSet indexes, long minTerm, IndexSet lostIndexes)
      implements HistoryRequest {}

  /** Durably replaces {@link FeedCoverage#absent}. */
  record SaveAbsentIndexes(IndexSet indexes) implements HistoryRequest {}
}
