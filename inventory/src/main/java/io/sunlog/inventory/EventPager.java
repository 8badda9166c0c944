package io.sunlog.inventory;

import io.sunlog.statemachine.Pager;
import io.sunlog.statemachine.StoredBytes;
import io.sunlog.statemachine.StoredUnit;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Optional;

/** The inventory's pager. A unit is an event, and its name is the event's id. */
record EventPager(EventStore store) implements Pager {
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

  /** A command on several events must list them all here. */
  @Override
  public List<String> findCommandLoads(byte[] command) {
    return findLoads(command);
  }

  @Override
  public List<String> findQueryLoads(byte[] query) {
    return findLoads(query);
  }

  /** Reads only the event id, which follows the header of every command and query. */
  private List<String> findLoads(byte[] message) {
    ByteReader reader = new ByteReader();
    String eventId;
    try {
      reader.startMessage(message);
      eventId = reader.readText();
    } catch (IllegalArgumentException malformed) {
      return List.of();
    }
    return store.needsLoad(eventId) ? List.of(eventId) : List.of();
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
