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
import io.sunlog.inventory.Query.EventQuery;
import io.sunlog.inventory.Query.ListEvents;
import io.sunlog.inventory.Result.Done;
import io.sunlog.inventory.Result.EventListing;
import io.sunlog.inventory.Result.EventPage;
import io.sunlog.inventory.Result.Expired;
import io.sunlog.inventory.Result.Rejected;
import io.sunlog.inventory.Result.SectionsAdded;
import io.sunlog.statemachine.PendingCommands;
import io.sunlog.statemachine.Snapshot;
import io.sunlog.statemachine.StateMachine;
import java.io.DataInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongUnaryOperator;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The ticket inventory as a state machine. docs/inventory.md states its rules. */
public final class Inventory implements StateMachine {
  /** The scope of records and malformed commands, which affect no read of an event. */
  private static final long NO_EVENT_SCOPE = -1;

  private static final int VERSION = 2;

  /** Version 3 only adds to version 2, so a snapshot can share parts with one of that version. */
  private static final int SNAPSHOT_VERSION = 3;

  private static final int MIN_SNAPSHOT_VERSION = 2;

  private final EventTable events = new EventTable();
  private final NavigableMap<String, Event> sortedEvents = new TreeMap<>();
  private final SeatLayouts layouts = new SeatLayouts();
  private final EventImages images = new EventImages();
  private final ExpirySchedule schedule = new ExpirySchedule();

  /** Conflict tests read it during another event's command. */
  private volatile long appliedIndex;

  private long totalSeatCount;
  private long modelledBytes;
  private long budgetBytes = Long.MAX_VALUE;

  /** Under version 1, the commands of that version have its results. */
  private int enabledVersion = 1;

  @Override
  public byte[] apply(long index, long logTimeMillis, byte[] command) {
    if (index <= appliedIndex) {
      throw new IllegalStateException("index " + index + " is not above " + appliedIndex);
    }
    appliedIndex = index;
    Command decoded;
    try {
      decoded = CommandCodec.decodeCommand(command);
    } catch (IllegalArgumentException malformed) {
      return ResultCodec.encodeResult(new Rejected(Rejection.MALFORMED_REQUEST));
    }
    return ResultCodec.encodeResult(
        switch (decoded) {
          case AppendRecord _ -> new Done();
          case EventCommand eventCommand -> applyToEvent(index, logTimeMillis, eventCommand);
        });
  }

  /** A repeated hold or extension reports the hold's remaining time, which is 0 if it is gone. */
  @Override
  public byte[] refreshResult(long logTimeMillis, byte[] command, byte[] firstResult) {
    if (!(ResultCodec.decodeResult(firstResult) instanceof Result.Held held)) {
      return firstResult;
    }
    Event event = events.findEvent(((EventCommand) CommandCodec.decodeCommand(command)).eventId());
    Reservation hold =
        event == null ? null : event.getTable(ReservationKind.HOLD).findReservation(held.holdId());
    int remainingSeconds = hold == null ? 0 : hold.getRemainingSeconds(logTimeMillis);
    return ResultCodec.encodeResult(new Result.Held(held.holdId(), held.seats(), remainingSeconds));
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
  }

  @Override
  public void setMemoryBudget(long budgetBytes) {
    this.budgetBytes = budgetBytes;
  }

  @Override
  public long getModelledBytes() {
    return modelledBytes;
  }

  @Override
  public byte[] executeQuery(byte[] query) {
    Query decoded;
    try {
      decoded = QueryCodec.decodeQuery(query);
    } catch (IllegalArgumentException malformed) {
      return ResultCodec.encodeResult(new Rejected(Rejection.MALFORMED_REQUEST));
    }
    return ResultCodec.encodeResult(
        switch (decoded) {
          case ListEvents list -> listEvents(list);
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
    return scope == GLOBAL_SCOPE ? NO_EVENT_SCOPE : scope;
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
    return schedule.getDueCommands(
        logTimeMillis, command -> pendingScopes.contains(computeScope(command)));
  }

  @Override
  public Snapshot captureSnapshot() {
    long capturedIndex = getAppliedIndex();
    int snapshotVersion = enabledVersion == 1 ? MIN_SNAPSHOT_VERSION : SNAPSHOT_VERSION;
    Supplier<List<Snapshot>> eventParts = images.captureEvents();
    return Snapshot.concatenateParts(
        () -> {
          List<Snapshot> parts = new ArrayList<>();
          parts.add(
              output -> {
                output.writeInt(snapshotVersion);
                output.writeLong(capturedIndex);
              });
          parts.addAll(eventParts.get());
          parts.add(output -> SnapshotPart.END.writePart(output, new byte[0]));
          return parts;
        });
  }

  @Nullable Event findEvent(String eventId) {
    return events.findEvent(eventId);
  }

  long getAppliedIndex() {
    return appliedIndex;
  }

  static Inventory restoreSnapshot(DataInputStream input, InventoryFactory.TaskRunner taskRunner)
      throws IOException {
    int version = input.readInt();
    if (version < MIN_SNAPSHOT_VERSION || version > SNAPSHOT_VERSION) {
      throw new IOException(
          "the inventory snapshot has version "
              + version
              + ", expected "
              + MIN_SNAPSHOT_VERSION
              + " to "
              + SNAPSHOT_VERSION);
    }
    Inventory inventory = new Inventory();
    inventory.appliedIndex = input.readLong();
    try {
      SnapshotPart kind = SnapshotPart.readKind(input);
      while (kind != SnapshotPart.END) {
        EventSettings definition = EventSettings.decodeBody(kind, SnapshotPart.readBody(input));
        if (inventory.findEvent(definition.eventId()) != null
            || inventory.createEvent(definition) instanceof Rejected) {
          throw new IllegalArgumentException(
              "event " + definition.eventId() + " is repeated or exceeds the capacity");
        }
        kind =
            Objects.requireNonNull(inventory.sortedEvents.get(definition.eventId()))
                .restoreParts(input);
      }
      SnapshotPart.readBody(input);
      taskRunner.runTasks(
          inventory.sortedEvents.values().stream()
              .<Runnable>map(event -> event::indexRestoredParts)
              .toList());
      inventory.modelledBytes =
          inventory.sortedEvents.values().stream().mapToLong(Event::getModelledBytes).sum();
    } catch (IllegalArgumentException | IndexOutOfBoundsException malformed) {
      throw new IOException(
          "the inventory snapshot is malformed: " + malformed.getMessage(), malformed);
    }
    return inventory;
  }

  private Result applyToEvent(long index, long timeMillis, EventCommand command) {
    Event event = events.findEvent(command.eventId());
    if (event == null) {
      return switch (command) {
        case CreateEvent create -> createEvent(new EventSettings(create));
        case ExpireHolds _ -> new Expired(new long[0]);
        default -> new Rejected(Rejection.EVENT_NOT_FOUND);
      };
    }
    images.markChanged(event);
    long previousBytes = event.getModelledBytes();
    Result result = changeEvent(index, timeMillis, event, command);
    modelledBytes += event.getModelledBytes() - previousBytes;
    return result;
  }

  private Result changeEvent(long index, long timeMillis, Event event, EventCommand command) {
    return switch (command) {
      case CreateEvent _ -> new Rejected(Rejection.EVENT_EXISTS);
      case SetOnSale set -> event.setOnSale(set.onSale());
      case DeleteEvent delete -> deleteEvent(event, delete.force());
      case SeatRequest request -> event.takeSeats(index, timeMillis, request, isBelowBudget());
      case PurchaseHold purchase -> event.purchaseHold(index, purchase, enabledVersion);
      case ReleaseHold release -> event.releaseHold(release, enabledVersion);
      case ExtendHold extend -> event.extendHold(timeMillis, extend);
      case RefundOrder refund -> event.refundOrder(refund, enabledVersion);
      case ExpireHolds expire -> event.expireHolds(timeMillis, expire, enabledVersion);
      case AddSections add -> addSections(event, add.plan());
      case SetBlocked set -> event.setBlocked(set, isBelowBudget());
      case CancelEvent _ -> event.cancelSale();
    };
  }

  private boolean isBelowBudget() {
    return modelledBytes < budgetBytes;
  }

  /** Returns why the inventory cannot take the seats of {@code added}, or null if it can. */
  private @Nullable Rejection findGrowthRejection(SeatPlan added) {
    if (totalSeatCount + added.countSeats() > Limits.MAX_TOTAL_SEATS) {
      return Rejection.CAPACITY_EXCEEDED;
    }
    if (!isBelowBudget()) {
      return Rejection.MEMORY_BUDGET_EXCEEDED;
    }
    return null;
  }

  private Result createEvent(EventSettings settings) {
    Rejection rejection =
        sortedEvents.size() >= Limits.MAX_EVENTS
            ? Rejection.CAPACITY_EXCEEDED
            : findGrowthRejection(settings.plan());
    if (rejection != null) {
      return new Rejected(rejection);
    }
    Event event = new Event(settings, layouts.acquireLayout(settings.plan()), schedule);
    modelledBytes += event.getModelledBytes();
    events.addEvent(event);
    sortedEvents.put(event.getId(), event);
    images.markChanged(event);
    totalSeatCount += event.getSeats().getSeatCount();
    return new Done();
  }

  private Result addSections(Event event, SeatPlan added) {
    SeatLayout previous = event.getSeats().getLayout();
    SeatPlan plan = previous.getPlan().appendPlan(added);
    int addedCount = Math.toIntExact(added.countSeats());
    Rejection rejection = event.isCancelled() ? Rejection.EVENT_CANCELLED : plan.findRejection();
    if (rejection == null) {
      rejection = findGrowthRejection(added);
    }
    if (rejection != null) {
      return new Rejected(rejection);
    }
    event.extendToLayout(layouts.acquireLayout(plan));
    layouts.releaseLayout(previous);
    totalSeatCount += addedCount;
    return new SectionsAdded(previous.getSeatCount(), addedCount);
  }

  private Result deleteEvent(Event event, boolean force) {
    if (!force && event.hasReservations()) {
      return new Rejected(Rejection.EVENT_NOT_EMPTY);
    }
    modelledBytes -= event.getModelledBytes();
    event.cancelExpiries();
    events.removeEvent(event);
    sortedEvents.remove(event.getId());
    images.removeEvent(event);
    layouts.releaseLayout(event.getSeats().getLayout());
    totalSeatCount -= event.getSeats().getSeatCount();
    return new Done();
  }

  private Result listEvents(ListEvents query) {
    List<EventListing> page = new ArrayList<>();
    Iterator<Event> rest = sortedEvents.tailMap(query.afterEventId(), false).values().iterator();
    while (rest.hasNext() && page.size() < query.limit()) {
      Event event = rest.next();
      page.add(
          new EventListing(
              event.getId(),
              event.isOnSale(),
              event.isCancelled(),
              event.getSeats().getSeatCount()));
    }
    return new EventPage(page, rest.hasNext());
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
