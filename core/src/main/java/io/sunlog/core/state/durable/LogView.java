package io.sunlog.core.state.durable;

import io.sunlog.core.model.clock.LogClock;
import io.sunlog.core.model.disk.RecoveredState;
import io.sunlog.core.model.log.GrantTable;
import io.sunlog.core.model.log.LogEntry;
import io.sunlog.core.model.log.LogPosition;
import io.sunlog.core.model.quorum.QuorumConfiguration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The queries of a {@link ReplicatedLog}, and the subscription to its changes. */
public sealed interface LogView permits ReplicatedLog {
  void addListener(LogListener listener);

  /** Returns the position before the first entry that is still stored. */
  LogPosition getBase();

  long getLastIndex();

  LogPosition getLastPosition();

  long getCommitIndex();

  LogPosition getPosition(long index);

  /** Returns the term at {@code index}, which must be from the base to the last index. */
  long getTerm(long index);

  /** Returns whether {@code position} is the base or a stored entry. */
  boolean contains(LogPosition position);

  /**
   * Returns the last index at which this log could match a log that contains {@code bound}: the
   * last one that exceeds it in neither index nor term. The result may precede the base.
   */
  long findLastPossibleMatch(LogPosition bound);

  /**
   * Returns the last index that {@code committed} proves to be committed, or the commit index. The
   * entries of one term form one sequence, so those up to a committed position of their term are.
   */
  long findProvenIndex(LogPosition committed);

  long getFirstCachedIndex();

  /**
   * Returns the last entry that {@link ReplicatedLog#evictThrough} removed, or else {@link
   * RecoveredState#snapshotEntry}.
   */
  @Nullable LogEntry getLastEvictedEntry();

  /** Returns the cached entry that contains {@code index}. */
  LogEntry getEntry(long index);

  /**
   * Returns the first index of the cached entry that contains {@code index}, which may also follow
   * the last entry.
   */
  long findEntryStart(long index);

  /**
   * Returns the cached entries from the one that starts at {@code fromIndex} to the one that
   * contains {@code throughIndex}, until they reach {@code maxBytes}.
   */
  List<LogEntry> getEntries(long fromIndex, long throughIndex, long maxBytes);

  /** Returns the size of the cached entries after {@code index}. */
  long getBytesAfter(long index);

  /** Estimates the size of {@code indexCount} indexes from that of the cached ones. */
  long estimateBytes(long indexCount);

  /** Returns the newest configuration in the log, committed or not. */
  QuorumConfiguration getQuorums();

  /** Returns the grants of the whole log, committed or not. A snapshot replaces the table. */
  GrantTable getGrants();

  boolean isConfigurationCommitted();

  /** Returns whether a client's entry is in the log or in its snapshot. */
  boolean hasClientEntries();

  /** Returns whether the snapshot is a restored backup, and no client's entry has followed it. */
  boolean hasOnlyRestoredState();

  boolean hasClientEntriesThrough(long index);

  /**
   * Returns the present log time. It continues from the last entry received, slightly slower than
   * the {@link LogClock}, and so never runs ahead of real time.
   */
  long getLogTimeMillis();

  /** Returns the log time less any gain for which {@link #getLogTimeMillis} still stands still. */
  long getCorrectedLogTimeMillis();

  /**
   * Returns the log time from which a restore or a recovery continues: the corrected one, but at
   * least that of the last entry.
   */
  long getContinuationLogTimeMillis();

  /** Returns a log time that has passed by a peer's clock too. Commands become due by it. */
  long getConfirmedLogTimeMillis();
}
