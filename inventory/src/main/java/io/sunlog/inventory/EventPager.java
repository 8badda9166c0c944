package io.sunlog.inventory;

import io.sunlog.statemachine.Pager;
import io.sunlog.statemachine.StateMachine;
import io.sunlog.statemachine.StoredBytes;
import io.sunlog.statemachine.StoredUnit;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The inventory's pager. A unit is an event, named by its id, a search of the order index, or an
 * answer of {@link ColdReservations}.
 */
record EventPager(EventStore store, ColdReservations reservations, Inventory inventory)
    implements Pager {
  @Override
  public void setResidentLimit(long limitBytes) {
    store.setResidentLimit(limitBytes);
  }

  @Override
  public long getResidentBytes() {
    return store.getResidentBytes();
  }

  @Override
  public boolean hasRoom() {
    return store.hasRoom();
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
    return store.isFullyResident()
        || scope == Inventory.NO_EVENT_SCOPE
        || (store.isScopeResident(scope) && !store.getTotals().getGroups().hasMemberOfScope(scope));
  }

  @Override
  public List<String> findCommandLoads(byte[] command) {
    return store.isFullyResident() ? List.of() : selectLoads(inventory.listNeededEvents(command));
  }

  @Override
  public List<String> findQueryLoads(byte[] query) {
    Query.ListBuyerOrders list = QueryCodec.decodeIfBuyerOrders(query);
    if (list != null) {
      return new BuyerOrders(store, list).findLoads();
    }
    List<String> eventIds = selectLoads(List.of(CommandCodec.readEventId(query)));
    if (eventIds.isEmpty() || !(decodeIfValid(query) instanceof Query.GetReservation get)) {
      return eventIds;
    }
    return reservations.findAnswer(get) == null
        ? List.of(ColdReservations.formatUnit(get))
        : List.of();
  }

  private static @Nullable Query decodeIfValid(byte[] query) {
    try {
      return QueryCodec.decodeQuery(query);
    } catch (IllegalArgumentException malformed) {
      return null;
    }
  }

  private List<String> selectLoads(List<String> eventIds) {
    return eventIds.stream().filter(store::needsLoad).toList();
  }

  @Override
  public void loadUnit(String unit) throws IOException {
    OrderIndex.Search search = OrderIndex.Search.parseUnit(unit);
    if (search != null) {
      var _ = store.getOrderIndex().loadEvents(search);
      return;
    }
    Query.GetReservation query = ColdReservations.parseUnit(unit);
    if (query == null) {
      var _ = store.loadEvent(unit);
    } else {
      reservations.loadAnswer(query);
    }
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
}
