package io.sunlog.inventory;

import java.util.Locale;

/** Why a command had no effect or a query has no answer. */
public enum Rejection {
  MALFORMED_REQUEST(0),
  EVENT_EXISTS(1),
  CAPACITY_EXCEEDED(2),
  EVENT_NOT_FOUND(3),
  EVENT_CLOSED(4),
  SEAT_NOT_FOUND(5),
  SECTION_NOT_FOUND(6),
  BUYER_LIMIT(7),
  SEAT_UNAVAILABLE(8),
  HOLD_EXPIRED(9),
  HOLD_NOT_FOUND(10),
  ORDER_NOT_FOUND(11),
  WRONG_BUYER(12),
  EVENT_NOT_EMPTY(13),
  MEMORY_BUDGET_EXCEEDED(14),
  EVENT_CANCELLED(15),
  CATEGORY_NOT_FOUND(16),
  CATEGORY_EXISTS(17),
  SECTION_EXISTS(18),
  SEAT_NOT_IN_ORDER(19),
  EVENT_ON_SALE(20),
  CLOSES_BEFORE_OPENING(21),
  GROUP_EXISTS(23),
  GROUP_NOT_FOUND(24),
  GROUP_NOT_EMPTY(25),
  SCHEDULE_CHANGED(22),
  CHANNEL_NOT_FOUND(33),
  WRONG_CHANNEL(34),
  CODE_NOT_FOUND(35),
  CODE_REQUIRED(36),
  CODE_EXHAUSTED(37),
  ALREADY_CHECKED_IN(38),
  INDEX_MISMATCH(53);

  private static final Rejection[] VALUES = values();

  private final int code;
  private final String reason = name().toLowerCase(Locale.ROOT);

  Rejection(int code) {
    this.code = code;
  }

  /** Returns the name that clients see, such as {@code seat_unavailable}. */
  public String getReason() {
    return reason;
  }

  int getCode() {
    return code;
  }

  static Rejection findByCode(int code) {
    for (Rejection rejection : VALUES) {
      if (rejection.code == code) {
        return rejection;
      }
    }
    throw new IllegalArgumentException("unknown rejection code " + code);
  }
}
