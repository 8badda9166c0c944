package io.sunlog.core.consensus.leader;

import io.sunlog.core.model.log.CommandBatch;
import io.sunlog.core.model.log.CommandCursor;
import io.sunlog.core.model.log.Grant;
import io.sunlog.statemachine.StateMachine;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Function;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The commands of one batch that have the global scope. They stay in one batch, like those of any
 * other scope.
 *
 * @param unbounded whether one has no {@link StateMachine#splitCommand parts}, and so can affect
 *     every scope
 * @param grantsByScope otherwise, the open grants of their parts' scopes
 */
record GlobalCommands(boolean unbounded, Map<Long, Grant> grantsByScope) {
  private static final GlobalCommands NONE = new GlobalCommands(false, Map.of());
  private static final GlobalCommands UNBOUNDED = new GlobalCommands(true, Map.of());

  static GlobalCommands inspectBatch(
      CommandBatch batch,
      Function<byte[], long[]> listSplitScopes,
      LongFunction<@Nullable Grant> findGrant) {
    if (!hasGlobalScope(batch)) {
      return NONE;
    }
    Map<Long, Grant> grantsByScope = new LinkedHashMap<>();
    for (CommandCursor cursor = batch.openCursor(); cursor.moveToNext(); ) {
      if (cursor.getScope() != StateMachine.GLOBAL_SCOPE) {
        continue;
      }
      long[] scopes = listSplitScopes.apply(cursor.copyCommand());
      if (scopes.length == 0) {
        return UNBOUNDED;
      }
      for (long scope : scopes) {
        Grant grant = findGrant.apply(scope);
        if (grant != null) {
          grantsByScope.put(scope, grant);
        }
      }
    }
    return new GlobalCommands(false, grantsByScope);
  }

  /**
   * Returns the grant under which they are registered. It is the oldest, so that a later grant
   * cannot make the leader choose another one than the holder.
   */
  @Nullable Grant findRoutingGrant() {
    return grantsByScope.values().stream()
        .min(Comparator.comparingLong(Grant::getIndex))
        .orElse(null);
  }

  boolean hasActiveGrant() {
    return grantsByScope.values().stream().anyMatch(Grant::isActive);
  }

  private static boolean hasGlobalScope(CommandBatch batch) {
    for (int slot = 0; slot < batch.getScopeCount(); slot++) {
      if (batch.getScope(slot) == StateMachine.GLOBAL_SCOPE) {
        return true;
      }
    }
    return false;
  }
}
