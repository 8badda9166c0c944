package io.sunlog.simulator.campaign;

import io.sunlog.simulator.invariant.RareState;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The outcome of one seed.
 *
 * @param traceDigest equal for equal runs
 * @param violation what was broken, or null
 * @param outsideFaultModel whether {@code violation} follows from the one triple fault that the
 *     protocol does not tolerate, and so is not a failure
 */
public record SimulationResult(
    long seed,
    int replicaCount,
    long simulatedMillis,
    long traceDigest,
    @Nullable String violation,
    boolean outsideFaultModel,
    Set<RareState> reachedStates) {
  public boolean isFailure() {
    return violation != null && !outsideFaultModel;
  }
}
