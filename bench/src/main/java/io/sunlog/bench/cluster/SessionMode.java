package io.sunlog.bench.cluster;

/** The operating system's session in which a cluster's processes start. */
public enum SessionMode {
  /** Each has its own, so that it is independent of the terminal. */
  SEPARATE,

  /**
   * All have that of this process. Linux's autogroups give each session an equal share of the
   * processors, which would delay the many threads of a load generator.
   */
  SHARED
}
