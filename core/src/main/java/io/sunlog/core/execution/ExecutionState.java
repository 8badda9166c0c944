package io.sunlog.core.execution;

import io.sunlog.core.log.AppliedEntry;
import io.sunlog.core.log.CommandBatch;
import io.sunlog.core.log.CommandCursor;
import io.sunlog.core.log.FeedRecord;
import io.sunlog.core.log.FeedRecordBuilder;
import io.sunlog.core.log.LogEntry;
import io.sunlog.core.log.Payload;
import io.sunlog.core.memory.MemoryUse;
import io.sunlog.core.request.Outcome;
import io.sunlog.core.request.ResultBatch;
import io.sunlog.core.session.SessionTable;
import io.sunlog.statemachine.Snapshot;
import io.sunlog.statemachine.StateMachine;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The state machine and the sessions. One thread at a time owns them, and makes all calls. */
public final class ExecutionState {
  private static final byte[] NO_RESULT = {};

  /** The parts of a snapshot that this state contributes. */
  public record Capture(
      Payload.@Nullable MemoryBudget budget, Snapshot sessions, Snapshot stateMachine) {}

  private final SessionTable sessions;
  private final StateMachine stateMachine;
  private final ScopeLocks locks;
  private final FeedRecordBuilder feedRecord = new FeedRecordBuilder();
  private Payload.@Nullable MemoryBudget budget;

  public ExecutionState(SessionTable sessions, StateMachine stateMachine) {
    this.sessions = sessions;
    this.stateMachine = stateMachine;
    locks = new ScopeLocks(stateMachine);
  }

  public void applyBudget(Payload.MemoryBudget newBudget) {
    budget = newBudget;
    stateMachine.setMemoryBudget(newBudget.stateBytes());
    sessions.setMemoryBudget(newBudget.sessionBytes());
  }

  public MemoryUse measureMemoryUse() {
    return new MemoryUse(stateMachine.getModelledBytes(), sessions.getModelledBytes(), budget);
  }

  public List<byte[]> getDueCommands(long logTimeMillis) {
    return List.copyOf(stateMachine.getDueCommands(logTimeMillis));
  }

  public Capture captureSnapshot() {
    return new Capture(budget, sessions.captureSnapshot(), captureStateMachine());
  }

  public Snapshot captureStateMachine() {
    return stateMachine.captureSnapshot();
  }

  /**
   * Applies {@code entry}, and adds its commands' outcomes to {@code outcomes} unless it is null.
   */
  public FeedRecord applyEntry(LogEntry entry, @Nullable ResultBatch outcomes) {
    CommandBatch batch = entry.getBatch();
    if (batch == null) {
      applyProtocolEntry(entry);
      return feedRecord.build(entry);
    }
    long firstIndex = entry.getFirstIndex();
    long logTimeMillis = entry.getLogTimeMillis();
    for (CommandCursor cursor = batch.openCursor(); cursor.moveToNext(); ) {
      long index = firstIndex + cursor.getOrdinal();
      ScopeLocks.Stripe stripe = findStripe(batch, cursor);
      SessionTable.Execution execution;
      synchronized (stripe) {
        stripe.lastIndex = ScopeLocks.INCOMPLETE;
        execution = applyCommand(index, logTimeMillis, cursor.toPayload());
        stripe.lastIndex = index;
      }
      feedRecord.addResult(execution.disposition(), execution.result());
      if (outcomes != null) {
        outcomes.addOutcome(cursor.getPosition(), createOutcome(execution));
      }
    }
    return feedRecord.build(entry);
  }

  StateMachine getStateMachine() {
    return stateMachine;
  }

  ScopeLocks getLocks() {
    return locks;
  }

  /** Returns the stripe of the command at {@code cursor} in {@code batch}. */
  ScopeLocks.Stripe findStripe(CommandBatch batch, CommandCursor cursor) {
    return locks.getStripe(
        batch.getScopeCount() > 0
            ? cursor.getScope()
            : stateMachine.getCommandScope(cursor.copyCommand()));
  }

  private void applyProtocolEntry(LogEntry entry) {
    switch (entry.decodePayload()) {
      case Payload.Recovery _ -> sessions.expireThrough(entry.getFirstIndex() - 1);
      case Payload.MemoryBudget newBudget -> applyBudget(newBudget);
      default -> {}
    }
    feedRecord.addResult(AppliedEntry.Disposition.PROTOCOL, NO_RESULT);
  }

  private SessionTable.Execution applyCommand(
      long index, long logTimeMillis, Payload.Command payload) {
    byte[] command = payload.command();
    if (!(payload instanceof Payload.ClientCommand client)) {
      return new SessionTable.Execution(
          AppliedEntry.Disposition.EXECUTED,
          index,
          stateMachine.apply(index, logTimeMillis, command));
    }
    SessionTable.Execution execution =
        sessions.applyCommand(
            index, client, () -> stateMachine.apply(index, logTimeMillis, command));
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
      case EXECUTED, DUPLICATE -> new Outcome.Written(execution.index(), execution.result());
      case SEQUENCE_REUSED -> new Outcome.SequenceReused();
      case SESSION_EXPIRED -> new Outcome.SessionExpired();
      case PROTOCOL ->
          throw new IllegalStateException("a client command was applied as a protocol entry");
    };
  }
}
