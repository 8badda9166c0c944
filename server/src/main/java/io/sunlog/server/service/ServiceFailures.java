package io.sunlog.server.service;

import io.sunlog.api.v1.Response;
import io.sunlog.core.model.request.Outcome;
import io.sunlog.node.SunlogNode;
import io.sunlog.server.stream.StreamHub;
import io.sunlog.server.translation.Responses;

/** Counts the unknown outcomes of feed reads and backups that the gateway does not see. */
record ServiceFailures(SunlogNode node) implements StreamHub.FailureRecorder {
  @Override
  public void recordOverload() {
    node.getCounters().recordOutcome(new Outcome.Unknown(Outcome.Reason.OVERLOADED));
  }

  @Override
  public void recordTimeout() {
    node.getCounters().recordOutcome(new Outcome.Unknown(Outcome.Reason.TIMEOUT));
  }

  /** Counts a timeout, and returns its response. */
  Response.Builder recordTimeout(String message) {
    return recordFailure(Outcome.Reason.TIMEOUT, message);
  }

  /** Counts an overload, and returns its response. */
  Response.Builder recordOverload(String message) {
    return recordFailure(Outcome.Reason.OVERLOADED, message);
  }

  private Response.Builder recordFailure(Outcome.Reason reason, String message) {
    node.getCounters().recordOutcome(new Outcome.Unknown(reason));
    return Responses.createUnknown(Responses.formatName(reason), message);
  }
}
