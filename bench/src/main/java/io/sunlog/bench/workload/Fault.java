package io.sunlog.bench.workload;

import io.sunlog.bench.cluster.FaultParameter;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One entry of a workload's fault list.
 *
 * @param trigger the event after {@code atSeconds} that fires the fault, or null to fire on time
 * @param peers the other side of a cut; empty for other actions
 * @param durationSeconds the time until the restart, resume or heal; infinite if the fault lasts
 *     until the load ends
 * @param parameters the values that the action needs
 * @param ageSeconds for a rollback, how long before {@code atSeconds} the copy is taken
 */
public record Fault(
    double atSeconds,
    @Nullable Trigger trigger,
    Action action,
    List<String> targets,
    List<String> peers,
    double durationSeconds,
    boolean oneWay,
    Map<FaultParameter, Double> parameters,
    double ageSeconds) {

  /** What a fault does to its targets. */
  public enum Action {
    KILL,
    /** Drains and restarts one target after another. */
    RESTART,
    PAUSE,
    WIPE,
    ROLLBACK,
    ISOLATE,
    CUT,
    DELAY,
    CAP,
    THROTTLE,
    SLOW_DISK
  }

  /** The reconfigurations that can fire a fault. */
  public enum Trigger {
    HANDOFF,
    QUORUM_CHANGE
  }

  public double getParameter(FaultParameter parameter) {
    return Objects.requireNonNull(parameters.get(parameter), parameter.getKey());
  }

  Fault applyTimeScale(double timeScale) {
    return new Fault(
        atSeconds * timeScale,
        trigger,
        action,
        targets,
        peers,
        durationSeconds * timeScale,
        oneWay,
        parameters,
        ageSeconds * timeScale);
  }

  Fault withTargets(List<String> newTargets, List<String> newPeers) {
    return new Fault(
        atSeconds,
        trigger,
        action,
        newTargets,
        newPeers,
        durationSeconds,
        oneWay,
        parameters,
        ageSeconds);
  }
}
