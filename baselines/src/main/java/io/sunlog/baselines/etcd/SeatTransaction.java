package io.sunlog.baselines.etcd;

import com.google.common.base.Splitter;
import com.google.protobuf.ByteString;
import io.sunlog.api.v1.CreateHoldRequest;
import io.sunlog.api.v1.GetSeatRangeRequest;
import io.sunlog.api.v1.HoldResult;
import io.sunlog.api.v1.OrderResult;
import io.sunlog.api.v1.Outcome;
import io.sunlog.api.v1.Request;
import io.sunlog.api.v1.Response;
import io.sunlog.api.v1.SeatRange;
import io.sunlog.baselines.etcd.api.Comparison;
import io.sunlog.baselines.etcd.api.KeyRange;
import io.sunlog.baselines.etcd.api.KeyValue;
import io.sunlog.baselines.etcd.api.Operation;
import io.sunlog.baselines.etcd.api.OperationResult;
import io.sunlog.baselines.etcd.api.Put;
import io.sunlog.baselines.etcd.api.TxnRequest;
import io.sunlog.bench.workload.Workload;
import io.sunlog.server.translation.Responses;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * The etcd operation nearest to one request of the load generator. A held or sold seat is a key,
 * whose value names its reservation. Where etcd has no equivalent it does less work: holds do not
 * expire, "best available" tries one random position, and a summary reads one key.
 *
 * @param writtenKeys the keys that the operation can change; empty for a read
 */
record SeatTransaction(
    Operation operation,
    List<ByteString> writtenKeys,
    Function<OperationResult, Response.Builder> responseBuilder) {
  private static final char HELD = 'h';
  private static final char SOLD = 's';
  private static final char FREE = 'f';
  private static final int SEAT_DIGITS = 7;

  /** Adjacent seats. Its id names them, so that a later write needs no read. */
  private record Reservation(String eventId, int firstSeat, int count, String token) {
    static Reservation parseId(String eventId, String id) {
      List<String> parts = Splitter.on('.').splitToList(id);
      if (parts.size() != 3) {
        throw new IllegalArgumentException("'" + id + "' is not the id of a hold or an order");
      }
      return new Reservation(
          eventId, Integer.parseInt(parts.get(0)), Integer.parseInt(parts.get(1)), parts.get(2));
    }

    String formatId() {
      return firstSeat + "." + count + "." + token;
    }

    List<ByteString> getKeys() {
      return IntStream.range(firstSeat, firstSeat + count)
          .mapToObj(seat -> formatKey(eventId, seat))
          .toList();
    }

    ByteString getValue(char state) {
      return ByteString.copyFromUtf8(state + token);
    }
  }

  /** Throws {@link IllegalArgumentException} for a request that the generator does not send. */
  static SeatTransaction translateRequest(Request request) {
    return switch (request.getOperationCase()) {
      case GET_SEAT ->
          readKey(formatKey(request.getGetSeat().getEventId(), request.getGetSeat().getSeat()));
      case GET_EVENT -> readKey(ByteString.copyFromUtf8(request.getGetEvent().getEventId()));
      case GET_SEAT_RANGE -> readRange(request.getGetSeatRange());
      case CREATE_EVENT -> {
        ByteString key = ByteString.copyFromUtf8(request.getCreateEvent().getEventId());
        yield new SeatTransaction(createPut(key, key), List.of(key), _ -> Responses.createOk());
      }
      case CREATE_HOLD -> holdSeats(request.getCreateHold());
      case PURCHASE_HOLD ->
          purchaseSeats(
              Reservation.parseId(
                  request.getPurchaseHold().getEventId(), request.getPurchaseHold().getHoldId()));
      case RELEASE_HOLD ->
          freeSeats(
              Reservation.parseId(
                  request.getReleaseHold().getEventId(), request.getReleaseHold().getHoldId()),
              HELD);
      case REFUND_ORDER ->
          freeSeats(
              Reservation.parseId(
                  request.getRefundOrder().getEventId(), request.getRefundOrder().getOrderId()),
              SOLD);
      default ->
          throw new IllegalArgumentException(
              "the etcd target does not support " + request.getOperationCase());
    };
  }

  private static SeatTransaction readKey(ByteString key) {
    return new SeatTransaction(
        Operation.newBuilder().setRange(KeyRange.newBuilder().setKey(key)).build(),
        List.of(),
        _ -> createReadResponse());
  }

  private static SeatTransaction readRange(GetSeatRangeRequest range) {
    return new SeatTransaction(
        Operation.newBuilder()
            .setRange(createRange(range.getEventId(), range.getFrom(), range.getCount()))
            .build(),
        List.of(),
        result -> {
          char[] states = new char[range.getCount()];
          Arrays.fill(states, FREE);
          for (KeyValue pair : result.getRange().getPairsList()) {
            String digits =
                pair.getKey().substring(pair.getKey().size() - SEAT_DIGITS).toStringUtf8();
            states[Integer.parseInt(digits) - range.getFrom()] = (char) pair.getValue().byteAt(0);
          }
          return createReadResponse()
              .setSeatRange(
                  SeatRange.newBuilder().setFrom(range.getFrom()).setStates(new String(states)));
        });
  }

  private static SeatTransaction holdSeats(CreateHoldRequest hold) {
    ThreadLocalRandom random = ThreadLocalRandom.current();
    int count = Math.max(hold.getCount(), hold.getSeatsCount());
    int firstSeat =
        hold.getSeatsCount() > 0
            ? hold.getSeats(0)
            : Integer.parseInt(hold.getSection().replaceFirst("^s", ""))
                    * Workload.SECTION_SEAT_COUNT
                + random.nextInt(Workload.SECTION_SEAT_COUNT - count + 1);
    Reservation seats =
        new Reservation(hold.getEventId(), firstSeat, count, Long.toHexString(random.nextLong()));
    KeyRange range = createRange(seats.eventId(), firstSeat, count);
    TxnRequest.Builder transaction =
        TxnRequest.newBuilder()
            .addComparisons(
                Comparison.newBuilder()
                    .setKey(range.getKey())
                    .setRangeEnd(range.getRangeEnd())
                    .setVersion(0));
    seats.getKeys().forEach(key -> transaction.addOnSuccess(createPut(key, seats.getValue(HELD))));
    return createWrite(
        transaction,
        seats,
        Responses.createOk().setHoldResult(HoldResult.newBuilder().setHoldId(seats.formatId())));
  }

  private static SeatTransaction purchaseSeats(Reservation seats) {
    TxnRequest.Builder transaction = requireState(seats, HELD);
    seats.getKeys().forEach(key -> transaction.addOnSuccess(createPut(key, seats.getValue(SOLD))));
    return createWrite(
        transaction,
        seats,
        Responses.createOk().setOrderResult(OrderResult.newBuilder().setOrderId(seats.formatId())));
  }

  private static SeatTransaction freeSeats(Reservation seats, char state) {
    KeyRange range = createRange(seats.eventId(), seats.firstSeat(), seats.count());
    return createWrite(
        requireState(seats, state).addOnSuccess(Operation.newBuilder().setDeleteRange(range)),
        seats,
        Responses.createOk());
  }

  private static TxnRequest.Builder requireState(Reservation seats, char state) {
    return TxnRequest.newBuilder()
        .addComparisons(
            Comparison.newBuilder()
                .setTarget(Comparison.Target.VALUE)
                .setKey(formatKey(seats.eventId(), seats.firstSeat()))
                .setValue(seats.getValue(state)));
  }

  private static SeatTransaction createWrite(
      TxnRequest.Builder transaction, Reservation seats, Response.Builder success) {
    return new SeatTransaction(
        Operation.newBuilder().setTxn(transaction).build(),
        seats.getKeys(),
        result ->
            result.getTxn().getSucceeded()
                ? success
                : Response.newBuilder()
                    .setOutcome(Outcome.OUTCOME_REJECTED)
                    .setReason("comparison_failed"));
  }

  private static Response.Builder createReadResponse() {
    return Responses.createOk().setReadStrategy("leader");
  }

  private static Operation createPut(ByteString key, ByteString value) {
    return Operation.newBuilder().setPut(Put.newBuilder().setKey(key).setValue(value)).build();
  }

  private static KeyRange createRange(String eventId, int firstSeat, int count) {
    return KeyRange.newBuilder()
        .setKey(formatKey(eventId, firstSeat))
        .setRangeEnd(formatKey(eventId, firstSeat + count))
        .build();
  }

  private static ByteString formatKey(String eventId, int seat) {
    String digits = Integer.toString(seat);
    return ByteString.copyFromUtf8(
        eventId + "/" + "0".repeat(SEAT_DIGITS - digits.length()) + digits);
  }
}
