package io.sunlog.core.gateway;

import io.sunlog.core.model.log.CommandBatch;
import io.sunlog.core.model.log.CommandCursor;
import io.sunlog.core.model.log.Grant;
import io.sunlog.statemachine.StateMachine;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.function.Function;
import org.agrona.collections.LongHashSet;

/** The scopes of some {@link BlockedGrants}. It is immutable. */
final class BlockedScopes {
  static final BlockedScopes NONE = new BlockedScopes(List.of());

  private final LongHashSet scopes = new LongHashSet();

  BlockedScopes(Collection<Grant> grants) {
    grants.forEach(grant -> Arrays.stream(grant.getScopes()).forEach(scopes::add));
  }

  /** A global command without parts waits for every grant. */
  boolean blocksCommand(byte[] command, long scope, Function<byte[], long[]> listSplitScopes) {
    if (scopes.isEmpty()) {
      return false;
    }
    if (scope != StateMachine.GLOBAL_SCOPE) {
      return scopes.contains(scope);
    }
    long[] partScopes = listSplitScopes.apply(command);
    return partScopes.length == 0 || Arrays.stream(partScopes).anyMatch(scopes::contains);
  }

  boolean blocksBatch(CommandBatch commands, Function<byte[], long[]> listSplitScopes) {
    if (scopes.isEmpty()) {
      return false;
    }
    for (CommandCursor cursor = commands.openCursor(); cursor.moveToNext(); ) {
      if (blocksCommand(cursor.copyCommand(), cursor.getScope(), listSplitScopes)) {
        return true;
      }
    }
    return false;
  }
}
