package io.sunlog.core.execution.machine;

import io.sunlog.core.model.disk.DiskRequest;
import io.sunlog.core.model.log.FeedRecord;
import io.sunlog.core.model.log.LogEntry;
import io.sunlog.core.model.log.SnapshotDescriptor;
import io.sunlog.core.model.quorum.Membership;
import io.sunlog.statemachine.Pager;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Executes uncommitted entries on a state of their own, which no query can see. Only storage's
 * snapshot thread uses it. It omits the records that may depend on a damaged unit.
 */
public final class UnconfirmedReplay implements DiskRequest.RecordSource {
  /** Each gap costs a synced file before the install, and two ranges in every later heartbeat. */
  private static final int MAX_GAP_COUNT = 32;

  private final Queue<FeedRecord> knownRecords = new ArrayDeque<>();
  private final Supplier<AppliedState> stateSource;
  private final List<LogEntry> entries;
  private final int maxResultBytes;
  private @Nullable LogReplay replay;
  private @Nullable Pager pager;
  private @Nullable ReplayGaps gaps;
  private long lastIndex;
  private int gapCount;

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
      gaps = state.getExecutionState().allowGaps();
      lastIndex = entries.getFirst().getPreviousIndex();
      replay = new LogReplay(state, entries, maxResultBytes);
    }
    while (knownRecords.isEmpty()) {
      FeedRecord applied = applyNext(replay);
      if (applied == null) {
        return null;
      }
      knownRecords.addAll(gaps == null ? List.of(applied) : gaps.splitRecord(applied));
    }
    FeedRecord record = knownRecords.remove();
    gapCount += record.entry().getPreviousIndex() == lastIndex ? 0 : 1;
    lastIndex = record.entry().getLastIndex();
    return gapCount > MAX_GAP_COUNT ? null : record;
  }

  private static @Nullable FeedRecord applyNext(LogReplay replay) {
    try {
      return replay.applyNext();
    } catch (UncheckedIOException _) {
      return null; // The state machine cannot continue past a damaged unit.
    }
  }

  @Override
  public void close() {
    replay = null;
    gaps = null;
    if (pager != null) {
      pager.discardState();
      pager = null;
    }
  }
}
