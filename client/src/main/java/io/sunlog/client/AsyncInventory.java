package io.sunlog.client;

import com.google.protobuf.ByteString;
import com.google.protobuf.Empty;
import io.sunlog.api.StalenessField;
import io.sunlog.api.WriteIdentity;
import io.sunlog.api.v1.AccessCodePage;
import io.sunlog.api.v1.AccessCodesResult;
import io.sunlog.api.v1.AddSectionsRequest;
import io.sunlog.api.v1.AddedSections;
import io.sunlog.api.v1.AppendRecordRequest;
import io.sunlog.api.v1.BlockResult;
import io.sunlog.api.v1.BlockSeatsRequest;
import io.sunlog.api.v1.CancelEventRequest;
import io.sunlog.api.v1.ChannelList;
import io.sunlog.api.v1.ChannelResult;
import io.sunlog.api.v1.CheckInRequest;
import io.sunlog.api.v1.CheckInResult;
import io.sunlog.api.v1.CloseEventRequest;
import io.sunlog.api.v1.CreateEventRequest;
import io.sunlog.api.v1.CreateGroupRequest;
import io.sunlog.api.v1.CreateHoldRequest;
import io.sunlog.api.v1.CreateOrderRequest;
import io.sunlog.api.v1.DeleteEventRequest;
import io.sunlog.api.v1.DeleteGroupRequest;
import io.sunlog.api.v1.EventGroup;
import io.sunlog.api.v1.EventPage;
import io.sunlog.api.v1.EventSummary;
import io.sunlog.api.v1.ExchangeResult;
import io.sunlog.api.v1.ExchangeSeatsRequest;
import io.sunlog.api.v1.ExecuteTransactionRequest;
import io.sunlog.api.v1.ExtendHoldRequest;
import io.sunlog.api.v1.GetEventRequest;
import io.sunlog.api.v1.GetGroupRequest;
import io.sunlog.api.v1.GetHoldRequest;
import io.sunlog.api.v1.GetOrderRequest;
import io.sunlog.api.v1.GetSeatMapRequest;
import io.sunlog.api.v1.GetSeatRangeRequest;
import io.sunlog.api.v1.GetSeatRequest;
import io.sunlog.api.v1.Hold;
import io.sunlog.api.v1.HoldPage;
import io.sunlog.api.v1.HoldResult;
import io.sunlog.api.v1.ListAccessCodesRequest;
import io.sunlog.api.v1.ListBuyerOrdersRequest;
import io.sunlog.api.v1.ListChannelsRequest;
import io.sunlog.api.v1.ListEventsRequest;
import io.sunlog.api.v1.ListHoldsRequest;
import io.sunlog.api.v1.ListOrdersRequest;
import io.sunlog.api.v1.LogPage;
import io.sunlog.api.v1.OpenEventRequest;
import io.sunlog.api.v1.Order;
import io.sunlog.api.v1.OrderPage;
import io.sunlog.api.v1.OrderResult;
import io.sunlog.api.v1.PurchaseHoldRequest;
import io.sunlog.api.v1.ReadLogRequest;
import io.sunlog.api.v1.RefundOrderRequest;
import io.sunlog.api.v1.RefundResult;
import io.sunlog.api.v1.ReleaseHoldRequest;
import io.sunlog.api.v1.ReleasedHold;
import io.sunlog.api.v1.Request;
import io.sunlog.api.v1.Response;
import io.sunlog.api.v1.Seat;
import io.sunlog.api.v1.SeatList;
import io.sunlog.api.v1.SeatMap;
import io.sunlog.api.v1.SeatRange;
import io.sunlog.api.v1.SetAccessCodesRequest;
import io.sunlog.api.v1.SetChannelRequest;
import io.sunlog.api.v1.StreamResult;
import io.sunlog.api.v1.TransactionResult;
import io.sunlog.api.v1.TransferOrderRequest;
import io.sunlog.api.v1.TransferResult;
import io.sunlog.api.v1.UnblockSeatsRequest;
import io.sunlog.api.v1.UpdateEventRequest;
import io.sunlog.api.v1.UpdateGroupRequest;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The inventory operations of one session, without blocking. The futures never complete
 * exceptionally. They complete on the client's event loop, so dependent stages must not block.
 * Leave client_id and sequence unset in a request: the session fills them in.
 */
public final class AsyncInventory {
  private final Session session;
  private final @Nullable WriteIdentity identity;

  private final int maxStalenessMillis;

  AsyncInventory(Session session, @Nullable WriteIdentity identity) {
    this(session, identity, 0);
  }

  private AsyncInventory(
      Session session, @Nullable WriteIdentity identity, int maxStalenessMillis) {
    this.maxStalenessMillis = maxStalenessMillis;
    this.session = session;
    this.identity = identity;
  }

  /**
   * Returns these operations for one write with a fixed identity. A caller that has stored {@code
   * clientId} can repeat that write after a crash, and gets its first result.
   *
   * @param clientId an id from {@link SunlogClient#createClientId}, which no session uses
   * @param sequence from 1, and different for each of the writes with {@code clientId}
   */
  public AsyncInventory withIdentity(String clientId, long sequence) {
    if (clientId.isEmpty()) {
      throw new IllegalArgumentException("clientId must not be empty");
    }
    if (sequence < 1) {
      throw new IllegalArgumentException("sequence " + sequence + " must be at least 1");
    }
    return new AsyncInventory(
        session, new WriteIdentity(clientId, sequence, 0), maxStalenessMillis);
  }

  /**
   * Returns these operations with reads that accept a state of up to {@code maxStaleness} ago. The
   * nearest replica answers them by itself, also without a leader, and sets {@code staleness_ms}.
   */
  public AsyncInventory withMaxStaleness(Duration maxStaleness) {
    if (maxStaleness.isNegative()
        || maxStaleness.compareTo(Duration.ofMillis(Integer.MAX_VALUE)) > 0) {
      throw new IllegalArgumentException(
          "maxStaleness " + maxStaleness + " must be from 0 to " + Integer.MAX_VALUE + " ms");
    }
    return new AsyncInventory(session, identity, (int) maxStaleness.toMillis());
  }

  /** Creates an event. Its seats are numbered from 0 across the sections. */
  public CompletableFuture<Result<Empty>> createEvent(CreateEventRequest request) {
    return execute(Request.newBuilder().setCreateEvent(request), AsyncInventory::readNoValue);
  }

  /** Appends sections to an event, during its sale too. */
  public CompletableFuture<Result<AddedSections>> addSections(AddSectionsRequest request) {
    return execute(Request.newBuilder().setAddSections(request), Response::getAddedSections);
  }

  /** Puts an event on sale. */
  public CompletableFuture<Result<Empty>> openEvent(String eventId) {
    var request = OpenEventRequest.newBuilder().setEventId(eventId);
    return execute(Request.newBuilder().setOpenEvent(request), AsyncInventory::readNoValue);
  }

  /** Takes an event off sale. */
  public CompletableFuture<Result<Empty>> closeEvent(String eventId) {
    var request = CloseEventRequest.newBuilder().setEventId(eventId);
    return execute(Request.newBuilder().setCloseEvent(request), AsyncInventory::readNoValue);
  }

  /** Changes an event's schedule. An absent field stays, and an empty one is removed. */
  public CompletableFuture<Result<Empty>> updateEvent(UpdateEventRequest request) {
    return execute(Request.newBuilder().setUpdateEvent(request), AsyncInventory::readNoValue);
  }

  /** Ends a sale permanently, purchases of holds included. It needs the admin role. */
  public CompletableFuture<Result<Empty>> cancelEvent(String eventId) {
    var request = CancelEventRequest.newBuilder().setEventId(eventId);
    return execute(Request.newBuilder().setCancelEvent(request), AsyncInventory::readNoValue);
  }

  /** Deletes an event with its holds and orders. It needs the admin role. */
  public CompletableFuture<Result<Empty>> forceDeleteEvent(String eventId) {
    var request = DeleteEventRequest.newBuilder().setEventId(eventId).setForce(true);
    return execute(Request.newBuilder().setDeleteEvent(request), AsyncInventory::readNoValue);
  }

  /** Deletes an event, unless it has holds or orders: that is {@code event_not_empty}. */
  public CompletableFuture<Result<Empty>> deleteEvent(String eventId) {
    var request = DeleteEventRequest.newBuilder().setEventId(eventId);
    return execute(Request.newBuilder().setDeleteEvent(request), AsyncInventory::readNoValue);
  }

  /** Withholds seats from sale, all or none. */
  public CompletableFuture<Result<BlockResult>> blockSeats(BlockSeatsRequest request) {
    return execute(Request.newBuilder().setBlockSeats(request), Response::getBlockResult);
  }

  /** Frees those of the seats that are blocked. */
  public CompletableFuture<Result<BlockResult>> unblockSeats(UnblockSeatsRequest request) {
    return execute(Request.newBuilder().setUnblockSeats(request), Response::getBlockResult);
  }

  /** Holds the named or the best available seats, all or none. */
  public CompletableFuture<Result<HoldResult>> createHold(CreateHoldRequest request) {
    return execute(Request.newBuilder().setCreateHold(request), Response::getHoldResult);
  }

  /** Turns a hold into an order. */
  public CompletableFuture<Result<OrderResult>> purchaseHold(PurchaseHoldRequest request) {
    return execute(Request.newBuilder().setPurchaseHold(request), Response::getOrderResult);
  }

  /** Frees the seats of a hold. */
  public CompletableFuture<Result<Empty>> releaseHold(String eventId, String holdId, String buyer) {
    var request =
        ReleaseHoldRequest.newBuilder().setEventId(eventId).setHoldId(holdId).setBuyer(buyer);
    return execute(Request.newBuilder().setReleaseHold(request), AsyncInventory::readNoValue);
  }

  /** Frees the seats of a hold, and returns them. */
  public CompletableFuture<Result<ReleasedHold>> releaseHold(ReleaseHoldRequest request) {
    return execute(Request.newBuilder().setReleaseHold(request), Response::getReleasedHold);
  }

  /** Extends the lifetime of a hold. */
  public CompletableFuture<Result<HoldResult>> extendHold(
      String eventId, String holdId, String buyer, int ttlSeconds) {
    var request =
        ExtendHoldRequest.newBuilder()
            .setEventId(eventId)
            .setHoldId(holdId)
            .setBuyer(buyer)
            .setTtlS(ttlSeconds);
    return execute(Request.newBuilder().setExtendHold(request), Response::getHoldResult);
  }

  /** Buys the named or the best available seats in one step, all or none. */
  public CompletableFuture<Result<OrderResult>> createOrder(CreateOrderRequest request) {
    return execute(Request.newBuilder().setCreateOrder(request), Response::getOrderResult);
  }

  /** Frees the seats of an order. */
  public CompletableFuture<Result<Empty>> refundOrder(
      String eventId, String orderId, String buyer) {
    var request =
        RefundOrderRequest.newBuilder().setEventId(eventId).setOrderId(orderId).setBuyer(buyer);
    return execute(Request.newBuilder().setRefundOrder(request), AsyncInventory::readNoValue);
  }

  /** Frees the request's seats, or all of the order's if they are absent, and returns them. */
  public CompletableFuture<Result<RefundResult>> refundOrder(RefundOrderRequest request) {
    return execute(Request.newBuilder().setRefundOrder(request), Response::getRefundResult);
  }

  /** Frees some seats of an order. An empty {@code seats} throws IllegalArgumentException. */
  public CompletableFuture<Result<RefundResult>> refundSeats(
      String eventId, String orderId, String buyer, List<Integer> seats) {
    if (seats.isEmpty()) {
      throw new IllegalArgumentException("seats must not be empty; refundOrder refunds all seats");
    }
    var request =
        RefundOrderRequest.newBuilder()
            .setEventId(eventId)
            .setOrderId(orderId)
            .setBuyer(buyer)
            .setSeats(SeatList.newBuilder().addAllNumbers(seats));
    return execute(Request.newBuilder().setRefundOrder(request), Response::getRefundResult);
  }

  /** Replaces seats of an order in one step. The order keeps its id. */
  public CompletableFuture<Result<ExchangeResult>> exchangeSeats(ExchangeSeatsRequest request) {
    return execute(Request.newBuilder().setExchangeSeats(request), Response::getExchangeResult);
  }

  /**
   * Executes up to 100 writes on any events, all or none. The response of a rejection has the
   * {@code failed_write} in its transaction result.
   */
  public CompletableFuture<Result<TransactionResult>> executeTransaction(List<Request> writes) {
    var request = ExecuteTransactionRequest.newBuilder().addAllWrites(writes);
    return execute(
        Request.newBuilder().setExecuteTransaction(request), Response::getTransactionResult);
  }

  /** Appends an opaque record to the history. */
  public CompletableFuture<Result<Empty>> appendRecord(ByteString data) {
    var request = AppendRecordRequest.newBuilder().setData(data);
    return execute(Request.newBuilder().setAppendRecord(request), AsyncInventory::readNoValue);
  }

  /**
   * Appends a record to the request's {@code stream}. After the rejection {@code index_mismatch},
   * {@code response().getStreamResult()} has the stream's last index.
   */
  public CompletableFuture<Result<StreamResult>> appendRecord(AppendRecordRequest request) {
    return execute(Request.newBuilder().setAppendRecord(request), Response::getStreamResult);
  }

  /** Creates a group of events with one limit for each buyer. 0 means no limit. */
  public CompletableFuture<Result<Empty>> createGroup(String groupId, int maxSeatsPerBuyer) {
    var request =
        CreateGroupRequest.newBuilder().setGroupId(groupId).setMaxSeatsPerBuyer(maxSeatsPerBuyer);
    return execute(Request.newBuilder().setCreateGroup(request), AsyncInventory::readNoValue);
  }

  /** Changes a group's limit. */
  public CompletableFuture<Result<Empty>> updateGroup(String groupId, int maxSeatsPerBuyer) {
    var request =
        UpdateGroupRequest.newBuilder().setGroupId(groupId).setMaxSeatsPerBuyer(maxSeatsPerBuyer);
    return execute(Request.newBuilder().setUpdateGroup(request), AsyncInventory::readNoValue);
  }

  /** Deletes a group, unless it has events. */
  public CompletableFuture<Result<Empty>> deleteGroup(String groupId) {
    var request = DeleteGroupRequest.newBuilder().setGroupId(groupId);
    return execute(Request.newBuilder().setDeleteGroup(request), AsyncInventory::readNoValue);
  }

  /** Reads a group's limit and events. */
  public CompletableFuture<Result<EventGroup>> getGroup(String groupId) {
    var request = GetGroupRequest.newBuilder().setGroupId(groupId);
    return execute(Request.newBuilder().setGetGroup(request), Response::getEventGroup);
  }

  /** Reads a page of a buyer's orders in all events. Only an empty token marks the last page. */
  public CompletableFuture<Result<OrderPage>> listBuyerOrders(ListBuyerOrdersRequest request) {
    return execute(Request.newBuilder().setListBuyerOrders(request), Response::getOrderPage);
  }

  /** Reads the state of a seat. */
  public CompletableFuture<Result<Seat>> getSeat(String eventId, int seat) {
    var request = GetSeatRequest.newBuilder().setEventId(eventId).setSeat(seat);
    return execute(Request.newBuilder().setGetSeat(request), Response::getSeat);
  }

  /** Reads the states of {@code count} seats, starting at seat {@code from}. */
  public CompletableFuture<Result<SeatRange>> getSeatRange(String eventId, int from, int count) {
    var request =
        GetSeatRangeRequest.newBuilder().setEventId(eventId).setFrom(from).setCount(count);
    return execute(Request.newBuilder().setGetSeatRange(request), Response::getSeatRange);
  }

  /** Moves seats of an order to a new order of another buyer, without freeing them. */
  public CompletableFuture<Result<TransferResult>> transferOrder(TransferOrderRequest request) {
    return execute(Request.newBuilder().setTransferOrder(request), Response::getTransferResult);
  }

  /** Admits seats of an order, all or none, and each only once. */
  public CompletableFuture<Result<CheckInResult>> checkInSeats(CheckInRequest request) {
    return execute(Request.newBuilder().setCheckIn(request), Response::getCheckInResult);
  }

  /** Creates or changes a channel, and moves seats to it. */
  public CompletableFuture<Result<ChannelResult>> setChannel(SetChannelRequest request) {
    return execute(Request.newBuilder().setSetChannel(request), Response::getChannelResult);
  }

  /** Creates access codes for a channel, or replaces their settings. */
  public CompletableFuture<Result<AccessCodesResult>> setAccessCodes(
      SetAccessCodesRequest request) {
    return execute(Request.newBuilder().setSetAccessCodes(request), Response::getAccessCodesResult);
  }

  /** Reads the channels of an event, with their seat counts. */
  public CompletableFuture<Result<ChannelList>> listChannels(String eventId) {
    var request = ListChannelsRequest.newBuilder().setEventId(eventId);
    return execute(Request.newBuilder().setListChannels(request), Response::getChannelList);
  }

  /** Reads a page of the access codes, or one code, with the uses. */
  public CompletableFuture<Result<AccessCodePage>> listAccessCodes(ListAccessCodesRequest request) {
    return execute(Request.newBuilder().setListAccessCodes(request), Response::getAccessCodePage);
  }

  /** Reads the states of a range of seats, optionally only those of one channel. */
  public CompletableFuture<Result<SeatRange>> getSeatRange(GetSeatRangeRequest request) {
    return execute(Request.newBuilder().setGetSeatRange(request), Response::getSeatRange);
  }

  /** Reads the seat counts of an event, without its sections and categories. */
  public CompletableFuture<Result<EventSummary>> getEventTotals(String eventId) {
    var request = GetEventRequest.newBuilder().setEventId(eventId).setSections(false);
    return execute(Request.newBuilder().setGetEvent(request), Response::getEvent);
  }

  /** Reads the seat counts of an event and its sections. */
  public CompletableFuture<Result<EventSummary>> getEvent(String eventId) {
    var request = GetEventRequest.newBuilder().setEventId(eventId);
    return execute(Request.newBuilder().setGetEvent(request), Response::getEvent);
  }

  /**
   * Reads a page of an event's sections, rows and categories. The first {@code pageToken} is empty.
   * {@link SeatDirectory} reads all pages.
   */
  public CompletableFuture<Result<SeatMap>> getSeatMap(String eventId, String pageToken) {
    var request = GetSeatMapRequest.newBuilder().setEventId(eventId).setPageToken(pageToken);
    return execute(Request.newBuilder().setGetSeatMap(request), Response::getSeatMap);
  }

  /** Reads a page of the events. */
  public CompletableFuture<Result<EventPage>> listEvents(ListEventsRequest request) {
    return execute(Request.newBuilder().setListEvents(request), Response::getEventPage);
  }

  /** Reads a hold. */
  public CompletableFuture<Result<Hold>> getHold(String eventId, String holdId) {
    var request = GetHoldRequest.newBuilder().setEventId(eventId).setHoldId(holdId);
    return execute(Request.newBuilder().setGetHold(request), Response::getHold);
  }

  /** Reads an order. */
  public CompletableFuture<Result<Order>> getOrder(String eventId, String orderId) {
    var request = GetOrderRequest.newBuilder().setEventId(eventId).setOrderId(orderId);
    return execute(Request.newBuilder().setGetOrder(request), Response::getOrder);
  }

  /** Reads a page of a buyer's holds, or of all holds without a buyer. */
  public CompletableFuture<Result<HoldPage>> listHolds(ListHoldsRequest request) {
    return execute(Request.newBuilder().setListHolds(request), Response::getHoldPage);
  }

  /** Reads a page of a buyer's orders, or of all orders without a buyer. */
  public CompletableFuture<Result<OrderPage>> listOrders(ListOrdersRequest request) {
    return execute(Request.newBuilder().setListOrders(request), Response::getOrderPage);
  }

  /** Reads a page of the change feed. {@link ChangeFeed} follows it. */
  public CompletableFuture<Result<LogPage>> readLog(ReadLogRequest request) {
    return execute(Request.newBuilder().setReadLog(request), Response::getLogPage);
  }

  private <T> CompletableFuture<Result<T>> execute(
      Request.Builder builder, Function<Response, T> valueReader) {
    Request request = builder.build();
    if (identity != null && WriteIdentity.isWrite(request)) {
      request = identity.applyTo(request);
    } else if (maxStalenessMillis > 0) {
      request = StalenessField.applyTo(request, maxStalenessMillis);
    }
    return session.executeRequest(request, valueReader);
  }

  static Empty readNoValue(Response response) {
    return Empty.getDefaultInstance();
  }
}
