package io.sunlog.core.consensus.lease;

import io.sunlog.core.execution.machine.SelectedQueries;
import io.sunlog.core.model.log.Grant;
import io.sunlog.core.model.request.QueryBatch;
import io.sunlog.core.model.support.ReplicaSets;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The queries of a batch at their holder. Those whose grant a replica does not confirm drop out.
 */
public final class HeldReads {
  private final QueryBatch batch;
  private final @Nullable Grant[] grantsBySlot;
  private final boolean leased;

  /** The holder's last intent at their arrival. Later ones are concurrent with them. */
  final long lastIntentId;

  HeldReads(QueryBatch batch, @Nullable Grant[] grantsBySlot, boolean leased, long lastIntentId) {
    this.batch = batch;
    this.grantsBySlot = grantsBySlot;
    this.leased = leased;
    this.lastIntentId = lastIntentId;
  }

  /** Returns whether leases replace the confirmations of the other witnesses. */
  public boolean isLeased() {
    return leased;
  }

  /** Returns the set of the witnesses of all remaining grants. */
  public int getWitnesses() {
    int witnesses = ReplicaSets.EMPTY;
    for (Grant grant : grantsBySlot) {
      witnesses |= grant == null ? ReplicaSets.EMPTY : grant.getWitnesses();
    }
    return witnesses;
  }

  /** Passes each remaining scope's grant to {@code action}. */
  public void forEachGrant(Consumer<Grant> action) {
    for (Grant grant : grantsBySlot) {
      if (grant != null) {
        action.accept(grant);
      }
    }
  }

  /**
   * Takes the ascending {@code indexes} of the grants of {@code term} that {@code peer} confirms.
   */
  public void recordConfirmation(int peer, long term, long[] indexes) {
    retainGrants(
        grant ->
            (!leased && !ReplicaSets.contains(grant.getWitnesses(), peer))
                || (grant.getPosition().term() == term
                    && Arrays.binarySearch(indexes, grant.getIndex()) >= 0));
  }

  /** Drops the queries whose grants do not meet {@code condition}. */
  public void retainGrants(Predicate<Grant> condition) {
    for (int slot = 0; slot < grantsBySlot.length; slot++) {
      Grant grant = grantsBySlot[slot];
      if (grant != null && !condition.test(grant)) {
        grantsBySlot[slot] = null;
      }
    }
  }

  /** Returns the remaining queries, or null if there are none. */
  @Nullable SelectedQueries selectQueries() {
    BitSet slots = new BitSet();
    for (int slot = 0; slot < grantsBySlot.length; slot++) {
      slots.set(slot, grantsBySlot[slot] != null);
    }
    return slots.isEmpty() ? null : new SelectedQueries(batch, slots);
  }
}
