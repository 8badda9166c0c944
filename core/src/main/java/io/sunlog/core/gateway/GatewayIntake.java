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

  final long bootId;
  final int replicaCount;
  final Credits credits;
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
  private volatile Long2LongHashMap grantIndexesByScope = new Long2LongHashMap(DIRECT_ROUTE);

  volatile VersionGate versionGate = VersionGate.INITIAL;

  private final int self;
  private long lastBatchNumber;

  public GatewayIntake(ReplicaContext context, LoadMeter loadMeter, ScopeMeter scopeMeter) {
    this.loadMeter = loadMeter;
    this.scopeMeter = scopeMeter;
    self = context.getSelf();
    bootId = context.getBootId();
    replicaCount = context.getReplicaCount();
    credits = new Credits(context.getLimits());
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

  synchronized BatchOrigin createOrigin() {
    return new BatchOrigin(self, bootId, ++lastBatchNumber);
  }

  /** Returns the index of the grant that has {@code scope}, or {@link #DIRECT_ROUTE}. */
  long getRoute(long scope) {
    return grantIndexesByScope.get(scope);
  }

  public void publishVersionGate(VersionGate gate) {
    versionGate = gate;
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
