package io.sunlog.core.execution.machine;

import static io.sunlog.core.model.support.Invariants.checkInvariant;

import io.sunlog.core.execution.session.SessionTable;
import io.sunlog.core.legacy.LegacyOperatorState;
import io.sunlog.core.model.disk.UnsupportedVersionException;
import io.sunlog.core.model.log.GrantTable;
import io.sunlog.core.model.log.IndexSet;
import io.sunlog.core.model.log.LogEntry;
import io.sunlog.core.model.log.LogPosition;
import io.sunlog.core.model.log.LogPrefix;
import io.sunlog.core.model.log.Payload;
import io.sunlog.core.model.log.WallClockOffset;
import io.sunlog.core.model.message.PeerEvidence.EntryDigest;
import io.sunlog.core.model.quorum.Membership;
import io.sunlog.core.model.quorum.QuorumConfiguration;
import io.sunlog.core.model.support.Digests;
import io.sunlog.core.model.support.Limits;
import io.sunlog.core.model.support.Versions;
import io.sunlog.statemachine.PagedSnapshot;
import io.sunlog.statemachine.Snapshot;
import io.sunlog.statemachine.StateMachine;
import io.sunlog.statemachine.StateMachineFactory;
import io.sunlog.statemachine.StoredBytes;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Everything that the committed entries up to one position determine: a snapshot's content. Once a
 * replica uses it, its {@link ExecutionState} belongs to the executor, and may be ahead of the
 * rest.
 */
public final class AppliedState {
  /**
   * Version 1 has no cluster version, no memory budget and no wall clock offset, and version 2 no
   * lost indexes. Up to version 3, {@link LegacyOperatorState} replaces the {@link OperatorState}.
   */
  private static final byte FORMAT_VERSION = 4;

  // The flags of a snapshot's optional fields.
  private static final int HAS_DIGEST = 1;
  private static final int HAS_FORMER_CLUSTER_ID = 2;

  /** A snapshot, {@code whole}, that ends with {@code stateMachine}. */
  private record PagedState(
      Snapshot whole, PagedSnapshot stateMachine, LongConsumer savedBytesListener)
      implements PagedSnapshot {
    @Override
    public void writeTo(DataOutputStream output) throws IOException {
      whole.writeTo(output);
    }

    @Override
    public List<Snapshot> getParts() {
      return whole.getParts();
    }

    @Override
    public void markSaved(StoredBytes content) {
      stateMachine.markSaved(content);
      stateMachine.getSavedBytes().ifPresent(savedBytesListener);
    }

    @Override
    public Runnable retainParts() {
      return stateMachine.retainParts();
    }
  }

  private final ExecutionState executionState;
  private final GrantTable grants;

  /** The thread that saves a snapshot sets it. */
  private volatile StoredSize storedSize = StoredSize.NONE;

  private IndexSet lostIndexes = IndexSet.EMPTY;
  private @Nullable String formerClusterId;
  private WallClockOffset wallClockOffset = WallClockOffset.UNKNOWN;
  private long retentionIndex = 1;
  private int indexWindowSize = Payload.WindowSize.MIN_SIZE;
  private long confirmedDigest = Digests.NONE;
  private long index;
  private long term;
  private long logTimeMillis;

  /** The entry at {@link #index}, unless this state was loaded there. */
  private @Nullable LogEntry lastEntry;

  private @Nullable EntryDigest loadedDigest;
  private QuorumConfiguration quorums;
  private Payload.ClusterVersion clusterVersion = Payload.ClusterVersion.NONE;

  public AppliedState(LogPrefix prefix, SessionTable sessions, StateMachine stateMachine) {
    this.index = prefix.position().index();
    this.term = prefix.position().term();
    this.logTimeMillis = prefix.logTimeMillis();
    this.quorums = prefix.quorums();
    this.grants = new GrantTable(term, prefix.grants());
    executionState = new ExecutionState(sessions, stateMachine);
  }

  public long getIndex() {
    return index;
  }

  public long getTerm() {
    return term;
  }

  public WallClockOffset getWallClockOffset() {
    return wallClockOffset;
  }

  public LogPrefix getPrefix() {
    return new LogPrefix(new LogPosition(term, index), logTimeMillis, quorums, grants.copyGrants());
  }

  public Payload.ClusterVersion getClusterVersion() {
    return clusterVersion;
  }

  public GrantTable getGrants() {
    return grants;
  }

  /** Returns whether this state has applied the end of the grant at {@code position}. */
  public boolean hasEndedGrant(LogPosition position) {
    return term > position.term()
        || (term == position.term()
            && index >= position.index()
            && grants.findByPosition(position) == null);
  }

  /** Returns the indexes that restores and recoveries have skipped in this state's history. */
  public IndexSet getLostIndexes() {
    return lostIndexes;
  }

  /** Returns the cluster whose sessions a restore has kept, or null. */
  public @Nullable String findFormerClusterId() {
    return formerClusterId;
  }

  /** Returns the first index of the change feed that the cluster keeps. */
  public long getRetentionIndex() {
    return retentionIndex;
  }

  /** Returns the size that the last {@link Payload.WindowSize} entry has set. */
  public int getIndexWindowSize() {
    return indexWindowSize;
  }

  /** Returns the digest that a majority had at the first {@link Payload.StateCheck}, if any. */
  public long getConfirmedDigest() {
    return confirmedDigest;
  }

  public void confirmDigest(long digest) {
    confirmedDigest = digest;
  }

  /** Returns null for the state of a restore, or of an earlier release's snapshot. */
  public @Nullable EntryDigest findLastEntryDigest() {
    return lastEntry == null
        ? loadedDigest
        : EntryDigest.computeDigest(lastEntry.getPosition(), lastEntry);
  }

  public ExecutionState getExecutionState() {
    return executionState;
  }

  /** Applies {@code entry} to the protocol's state. {@code payload} is null if it has commands. */
  public void observeEntry(LogEntry entry, @Nullable Payload payload) {
    checkInvariant(
        entry.getPreviousIndex() == index,
        "entry %d is applied after %d",
        entry.getFirstIndex(),
        index);
    checkInvariant(
        entry.getLogTimeMillis() >= logTimeMillis,
        "log time %d follows %d",
        entry.getLogTimeMillis(),
        logTimeMillis);
    lastEntry = entry;
    index = entry.getLastIndex();
    term = entry.getTerm();
    logTimeMillis = entry.getLogTimeMillis();
    wallClockOffset = wallClockOffset.advanceTo(entry);
    grants.observeEntry(entry);
    if (payload == null) {
      return;
    }
    switch (payload) {
      case Payload.Configuration configuration -> quorums = configuration.quorums();
      case Payload.ClusterVersion next -> {
        checkInvariant(
            next.includesVersion(clusterVersion),
            "entry %d lowers state machine version %d or the protocol's",
            index,
            clusterVersion.stateMachine());
        clusterVersion = next;
      }
      case Payload.Retention(long firstIndex) ->
          retentionIndex = Math.max(retentionIndex, firstIndex);
      case Payload.WindowSize(int size) -> indexWindowSize = size;
      case Payload.Recovery _ ->
          lostIndexes = LostIndexes.addRange(lostIndexes, entry.getPreviousIndex() + 1, index - 1);
      case Payload.Command _,
          Payload.NoOp _,
          Payload.Padding _,
          Payload.StateCheck _,
          Payload.InitialSettings _,
          Payload.OperatorChange _,
          Payload.PolicyChange _,
          Payload.OperatorAction _,
          Payload.MemoryBudget _,
          Payload.Handoff _,
          Payload.Rejoin _,
          Payload.RejoinAll _,
          Payload.GrantScopes _,
          Payload.ActivateGrant _,
          Payload.RevokeGrant _ -> {}
    }
  }

  /** Captures a state that no replica uses yet. */
  public Snapshot captureSnapshot() {
    return createSnapshot(executionState.captureSnapshot());
  }

  /** Returns the snapshot of which {@code capture}, taken at this index, is a part. */
  public Snapshot createSnapshot(ExecutionState.Capture capture) {
    long modelledBytes = capture.modelledBytes();
    return assembleSnapshot(
        clusterVersion,
        retentionIndex,
        indexWindowSize,
        confirmedDigest,
        getPrefix(),
        findLastEntryDigest(),
        capture,
        lostIndexes,
        formerClusterId,
        savedBytes -> storedSize = new StoredSize(savedBytes, modelledBytes));
  }

  /** Returns the size that the state machine would have in a snapshot, at {@code modelledBytes}. */
  public long estimateStoredBytes(long modelledBytes) {
    return storedSize.estimateBytes(modelledBytes);
  }

  /** Records that the state machine has just been opened from {@code storedBytes}. */
  void recordStoredBytes(long storedBytes) {
    storedSize = new StoredSize(storedBytes, executionState.measureMemoryUse().stateBytes());
  }

  /**
   * Like {@link #createRestoredSnapshot}, but the clients of the cluster {@code clusterId} keep
   * their results. This state is unusable afterwards.
   */
  public Snapshot convertToRestoredSnapshot(
      long startIndex, String clusterId, Membership membership) {
    return assembleRestoredSnapshot(
        executionState.captureStateMachine(startIndex, logTimeMillis).withLostIndexes(lostIndexes),
        index,
        executionState.captureSealedSessions(startIndex - 1),
        clusterId,
        membership);
  }

  /**
   * Returns the snapshot from which a restored cluster starts. It has term 0, in which no leader
   * writes, and neither grants, settings nor sessions.
   *
   * @param backupIndex the index of the state in the former cluster
   */
  public static Snapshot createRestoredSnapshot(
      StateImage image, long backupIndex, Membership membership) {
    Snapshot sessions = SessionTable.createExpiredThrough(image.index() - 1).captureSnapshot();
    return assembleRestoredSnapshot(image, backupIndex, sessions, null, membership);
  }

  private static Snapshot assembleRestoredSnapshot(
      StateImage image,
      long backupIndex,
      Snapshot sessions,
      @Nullable String formerClusterId,
      Membership membership) {
    LogPrefix prefix =
        new LogPrefix(
            new LogPosition(0, image.index()),
            image.logTimeMillis(),
            membership.getInitialConfiguration(),
            List.of());
    ExecutionState.Capture capture =
        new ExecutionState.Capture(
            null,
            WallClockOffset.UNKNOWN,
            OperatorState.EMPTY,
            sessions,
            image.stateMachine(),
            /* modelledBytes= */ 0);
    return assembleSnapshot(
        new Payload.ClusterVersion(Versions.PROTOCOL, image.version()),
        /* retentionIndex= */ 1,
        Payload.WindowSize.MIN_SIZE,
        Digests.NONE,
        prefix,
        /* lastEntryDigest= */ null,
        capture,
        LostIndexes.addRange(image.lostIndexes(), backupIndex + 1, image.index()),
        formerClusterId,
        _ -> {});
  }

  private static Snapshot assembleSnapshot(
      Payload.ClusterVersion clusterVersion,
      long retentionIndex,
      int indexWindowSize,
      long confirmedDigest,
      LogPrefix prefix,
      @Nullable EntryDigest lastEntryDigest,
      ExecutionState.Capture capture,
      IndexSet lostIndexes,
      @Nullable String formerClusterId,
      LongConsumer savedBytesListener) {
    List<Snapshot> snapshots =
        List.of(
            captureProtocolState(
                clusterVersion,
                retentionIndex,
                indexWindowSize,
                confirmedDigest,
                prefix,
                lastEntryDigest,
                capture,
                lostIndexes,
                formerClusterId),
            capture.sessions(),
            capture.stateMachine());
    Snapshot whole =
        Snapshot.concatenateParts(
            () -> snapshots.stream().flatMap(snapshot -> snapshot.getParts().stream()).toList());
    return capture.stateMachine() instanceof PagedSnapshot paged
        ? new PagedState(whole, paged, savedBytesListener)
        : whole;
  }

  private static Snapshot captureProtocolState(
      Payload.ClusterVersion clusterVersion,
      long retentionIndex,
      int indexWindowSize,
      long confirmedDigest,
      LogPrefix prefix,
      @Nullable EntryDigest lastEntryDigest,
      ExecutionState.Capture capture,
      IndexSet lostIndexes,
      @Nullable String formerClusterId) {
    OperatorState operatorState = capture.operatorState();
    Payload.MemoryBudget budget = capture.budget();
    long wallClockOffsetMillis = capture.wallClockOffset().millis();
    return output -> {
      output.writeByte(FORMAT_VERSION);
      output.writeInt(clusterVersion.protocol());
      output.writeInt(clusterVersion.stateMachine());
      output.writeLong(retentionIndex);
      output.writeInt(indexWindowSize);
      output.writeLong(prefix.position().term());
      output.writeLong(prefix.position().index());
      output.writeLong(prefix.logTimeMillis());
      output.writeByte(prefix.quorums().replicationQuorum());
      output.writeByte(prefix.quorums().readQuorum());
      GrantTable.writeGrants(prefix.grants(), output);
      operatorState.writeState(output);
      output.writeBoolean(budget != null);
      if (budget != null) {
        output.writeByte(budget.replica());
        output.writeLong(budget.stateBytes());
        output.writeLong(budget.sessionBytes());
        output.writeLong(budget.diskBytes());
      }
      output.writeLong(wallClockOffsetMillis);
      LostIndexes.writeIndexes(lostIndexes, output);
      output.writeByte(
          (lastEntryDigest == null ? 0 : HAS_DIGEST)
              | (formerClusterId == null ? 0 : HAS_FORMER_CLUSTER_ID));
      if (lastEntryDigest != null) {
        output.writeLong(lastEntryDigest.digest());
      }
      if (formerClusterId != null) {
        output.writeUTF(formerClusterId);
      }
      output.writeLong(confirmedDigest);
    };
  }

  static AppliedState restoreSnapshot(
      DataInputStream input, StateMachineFactory factory, Limits limits) throws IOException {
    byte version = input.readByte();
    // The cluster version has this position in every later format.
    Payload.ClusterVersion clusterVersion =
        version > 1 ? readClusterVersion(input) : Payload.ClusterVersion.NONE;
    UnsupportedVersionException.requireSupport(
        "the snapshot", clusterVersion, Payload.ClusterVersion.getSupported(factory.createEmpty()));
    if (version < 1 || version > FORMAT_VERSION) {
      throw new IOException(
          "the snapshot's content has format version " + version + ", not 1 to " + FORMAT_VERSION);
    }
    long retentionIndex = version >= 4 ? readRetentionIndex(input) : 1;
    int indexWindowSize = version >= 4 ? readWindowSize(input) : Payload.WindowSize.MIN_SIZE;
    LogPosition position = new LogPosition(input.readLong(), input.readLong());
    LogPrefix prefix =
        new LogPrefix(
            position,
            input.readLong(),
            new QuorumConfiguration(input.readByte(), input.readByte()),
            version >= 4
                ? GrantTable.readGrants(position.term(), input)
                : GrantTable.readUnwitnessedGrants(position.term(), input));
    OperatorState operatorState =
        version >= 4
            ? OperatorState.readState(input)
            : OperatorState.EMPTY.observeEntries(LegacyOperatorState.readPins(input, version));
    Payload.MemoryBudget budget =
        version > 1 && input.readBoolean() ? readBudget(input, version) : null;
    if (version == 2 || version == 3) {
      LegacyOperatorState.skipChangeHistory(input);
    }
    WallClockOffset wallClockOffset =
        version == 1 ? WallClockOffset.UNKNOWN : new WallClockOffset(input.readLong());
    if (version == 3) {
      operatorState = operatorState.observeEntries(LegacyOperatorState.readAnnouncements(input));
    }
    IndexSet lostIndexes = version >= 3 ? readIndexes(input) : IndexSet.EMPTY;
    int flags = version >= 4 ? input.readByte() : 0;
    EntryDigest lastEntryDigest =
        (flags & HAS_DIGEST) != 0 ? new EntryDigest(position, input.readLong()) : null;
    String formerClusterId = (flags & HAS_FORMER_CLUSTER_ID) != 0 ? input.readUTF() : null;
    long confirmedDigest = version >= 4 ? input.readLong() : Digests.NONE;
    AppliedState state =
        new AppliedState(
            prefix, SessionTable.restoreSnapshot(input, limits), factory.restoreSnapshot(input));
    state.executionState.setOperatorState(operatorState);
    if (budget != null) {
      state.executionState.applyBudget(budget);
    }
    state.executionState.setWallClockOffset(wallClockOffset);
    state.wallClockOffset = wallClockOffset;
    state.clusterVersion = clusterVersion;
    state.retentionIndex = retentionIndex;
    state.indexWindowSize = indexWindowSize;
    state.executionState.enableVersion(clusterVersion);
    state.lostIndexes = lostIndexes;
    state.formerClusterId = formerClusterId;
    state.confirmedDigest = confirmedDigest;
    state.loadedDigest = lastEntryDigest;
    return state;
  }

  /** Returns the retention index of a snapshot's {@code content}, and reads only its start. */
  public static long peekRetentionIndex(DataInputStream content) throws IOException {
    if (content.readByte() < 4) {
      return 1;
    }
    content.skipNBytes(2 * Integer.BYTES);
    return readRetentionIndex(content);
  }

  private static long readRetentionIndex(DataInputStream input) throws IOException {
    long index = input.readLong();
    if (index < 1) {
      throw new IOException("the snapshot's retention index must be at least 1, not " + index);
    }
    return index;
  }

  private static int readWindowSize(DataInputStream input) throws IOException {
    try {
      return new Payload.WindowSize(input.readInt()).size();
    } catch (IllegalArgumentException malformed) {
      throw new IOException(
          "the snapshot's index window is malformed: " + malformed.getMessage(), malformed);
    }
  }

  private static IndexSet readIndexes(DataInputStream input) throws IOException {
    try {
      return LostIndexes.readIndexes(input);
    } catch (IllegalArgumentException malformed) {
      throw new IOException(
          "the snapshot's lost indexes are malformed: " + malformed.getMessage(), malformed);
    }
  }

  private static Payload.ClusterVersion readClusterVersion(DataInputStream input)
      throws IOException {
    try {
      return new Payload.ClusterVersion(input.readInt(), input.readInt());
    } catch (IllegalArgumentException malformed) {
      throw new IOException(
          "the snapshot's cluster version is malformed: " + malformed.getMessage(), malformed);
    }
  }

  private static Payload.MemoryBudget readBudget(DataInputStream input, int version)
      throws IOException {
    try {
      return new Payload.MemoryBudget(
          input.readByte(),
          input.readLong(),
          input.readLong(),
          version >= 4 ? input.readLong() : 0);
    } catch (IllegalArgumentException malformed) {
      throw new IOException(
          "the snapshot's memory budget is malformed: " + malformed.getMessage(), malformed);
    }
  }
}
