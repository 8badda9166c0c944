package io.sunlog.inventory;

import io.sunlog.statemachine.Pager;
import io.sunlog.statemachine.StoredBytes;
import io.sunlog.statemachine.StoredUnit;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Optional;

/** The inventory's pager. A unit is an event, and its name is the event's id. */
record EventPager(EventStore store, Inventory inventory) implements Pager {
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
    return store.isScopeResident(scope) || scope == Inventory.NO_EVENT_SCOPE;
  }

  @Override
  public List<String> findCommandLoads(byte[] command) {
    return selectLoads(inventory.listNeededEvents(command));
  }

  @Override
  public List<String> findQueryLoads(byte[] query) {
    return selectLoads(List.of(CommandCodec.readEventId(query)));
  }

  private List<String> selectLoads(List<String> eventIds) {
    return eventIds.stream().filter(store::needsLoad).toList();
  }

  @Override
  public void loadUnit(String unit) throws IOException {
    var _ = store.loadEvent(unit);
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
