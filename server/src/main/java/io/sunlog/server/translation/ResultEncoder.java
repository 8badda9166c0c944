package io.sunlog.server.translation;

import io.sunlog.api.ProtoOutput;
import io.sunlog.api.v1.EventSummary;
import io.sunlog.api.v1.HoldResult;
import io.sunlog.api.v1.OrderResult;
import io.sunlog.api.v1.Outcome;
import io.sunlog.api.v1.RefundResult;
import io.sunlog.api.v1.ReleasedHold;
import io.sunlog.api.v1.Response;
import io.sunlog.api.v1.Seat;
import io.sunlog.api.v1.SeatRange;
import io.sunlog.api.v1.SeatState;
import io.sunlog.api.v1.SectionSummary;
import io.sunlog.api.v1.TransactionResult;
import io.sunlog.inventory.Result;
import io.sunlog.inventory.ResultCodec;
import io.sunlog.inventory.SaleTimes;
import io.sunlog.inventory.SummaryReader;

/**
 * Writes the fields of {@link ResultTranslator}'s response. The results of a sale are encoded
 * without building that message; see journal/apply.md.
 */
final class ResultEncoder {
  private ResultEncoder() {}

  static void writeResult(ProtoOutput output, long index, byte[] encoded, long logTimeMillis) {
    SummaryReader summary = ResultCodec.openSummary(encoded);
    if (summary != null) {
      writeHeader(output, Outcome.OUTCOME_OK_VALUE, index);
      writeSummary(output, summary, encoded);
      return;
    }
    writeResult(output, index, ResultCodec.decodeResult(encoded), logTimeMillis);
  }

  private static void writeResult(
      ProtoOutput output, long index, Result result, long logTimeMillis) {
    boolean ok = !result.isRejection();
    writeHeader(output, ok ? Outcome.OUTCOME_OK_VALUE : Outcome.OUTCOME_REJECTED_VALUE, index);
    switch (result) {
      case Result.Seat seat -> writeSeat(output, seat);
      case Result.SeatRange range -> writeSeatRange(output, range);
      case Result.Held held -> writeHold(output, held);
      case Result.Sold sold -> writeOrder(output, sold);
      case Result.Rejected rejected ->
          output.writeText(Response.REASON_FIELD_NUMBER, rejected.rejection().getReason());
      case Result.Released released -> writeRelease(output, released);
      case Result.Refunded refunded -> writeRefund(output, refunded);
      case Result.Done _ -> {}
      case Result.Committed committed -> writeCommitted(output, index, committed);
      default ->
          output.writeFields(
              ResultTranslator.formatResult(index, result, logTimeMillis)
                  .clearOutcome()
                  .clearIndex()
                  .build());
    }
  }

  private static void writeHeader(ProtoOutput output, int outcome, long index) {
    output.writeNumber(Response.OUTCOME_FIELD_NUMBER, outcome);
    output.writeNumber(Response.INDEX_FIELD_NUMBER, index);
  }

  private static void writeCommitted(ProtoOutput output, long index, Result.Committed committed) {
    int start = output.startMessage(Response.TRANSACTION_RESULT_FIELD_NUMBER);
    for (Result result : committed.results()) {
      int resultStart = output.startMessage(TransactionResult.RESULTS_FIELD_NUMBER);
      writeResult(output, index, result, 0);
      output.endMessage(resultStart);
    }
    output.endMessage(start);
  }

  private static void writeSeat(ProtoOutput output, Result.Seat seat) {
    int start = output.startMessage(Response.SEAT_FIELD_NUMBER);
    if (seat.holdId() != 0) {
      output.writeNumber(Seat.STATE_FIELD_NUMBER, SeatState.SEAT_STATE_HELD_VALUE);
      ReservationIds.HOLD.writeId(output, Seat.HOLD_ID_FIELD_NUMBER, seat.holdId());
    } else if (seat.orderId() != 0) {
      output.writeNumber(Seat.STATE_FIELD_NUMBER, SeatState.SEAT_STATE_SOLD_VALUE);
      ReservationIds.ORDER.writeId(output, Seat.ORDER_ID_FIELD_NUMBER, seat.orderId());
    } else {
      output.writeNumber(
          Seat.STATE_FIELD_NUMBER,
          seat.blocked() ? SeatState.SEAT_STATE_BLOCKED_VALUE : SeatState.SEAT_STATE_FREE_VALUE);
    }
    Result.SeatDescription names = seat.description();
    if (names != null) {
      output.writeText(Seat.SECTION_FIELD_NUMBER, names.section());
      output.writeText(Seat.ROW_FIELD_NUMBER, names.row());
      output.writeText(Seat.LABEL_FIELD_NUMBER, names.label());
      output.writeText(Seat.CATEGORY_FIELD_NUMBER, names.category());
    }
    output.writeText(Seat.CHANNEL_FIELD_NUMBER, seat.channel());
    output.endMessage(start);
  }

  private static void writeSeatRange(ProtoOutput output, Result.SeatRange range) {
    int start = output.startMessage(Response.SEAT_RANGE_FIELD_NUMBER);
    output.writeNumber(SeatRange.FROM_FIELD_NUMBER, range.from());
    output.writeBytes(SeatRange.STATES_FIELD_NUMBER, range.states());
    output.endMessage(start);
  }

  private static void writeHold(ProtoOutput output, Result.Held held) {
    int start = output.startMessage(Response.HOLD_RESULT_FIELD_NUMBER);
    ReservationIds.HOLD.writeId(output, HoldResult.HOLD_ID_FIELD_NUMBER, held.holdId());
    output.writePackedNumbers(HoldResult.SEATS_FIELD_NUMBER, held.seats());
    output.writeNumber(HoldResult.EXPIRES_IN_S_FIELD_NUMBER, held.expiresInSeconds());
    output.endMessage(start);
  }

  private static void writeOrder(ProtoOutput output, Result.Sold sold) {
    int start = output.startMessage(Response.ORDER_RESULT_FIELD_NUMBER);
    ReservationIds.ORDER.writeId(output, OrderResult.ORDER_ID_FIELD_NUMBER, sold.orderId());
    output.writePackedNumbers(OrderResult.SEATS_FIELD_NUMBER, sold.seats());
    output.endMessage(start);
  }

  private static void writeRelease(ProtoOutput output, Result.Released released) {
    int start = output.startMessage(Response.RELEASED_HOLD_FIELD_NUMBER);
    ReservationIds.HOLD.writeId(output, ReleasedHold.HOLD_ID_FIELD_NUMBER, released.holdId());
    output.writePackedNumbers(ReleasedHold.SEATS_FIELD_NUMBER, released.seats());
    output.endMessage(start);
  }

  private static void writeRefund(ProtoOutput output, Result.Refunded refunded) {
    int start = output.startMessage(Response.REFUND_RESULT_FIELD_NUMBER);
    ReservationIds.ORDER.writeId(output, RefundResult.ORDER_ID_FIELD_NUMBER, refunded.orderId());
    output.writePackedNumbers(RefundResult.SEATS_FIELD_NUMBER, refunded.seats());
    output.writePackedNumbers(RefundResult.REMAINING_SEATS_FIELD_NUMBER, refunded.remainingSeats());
    output.writeText(RefundResult.PAYMENT_REFERENCE_FIELD_NUMBER, refunded.paymentReference());
    output.endMessage(start);
  }

  private static void writeSummary(ProtoOutput output, SummaryReader summary, byte[] encoded) {
    int start = output.startMessage(Response.EVENT_FIELD_NUMBER);
    output.writeText(EventSummary.EVENT_ID_FIELD_NUMBER, summary.getEventId());
    output.writeNumber(EventSummary.ON_SALE_FIELD_NUMBER, summary.isOnSale() ? 1 : 0);
    output.writeNumber(
        EventSummary.MAX_SEATS_PER_BUYER_FIELD_NUMBER, summary.getMaxSeatsPerBuyer());
    int seatCount = 0;
    int heldCount = 0;
    int soldCount = 0;
    int blockedCount = 0;
    while (summary.moveToNextSection()) {
      writeSection(output, summary, encoded, seatCount);
      seatCount += summary.getSeatCount();
      heldCount += summary.getHeldCount();
      soldCount += summary.getSoldCount();
      blockedCount += summary.getBlockedCount();
    }
    output.writeNumber(EventSummary.SEATS_FIELD_NUMBER, seatCount);
    output.writeNumber(
        EventSummary.FREE_FIELD_NUMBER, seatCount - heldCount - soldCount - blockedCount);
    output.writeNumber(EventSummary.HELD_FIELD_NUMBER, heldCount);
    output.writeNumber(EventSummary.SOLD_FIELD_NUMBER, soldCount);
    output.writeNumber(EventSummary.BLOCKED_FIELD_NUMBER, blockedCount);
    output.writeNumber(EventSummary.CANCELLED_FIELD_NUMBER, summary.isCancelled() ? 1 : 0);
    for (Result.CategorySummary category : summary.getCategories()) {
      output.writeBytes(
          EventSummary.CATEGORIES_FIELD_NUMBER,
          ResultTranslator.formatCategory(category).toByteArray());
    }
    if (!summary.getTimes().equals(SaleTimes.NONE)) {
      output.writeFields(SaleTimesTranslator.formatSummary(summary.getTimes()).build());
    }
    output.endMessage(start);
  }

  private static void writeSection(
      ProtoOutput output, SummaryReader section, byte[] encoded, int firstSeat) {
    int freeCount =
        section.getSeatCount()
            - section.getHeldCount()
            - section.getSoldCount()
            - section.getBlockedCount();
    int start = output.startMessage(EventSummary.SECTIONS_FIELD_NUMBER);
    output.writeBytes(
        SectionSummary.NAME_FIELD_NUMBER,
        encoded,
        section.getNameOffset(),
        section.getNameLength());
    output.writeNumber(SectionSummary.FIRST_SEAT_FIELD_NUMBER, firstSeat);
    output.writeNumber(SectionSummary.SEATS_FIELD_NUMBER, section.getSeatCount());
    output.writeNumber(SectionSummary.ROW_LENGTH_FIELD_NUMBER, section.getRowLength());
    output.writeNumber(SectionSummary.FREE_FIELD_NUMBER, freeCount);
    output.writeNumber(SectionSummary.HELD_FIELD_NUMBER, section.getHeldCount());
    output.writeNumber(SectionSummary.SOLD_FIELD_NUMBER, section.getSoldCount());
    output.writeNumber(SectionSummary.BLOCKED_FIELD_NUMBER, section.getBlockedCount());
    output.endMessage(start);
  }
}
