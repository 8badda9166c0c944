package io.sunlog.inventory;

import io.sunlog.statemachine.PendingCommands;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/** The pending commands of an {@link Inventory}, by scope. */
final class PendingWrites implements PendingCommands {
  private static final int MAX_TEST_COUNT = 1024;

  private final Inventory inventory;
  private final Map<Long, Long> scopesById = new HashMap<>();
  private final Map<Long, NavigableMap<Long, byte[]>> commandsByScope = new HashMap<>();

  PendingWrites(Inventory inventory) {
    this.inventory = inventory;
  }

  @Override
  public void addCommand(long id, byte[] command) {
    long scope = inventory.getCommandScope(command);
    scopesById.put(id, scope);
    commandsByScope.computeIfAbsent(scope, _ -> new TreeMap<>()).put(id, command);
  }

  @Override
  public void removeCommand(long id) {
    Long scope = scopesById.remove(id);
    if (scope != null) {
      NavigableMap<Long, byte[]> commands = Objects.requireNonNull(commandsByScope.get(scope));
      commands.remove(id);
      if (commands.isEmpty()) {
        commandsByScope.remove(scope);
      }
    }
  }

  @Override
  public long findConflict(byte[] query, long throughId) {
    NavigableMap<Long, byte[]> commands = commandsByScope.get(inventory.getQueryScope(query));
    if (commands != null) {
      int testCount = 0;
      for (Map.Entry<Long, byte[]> entry :
          commands.headMap(throughId, true).descendingMap().entrySet()) {
        if (++testCount > MAX_TEST_COUNT || inventory.hasConflict(entry.getValue(), query)) {
          return entry.getKey();
        }
      }
    }
    return NO_CONFLICT;
  }
}
