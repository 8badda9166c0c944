package io.sunlog.core.admin;

import io.sunlog.core.execution.Applier;
import io.sunlog.core.model.log.CommandBatch;
import io.sunlog.core.model.log.CommandCursor;
import io.sunlog.core.model.log.SplitScopes;
import io.sunlog.core.model.request.QueryBatch;
import io.sunlog.core.state.context.ReplicaContext;
import io.sunlog.core.tuning.ReadStrategy;
import io.sunlog.core.tuning.ScopeDemand;
import io.sunlog.core.tuning.TuningPolicy;
import io.sunlog.statemachine.StateMachine;
import org.agrona.collections.IntArrayList;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Counts a gateway's arrivals for each scope, and reports them to the leader. Any thread may record
 * arrivals.
 */
public final class ScopeMeter {
  private static final long NO_SLOT = -1;
  private static final long[] NO_SCOPES = {};

  private final Applier applier;
  private final ReplicaContext.Stopwatch sinceReport;
  private final Long2LongHashMap slotsByScope = new Long2LongHashMap(NO_SLOT);
  private final LongArrayList scopes = new LongArrayList();
  private final IntArrayList readCounts = new IntArrayList();
  private final IntArrayList writeCounts = new IntArrayList();
  private TuningPolicy policy;

  public ScopeMeter(ReplicaContext context, Applier applier) {
    policy = applier.getPolicy();
    this.applier = applier;
    sinceReport = context.startStopwatch();
  }

  public synchronized void recordReads(QueryBatch queries) {
    if (policy.allowsStrategy(ReadStrategy.REGIONAL)) {
      for (int slot = 0; slot < queries.getScopeCount(); slot++) {
        if (queries.getScope(slot) != StateMachine.GLOBAL_SCOPE) {
          addCount(readCounts, queries.getScope(slot), queries.getQueryCount(slot));
        }
      }
    }
  }

  /** A split command counts once for each part. Only the caller uses {@code scopeMachine}. */
  public synchronized void recordWrites(CommandBatch commands, StateMachine scopeMachine) {
    if (policy.controllerEnabled()) {
      for (CommandCursor cursor = commands.openCursor(); cursor.moveToNext(); ) {
        long[] partScopes =
            cursor.getScope() == StateMachine.GLOBAL_SCOPE
                ? SplitScopes.listScopes(scopeMachine, cursor.copyCommand())
                : NO_SCOPES;
        if (partScopes.length == 0) {
          addCount(writeCounts, cursor.getScope(), 1);
        }
        for (long scope : partScopes) {
          addCount(writeCounts, scope, 1);
        }
      }
    }
  }

  private void addCount(IntArrayList counts, long scope, int count) {
    int slot = (int) slotsByScope.get(scope);
    if (slot == NO_SLOT) {
      slot = scopes.size();
      if (slot == ScopeDemand.MAX_SCOPE_COUNT) {
        return;
      }
      slotsByScope.put(scope, slot);
      scopes.addLong(scope);
      readCounts.addInt(0);
      writeCounts.addInt(0);
    }
    counts.setInt(slot, counts.getInt(slot) + count);
  }

  /** Returns the arrivals since the last report, or null if there are none or it is too early. */
  public synchronized @Nullable ScopeDemand takeDemandIfDue() {
    policy = applier.getPolicy();
    if (!sinceReport.restartIfElapsed(ScopeDemand.INTERVAL_NANOS) || scopes.isEmpty()) {
      return null;
    }
    ScopeDemand demand =
        new ScopeDemand(scopes.toLongArray(), readCounts.toIntArray(), writeCounts.toIntArray());
    slotsByScope.clear();
    scopes.clear();
    readCounts.clear();
    writeCounts.clear();
    return demand;
  }
}
