package io.sunlog.inventory;

import static io.sunlog.statemachine.PendingCommands.NO_CONFLICT;

import io.sunlog.inventory.Command.CreateEvent;
import io.sunlog.inventory.Command.CreateHold;
import io.sunlog.inventory.Command.CreateOrder;
import io.sunlog.inventory.Command.DeleteEvent;
import io.sunlog.inventory.Command.EventCommand;
import io.sunlog.inventory.Command.ExpireHolds;
import io.sunlog.inventory.Command.ExtendHold;
import io.sunlog.inventory.Command.PurchaseHold;
import io.sunlog.inventory.Command.RefundOrder;
import io.sunlog.inventory.Command.ReleaseHold;
import io.sunlog.inventory.Command.SeatRequest;
import io.sunlog.inventory.Command.SetOnSale;
import io.sunlog.inventory.Query.EventQuery;
import io.sunlog.inventory.Query.GetEvent;
import io.sunlog.inventory.Query.GetReservation;
import io.sunlog.inventory.Query.GetSeat;
import io.sunlog.inventory.Query.GetSeatRange;
import io.sunlog.inventory.Query.ListReservations;
import io.sunlog.inventory.SeatSelection.BestAvailable;
import io.sunlog.inventory.SeatSelection.Named;
import java.util.Deque;
import java.util.Iterator;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Finds the last of an event's pending writes that conflicts with one query.
 *
 * <p>A write conflicts if it could be the <em>first</em> to change the part of the applied state
 * that the query reads, whatever the other pending writes do elsewhere before it. By induction, a
 * set without a conflict leaves the answer unchanged in any subset and order. For example, a hold
 * on a sold seat does not conflict with a read of that seat, because it can succeed only after the
 * refund, which does.
 */
final class ConflictSearch {
  /** The writes that one search examines before it assumes a conflict. */
  private static final int MAX_EXAMINED_WRITES = 1024;

  /** A longer range is tested as the whole event, because its seats are examined one by one. */
  private static final int MAX_EXAMINED_SEATS = 2048;

  private final EventWrites writes;
  private final long throughId;
  private long lastConflict = NO_CONFLICT;
  private int remainingWrites = MAX_EXAMINED_WRITES;

  ConflictSearch(EventWrites writes, long throughId) {
    this.writes = writes;
    this.throughId = throughId;
  }

  /** Every pending write will get an index above {@code appliedIndex}. */
  long findLastConflict(EventQuery query, @Nullable Event event, long appliedIndex) {
    if (event == null) {
      searchList(writes.getSettingWrites(), command -> command instanceof CreateEvent);
    } else {
      searchList(writes.getSettingWrites(), command -> command instanceof DeleteEvent);
      switch (query) {
        case GetSeat get -> searchSeats(event, get.seat(), 1);
        case GetSeatRange get -> searchSeats(event, get.from(), get.count());
        case GetEvent _ -> searchAll(command -> changesSummary(event, command));
        case GetReservation get -> searchReservation(get, appliedIndex);
        case ListReservations list -> searchAll(command -> canChangeList(event, list, command));
      }
    }
    if (remainingWrites < 0) {
      Long lastId = writes.getWrites().floorKey(throughId);
      return lastId == null ? NO_CONFLICT : lastId;
    }
    return lastConflict;
  }

  private void searchSeats(Event event, int from, int count) {
    SeatMap seats = event.getSeats();
    int to = (int) Math.min((long) from + count, seats.getSeatCount());
    if (from >= to) {
      return;
    }
    if (to - from > MAX_EXAMINED_SEATS) {
      searchAll(command -> changesSummary(event, command));
      return;
    }
    boolean canSell = event.isOnSale() || !writes.getSettingWrites().isEmpty();
    ObservedRange range = new ObservedRange(seats, writes, from, to);
    boolean hasFreeSeat = false;
    for (SectionSeats section : seats.getSections(from, to)) {
      boolean sectionHasFreeSeat = false;
      long previousOwner = 0;
      int end = Math.min(to, section.getEndSeat());
      for (int seat = Math.max(from, section.getFirstSeat()); seat < end; seat++) {
        long owner = section.getOwner(seat);
        if (owner == 0 && canSell) {
          sectionHasFreeSeat = true;
          searchList(writes.findWritesOfSeat(seat), range::canTakeNamedSeats);
        } else if (owner != 0 && owner != previousOwner) {
          searchList(writes.findWritesOfOwner(owner), command -> !(command instanceof ExtendHold));
        }
        previousOwner = owner;
      }
      if (sectionHasFreeSeat) {
        hasFreeSeat = true;
        searchDemand(writes.findDemand(section.getName()), range);
      }
    }
    if (hasFreeSeat) {
      searchDemand(writes.findDemand(""), range);
    }
  }

  private void searchDemand(EventWrites.@Nullable SectionDemand demand, ObservedRange range) {
    if (demand == null) {
      return;
    }
    demand.writesBySelection.forEach(
        (selection, list) -> {
          // Equal selections have one verdict, which is expensive: it counts as many writes.
          remainingWrites -= MAX_EXAMINED_WRITES / 32;
          if (remainingWrites >= 0
              && list.getLast().id() > lastConflict
              && range.canTakeBestSeats(selection)) {
            searchList(list, _ -> true);
          }
        });
  }

  private void searchReservation(GetReservation query, long appliedIndex) {
    if (query.id() > appliedIndex) {
      searchAll(command -> isCreating(command, query.kind()));
    } else {
      long owner = query.kind() == ReservationKind.HOLD ? query.id() : -query.id();
      searchList(writes.findWritesOfOwner(owner), _ -> true);
    }
  }

  /** Every change of a seat changes the summary, so the first one is made in the applied state. */
  private boolean changesSummary(Event event, EventCommand command) {
    SeatMap seats = event.getSeats();
    return switch (command) {
      case SetOnSale set -> set.onSale() != event.isOnSale();
      case CreateEvent _, DeleteEvent _, ExtendHold _ -> false;
      case SeatRequest request ->
          event.isOnSale()
              && switch (request.selection()) {
                case Named named -> seats.areAllFree(named.seats());
                case BestAvailable best -> seats.findBestAvailable(best) != null;
              };
      case RefundOrder refund -> event.getTable(ReservationKind.ORDER).containsId(refund.orderId());
      case PurchaseHold _, ReleaseHold _, ExpireHolds _ ->
          hasMatchingHold(command, event.getTable(ReservationKind.HOLD)::containsId);
    };
  }

  private boolean canChangeList(Event event, ListReservations query, EventCommand command) {
    String buyer = query.buyer();
    boolean listsHolds = query.kind() == ReservationKind.HOLD;
    return switch (command) {
      case SetOnSale _, CreateEvent _, DeleteEvent _ -> false;
      case SeatRequest request ->
          isCreating(command, query.kind()) && request.buyer().equals(buyer);
      case PurchaseHold purchase -> purchase.buyer().equals(buyer);
      case ReleaseHold release -> listsHolds && release.buyer().equals(buyer);
      case ExtendHold extend -> listsHolds && extend.buyer().equals(buyer);
      case RefundOrder refund -> !listsHolds && refund.buyer().equals(buyer);
      case ExpireHolds _ ->
          listsHolds
              && hasMatchingHold(
                  command, id -> event.getTable(ReservationKind.HOLD).isOwnedBy(id, buyer));
    };
  }

  private boolean hasMatchingHold(EventCommand command, LongPredicate test) {
    for (long holdId : EventWrites.getOwners(command)) {
      if (--remainingWrites < 0 || test.test(holdId)) {
        return true;
      }
    }
    return false;
  }

  private static boolean isCreating(EventCommand command, ReservationKind kind) {
    return kind == ReservationKind.HOLD
        ? command instanceof CreateHold
        : command instanceof CreateOrder || command instanceof PurchaseHold;
  }

  private void searchAll(Predicate<EventCommand> conflicts) {
    searchWrites(
        writes.getWrites().headMap(throughId, true).descendingMap().values().iterator(), conflicts);
  }

  private void searchList(@Nullable Deque<PendingWrite> list, Predicate<EventCommand> conflicts) {
    if (list != null && !list.isEmpty()) {
      searchWrites(list.descendingIterator(), conflicts);
    }
  }

  private void searchWrites(Iterator<PendingWrite> newestFirst, Predicate<EventCommand> conflicts) {
    while (newestFirst.hasNext() && --remainingWrites >= 0) {
      PendingWrite write = newestFirst.next();
      if (write.id() <= lastConflict) {
        return;
      }
      if (write.id() <= throughId && conflicts.test(write.command())) {
        lastConflict = write.id();
        return;
      }
    }
  }
}
