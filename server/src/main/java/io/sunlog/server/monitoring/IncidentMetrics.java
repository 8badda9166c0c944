package io.sunlog.server.monitoring;

import static io.sunlog.server.translation.Responses.formatName;

import io.sunlog.core.model.message.Election;
import io.sunlog.core.state.ReplicaStatus;

/** The metrics of a replica's {@link Diagnosis}, its own lag and the last election. */
final class IncidentMetrics {
  private IncidentMetrics() {}

  static void writeMetrics(ReplicaStatus status, Diagnosis diagnosis, MetricWriter metrics) {
    var states = metrics.createGauge("diagnosis", "1 for the cluster's state in this view.");
    for (Diagnosis.State state : Diagnosis.State.values()) {
      states.addSeries(state == diagnosis.state() ? 1 : 0, "state", formatName(state));
    }
    if (diagnosis.state().hasCurrentView()) {
      metrics.addGauge(
          "lag_entries",
          "The highest commit index that this replica or a peer knows, minus its last index.",
          status.peers().get(status.self()).lagEntries());
    }
    if (!status.elections().isEmpty()) {
      Election election = status.elections().getFirst();
      metrics
          .createGauge("last_election_age_seconds", "The time since the last election.")
          .addSeries(election.ageMillis() / 1e3, "cause", formatName(election.loss().cause()));
    }
  }
}
