package io.sunlog.statemachine;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;

/** The default pending set, in which a command conflicts with every query of its scope. */
final class PendingCommandsByScope implements PendingCommands {
  private final StateMachine stateMachine;
  private final Map<Long, Set<Long>> scopesById = new HashMap<>();
  private final Map<Long, NavigableSet<Long>> idsByScope = new HashMap<>();

  PendingCommandsByScope(StateMachine stateMachine) {
    this.stateMachine = stateMachine;
  }

  @Override
  public void addCommand(long id, byte[] command) {
    long scope = stateMachine.getCommandScope(command);
    scopesById.computeIfAbsent(id, _ -> HashSet.newHashSet(1)).add(scope);
    idsByScope.computeIfAbsent(scope, _ -> new TreeSet<>()).add(id);
  }

  @Override
  public void removeCommand(long id) {
    for (Long scope : Objects.requireNonNullElse(scopesById.remove(id), Set.<Long>of())) {
      NavigableSet<Long> ids = Objects.requireNonNull(idsByScope.get(scope));
      ids.remove(id);
      if (ids.isEmpty()) {
        idsByScope.remove(scope);
      }
    }
  }

  @Override
  public long findConflict(byte[] query, long throughId) {
    NavigableSet<Long> ids = idsByScope.get(stateMachine.getQueryScope(query));
    Long lastId = ids == null ? null : ids.floor(throughId);
    return lastId == null ? NO_CONFLICT : lastId;
  }
}
