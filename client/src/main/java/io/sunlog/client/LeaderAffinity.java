package io.sunlog.client;

import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Sends writes to the leader if it is among the nearest gateways, which saves them the round trip
 * between two replicas. A read needs that round trip at either gateway, so one read goes the other
 * way for each such write, and the gateways keep equal shares. Owned by the event loop.
 */
final class LeaderAffinity {
  /** Bounds the leader's extra requests between two rankings, if reads are too few. */
  static final int MAX_IMBALANCE = 32;

  /** The original gateway of each redirected write for which no read has been redirected yet. */
  private final ArrayDeque<Gateway> bypassedGateways = new ArrayDeque<>();

  private @Nullable Gateway leader;

  /** Finds the leader among {@code gateways}, which are equally near. */
  void updateLeader(List<Gateway> gateways) {
    leader =
        gateways.stream()
            .filter(gateway -> gateway.health.isReadyLeader())
            .findFirst()
            .orElse(null);
    bypassedGateways.clear();
  }

  /** Returns the gateway for the first attempt of a call that was assigned to {@code selected}. */
  Gateway redirectCall(Call call, Gateway selected) {
    if (leader == null) {
      return selected;
    }
    if (selected.equals(leader)) {
      return call.write || bypassedGateways.isEmpty() ? selected : bypassedGateways.removeFirst();
    }
    if (!call.write || bypassedGateways.size() == MAX_IMBALANCE) {
      return selected;
    }
    bypassedGateways.addLast(selected);
    return leader;
  }
}
