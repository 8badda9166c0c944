package io.sunlog.core.feed;

import io.sunlog.core.host.LocalState;
import io.sunlog.core.log.LogPosition;
import io.sunlog.core.state.ReplicatedLog;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Defers a snapshot offer until the log's committed entries are in the change feed. The install
 * discards the log, which may be one of an entry's few copies.
 */
public final class SnapshotOfferGate {
  private final LocalState local;
  private final LongSupplier appliedIndex;
  private @Nullable Runnable pendingHandler;

  public SnapshotOfferGate(LocalState local, LongSupplier appliedIndex) {
    this.local = local;
    this.appliedIndex = appliedIndex;
  }

  /** Runs {@code handler} now or in a later flush, unless another offer replaces it first. */
  public void deferOffer(LogPosition snapshot, Runnable handler) {
    ReplicatedLog log = local.log();
    // The entries of one term form one sequence, so this log is a prefix of the snapshot's.
    if (log.getLastPosition().term() == snapshot.term()) {
      log.commitThrough(Math.min(log.getLastIndex(), snapshot.index()));
    }
    pendingHandler = handler;
    flush();
  }

  public void flush() {
    long commitIndex = local.log().getCommitIndex();
    if (pendingHandler != null
        && appliedIndex.getAsLong() >= commitIndex
        && local.disk().getFeed().isWrittenThrough(commitIndex)) {
      Runnable handler = pendingHandler;
      pendingHandler = null;
      handler.run();
    }
  }
}
