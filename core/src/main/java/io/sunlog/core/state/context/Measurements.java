package io.sunlog.core.state.context;

/**
 * A replica's histograms, from the start of its process to its last heartbeat.
 *
 * @param logWrites the time from submitting each batch of the log until it was durable
 */
public record Measurements(RequestLatencies.Sample requests, LatencyHistogram.Sample logWrites) {
  public static final Measurements NONE =
      new Measurements(new RequestLatencies().takeSample(), new LatencyHistogram().takeSample());
}
