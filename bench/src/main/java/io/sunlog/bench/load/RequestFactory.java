package io.sunlog.bench.load;

import com.google.protobuf.ByteString;
import io.sunlog.api.v1.AppendRecordRequest;
import io.sunlog.api.v1.CheckInRequest;
import io.sunlog.api.v1.CreateHoldRequest;
import io.sunlog.api.v1.ExecuteTransactionRequest;
import io.sunlog.api.v1.GetEventRequest;
import io.sunlog.api.v1.GetSeatRangeRequest;
import io.sunlog.api.v1.GetSeatRequest;
import io.sunlog.api.v1.ListBuyerOrdersRequest;
import io.sunlog.api.v1.PurchaseHoldRequest;
import io.sunlog.api.v1.RefundOrderRequest;
import io.sunlog.api.v1.ReleaseHoldRequest;
import io.sunlog.api.v1.Request;
import io.sunlog.api.v1.Response;
import io.sunlog.api.v1.TransferOrderRequest;
import io.sunlog.bench.load.ReservationPool.Reservation;
import io.sunlog.bench.workload.OperationType;
import io.sunlog.bench.workload.Schedule;
import io.sunlog.bench.workload.Workload;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Builds one region's requests, and keeps its acknowledged holds and orders for each event set.
 * Thread-safe.
 */
final class RequestFactory {
  private static final int POOL_CAPACITY = 65_536;
  private static final ByteString RECORD = ByteString.copyFrom(new byte[100]);
  private static final int BASKET_EVENT_COUNT = 3;

  /** A hold is used for this part of its ttl, so that it outlives the request that acts on it. */
  private static final double USABLE_TTL_SHARE = 0.8;

  private final Workload.OrderSettings settings;
  private final long holdLifetimeNanos;
  private final List<ReservationPool> holds;
  private final List<ReservationPool> orders;
  private final Map<String, Long> lastIndexesByStream = new ConcurrentHashMap<>();
  private final List<ReservationPool> baskets;
  private final ReservationPool mixedBaskets = new ReservationPool(POOL_CAPACITY);

  RequestFactory(Workload.OrderSettings settings, List<EventSet> sets) {
    this.settings = settings;
    this.holdLifetimeNanos = Schedule.toNanos(USABLE_TTL_SHARE * settings.holdTtlSeconds());
    this.holds = sets.stream().map(_ -> new ReservationPool(POOL_CAPACITY)).toList();
    this.baskets = sets.stream().map(_ -> new ReservationPool(POOL_CAPACITY)).toList();
    this.orders = sets.stream().map(_ -> new ReservationPool(POOL_CAPACITY)).toList();
  }

  /**
   * Builds a request for {@code set} in the reusable {@code request}. A write that finds nothing to
   * act on becomes a hold.
   */
  Request createRequest(
      Request.Builder request,
      OperationType type,
      EventSet set,
      OperationSampler sampler,
      String buyer,
      long nowNanos,
      SplittableRandom random) {
    if (type.isBasket()) {
      return request
          .setExecuteTransaction(createBasket(type, set, sampler, buyer, nowNanos, random))
          .build();
    }
    Reservation reservation =
        switch (type) {
          case PURCHASE, RELEASE -> holds.get(set.index()).takeReservation(nowNanos);
          case REFUND, TRANSFER, CHECK_IN -> orders.get(set.index()).takeReservation(nowNanos);
          default -> null;
        };
    if (reservation != null) {
      return createFollowUp(request, type, reservation);
    }
    String eventId = sampler.drawEventId(set, random);
    int firstSeat = sampler.drawBlockIndex(set, random) * Workload.BLOCK_SEAT_COUNT;
    int blockSize = Math.min(Workload.BLOCK_SEAT_COUNT, set.seatCount() - firstSeat);
    switch (type) {
      case SEAT ->
          request.setGetSeat(
              GetSeatRequest.newBuilder()
                  .setEventId(eventId)
                  .setSeat(firstSeat + random.nextInt(blockSize))
                  .setMaxStalenessMs(sampler.getMaxStalenessMillis()));
      case RANGE ->
          request.setGetSeatRange(
              GetSeatRangeRequest.newBuilder()
                  .setEventId(eventId)
                  .setFrom(firstSeat)
                  .setCount(blockSize)
                  .setMaxStalenessMs(sampler.getMaxStalenessMillis()));
      case BUYER_ORDERS ->
          request.setListBuyerOrders(
              ListBuyerOrdersRequest.newBuilder()
                  .setBuyer(buyer)
                  .setMaxStalenessMs(sampler.getMaxStalenessMillis()));
      case CODE_HOLD ->
          request.setCreateHold(
              CreateHoldRequest.newBuilder()
                  .setEventId(eventId)
                  .setBuyer(buyer)
                  .setTtlS(settings.holdTtlSeconds())
                  .setCount(1 + random.nextInt(settings.maxSeatsPerOrder()))
                  .setAccessCode(EventCreator.ACCESS_CODE));
      case APPEND ->
          request.setAppendRecord(
              AppendRecordRequest.newBuilder()
                  .setStream(eventId)
                  .setExpectedIndex(lastIndexesByStream.getOrDefault(eventId, 0L))
                  .setData(RECORD));
      case SUMMARY ->
          request.setGetEvent(
              GetEventRequest.newBuilder()
                  .setEventId(eventId)
                  .setMaxStalenessMs(sampler.getMaxStalenessMillis()));
      default ->
          request.setCreateHold(
              createHold(set, firstSeat, blockSize, random).setEventId(eventId).setBuyer(buyer));
    }
    return request.build();
  }

  /** Keeps the hold or order that a write, sent at {@code sentNanos}, created. */
  void recordResponse(
      OperationType type, EventSet set, Request request, Response response, long sentNanos) {
    if (type.isBasket()) {
      recordBasket(getBaskets(type, set), request.getExecuteTransaction(), response, sentNanos);
    } else if (response.hasHoldResult()) {
      CreateHoldRequest hold = request.getCreateHold();
      String id = response.getHoldResult().getHoldId();
      holds
          .get(set.index())
          .addReservation(
              new Reservation(
                  hold.getEventId(), id, hold.getBuyer(), sentNanos + holdLifetimeNanos));
    } else if (response.hasTransferResult()) {
      TransferOrderRequest transfer = request.getTransferOrder();
      String id = response.getTransferResult().getOrderId();
      orders
          .get(set.index())
          .addReservation(
              new Reservation(transfer.getEventId(), id, transfer.getToBuyer(), Long.MAX_VALUE));
    } else if (response.hasStreamResult()) {
      lastIndexesByStream.merge(
          request.getAppendRecord().getStream(),
          response.getStreamResult().getLastIndex(),
          Math::max);
    } else if (response.hasOrderResult()) {
      PurchaseHoldRequest purchase = request.getPurchaseHold();
      String id = response.getOrderResult().getOrderId();
      orders
          .get(set.index())
          .addReservation(
              new Reservation(purchase.getEventId(), id, purchase.getBuyer(), Long.MAX_VALUE));
    }
  }

  /** Purchases the holds of an earlier basket if there is one, and otherwise creates holds. */
  private ExecuteTransactionRequest.Builder createBasket(
      OperationType type,
      EventSet set,
      OperationSampler sampler,
      String buyer,
      long nowNanos,
      SplittableRandom random) {
    ExecuteTransactionRequest.Builder basket = ExecuteTransactionRequest.newBuilder();
    for (Reservation hold = getBaskets(type, set).takeReservation(nowNanos);
        hold != null;
        hold = hold.next()) {
      basket.addWrites(createFollowUp(Request.newBuilder(), OperationType.PURCHASE, hold));
    }
    List<String> eventIds = new ArrayList<>();
    while (basket.getWritesCount() < BASKET_EVENT_COUNT) {
      EventSet source =
          type == OperationType.BASKET || eventIds.isEmpty()
              ? set
              : sampler.drawAnyEventSet(random);
      String eventId = sampler.drawEventId(source, random);
      for (int index = 0; eventIds.contains(eventId) && index < source.eventIds().size(); index++) {
        eventId = source.eventIds().get(index);
      }
      eventIds.add(eventId);
      int firstSeat = sampler.drawBlockIndex(source, random) * Workload.BLOCK_SEAT_COUNT;
      int blockSize = Math.min(Workload.BLOCK_SEAT_COUNT, source.seatCount() - firstSeat);
      basket
          .addWritesBuilder()
          .setCreateHold(
              createHold(source, firstSeat, blockSize, random).setEventId(eventId).setBuyer(buyer));
    }
    return basket;
  }

  private void recordBasket(
      ReservationPool pool, ExecuteTransactionRequest basket, Response response, long sentNanos) {
    Reservation first = null;
    for (int index = 0; index < response.getTransactionResult().getResultsCount(); index++) {
      Response result = response.getTransactionResult().getResults(index);
      if (result.hasHoldResult()) {
        CreateHoldRequest hold = basket.getWrites(index).getCreateHold();
        first =
            new Reservation(
                hold.getEventId(),
                result.getHoldResult().getHoldId(),
                hold.getBuyer(),
                sentNanos + holdLifetimeNanos,
                first);
      }
    }
    if (first != null) {
      pool.addReservation(first);
    }
  }

  private ReservationPool getBaskets(OperationType type, EventSet set) {
    return type == OperationType.BASKET ? baskets.get(set.index()) : mixedBaskets;
  }

  private CreateHoldRequest.Builder createHold(
      EventSet set, int firstSeat, int blockSize, SplittableRandom random) {
    CreateHoldRequest.Builder hold =
        CreateHoldRequest.newBuilder().setTtlS(settings.holdTtlSeconds());
    int count = 1 + random.nextInt(Math.min(settings.maxSeatsPerOrder(), blockSize));
    if (random.nextDouble() < settings.bestAvailableShare()) {
      return set.layout().selectBestSeats(hold, count, firstSeat);
    }
    int start = firstSeat + random.nextInt(blockSize - count + 1);
    for (int seat = start; seat < start + count; seat++) {
      hold.addSeats(seat);
    }
    return hold;
  }

  private static Request createFollowUp(
      Request.Builder request, OperationType type, Reservation reservation) {
    String eventId = reservation.eventId();
    String buyer = reservation.buyer();
    switch (type) {
      case PURCHASE ->
          request.setPurchaseHold(
              PurchaseHoldRequest.newBuilder()
                  .setEventId(eventId)
                  .setBuyer(buyer)
                  .setHoldId(reservation.id()));
      case TRANSFER ->
          request.setTransferOrder(
              TransferOrderRequest.newBuilder()
                  .setEventId(eventId)
                  .setBuyer(buyer)
                  .setOrderId(reservation.id())
                  .setToBuyer("recipient-" + reservation.id()));
      case CHECK_IN ->
          request.setCheckIn(
              CheckInRequest.newBuilder().setEventId(eventId).setOrderId(reservation.id()));
      case RELEASE ->
          request.setReleaseHold(
              ReleaseHoldRequest.newBuilder()
                  .setEventId(eventId)
                  .setBuyer(buyer)
                  .setHoldId(reservation.id()));
      default ->
          request.setRefundOrder(
              RefundOrderRequest.newBuilder()
                  .setEventId(eventId)
                  .setBuyer(buyer)
                  .setOrderId(reservation.id()));
    }
    return request.build();
  }
}
