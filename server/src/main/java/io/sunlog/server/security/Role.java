package io.sunlog.server.security;

import io.sunlog.api.v1.Request.OperationCase;
import java.util.Locale;

/** What a token may do. Each role includes those before it. */
public enum Role {
  READ,
  FEED,
  WRITE,
  ADMIN;

  /** Returns the least role that may run {@code operation}. An unlisted one needs ADMIN. */
  public static Role getRequiredRole(OperationCase operation) {
    return switch (operation) {
      case GET_SEAT,
          GET_SEAT_RANGE,
          GET_SEAT_MAP,
          LIST_CHANNELS,
          GET_EVENT,
          LIST_EVENTS,
          GET_GROUP,
          GET_STATUS,
          GET_POLICY,
          EXPLAIN_CONTROLLER ->
          READ;
      // These reads show buyers, payment references and access codes.
      case LIST_ACCESS_CODES,
          GET_HOLD,
          GET_ORDER,
          LIST_HOLDS,
          LIST_ORDERS,
          LIST_BUYER_ORDERS,
          READ_LOG ->
          FEED;
      case CREATE_CLIENT,
          CREATE_EVENT,
          UPDATE_EVENT,
          OPEN_EVENT,
          CLOSE_EVENT,
          DELETE_EVENT,
          CREATE_HOLD,
          PURCHASE_HOLD,
          RELEASE_HOLD,
          EXTEND_HOLD,
          CREATE_ORDER,
          REFUND_ORDER,
          EXCHANGE_SEATS,
          DELETE_GROUP,
          UPDATE_GROUP,
          CREATE_GROUP,
          EXECUTE_TRANSACTION,
          ADD_SECTIONS,
          BLOCK_SEATS,
          UNBLOCK_SEATS,
          TRANSFER_ORDER,
          CHECK_IN,
          SET_CHANNEL,
          SET_ACCESS_CODES,
          APPEND_RECORD ->
          WRITE;
      default -> ADMIN;
    };
  }

  /** Returns the name in files and messages. */
  public String getName() {
    return name().toLowerCase(Locale.ROOT);
  }

  boolean includesRole(Role other) {
    return compareTo(other) >= 0;
  }
}
