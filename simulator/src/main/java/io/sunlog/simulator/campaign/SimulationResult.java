package io.sunlog.simulator.campaign;

import io.sunlog.simulator.invariant.RareState;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The outcome of one seed.
 *
 * @param traceDigest equal for equal runs
 * @param violation what was broken, or null
 * @param rollbackEvidence what traces {@code violation} to the one rollback that the protocol does
 *     not tolerate, or null
 */
public record SimulationResult(
    long seed,
    int replicaCount,
    long simulatedMillis,
    long traceDigest,
    @Nullable String violation,
    @Nullable String rollbackEvidence,
    Set<RareState> reachedStates) {
  public boolean isFailure() {
    return violation != null && !isOutsideFaultModel();
  }

  public boolean isOutsideFaultModel() {
    return rollbackEvidence != null;
  }
}
