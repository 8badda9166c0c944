package io.sunlog.core.execution.machine;

import static io.sunlog.core.model.support.Invariants.checkInvariant;

import io.sunlog.core.execution.session.SessionTable;
import io.sunlog.core.model.disk.SnapshotReader;
import io.sunlog.core.model.disk.UnsupportedVersionException;
import io.sunlog.core.model.log.LogEntry;
import io.sunlog.core.model.log.LogPosition;
import io.sunlog.core.model.log.LogPrefix;
import io.sunlog.core.model.log.Payload;
import io.sunlog.core.model.log.Payload.ClusterVersion;
import io.sunlog.core.model.log.SnapshotDescriptor;
import io.sunlog.core.model.memory.HeapShares;
import io.sunlog.core.model.quorum.Membership;
import io.sunlog.core.model.support.Limits;
import io.sunlog.statemachine.IndexTooLargeException;
import io.sunlog.statemachine.PagedStateMachineFactory;
import io.sunlog.statemachine.Snapshot;
import io.sunlog.statemachine.SpillFile;
import io.sunlog.statemachine.StateMachine;
import io.sunlog.statemachine.StateMachineFactory;
import io.sunlog.statemachine.StoredBytes;
import java.io.DataInputStream;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Builds an {@link AppliedState} from a snapshot on a storage thread, for the protocol to take. */
public final class StateLoader implements SnapshotReader {
  /** Opens the {@code remainder} of a stream instead of reading it. */
  private record Opener(
      PagedStateMachineFactory factory, Supplier<StoredBytes> remainder, long heapBytes)
      implements StateMachineFactory {
    @Override
    public StateMachine createEmpty() {
      return factory.createEmpty();
    }

    @Override
    public StateMachine restoreSnapshot(DataInputStream input) throws IOException {
      try {
        return factory.openSnapshot(remainder.get(), computeIndexLimit());
      } catch (IndexTooLargeException e) {
        long neededBytes = HEAP_STEP_BYTES;
        while (HeapShares.computeResidentLimit(neededBytes) <= e.getIndexBytes()) {
          neededBytes += HEAP_STEP_BYTES;
        }
        throw new IOException(
            "the state's indexes have %d MiB, which do not fit in a heap of %d MiB; use -Xmx%dm or more"
                .formatted(e.getIndexBytes() >> 20, heapBytes >> 20, neededBytes >> 20),
            e);
      }
    }

    /** Beyond the working set's budget a state only rejects growth, so it may take both copies. */
    private long computeIndexLimit() {
      if (heapBytes == Limits.UNKNOWN_HEAP) {
        return Long.MAX_VALUE;
      }
      Payload.MemoryBudget budget = HeapShares.computeBudget(0, heapBytes);
      return 2 * (budget.stateBytes() + budget.sessionBytes());
    }
  }

  private static final long HEAP_STEP_BYTES = 64 << 20;

  private final StateMachineFactory factory;
  private final @Nullable PagedStateMachineFactory pagedFactory;
  private final Limits limits;
  private final @Nullable Supplier<SpillFile> spillFiles;
  private volatile @Nullable AppliedState loaded;

  /** Creates a loader whose states keep all unsaved changes in memory. */
  public StateLoader(StateMachineFactory factory, Limits limits) {
    this(factory, limits, null);
  }

  /** Each paged state gets a file of {@code spillFiles}, unless that is null. */
  public StateLoader(
      StateMachineFactory factory, Limits limits, @Nullable Supplier<SpillFile> spillFiles) {
    this.spillFiles = spillFiles;
    this.factory = new CheckedFactory(factory);
    pagedFactory = factory instanceof PagedStateMachineFactory paged ? paged : null;
    this.limits = limits;
  }

  @Override
  public void readFrom(DataInputStream input) throws IOException {
    loaded = startPaging(AppliedState.restoreSnapshot(input, factory, limits));
  }

  @Override
  public void readFrom(DataInputStream input, Supplier<StoredBytes> remainder) throws IOException {
    if (pagedFactory == null) {
      readFrom(input);
      return;
    }
    long[] storedBytes = {0};
    Supplier<StoredBytes> measuredRemainder =
        () -> {
          StoredBytes content = remainder.get();
          storedBytes[0] = content.getLength();
          return content;
        };
    Opener opener = new Opener(pagedFactory, measuredRemainder, limits.heapBytes());
    AppliedState state = startPaging(AppliedState.restoreSnapshot(input, opener, limits));
    state.recordStoredBytes(storedBytes[0]);
    loaded = state;
  }

  @Override
  public boolean isPaged() {
    return pagedFactory != null;
  }

  private AppliedState startPaging(AppliedState state) {
    if (isPaged()) {
      state
          .getExecutionState()
          .startPaging(
              HeapShares.computeResidentLimit(limits.heapBytes()),
              spillFiles == null ? null : spillFiles.get());
    }
    return state;
  }

  @Override
  public List<Snapshot> getRestoredParts() {
    return Objects.requireNonNull(loaded).captureSnapshot().getParts();
  }

  @Override
  public void validateEntries(List<LogEntry> entries) throws UnsupportedVersionException {
    ClusterVersion version = ClusterVersion.NONE;
    for (LogEntry entry : entries) {
      version = version.advanceTo(entry);
    }
    UnsupportedVersionException.requireSupport(
        "the log", version, ClusterVersion.getSupported(factory.createEmpty()));
  }

  /** Returns the state that was read from {@code snapshot}. */
  public AppliedState takeState(SnapshotDescriptor snapshot) {
    AppliedState state = Objects.requireNonNull(loaded, "storage has not read the snapshot");
    loaded = null;
    checkInvariant(
        state.getPrefix().position().equals(snapshot.position()),
        "the snapshot at index %d holds the state at index %d",
        snapshot.position().index(),
        state.getIndex());
    return state;
  }

  public StateMachine createEmptyStateMachine() {
    return factory.createEmpty();
  }

  public AppliedState createEmptyState(Membership membership) {
    return startPaging(
        new AppliedState(
            new LogPrefix(LogPosition.ORIGIN, 0, membership.getInitialConfiguration(), List.of()),
            new SessionTable(limits),
            createEmptyStateMachine()));
  }
}
