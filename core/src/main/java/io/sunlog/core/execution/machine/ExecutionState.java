package io.sunlog.core.execution.machine;

import io.sunlog.core.execution.session.SessionTable;
import io.sunlog.core.model.log.AppliedEntry;
import io.sunlog.core.model.log.ChangeResult;
import io.sunlog.core.model.log.CommandBatch;
import io.sunlog.core.model.log.CommandCursor;
import io.sunlog.core.model.log.FeedRecord;
import io.sunlog.core.model.log.FeedRecordBuilder;
import io.sunlog.core.model.log.LogEntry;
import io.sunlog.core.model.log.OperatorCodec;
import io.sunlog.core.model.log.OperatorCommand;
import io.sunlog.core.model.log.Payload;
import io.sunlog.core.model.log.WallClockOffset;
import io.sunlog.core.model.log.WriteId;
import io.sunlog.core.model.memory.MemoryUse;
import io.sunlog.core.model.request.Outcome;
import io.sunlog.core.model.request.ResultBatch;
import io.sunlog.statemachine.Pager;
import io.sunlog.statemachine.Snapshot;
import io.sunlog.statemachine.SpillFile;
import io.sunlog.statemachine.StateMachine;
import io.sunlog.statemachine.Timetable;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The state machine and the sessions. One thread at a time owns them, and makes all calls. */
public final class ExecutionState {
  private static final byte[] NO_RESULT = {};

  /** A random constant. */
  private static final long OPERATOR_COMMAND_PREFIX = 0xB6D1_47E9_0C5A_F382L;

  /** The commands whose state is loaded together. It must fit in the processor's cache. */
  private static final int GROUP_COMMAND_COUNT = 64;

  /** One instance serves all commands, since the replica's compiler options keep allocations. */
  private final class FirstExecution implements Supplier<byte[]> {
    long index;
    long logTimeMillis;
    byte[] command = NO_RESULT;

    @Override
    public byte[] get() {
      return stateMachine.apply(index, logTimeMillis, command);
    }
  }

  /** The parts of a snapshot that this state contributes, and the state machine's size. */
  public record Capture(
      Payload.@Nullable MemoryBudget budget,
      WallClockOffset wallClockOffset,
      OperatorState operatorState,
      Snapshot sessions,
      Snapshot stateMachine,
      long modelledBytes) {}

  private final SessionTable sessions;
  private final StateMachine stateMachine;
  private final ScopeLocks locks;
  private final FeedRecordBuilder feedRecord = new FeedRecordBuilder();
  private final FirstExecution firstExecution = new FirstExecution();
  private @Nullable Pager pager;
  private @Nullable ReplayGaps gaps;

  /** Whether an entry stops before a command that would block to load its units. */
  private boolean defersLoads;

  private List<String> missingUnits = List.of();

  private Payload.@Nullable MemoryBudget budget;
  private int enabledVersion = StateMachine.INITIAL_VERSION;
  private WallClockOffset wallClockOffset = WallClockOffset.UNKNOWN;
  private OperatorState operatorState = OperatorState.EMPTY;

  /** The number of executed commands of the entry that is being applied. */
  private int nextOrdinal;

  /**
   * While a recovery executes the entries that it has moved, their distance from their former
   * indexes; otherwise 0. The sessions see the former indexes, so that they decide as before.
   */
  private long movedOffset;

  /** Whether the state machine sees the new indexes of the moved entries, and so issues new ids. */
  private boolean renumbered;

  /** The last entry of the latest recovery, after which all earlier client ids are expired. */
  private long lastMovedIndex;

  public ExecutionState(SessionTable sessions, StateMachine stateMachine) {
    this.sessions = sessions;
    this.stateMachine = stateMachine;
    locks = new ScopeLocks(stateMachine);
    sessions.enableProtocol(Payload.ClusterVersion.NONE.protocol());
  }

  /** Lets the state machine evict. It precedes every other use of this state. */
  void startPaging(long residentLimitBytes, @Nullable SpillFile spillFile) {
    pager = stateMachine.getPager().orElseThrow();
    pager.setResidentLimit(residentLimitBytes);
    if (spillFile != null) {
      pager.setSpillFile(spillFile);
    }
  }

  /** Returns null unless the state is paged. Any thread may call it. */
  public @Nullable Pager getPager() {
    return pager;
  }

  /**
   * Lets the commands of this temporary state continue past damaged units. Returns null if the
   * state machine cannot do that.
   */
  @Nullable ReplayGaps allowGaps() {
    if (pager != null) {
      pager
          .startPartialReplay()
          .ifPresent(replay -> gaps = new ReplayGaps(sessions, stateMachine, replay));
    }
    return gaps;
  }

  public void setDefersLoads(boolean defersLoads) {
    this.defersLoads = defersLoads;
  }

  /** Returns, once, the units for lack of which {@link #applyEntry} has returned null. */
  public List<String> takeMissingUnits() {
    List<String> units = missingUnits;
    missingUnits = List.of();
    return units;
  }

  public void applyBudget(Payload.MemoryBudget newBudget) {
    budget = newBudget;
    stateMachine.setMemoryBudget(newBudget.stateBytes());
    stateMachine.setDiskBudget(newBudget.diskBytes());
    sessions.setMemoryBudget(newBudget.sessionBytes());
  }

  void enableVersion(Payload.ClusterVersion version) {
    sessions.enableProtocol(version.protocol());
    if (version.stateMachine() > enabledVersion) {
      enabledVersion = version.stateMachine();
      stateMachine.enableVersion(enabledVersion);
    }
  }

  public OperatorState getOperatorState() {
    return operatorState;
  }

  public MemoryUse measureMemoryUse() {
    return new MemoryUse(
        stateMachine.getModelledBytes(),
        sessions.getModelledBytes(),
        budget,
        pager == null ? stateMachine.getModelledBytes() : pager.getResidentBytes());
  }

  public Timetable getTimetable() {
    return stateMachine.getTimetable();
  }

  public List<byte[]> getTimetableCommands(long wallTimeMillis, Set<Long> pendingScopes) {
    return getTimetable().nextDueMillis() > wallTimeMillis
        ? List.of()
        : List.copyOf(stateMachine.getTimetableCommands(wallTimeMillis, pendingScopes));
  }

  public List<byte[]> getDueCommands(long logTimeMillis, Set<Long> pendingScopes) {
    return List.copyOf(stateMachine.getDueCommands(logTimeMillis, pendingScopes));
  }

  public Capture captureSnapshot() {
    return new Capture(
        budget,
        wallClockOffset,
        operatorState,
        sessions.captureSnapshot(),
        stateMachine.captureSnapshot(),
        stateMachine.getModelledBytes());
  }

  /** Returns the state machine's snapshot if that is canonical, and otherwise an empty one. */
  public Snapshot captureComparableState() {
    return stateMachine.hasCanonicalSnapshot() ? stateMachine.captureSnapshot() : _ -> {};
  }

  /** Captures the sessions after {@link SessionTable#sealThrough}. */
  Snapshot captureSealedSessions(long issueIndex) {
    sessions.sealThrough(issueIndex);
    return sessions.captureSnapshot();
  }

  /** The image includes the executed commands of an incomplete entry after {@code index}. */
  StateImage captureStateMachine(long index, long logTimeMillis) {
    return new StateImage(
        index + nextOrdinal, logTimeMillis, enabledVersion, stateMachine.captureSnapshot());
  }

  /**
   * Applies {@code entry}, and adds its commands' outcomes to {@code outcomes} unless it is null.
   * Returns null if the slice of {@code timer} ends first, and a record of a part of {@code entry}
   * once its results have {@code maxResultBytes}. The same call then continues the entry.
   */
  public @Nullable FeedRecord applyEntry(
      LogEntry entry, @Nullable ResultBatch outcomes, ExecutionTimer timer, int maxResultBytes) {
    wallClockOffset = wallClockOffset.advanceTo(entry);
    LogEntry feedEntry = entry.withWallTime(wallClockOffset.computeWallTime(entry));
    CommandBatch batch = entry.getBatch();
    if (batch == null) {
      applyProtocolEntry(feedEntry);
      finishEntry(entry);
      return feedRecord.build(feedEntry);
    }
    CommandCursor cursor = batch.openCursor();
    while (cursor.getOrdinal() + 1 < nextOrdinal) {
      cursor.moveToNext();
    }
    while (nextOrdinal < batch.getCommandCount() && feedRecord.getSizeBytes() < maxResultBytes) {
      applyGroup(
          entry,
          batch,
          cursor,
          Math.min(GROUP_COMMAND_COUNT, batch.getCommandCount() - nextOrdinal),
          outcomes,
          timer,
          maxResultBytes);
      if (nextOrdinal <= cursor.getOrdinal() && feedRecord.getSizeBytes() < maxResultBytes) {
        return null;
      }
    }
    LogEntry part = feedEntry.sliceCommands(nextOrdinal - feedRecord.getResultCount(), nextOrdinal);
    if (nextOrdinal == batch.getCommandCount()) {
      nextOrdinal = 0;
      finishEntry(entry);
    }
    return feedRecord.build(part);
  }

  private void finishEntry(LogEntry entry) {
    if (entry.getLastIndex() == lastMovedIndex) {
      movedOffset = 0;
      sessions.expireThrough(lastMovedIndex - 1);
    }
  }

  void setWallClockOffset(WallClockOffset offset) {
    wallClockOffset = offset;
  }

  void setOperatorState(OperatorState state) {
    operatorState = state;
  }

  StateMachine getStateMachine() {
    return stateMachine;
  }

  ScopeLocks getLocks() {
    return locks;
  }

  long findScope(CommandBatch batch, CommandCursor cursor) {
    return batch.getScopeCount() > 0
        ? cursor.getScope()
        : stateMachine.getCommandScope(cursor.copyCommand());
  }

  /**
   * Applies the {@code count} commands of {@code batch} that follow {@code cursor}, until the slice
   * ends or the record's results have {@code maxResultBytes}.
   */
  private void applyGroup(
      LogEntry entry,
      CommandBatch batch,
      CommandCursor cursor,
      int count,
      @Nullable ResultBatch outcomes,
      ExecutionTimer timer,
      int maxResultBytes) {
    long firstIndex = entry.getFirstIndex() + cursor.getOrdinal() + 1;
    Payload.Command[] payloads = new Payload.Command[count];
    long[] scopes = new long[count];
    int[] positions = new int[count];
    byte[][] commands = new byte[count][];
    for (int offset = 0; offset < count && cursor.moveToNext(); offset++) {
      payloads[offset] = cursor.toPayload();
      commands[offset] = payloads[offset].command();
      scopes[offset] = findScope(batch, cursor);
      positions[offset] = cursor.getPosition();
    }
    sessions.prefetchSessions(payloads);
    stateMachine.prefetchCommands(commands, scopes);
    timer.startCommands();
    for (int offset = 0;
        offset < count
            && feedRecord.getSizeBytes() < maxResultBytes
            && !timer.hasCommandEndedSlice();
        offset++) {
      byte[] command = commands[offset];
      if (defersLoads && pager != null && !pager.isScopeResident(scopes[offset])) {
        missingUnits = pager.findCommandLoads(command);
        if (!missingUnits.isEmpty()) {
          pager.reserveForCommand(command);
          break;
        }
      }
      long estimateNanos = stateMachine.estimateCommandNanos(command);
      timer.startCommand(estimateNanos);
      SessionTable.Execution execution;
      long appliedIndex = ScopeLocks.INCOMPLETE;
      ScopeLocks.Stripe[] stripes = locks.lockForCommand(scopes[offset], command);
      try {
        execution = applyCommand(firstIndex + offset, entry.getLogTimeMillis(), payloads[offset]);
        // The state machine may reuse the result's array once the lock is released.
        feedRecord.addResult(execution.disposition(), execution.result());
        if (outcomes != null) {
          outcomes.addOutcome(positions[offset], createOutcome(execution));
        }
        appliedIndex = firstIndex + offset;
      } finally {
        ScopeLocks.unlockAfterCommand(stripes, appliedIndex);
      }
      if (pager != null && execution.disposition() != AppliedEntry.Disposition.EXECUTED) {
        pager.evictUnits(); // Units were loaded for it, but the state machine has not run.
      }
      nextOrdinal++;
      timer.recordCommand(command, estimateNanos, execution);
    }
    timer.finishCommands();
  }

  private void applyProtocolEntry(LogEntry entry) {
    byte[] result = NO_RESULT;
    switch (entry.decodePayload()) {
      case Payload.Recovery(long lastKeptIndex, long movedCount, boolean newIds) -> {
        renumbered = newIds;
        movedOffset = entry.getIndex() - lastKeptIndex;
        lastMovedIndex = entry.getIndex() + movedCount;
      }
      case Payload.MemoryBudget newBudget -> applyBudget(newBudget);
      case Payload.ClusterVersion version -> enableVersion(version);
      case Payload.OperatorChange change -> result = applyChange(entry, change);
      case Payload other -> operatorState = operatorState.observeEntry(other);
    }
    feedRecord.addResult(AppliedEntry.Disposition.PROTOCOL, result);
    feedRecord.addEmptyResults(AppliedEntry.Disposition.PROTOCOL, entry.getIndexCount() - 1);
  }

  /** Returns the encoded {@link ChangeResult}. */
  private byte[] applyChange(LogEntry entry, Payload.OperatorChange change) {
    WriteId id = change.id();
    if (gaps != null) {
      gaps.recordChange(entry.getIndex(), id);
    }
    SessionTable.Execution execution =
        sessions.applyCommand(
            entry.getIndex() - movedOffset,
            new Payload.ClientCommand(
                id.clientId(),
                id.sequence(),
                id.firstUnansweredSequence(),
                createSessionCommand(change.command())),
            () -> {
              ChangeResult result = operatorState.validateChange(change, entry);
              if (result.code() == ChangeResult.Code.APPLIED) {
                operatorState = operatorState.applyCommand(change.command(), entry);
              }
              return result.encodeResult();
            });
    return switch (execution.disposition()) {
      case SEQUENCE_REUSED ->
          new ChangeResult(ChangeResult.Code.SEQUENCE_REUSED, entry.getIndex(), 0).encodeResult();
      case SESSION_EXPIRED ->
          new ChangeResult(ChangeResult.Code.SESSION_EXPIRED, entry.getIndex(), 0).encodeResult();
      default -> execution.result();
    };
  }

  /** The prefix keeps a session from taking a state machine's command for {@code command}. */
  private static byte[] createSessionCommand(OperatorCommand command) {
    byte[] encoded = OperatorCodec.encodeCommand(command);
    return ByteBuffer.allocate(Long.BYTES + encoded.length)
        .putLong(OPERATOR_COMMAND_PREFIX)
        .put(encoded)
        .array();
  }

  private SessionTable.Execution applyCommand(
      long index, long logTimeMillis, Payload.Command payload) {
    byte[] command = payload.command();
    long idIndex = renumbered ? index : index - movedOffset;
    if (gaps != null) {
      return gaps.applyCommand(index, index - movedOffset, idIndex, logTimeMillis, payload);
    }
    if (!(payload instanceof Payload.ClientCommand client)) {
      return new SessionTable.Execution(
          AppliedEntry.Disposition.EXECUTED,
          index,
          stateMachine.apply(idIndex, logTimeMillis, command));
    }
    firstExecution.index = idIndex;
    firstExecution.logTimeMillis = logTimeMillis;
    firstExecution.command = command;
    SessionTable.Execution execution =
        sessions.applyCommand(index - movedOffset, client, firstExecution);
    if (execution.disposition() != AppliedEntry.Disposition.DUPLICATE) {
      return execution;
    }
    return new SessionTable.Execution(
        execution.disposition(),
        execution.index(),
        stateMachine.refreshResult(logTimeMillis, command, execution.result()));
  }

  private static Outcome createOutcome(SessionTable.Execution execution) {
    return switch (execution.disposition()) {
      case EXECUTED, DUPLICATE ->
          new Outcome.Written(execution.index(), execution.result().clone());
      case SEQUENCE_REUSED -> new Outcome.SequenceReused();
      case SESSION_EXPIRED -> new Outcome.SessionExpired();
      case PROTOCOL ->
          throw new IllegalStateException("a client command was applied as a protocol entry");
    };
  }
}
