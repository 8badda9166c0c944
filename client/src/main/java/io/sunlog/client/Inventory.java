package io.sunlog.client;

import com.google.protobuf.ByteString;
import com.google.protobuf.Empty;
import io.sunlog.api.v1.AccessCodePage;
import io.sunlog.api.v1.AccessCodesResult;
import io.sunlog.api.v1.AddSectionsRequest;
import io.sunlog.api.v1.AddedSections;
import io.sunlog.api.v1.AppendRecordRequest;
import io.sunlog.api.v1.BlockResult;
import io.sunlog.api.v1.BlockSeatsRequest;
import io.sunlog.api.v1.ChannelList;
import io.sunlog.api.v1.ChannelResult;
import io.sunlog.api.v1.CheckInRequest;
import io.sunlog.api.v1.CheckInResult;
import io.sunlog.api.v1.CreateEventRequest;
import io.sunlog.api.v1.CreateHoldRequest;
import io.sunlog.api.v1.CreateOrderRequest;
import io.sunlog.api.v1.EventGroup;
import io.sunlog.api.v1.EventPage;
import io.sunlog.api.v1.EventSummary;
import io.sunlog.api.v1.ExchangeResult;
import io.sunlog.api.v1.ExchangeSeatsRequest;
import io.sunlog.api.v1.GetSeatRangeRequest;
import io.sunlog.api.v1.Hold;
import io.sunlog.api.v1.HoldPage;
import io.sunlog.api.v1.HoldResult;
import io.sunlog.api.v1.ListAccessCodesRequest;
import io.sunlog.api.v1.ListBuyerOrdersRequest;
import io.sunlog.api.v1.ListEventsRequest;
import io.sunlog.api.v1.ListHoldsRequest;
import io.sunlog.api.v1.ListOrdersRequest;
import io.sunlog.api.v1.LogPage;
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
import io.sunlog.api.v1.Seat;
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
import java.time.Duration;
import java.util.List;

/**
 * The operations of {@link AsyncInventory}, each blocking until its result or the client timeout.
 */
public final class Inventory {
  private final SunlogClient client;
  private final AsyncInventory operations;

  Inventory(SunlogClient client, AsyncInventory operations) {
    this.client = client;
    this.operations = operations;
  }

  /** Returns these operations for one write; see {@link AsyncInventory#withIdentity}. */
  public Inventory withIdentity(String clientId, long sequence) {
    return new Inventory(client, operations.withIdentity(clientId, sequence));
  }

  /** Returns these operations with stale reads; see {@link AsyncInventory#withMaxStaleness}. */
  public Inventory withMaxStaleness(Duration maxStaleness) {
    return new Inventory(client, operations.withMaxStaleness(maxStaleness));
  }

  /** Creates an event. Its seats are numbered from 0 across the sections. */
  public Result<Empty> createEvent(CreateEventRequest request) {
    return client.waitForResult(() -> operations.createEvent(request));
  }

  /** Appends sections to an event, during its sale too. */
  public Result<AddedSections> addSections(AddSectionsRequest request) {
    return client.waitForResult(() -> operations.addSections(request));
  }

  /** Puts an event on sale. */
  public Result<Empty> openEvent(String eventId) {
    return client.waitForResult(() -> operations.openEvent(eventId));
  }

  /** Takes an event off sale. */
  public Result<Empty> closeEvent(String eventId) {
    return client.waitForResult(() -> operations.closeEvent(eventId));
  }

  /** Changes an event's schedule. An absent field stays, and an empty one is removed. */
  public Result<Empty> updateEvent(UpdateEventRequest request) {
    return client.waitForResult(() -> operations.updateEvent(request));
  }

  /** Ends a sale permanently, purchases of holds included. It needs the admin role. */
  public Result<Empty> cancelEvent(String eventId) {
    return client.waitForResult(() -> operations.cancelEvent(eventId));
  }

  /** Deletes an event with its holds and orders. It needs the admin role. */
  public Result<Empty> forceDeleteEvent(String eventId) {
    return client.waitForResult(() -> operations.forceDeleteEvent(eventId));
  }

  /** Deletes an event, unless it has holds or orders: that is {@code event_not_empty}. */
  public Result<Empty> deleteEvent(String eventId) {
    return client.waitForResult(() -> operations.deleteEvent(eventId));
  }

  /** Withholds seats from sale, all or none. */
  public Result<BlockResult> blockSeats(BlockSeatsRequest request) {
    return client.waitForResult(() -> operations.blockSeats(request));
  }

  /** Frees those of the seats that are blocked. */
  public Result<BlockResult> unblockSeats(UnblockSeatsRequest request) {
    return client.waitForResult(() -> operations.unblockSeats(request));
  }

  /** Holds the named or the best available seats, all or none. */
  public Result<HoldResult> createHold(CreateHoldRequest request) {
    return client.waitForResult(() -> operations.createHold(request));
  }

  /** Turns a hold into an order. */
  public Result<OrderResult> purchaseHold(PurchaseHoldRequest request) {
    return client.waitForResult(() -> operations.purchaseHold(request));
  }

  /** Frees the seats of a hold. */
  public Result<Empty> releaseHold(String eventId, String holdId, String buyer) {
    return client.waitForResult(() -> operations.releaseHold(eventId, holdId, buyer));
  }

  /** Frees the seats of a hold, and returns them. */
  public Result<ReleasedHold> releaseHold(ReleaseHoldRequest request) {
    return client.waitForResult(() -> operations.releaseHold(request));
  }

  /** Extends the lifetime of a hold. */
  public Result<HoldResult> extendHold(
      String eventId, String holdId, String buyer, int ttlSeconds) {
    return client.waitForResult(() -> operations.extendHold(eventId, holdId, buyer, ttlSeconds));
  }

  /** Buys the named or the best available seats in one step, all or none. */
  public Result<OrderResult> createOrder(CreateOrderRequest request) {
    return client.waitForResult(() -> operations.createOrder(request));
  }

  /** Frees the seats of an order. */
  public Result<Empty> refundOrder(String eventId, String orderId, String buyer) {
    return client.waitForResult(() -> operations.refundOrder(eventId, orderId, buyer));
  }

  /** Frees the request's seats, or all of the order's if they are absent, and returns them. */
  public Result<RefundResult> refundOrder(RefundOrderRequest request) {
    return client.waitForResult(() -> operations.refundOrder(request));
  }

  /** Frees some seats of an order. An empty {@code seats} throws IllegalArgumentException. */
  public Result<RefundResult> refundSeats(
      String eventId, String orderId, String buyer, List<Integer> seats) {
    return client.waitForResult(() -> operations.refundSeats(eventId, orderId, buyer, seats));
  }

  /** Replaces seats of an order in one step. The order keeps its id. */
  public Result<ExchangeResult> exchangeSeats(ExchangeSeatsRequest request) {
    return client.waitForResult(() -> operations.exchangeSeats(request));
  }

  /** Executes writes, all or none; see {@link AsyncInventory#executeTransaction}. */
  public Result<TransactionResult> executeTransaction(List<Request> writes) {
    return client.waitForResult(() -> operations.executeTransaction(writes));
  }

  /** Appends an opaque record to the history. */
  public Result<Empty> appendRecord(ByteString data) {
    return client.waitForResult(() -> operations.appendRecord(data));
  }

  /**
   * Appends a record to the request's {@code stream}. After the rejection {@code index_mismatch},
   * {@code response().getStreamResult()} has the stream's last index.
   */
  public Result<StreamResult> appendRecord(AppendRecordRequest request) {
    return client.waitForResult(() -> operations.appendRecord(request));
  }

  /** Creates a group of events with one limit for each buyer. 0 means no limit. */
  public Result<Empty> createGroup(String groupId, int maxSeatsPerBuyer) {
    return client.waitForResult(() -> operations.createGroup(groupId, maxSeatsPerBuyer));
  }

  /** Changes a group's limit. */
  public Result<Empty> updateGroup(String groupId, int maxSeatsPerBuyer) {
    return client.waitForResult(() -> operations.updateGroup(groupId, maxSeatsPerBuyer));
  }

  /** Deletes a group, unless it has events. */
  public Result<Empty> deleteGroup(String groupId) {
    return client.waitForResult(() -> operations.deleteGroup(groupId));
  }

  /** Reads a group's limit and events. */
  public Result<EventGroup> getGroup(String groupId) {
    return client.waitForResult(() -> operations.getGroup(groupId));
  }

  /** Reads a page of a buyer's orders in all events. Only an empty token marks the last page. */
  public Result<OrderPage> listBuyerOrders(ListBuyerOrdersRequest request) {
    return client.waitForResult(() -> operations.listBuyerOrders(request));
  }

  /** Reads the state of a seat. */
  public Result<Seat> getSeat(String eventId, int seat) {
    return client.waitForResult(() -> operations.getSeat(eventId, seat));
  }

  /** Reads the states of {@code count} seats, starting at seat {@code from}. */
  public Result<SeatRange> getSeatRange(String eventId, int from, int count) {
    return client.waitForResult(() -> operations.getSeatRange(eventId, from, count));
  }

  /** Moves seats of an order to a new order of another buyer, without freeing them. */
  public Result<TransferResult> transferOrder(TransferOrderRequest request) {
    return client.waitForResult(() -> operations.transferOrder(request));
  }

  /** Admits seats of an order, all or none, and each only once. */
  public Result<CheckInResult> checkInSeats(CheckInRequest request) {
    return client.waitForResult(() -> operations.checkInSeats(request));
  }

  /** Creates or changes a channel, and moves seats to it. */
  public Result<ChannelResult> setChannel(SetChannelRequest request) {
    return client.waitForResult(() -> operations.setChannel(request));
  }

  /** Creates access codes for a channel, or replaces their settings. */
  public Result<AccessCodesResult> setAccessCodes(SetAccessCodesRequest request) {
    return client.waitForResult(() -> operations.setAccessCodes(request));
  }

  /** Reads the channels of an event, with their seat counts. */
  public Result<ChannelList> listChannels(String eventId) {
    return client.waitForResult(() -> operations.listChannels(eventId));
  }

  /** Reads a page of the access codes, or one code, with the uses. */
  public Result<AccessCodePage> listAccessCodes(ListAccessCodesRequest request) {
    return client.waitForResult(() -> operations.listAccessCodes(request));
  }

  /** Reads the states of a range of seats, optionally only those of one channel. */
  public Result<SeatRange> getSeatRange(GetSeatRangeRequest request) {
    return client.waitForResult(() -> operations.getSeatRange(request));
  }

  /** Reads the seat counts of an event, without its sections and categories. */
  public Result<EventSummary> getEventTotals(String eventId) {
    return client.waitForResult(() -> operations.getEventTotals(eventId));
  }

  /** Reads the seat counts of an event and its sections. */
  public Result<EventSummary> getEvent(String eventId) {
    return client.waitForResult(() -> operations.getEvent(eventId));
  }

  /**
   * Reads a page of an event's sections, rows and categories. The first {@code pageToken} is empty.
   * {@link SeatDirectory} reads all pages.
   */
  public Result<SeatMap> getSeatMap(String eventId, String pageToken) {
    return client.waitForResult(() -> operations.getSeatMap(eventId, pageToken));
  }

  /** Reads a page of the events. */
  public Result<EventPage> listEvents(ListEventsRequest request) {
    return client.waitForResult(() -> operations.listEvents(request));
  }

  /** Reads a hold. */
  public Result<Hold> getHold(String eventId, String holdId) {
    return client.waitForResult(() -> operations.getHold(eventId, holdId));
  }

  /** Reads an order. */
  public Result<Order> getOrder(String eventId, String orderId) {
    return client.waitForResult(() -> operations.getOrder(eventId, orderId));
  }

  /** Reads a page of a buyer's holds, or of all holds without a buyer. */
  public Result<HoldPage> listHolds(ListHoldsRequest request) {
    return client.waitForResult(() -> operations.listHolds(request));
  }

  /** Reads a page of a buyer's orders, or of all orders without a buyer. */
  public Result<OrderPage> listOrders(ListOrdersRequest request) {
    return client.waitForResult(() -> operations.listOrders(request));
  }

  /** Reads a page of the change feed. {@link ChangeFeed} follows it. */
  public Result<LogPage> readLog(ReadLogRequest request) {
    return client.waitForResult(() -> operations.readLog(request));
  }
}
