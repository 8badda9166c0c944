package io.sunlog.bench.workload;

/** The operations that a workload can ask for. */
public enum OperationType {
  SEAT,
  RANGE,
  SUMMARY,
  /** The first page of a buyer's orders in all events. */
  BUYER_ORDERS,
  HOLD,
  PURCHASE,
  RELEASE,
  /** A best-available hold with an access code. */
  CODE_HOLD,
  TRANSFER,
  CHECK_IN,
  REFUND,
  /** A conditional append to the stream that has an event's name. */
  APPEND,
  /** A transaction on three events of one sale or catalog. */
  BASKET,
  /** A transaction on three events of any sales and catalogs. */
  MIXED_BASKET;

  public boolean isBasket() {
    return this == BASKET || this == MIXED_BASKET;
  }

  public boolean isRead() {
    return this == SEAT || this == RANGE || this == SUMMARY || this == BUYER_ORDERS;
  }
}
