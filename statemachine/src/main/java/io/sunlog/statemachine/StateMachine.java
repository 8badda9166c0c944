package io.sunlog.statemachine;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongUnaryOperator;

/**
 * The application state that a log replicates.
 *
 * <p>Calls on one instance never overlap, unless it {@link #supportsConcurrentQueries}, and each
 * sees the effects of the earlier ones, but they may come from different threads. No method may
 * block, read a clock or modify its arguments. Commands, queries and results are byte strings in
 * the application's own encoding. The replica copies each result, so the state machine may reuse
 * its array.
 */
public interface StateMachine {
  /**
   * The scope of a query that any command can affect, or of a command that can affect any query.
   */
  long GLOBAL_SCOPE = 0;

  /** The version of a state machine, a command or a query that states no other. */
  int INITIAL_VERSION = 1;

  /**
   * Executes a committed command. The result must depend only on the arguments and on earlier
   * commands. A command that cannot be executed returns a result that says so; an exception stops
   * the replica.
   *
   * @param index the log index at which the command was appended: increasing, with gaps
   * @param logTimeMillis the command's log time: never decreasing, and never faster than real time
   */
  byte[] apply(long index, long logTimeMillis, byte[] command);

  /**
   * Announces {@code commands}, which {@link #apply} probably gets next, as the same arrays. The
   * state machine may decode them and load their state into the processor's cache, where the misses
   * of several commands can overlap. It must not change the state or throw, and no result may
   * depend on it. The call holds no lock on a scope.
   *
   * @param scopes the {@link #getCommandScope} of each command
   */
  default void prefetchCommands(byte[][] commands, long[] scopes) {}

  /**
   * Returns the answer to a resend of {@code command}, whose execution returned {@code
   * firstResult}, without changing the state. Override it to update a part of a result that ages,
   * such as a remaining time.
   *
   * @param logTimeMillis the log time of the resend's entry
   */
  default byte[] refreshResult(long logTimeMillis, byte[] command, byte[] firstResult) {
    return firstResult;
  }

  /**
   * Returns {@code command} with {@code moveIndex} applied to each log index that it names,
   * computed without state. A disaster recovery executes the last commands of a log with new
   * indexes if a release before protocol 4 wrote them, so later commands need no case. Return
   * {@code command} if it names no id that {@link #apply} derives from its {@code index}.
   *
   * @throws UnsupportedOperationException by default, so that a recovery with such commands is
   *     refused instead of changing their results
   */
  default byte[] moveCommand(byte[] command, LongUnaryOperator moveIndex) {
    throw new UnsupportedOperationException(
        getClass().getName()
            + " must override moveCommand, and return the command if it names no log index");
  }

  /**
   * Sets the {@link #getModelledBytes modelled size} from which {@link #apply} should refuse
   * commands that add to it. The budget comes from a log entry, so results may depend on it. There
   * is none before the first call. A snapshot need not store it: the call is repeated after a
   * restore.
   */
  default void setMemoryBudget(long budgetBytes) {}

  /**
   * Returns an estimate of the state's heap, or with a {@link #setDiskBudget disk budget} of its
   * stored size, in constant time. It must depend only on the applied commands, also after a
   * restore.
   */
  default long getModelledBytes() {
    return 0;
  }

  /**
   * Sets the {@link #getModelledBytes modelled size} that fits the smallest disk, or 0 if that is
   * unknown. With it, a state machine that has a {@link Pager} should apply the {@link
   * #setMemoryBudget memory budget} only to what it cannot evict. The call accompanies that one.
   */
  default void setDiskBudget(long budgetBytes) {}

  /** Returns the same pager at each call, or nothing if the whole state stays in memory. */
  default Optional<Pager> getPager() {
    return Optional.empty();
  }

  /**
   * Returns the highest version that this code implements; it also implements all lower ones. Raise
   * it with each new command, query, rule or snapshot format. The log enables a version once all
   * replicas implement it, and older code then refuses to run. The result must be constant.
   */
  default int getVersion() {
    return INITIAL_VERSION;
  }

  /**
   * Returns the version that introduced {@code command}, computed without state. A gateway refuses
   * the command until that version is enabled, so older code never receives it.
   */
  default int getCommandVersion(byte[] command) {
    return INITIAL_VERSION;
  }

  /** As {@link #getCommandVersion}, for a query, which another replica may have to answer. */
  default int getQueryVersion(byte[] query) {
    return INITIAL_VERSION;
  }

  /**
   * Reports that all replicas implement {@code version}. Only from then on may existing commands
   * follow that version's rules, and due commands and snapshots use its formats. The version comes
   * from a log entry, so results may depend on it. It is {@link #INITIAL_VERSION} before the first
   * call, and never decreases. A snapshot need not store it: the call is repeated after a restore.
   */
  default void enableVersion(int version) {}

  /**
   * Answers {@code query} from the applied state, without changing it. An exception or a null
   * result fails only this request.
   */
  byte[] executeQuery(byte[] query);

  /**
   * Returns whether a busy replica may call {@link #executeQuery} and {@link
   * PendingCommands#findConflict} on several threads, for queries that have a scope other than
   * {@link #GLOBAL_SCOPE}. Such a call holds a lock on its scope, and so does each call that has a
   * command of that scope or applies a global one. It may overlap with any other call, including
   * {@link #getDueCommands}, {@link #captureSnapshot} and a global query. The result must be
   * constant.
   */
  default boolean supportsConcurrentQueries() {
    return false;
  }

  /**
   * Returns the scope of {@code command}, computed without state. Unless that is {@link
   * #GLOBAL_SCOPE}, the command affects only queries of its own scope and global ones.
   */
  default long getCommandScope(byte[] command) {
    return GLOBAL_SCOPE;
  }

  /**
   * Narrows a command of the {@link #GLOBAL_SCOPE} to some scopes. It returns, computed without
   * state, commands of other scopes, so that applying {@code command} has the effect of some of
   * those <em>parts</em>. The replica locks, routes and tests conflicts by the parts, and applies
   * only {@code command}. Without parts, the command can affect every query.
   */
  default List<byte[]> splitCommand(byte[] command) {
    return List.of();
  }

  /**
   * Returns an upper estimate of the time in which {@link #apply} executes {@code command}, plus 10
   * ns for each byte of its result, or 0 if there is none. It is computed without state, must not
   * throw, and affects no result. The leader limits its unapplied commands by their time. Without
   * an estimate it measures the commands that have the same first byte and a similar length, so a
   * sudden burst of them needs a few more round trips.
   */
  default long estimateCommandNanos(byte[] command) {
    return 0;
  }

  /** Returns the scope of {@code query}, computed without state. */
  default long getQueryScope(byte[] query) {
    return GLOBAL_SCOPE;
  }

  /**
   * Returns an empty set of pending commands. By default a command conflicts with every query of
   * its scope; a more precise test lets more reads be answered without waiting.
   */
  default PendingCommands createPendingCommands() {
    return new PendingCommandsByScope(this);
  }

  /**
   * Returns a bounded list of the commands that are due at {@code logTimeMillis}, such as expiries,
   * without changing the replicated state. The leader appends them, and calls again after they are
   * applied. Other commands may be applied first, so {@link #apply} must check that they are still
   * due.
   */
  default List<byte[]> getDueCommands(long logTimeMillis) {
    return List.of();
  }

  /**
   * Like {@link #getDueCommands(long)}, but may omit the commands of {@code pendingScopes}, which
   * the leader discards because earlier ones are still on their way to the log. They then do not
   * use up the list's bound.
   */
  default List<byte[]> getDueCommands(long logTimeMillis, Set<Long> pendingScopes) {
    return getDueCommands(logTimeMillis);
  }

  /** Returns, in constant time, what the applied commands have scheduled by the wall clock. */
  default Timetable getTimetable() {
    return Timetable.EMPTY;
  }

  /**
   * Like {@link #getDueCommands(long, Set)}, for commands that are due at a wall time. The leader
   * proposes them from {@link Timetable#nextDueMillis} on, and shortly before that counts those of
   * a later time. {@link #apply} gets no wall time, so a command should name the time for which it
   * was scheduled.
   *
   * @param wallTimeMillis the median of the replicas' wall clocks, which can decrease
   */
  default List<byte[]> getTimetableCommands(long wallTimeMillis, Set<Long> pendingScopes) {
    return List.of();
  }

  /**
   * Captures the current state quickly, without copying it. Another thread writes the result while
   * {@link #apply} continues. A backup may write an earlier capture at the same time. The thread
   * that restores a state also captures it once, to learn which {@link Snapshot#getParts} are on
   * disk.
   */
  Snapshot captureSnapshot();

  /**
   * Returns whether states that applied the same commands write the same snapshot bytes, also after
   * a restore. An upgrade then detects a replica that has diverged. The result must be constant.
   */
  default boolean hasCanonicalSnapshot() {
    return false;
  }
}
