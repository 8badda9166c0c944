package io.sunlog.inventory;

import io.sunlog.inventory.ChannelRules.Permission;
import io.sunlog.inventory.Command.CreateHold;
import io.sunlog.inventory.Command.CreateOrder;
import io.sunlog.inventory.Command.ExchangeSeats;
import io.sunlog.inventory.Command.ExpireHolds;
import io.sunlog.inventory.Command.ExtendHold;
import io.sunlog.inventory.Command.PurchaseHold;
import io.sunlog.inventory.Command.RefundOrder;
import io.sunlog.inventory.Command.ReleaseHold;
import io.sunlog.inventory.Command.SeatRequest;
import io.sunlog.inventory.Command.SetBlocked;
import io.sunlog.inventory.Result.AlreadyPurchased;
import io.sunlog.inventory.Result.BlockChanged;
import io.sunlog.inventory.Result.Done;
import io.sunlog.inventory.Result.Exchanged;
import io.sunlog.inventory.Result.Expired;
import io.sunlog.inventory.Result.ExpiredSeats;
import io.sunlog.inventory.Result.Held;
import io.sunlog.inventory.Result.Refunded;
import io.sunlog.inventory.Result.Rejected;
import io.sunlog.inventory.Result.Released;
import io.sunlog.inventory.Result.Sold;
import io.sunlog.inventory.SeatSelection.BestAvailable;
import io.sunlog.inventory.SeatSelection.Named;
import io.sunlog.statemachine.Snapshot;
import java.io.DataInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/** The state and the write rules of one event. */
final class Event {
  /** An order's seats, divided into those that a command gives up and the others. */
  record OrderSplit(Reservation order, int[] returned, int[] kept) {
    /** Returns null unless {@code order} has {@code returnedSeats}. Empty stands for all. */
    static @Nullable OrderSplit splitSeats(Reservation order, int[] returnedSeats) {
      if (returnedSeats.length == 0) {
        return new OrderSplit(order, order.seats(), SortedSeats.NONE);
      }
      int[] returned = Named.sortSeats(returnedSeats);
      int[] kept = SortedSeats.subtractSeats(order.seats(), returned);
      return kept.length + returned.length == order.seats().length
          ? new OrderSplit(order, returned, kept)
          : null;
    }
  }

  /**
   * The load of a larger event derives its owners and buyer indexes. For this many seats that takes
   * up to 15 ms, during which a command or query that needs them keeps others waiting.
   */
  private static final int MAX_DEFERRING_SEATS = 1 << 17;

  /** An order looks its event up twice, and so does a query with a conflict test. */
  private static final int MAX_LOOKUPS_PER_REQUEST = 2;

  private final String id;
  private final int maxSeatsPerBuyer;
  private final ExpirySchedule schedule;
  private final ReservationTable holds = new ReservationTable(ReservationKind.HOLD);
  private final ReservationTable orders = new ReservationTable(ReservationKind.ORDER);
  private final ExpiredHolds expiredHolds = new ExpiredHolds();
  private SeatMap seats;
  private long definitionBytes;
  private boolean onSale;
  private boolean cancelled;

  /** It has an opening only while the event is not on sale. */
  private SaleTimes times;

  private long captureCountAtLastChange = -1;

  /** Only a hint for the eviction, so threads share it without synchronization. */
  private boolean used = true;

  /** Also a hint. It stops above {@link #MAX_LOOKUPS_PER_REQUEST}. */
  private byte lookupCount;

  private EventSettings settingsPart;

  /** Set while a transaction changes this event. */
  private @Nullable UndoLog undoLog;

  /** Set during a write that the event's group limits. */
  private @Nullable GroupLimit groupLimit;

  Event(EventSettings definition, SeatLayout layout, ExpirySchedule schedule) {
    // The order index and the expiry schedule keep the id, and must not keep one for each load.
    id = definition.eventId().intern();
    maxSeatsPerBuyer = definition.maxSeatsPerBuyer();
    this.schedule = schedule;
    definitionBytes = MemoryModel.computeEventBytes(layout.getPlan());
    seats = new SeatMap(layout);
    onSale = definition.onSale();
    cancelled = definition.cancelled();
    times = definition.times();
    settingsPart = createSettingsPart(definition.creationIndex());
  }

  /** Adds the inverse of each later change to {@code log}, unless that is null. */
  void setUndoLog(@Nullable UndoLog log) {
    undoLog = log;
    holds.setUndoLog(log);
    orders.setUndoLog(log);
    seats.setUndoLog(log);
  }

  void setGroupLimit(@Nullable GroupLimit limit) {
    groupLimit = limit;
  }

  /** Reads each cache line of this object, and returns an arbitrary value. */
  long prefetchFields() {
    return definitionBytes + (undoLog == null ? 0 : 1) + (groupLimit == null ? 0 : 1);
  }

  /** As {@link #prefetchFields}, for the objects that every write reads. */
  long prefetchParts() {
    return seats.prefetchFields()
        + holds.getModelledBytes()
        + orders.getModelledBytes()
        + expiredHolds.getCount()
        + times.opensAtMillis();
  }

  /** As {@link #prefetchParts}, for the objects that the tables reference. */
  int prefetchTables() {
    return holds.getCount() + orders.getCount();
  }

  void markUsed() {
    if (!used) {
      used = true;
    }
    if (lookupCount <= MAX_LOOKUPS_PER_REQUEST) {
      lookupCount++;
    }
  }

  /** Returns whether the event has been used since its load, but probably only once. */
  boolean hasServedOneRequest() {
    return lookupCount > 0 && lookupCount <= MAX_LOOKUPS_PER_REQUEST;
  }

  /** Returns whether the event has been used since the last call. */
  boolean takeUsedMark() {
    boolean wasUsed = used;
    used = false;
    return wasUsed;
  }

  /** Notes a change, and returns whether it is the first after {@code captureCount} captures. */
  boolean markChangedAfter(long captureCount) {
    boolean first = captureCountAtLastChange != captureCount;
    captureCountAtLastChange = captureCount;
    return first;
  }

  /**
   * Returns the event's snapshot parts. An unchanged part is the same object as before. Another
   * thread may call this during a query, but not during a change.
   */
  List<Snapshot> captureParts() {
    List<Snapshot> parts = new ArrayList<>();
    parts.add(settingsPart);
    seats.captureBlocked(parts);
    expiredHolds.captureIds(parts);
    holds.capturePages(parts);
    orders.capturePages(parts);
    Channels channels = seats.findChannels();
    if (channels != null) {
      channels.captureParts(parts);
    }
    return parts;
  }

  /** Reads a part after the settings, whose {@code kind} has been read. */
  void restorePart(SnapshotPart kind, DataInputStream input) throws IOException {
    switch (kind) {
      case EXPIRED_HOLDS -> expiredHolds.restoreIds(SnapshotPart.readBody(input));
      case BLOCKED_SEATS -> seats.restoreBlocked(SnapshotPart.readBody(input));
      case HOLD_PAGE -> holds.restorePage(input);
      case ORDER_PAGE -> orders.restorePage(input);
      case CHANNELS -> seats.getOrCreateChannels().restoreChannels(SnapshotPart.readBody(input));
      case ACCESS_CODE_PAGE -> seats.getOrCreateChannels().getCodes().restorePage(input);
      default -> throw new IllegalArgumentException("a part of kind " + kind + " is in an event");
    }
  }

  /** Adds the restored holds to the expiry schedule, where they stay after an eviction. */
  void scheduleExpiries() {
    holds.forEachReservation(hold -> schedule.addHold(getId(), hold));
  }

  /** Derives the seats' states after {@link #restorePart}. It uses no shared state. */
  void indexRestoredParts(Runnable progress) {
    seats.restoreOwnedSeats(
        holds.indexRestoredPages(seats.getSeatCount(), progress),
        orders.indexRestoredPages(seats.getSeatCount(), progress),
        this::forEachOwner);
    if (seats.getSeatCount() > MAX_DEFERRING_SEATS) {
      buildDeferredIndexes(progress);
    }
    Channels channels = seats.findChannels();
    if (channels != null) {
      channels.getCodes().indexRestoredPages(channels.getCount());
    }
  }

  private void forEachOwner(ObjLongConsumer<int[]> listener) {
    holds.forEachOwner(listener);
    orders.forEachOwner((sold, orderId) -> listener.accept(sold, -orderId));
  }

  private void buildDeferredIndexes(Runnable progress) {
    seats.deriveOwners(progress);
    holds.buildDeferredIndex(progress);
    orders.buildDeferredIndex(progress);
  }

  private EventSettings createSettingsPart(long creationIndex) {
    return new EventSettings(
        id, seats.getLayout().getPlan(), maxSeatsPerBuyer, onSale, cancelled, times, creationIndex);
  }

  long getCreationIndex() {
    return settingsPart.creationIndex();
  }

  String getId() {
    return id;
  }

  boolean isOnSale() {
    return onSale;
  }

  SaleTimes getTimes() {
    return times;
  }

  boolean isCancelled() {
    return cancelled;
  }

  /** Blocked seats are not part of the public sale, so only a cancellation stops their sale. */
  boolean acceptsRequest(SeatRequest request) {
    return onSale || (request.fromBlocked() && !cancelled);
  }

  int getMaxSeatsPerBuyer() {
    return maxSeatsPerBuyer;
  }

  SeatMap getSeats() {
    return seats;
  }

  ReservationTable getTable(ReservationKind kind) {
    return kind == ReservationKind.HOLD ? holds : orders;
  }

  int getHoldCount() {
    return holds.getCount();
  }

  boolean hasReservations() {
    return !holds.isEmpty() || !orders.isEmpty();
  }

  long getModelledBytes() {
    return definitionBytes
        + seats.getModelledBytes()
        + holds.getModelledBytes()
        + orders.getModelledBytes()
        + (long) MemoryModel.EXPIRED_HOLD_BYTES * expiredHolds.getCount();
  }

  /** Returns what the {@code extended} plan would add to the modelled size. */
  long computeGrowthBytes(SeatPlan extended) {
    return MemoryModel.computeEventBytes(extended)
        - definitionBytes
        + seats.computeGrowthBytes(extended);
  }

  /** Returns the part of the modelled size that a load derives, and that takes no disk space. */
  long getDerivedBytes() {
    return seats.getOwnerBytes() + (long) MemoryModel.DERIVED_ORDER_BYTES * orders.getCount();
  }

  /** Supersedes a pending opening, but not a pending closing. */
  Result setOnSale(boolean newOnSale) {
    if (cancelled && newOnSale) {
      return new Rejected(Rejection.EVENT_CANCELLED);
    }
    if (undoLog != null) {
      EventSettings previous = settingsPart;
      undoLog.addStep(
          () -> {
            onSale = previous.onSale();
            times = previous.times();
            settingsPart = previous;
          });
    }
    onSale = newOnSale;
    times = new SaleTimes(SaleTimes.NO_TIME, times.closesAtMillis(), times.region(), times.group());
    settingsPart = createSettingsPart(getCreationIndex());
    return new Done();
  }

  Result setOnSaleAsScheduled(Command.SetOnSaleAsScheduled command) {
    long pendingMillis = command.onSale() ? times.opensAtMillis() : times.closesAtMillis();
    if (pendingMillis != command.dueMillis()) {
      return new Rejected(Rejection.SCHEDULE_CHANGED);
    }
    return command.onSale() ? setOnSale(true) : endSale();
  }

  Result updateTimes(Command.UpdateEvent update, boolean mayGrow) {
    if (cancelled) {
      return new Rejected(Rejection.EVENT_CANCELLED);
    }
    long opensAtMillis = Objects.requireNonNullElse(update.opensAtMillis(), times.opensAtMillis());
    long closesAtMillis =
        Objects.requireNonNullElse(update.closesAtMillis(), times.closesAtMillis());
    if (onSale && opensAtMillis != SaleTimes.NO_TIME) {
      return new Rejected(Rejection.EVENT_ON_SALE);
    }
    if (!SaleTimes.areOrdered(opensAtMillis, closesAtMillis)) {
      return new Rejected(Rejection.CLOSES_BEFORE_OPENING);
    }
    SaleTimes next =
        new SaleTimes(
            opensAtMillis,
            closesAtMillis,
            Objects.requireNonNullElse(update.region(), times.region()),
            Objects.requireNonNullElse(update.group(), times.group()));
    if (!mayGrow && next.addsIndexEntryTo(times)) {
      return new Rejected(Rejection.MEMORY_BUDGET_EXCEEDED);
    }
    times = next;
    settingsPart = createSettingsPart(getCreationIndex());
    return new Done();
  }

  Result cancelSale() {
    cancelled = true;
    return endSale();
  }

  private Result endSale() {
    times = new SaleTimes(SaleTimes.NO_TIME, SaleTimes.NO_TIME, times.region(), times.group());
    return setOnSale(false);
  }

  /** {@code layout} starts with the present sections and categories. */
  void extendToLayout(SeatLayout layout) {
    buildDeferredIndexes(() -> {});
    seats = seats.extendToLayout(layout);
    definitionBytes = MemoryModel.computeEventBytes(layout.getPlan());
    settingsPart = createSettingsPart(getCreationIndex());
  }

  Result setBlocked(SetBlocked command, boolean mayGrow) {
    SeatSet set = command.seats();
    if (set.overlapsRange(seats.getSeatCount(), Long.MAX_VALUE)) {
      return new Rejected(Rejection.SEAT_NOT_FOUND);
    }
    if (command.blocked()) {
      for (int start : set.getIntervalStarts()) {
        if (seats.hasOwnedSeat(start, start + set.getIntervalLength())) {
          return new Rejected(Rejection.SEAT_UNAVAILABLE);
        }
      }
      if (!mayGrow) {
        return new Rejected(Rejection.MEMORY_BUDGET_EXCEEDED);
      }
    }
    return new BlockChanged(seats.setBlocked(set, command.blocked()));
  }

  /** Removes this event's holds from the expiry schedule, before the event is deleted. */
  void cancelExpiries() {
    holds.forEachReservation(schedule::removeHold);
  }

  /** Creates the hold or the order that {@code request} asks for, or exchanges an order's seats. */
  Result takeSeats(long index, long timeMillis, SeatRequest request, boolean mayGrow) {
    OrderSplit split = null;
    if (request instanceof ExchangeSeats exchange) {
      split = splitOrder(exchange.orderId(), exchange.buyer(), exchange.returnedSeats());
      if (split == null) {
        return rejectOrderCommand(exchange.orderId(), exchange.buyer());
      }
      if (TicketStates.hasCheckIn(split.order(), split.returned())) {
        return new Rejected(Rejection.ALREADY_CHECKED_IN);
      }
    }
    Permission permission = ChannelRules.resolveAccess(seats, request.access());
    if (cancelled) {
      return new Rejected(Rejection.EVENT_CANCELLED);
    }
    if (permission.rejection() != null) {
      return new Rejected(permission.rejection());
    }
    if (!acceptsRequest(request) && !permission.presale()) {
      return new Rejected(Rejection.EVENT_CLOSED);
    }
    int[] selected;
    switch (request.selection()) {
      case Named named -> {
        int[] sorted = Named.sortSeats(named.seats());
        if (sorted[sorted.length - 1] >= seats.getSeatCount()) {
          return new Rejected(Rejection.SEAT_NOT_FOUND);
        }
        int[] needed = split == null ? sorted : SortedSeats.subtractSeats(sorted, split.returned());
        if (!permission.includesSeats(seats, needed)) {
          return new Rejected(Rejection.WRONG_CHANNEL);
        }
        boolean available =
            request.fromBlocked()
                ? Arrays.stream(needed).allMatch(seats::isBlocked)
                : seats.areAllFree(needed);
        selected = available ? sorted : null;
      }
      case BestAvailable best -> {
        selected = permission.getSearch(seats).findBestAvailable(best);
        Rejection unknownName = selected == null ? findUnknownName(best) : null;
        if (unknownName != null) {
          return new Rejected(unknownName);
        }
      }
    }
    int count = request.selection().count();
    if (exceedsBuyerLimit(
        request.buyer(), split == null ? count : count - split.returned().length)) {
      return new Rejected(Rejection.BUYER_LIMIT);
    }
    if (split != null && split.kept().length + count > Limits.MAX_SEATS_PER_WRITE) {
      return new Rejected(Rejection.CAPACITY_EXCEEDED);
    }
    if (permission.codeNumber() != 0 && exceedsMaxUses(permission, request.selection(), split)) {
      return new Rejected(Rejection.CODE_EXHAUSTED);
    }
    if (selected == null) {
      return new Rejected(Rejection.SEAT_UNAVAILABLE);
    }
    return mayGrow
        ? assignSeats(index, timeMillis, request, selected, split, permission.codeNumber())
        : new Rejected(Rejection.MEMORY_BUDGET_EXCEEDED);
  }

  Result purchaseHold(long index, PurchaseHold command, int version) {
    Reservation hold = findHold(command.holdId(), command.buyer());
    if (hold == null) {
      Rejected rejected = rejectHoldCommand(command.holdId());
      Reservation order =
          rejected.rejection() == Rejection.HOLD_NOT_FOUND
              ? orders.findOrderOfHold(command.buyer(), command.holdId())
              : null;
      return order == null ? rejected : new AlreadyPurchased(order);
    }
    if (cancelled) {
      return new Rejected(Rejection.EVENT_CANCELLED);
    }
    // The seats pass straight to the order: freeing them would reset the search bounds.
    holds.removeReservation(hold);
    cancelExpiry(hold);
    return addOrder(
        new Reservation(
            index,
            hold.buyer(),
            hold.seats(),
            0,
            command.paymentReference(),
            version == 1 ? 0 : hold.id(),
            hold.ticketStates()));
  }

  Result releaseHold(ReleaseHold command, int version) {
    Reservation hold = findHold(command.holdId(), command.buyer());
    if (hold == null) {
      return rejectHoldCommand(command.holdId());
    }
    freeHold(hold);
    return version == 1 ? new Done() : new Released(hold.id(), hold.seats());
  }

  Result extendHold(long timeMillis, ExtendHold command) {
    Reservation hold = findHold(command.holdId(), command.buyer());
    if (hold == null) {
      return rejectHoldCommand(command.holdId());
    }
    if (cancelled) {
      return new Rejected(Rejection.EVENT_CANCELLED);
    }
    long deadlineMillis =
        Math.max(hold.deadlineMillis(), timeMillis + 1000L * command.ttlSeconds());
    Reservation extended =
        new Reservation(
            hold.id(), hold.buyer(), hold.seats(), deadlineMillis, "", 0, hold.ticketStates());
    holds.replaceReservation(extended);
    cancelExpiry(hold);
    scheduleExpiry(extended);
    return new Held(hold.id(), hold.seats(), extended.getRemainingSeconds(timeMillis));
  }

  Result refundOrder(RefundOrder command, int version) {
    OrderSplit split = splitOrder(command.orderId(), command.buyer(), command.seats());
    if (split == null) {
      return rejectOrderCommand(command.orderId(), command.buyer());
    }
    Reservation order = split.order();
    shrinkOrder(split);
    seats.setOwner(split.returned(), 0);
    return version == 1 && command.seats().length == 0
        ? new Done()
        : new Refunded(order.id(), split.returned(), split.kept(), order.paymentReference());
  }

  /** Leaves the order only its kept seats. The caller gives the others their next owner. */
  void shrinkOrder(OrderSplit split) {
    if (split.kept().length == 0) {
      orders.removeReservation(split.order());
    } else {
      orders.replaceSeats(split.order(), split.kept());
    }
  }

  Result expireHolds(long timeMillis, ExpireHolds command, int version) {
    List<Released> expired = new ArrayList<>();
    for (long holdId : command.holdIds()) {
      Reservation hold = holds.findReservation(holdId);
      if (hold != null && hold.deadlineMillis() <= timeMillis) {
        freeHold(hold);
        expiredHolds.addId(holdId);
        expired.add(new Released(holdId, hold.seats()));
      }
    }
    return version == 1
        ? new Expired(expired.stream().mapToLong(Released::holdId).toArray())
        : new ExpiredSeats(expired);
  }

  private @Nullable Rejection findUnknownName(BestAvailable best) {
    SeatLayout layout = seats.getLayout();
    if (!best.section().isEmpty() && layout.findSection(best.section()) == SeatLayout.NO_SECTION) {
      return Rejection.SECTION_NOT_FOUND;
    }
    return layout.getCategories().findEligibleSet(best.category()) == 0
        ? Rejection.CATEGORY_NOT_FOUND
        : null;
  }

  boolean exceedsBuyerLimit(String buyer, int addedCount) {
    if (groupLimit != null && groupLimit.isExceeded(buyer, addedCount)) {
      return true;
    }
    return maxSeatsPerBuyer != 0
        && holds.countSeatsOfBuyer(buyer) + orders.countSeatsOfBuyer(buyer) + addedCount
            > maxSeatsPerBuyer;
  }

  /** A seat that an exchange returns and names again keeps its code. */
  private boolean exceedsMaxUses(
      Permission permission, SeatSelection selection, @Nullable OrderSplit split) {
    int useCount = ChannelRules.countUses(this, permission.codeNumber()) + selection.count();
    if (split != null) {
      int[] freed =
          selection instanceof Named named
              ? SortedSeats.subtractSeats(split.returned(), Named.sortSeats(named.seats()))
              : split.returned();
      useCount -=
          split.returned().length
              - freed.length
              + TicketStates.countUses(split.order(), freed, permission.codeNumber());
    }
    return useCount > permission.maxUses();
  }

  private Result assignSeats(
      long index,
      long timeMillis,
      SeatRequest request,
      int[] selected,
      @Nullable OrderSplit split,
      int codeNumber) {
    if (request.fromBlocked()) {
      seats.setBlocked(new Named(selected), false);
    }
    return switch (request) {
      case CreateHold hold -> addHold(index, timeMillis, hold, selected, codeNumber);
      case CreateOrder order ->
          addOrder(
              new Reservation(
                  index,
                  order.buyer(),
                  selected,
                  0,
                  order.paymentReference(),
                  0,
                  TicketStates.createStates(selected.length, codeNumber)));
      case ExchangeSeats _ -> exchangeSeats(Objects.requireNonNull(split), selected, codeNumber);
    };
  }

  private Result exchangeSeats(OrderSplit split, int[] selected, int codeNumber) {
    Reservation order = split.order();
    int[] sold = SortedSeats.subtractSeats(selected, split.returned());
    int[] freed = SortedSeats.subtractSeats(split.returned(), selected);
    int[] orderSeats = SortedSeats.mergeSeats(split.kept(), selected);
    orders.replaceSeats(
        order, orderSeats, TicketStates.selectStates(order, orderSeats, codeNumber));
    seats.setOwner(sold, -order.id());
    seats.setOwner(freed, 0);
    return new Exchanged(order.id(), orderSeats, freed, sold, order.paymentReference());
  }

  /** Returns null unless {@code buyer} has the order, and it has {@code returnedSeats}. */
  @Nullable OrderSplit splitOrder(long orderId, String buyer, int[] returnedSeats) {
    Reservation order = orders.findReservation(orderId, buyer);
    return order == null || !order.buyer().equals(buyer)
        ? null
        : OrderSplit.splitSeats(order, returnedSeats);
  }

  /** Returns why {@link #splitOrder} returned null. */
  Rejected rejectOrderCommand(long orderId, String buyer) {
    if (!orders.containsId(orderId)) {
      return new Rejected(Rejection.ORDER_NOT_FOUND);
    }
    return new Rejected(
        orders.isOwnedBy(orderId, buyer) ? Rejection.SEAT_NOT_IN_ORDER : Rejection.WRONG_BUYER);
  }

  private Result addHold(
      long index, long timeMillis, CreateHold command, int[] selected, int codeNumber) {
    long deadlineMillis = timeMillis + 1000L * command.ttlSeconds();
    Reservation hold =
        new Reservation(
            index,
            command.buyer(),
            selected,
            deadlineMillis,
            "",
            0,
            TicketStates.createStates(selected.length, codeNumber));
    holds.addReservation(hold);
    seats.setOwner(selected, index);
    scheduleExpiry(hold);
    return new Held(index, selected, command.ttlSeconds());
  }

  private @Nullable Reservation findHold(long holdId, String buyer) {
    Reservation hold = holds.findReservation(holdId, buyer);
    return hold != null && hold.buyer().equals(buyer) ? hold : null;
  }

  /** Returns why {@link #findHold} did not find {@code holdId}. */
  private Rejected rejectHoldCommand(long holdId) {
    if (holds.containsId(holdId)) {
      return new Rejected(Rejection.WRONG_BUYER);
    }
    return new Rejected(
        expiredHolds.containsId(holdId) ? Rejection.HOLD_EXPIRED : Rejection.HOLD_NOT_FOUND);
  }

  private void scheduleExpiry(Reservation hold) {
    schedule.addHold(id, hold);
    if (undoLog != null) {
      undoLog.addStep(() -> cancelExpiry(hold));
    }
  }

  private void cancelExpiry(Reservation hold) {
    schedule.removeHold(hold);
    if (undoLog != null) {
      undoLog.addStep(() -> scheduleExpiry(hold));
    }
  }

  private void freeHold(Reservation hold) {
    holds.removeReservation(hold);
    cancelExpiry(hold);
    seats.setOwner(hold.seats(), 0);
  }

  Result addOrder(Reservation order) {
    orders.addReservation(order);
    seats.setOwner(order.seats(), -order.id());
    return new Sold(order.id(), order.seats());
  }
}
