package io.sunlog.checker;

import com.google.protobuf.Message;
import io.sunlog.api.v1.Hold;
import io.sunlog.api.v1.HoldPage;
import io.sunlog.api.v1.Outcome;
import io.sunlog.api.v1.Response;
import io.sunlog.api.v1.TransactionResult;
import java.util.List;

/** Construction and comparison of responses. */
final class Responses {
  private Responses() {}

  static Response.Builder createOk() {
    return Response.newBuilder().setOutcome(Outcome.OUTCOME_OK);
  }

  static Response createRejection(String reason) {
    return Response.newBuilder().setOutcome(Outcome.OUTCOME_REJECTED).setReason(reason).build();
  }

  static boolean isOk(Response response) {
    return response.getOutcome() == Outcome.OUTCOME_OK;
  }

  /** Returns whether {@code response} was decided in the history: ok or rejected. */
  static boolean isDecided(Response response) {
    return isOk(response) || response.getOutcome() == Outcome.OUTCOME_REJECTED;
  }

  /** Returns the results of a transaction's writes, or else {@code response} alone. */
  static List<Response> listResults(Response response) {
    return response.hasTransactionResult()
        ? response.getTransactionResult().getResultsList()
        : List.of(response);
  }

  static boolean isInvalid(Response response) {
    return response.getOutcome() == Outcome.OUTCOME_INVALID;
  }

  /**
   * Compares the outcome, the reason and the result, except the remaining time of a hold that was
   * read.
   */
  static boolean hasSameResult(Response first, Response second) {
    return first.getOutcomeValue() == second.getOutcomeValue()
        && first.getResultCase() == second.getResultCase()
        && first.getReason().equals(second.getReason())
        && getResult(first).equals(getResult(second));
  }

  /** Returns the message in the {@code result} oneof, or an empty message. */
  static Message getResult(Response response) {
    return switch (response.getResultCase()) {
      case SEAT -> response.getSeat();
      case SEAT_RANGE -> response.getSeatRange();
      case EVENT -> response.getEvent();
      case HOLD_RESULT -> response.getHoldResult();
      case HOLD -> response.getHold().toBuilder().clearExpiresInS().build();
      case HOLD_PAGE -> {
        HoldPage.Builder page = response.getHoldPage().toBuilder();
        page.getHoldsBuilderList().forEach(Hold.Builder::clearExpiresInS);
        yield page.build();
      }
      case ORDER_RESULT -> response.getOrderResult();
      case RELEASED_HOLD -> response.getReleasedHold();
      case REFUND_RESULT -> response.getRefundResult();
      case TRANSACTION_RESULT -> {
        TransactionResult.Builder result = response.getTransactionResult().toBuilder();
        result.getResultsBuilderList().forEach(Response.Builder::clearIndex);
        yield result.build();
      }
      case RESULT_NOT_SET -> Response.getDefaultInstance();
      // Reflection is too slow for the frequent results above.
      default ->
          (Message)
              response.getField(
                  Response.getDescriptor().findFieldByNumber(response.getResultCase().getNumber()));
    };
  }
}
