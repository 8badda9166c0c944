package io.sunlog.server.monitoring;

import io.sunlog.controller.Explanation;
import org.jspecify.annotations.Nullable;

/** Converts the controller's predictions, and what was observed instead, to metrics. */
final class ControllerMetrics {
  private ControllerMetrics() {}

  static void writeMetrics(Explanation explanation, MetricWriter metrics) {
    var demand =
        metrics.createGauge(
            "controller_demand_per_second",
            "The controller's estimate of a region's offered operations.");
    for (Explanation.RegionDemand region : explanation.demand()) {
      addRegion(demand, region.region(), region.readsPerSecond(), region.writesPerSecond());
    }
    var observed =
        metrics.createGauge(
            "controller_observed_latency_seconds",
            "The mean latency that a region's gateways measured.");
    for (Explanation.RegionObservation region : explanation.observed()) {
      addRegion(
          observed,
          region.region(),
          convertToSeconds(region.readMs()),
          convertToSeconds(region.writeMs()));
    }
    Explanation.PlanEstimate present = explanation.present();
    Explanation.PlanEstimate best = explanation.best();
    if (present != null && best != null) {
      var predicted =
          metrics.createGauge(
              "controller_predicted_latency_seconds",
              "The mean latency that the present plan predicts for a region.");
      for (Explanation.RegionLatency region : present.regions()) {
        addRegion(
            predicted,
            region.region(),
            convertToSeconds(region.readMs()),
            convertToSeconds(region.writeMs()));
      }
      var costs =
          metrics.createGauge(
              "controller_plan_cost_seconds",
              "The weighted mean latency of the present plan and of the best permitted one.");
      costs.addSeries(present.costMs() / 1000, "plan", "present");
      costs.addSeries(best.costMs() / 1000, "plan", "best");
    }
    if (!explanation.decisions().isEmpty()) {
      writeDecision(explanation.decisions().getLast(), metrics);
    }
  }

  private static void writeDecision(Explanation.Decision decision, MetricWriter metrics) {
    metrics.addGauge(
        "controller_last_decision_age_seconds",
        "The time since the last decision.",
        decision.ageSeconds());
    var gains =
        metrics.createGauge(
            "controller_last_decision_gain_seconds",
            "The last decision's decrease of the weighted mean latency.");
    gains.addSeries(decision.predictedGainMs() / 1000, "source", "predicted");
    Double observedGain = convertToSeconds(decision.observedGainMs());
    if (observedGain != null) {
      gains.addSeries(observedGain, "source", "observed");
    }
  }

  private static void addRegion(
      MetricWriter.Family<Number> family,
      String region,
      @Nullable Double read,
      @Nullable Double write) {
    if (read != null) {
      family.addSeries(read, "client_region", region, "operation", "read");
    }
    if (write != null) {
      family.addSeries(write, "client_region", region, "operation", "write");
    }
  }

  private static @Nullable Double convertToSeconds(@Nullable Double millis) {
    return millis == null ? null : Double.valueOf(millis / 1000);
  }
}
