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

  /** The states of {@code count} seats, cut at the event's last seat. */
  record GetSeatRange(String eventId, int from, int count) implements EventQuery {
    public GetSeatRange {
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
