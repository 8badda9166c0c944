package io.sunlog.bench.statistics;

/** The disjoint classes for which latency is recorded. */
public enum OperationClass {
  READ,
  /** A write of a sale's home region to that open sale. */
  SALE_WRITE,
  OTHER_WRITE,
  /** A transaction of a sale's home region within that open sale. */
  SALE_BASKET,
  OTHER_BASKET
}
