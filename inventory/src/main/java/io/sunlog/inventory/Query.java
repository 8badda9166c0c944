package io.sunlog.inventory;

/**
 * A read of the inventory. Constructors throw {@link IllegalArgumentException} for a value outside
 * the {@link Limits}.
 */
public sealed interface Query {
  /** A query on one event. */
  sealed interface EventQuery extends Query {
    String eventId();
  }

  /** The state and owner of one seat. */
  record GetSeat(String eventId, int seat) implements EventQuery {
    public GetSeat {
      Limits.checkEventId(eventId);
      Limits.checkRange("seat", seat, 0, Integer.MAX_VALUE);
    }
  }

  /**
   * The states of {@code count} seats, cut at the event's last seat. Unless {@code channel} is
   * empty, the seats outside it are masked.
   */
  record GetSeatRange(String eventId, int from, int count, String channel) implements EventQuery {
    public GetSeatRange(String eventId, int from, int count) {
      this(eventId, from, count, "");
    }

    public GetSeatRange {
      if (!channel.isEmpty()) {
        Limits.checkEventId("channel", channel);
      }
      Limits.checkEventId(eventId);
      Limits.checkRange("from", from, 0, Integer.MAX_VALUE);
      Limits.checkRange("count", count, 1, Limits.MAX_RANGE_SEATS);
    }
  }

  /** The seat counts of an event and, if {@code withSections}, of its sections and categories. */
  record GetEvent(String eventId, boolean withSections) implements EventQuery {
    public GetEvent(String eventId) {
      this(eventId, true);
    }

    public GetEvent {
      Limits.checkEventId(eventId);
    }
  }

  /** The categories, and a page of the sections that starts at the index {@code firstSection}. */
  record GetSeatMap(String eventId, long firstSection) implements EventQuery {
    public GetSeatMap {
      Limits.checkEventId(eventId);
      Limits.checkRange("page_token", firstSection, 0, Long.MAX_VALUE);
    }
  }

  /** The channels of an event, with their seat counts. */
  record ListChannels(String eventId) implements EventQuery {
    public ListChannels {
      Limits.checkEventId(eventId);
    }
  }

  /** The access codes after the first {@code afterNumber}; only {@code code} unless it is empty. */
  record ListAccessCodes(String eventId, String code, long afterNumber, int limit)
      implements EventQuery {
    public ListAccessCodes {
      Limits.checkEventId(eventId);
      Limits.checkText("code", code, 0, Limits.MAX_ACCESS_CODE_BYTES);
      Limits.checkRange("page_token", afterNumber, 0, Long.MAX_VALUE);
      Limits.checkRange("limit", limit, 1, Limits.MAX_PAGE_ITEMS);
    }
  }

  /** One hold or order. */
  record GetReservation(String eventId, ReservationKind kind, long id) implements EventQuery {
    public GetReservation {
      Limits.checkEventId(eventId);
    }
  }

  /**
   * The holds or orders with ids above {@code afterId}, of all buyers if {@code buyer} is empty.
   */
  record ListReservations(
      String eventId, ReservationKind kind, String buyer, long afterId, int limit)
      implements EventQuery {
    public ListReservations {
      Limits.checkEventId(eventId);
      Limits.checkText("buyer", buyer, 0, Limits.MAX_TEXT_BYTES);
      Limits.checkRange("limit", limit, 1, Limits.MAX_PAGE_ITEMS);
    }

    boolean includesBuyer(String other) {
      return buyer.isEmpty() || buyer.equals(other);
    }
  }

  /** A group's limit and events. */
  record GetGroup(String groupId) implements Query {
    public GetGroup {
      Limits.checkEventId("group_id", groupId);
    }
  }

  /**
   * A buyer's orders in the events after {@code afterEventId}, which is empty for the first page.
   * Unless {@code afterOrderId} is 0, the later orders of that event precede them.
   */
  record ListBuyerOrders(String buyer, String afterEventId, long afterOrderId, int limit)
      implements Query {
    public ListBuyerOrders {
      Limits.checkBuyer(buyer);
      if (!afterEventId.isEmpty() || afterOrderId != 0) {
        Limits.checkEventId("page_token", afterEventId);
      }
      Limits.checkRange("limit", limit, 1, Limits.MAX_PAGE_ITEMS);
    }
  }

  /** The events with ids above {@code afterEventId}, which is empty for the first page. */
  record ListEvents(String afterEventId, int limit) implements Query {
    public ListEvents {
      if (!afterEventId.isEmpty()) {
        Limits.checkEventId("page_token", afterEventId);
      }
      Limits.checkRange("limit", limit, 1, Limits.MAX_PAGE_ITEMS);
    }
  }
}
