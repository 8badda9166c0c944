package io.sunlog.core.execution.machine;

import io.sunlog.core.model.log.CommandBatch;
import io.sunlog.core.model.log.CommandCursor;
import io.sunlog.core.model.log.SplitScopes;
import io.sunlog.statemachine.PendingCommands;
import io.sunlog.statemachine.StateMachine;
import java.util.ArrayDeque;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Commands that may be applied later, under ascending ids: a log's tail, or one grant's intents.
 * They are indexed on demand, so a set without conflict tests costs nothing for each command. Only
 * the owner of the {@link ExecutionState} uses it.
 */
public final class PendingSet {
  private record NumberedBatch(long firstId, CommandBatch commands) {
    long getLastId() {
      return firstId + commands.getCommandCount() - 1;
    }
  }

  private static final long[] NO_SCOPES = {};

  private final ArrayDeque<NumberedBatch> indexedBatches = new ArrayDeque<>();
  private final ArrayDeque<NumberedBatch> newBatches = new ArrayDeque<>();

  /** The id of the first global command of each indexed batch that has one. */
  private final NavigableSet<Long> globalIds = new TreeSet<>();

  /** The state to which {@link #commandsByStripe} belongs. A snapshot install replaces it. */
  private @Nullable ExecutionState indexedState;

  private @Nullable PendingCommands[] commandsByStripe = {};

  /** Adds the commands of {@code batch} under consecutive ids from {@code firstId}. */
  public void addBatch(long firstId, CommandBatch batch) {
    newBatches.addLast(new NumberedBatch(firstId, batch));
  }

  /**
   * Removes the batches that end at or before {@code throughId}, each of which {@code state} has
   * applied or never will.
   */
  public void removeThrough(long throughId, ExecutionState state) {
    switchState(state);
    while (!indexedBatches.isEmpty() && indexedBatches.getFirst().getLastId() <= throughId) {
      NumberedBatch batch = indexedBatches.removeFirst();
      removeCommands(state, batch);
      if (!globalIds.isEmpty() && globalIds.first() <= batch.getLastId()) {
        globalIds.pollFirst();
      }
    }
    while (!newBatches.isEmpty() && newBatches.getFirst().getLastId() <= throughId) {
      newBatches.removeFirst();
    }
  }

  /**
   * Returns the commands for each stripe of {@code state}, with null for none. A stripe's lock
   * guards its element.
   */
  @Nullable PendingCommands[] indexCommands(ExecutionState state) {
    switchState(state);
    for (NumberedBatch batch = newBatches.poll(); batch != null; batch = newBatches.poll()) {
      addCommands(state, batch);
      indexedBatches.addLast(batch);
    }
    return commandsByStripe;
  }

  /** Returns an indexed command up to {@code throughId} that conflicts with every query. */
  long findGlobalConflict(long throughId) {
    return Objects.requireNonNullElse(globalIds.floor(throughId), PendingCommands.NO_CONFLICT);
  }

  /**
   * Starts a new index if a snapshot has replaced the state. The old index keeps its commands,
   * because a query on another thread may still use it with the old state, which never applies
   * them.
   */
  private void switchState(ExecutionState state) {
    if (!state.equals(indexedState)) {
      indexedState = state;
      commandsByStripe = new PendingCommands[state.getLocks().getStripeCount()];
      indexedBatches.reversed().forEach(newBatches::addFirst);
      indexedBatches.clear();
      globalIds.clear();
    }
  }

  private void addCommands(ExecutionState state, NumberedBatch batch) {
    StateMachine stateMachine = state.getStateMachine();
    for (CommandCursor cursor = batch.commands().openCursor(); cursor.moveToNext(); ) {
      long id = batch.firstId() + cursor.getOrdinal();
      long scope = state.findScope(batch.commands(), cursor);
      byte[] command = cursor.copyCommand();
      long[] partScopes = listPartScopes(state, scope, cursor);
      if (partScopes.length > 0) {
        List<byte[]> parts = stateMachine.splitCommand(command);
        for (int index = 0; index < partScopes.length; index++) {
          addCommand(state, partScopes[index], id, parts.get(index));
        }
        continue;
      }
      if (scope == StateMachine.GLOBAL_SCOPE && globalIds.ceiling(batch.firstId()) == null) {
        globalIds.add(id);
      }
      addCommand(state, scope, id, command);
    }
  }

  private void addCommand(ExecutionState state, long scope, long id, byte[] command) {
    ScopeLocks.Stripe stripe = state.getLocks().getStripe(scope);
    stripe.acquireLock();
    try {
      PendingCommands commands = commandsByStripe[stripe.number];
      if (commands == null) {
        commands = state.getStateMachine().createPendingCommands();
        commandsByStripe[stripe.number] = commands;
      }
      commands.addCommand(id, command);
    } finally {
      stripe.releaseLock();
    }
  }

  private void removeCommands(ExecutionState state, NumberedBatch batch) {
    for (CommandCursor cursor = batch.commands().openCursor(); cursor.moveToNext(); ) {
      long id = batch.firstId() + cursor.getOrdinal();
      long scope = state.findScope(batch.commands(), cursor);
      long[] partScopes = listPartScopes(state, scope, cursor);
      if (partScopes.length == 0) {
        removeCommand(state, scope, id);
      }
      for (long partScope : partScopes) {
        removeCommand(state, partScope, id);
      }
    }
  }

  private void removeCommand(ExecutionState state, long scope, long id) {
    ScopeLocks.Stripe stripe = state.getLocks().getStripe(scope);
    stripe.acquireLock();
    try {
      Objects.requireNonNull(commandsByStripe[stripe.number]).removeCommand(id);
    } finally {
      stripe.releaseLock();
    }
  }

  private static long[] listPartScopes(ExecutionState state, long scope, CommandCursor cursor) {
    return scope == StateMachine.GLOBAL_SCOPE
        ? SplitScopes.listScopes(state.getStateMachine(), cursor.copyCommand())
        : NO_SCOPES;
  }
}
