package io.sunlog.simulator.testbed;

import io.sunlog.core.model.quorum.Membership;
import io.sunlog.core.tuning.GrantRequest;
import io.sunlog.core.tuning.OpenGrant;
import io.sunlog.core.tuning.Plan;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** The open grants. Each detours writes for as long as it is open, and serves reads for less. */
final class ModelGrants {
  private static final class Entry {
    final long index;
    final GrantRequest request;
    final int servingStep;
    int endStep = Integer.MAX_VALUE;

    Entry(long index, GrantRequest request, int servingStep) {
      this.index = index;
      this.request = request;
      this.servingStep = servingStep;
    }

    boolean isRevoking() {
      return endStep != Integer.MAX_VALUE;
    }
  }

  private final List<Entry> entries = new ArrayList<>();
  private final int[] holders;
  private final boolean[] serving;
  private long lastIndex;

  ModelGrants(int scopeCount) {
    holders = new int[scopeCount];
    serving = new boolean[scopeCount];
  }

  void advanceTime(Conditions conditions, int step) {
    entries.removeIf(entry -> entry.endStep <= step || !conditions.running[entry.request.holder()]);
    Arrays.fill(holders, Membership.NO_REPLICA);
    for (Entry entry : entries) {
      for (long scope : entry.request.scopes()) {
        holders[(int) scope - 1] = entry.request.holder();
        serving[(int) scope - 1] = step >= entry.servingStep && !entry.isRevoking();
      }
    }
  }

  int getWriteHolder(int scope) {
    return holders[scope];
  }

  int getReadHolder(int scope) {
    return serving[scope] ? holders[scope] : Membership.NO_REPLICA;
  }

  List<OpenGrant> listGrants() {
    return entries.stream()
        .map(
            entry ->
                new OpenGrant(
                    entry.index,
                    entry.request.holder(),
                    entry.request.witnesses(),
                    entry.request.scopes(),
                    entry.isRevoking()))
        .toList();
  }

  void followPlan(Plan plan, Conditions conditions, int step) {
    double[] roundTripMs = conditions.roundTripMs[plan.leader()];
    for (Entry entry : entries) {
      if (plan.revokedGrants().contains(entry.index)) {
        entry.endStep = step + ModelCluster.countSteps(roundTripMs[entry.request.holder()]);
      }
    }
    for (GrantRequest request : plan.newGrants()) {
      // The holder must apply the grant, and then get its first renewal.
      double delayMs =
          conditions.getCommitMs(plan.leader(), plan.replicationQuorum())
              + 1.5 * roundTripMs[request.holder()];
      entries.add(new Entry(++lastIndex, request, step + ModelCluster.countSteps(delayMs)));
    }
  }

  void endTerm() {
    entries.clear();
  }
}
