package io.sunlog.inventory;

import io.sunlog.inventory.Command.EventCommand;
import io.sunlog.inventory.Query.EventQuery;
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

  /** A command on several events lists them all here. */
  @Override
  public List<String> findCommandLoads(byte[] command) {
    return CommandCodec.decodeIfValid(command) instanceof EventCommand decoded
        ? selectLoads(List.of(decoded.eventId()))
        : List.of();
  }

  @Override
  public List<String> findQueryLoads(byte[] query) {
    try {
      return QueryCodec.decodeQuery(query) instanceof EventQuery decoded
          ? selectLoads(List.of(decoded.eventId()))
          : List.of();
    } catch (IllegalArgumentException malformed) {
      return List.of();
    }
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
