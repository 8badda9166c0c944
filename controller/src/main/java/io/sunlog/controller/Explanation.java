package io.sunlog.controller;

import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * The reasons for the controller's present plan.
 *
 * @param objective the value of the setting {@code objective}
 * @param closedLoop whether {@code demand} is corrected for clients that wait for each answer
 * @param present the plan in force, or null before the leader's first observation
 * @param best the cheapest permitted plan, or null before the leader's first observation
 * @param observed each region's measured latencies and open grants
 * @param waitingFor the condition that the next change depends on
 * @param avoidedReplicas the replicas that failed too recently to receive the leadership
 * @param decisions the latest decisions, oldest first
 */
public record Explanation(
    boolean controllerEnabled,
    String objective,
    Pins pins,
    boolean closedLoop,
    List<RegionDemand> demand,
    List<OpenSale> openSales,
    @Nullable PlanEstimate present,
    @Nullable PlanEstimate best,
    List<RegionObservation> observed,
    String waitingFor,
    List<String> avoidedReplicas,
    List<AnnouncedSale> announcedSales,
    List<Decision> decisions) {
  private static final int VERSION = 2;

  /** The operator's pins. An empty list or null pins nothing. */
  public record Pins(
      List<String> leaders, @Nullable Integer replicationQuorum, @Nullable String readStrategy) {}

  /** An announced sale. {@code opensInSeconds} is negative once it has opened. */
  public record AnnouncedSale(String region, double opensInSeconds) {}

  /**
   * A sale that the demand shows.
   *
   * @param region its home
   * @param writeMs the predicted latency of the writes from its home, under the present plan
   * @param bestPlanWriteMs the same under the best plan
   */
  public record OpenSale(
      String region,
      int eventCount,
      double writesPerSecond,
      double writeMs,
      double bestPlanWriteMs) {}

  /** The estimated offered load of one region. */
  public record RegionDemand(String region, double readsPerSecond, double writesPerSecond) {}

  /**
   * One region's measured mean latencies, each null without answers, and the grants it holds.
   *
   * @param witnesses the replicas that confirm any of those grants, their holders included
   */
  public record RegionObservation(
      String region,
      @Nullable Double readMs,
      @Nullable Double writeMs,
      int grantCount,
      int grantedScopeCount,
      List<String> witnesses) {}

  /** The predicted mean latencies of one region. {@code readStrategy} is for ungranted scopes. */
  public record RegionLatency(String region, double readMs, double writeMs, String readStrategy) {}

  /**
   * A plan and its predictions.
   *
   * @param meanLatencyMs the mean over all operations, a write weighing 4 reads
   * @param costMs the minimised value: that mean with penalties for the slower writes of a dominant
   *     region and of the slowest sale
   */
  public record PlanEstimate(
      String leader,
      int replicationQuorum,
      int readQuorum,
      double meanLatencyMs,
      double costMs,
      List<RegionLatency> regions) {}

  /**
   * One change of leader or replication quorum.
   *
   * @param predictedGainMs the predicted decrease of the weighted mean latency
   * @param latencyBeforeMs the weighted mean latency that the gateways measured before the change
   * @param observedGainMs its measured decrease, or null if it has not been measured
   */
  public record Decision(
      double ageSeconds,
      String reason,
      String previousLeader,
      int previousReplicationQuorum,
      String leader,
      int replicationQuorum,
      List<RegionDemand> demand,
      double predictedGainMs,
      @Nullable Double latencyBeforeMs,
      @Nullable Double observedGainMs) {}

  /**
   * Decodes a result of {@link AdaptiveController#explainPlan}.
   *
   * @throws IllegalArgumentException if {@code bytes} is malformed or has another version
   */
  public static Explanation decode(byte[] bytes) {
    return RecordCodec.decodeRecord(VERSION, Explanation.class, bytes);
  }

  byte[] encode() {
    return RecordCodec.encodeRecord(VERSION, this);
  }

  /** Returns a multi-line report for a terminal. */
  public String toText() {
    var text = new StringBuilder();
    text.append("Controller: ").append(controllerEnabled ? "running\n" : "paused\n");
    text.append("Objective: ").append(objective).append('\n');
    text.append("Pins: leader ")
        .append(pins.leaders().isEmpty() ? "auto" : String.join(" or ", pins.leaders()))
        .append(", replication quorum ")
        .append(pins.replicationQuorum() == null ? "auto" : pins.replicationQuorum().toString())
        .append(", read strategy ")
        .append(pins.readStrategy() == null ? "auto" : pins.readStrategy());
    text.append("\nWaiting for: ").append(waitingFor).append('\n');
    if (!avoidedReplicas.isEmpty()) {
      text.append("Avoided after a failure: ").append(String.join(", ", avoidedReplicas));
      text.append('\n');
    }
    for (AnnouncedSale sale : announcedSales) {
      text.append(
          String.format(
              Locale.ROOT, "Announced: %s in %.0f s\n", sale.region(), sale.opensInSeconds()));
    }
    text.append(closedLoop ? "\nDemand (closed-loop clients):\n" : "\nDemand:\n");
    appendDemand(text, "  ", demand);
    appendSales(text);
    appendPlan(text, "Present", present);
    appendObservations(text);
    appendPlan(text, "Best", best);
    text.append(decisions.isEmpty() ? "\nDecisions: none\n" : "\nDecisions, newest first:\n");
    decisions.reversed().forEach(decision -> appendDecision(text, decision));
    return text.toString();
  }

  private void appendSales(StringBuilder text) {
    text.append(openSales.isEmpty() ? "\nOpen sales: none\n" : "\nOpen sales:\n");
    for (OpenSale sale : openSales) {
      text.append(
          String.format(
              Locale.ROOT,
              "  %-14s %8.0f writes/s on %d hot event%s; predicted write %.1f ms, best plan %.1f"
                  + " ms\n",
              sale.region(),
              sale.writesPerSecond(),
              sale.eventCount(),
              sale.eventCount() == 1 ? "" : "s",
              sale.writeMs(),
              sale.bestPlanWriteMs()));
    }
  }

  private void appendObservations(StringBuilder text) {
    text.append(observed.isEmpty() ? "" : "\nObserved:\n");
    for (RegionObservation region : observed) {
      text.append(
          String.format(
              Locale.ROOT,
              "  %-14s write %9s   read %9s   holds %d scopes in %d grants%s\n",
              region.region(),
              formatLatency(region.writeMs()),
              formatLatency(region.readMs()),
              region.grantedScopeCount(),
              region.grantCount(),
              region.witnesses().isEmpty()
                  ? ""
                  : ", confirmed by " + String.join(", ", region.witnesses())));
    }
  }

  private static String formatLatency(@Nullable Double milliseconds) {
    return milliseconds == null ? "-" : String.format(Locale.ROOT, "%.1f ms", milliseconds);
  }

  private static void appendDemand(StringBuilder text, String indent, List<RegionDemand> demand) {
    for (RegionDemand region : demand) {
      text.append(
          String.format(
              Locale.ROOT,
              "%s%-14s %8.0f reads/s %8.0f writes/s\n",
              indent,
              region.region(),
              region.readsPerSecond(),
              region.writesPerSecond()));
    }
  }

  private static void appendPlan(StringBuilder text, String title, @Nullable PlanEstimate plan) {
    if (plan == null) {
      return;
    }
    text.append(
        String.format(
            Locale.ROOT,
            "\n%s plan: leader %s, w=%d, r=%d; predicted mean %.1f ms, cost %.1f ms\n",
            title,
            plan.leader(),
            plan.replicationQuorum(),
            plan.readQuorum(),
            plan.meanLatencyMs(),
            plan.costMs()));
    for (RegionLatency region : plan.regions()) {
      text.append(
          String.format(
              Locale.ROOT,
              "  %-14s write %6.1f ms   read %6.1f ms (%s)\n",
              region.region(),
              region.writeMs(),
              region.readMs(),
              region.readStrategy()));
    }
  }

  private static void appendDecision(StringBuilder text, Decision decision) {
    Double observed = decision.observedGainMs();
    text.append(
        String.format(
            Locale.ROOT,
            "  %.0f s ago: %s w=%d -> %s w=%d (%s); predicted gain %.1f ms, observed %s\n",
            decision.ageSeconds(),
            decision.previousLeader(),
            decision.previousReplicationQuorum(),
            decision.leader(),
            decision.replicationQuorum(),
            decision.reason(),
            decision.predictedGainMs(),
            observed == null ? "not measured" : formatLatency(observed)));
    appendDemand(text, "      ", decision.demand());
  }
}
