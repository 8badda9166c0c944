package io.sunlog.inventory;

import io.sunlog.inventory.Command.EventCommand;
import io.sunlog.statemachine.Pager;
import io.sunlog.statemachine.PartialReplay;
import io.sunlog.statemachine.SpillFile;
import io.sunlog.statemachine.StateMachine;
import io.sunlog.statemachine.StoredBytes;
import io.sunlog.statemachine.StoredUnit;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The inventory's pager. A unit is an event, named by its id, a search of the order index, an
 * answer of {@link ColdReservations}, or room for unsaved parts.
 */
record EventPager(
    EventStore store, ColdReservations reservations, GroupLoads groupLoads, Inventory inventory)
    implements Pager {
  /** Each load spills first, so this unit needs only a name that no event has. */
  private static final String SPILL_UNIT = "!spill";

  @Override
  public void setResidentLimit(long limitBytes) {
    store.setResidentLimit(limitBytes);
  }

  @Override
  public void setSpillFile(SpillFile file) {
    store.getEvictedChanges().setSpillFile(file);
  }

  @Override
  public long getResidentBytes() {
    return store.getResidentBytes();
  }

  @Override
  public long getUnsavedBytes() {
    return store.getAccount().getUnsavedBytes();
  }

  @Override
  public long getSpilledBytes() {
    return store.getEvictedChanges().getSpilledBytes();
  }

  @Override
  public boolean hasRoom() {
    return store.getAccount().canPrefetch(store.getResidentBytes(), 0);
  }

  @Override
  public boolean isFullyResident() {
    return store.isFullyResident();
  }

  @Override
  public boolean isScopeResident(long scope) {
    if (scope == StateMachine.GLOBAL_SCOPE) {
      return false; // The order index is on disk even if all events are resident.
    }
    if (store.getEvictedChanges().needsSpill()) {
      return false;
    }
    return store.isFullyResident()
        || scope == Inventory.NO_EVENT_SCOPE
        || (store.isScopeResident(scope) && !store.getTotals().getGroups().hasMemberOfScope(scope));
  }

  @Override
  public void recordUpcomingScope(long scope, long index) {
    store.getUpcomingScopes().recordScope(scope, index);
  }

  @Override
  public List<String> findCommandLoads(byte[] command) {
    List<String> eventIds =
        store.isFullyResident() ? List.of() : selectLoads(listNeededUnits(command));
    return eventIds.isEmpty() && store.getEvictedChanges().needsSpill()
        ? List.of(SPILL_UNIT)
        : eventIds;
  }

  /** Each write that a group limits can load one more of its events. */
  @Override
  public long estimateLoadBytes(byte[] command) {
    long loadBytes = Pager.super.estimateLoadBytes(command);
    if (store.getTotals().getGroups().hasMembers()) {
      List<EventCommand> writes = listWrites(command);
      for (String groupId : inventory.createWorkingSet(writes).listBuyersByGroup(writes).keySet()) {
        loadBytes += groupLoads.measureNextEvent(groupId);
      }
    }
    return loadBytes;
  }

  /** Returns the units that {@code command} would use now. Other threads get an estimate. */
  private List<String> listNeededUnits(byte[] command) {
    List<EventCommand> writes = listWrites(command);
    return writes.isEmpty()
        ? CommandCodec.listEventIds(command)
        : inventory.createWorkingSet(writes).listUnits(writes, groupLoads);
  }

  private static List<EventCommand> listWrites(byte[] command) {
    return switch (CommandCodec.decodeIfValid(command)) {
      case Command.Transaction transaction -> transaction.writes();
      case EventCommand write -> List.of(write);
      case null, default -> List.of();
    };
  }

  @Override
  public List<String> findQueryLoads(byte[] query) {
    Query.ListBuyerOrders list = QueryCodec.decodeIfBuyerOrders(query);
    if (list != null) {
      return new BuyerOrders(store, list).findLoads();
    }
    List<String> eventIds = selectLoads(List.of(CommandCodec.readEventId(query)));
    Query.EventQuery cold =
        eventIds.isEmpty() ? null : ColdReservations.selectQuery(decodeIfValid(query));
    if (cold == null) {
      return eventIds;
    }
    return reservations.findAnswer(cold) == null
        ? List.of(ColdReservations.formatUnit(cold))
        : List.of();
  }

  private static @Nullable Query decodeIfValid(byte[] query) {
    try {
      return QueryCodec.decodeQuery(query);
    } catch (IllegalArgumentException malformed) {
      return null;
    }
  }

  private List<String> selectLoads(List<String> units) {
    return units.stream()
        .filter(unit -> GroupLoads.isSearchUnit(unit) || store.needsLoad(unit))
        .toList();
  }

  @Override
  public long getUnitBytes(String unit) {
    return store.findModelledBytes(getEventId(unit));
  }

  @Override
  public void loadUnit(String unit) throws IOException {
    loadUnit(unit, () -> {});
  }

  @Override
  public void loadUnit(String unit, Runnable progress) throws IOException {
    store.getEvictedChanges().spillIfNeeded(progress);
    if (GroupLoads.isSearchUnit(unit)) {
      groupLoads.loadSearch(unit);
      return;
    }
    OrderIndex.Search search = OrderIndex.Search.parseUnit(unit);
    if (search != null) {
      var _ = store.getOrderIndex().loadEvents(search);
      return;
    }
    Query.EventQuery query = ColdReservations.parseUnit(unit);
    if (query == null) {
      var _ = store.loadEvent(unit, progress);
    } else {
      reservations.loadAnswer(query);
    }
  }

  @Override
  public void prefetchUnit(String unit, Runnable progress) throws IOException {
    long eventBytes = getUnitBytes(unit);
    if (store.getAccount().reservePrefetch(store.getResidentBytes(), eventBytes)) {
      try {
        loadUnit(unit, progress);
      } finally {
        store.getAccount().releasePrefetch(eventBytes);
      }
    }
  }

  @Override
  public void reserveForCommand(byte[] command) {
    store.reserveForCommand(listNeededUnits(command));
  }

  @Override
  public Optional<Runnable> reserveForQuery(List<String> units) {
    return store.reserveForQuery(units.stream().map(EventPager::getEventId).toList());
  }

  /** Returns the event that the load of {@code unit} can make resident, or an id of no event. */
  private static String getEventId(String unit) {
    Query.EventQuery query = ColdReservations.parseUnit(unit);
    return query == null ? unit : query.eventId();
  }

  @Override
  public void evictUnits() {
    store.evictEvents();
  }

  @Override
  public boolean needsSnapshot() {
    return store.needsSnapshot();
  }

  @Override
  public boolean isSnapshotOverdue() {
    return store.getEvictedChanges().isSnapshotOverdue();
  }

  @Override
  public void discardState() {
    store.discardState();
  }

  @Override
  public List<StoredUnit> listDamagedUnits() {
    return store.listDamagedUnits();
  }

  @Override
  public Optional<StoredBytes> findStoredBytes(StoredUnit unit) {
    return store.findStoredBytes(unit);
  }

  @Override
  public void repairUnit(StoredUnit unit, InputStream content) throws IOException {
    store.repairEvent(unit, content);
  }

  @Override
  public Optional<PartialReplay> startPartialReplay() {
    return Optional.of(new PartialInventoryReplay(inventory, store));
  }
}
