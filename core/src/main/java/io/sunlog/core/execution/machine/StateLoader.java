package io.sunlog.core.execution.machine;

import static io.sunlog.core.model.support.Invariants.checkInvariant;

import io.sunlog.core.execution.session.SessionTable;
import io.sunlog.core.model.disk.SnapshotReader;
import io.sunlog.core.model.disk.UnsupportedVersionException;
import io.sunlog.core.model.log.LogEntry;
import io.sunlog.core.model.log.LogPosition;
import io.sunlog.core.model.log.LogPrefix;
import io.sunlog.core.model.log.Payload.ClusterVersion;
import io.sunlog.core.model.log.SnapshotDescriptor;
import io.sunlog.core.model.quorum.Membership;
import io.sunlog.core.model.support.Limits;
import io.sunlog.statemachine.Snapshot;
import io.sunlog.statemachine.StateMachine;
import io.sunlog.statemachine.StateMachineFactory;
import java.io.DataInputStream;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Builds an {@link AppliedState} from a snapshot on a storage thread, for the protocol to take. */
public final class StateLoader implements SnapshotReader {
  private final StateMachineFactory factory;
  private final Limits limits;
  private volatile @Nullable AppliedState loaded;

  public StateLoader(StateMachineFactory factory, Limits limits) {
    this.factory = new CheckedFactory(factory);
    this.limits = limits;
  }

  @Override
  public void readFrom(DataInputStream input) throws IOException {
    loaded = AppliedState.restoreSnapshot(input, factory, limits);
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
    return new AppliedState(
        new LogPrefix(LogPosition.ORIGIN, 0, membership.getInitialConfiguration(), List.of()),
        new SessionTable(limits),
        createEmptyStateMachine());
  }
}
