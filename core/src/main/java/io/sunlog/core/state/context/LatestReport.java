package io.sunlog.core.state.context;

import io.sunlog.core.model.message.Message;
import org.jspecify.annotations.Nullable;

/** Keeps what a replica measured at its last heartbeat, so that a status copies nothing. */
public final class LatestReport {
  private Message.@Nullable Heartbeat heartbeat;
  private Measurements measurements = Measurements.NONE;

  public void recordReport(Message.Heartbeat newHeartbeat, Measurements newMeasurements) {
    heartbeat = newHeartbeat;
    measurements = newMeasurements;
  }

  public Message.@Nullable Heartbeat getHeartbeat() {
    return heartbeat;
  }

  public Measurements getMeasurements() {
    return measurements;
  }
}
