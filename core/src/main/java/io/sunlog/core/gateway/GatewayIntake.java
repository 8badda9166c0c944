package io.sunlog.core.gateway;

import io.sunlog.core.admin.ScopeMeter;
import io.sunlog.core.admin.VersionGate;
import io.sunlog.core.model.log.BatchOrigin;
import io.sunlog.core.model.log.Grant;
import io.sunlog.core.model.support.ByteCounter;
import io.sunlog.core.state.context.LoadMeter;
import io.sunlog.core.state.context.ReplicaContext;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import org.agrona.collections.Long2LongHashMap;

/** The state that a gateway shares with its {@link RequestChannel}s. It is thread-safe. */
public final class GatewayIntake {
  /** The route of the scopes that no grant has. */
  static final long DIRECT_ROUTE = 0;

  /** A number of delivered outcomes, and how many of their callers had left. */
  record Deliveries(long count, long abandonedCount) {}

  final long bootId;
  final int replicaCount;
  final AdmissionGate gate;
  final ColdWriteLimit coldWrites = new ColdWriteLimit();
  final LoadMeter loadMeter;
  final ScopeMeter scopeMeter;
  final StaleReadLimit staleReadLimit = new StaleReadLimit();

  /** The size of the results in all {@link ResultDispatcher}s. */
  final ByteCounter queuedResultBytes = new ByteCounter();

  final long maxResultBytes;

  /** The dispatchers that may hold a part of {@link #queuedResultBytes}, each at most once. */
  final List<ResultDispatcher> activeDispatchers = new ArrayList<>();

  // The protocol thread publishes these. A stale value only groups requests less well.
  volatile long highestKnownCommitIndex;
  volatile long minTokenAgeNanos;
  volatile BlockedScopes blockedScopes = BlockedScopes.NONE;
  private volatile Long2LongHashMap grantIndexesByScope = new Long2LongHashMap(DIRECT_ROUTE);

  volatile VersionGate versionGate = VersionGate.INITIAL;

  private final int self;
  private long lastBatchNumber;
  private long deliveredCount;
  private long abandonedCount;

  public GatewayIntake(ReplicaContext context, LoadMeter loadMeter, ScopeMeter scopeMeter) {
    this.loadMeter = loadMeter;
    this.scopeMeter = scopeMeter;
    self = context.getSelf();
    bootId = context.getBootId();
    replicaCount = context.getReplicaCount();
    gate = new AdmissionGate(context.getLimits());
    maxResultBytes = ResultDispatcher.computeMaxQueuedBytes(context.getLimits());
  }

  /** Calls {@link ResultDispatcher#checkProgress} on the protocol thread. */
  void checkDispatchers() {
    for (ResultDispatcher dispatcher : takeDispatchers()) {
      if (dispatcher.checkProgress()) {
        addDispatcher(dispatcher);
      }
    }
  }

  synchronized void addDispatcher(ResultDispatcher dispatcher) {
    activeDispatchers.add(dispatcher);
  }

  private synchronized List<ResultDispatcher> takeDispatchers() {
    List<ResultDispatcher> taken = List.copyOf(activeDispatchers);
    activeDispatchers.clear();
    return taken;
  }

  /** Counts outcomes that were delivered, {@code newAbandonedCount} after their caller had left. */
  synchronized void recordDeliveries(int newDeliveredCount, int newAbandonedCount) {
    deliveredCount += newDeliveredCount;
    abandonedCount += newAbandonedCount;
  }

  /** Returns the counts since the last call. */
  synchronized Deliveries takeDeliveries() {
    Deliveries deliveries = new Deliveries(deliveredCount, abandonedCount);
    deliveredCount = 0;
    abandonedCount = 0;
    return deliveries;
  }

  synchronized BatchOrigin createOrigin() {
    return new BatchOrigin(self, bootId, ++lastBatchNumber);
  }

  /** Returns the index of the grant that has {@code scope}, or {@link #DIRECT_ROUTE}. */
  long getRoute(long scope) {
    return grantIndexesByScope.get(scope);
  }

  public void publishVersionGate(VersionGate newGate) {
    versionGate = newGate;
  }

  void publishGrants(Collection<Grant> grants) {
    Long2LongHashMap routes = new Long2LongHashMap(DIRECT_ROUTE);
    for (Grant grant : grants) {
      for (long scope : grant.getScopes()) {
        routes.put(scope, grant.getIndex());
      }
    }
    grantIndexesByScope = routes;
  }
}
