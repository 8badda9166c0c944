package io.sunlog.core.consensus.leader;

import io.sunlog.core.execution.Applier;
import io.sunlog.core.model.log.CommandBatch;
import io.sunlog.core.model.log.CommandCursor;
import io.sunlog.core.model.memory.LoadSizes;
import io.sunlog.statemachine.Pager;
import io.sunlog.statemachine.StateMachine;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the loads of a leader's unapplied commands, for which all later entries wait. Each command
 * counts for what the leader lacks at its append, as its units may be evicted again before the next
 * one runs. See journal/hang-373-cold-writes-delay-a-sale.md.
 */
final class LoadWindow {
  /** For each size class. The last command may exceed it, and each load may cause a reload. */
  private static final long MAX_UNAPPLIED_BYTES = 32 << 20;

  /** The loads that the remaining commands of a batch need. */
  static final class Demand {
    private final long[] bytesByClass = new long[LoadSizes.CLASS_COUNT];
    private final Map<Long, Integer> coldScopeNumbers = new HashMap<>();
    private int admittedCount;
    private int blockedClass = -1;

    /** Returns whether a command must wait. */
    boolean isBlocked() {
      return blockedClass >= 0;
    }

    /** Returns the number of commands before the first one that must wait. */
    int getAdmittedCount() {
      return admittedCount;
    }

    /** Returns the size class of the first command that must wait. */
    int getBlockedClass() {
      return blockedClass;
    }

    /** Returns 0 for all scopes that need no load, and a number of its own for any other. */
    int getScopeNumber(long scope) {
      return coldScopeNumbers.getOrDefault(scope, 0);
    }
  }

  private record Charge(long lastIndex, long[] bytesByClass) {}

  private final Applier applier;
  private final ArrayDeque<Charge> charges = new ArrayDeque<>();
  private final long[] unappliedBytes = new long[LoadSizes.CLASS_COUNT];

  LoadWindow(Applier applier) {
    this.applier = applier;
  }

  /** Returns null if no command of {@code batch} from {@code fromOrdinal} on needs a load. */
  @Nullable Demand measureDemand(CommandBatch batch, int fromOrdinal) {
    Pager pager = applier.getLoads().getPager();
    if (pager == null || pager.isFullyResident() || hasOnlyResidentScopes(pager, batch)) {
      return null;
    }
    releaseCharges();
    Demand demand = new Demand();
    Map<Long, Long> bytesByScope = new HashMap<>();
    for (CommandCursor cursor = batch.openCursor(); cursor.moveToNext(); ) {
      long scope = cursor.getScope();
      if (cursor.getOrdinal() < fromOrdinal
          || (demand.isBlocked() && demand.getScopeNumber(scope) != 0)) {
        continue;
      }
      // Each global command can need other units.
      Long bytes = scope == StateMachine.GLOBAL_SCOPE ? null : bytesByScope.get(scope);
      if (bytes == null) {
        bytes = pager.isScopeResident(scope) ? 0 : pager.estimateLoadBytes(cursor.copyCommand());
        bytesByScope.put(scope, bytes);
      }
      if (bytes > 0) {
        addLoad(demand, scope, Math.max(bytes, LoadSizes.MIN_BYTES));
      }
      demand.admittedCount += demand.isBlocked() ? 0 : 1;
    }
    return demand.coldScopeNumbers.isEmpty() ? null : demand;
  }

  /** Charges the admitted commands of {@code demand}, until {@code lastIndex} is applied. */
  void addCharge(Demand demand, long lastIndex) {
    charges.addLast(new Charge(lastIndex, demand.bytesByClass));
    addBytes(demand.bytesByClass, 1);
  }

  private void addLoad(Demand demand, long scope, long bytes) {
    demand.coldScopeNumbers.putIfAbsent(scope, demand.coldScopeNumbers.size() + 1);
    if (demand.isBlocked()) {
      return;
    }
    int sizeClass = LoadSizes.computeClass(bytes);
    if (unappliedBytes[sizeClass] + demand.bytesByClass[sizeClass] >= MAX_UNAPPLIED_BYTES) {
      demand.blockedClass = sizeClass;
    } else {
      demand.bytesByClass[sizeClass] += bytes;
    }
  }

  private static boolean hasOnlyResidentScopes(Pager pager, CommandBatch batch) {
    for (int slot = 0; slot < batch.getScopeCount(); slot++) {
      if (!pager.isScopeResident(batch.getScope(slot))) {
        return false;
      }
    }
    return true;
  }

  private void releaseCharges() {
    while (!charges.isEmpty() && charges.getFirst().lastIndex() <= applier.getAppliedIndex()) {
      addBytes(charges.removeFirst().bytesByClass(), -1);
    }
  }

  private void addBytes(long[] bytesByClass, int sign) {
    for (int sizeClass = 0; sizeClass < bytesByClass.length; sizeClass++) {
      unappliedBytes[sizeClass] += sign * bytesByClass[sizeClass];
    }
  }
}
