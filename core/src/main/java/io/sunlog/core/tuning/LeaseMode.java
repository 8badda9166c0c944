package io.sunlog.core.tuning;

/** Which reads may use the strategies that depend on clocks. */
public enum LeaseMode {
  /** {@code leases: false}, the default. */
  NEVER(0),

  /**
   * {@code leases: true}: the reads whose caller's clock confirms the lease, which then stay within
   * their region. It is not the default, as pauses that stop the clocks of a caller and two
   * replicas can then cause a stale read. Use it only if the callers' clocks never stop. See
   * journal/wrong-13-lease-reads-after-stopped-clocks.md.
   */
  WITH_CLOCK_TOKEN(1),

  /**
   * {@code leases: always}: reads without a clock token too, which saves them the round trip to a
   * third replica. It is not the default, as a pause that stops the clocks of two replicas can then
   * cause a stale read. Use it only on machines that are never paused. See journal/clock-tokens.md.
   */
  ALWAYS(2);

  private final int code;

  LeaseMode(int code) {
    this.code = code;
  }

  /** Returns the value of {@link TuningPolicy.Setting#LEASES_ENABLED} for this mode. */
  public int getCode() {
    return code;
  }

  /** Like a boolean setting, any other {@code code} than the defined ones means {@code true}. */
  public static LeaseMode fromCode(int code) {
    return switch (code) {
      case 0 -> NEVER;
      case 2 -> ALWAYS;
      default -> WITH_CLOCK_TOKEN;
    };
  }
}
