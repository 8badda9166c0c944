package io.sunlog.statemachine;

/**
 * A set of commands that may be applied later, in any order, each at most once, or never. It tells
 * whether a query can be answered without waiting for them.
 *
 * <p>A set may hold commands of one scope or of many. It belongs to the {@link StateMachine} that
 * created it, and calls on the two overlap only as {@link StateMachine#supportsConcurrentQueries}
 * allows. Calls on one set never overlap. {@link StateMachine#apply} may run between any two calls,
 * for commands that are in the set or not.
 */
public interface PendingCommands {
  /** The result of {@link #findConflict} that permits an immediate answer. */
  long NO_CONFLICT = 0;

  /**
   * Adds {@code command} under an {@code id} that is positive and above every earlier one, except
   * that the {@link StateMachine#splitCommand parts} of a command share its id.
   */
  void addCommand(long id, byte[] command);

  /** Removes the command or the parts with {@code id}, if they are in the set. */
  void removeCommand(long id);

  /**
   * Returns {@link #NO_CONFLICT} only if every subset and order of the commands with ids up to
   * {@code throughId} leaves the present answer to {@code query} unchanged. Otherwise it returns
   * the id of one of those commands, preferably the last that conflicts.
   *
   * <p>A verdict rests on the applied state, so the caller tests again once the returned command
   * has been removed. A wrong {@link #NO_CONFLICT} causes a stale read; a needless conflict only
   * delays one. A call must take bounded time, whatever the size of the set. An exception counts as
   * a conflict with all of those commands, and must leave the set intact.
   *
   * @param query a query whose scope is not {@link StateMachine#GLOBAL_SCOPE}
   */
  long findConflict(byte[] query, long throughId);

  /** Returns whether {@link #findConflict} finds a conflict in the whole set. */
  default boolean canChangeAnswer(byte[] query) {
    return findConflict(query, Long.MAX_VALUE) != NO_CONFLICT;
  }
}
