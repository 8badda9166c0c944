package io.sunlog.controller;

import io.sunlog.controller.GrantCosts.Offer;
import io.sunlog.controller.ScopeProfile.ScopeClass;
import io.sunlog.core.model.log.Grant;
import io.sunlog.core.tuning.GrantRequest;
import io.sunlog.core.tuning.OpenGrant;
import io.sunlog.core.tuning.ScopeDemand;
import io.sunlog.statemachine.StateMachine;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the grants to make and to revoke. A scope is evaluated when a report names it, and no
 * call visits more than a fixed number of other scopes, however many exist.
 */
final class GrantPlanner {
  /** A grant is revoked as a whole, so busy scopes get small ones while few are open. */
  private static final int BUSY_GRANT_SIZE = 8;

  private static final int MAX_GRANT_COUNT_FOR_SMALL_GRANTS = 96;

  /** Above this count, the least useful grants are revoked so that their scopes are merged. */
  private static final int MERGE_GRANT_COUNT = 192;

  private static final int MERGED_GRANT_COUNT = 16;

  /** Each step of a plan starts no further grant after it has visited this many scopes. */
  private static final int MAX_SCOPES_PER_STEP = 1024;

  /** Another holder counts with this share of its gain, so that near-ties move nothing. */
  private static final double ALTERNATIVE_GAIN_SHARE = 0.75;

  /** A region with this share of a decisive scope's reads ends another region's grant of it. */
  private static final double DOMINANT_READ_SHARE = 0.75;

  /** The same for the region of an announced sale that is due, whose events are not known. */
  private static final double ANNOUNCED_READ_SHARE = 0.1;

  /** With fewer operations, one distant write would look like a loss. */
  private static final double MIN_EVALUATED_OPERATION_COUNT = 8;

  /** A scope with this much demand ends its grant as soon as it loses by it. */
  private static final double MIN_DECISIVE_OPERATION_COUNT = 50;

  private static final double MIN_DECISIVE_WRITE_RATE = 5;

  private final int replicaCount;
  private final Regions regions;
  private final List<GrantQueue> queues;
  private final Map<Long, GrantRecord> grants = new LinkedHashMap<>();
  private final ArrayDeque<GrantRecord> endedGrants = new ArrayDeque<>();
  private @Nullable ScopeTable table;
  private @Nullable GrantCosts costs;
  private ScopeProfile profile;
  private boolean allGrantsKnown;
  private int openGrantCount;
  private int nextQueue;
  private int saleRegion = Regions.NO_REGION;

  GrantPlanner(int replicaCount, Regions regions) {
    this.replicaCount = replicaCount;
    this.regions = regions;
    queues =
        IntStream.range(0, 2 * regions.getCount())
            .mapToObj(index -> new GrantQueue(index / 2))
            .toList();
    profile = new ScopeProfile(replicaCount, regions.getCount());
  }

  /** Forgets all but the scopes' rates, which age on this replica's own clock. */
  void startLeadership() {
    grants.values().forEach(grant -> grant.open = false);
    grants.clear();
    endedGrants.clear();
    queues.forEach(GrantQueue::clear);
    profile = new ScopeProfile(replicaCount, regions.getCount());
    costs = null;
    allGrantsKnown = false;
  }

  List<ScopeClass> listClasses(Demand demand) {
    return profile.listClasses(demand);
  }

  boolean hasCosts() {
    return costs != null;
  }

  /** Sets the costs by which scopes are evaluated. Null ends all grants. */
  void setCosts(@Nullable GrantCosts newCosts) {
    costs = newCosts;
    if (newCosts == null) {
      grants.values().forEach(grant -> grant.ending = true);
      queues.forEach(GrantQueue::clear);
    }
  }

  /** Sets the region of the announced sale that is due, or none. */
  void setSaleRegion(int region) {
    saleRegion = region;
  }

  void recordDemand(int gateway, ScopeDemand demand, long nowNanos) {
    long[] scopes = demand.scopes();
    profile.startReport(gateway, nowNanos);
    for (int index = 0; index < scopes.length; index++) {
      int readCount = demand.readCounts()[index];
      int writeCount = demand.writeCounts()[index];
      ScopeRecord scope = findRecord(scopes[index], nowNanos);
      if (scope == null) {
        profile.addUngrantable(gateway, readCount, writeCount);
        continue;
      }
      scope.advanceTime(nowNanos);
      // The class is chosen before the arrivals are added, because a grant serves only later reads.
      GrantRecord grant = scope.getOpenGrant();
      int region = grant == null ? findMainReader(scope) : regions.getRegionOf(grant.holder);
      if (region == Regions.NO_REGION) {
        profile.addUngrantable(gateway, readCount, writeCount);
      } else {
        profile.addGrantable(gateway, region, scope, readCount, writeCount);
      }
      scope.addArrivals(gateway, readCount, writeCount);
      if (grant == null) {
        queueIfProfitable(scope);
      } else {
        chargeGrant(grant, scope, (double) readCount + writeCount);
      }
    }
  }

  /** Follows the grants that the log has opened and ended since the last call. */
  void recordGrants(List<OpenGrant> openGrants, long nowNanos, double elapsedSeconds) {
    grants.values().forEach(grant -> grant.open = false);
    List<OpenGrant> newGrants = new ArrayList<>();
    for (OpenGrant observed : openGrants) {
      GrantRecord grant = grants.get(observed.index());
      if (grant == null) {
        newGrants.add(observed);
      } else {
        grant.open = true;
        grant.ending |= observed.revoking() || (costs != null && costs.isObsolete(observed));
        grant.advanceTime(elapsedSeconds);
      }
    }
    for (GrantRecord grant : grants.values()) {
      if (!grant.open && endedGrants.size() < Grant.MAX_OPEN_COUNT) {
        endedGrants.addLast(grant);
      }
    }
    grants.values().removeIf(grant -> !grant.open);
    openGrantCount = openGrants.size();
    adoptGrants(newGrants, nowNanos);
    requeueEndedScopes(nowNanos);
    queues.forEach(queue -> queue.advanceTime(elapsedSeconds));
  }

  List<GrantRequest> chooseNewGrants() {
    List<GrantRequest> requests = new ArrayList<>();
    if (costs == null || !allGrantsKnown) {
      return requests;
    }
    int visitedCount = 0;
    for (int turn = 0; turn < queues.size() && visitedCount < MAX_SCOPES_PER_STEP; turn++) {
      nextQueue = (nextQueue + 1) % queues.size();
      GrantQueue queue = queues.get(nextQueue);
      int grantCount = openGrantCount + requests.size();
      int size = nextQueue % 2 == 1 ? BUSY_GRANT_SIZE : Grant.MAX_SCOPE_COUNT;
      if (grantCount < Grant.MAX_OPEN_COUNT && queue.isDue(size, grantCount, costs)) {
        visitedCount += Math.min(size, queue.getLength());
        GrantRequest request = queue.removeRequest(size, costs);
        if (request != null) {
          requests.add(request);
        }
      }
    }
    return requests;
  }

  /** Returns the indexes of the grants to revoke, again in each call until they are revoking. */
  List<Long> chooseRevocations(List<OpenGrant> openGrants) {
    if (openGrantCount > MERGE_GRANT_COUNT
        && grants.values().stream().noneMatch(grant -> grant.ending)) {
      grants.values().stream()
          .filter(grant -> grant.scopes.length <= Grant.MAX_SCOPE_COUNT / 2)
          .sorted(Comparator.comparingDouble(GrantRecord::getGainRate))
          .limit(MERGED_GRANT_COUNT)
          .forEach(grant -> grant.ending = true);
    }
    List<Long> indexes = new ArrayList<>();
    for (OpenGrant observed : openGrants) {
      GrantRecord grant = grants.get(observed.index());
      if (grant != null && grant.ending && !observed.revoking()) {
        indexes.add(observed.index());
      }
    }
    return indexes;
  }

  private void adoptGrants(List<OpenGrant> newGrants, long nowNanos) {
    int visitedCount = 0;
    allGrantsKnown = true;
    for (OpenGrant observed : newGrants) {
      if (visitedCount >= 2 * MAX_SCOPES_PER_STEP) {
        allGrantsKnown = false;
        return;
      }
      var grant = new GrantRecord(observed.index(), observed.holder(), observed.scopes());
      grants.put(grant.index, grant);
      visitedCount += grant.scopes.length;
      for (long scope : grant.scopes) {
        ScopeRecord record = findRecord(scope, nowNanos);
        if (record != null) {
          record.grant = grant;
        }
      }
    }
  }

  private void requeueEndedScopes(long nowNanos) {
    int visitedCount = 0;
    while (!endedGrants.isEmpty() && visitedCount < MAX_SCOPES_PER_STEP) {
      for (long scope : endedGrants.removeFirst().scopes) {
        visitedCount++;
        ScopeRecord record = findRecord(scope, nowNanos);
        if (record != null && record.getOpenGrant() == null && !record.isIdleAt(nowNanos)) {
          queueIfProfitable(record);
        }
      }
    }
  }

  private void queueIfProfitable(ScopeRecord scope) {
    if (costs == null) {
      return;
    }
    Offer offer = costs.findOffer(scope);
    if (scope.queue != null) {
      scope.queue.updateLossRate(scope, offer.gainMs());
    } else if (offer.region() != Regions.NO_REGION) {
      boolean small =
          scope.isBusy(costs.computeLoadFactor(offer.region()))
              && openGrantCount < MAX_GRANT_COUNT_FOR_SMALL_GRANTS;
      queues.get(ScopeProfile.getClassIndex(offer.region(), small)).addScope(scope, offer.gainMs());
    }
  }

  private void chargeGrant(GrantRecord grant, ScopeRecord scope, double operationCount) {
    if (costs == null) {
      return;
    }
    double gainMs = costs.computeGain(scope, grant.holder);
    int region = regions.getRegionOf(grant.holder);
    Offer offer = costs.findOffer(scope);
    double alternativeGainMs = costs.getHolderRegion(offer.region()) == region ? 0 : offer.gainMs();
    double lossMs =
        scope.getOperationCount() < MIN_EVALUATED_OPERATION_COUNT
            ? 0
            : Math.max(0, ALTERNATIVE_GAIN_SHARE * alternativeGainMs - gainMs);
    grant.recordUse(Math.max(0, gainMs) * operationCount, lossMs * operationCount);
    int mainReader = costs.findMainReader(scope);
    grant.ending |=
        scope.getOperationCount() >= MIN_DECISIVE_OPERATION_COUNT
            && ((gainMs < 0 && scope.getWriteRate() >= MIN_DECISIVE_WRITE_RATE)
                || (costs.getHolderRegion(mainReader) != region
                    && hasReadShare(scope, mainReader, region, DOMINANT_READ_SHARE))
                || hasReadShare(scope, saleRegion, region, ANNOUNCED_READ_SHARE));
  }

  private int findMainReader(ScopeRecord scope) {
    return costs == null ? Regions.NO_REGION : costs.findMainReader(scope);
  }

  /** Returns whether {@code region} exceeds {@code share} of the reads, and is not the holder's. */
  private boolean hasReadShare(ScopeRecord scope, int region, int holderRegion, double share) {
    if (region == Regions.NO_REGION || region == holderRegion) {
      return false;
    }
    double readCount = 0;
    for (int gateway = 0; gateway < replicaCount; gateway++) {
      readCount += scope.getReadCount(gateway);
    }
    return regions.countReads(scope, region) > share * readCount;
  }

  private @Nullable ScopeRecord findRecord(long scope, long nowNanos) {
    if (scope == StateMachine.GLOBAL_SCOPE) {
      return null;
    }
    if (table == null) {
      table = new ScopeTable(replicaCount);
    }
    return table.findOrAddRecord(scope, nowNanos);
  }
}
