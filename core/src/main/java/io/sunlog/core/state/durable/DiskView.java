package io.sunlog.core.state.durable;

import io.sunlog.core.model.log.LogPosition;
import io.sunlog.core.model.message.DurableWatermark;

/** What the {@link DiskWriter} has made durable, and the wait for its pending writes. */
public sealed interface DiskView permits DiskWriter {
  /** Returns the last index up to which the present log is fsynced. */
  long getDurableIndex();

  /** Returns the last index that is fsynced or in a pending write. */
  long getSubmittedIndex();

  /** Returns the position below which this replica votes for no log, also after a power loss. */
  LogPosition getDurablePosition();

  DurableWatermark getDurableMark();

  /**
   * Returns whether a file outside the log may show {@code position} as committed. A restart must
   * not recover a commit together with an earlier term than the one in which it was learned, as
   * that term's leader would take the pair for evidence of its own revert.
   */
  boolean mayPersistCommit(LogPosition position);

  int getSyncMicros();

  long getMinWriteMicros();

  FeedWriter getFeed();

  boolean hasPendingWrites();

  /** Returns whether the disk has stopped. One that works through a long queue has not. */
  boolean isStalled();

  /** Returns whether the entries that await an fsync have reached their bound. */
  boolean isBacklogFull();

  /** Runs {@code action} once every change made so far is durable. */
  void runWhenDurable(Runnable action);
}
