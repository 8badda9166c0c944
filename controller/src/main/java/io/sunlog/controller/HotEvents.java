package io.sunlog.controller;

import io.sunlog.core.tuning.ScopeDemand;
import io.sunlog.statemachine.StateMachine;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The events that receive the most writes, with their share of each gateway's writes. The shares
 * are multiplied by the {@link Demand}, which follows a step sooner and averages bursts.
 */
final class HotEvents {
  private static final int MAX_EVENT_COUNT = 512;
  private static final int MAX_EXPORTED_COUNT = 32;

  /** An event is tracked from a report in which it has this many writes, and this share of them. */
  private static final int MIN_REPORTED_COUNT = 3;

  private static final double MIN_REPORTED_SHARE = 0.01;
  private static final double RETENTION_SECONDS = 2;

  /**
   * Besides the latest reports, the shares span this many writes. Each gateway keeps its present
   * share of them, so that one whose demand has fallen forgets as fast as the others.
   */
  private static final double RETAINED_WRITE_COUNT = 600;

  /** Messages that follow each other more closely are parts of one report. */
  private static final long MIN_REPORT_INTERVAL_NANOS = ScopeDemand.INTERVAL_NANOS / 5;

  /** One tracked event. */
  static final class Event {
    private final double[] writeCounts;

    /** The time since it was last hot, or prominent in a report. */
    private double idleSeconds;

    int home = Regions.NO_REGION;

    /** The time for which it has been hot with this home. */
    double homeSeconds;

    /** The smoothed writes per second from its home. */
    double homeRate;

    /** The time for which it has been hot, less the time for which it has not. */
    double hotSeconds;

    private Event(int gatewayCount) {
      writeCounts = new double[gatewayCount];
    }

    void recordState(boolean hot, double elapsedSeconds) {
      hotSeconds = Math.max(0, hotSeconds + (hot ? elapsedSeconds : -elapsedSeconds));
      idleSeconds = hot ? 0 : idleSeconds;
    }
  }

  /** What a successor inherits of one event. {@code shares} has an element for each gateway. */
  record State(long scope, int home, double hotSeconds, List<Double> shares) {}

  private final Map<Long, Event> events = new LinkedHashMap<>();
  private final double[] totalCounts;
  private final long[] reportNanos;

  HotEvents(int gatewayCount, List<State> inherited, long nowNanos) {
    double inheritedCount = RETAINED_WRITE_COUNT / gatewayCount;
    totalCounts = new double[gatewayCount];
    reportNanos = new long[gatewayCount];
    Arrays.fill(totalCounts, inherited.isEmpty() ? 0 : inheritedCount);
    Arrays.fill(reportNanos, nowNanos);
    for (State state : inherited) {
      var event = new Event(gatewayCount);
      Arrays.setAll(event.writeCounts, gateway -> inheritedCount * state.shares().get(gateway));
      event.home = state.home();
      event.hotSeconds = state.hotSeconds();
      event.homeSeconds = state.hotSeconds();
      events.put(state.scope(), event);
    }
  }

  /** Returns the events that have been hot and have the highest rates under {@code demand}. */
  List<State> exportState(Demand demand) {
    return events.entrySet().stream()
        .filter(entry -> entry.getValue().hotSeconds > 0)
        .sorted(
            Comparator.comparingDouble(
                entry -> -Arrays.stream(computeWriteRates(entry.getValue(), demand)).sum()))
        .limit(MAX_EXPORTED_COUNT)
        .map(
            entry ->
                new State(
                    entry.getKey(),
                    entry.getValue().home,
                    entry.getValue().hotSeconds,
                    Arrays.stream(computeShares(entry.getValue())).boxed().toList()))
        .toList();
  }

  void recordDemand(int gateway, ScopeDemand report, Demand demand, long nowNanos) {
    double retainedCount =
        RETAINED_WRITE_COUNT
            * demand.writeRates()[gateway]
            / Math.max(1, demand.getTotalWriteRate());
    double scale =
        nowNanos - reportNanos[gateway] < MIN_REPORT_INTERVAL_NANOS
            ? 1
            : Math.min(1, retainedCount / Math.max(1, totalCounts[gateway]));
    reportNanos[gateway] = nowNanos;
    for (Event event : events.values()) {
      event.writeCounts[gateway] *= scale;
    }
    double reportedCount = Arrays.stream(report.writeCounts()).asDoubleStream().sum();
    totalCounts[gateway] = scale * totalCounts[gateway] + reportedCount;
    double minCount = Math.max(MIN_REPORTED_COUNT, MIN_REPORTED_SHARE * reportedCount);
    for (int index = 0; index < report.scopes().length; index++) {
      int count = report.writeCounts()[index];
      if (count > 0 && report.scopes()[index] != StateMachine.GLOBAL_SCOPE) {
        addWrites(report.scopes()[index], gateway, count, count >= minCount);
      }
    }
  }

  /** Returns the events that remain after {@code elapsedSeconds}. */
  Collection<Event> advanceTime(double elapsedSeconds) {
    events.values().forEach(event -> event.idleSeconds += elapsedSeconds);
    events.values().removeIf(event -> event.idleSeconds > RETENTION_SECONDS);
    return events.values();
  }

  void clear() {
    events.clear();
    Arrays.fill(totalCounts, 0);
  }

  /** Returns the writes per second to {@code event} at each gateway. */
  double[] computeWriteRates(Event event, Demand demand) {
    double[] rates = computeShares(event);
    Arrays.setAll(rates, gateway -> rates[gateway] * demand.writeRates()[gateway]);
    return rates;
  }

  private double[] computeShares(Event event) {
    double[] shares = new double[totalCounts.length];
    Arrays.setAll(
        shares, gateway -> event.writeCounts[gateway] / Math.max(1, totalCounts[gateway]));
    return shares;
  }

  private void addWrites(long scope, int gateway, int count, boolean prominent) {
    Event event = events.get(scope);
    if (event == null && prominent) {
      if (events.size() >= MAX_EVENT_COUNT) {
        events.values().removeIf(other -> other.hotSeconds == 0 || other.idleSeconds > 0);
      }
      if (events.size() < MAX_EVENT_COUNT) {
        event = new Event(totalCounts.length);
        events.put(scope, event);
      }
    }
    if (event != null) {
      event.writeCounts[gateway] += count;
      event.idleSeconds = prominent ? 0 : event.idleSeconds;
    }
  }
}
