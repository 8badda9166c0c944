package io.sunlog.inventory;

import io.sunlog.inventory.Command.AddSections;
import io.sunlog.inventory.Command.AppendRecord;
import io.sunlog.inventory.Command.CancelEvent;
import io.sunlog.inventory.Command.CreateEvent;
import io.sunlog.inventory.Command.DeleteEvent;
import io.sunlog.inventory.Command.EventCommand;
import io.sunlog.inventory.Command.ExpireHolds;
import io.sunlog.inventory.Command.ExtendHold;
import io.sunlog.inventory.Command.PurchaseHold;
import io.sunlog.inventory.Command.RefundOrder;
import io.sunlog.inventory.Command.ReleaseHold;
import io.sunlog.inventory.Command.SeatRequest;
import io.sunlog.inventory.Command.SetBlocked;
import io.sunlog.inventory.Command.SetOnSale;
import io.sunlog.inventory.Command.SetOnSaleAsScheduled;
import io.sunlog.inventory.Command.Transaction;
import io.sunlog.inventory.Command.UpdateEvent;
import io.sunlog.inventory.Query.EventQuery;
import io.sunlog.inventory.Query.ListEvents;
import io.sunlog.inventory.Result.Done;
import io.sunlog.inventory.Result.EventListing;
import io.sunlog.inventory.Result.EventPage;
import io.sunlog.inventory.Result.Expired;
import io.sunlog.inventory.Result.Rejected;
import io.sunlog.inventory.Result.SectionsAdded;
import io.sunlog.statemachine.Pager;
import io.sunlog.statemachine.PendingCommands;
import io.sunlog.statemachine.Snapshot;
import io.sunlog.statemachine.StateMachine;
import io.sunlog.statemachine.Timetable;
import java.lang.invoke.ConstantBootstraps;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongUnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The ticket inventory as a state machine. docs/reference/inventory.md states its rules. */
public final class Inventory implements StateMachine {
  /** Several times the usual cost of a buyer's command. */
  private static final long SALE_COMMAND_NANOS = 4000;

  /** The scope of records and malformed commands, which affect no read of an event. */
  static final long NO_EVENT_SCOPE = -1;

  private static final int VERSION = 4;

  /** No write takes a size this far past its budget. */
  private static final long MAX_OVERSHOOT_BYTES = 12 << 20;

  private static final long NO_TRANSACTION = -1;

  /** A release store, unlike a volatile one, does not wait for the thread's earlier stores. */
  private static final VarHandle APPLIED_INDEX =
      ConstantBootstraps.fieldVarHandle(
          MethodHandles.lookup(), "appliedIndex", VarHandle.class, Inventory.class, long.class);

  private final EventStore events;
  private final ColdReservations coldReservations;
  private final GroupLoads groupLoads;
  private final EventTotals totals;
  private final CommandPrefetcher prefetcher;

  /** Conflict tests read it during another event's command. */
  private volatile long appliedIndex;

  private long memoryBudgetBytes = Long.MAX_VALUE;
  private long diskBudgetBytes;

  /** Under version 1, the commands of that version have its results. */
  private int enabledVersion = 1;

  /** During a transaction, from version 4 on, the size of the events that it does not need. */
  private long unneededEventBytes = NO_TRANSACTION;

  public Inventory() {
    this(new EventStore(), 0);
  }

  Inventory(EventStore events, long appliedIndex) {
    this.events = events;
    coldReservations = new ColdReservations(events);
    groupLoads = new GroupLoads(events);
    this.appliedIndex = appliedIndex;
    totals = events.getTotals();
    prefetcher = new CommandPrefetcher(events.getResidentEvents(), events.getSchedule());
  }

  @Override
  public byte[] apply(long index, long logTimeMillis, byte[] command) {
    if (index <= appliedIndex) {
      throw new IllegalStateException("index " + index + " is not above " + appliedIndex);
    }
    APPLIED_INDEX.setRelease(this, index);
    events.getUpcomingScopes().recordAppliedIndex(index);
    events.getEvictedChanges().spillIfNeeded(() -> {});
    Result result;
    Event event = prefetcher.moveToCommand(command);
    if (event != null) {
      event.markUsed();
      result = applyWrite(index, logTimeMillis, event, prefetcher.getWrite());
    } else {
      Command decoded = CommandCodec.decodeIfValid(command);
      if (decoded == null) {
        return ResultCodec.encodeResult(new Rejected(Rejection.MALFORMED_REQUEST));
      }
      result = applyCommand(index, logTimeMillis, decoded);
    }
    byte[] encoded = ResultCodec.encodeResult(result);
    if (enabledVersion >= 4) {
      events.getBackfill().startRebuildIfDue();
    }
    events.evictEvents();
    return encoded;
  }

  private Result applyCommand(long index, long timeMillis, Command command) {
    return switch (command) {
      case AppendRecord _ -> new Done();
      case Command.AppendToStream append ->
          totals.getStreams().appendRecord(index, append, isBelowBudget(0));
      case Transaction transaction -> applyTransaction(index, timeMillis, transaction);
      case EventCommand write ->
          applyWrite(index, timeMillis, events.findEvent(write.eventId()), write);
      case Command.CreateGroup create -> totals.getGroups().createGroup(create, isBelowBudget(0));
      case Command.UpdateGroup update -> totals.getGroups().updateGroup(update);
      case Command.DeleteGroup delete -> totals.getGroups().deleteGroup(delete.groupId());
      case Command.IndexOrders step -> events.getBackfill().indexOrders(step.eventId());
    };
  }

  @Override
  public void prefetchCommands(byte[][] commands, long[] scopes) {
    prefetcher.prefetchCommands(commands, scopes, appliedIndex + 1);
  }

  /** A repeated hold or extension reports the hold's remaining time, which is 0 if it is gone. */
  @Override
  public byte[] refreshResult(long logTimeMillis, byte[] command, byte[] firstResult) {
    return switch (ResultCodec.decodeResult(firstResult)) {
      case Result.Held held -> ResultCodec.encodeResult(refreshHold(logTimeMillis, command, held));
      case Result.Committed(List<Result> results) -> {
        List<byte[]> writes = CommandCodec.listWrites(command);
        List<Result> refreshed = new ArrayList<>(results);
        for (int ordinal = 0; ordinal < results.size(); ordinal++) {
          if (results.get(ordinal) instanceof Result.Held held) {
            refreshed.set(ordinal, refreshHold(logTimeMillis, writes.get(ordinal), held));
          }
        }
        yield ResultCodec.encodeResult(new Result.Committed(refreshed));
      }
      default -> firstResult;
    };
  }

  private Result refreshHold(long logTimeMillis, byte[] command, Result.Held held) {
    Event event = events.findEvent(CommandCodec.readEventId(command));
    Reservation hold =
        event == null ? null : event.getTable(ReservationKind.HOLD).findReservation(held.holdId());
    int remainingSeconds = hold == null ? 0 : hold.getRemainingSeconds(logTimeMillis);
    // A transaction's events may have grown since, and need not fit in memory together.
    events.evictEvents();
    return new Result.Held(held.holdId(), held.seats(), remainingSeconds);
  }

  @Override
  public byte[] moveCommand(byte[] command, LongUnaryOperator moveIndex) {
    Command decoded;
    try {
      decoded = CommandCodec.decodeCommand(command);
    } catch (IllegalArgumentException malformed) {
      return command;
    }
    return CommandCodec.encodeCommand(CommandIds.replaceIds(decoded, moveIndex));
  }

  @Override
  public int getVersion() {
    return VERSION;
  }

  @Override
  public int getCommandVersion(byte[] command) {
    return CommandCodec.getTypeVersion(readType(command));
  }

  @Override
  public int getQueryVersion(byte[] query) {
    return QueryCodec.getTypeVersion(readType(query));
  }

  @Override
  public void enableVersion(int version) {
    enabledVersion = version;
    if (version >= 3) {
      events.getBackfill().startBackfill();
    }
    limitOrderIndex();
  }

  @Override
  public void setMemoryBudget(long budgetBytes) {
    memoryBudgetBytes = budgetBytes;
    limitOrderIndex();
  }

  private void limitOrderIndex() {
    if (enabledVersion >= 4) {
      events.getOrderIndex().setBudgets(memoryBudgetBytes, diskBudgetBytes);
    }
  }

  @Override
  public void setDiskBudget(long budgetBytes) {
    diskBudgetBytes = budgetBytes;
    events.getEvictedChanges().setDiskBudget(budgetBytes);
    limitOrderIndex();
  }

  @Override
  public Optional<Pager> getPager() {
    return Optional.of(new EventPager(events, coldReservations, groupLoads, this));
  }

  @Override
  public long getModelledBytes() {
    return diskBudgetBytes == 0 ? totals.getModelledBytes() : computeDiskBytes();
  }

  private long computeDiskBytes() {
    return totals.getDiskBytes() + events.getOrderIndex().getExcessIdBytes();
  }

  @Override
  public byte[] executeQuery(byte[] query) {
    Query decoded;
    try {
      decoded = QueryCodec.decodeQuery(query);
    } catch (IllegalArgumentException malformed) {
      return ResultCodec.encodeResult(new Rejected(Rejection.MALFORMED_REQUEST));
    }
    EventQuery cold = ColdReservations.selectQuery(decoded);
    byte[] coldAnswer = cold == null ? null : coldReservations.findAnswer(cold);
    if (coldAnswer != null) {
      return coldAnswer;
    }
    return ResultCodec.encodeResult(
        switch (decoded) {
          case ListEvents list -> listEvents(list);
          case Query.GetGroup get -> totals.getGroups().describeGroup(get.groupId());
          case Query.ListBuyerOrders list -> new BuyerOrders(events, list).listOrders();
          case EventQuery eventQuery -> {
            Event event = events.findEvent(eventQuery.eventId());
            yield event == null
                ? new Rejected(Rejection.EVENT_NOT_FOUND)
                : EventQueries.executeQuery(event, eventQuery);
          }
        });
  }

  /** A scope is an event. Its queries change only that event's derived indexes. */
  @Override
  public boolean supportsConcurrentQueries() {
    return true;
  }

  @Override
  public long getCommandScope(byte[] command) {
    long scope = computeScope(command);
    return scope == GLOBAL_SCOPE && splitCommand(command).isEmpty() ? NO_EVENT_SCOPE : scope;
  }

  /** The parts of a transaction are its writes. It is malformed if one has no event. */
  @Override
  public List<byte[]> splitCommand(byte[] command) {
    List<byte[]> writes = CommandCodec.listWrites(command);
    for (byte[] write : writes) {
      if (computeScope(write) == GLOBAL_SCOPE) {
        return List.of();
      }
    }
    return writes;
  }

  @Override
  public long estimateCommandNanos(byte[] command) {
    if (CommandCodec.isSmallSaleCommand(command)) {
      return SALE_COMMAND_NANOS;
    }
    List<byte[]> writes = CommandCodec.listWrites(command);
    for (byte[] write : writes) {
      if (!CommandCodec.isSmallSaleCommand(write)) {
        return 0;
      }
    }
    // Each write may have to be undone.
    return 2 * SALE_COMMAND_NANOS * writes.size();
  }

  @Override
  public long getQueryScope(byte[] query) {
    return computeScope(query);
  }

  @Override
  public PendingCommands createPendingCommands() {
    return new PendingWrites(this);
  }

  @Override
  public List<byte[]> getDueCommands(long logTimeMillis) {
    return getDueCommands(logTimeMillis, Set.of());
  }

  @Override
  public List<byte[]> getDueCommands(long logTimeMillis, Set<Long> pendingScopes) {
    List<byte[]> expiries =
        events
            .getSchedule()
            .getDueCommands(
                logTimeMillis, command -> pendingScopes.contains(computeScope(command)));
    return Stream.concat(expiries.stream(), events.getBackfill().getDueCommands().stream())
        .toList();
  }

  @Override
  public Timetable getTimetable() {
    return totals.getTimetable().getSummary();
  }

  @Override
  public List<byte[]> getTimetableCommands(long wallTimeMillis, Set<Long> pendingScopes) {
    return totals
        .getTimetable()
        .getDueCommands(
            wallTimeMillis,
            command -> pendingScopes.contains(computeScope(command)),
            eventId -> events.findResidentEvent(eventId) != null);
  }

  @Override
  public Snapshot captureSnapshot() {
    return events.captureSnapshot(getAppliedIndex());
  }

  @Override
  public boolean hasCanonicalSnapshot() {
    return true;
  }

  @Nullable Event findEvent(String eventId) {
    return events.findEvent(eventId);
  }

  @Nullable Event findResidentEvent(String eventId) {
    return events.findResidentEvent(eventId);
  }

  boolean hasEvent(String eventId) {
    return events.hasEvent(eventId);
  }

  long getAppliedIndex() {
    return appliedIndex;
  }

  /** Ends a command that has thrown. Its events may be partly changed. */
  void abandonCommand() {
    unneededEventBytes = NO_TRANSACTION;
  }

  /**
   * Returns whether no total rejects a command on events of {@code eventBytes}, even after {@code
   * addedBytes} and {@code addedEventCount} events of the most seats.
   */
  boolean staysBelowLimits(long eventBytes, long addedBytes, long addedEventCount) {
    return staysBelowBudget(eventBytes, addedBytes)
        && totals.getEventCount() + addedEventCount <= getMaxEventCount()
        && totals.getSeatCount() + addedEventCount * Limits.MAX_EVENT_SEATS <= getMaxSeatCount();
  }

  private int getMaxEventCount() {
    return enabledVersion < 3 ? Limits.VERSION_2_MAX_EVENTS : Limits.MAX_EVENTS;
  }

  private long getMaxSeatCount() {
    return enabledVersion < 3 ? Limits.VERSION_2_MAX_TOTAL_SEATS : Limits.MAX_TOTAL_SEATS;
  }

  /**
   * From version 4 on, writes that the budget does not limit may together need as much as one write
   * can: an event of the largest size, beside any indexes.
   */
  WorkingSet createWorkingSet(List<EventCommand> writes) {
    if (diskBudgetBytes == 0) {
      return new WorkingSet(events, Long.MAX_VALUE);
    }
    long extraBytes =
        enabledVersion >= 4 && writes.stream().noneMatch(WorkingSet::isLimitedByBudget)
            ? Math.min(
                totals.getIndexBytes() + MAX_OVERSHOOT_BYTES, Long.MAX_VALUE - memoryBudgetBytes)
            : 0;
    return new WorkingSet(events, memoryBudgetBytes + extraBytes);
  }

  private Result applyTransaction(long index, long timeMillis, Transaction transaction) {
    List<EventCommand> writes = transaction.writes();
    int excessWrite = createWorkingSet(writes).findExcessWrite(writes);
    if (excessWrite >= 0) {
      return new Result.Aborted(excessWrite, new Rejected(Rejection.MEMORY_BUDGET_EXCEEDED));
    }
    if (enabledVersion >= 4) {
      unneededEventBytes = totals.getEventBytes() - createWorkingSet(writes).measureEvents(writes);
    }
    Result result =
        TransactionExecutor.executeWrites(
            events, index, timeMillis, transaction, this::applyToEvent);
    unneededEventBytes = NO_TRANSACTION;
    if (!result.isRejection()) {
      for (EventCommand write : writes) {
        indexNewOrder(events.findEvent(write.eventId()), write);
      }
    }
    return result;
  }

  /** {@code event} is that of {@code write}, or null if none exists. */
  private Result applyWrite(
      long index, long timeMillis, @Nullable Event event, EventCommand write) {
    Result result = applyToEvent(index, timeMillis, event, write);
    if (!result.isRejection()) {
      indexNewOrder(event, write);
    }
    return result;
  }

  private void indexNewOrder(@Nullable Event event, EventCommand write) {
    String buyer =
        switch (write) {
          case PurchaseHold purchase -> purchase.buyer();
          case Command.CreateOrder order -> order.buyer();
          case Command.TransferOrder transfer -> transfer.toBuyer();
          default -> null;
        };
    if (buyer != null && events.getBackfill().isStarted()) {
      // The event's own id is shared by all of its entries.
      events.getOrderIndex().addOrder(buyer, Objects.requireNonNull(event).getId());
    }
  }

  private Result changeGroupedEvent(long index, long timeMillis, Event event, EventCommand write) {
    String groupId = event.getTimes().group();
    int limit = totals.getGroups().getLimit(groupId);
    String buyer = limit == 0 ? null : GroupLoads.findBuyer(write);
    if (buyer == null) {
      return changeEvent(index, timeMillis, event, write);
    }
    if (createWorkingSet(List.of(write)).findExcessWrite(List.of(write)) >= 0) {
      return new Rejected(Rejection.MEMORY_BUDGET_EXCEEDED);
    }
    List<String> eventIds = groupLoads.listCountedEvents(groupId, buyer, appliedIndex, timeMillis);
    event.setGroupLimit(new GroupLimit(events, eventIds, limit));
    Result result = changeEvent(index, timeMillis, event, write);
    event.setGroupLimit(null);
    return result;
  }

  private Result updateEvent(Event event, UpdateEvent update) {
    Rejection rejection =
        totals.getGroups().findJoinRejection(event.getTimes().group(), update.group());
    return rejection == null
        ? event.updateTimes(update, enabledVersion < 4 || isBelowBudget(event.getModelledBytes()))
        : new Rejected(rejection);
  }

  /** {@code index} is the id of the hold or order that {@code command} may create. */
  private Result applyToEvent(long index, long timeMillis, EventCommand command) {
    return applyToEvent(index, timeMillis, events.findEvent(command.eventId()), command);
  }

  private Result applyToEvent(
      long index, long timeMillis, @Nullable Event event, EventCommand command) {
    if (event == null) {
      return switch (command) {
        case CreateEvent create ->
            createEvent(new EventSettings(create, enabledVersion < 4 ? 0 : index));
        case ExpireHolds _ -> new Expired(new long[0]);
        default -> new Rejected(Rejection.EVENT_NOT_FOUND);
      };
    }
    events.markChanged(event);
    long previousBytes = event.getModelledBytes();
    long previousDerivedBytes = event.getDerivedBytes();
    int previousHoldCount = event.getHoldCount();
    SaleTimes previousTimes = event.getTimes();
    Result result = changeGroupedEvent(index, timeMillis, event, command);
    totals.replaceTimes(event.getId(), previousTimes, event.getTimes());
    totals.addChange(
        event.getModelledBytes() - previousBytes,
        event.getDerivedBytes() - previousDerivedBytes,
        event.getHoldCount() - previousHoldCount);
    return result;
  }

  private Result changeEvent(long index, long timeMillis, Event event, EventCommand command) {
    return switch (command) {
      case CreateEvent _ -> new Rejected(Rejection.EVENT_EXISTS);
      case SetOnSale set -> event.setOnSale(set.onSale());
      case SetOnSaleAsScheduled set -> event.setOnSaleAsScheduled(set);
      case UpdateEvent update -> updateEvent(event, update);
      case DeleteEvent delete -> deleteEvent(event, delete.force());
      case SeatRequest request ->
          event.takeSeats(index, timeMillis, request, isBelowBudget(event.getModelledBytes()));
      case PurchaseHold purchase -> event.purchaseHold(index, purchase, enabledVersion);
      case ReleaseHold release -> event.releaseHold(release, enabledVersion);
      case ExtendHold extend -> event.extendHold(timeMillis, extend);
      case RefundOrder refund -> event.refundOrder(refund, enabledVersion);
      case ExpireHolds expire -> event.expireHolds(timeMillis, expire, enabledVersion);
      case AddSections add -> addSections(event, add.plan());
      case SetBlocked set -> event.setBlocked(set, isBelowBudget(event.getModelledBytes()));
      case Command.SetChannel set ->
          ChannelRules.setChannel(event.getSeats(), set, isBelowBudget(event.getModelledBytes()));
      case Command.SetAccessCodes set ->
          ChannelRules.setAccessCodes(
              event.getSeats(), set, isBelowBudget(event.getModelledBytes()));
      case Command.TransferOrder transfer ->
          TicketRules.transferOrder(
              event, index, transfer, isBelowBudget(event.getModelledBytes()));
      case Command.CheckIn checkIn -> TicketRules.checkInSeats(event, checkIn);
      case CancelEvent _ -> event.cancelSale();
    };
  }

  private boolean isBelowBudget(long eventBytes) {
    return staysBelowBudget(eventBytes, 0);
  }

  /**
   * With a disk budget, memory must hold only the indexes, and the event of {@code eventBytes} or
   * those of the transaction. {@code addedBytes} count in both sizes.
   */
  private boolean staysBelowBudget(long eventBytes, long addedBytes) {
    long neededBytes =
        unneededEventBytes == NO_TRANSACTION
            ? eventBytes
            : totals.getEventBytes() - unneededEventBytes;
    return diskBudgetBytes == 0
        ? totals.getModelledBytes() + addedBytes < memoryBudgetBytes
        : computeDiskBytes() + addedBytes < diskBudgetBytes
            && totals.getIndexBytes() + neededBytes + addedBytes < memoryBudgetBytes;
  }

  /** Returns why an event of {@code eventBytes} cannot get {@code added}, or null if it can. */
  private @Nullable Rejection findGrowthRejection(SeatPlan added, long eventBytes) {
    if (totals.getSeatCount() + added.countSeats() > getMaxSeatCount()) {
      return Rejection.CAPACITY_EXCEEDED;
    }
    if (!isBelowBudget(eventBytes)) {
      return Rejection.MEMORY_BUDGET_EXCEEDED;
    }
    return null;
  }

  private Result createEvent(EventSettings settings) {
    Rejection rejection = totals.getGroups().findJoinRejection("", settings.times().group());
    if (rejection == null) {
      rejection =
          totals.getEventCount() >= getMaxEventCount()
              ? Rejection.CAPACITY_EXCEEDED
              : findGrowthRejection(settings.plan(), 0);
    }
    if (rejection != null) {
      return new Rejected(rejection);
    }
    events.addEvent(
        new Event(
            settings, events.getLayouts().acquireLayout(settings.plan()), events.getSchedule()));
    return new Done();
  }

  private Result addSections(Event event, SeatPlan added) {
    SeatLayout previous = event.getSeats().getLayout();
    SeatPlan plan = previous.getPlan().appendPlan(added);
    int addedCount = Math.toIntExact(added.countSeats());
    Rejection rejection = event.isCancelled() ? Rejection.EVENT_CANCELLED : plan.findRejection();
    if (rejection == null) {
      rejection = findGrowthRejection(added, event.getModelledBytes());
    }
    // Every channel grows with the plan, so no other write adds as much.
    if (rejection == null
        && enabledVersion >= 4
        && !staysBelowBudget(
            event.getModelledBytes(), event.computeGrowthBytes(plan) - MAX_OVERSHOOT_BYTES)) {
      rejection = Rejection.MEMORY_BUDGET_EXCEEDED;
    }
    if (rejection != null) {
      return new Rejected(rejection);
    }
    event.extendToLayout(events.getLayouts().acquireLayout(plan));
    events.getLayouts().releaseLayout(previous);
    totals.addSeats(addedCount);
    return new SectionsAdded(previous.getSeatCount(), addedCount);
  }

  private Result deleteEvent(Event event, boolean force) {
    if (!force && event.hasReservations()) {
      return new Rejected(Rejection.EVENT_NOT_EMPTY);
    }
    event.cancelExpiries();
    events.removeEvent(event);
    if (enabledVersion >= 4) {
      events.getBackfill().skipDeletedEvents();
    }
    return new Done();
  }

  private Result listEvents(ListEvents query) {
    List<EventListing> listings = events.listEvents(query.afterEventId(), query.limit() + 1);
    return new EventPage(
        listings.subList(0, Math.min(listings.size(), query.limit())),
        listings.size() > query.limit());
  }

  /** Returns the type of a command or query, or 0 if every version rejects its header. */
  private static int readType(byte[] message) {
    try {
      return new ByteReader().startMessage(message);
    } catch (IllegalArgumentException malformed) {
      return 0;
    }
  }

  /** Hashes the event id, which follows the header of every command and query. */
  private static long computeScope(byte[] message) {
    ByteReader scopeReader = new ByteReader();
    ByteSlice scopeText = new ByteSlice();
    try {
      scopeReader.startMessage(message);
      if (scopeReader.readSlice(scopeText).isEmpty()) {
        return GLOBAL_SCOPE;
      }
    } catch (IllegalArgumentException malformed) {
      return GLOBAL_SCOPE;
    }
    long hash = scopeText.computeHash();
    return hash == GLOBAL_SCOPE ? hash + 1 : hash;
  }
}
