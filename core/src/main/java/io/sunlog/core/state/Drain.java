package io.sunlog.core.state;

import io.sunlog.core.model.support.Timeouts;
import io.sunlog.core.state.context.ProtocolEvent;
import io.sunlog.core.state.context.ReplicaContext;

/**
 * The preparation for a planned stop. A draining replica still votes, replicates and answers
 * requests, but gives up the leadership and its grants, and tells its peers to assign it neither.
 */
public final class Drain implements DrainView {
  /** The progress of a drain. */
  public enum Phase {
    NONE,
    DRAINING,
    /** No peer's request depends on this replica any more. */
    DRAINED
  }

  private final ReplicaContext context;
  private final ReplicaContext.Stopwatch sinceResponsibility;
  private boolean started;

  Drain(ReplicaContext context) {
    this.context = context;
    sinceResponsibility = context.createStopwatch();
  }

  /** Starts the drain, which lasts until the replica stops. */
  public void startDrain() {
    if (!started) {
      started = true;
      sinceResponsibility.restart();
      context.reportEvent(ProtocolEvent.DRAIN_STARTED, "the replica prepares to stop");
    }
  }

  @Override
  public boolean isStarted() {
    return started;
  }

  /** Records that peers still send this replica proposals, as the leader or a grant's holder. */
  public void recordResponsibility() {
    sinceResponsibility.restart();
  }

  @Override
  public Phase getPhase() {
    if (!started) {
      return Phase.NONE;
    }
    return sinceResponsibility.hasElapsed(Timeouts.CONTACT_TIMEOUT_NANOS)
        ? Phase.DRAINED
        : Phase.DRAINING;
  }
}
