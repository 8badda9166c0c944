package io.sunlog.core.tuning;

import io.sunlog.core.apply.Applier;
import io.sunlog.core.host.ReplicaContext;
import io.sunlog.core.request.Request;
import io.sunlog.statemachine.StateMachine;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Counts a gateway's arrivals for each scope, and reports them to the leader. */
public final class ScopeMeter {
  private static final class Counts {
    int readCount;
    int writeCount;
  }

  private final Applier applier;
  private final ReplicaContext.Stopwatch sinceReport;
  private final Map<Long, Counts> countsByScope = new LinkedHashMap<>();

  public ScopeMeter(ReplicaContext context, Applier applier) {

    this.applier = applier;
    sinceReport = context.startStopwatch();
  }

  public void recordArrival(Request request) {
    if (!applier.getPolicy().allowsStrategy(ReadStrategy.REGIONAL)) {
      return;
    }
    
    long scope =
        switch (request) {
          case Request.Read read -> applier.getQueryScope(read.query());
          case Request.Write write -> applier.getCommandScope(write.command().command());
          default -> StateMachine.GLOBAL_SCOPE;
        };
    if (scope == StateMachine.GLOBAL_SCOPE) {
      return;
    }
    Counts counts =
        countsByScope.size() < ScopeDemand.MAX_SCOPE_COUNT
            ? countsByScope.computeIfAbsent(scope, _ -> new Counts())
            : countsByScope.get(scope);
    if (counts == null) {
      return;
    }
    if (request instanceof Request.Read) {
      counts.readCount++;
    } else {
      counts.writeCount++;
    }
  }

  /** Returns the arrivals since the last report, or null if there are none or it is too early. */
  public @Nullable ScopeDemand takeDemandIfDue() {
    if (!sinceReport.restartIfElapsed(ScopeDemand.INTERVAL_NANOS) || countsByScope.isEmpty()) {
      return null;
    }
    ScopeDemand demand =
        new ScopeDemand(
            countsByScope.keySet().stream().mapToLong(Long::longValue).toArray(),
            countsByScope.values().stream().mapToInt(counts -> counts.readCount).toArray(),
            countsByScope.values().stream().mapToInt(counts -> counts.writeCount).toArray());
    countsByScope.clear();
    return demand;
  }
}
