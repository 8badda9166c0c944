package io.sunlog.inventory;

import io.sunlog.inventory.Query.EventQuery;
import io.sunlog.inventory.Query.GetEvent;
import io.sunlog.inventory.Query.GetReservation;
import io.sunlog.inventory.Query.GetSeat;
import io.sunlog.inventory.Query.GetSeatMap;
import io.sunlog.inventory.Query.GetSeatRange;
import io.sunlog.inventory.Query.ListEvents;
import io.sunlog.inventory.Query.ListReservations;
import org.jspecify.annotations.Nullable;

/**
 * The binary form of a {@link Query}: version, type, the event id (empty without one), then the
 * other fields in declaration order.
 */
public final class QueryCodec {
  private static final int GET_SEAT = 1;
  private static final int GET_SEAT_RANGE = 2;
  private static final int GET_EVENT = 3;
  private static final int GET_RESERVATION = 4;
  private static final int LIST_RESERVATIONS = 5;
  private static final int LIST_EVENTS = 6;

  // The types of inventory version 2.
  private static final int GET_SEAT_MAP = 7;
  private static final int LIST_ALL_RESERVATIONS = 8;

  // The type of inventory version 3.
  private static final int GET_EVENT_COUNTS = 9;
  private static final int GET_GROUP = 10;
  private static final int LIST_BUYER_ORDERS = 11;
  private static final int GET_CHANNEL_RANGE = 20;
  private static final int LIST_CHANNELS = 21;
  private static final int LIST_ACCESS_CODES = 22;

  private QueryCodec() {}

  /** Returns the bytes of {@code query}. */
  public static byte[] encodeQuery(Query query) {
    ByteWriter writer =
        switch (query) {
          case GetSeat get -> startQuery(GET_SEAT, get).writeNumber(get.seat());
          case GetSeatRange get when !get.channel().isEmpty() ->
              startQuery(GET_CHANNEL_RANGE, get)
                  .writeNumber(get.from())
                  .writeNumber(get.count())
                  .writeText(get.channel());
          case GetSeatRange get ->
              startQuery(GET_SEAT_RANGE, get).writeNumber(get.from()).writeNumber(get.count());
          case GetEvent get -> startQuery(get.withSections() ? GET_EVENT : GET_EVENT_COUNTS, get);
          case GetReservation get ->
              startQuery(GET_RESERVATION, get).writeKind(get.kind()).writeNumber(get.id());
          case ListReservations list ->
              startQuery(list.buyer().isEmpty() ? LIST_ALL_RESERVATIONS : LIST_RESERVATIONS, list)
                  .writeKind(list.kind())
                  .writeText(list.buyer())
                  .writeNumber(list.afterId())
                  .writeNumber(list.limit());
          case Query.ListChannels list -> startQuery(LIST_CHANNELS, list);
          case Query.ListAccessCodes list ->
              startQuery(LIST_ACCESS_CODES, list)
                  .writeText(list.code())
                  .writeNumber(list.afterNumber())
                  .writeNumber(list.limit());
          case GetSeatMap get -> startQuery(GET_SEAT_MAP, get).writeNumber(get.firstSection());
          case Query.GetGroup get ->
              ByteWriter.startMessage(GET_GROUP).writeText("").writeText(get.groupId());
          case Query.ListBuyerOrders list ->
              ByteWriter.startMessage(LIST_BUYER_ORDERS)
                  .writeText("")
                  .writeText(list.buyer())
                  .writeText(list.afterEventId())
                  .writeNumber(list.afterOrderId())
                  .writeNumber(list.limit());
          case ListEvents list ->
              ByteWriter.startMessage(LIST_EVENTS)
                  .writeText("")
                  .writeText(list.afterEventId())
                  .writeNumber(list.limit());
        };
    return writer.toByteArray();
  }

  /** Decodes {@code bytes}, or throws {@link IllegalArgumentException}. */
  public static Query decodeQuery(byte[] bytes) {
    ByteReader reader = new ByteReader();
    int type = reader.startMessage(bytes);
    String eventId = reader.readText();
    if (type == LIST_EVENTS || type == GET_GROUP || type == LIST_BUYER_ORDERS) {
      // An event id would give the query a scope, although every event affects it.
      Limits.checkText("event_id", eventId, 0, 0);
    }
    return reader.finishMessage(
        switch (type) {
          case GET_SEAT -> new GetSeat(eventId, reader.readInt());
          case GET_SEAT_RANGE -> new GetSeatRange(eventId, reader.readInt(), reader.readInt());
          case GET_EVENT, GET_EVENT_COUNTS -> new GetEvent(eventId, type == GET_EVENT);
          case GET_RESERVATION ->
              new GetReservation(eventId, reader.readKind(), reader.readNumber());
          case GET_CHANNEL_RANGE ->
              new GetSeatRange(eventId, reader.readInt(), reader.readInt(), reader.readText());
          case LIST_CHANNELS -> new Query.ListChannels(eventId);
          case LIST_ACCESS_CODES ->
              new Query.ListAccessCodes(
                  eventId, reader.readText(), reader.readNumber(), reader.readInt());
          case GET_SEAT_MAP -> new GetSeatMap(eventId, reader.readNumber());
          case LIST_RESERVATIONS, LIST_ALL_RESERVATIONS ->
              new ListReservations(
                  eventId,
                  reader.readKind(),
                  reader.readText(),
                  reader.readNumber(),
                  reader.readInt());
          case LIST_EVENTS -> new ListEvents(reader.readText(), reader.readInt());
          case GET_GROUP -> new Query.GetGroup(reader.readText());
          case LIST_BUYER_ORDERS ->
              new Query.ListBuyerOrders(
                  reader.readText(), reader.readText(), reader.readNumber(), reader.readInt());
          default -> throw new IllegalArgumentException("unknown query type " + type);
        });
  }

  /** Returns null if {@code bytes} are another query, or malformed. */
  static Query.@Nullable ListBuyerOrders decodeIfBuyerOrders(byte[] bytes) {
    try {
      return new ByteReader().startMessage(bytes) == LIST_BUYER_ORDERS
          ? (Query.ListBuyerOrders) decodeQuery(bytes)
          : null;
    } catch (IllegalArgumentException malformed) {
      return null;
    }
  }

  /** Returns the inventory version that introduced {@code type}. */
  static int getTypeVersion(int type) {
    return type < GET_SEAT_MAP ? 1 : type < GET_EVENT_COUNTS ? 2 : 3;
  }

  private static ByteWriter startQuery(int type, EventQuery query) {
    return ByteWriter.startMessage(type).writeText(query.eventId());
  }
}
