package io.sunlog.controller;

import io.sunlog.controller.Explanation.Decision;
import io.sunlog.core.model.quorum.Membership;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What one leader passes to the next. It holds durations, and no clock readings.
 *
 * @param leader the replica that made the last plan, or {@link Membership#NO_REPLICA}
 * @param manualSeconds the time for which {@code manualLeader} still keeps the leadership
 */
record ControllerState(
    int leader,
    DemandEstimator.State demand,
    SaleTracker.State openSales,
    List<FailureTracker.History> failures,
    List<RegionOutages.History> outages,
    OverloadTracker.State overload,
    DecisionTimers.State timers,
    @Nullable Transition transition,
    int manualLeader,
    double manualSeconds,
    int quorumReaders,
    List<Announcements.Sale> sales,
    List<Decision> decisions) {
  private static final int VERSION = 4;
  private static final int MAX_ENCODED_BYTES = 64 * 1024;

  ControllerState {
    Objects.requireNonNull(demand.gateways());
    Objects.requireNonNull(demand.bursts());
    outages = List.copyOf(outages);
    failures = List.copyOf(failures);
    sales = List.copyOf(sales);
    decisions = List.copyOf(decisions);
  }

  static ControllerState createInitial(int replicaCount, int regionCount) {
    return new ControllerState(
        Membership.NO_REPLICA,
        DemandEstimator.createInitialState(replicaCount),
        SaleTracker.createInitialState(regionCount),
        FailureTracker.createInitialState(replicaCount),
        RegionOutages.createInitialState(regionCount),
        OverloadTracker.createInitialState(replicaCount),
        DecisionTimers.createInitialState(regionCount),
        null,
        Membership.NO_REPLICA,
        0,
        0,
        List.of(),
        List.of());
  }

  /** Returns the initial state if {@code bytes} is malformed or belongs to another layout. */
  static ControllerState decodeOrCreate(byte[] bytes, int replicaCount, int regionCount) {
    ControllerState state;
    try {
      state = RecordCodec.decodeRecord(VERSION, ControllerState.class, bytes);
    } catch (IllegalArgumentException malformed) {
      return createInitial(replicaCount, regionCount);
    }
    boolean compatible =
        state.demand.gateways().size() == replicaCount
            && state.demand.bursts().size() == replicaCount
            && state.openSales.isCompatibleWith(replicaCount, regionCount)
            && state.failures.size() == replicaCount
            && state.outages.size() == regionCount
            && state.leader >= Membership.NO_REPLICA
            && state.leader < replicaCount
            && state.overload.baselinesMs().size() == replicaCount * replicaCount
            && state.timers.regions().size() == regionCount
            && state.sales.stream()
                .allMatch(sale -> sale.region() >= 0 && sale.region() < regionCount)
            && state.decisions.size() <= DecisionHistory.MAX_DECISION_COUNT;
    return compatible ? state : createInitial(replicaCount, regionCount);
  }

  /** Returns the part that stays valid after an election, when this state may be old. */
  ControllerState discardVolatileState() {
    return new ControllerState(
        leader,
        demand.discardRates(),
        openSales,
        failures,
        outages,
        overload,
        DecisionTimers.createInitialState(timers.regions().size()),
        null,
        Membership.NO_REPLICA,
        0,
        quorumReaders,
        sales,
        decisions);
  }

  /** Omits the oldest decisions if long names would exceed the size limit. */
  byte[] encode() {
    byte[] bytes = RecordCodec.encodeRecord(VERSION, this);
    if (bytes.length <= MAX_ENCODED_BYTES || decisions.isEmpty()) {
      return bytes;
    }
    List<Decision> newer = decisions.subList((decisions.size() + 1) / 2, decisions.size());
    return new ControllerState(
            leader,
            demand,
            openSales,
            failures,
            outages,
            overload,
            timers,
            transition,
            manualLeader,
            manualSeconds,
            quorumReaders,
            sales,
            newer)
        .encode();
  }
}
