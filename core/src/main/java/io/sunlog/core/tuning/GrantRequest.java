package io.sunlog.core.tuning;

/**
 * Asks for a grant of {@code scopes}. The leader leaves out the scopes that are granted already,
 * and ignores a request for an unhealthy witness or beyond the limits of {@code Grant}.
 *
 * @param witnesses the set of the {@code f + 1} replicas that confirm it, {@code holder} among them
 */
public record GrantRequest(int holder, int witnesses, long[] scopes) {
  /** A gateway uses a grant only for reads that then take this percentage of a round at most. */
  public static final int MAX_READ_LATENCY_PERCENT = 80;
}
