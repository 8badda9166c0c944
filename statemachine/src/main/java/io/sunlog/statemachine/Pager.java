package io.sunlog.statemachine;

import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Optional;

/**
 * Moves the named <em>units</em> of a state between its latest snapshot and memory. Whether a unit
 * is resident never changes a result: a command or query loads what it lacks, and blocks meanwhile.
 * A replica avoids that by calling {@link #loadUnit} first, on a thread of its own.
 *
 * <p>Any thread may call a method at any time, unless it says otherwise.
 */
public interface Pager {
  /**
   * Enables eviction above {@code limitBytes}, and makes each later capture a {@link
   * PagedSnapshot}. Only the thread that applies commands may call it.
   */
  void setResidentLimit(long limitBytes);

  /** Provides room on disk for the changes of evicted units. It precedes the first command. */
  default void setSpillFile(SpillFile file) {}

  long getResidentBytes();

  /** Returns the heap of the changes that evicted units and captures keep. */
  default long getUnsavedBytes() {
    return 0;
  }

  /** Returns an upper estimate of the {@link SpillFile}'s size. */
  default long getSpilledBytes() {
    return 0;
  }

  /** Returns whether a unit can be loaded ahead of its use without exceeding the limit by much. */
  boolean hasRoom();

  /** Returns whether every unit is resident. */
  boolean isFullyResident();

  /** Returns true, in nanoseconds, for most scopes whose commands and queries need no load. */
  boolean isScopeResident(long scope);

  /**
   * Hints that an entry up to {@code index} has a command of {@code scope}, so that other units are
   * evicted first. Only one thread may call it.
   */
  default void recordUpcomingScope(long scope, long index) {}

  /** Returns the units to load before {@code command}, or none if it can run without blocking. */
  List<String> findCommandLoads(byte[] command);

  /** As {@link #findCommandLoads}, for a query. */
  List<String> findQueryLoads(byte[] query);

  /** Returns the heap that a load of {@code unit} adds, or 0 if that is unknown. */
  default long getUnitBytes(String unit) {
    return 0;
  }

  /** Returns the heap of the units that {@code command} would load now, or 0 if there are none. */
  default long estimateLoadBytes(byte[] command) {
    return findCommandLoads(command).stream().mapToLong(this::getUnitBytes).sum();
  }

  /** Makes {@code unit} resident if it exists. If that throws, the unit counts as damaged. */
  void loadUnit(String unit) throws IOException;

  /** Also runs {@code progress} after each step, so that a long load is no stalled disk. */
  default void loadUnit(String unit, Runnable progress) throws IOException {
    loadUnit(unit);
    progress.run();
  }

  /** Loads {@code unit} ahead of its use, and only if there is room for it. */
  default void prefetchUnit(String unit, Runnable progress) throws IOException {
    if (hasRoom()) {
      loadUnit(unit, progress);
    }
  }

  /**
   * Evicts other units to make room for the loads of {@code command}, until the next eviction. Only
   * the thread that applies commands may call it, between two.
   */
  default void reserveForCommand(byte[] command) {}

  /**
   * Makes room for the {@code units} of a query, and keeps them from being evicted until the result
   * runs, once and on any thread. It returns nothing if an earlier reservation must end first. Only
   * the thread that applies commands may call it, between two.
   */
  default Optional<Runnable> reserveForQuery(List<String> units) {
    return Optional.of(() -> {});
  }

  /** Evicts down to the limit. Only the thread that applies commands may call it, between two. */
  void evictUnits();

  /** Returns whether a snapshot would free much memory, or replace damaged or outdated bytes. */
  boolean needsSnapshot();

  /** Returns whether further entries must wait for the snapshot of {@link #needsSnapshot}. */
  default boolean isSnapshotOverdue() {
    return false;
  }

  /** Returns the units whose stored bytes are unreadable, and that are not resident. */
  List<StoredUnit> listDamagedUnits();

  /** Returns the bytes of {@code unit} for another replica, unless they differ from those here. */
  Optional<StoredBytes> findStoredBytes(StoredUnit unit);

  /** Replaces a damaged {@code unit} with {@code content}, or throws if that does not match it. */
  void repairUnit(StoredUnit unit, InputStream content) throws IOException;

  /**
   * Deletes the {@link SpillFile} of a state that has been replaced, once no capture is retained.
   */
  default void discardState() {}

  /**
   * Returns the executor of all further commands of this state, which is never saved or queried.
   * Without one, the first command that needs a damaged unit ends such a replay.
   */
  default Optional<PartialReplay> startPartialReplay() {
    return Optional.empty();
  }
}
