package io.sunlog.core.tuning;

/** What the controller minimises. The ordinals are stored in the log. */
public enum Objective {
  /** The default: the write latency of the slowest open sale, and then the mean latency. */
  SLOWEST_SALE,

  /**
   * The mean latency. Of two distant sales, the larger keeps its floor. Not the default, because
   * the smaller then pays the whole distance; choose it when the larger sale matters more. See
   * journal/slowest-sale-objective.md.
   */
  MEAN;

  public static Objective fromCode(int code) {
    if (code < 0 || code >= values().length) {
      throw new IllegalArgumentException("unknown objective " + code);
    }
    return values()[code];
  }

  @SuppressWarnings("EnumOrdinal")
  public int getCode() {
    return ordinal();
  }
}
