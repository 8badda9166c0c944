package io.sunlog.api;

import io.sunlog.api.v1.Request;

/** The three session fields that every write message carries. */
public record WriteIdentity(String clientId, long sequence, long firstUnansweredSequence) {
  /** In the change feed, this and the event id are the client of a scheduled opening or closing. */
  public static final String SCHEDULE_CLIENT_PREFIX = "schedule:";

  /** The number of consecutive sequences of one client whose results the server keeps. */
  public static final int SESSION_WINDOW = 1024;

  /** Returns whether {@code request} is a write, which needs a client id and a sequence. */
  public static boolean isWrite(Request request) {
    return isWrite(request.getOperationCase());
  }

  /** Returns whether requests with {@code operation} are writes. */
  public static boolean isWrite(Request.OperationCase operation) {
    return switch (operation) {
      case CREATE_EVENT,
          OPEN_EVENT,
          CLOSE_EVENT,
          DELETE_EVENT,
          CREATE_HOLD,
          PURCHASE_HOLD,
          RELEASE_HOLD,
          EXTEND_HOLD,
          CREATE_ORDER,
          REFUND_ORDER,
          ADD_SECTIONS,
          BLOCK_SEATS,
          UNBLOCK_SEATS,
          TRANSFER_ORDER,
          CHECK_IN,
          SET_CHANNEL,
          SET_ACCESS_CODES,
          CANCEL_EVENT,
          UPDATE_EVENT,
          EXCHANGE_SEATS,
          DELETE_GROUP,
          UPDATE_GROUP,
          CREATE_GROUP,
          EXECUTE_TRANSACTION,
          APPEND_RECORD ->
          true;
      default -> false;
    };
  }

  /** Returns whether {@code request} has these fields: it is a write or an operator's change. */
  public static boolean isSessionRequest(Request request) {
    return isWrite(request) || ChangeFields.isChange(request);
  }

  /** Returns the session fields of the write {@code request}. */
  public static WriteIdentity readFrom(Request request) {
    return switch (request.getOperationCase()) {
      case CREATE_EVENT -> {
        var write = request.getCreateEvent();
        yield new WriteIdentity(
            write.getClientId(), write.getSequence(), write.getFirstUnansweredSequence());
      }
      case OPEN_EVENT -> {
        var write = request.getOpenEvent();
        yield new WriteIdentity(
            write.getClientId(), write.getSequence(), write.getFirstUnansweredSequence());
      }
      case CLOSE_EVENT -> {
        var write = request.getCloseEvent();
        yield new WriteIdentity(
            write.getClientId(), write.getSequence(), write.getFirstUnansweredSequence());
      }
      case DELETE_EVENT -> {
        var write = request.getDeleteEvent();
        yield new WriteIdentity(
            write.getClientId(), write.getSequence(), write.getFirstUnansweredSequence());
      }
      case CREATE_HOLD -> {
        var write = request.getCreateHold();
        yield new WriteIdentity(
            write.getClientId(), write.getSequence(), write.getFirstUnansweredSequence());
      }
      case PURCHASE_HOLD -> {
        var write = request.getPurchaseHold();
        yield new WriteIdentity(
            write.getClientId(), write.getSequence(), write.getFirstUnansweredSequence());
      }
      case RELEASE_HOLD -> {
        var write = request.getReleaseHold();
        yield new WriteIdentity(
            write.getClientId(), write.getSequence(), write.getFirstUnansweredSequence());
      }
      case EXTEND_HOLD -> {
        var write = request.getExtendHold();
        yield new WriteIdentity(
            write.getClientId(), write.getSequence(), write.getFirstUnansweredSequence());
      }
      case CREATE_ORDER -> {
        var write = request.getCreateOrder();
        yield new WriteIdentity(
            write.getClientId(), write.getSequence(), write.getFirstUnansweredSequence());
      }
      case REFUND_ORDER -> {
        var write = request.getRefundOrder();
        yield new WriteIdentity(
            write.getClientId(), write.getSequence(), write.getFirstUnansweredSequence());
      }
      case ADD_SECTIONS -> {
        var write = request.getAddSections();
        yield new WriteIdentity(
            write.getClientId(), write.getSequence(), write.getFirstUnansweredSequence());
      }
      case BLOCK_SEATS -> {
        var write = request.getBlockSeats();
        yield new WriteIdentity(
            write.getClientId(), write.getSequence(), write.getFirstUnansweredSequence());
      }
      case UNBLOCK_SEATS -> {
        var write = request.getUnblockSeats();
        yield new WriteIdentity(
            write.getClientId(), write.getSequence(), write.getFirstUnansweredSequence());
      }
      case TRANSFER_ORDER -> {
        var write = request.getTransferOrder();
        yield new WriteIdentity(
            write.getClientId(), write.getSequence(), write.getFirstUnansweredSequence());
      }
      case CHECK_IN -> {
        var write = request.getCheckIn();
        yield new WriteIdentity(
            write.getClientId(), write.getSequence(), write.getFirstUnansweredSequence());
      }
      case SET_CHANNEL -> {
        var write = request.getSetChannel();
        yield new WriteIdentity(
            write.getClientId(), write.getSequence(), write.getFirstUnansweredSequence());
      }
      case SET_ACCESS_CODES -> {
        var write = request.getSetAccessCodes();
        yield new WriteIdentity(
            write.getClientId(), write.getSequence(), write.getFirstUnansweredSequence());
      }
      case CANCEL_EVENT -> {
        var write = request.getCancelEvent();
        yield new WriteIdentity(
            write.getClientId(), write.getSequence(), write.getFirstUnansweredSequence());
      }
      case UPDATE_EVENT -> {
        var write = request.getUpdateEvent();
        yield new WriteIdentity(
            write.getClientId(), write.getSequence(), write.getFirstUnansweredSequence());
      }
      case EXCHANGE_SEATS -> {
        var write = request.getExchangeSeats();
        yield new WriteIdentity(
            write.getClientId(), write.getSequence(), write.getFirstUnansweredSequence());
      }
      case CREATE_GROUP -> {
        var write = request.getCreateGroup();
        yield new WriteIdentity(
            write.getClientId(), write.getSequence(), write.getFirstUnansweredSequence());
      }
      case UPDATE_GROUP -> {
        var write = request.getUpdateGroup();
        yield new WriteIdentity(
            write.getClientId(), write.getSequence(), write.getFirstUnansweredSequence());
      }
      case DELETE_GROUP -> {
        var write = request.getDeleteGroup();
        yield new WriteIdentity(
            write.getClientId(), write.getSequence(), write.getFirstUnansweredSequence());
      }
      case EXECUTE_TRANSACTION -> {
        var write = request.getExecuteTransaction();
        yield new WriteIdentity(
            write.getClientId(), write.getSequence(), write.getFirstUnansweredSequence());
      }
      case APPEND_RECORD -> {
        var write = request.getAppendRecord();
        yield new WriteIdentity(
            write.getClientId(), write.getSequence(), write.getFirstUnansweredSequence());
      }
      case MOVE_LEADER, SET_POLICY, ANNOUNCE_SALE -> ChangeFields.readIdentity(request);
      default -> throw createNotAWriteException(request);
    };
  }

  /** Returns a copy of the write {@code request} with these session fields. */
  public Request applyTo(Request request) {
    Request.Builder builder = request.toBuilder();
    switch (request.getOperationCase()) {
      case CREATE_EVENT ->
          builder
              .getCreateEventBuilder()
              .setClientId(clientId)
              .setSequence(sequence)
              .setFirstUnansweredSequence(firstUnansweredSequence);
      case OPEN_EVENT ->
          builder
              .getOpenEventBuilder()
              .setClientId(clientId)
              .setSequence(sequence)
              .setFirstUnansweredSequence(firstUnansweredSequence);
      case CLOSE_EVENT ->
          builder
              .getCloseEventBuilder()
              .setClientId(clientId)
              .setSequence(sequence)
              .setFirstUnansweredSequence(firstUnansweredSequence);
      case DELETE_EVENT ->
          builder
              .getDeleteEventBuilder()
              .setClientId(clientId)
              .setSequence(sequence)
              .setFirstUnansweredSequence(firstUnansweredSequence);
      case CREATE_HOLD ->
          builder
              .getCreateHoldBuilder()
              .setClientId(clientId)
              .setSequence(sequence)
              .setFirstUnansweredSequence(firstUnansweredSequence);
      case PURCHASE_HOLD ->
          builder
              .getPurchaseHoldBuilder()
              .setClientId(clientId)
              .setSequence(sequence)
              .setFirstUnansweredSequence(firstUnansweredSequence);
      case RELEASE_HOLD ->
          builder
              .getReleaseHoldBuilder()
              .setClientId(clientId)
              .setSequence(sequence)
              .setFirstUnansweredSequence(firstUnansweredSequence);
      case EXTEND_HOLD ->
          builder
              .getExtendHoldBuilder()
              .setClientId(clientId)
              .setSequence(sequence)
              .setFirstUnansweredSequence(firstUnansweredSequence);
      case CREATE_ORDER ->
          builder
              .getCreateOrderBuilder()
              .setClientId(clientId)
              .setSequence(sequence)
              .setFirstUnansweredSequence(firstUnansweredSequence);
      case REFUND_ORDER ->
          builder
              .getRefundOrderBuilder()
              .setClientId(clientId)
              .setSequence(sequence)
              .setFirstUnansweredSequence(firstUnansweredSequence);
      case ADD_SECTIONS ->
          builder
              .getAddSectionsBuilder()
              .setClientId(clientId)
              .setSequence(sequence)
              .setFirstUnansweredSequence(firstUnansweredSequence);
      case BLOCK_SEATS ->
          builder
              .getBlockSeatsBuilder()
              .setClientId(clientId)
              .setSequence(sequence)
              .setFirstUnansweredSequence(firstUnansweredSequence);
      case UNBLOCK_SEATS ->
          builder
              .getUnblockSeatsBuilder()
              .setClientId(clientId)
              .setSequence(sequence)
              .setFirstUnansweredSequence(firstUnansweredSequence);
      case TRANSFER_ORDER ->
          builder
              .getTransferOrderBuilder()
              .setClientId(clientId)
              .setSequence(sequence)
              .setFirstUnansweredSequence(firstUnansweredSequence);
      case CHECK_IN ->
          builder
              .getCheckInBuilder()
              .setClientId(clientId)
              .setSequence(sequence)
              .setFirstUnansweredSequence(firstUnansweredSequence);
      case SET_CHANNEL ->
          builder
              .getSetChannelBuilder()
              .setClientId(clientId)
              .setSequence(sequence)
              .setFirstUnansweredSequence(firstUnansweredSequence);
      case SET_ACCESS_CODES ->
          builder
              .getSetAccessCodesBuilder()
              .setClientId(clientId)
              .setSequence(sequence)
              .setFirstUnansweredSequence(firstUnansweredSequence);
      case CANCEL_EVENT ->
          builder
              .getCancelEventBuilder()
              .setClientId(clientId)
              .setSequence(sequence)
              .setFirstUnansweredSequence(firstUnansweredSequence);
      case UPDATE_EVENT ->
          builder
              .getUpdateEventBuilder()
              .setClientId(clientId)
              .setSequence(sequence)
              .setFirstUnansweredSequence(firstUnansweredSequence);
      case EXCHANGE_SEATS ->
          builder
              .getExchangeSeatsBuilder()
              .setClientId(clientId)
              .setSequence(sequence)
              .setFirstUnansweredSequence(firstUnansweredSequence);
      case CREATE_GROUP ->
          builder
              .getCreateGroupBuilder()
              .setClientId(clientId)
              .setSequence(sequence)
              .setFirstUnansweredSequence(firstUnansweredSequence);
      case UPDATE_GROUP ->
          builder
              .getUpdateGroupBuilder()
              .setClientId(clientId)
              .setSequence(sequence)
              .setFirstUnansweredSequence(firstUnansweredSequence);
      case DELETE_GROUP ->
          builder
              .getDeleteGroupBuilder()
              .setClientId(clientId)
              .setSequence(sequence)
              .setFirstUnansweredSequence(firstUnansweredSequence);
      case EXECUTE_TRANSACTION ->
          builder
              .getExecuteTransactionBuilder()
              .setClientId(clientId)
              .setSequence(sequence)
              .setFirstUnansweredSequence(firstUnansweredSequence);
      case APPEND_RECORD ->
          builder
              .getAppendRecordBuilder()
              .setClientId(clientId)
              .setSequence(sequence)
              .setFirstUnansweredSequence(firstUnansweredSequence);
      case MOVE_LEADER, SET_POLICY, ANNOUNCE_SALE -> {
        return ChangeFields.setIdentity(request, this);
      }
      default -> throw createNotAWriteException(request);
    }
    return builder.build();
  }

  private static IllegalArgumentException createNotAWriteException(Request request) {
    return new IllegalArgumentException(
        "operation " + request.getOperationCase() + " is not a write");
  }
}
