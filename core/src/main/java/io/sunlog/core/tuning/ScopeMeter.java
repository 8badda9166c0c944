package io.sunlog.core.tuning;

import io.sunlog.core.apply.Applier;
import io.sunlog.core.clock.CallerTime;
import io.sunlog.core.host.ReplicaContext;
import io.sunlog.core.request.Request;
import io.sunlog.statemachine.StateMachine;
import org.agrona.collections.IntArrayList;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Counts a gateway's arrivals for each scope, and reports them to the leader. It omits the reads
 * that may not use a lease, as no grant would serve them.
 */
public final class ScopeMeter {
  private static final long NO_SLOT = -1;

  private final long bootId;
  private final Applier applier;
  private final ReplicaContext.Stopwatch sinceReport;
  private final Long2LongHashMap slotsByScope = new Long2LongHashMap(NO_SLOT);
  private final LongArrayList scopes = new LongArrayList();
  private final IntArrayList readCounts = new IntArrayList();
  private final IntArrayList writeCounts = new IntArrayList();

  public ScopeMeter(ReplicaContext context, Applier applier) {
    bootId = context.getBootId();
    this.applier = applier;
    sinceReport = context.startStopwatch();
  }

  public void recordArrival(Request request) {
    if (!applier.getPolicy().allowsStrategy(ReadStrategy.REGIONAL)) {
      return;
    }

    long scope =
        switch (request) {
          case Request.Read read when mayUseLease(read) -> applier.getQueryScope(read.query());
          case Request.Write write -> applier.getCommandScope(write.command().command());
          default -> StateMachine.GLOBAL_SCOPE;
        };
    if (scope == StateMachine.GLOBAL_SCOPE) {
      return;
    }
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
    IntArrayList counts = request instanceof Request.Read ? readCounts : writeCounts;
    counts.setInt(slot, counts.getInt(slot) + 1);
  }

  private boolean mayUseLease(Request.Read read) {
    CallerTime callerTime = read.callerTime();
    return applier.getPolicy().leaseMode() == LeaseMode.ALWAYS
        || (callerTime != null && callerTime.isUsableBy(bootId));
  }

  /** Returns the arrivals since the last report, or null if there are none or it is too early. */
  public @Nullable ScopeDemand takeDemandIfDue() {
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
