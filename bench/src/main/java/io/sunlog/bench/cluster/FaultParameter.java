package io.sunlog.bench.cluster;

import java.util.Locale;

/** The numeric parameters of faults, and their ranges. */
public enum FaultParameter {
  EXTRA_MS(0, 600_000),
  MBIT_S(1, 100_000),
  STALL_MS(1, 60_000),
  RUN_MS(1, 60_000);

  private final int minimum;
  private final int maximum;

  FaultParameter(int minimum, int maximum) {
    this.minimum = minimum;
    this.maximum = maximum;
  }

  /** Returns the name in workload files and error messages. */
  public String getKey() {
    return name().toLowerCase(Locale.ROOT);
  }

  public int getMinimum() {
    return minimum;
  }

  public int getMaximum() {
    return maximum;
  }

  void validateValue(double value) {
    if (!(value >= minimum && value <= maximum)) {
      throw new IllegalArgumentException(
          getKey() + " must be from " + minimum + " to " + maximum + ", but is " + value);
    }
  }
}
