package io.sunlog.server.translation;

import com.google.protobuf.UnsafeByteOperations;
import io.sunlog.api.v1.EventSummary;
import io.sunlog.api.v1.Response;
import io.sunlog.api.v1.Seat;
import io.sunlog.api.v1.SeatRange;
import io.sunlog.api.v1.SeatState;
import io.sunlog.api.v1.SectionSummary;
import io.sunlog.core.request.Outcome;
import io.sunlog.core.tuning.ReadStrategy;
import io.sunlog.inventory.Result;
import io.sunlog.inventory.ResultCodec;
import java.nio.charset.StandardCharsets;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;

/**
 * Converts the answers to queries into responses. A stream gets the three frequent kinds without
 * message objects. See journal/client-loops.md.
 */
public final class AnswerEncoder {
  private static final Map<ReadStrategy, byte[]> STRATEGY_NAMES = new EnumMap<>(ReadStrategy.class);

  static {
    for (ReadStrategy strategy : ReadStrategy.values()) {
      STRATEGY_NAMES.put(strategy, Responses.formatName(strategy).getBytes(StandardCharsets.UTF_8));
    }
  }

  private AnswerEncoder() {}

  public static Response.Builder translateAnswer(Outcome.Answered answer) {
    return ResultTranslator.formatResult(answer.index(), answer.result(), answer.logTimeMillis())
        .setReadStrategyBytes(UnsafeByteOperations.unsafeWrap(getStrategyName(answer)));
  }

  /** Writes the fields of {@link #translateAnswer}. */
  public static void encodeAnswer(Outcome.Answered answer, ProtoOutput output) {
    switch (ResultCodec.decodeResult(answer.result())) {
      case Result.Seat seat -> {
        int start = startResult(answer, Response.SEAT_FIELD_NUMBER, output);
        writeSeat(seat, output);
        output.endMessage(start);
      }
      case Result.SeatRange range -> {
        int start = startResult(answer, Response.SEAT_RANGE_FIELD_NUMBER, output);
        output.writeNumber(SeatRange.FROM_FIELD_NUMBER, range.from());
        output.writeBytes(SeatRange.STATES_FIELD_NUMBER, range.states());
        output.endMessage(start);
      }
      case Result.EventSummary summary -> {
        int start = startResult(answer, Response.EVENT_FIELD_NUMBER, output);
        writeSummary(summary, output);
        output.endMessage(start);
      }
      case Result other -> {
        output.writeFields(
            ResultTranslator.formatResult(answer.index(), other, answer.logTimeMillis()).build());
        output.writeBytes(Response.READ_STRATEGY_FIELD_NUMBER, getStrategyName(answer));
      }
    }
  }

  private static int startResult(Outcome.Answered answer, int resultField, ProtoOutput output) {
    output.writeNumber(Response.OUTCOME_FIELD_NUMBER, io.sunlog.api.v1.Outcome.OUTCOME_OK_VALUE);
    output.writeNumber(Response.INDEX_FIELD_NUMBER, answer.index());
    output.writeBytes(Response.READ_STRATEGY_FIELD_NUMBER, getStrategyName(answer));
    return output.startMessage(resultField);
  }

  private static void writeSeat(Result.Seat seat, ProtoOutput output) {
    if (seat.holdId() != 0) {
      output.writeNumber(Seat.STATE_FIELD_NUMBER, SeatState.SEAT_STATE_HELD_VALUE);
      output.writeText(Seat.HOLD_ID_FIELD_NUMBER, ReservationIds.HOLD.formatId(seat.holdId()));
    } else if (seat.orderId() != 0) {
      output.writeNumber(Seat.STATE_FIELD_NUMBER, SeatState.SEAT_STATE_SOLD_VALUE);
      output.writeText(Seat.ORDER_ID_FIELD_NUMBER, ReservationIds.ORDER.formatId(seat.orderId()));
    } else {
      output.writeNumber(Seat.STATE_FIELD_NUMBER, SeatState.SEAT_STATE_FREE_VALUE);
    }
  }

  private static void writeSummary(Result.EventSummary summary, ProtoOutput output) {
    output.writeText(EventSummary.EVENT_ID_FIELD_NUMBER, summary.eventId());
    output.writeNumber(EventSummary.ON_SALE_FIELD_NUMBER, summary.onSale() ? 1 : 0);
    output.writeNumber(EventSummary.MAX_SEATS_PER_BUYER_FIELD_NUMBER, summary.maxSeatsPerBuyer());
    int seatCount = 0;
    int heldCount = 0;
    int soldCount = 0;
    for (Result.SectionSummary item : summary.sections()) {
      writeSection(item, seatCount, output);
      seatCount += item.section().seatCount();
      heldCount += item.heldCount();
      soldCount += item.soldCount();
    }
    output.writeNumber(EventSummary.SEATS_FIELD_NUMBER, seatCount);
    output.writeNumber(EventSummary.FREE_FIELD_NUMBER, seatCount - heldCount - soldCount);
    output.writeNumber(EventSummary.HELD_FIELD_NUMBER, heldCount);
    output.writeNumber(EventSummary.SOLD_FIELD_NUMBER, soldCount);
  }

  private static void writeSection(Result.SectionSummary item, int firstSeat, ProtoOutput output) {
    int seatCount = item.section().seatCount();
    int start = output.startMessage(EventSummary.SECTIONS_FIELD_NUMBER);
    output.writeText(SectionSummary.NAME_FIELD_NUMBER, item.section().name());
    output.writeNumber(SectionSummary.FIRST_SEAT_FIELD_NUMBER, firstSeat);
    output.writeNumber(SectionSummary.SEATS_FIELD_NUMBER, seatCount);
    output.writeNumber(SectionSummary.ROW_LENGTH_FIELD_NUMBER, item.section().rowLength());
    output.writeNumber(
        SectionSummary.FREE_FIELD_NUMBER, seatCount - item.heldCount() - item.soldCount());
    output.writeNumber(SectionSummary.HELD_FIELD_NUMBER, item.heldCount());
    output.writeNumber(SectionSummary.SOLD_FIELD_NUMBER, item.soldCount());
    output.endMessage(start);
  }

  private static byte[] getStrategyName(Outcome.Answered answer) {
    return Objects.requireNonNull(STRATEGY_NAMES.get(answer.strategy()));
  }
}
