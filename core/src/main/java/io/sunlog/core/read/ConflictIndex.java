package io.sunlog.core.read;

import io.sunlog.core.apply.Applier;
import io.sunlog.core.log.LogListener;
import io.sunlog.core.log.LogPosition;
import io.sunlog.core.log.Payload;
import io.sunlog.core.log.ReplicatedLog;
import io.sunlog.statemachine.StateMachine;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The unapplied commands by scope. It is built on demand, so it is free without quorum reads. */
final class ConflictIndex implements LogListener {
  static final long NO_CONFLICT = 0;

  /**
   * The tests between two calls of {@link #renewBudget}. After an outage, every pending read would
   * otherwise be tested against a long backlog, and stop the protocol thread for seconds.
   */
  private static final int TEST_BUDGET = 16_384;

  private record UnappliedCommand(long index, long scope, byte[] command) {}

  private final ReplicatedLog log;
  private final Applier applier;
  private final ArrayDeque<UnappliedCommand> commands = new ArrayDeque<>();
  private final Map<Long, ArrayDeque<UnappliedCommand>> commandsByScope = new HashMap<>();
  private long lastIndexed;
  private int remainingTests;

  ConflictIndex(ReplicatedLog log, Applier applier) {
    this.log = log;
    this.applier = applier;
  }

  void renewBudget() {
    remainingTests = TEST_BUDGET;
  }

  /**
   * Returns the last index up to {@code throughIndex}, which is unapplied, whose entry could change
   * the answer to {@code query}, or {@link #NO_CONFLICT}. Without budget it assumes a conflict.
   */
  long findLastConflict(byte @Nullable [] query, long throughIndex) {
    StateMachine stateMachine = applier.getState().getStateMachine();
    long scope = query == null ? StateMachine.GLOBAL_SCOPE : stateMachine.getQueryScope(query);
    if (query == null || scope == StateMachine.GLOBAL_SCOPE) {
      return throughIndex;
    }
    removeAppliedCommands();
    addCommandsThrough(throughIndex, stateMachine);
    ArrayDeque<UnappliedCommand> candidates = commandsByScope.get(scope);
    if (candidates != null) {
      for (UnappliedCommand candidate : candidates.reversed()) {
        if (remainingTests == 0) {
          return throughIndex;
        }
        remainingTests--;
        if (candidate.index() <= throughIndex
            && stateMachine.hasConflict(candidate.command(), query)) {
          return candidate.index();
        }
      }
    }
    return NO_CONFLICT;
  }

  @Override
  public void onTruncated(long fromIndex) {
    clear();
  }

  @Override
  public void onReset(LogPosition base) {
    clear();
  }

  private void clear() {
    commands.clear();
    commandsByScope.clear();
    lastIndexed = 0;
  }

  private void removeAppliedCommands() {
    while (!commands.isEmpty() && commands.getFirst().index() <= applier.getAppliedIndex()) {
      long scope = commands.removeFirst().scope();
      ArrayDeque<UnappliedCommand> sameScope = Objects.requireNonNull(commandsByScope.get(scope));
      sameScope.removeFirst();
      if (sameScope.isEmpty()) {
        commandsByScope.remove(scope);
      }
    }
  }

  private void addCommandsThrough(long throughIndex, StateMachine stateMachine) {
    lastIndexed = Math.max(lastIndexed, applier.getAppliedIndex());
    while (lastIndexed < throughIndex) {
      lastIndexed++;
      byte[] command =
          switch (log.getEntry(lastIndexed).decodePayload()) {
            case Payload.ClientCommand client -> client.command();
            case Payload.ScheduledCommand scheduled -> scheduled.command();
            default -> null;
          };
      if (command != null) {
        UnappliedCommand unapplied =
            new UnappliedCommand(lastIndexed, stateMachine.getCommandScope(command), command);
        commands.addLast(unapplied);
        commandsByScope
            .computeIfAbsent(unapplied.scope(), _ -> new ArrayDeque<>())
            .addLast(unapplied);
      }
    }
  }
}
