package io.sunlog.server.monitoring;

import io.sunlog.core.model.quorum.Membership;
import io.sunlog.core.state.ReplicaStatus;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/** Logs each sampled change of a replica's readiness or leader. One thread calls it. */
public final class ReadinessLogger {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReadinessLogger.class);
  private static final Set<String> WARNING_REASONS = Set.of("no_leader", "stalled", "disk_stalled");

  private final Membership membership;
  private String loggedState = "";

  public ReadinessLogger(Membership membership) {
    this.membership = membership;
  }

  /** Logs the state of {@code status} at {@code nowNanos}, unless it is the last one logged. */
  public void recordStatus(ReplicaStatus status, long nowNanos) {
    HealthChecks.Failure failure = HealthChecks.checkReadiness(status, nowNanos);
    if (failure != null) {
      Level level = WARNING_REASONS.contains(failure.reason()) ? Level.WARN : Level.INFO;
      logChange(level, status, "not ready: " + failure.reason(), failure.message());
    } else if (status.leader() != Membership.NO_REPLICA) {
      String state = "ready, with leader " + membership.getId(status.leader());
      logChange(Level.INFO, status, state, "term " + status.term());
    }
  }

  private void logChange(Level level, ReplicaStatus status, String state, String detail) {
    if (!state.equals(loggedState)) {
      loggedState = state;
      LOGGER
          .atLevel(level)
          .log("Replica {} is {} ({})", membership.getId(status.self()), state, detail);
    }
  }
}
