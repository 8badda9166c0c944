package io.sunlog.core.admin;

import io.sunlog.core.model.request.Outcome;
import io.sunlog.core.model.request.Request;
import io.sunlog.statemachine.StateMachine;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a request at its gateway unless all replicas implement it.
 *
 * @param enabledVersion the highest state machine version that is known to be committed
 * @param olderReplicas names those that prevent a higher one; null if one may be enabled already
 */
public record VersionGate(int enabledVersion, @Nullable String olderReplicas) {
  /** The gate of a replica that has yet to learn the cluster version. */
  public static final VersionGate INITIAL = new VersionGate(StateMachine.INITIAL_VERSION, null);

  /** The gate of a replica whose own version is enabled. It reads no request. */
  static final VersionGate OPEN = new VersionGate(Integer.MAX_VALUE, null);

  /** Returns the outcome of a request that may not proceed, or null. */
  public @Nullable Outcome checkRequest(Request request, StateMachine stateMachine) {
    if (enabledVersion == OPEN.enabledVersion) {
      return null;
    }
    int requiredVersion = StateMachine.INITIAL_VERSION;
    if (request instanceof Request.Write write) {
      requiredVersion = stateMachine.getCommandVersion(write.command().command());
    } else if (request instanceof Request.Read read) {
      requiredVersion = stateMachine.getQueryVersion(read.query());
    }
    if (requiredVersion <= enabledVersion) {
      return null;
    }
    return olderReplicas == null
        ? new Outcome.Unknown(Outcome.Reason.NO_LEADER)
        : new Outcome.NotEnabled(
            "the request needs state machine version %s, but the cluster has enabled only %s; it waits for %s"
                .formatted(requiredVersion, enabledVersion, olderReplicas));
  }
}
