package io.sunlog.inventory;

import static io.sunlog.statemachine.PendingCommands.NO_CONFLICT;

import io.sunlog.inventory.Command.AddSections;
import io.sunlog.inventory.Command.CancelEvent;
import io.sunlog.inventory.Command.CreateEvent;
import io.sunlog.inventory.Command.CreateHold;
import io.sunlog.inventory.Command.CreateOrder;
import io.sunlog.inventory.Command.DeleteEvent;
import io.sunlog.inventory.Command.EventCommand;
import io.sunlog.inventory.Command.ExchangeSeats;
import io.sunlog.inventory.Command.ExpireHolds;
import io.sunlog.inventory.Command.ExtendHold;
import io.sunlog.inventory.Command.PurchaseHold;
import io.sunlog.inventory.Command.RefundOrder;
import io.sunlog.inventory.Command.ReleaseHold;
import io.sunlog.inventory.Command.SeatRequest;
import io.sunlog.inventory.Command.SetBlocked;
import io.sunlog.inventory.Command.SetOnSale;
import io.sunlog.inventory.Command.SetOnSaleAsScheduled;
import io.sunlog.inventory.Command.UpdateEvent;
import io.sunlog.inventory.Query.EventQuery;
import io.sunlog.inventory.Query.GetEvent;
import io.sunlog.inventory.Query.GetReservation;
import io.sunlog.inventory.Query.GetSeat;
import io.sunlog.inventory.Query.GetSeatMap;
import io.sunlog.inventory.Query.GetSeatRange;
import io.sunlog.inventory.Query.ListReservations;
import io.sunlog.inventory.SeatSelection.BestAvailable;
import io.sunlog.inventory.SeatSelection.Named;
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
  /** A record, because the replica's compiler options make a capturing lambda slow to allocate. */
  private record NamedSeatTest(ObservedRange range) implements Predicate<EventCommand> {
    @Override
    public boolean test(EventCommand command) {
      return range.canTakeNamedSeats(((Named) ((SeatRequest) command).selection()).seats());
    }
  }

  private record BlockTest(int from, int to) implements Predicate<EventCommand> {
    @Override
    public boolean test(EventCommand command) {
      if (command instanceof SeatRequest request) {
        return ((Named) request.selection()).overlapsRange(from, to);
      }
      return ((SetBlocked) command).seats().overlapsRange(from, to);
    }
  }

  /** The writes that one search examines before it assumes a conflict. */
  private static final int MAX_EXAMINED_WRITES = 1024;

  /** A longer range is tested as the whole event, because its seats are examined one by one. */
  private static final int MAX_EXAMINED_SEATS = 2048;

  /** Skipping a write by its link's seat bits costs this many times less than examining it. */
  private static final int LINKS_PER_WRITE = 8;

  /** Equal selections have one verdict, which costs as much as examining this many writes. */
  private static final int WRITES_PER_SELECTION = 32;

  private static final long ALL_SEATS = -1L;

  private final PendingWrites pending;
  private final EventWrites writes;
  private final WriteLists lists;
  private final long throughNumber;
  private long lastConflictLink = WriteLists.EMPTY;
  private int remainingLinks = MAX_EXAMINED_WRITES * LINKS_PER_WRITE;
  private @Nullable BestAvailable lastUnavailable;

  /**
   * Searches those of {@code writes} whose number in {@code pending} is up to {@code
   * throughNumber}.
   */
  ConflictSearch(PendingWrites pending, EventWrites writes, long throughNumber) {
    this.pending = pending;
    this.writes = writes;
    this.throughNumber = throughNumber;
    lists = writes.getLists();
  }

  /** Every pending write will get an index above the applied one of {@code inventory}. */
  long findLastConflict(EventQuery query, Inventory inventory) {
    // A read of reservations may have been answered without its event, which must not load here.
    Event event =
        switch (query) {
          case GetReservation _ -> null;
          case ListReservations _ -> inventory.findResidentEvent(query.eventId());
          default -> inventory.findEvent(query.eventId());
        };
    if (event != null) {
      searchList(writes.getSettingWrites(), command -> command instanceof DeleteEvent);
      if (!(query instanceof ListReservations || query instanceof GetSeatMap)) {
        // The tests of seats and counts assume that no seat changes its channel.
        searchList(writes.getSettingWrites(), command -> command instanceof Command.SetChannel);
      }
      switch (query) {
        case GetSeat get -> searchSeats(event, get.seat(), 1);
        case GetSeatRange get -> searchSeats(event, get.from(), get.count());
        case GetEvent _, Query.ListChannels _ ->
            searchAll(command -> changesSummary(event, command));
        case Query.ListAccessCodes _ ->
            searchAll(
                command ->
                    command instanceof Command.SetAccessCodes || changesSummary(event, command));
        case GetReservation _ -> throw new IllegalStateException(query + " needs no event");
        case ListReservations list -> searchAll(command -> canChangeList(event, list, command));
        case GetSeatMap _ -> searchList(writes.getSectionWrites(), _ -> true);
      }
    } else if (query instanceof GetReservation get && inventory.hasEvent(get.eventId())) {
      searchList(writes.getSettingWrites(), command -> command instanceof DeleteEvent);
      searchReservation(get, inventory.getAppliedIndex());
    } else if (query instanceof ListReservations list && inventory.hasEvent(list.eventId())) {
      searchList(writes.getSettingWrites(), command -> command instanceof DeleteEvent);
      searchAll(command -> canChangeList(null, list, command));
    } else {
      searchList(writes.getSettingWrites(), command -> command instanceof CreateEvent);
    }
    if (remainingLinks < 0) {
      long lastNumber = lists.getWriteNumber(writes.getAllWrites());
      return pending.findIdThrough(Math.min(lastNumber, throughNumber));
    }
    return lists.isEmpty(lastConflictLink)
        ? NO_CONFLICT
        : pending.getId(lists.getWriteNumber(lastConflictLink));
  }

  private void searchSeats(Event event, int from, int count) {
    SeatMap seats = event.getSeats();
    int to = (int) Math.min((long) from + count, seats.getSeatCount());
    if (to - from < count) {
      searchList(writes.getSectionWrites(), _ -> true);
    }
    if (from >= to) {
      return;
    }
    if (to - from > MAX_EXAMINED_SEATS) {
      searchAll(command -> changesSummary(event, command));
      return;
    }
    if (hasLaterWrites(writes.getBlockWrites())) {
      searchList(writes.getBlockWrites(), ALL_SEATS, new BlockTest(from, to));
    }
    Channels channels = seats.findChannels();
    boolean canSell =
        event.isOnSale() || channels != null || !lists.isEmpty(writes.getSettingWrites());
    ObservedRange range = new ObservedRange(seats, pending, writes, from, to);
    boolean hasFreeSeat = false;
    for (int word = from / Long.SIZE; word * Long.SIZE < to; word++) {
      long rangeBits = SeatMap.getRangeBits(word, from, to);
      long takenBits = rangeBits & seats.getTakenBits(word);
      long ownedBits = takenBits & ~seats.getBlockedBits(word);
      searchOwners(
          seats, word, writes.hasRefunds() ? ownedBits : ownedBits & ~seats.getSoldBits(word));
      if (canSell && takenBits != rangeBits) {
        hasFreeSeat = true;
        searchList(writes.findWritesOfWord(word), rangeBits & ~takenBits, new NamedSeatTest(range));
        if (channels != null && (rangeBits & ~takenBits & channels.getAssignedBits(word)) != 0) {
          searchList(writes.getChannelSearches(), _ -> true);
        }
      }
    }
    if (hasFreeSeat) {
      searchDemands(range);
    }
  }

  /** Searches the writes on the owners of the seats {@code seatBits} in {@code word}. */
  private void searchOwners(SeatMap seats, int word, long seatBits) {
    long previousOwner = 0;
    for (long rest = seatBits; rest != 0; rest &= rest - 1) {
      long owner = seats.getOwner(word * Long.SIZE + Long.numberOfTrailingZeros(rest));
      if (owner != previousOwner) {
        searchList(
            writes.findWritesOfOwner(owner),
            command -> !(command instanceof ExtendHold || command instanceof Command.CheckIn));
      }
      previousOwner = owner;
    }
  }

  private void searchDemands(ObservedRange range) {
    SeatLayout layout = range.seats().getLayout();
    for (int section = layout.getSectionOfBlock(layout.findBlock(range.from()));
        layout.getSectionStart(section) < range.to();
        section++) {
      int start = layout.getSectionStart(section);
      int end = layout.getSectionStart(section + 1);
      if (range.seats().hasFreeSeat(Math.max(start, range.from()), Math.min(end, range.to()))) {
        searchDemand(layout.getSections().get(section).name(), start, end, range);
      }
    }
    searchDemand("", 0, layout.getSeatCount(), range);
  }

  private void searchDemand(String section, int start, int end, ObservedRange range) {
    SectionDemand demand = writes.findDemand(section);
    if (demand == null) {
      return;
    }
    for (int selection = 0; selection < demand.getSelectionCount(); selection++) {
      long list = demand.getList(selection);
      long initialBlockCount = range.seats().getSearchedBlockCount();
      if (hasLaterWrites(list)
          && countExaminedWrites(WRITES_PER_SELECTION)
          && range.canTakeBestSeats(demand, selection, start, end)) {
        searchList(list, _ -> true);
      } else {
        countSteps(range.seats().getSearchedBlockCount() - initialBlockCount);
      }
    }
  }

  private void searchReservation(GetReservation query, long appliedIndex) {
    if (ReservationId.getIndex(query.id()) > appliedIndex) {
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
      case SetOnSale set -> set.onSale() != event.isOnSale() || event.getTimes().hasOpening();
      case SetOnSaleAsScheduled _, UpdateEvent _ -> true;
      case CreateEvent _,
          DeleteEvent _,
          ExtendHold _,
          Command.CheckIn _,
          Command.SetChannel _,
          Command.SetAccessCodes _ ->
          false;
      // A pending refund of its new order would change the summary.
      case Command.TransferOrder transfer ->
          event.getTable(ReservationKind.ORDER).containsId(transfer.orderId());
      case SeatRequest request when !request.access().isPublic() -> !event.isCancelled();
      case SeatRequest request when request.fromBlocked() -> event.acceptsRequest(request);
      case ExchangeSeats exchange ->
          event.isOnSale() && event.getTable(ReservationKind.ORDER).containsId(exchange.orderId());
      case SeatRequest request ->
          event.isOnSale()
              && switch (request.selection()) {
                case Named named -> seats.areAllFree(named.seats());
                case BestAvailable best -> hasBestSeats(seats, best);
              };
      case RefundOrder refund -> event.getTable(ReservationKind.ORDER).containsId(refund.orderId());
      case PurchaseHold _, ReleaseHold _, ExpireHolds _ ->
          hasMatchingHold(command, event.getTable(ReservationKind.HOLD)::containsId);
      case AddSections _, CancelEvent _ -> !event.isCancelled();
      case SetBlocked _ -> true;
    };
  }

  private boolean hasBestSeats(SeatMap seats, BestAvailable best) {
    if (best.equals(lastUnavailable)) {
      return false;
    }
    long initialBlockCount = seats.getSearchedBlockCount();
    if (seats.findBestAvailable(best) != null) {
      return true;
    }
    lastUnavailable = best;
    countSteps(seats.getSearchedBlockCount() - initialBlockCount);
    return false;
  }

  /** Without the {@code event}, any hold or order may be the buyer's. */
  private boolean canChangeList(
      @Nullable Event event, ListReservations query, EventCommand command) {
    String buyer = query.buyer();
    boolean listsHolds = query.kind() == ReservationKind.HOLD;
    return switch (command) {
      case ExchangeSeats exchange -> !listsHolds && query.includesBuyer(exchange.buyer());
      case SeatRequest request ->
          isCreating(command, query.kind()) && query.includesBuyer(request.buyer());
      case PurchaseHold purchase -> query.includesBuyer(purchase.buyer());
      case ReleaseHold release -> listsHolds && query.includesBuyer(release.buyer());
      case ExtendHold extend -> listsHolds && query.includesBuyer(extend.buyer());
      case RefundOrder refund -> !listsHolds && query.includesBuyer(refund.buyer());
      case Command.TransferOrder transfer ->
          !listsHolds
              && (query.includesBuyer(transfer.buyer()) || query.includesBuyer(transfer.toBuyer()));
      case Command.CheckIn checkIn ->
          !listsHolds
              && (buyer.isEmpty()
                  || event == null
                  || event.getTable(ReservationKind.ORDER).isOwnedBy(checkIn.orderId(), buyer));
      case ExpireHolds _ ->
          listsHolds
              && (buyer.isEmpty()
                  || event == null
                  || hasMatchingHold(
                      command, id -> event.getTable(ReservationKind.HOLD).isOwnedBy(id, buyer)));
      case SetOnSale _,
          SetOnSaleAsScheduled _,
          UpdateEvent _,
          CreateEvent _,
          DeleteEvent _,
          AddSections _,
          CancelEvent _,
          Command.SetChannel _,
          Command.SetAccessCodes _,
          SetBlocked _ ->
          false;
    };
  }

  private boolean hasMatchingHold(EventCommand command, LongPredicate test) {
    for (long holdId : EventWrites.getHoldIds(command)) {
      if (!countExaminedWrites(1) || test.test(holdId)) {
        return true;
      }
    }
    return false;
  }

  private static boolean isCreating(EventCommand command, ReservationKind kind) {
    return kind == ReservationKind.HOLD
        ? command instanceof CreateHold
        : command instanceof CreateOrder
            || command instanceof PurchaseHold
            || command instanceof Command.TransferOrder;
  }

  /** Returns whether the search may examine {@code writeCount} more writes, and counts them. */
  private boolean countExaminedWrites(int writeCount) {
    remainingLinks = Math.max(remainingLinks - writeCount * LINKS_PER_WRITE, -1);
    return remainingLinks >= 0;
  }

  /** Counts the examination of {@code stepCount} seats or blocks, each of which costs a link. */
  private void countSteps(long stepCount) {
    remainingLinks = (int) Math.max(remainingLinks - stepCount, -1);
  }

  private static int countNamedSeats(EventCommand command) {
    if (command instanceof SeatRequest request && request.selection() instanceof Named named) {
      return named.count();
    }
    return command instanceof SetBlocked set && set.seats() instanceof Named named
        ? named.count()
        : 0;
  }

  /** Returns whether {@code list} has a link after the last conflict's, without reading one. */
  private boolean hasLaterWrites(long list) {
    return list > lastConflictLink && !lists.isEmpty(list);
  }

  private void searchAll(Predicate<EventCommand> conflicts) {
    searchList(writes.getAllWrites(), conflicts);
  }

  private void searchList(long list, Predicate<EventCommand> conflicts) {
    if (hasLaterWrites(list)) {
      searchList(list, ALL_SEATS, conflicts);
    }
  }

  private void searchList(long list, long seatBits, Predicate<EventCommand> conflicts) {
    for (long link = list;
        hasLaterWrites(link) && --remainingLinks >= 0;
        link = lists.getNextLink(link)) {
      long number = lists.getWriteNumber(link);
      if (number <= throughNumber
          && (lists.getSeatBits(link) & seatBits) != 0
          && isConflicting(pending.findWrite(number), conflicts)) {
        lastConflictLink = link;
        return;
      }
    }
  }

  private boolean isConflicting(@Nullable PendingWrite write, Predicate<EventCommand> conflicts) {
    remainingLinks -= LINKS_PER_WRITE - 1;
    if (write == null || !write.event().equals(writes)) {
      return false;
    }
    if (conflicts.test(write.command())) {
      return true;
    }
    countSteps(Math.max(0, countNamedSeats(write.command()) - LINKS_PER_WRITE));
    return false;
  }
}
