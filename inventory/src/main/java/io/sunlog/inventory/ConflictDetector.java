package io.sunlog.inventory;

import java.util.Map;

/**
 * Decides from the encoded bytes, without allocating, whether a pending command can change the
 * answer to a query.
 *
 * <p>A command conflicts if it could be the <em>first</em> to change the part of the applied state
 * that the query reads. By induction, a set of commands without a conflict leaves the answer
 * unchanged in any subset and order. For example, a hold on a sold seat does not conflict with a
 * read of that seat, because it can succeed only after the refund, which does. A verdict therefore
 * lasts only until a conflicting command is applied. That is unavoidable: even the sections of an
 * event change when it is deleted and created again.
 */
final class ConflictDetector {
  private final Map<ByteSlice, Event> events;
  private final ByteReader command = new ByteReader();
  private final ByteReader query = new ByteReader();
  private final ByteReader reservation = new ByteReader();
  private final ByteSlice commandText = new ByteSlice();
  private final ByteSlice queryText = new ByteSlice();

  ConflictDetector(Map<ByteSlice, Event> events) {
    this.events = events;
  }

  /**
   * Returns whether the command conflicts, or throws {@link IllegalArgumentException} for malformed
   * bytes. Every pending command has an index above {@code appliedIndex}.
   */
  boolean hasConflict(byte[] commandBytes, byte[] queryBytes, long appliedIndex) {
    int type = command.startMessage(commandBytes);
    int queryType = query.startMessage(queryBytes);
    if (queryType == QueryCodec.LIST_EVENTS) {
      return true;
    }
    if (!command.readSlice(commandText).equals(query.readSlice(queryText))) {
      return false;
    }
    Event event = events.get(queryText);
    if (event == null || type == CommandCodec.CREATE_EVENT) {
      return event == null && type == CommandCodec.CREATE_EVENT;
    }
    if (type == CommandCodec.DELETE_EVENT) {
      return true;
    }
    if (type == CommandCodec.SET_ON_SALE) {
      return queryType == QueryCodec.GET_EVENT && command.readBoolean() != event.isOnSale();
    }
    return switch (queryType) {
      case QueryCodec.GET_SEAT -> canChangeSeats(type, event, query.readInt(), 1);
      case QueryCodec.GET_SEAT_RANGE ->
          canChangeSeats(type, event, query.readInt(), query.readInt());
      case QueryCodec.GET_EVENT ->
          (event.isOnSale() || !isTakingSeats(type))
              && canChangeSeats(type, event, 0, event.getSeats().getSeatCount());
      case QueryCodec.GET_RESERVATION ->
          canChangeReservation(type, query.readKind(), query.readNumber(), appliedIndex);
      case QueryCodec.LIST_RESERVATIONS ->
          canChangeList(type, event, query.readKind(), query.readSlice(queryText));
      default -> true;
    };
  }

  private boolean canChangeSeats(int type, Event event, int from, int count) {
    int to = (int) Math.min((long) from + count, event.getSeats().getSeatCount());
    if (from >= to || type == CommandCodec.EXTEND_HOLD) {
      return false;
    }
    if (type == CommandCodec.EXPIRE_HOLDS) {
      for (int remaining = command.readLength(); remaining > 0; remaining--) {
        if (hasSeatInRange(event.getTable(ReservationKind.HOLD), command.readNumber(), from, to)) {
          return true;
        }
      }
      return false;
    }
    command.readSlice(commandText); // The buyer.
    if (isTakingSeats(type)) {
      return command.readBoolean()
          ? canTakeNamedSeats(event.getSeats(), from, to)
          : canTakeBestSeats(event.getSeats(), from, to);
    }
    // A reservation that does not exist yet has a seat in the range only if the pending command
    // that creates it conflicts.
    ReservationKind kind =
        type == CommandCodec.REFUND_ORDER ? ReservationKind.ORDER : ReservationKind.HOLD;
    return hasSeatInRange(event.getTable(kind), command.readNumber(), from, to);
  }

  private boolean canTakeNamedSeats(SeatMap seats, int from, int to) {
    boolean overlaps = false;
    int seat = 0;
    for (int remaining = command.readLength(); remaining > 0; remaining--) {
      seat = command.readNextSeat(seat);
      if (seat >= from && seat < to) {
        if (seats.getOwner(seat) != 0) {
          return false;
        }
        overlaps = true;
      }
    }
    return overlaps;
  }

  /**
   * Other pending commands can take or free any seat outside the range, so any free seat counts.
   */
  private boolean canTakeBestSeats(SeatMap seats, int from, int to) {
    int count = command.readInt();
    if (command.readSlice(commandText).isEmpty()) {
      return seats.hasFreeSeat(from, to);
    }
    SectionSeats section = seats.findSection(commandText);
    if (section == null) {
      return false;
    }
    boolean coversSection = from <= section.getFirstSeat() && section.getEndSeat() <= to;
    return coversSection ? section.getFreeCount() >= count : section.hasFreeSeat(from, to);
  }

  private boolean hasSeatInRange(ReservationTable table, long id, int from, int to) {
    if (!table.seekSeats(id, reservation)) {
      return false;
    }
    int seat = 0;
    for (int remaining = reservation.readLength(); remaining > 0; remaining--) {
      seat = reservation.readNextSeat(seat);
      if (seat >= from) {
        return seat < to;
      }
    }
    return false;
  }

  private boolean canChangeReservation(int type, ReservationKind kind, long id, long appliedIndex) {
    if (isCreating(type, kind)) {
      return id > appliedIndex;
    }
    if (!isModifying(type, kind)) {
      return false;
    }
    if (type != CommandCodec.EXPIRE_HOLDS) {
      command.readSlice(commandText); // The buyer.
      return command.readNumber() == id;
    }
    for (int remaining = command.readLength(); remaining > 0; remaining--) {
      if (command.readNumber() == id) {
        return true;
      }
    }
    return false;
  }

  private boolean canChangeList(int type, Event event, ReservationKind kind, ByteSlice buyer) {
    if (!isCreating(type, kind) && !isModifying(type, kind)) {
      return false;
    }
    if (type != CommandCodec.EXPIRE_HOLDS) {
      return command.readSlice(commandText).equals(buyer);
    }
    for (int remaining = command.readLength(); remaining > 0; remaining--) {
      if (event.getTable(kind).seekSeats(command.readNumber(), reservation)) {
        for (int seatCount = reservation.readLength(); seatCount > 0; seatCount--) {
          reservation.readNumber();
        }
        if (reservation.readSlice(commandText).equals(buyer)) {
          return true;
        }
      }
    }
    return false;
  }

  private static boolean isTakingSeats(int type) {
    return type == CommandCodec.CREATE_HOLD || type == CommandCodec.CREATE_ORDER;
  }

  private static boolean isCreating(int type, ReservationKind kind) {
    return kind == ReservationKind.HOLD
        ? type == CommandCodec.CREATE_HOLD
        : type == CommandCodec.CREATE_ORDER || type == CommandCodec.PURCHASE_HOLD;
  }

  private static boolean isModifying(int type, ReservationKind kind) {
    return switch (type) {
      case CommandCodec.PURCHASE_HOLD,
          CommandCodec.RELEASE_HOLD,
          CommandCodec.EXTEND_HOLD,
          CommandCodec.EXPIRE_HOLDS ->
          kind == ReservationKind.HOLD;
      case CommandCodec.REFUND_ORDER -> kind == ReservationKind.ORDER;
      default -> false;
    };
  }
}
