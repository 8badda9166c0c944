package io.sunlog.core.execution.machine;

import io.sunlog.core.model.disk.DiskRequest;
import io.sunlog.core.model.log.FeedRecord;
import io.sunlog.core.model.log.LogEntry;
import io.sunlog.core.model.log.SnapshotDescriptor;
import io.sunlog.core.model.quorum.Membership;
import io.sunlog.statemachine.Pager;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Executes uncommitted entries on a state of their own, which no query can see. Only storage's
 * snapshot thread uses it.
 */
public final class UnconfirmedReplay implements DiskRequest.RecordSource {
  private final Supplier<AppliedState> stateSource;
  private final List<LogEntry> entries;
  private final int maxResultBytes;
  private @Nullable LogReplay replay;
  private @Nullable Pager pager;

  private UnconfirmedReplay(
      Supplier<AppliedState> stateSource, List<LogEntry> entries, int maxResultBytes) {
    this.stateSource = stateSource;
    this.entries = entries;
    this.maxResultBytes = maxResultBytes;
  }

  /** {@code entries} follow {@code base}, or start the log if that is null. */
  public static DiskRequest.SaveUnconfirmedFeed createRequest(
      StateLoader loader,
      Membership membership,
      @Nullable SnapshotDescriptor base,
      List<LogEntry> entries,
      int maxResultBytes) {
    Supplier<AppliedState> stateSource =
        () -> base == null ? loader.createEmptyState(membership) : loader.takeState(base);
    return new DiskRequest.SaveUnconfirmedFeed(
        base, loader, new UnconfirmedReplay(stateSource, entries, maxResultBytes));
  }

  @Override
  public @Nullable FeedRecord computeNextRecord() {
    if (replay == null) {
      AppliedState state = stateSource.get();
      pager = state.getExecutionState().getPager();
      replay = new LogReplay(state, entries, maxResultBytes);
    }
    try {
      return replay.applyNext();
    } catch (UncheckedIOException _) {
      return null; // A damaged unit ends the records.
    }
  }

  @Override
  public void close() {
    replay = null;
    if (pager != null) {
      pager.discardState();
      pager = null;
    }
  }
}
