package io.sunlog.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.sunlog.api.v1.ReplicaStatus;
import io.sunlog.api.v1.Response;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Chooses the gateway of each attempt. Owned by the event loop, except where stated. */
final class Router {
  private static final long MIN_TIE_TOLERANCE_NANOS = MILLISECONDS.toNanos(3);
  private static final long RESPONSE_TIME_TOLERANCE_NANOS = MILLISECONDS.toNanos(10);
  private static final int NEAR_PERCENTILE = 95;

  /** A distant gateway delays every request, so a few slow responses do not justify it. */
  private static final int DISTANT_PERCENTILE = 75;

  private static final Comparator<Gateway> PREFERENCE =
      Comparator.comparing((Gateway gateway) -> !gateway.health.isReady())
          .thenComparingLong(gateway -> gateway.health.getRoundTripNanos());

  private final List<Gateway> gateways;
  private final LeaderAffinity leaderAffinity = new LeaderAffinity();

  /** The ready gateways, or the reachable ones if none is ready; nearest first. */
  private List<Gateway> candidates = List.of();

  /** The candidates that tie with the nearest, in endpoint order so that routing is stable. */
  private List<Gateway> nearest = List.of();

  private List<Gateway> nearestAtFullWeight = List.of();

  /** While all of {@link #nearest} have just returned, the gateways that had their calls. */
  private List<Gateway> substitutes = List.of();

  private volatile List<ReplicaView> views = List.of();
  private volatile boolean measured;
  private volatile @Nullable Response refusal;

  Router(List<Gateway> gateways) {
    this.gateways = gateways;
  }

  /** Returns the reachable replicas, ready ones first, then by round trip. Thread-safe. */
  List<ReplicaView> getViews() {
    return views;
  }

  /** Returns whether every replica has a warm round trip or has failed. Thread-safe. */
  boolean isMeasured() {
    return measured;
  }

  /** Ranks the gateways by their present health. */
  void updateRanking() {
    List<Gateway> ranked =
        gateways.stream()
            .filter(gateway -> gateway.health.isReachable())
            .sorted(PREFERENCE)
            .toList();
    List<ReplicaView> newViews = new ArrayList<>();
    for (Gateway gateway : ranked) {
      ReplicaStatus status = gateway.health.getStatus();
      if (status != null) {
        Duration roundTrip = Duration.ofNanos(gateway.health.getRoundTripNanos());
        newViews.add(new ReplicaView(gateway.endpoint, roundTrip, status));
      }
    }
    views = List.copyOf(newViews);
    refusal = findRefusal();
    measured =
        gateways.stream()
            .allMatch(gateway -> gateway.health.isWarm() || gateway.getLastFailure() != null);
    selectNearest(ranked.stream().filter(gateway -> !gateway.stalled).toList());
    gateways.forEach(gateway -> gateway.slow = false);
    if (nearest.size() == 1
        && candidates.size() > 1
        && !nearest.get(0).health.wasRecentlyOverloaded()
        && !hasStalledNeighbor(nearest.get(0))
        && computeLatencyWeight(nearest.get(0), candidates.get(1), DISTANT_PERCENTILE) == 0) {
      nearest.get(0).slow = true;
      selectNearest(candidates.subList(1, candidates.size()));
    }
    nearest.forEach(this::updateWeight);
    nearestAtFullWeight = nearest.stream().filter(gateway -> gateway.weight >= 1).toList();
    leaderAffinity.updateLeader(nearestAtFullWeight);
    substitutes = findSubstitutes();
  }

  private List<Gateway> findSubstitutes() {
    if (nearest.stream()
        .anyMatch(
            gateway ->
                gateway.health.getReturnShare() >= 1 || gateway.health.wasRecentlyOverloaded())) {
      return List.of();
    }
    List<Gateway> established =
        candidates.stream()
            .filter(gateway -> gateway.health.isReady() && gateway.health.getSlowStartWeight() >= 1)
            .toList();
    return gateways.stream()
        .filter(established::contains)
        .filter(gateway -> !isClearlyNearer(established.get(0), gateway))
        .toList();
  }

  private void selectNearest(List<Gateway> ranked) {
    List<Gateway> ready = ranked.stream().filter(gateway -> gateway.health.isReady()).toList();
    candidates =
        ready.isEmpty()
            ? ranked
            : Stream.concat(
                    ranked.stream().filter(gateway -> mayAwaitElection(gateway, ready)),
                    ready.stream())
                .toList();
    nearest =
        gateways.stream()
            .filter(candidates::contains)
            .filter(gateway -> !isClearlyNearer(candidates.get(0), gateway))
            .toList();
  }

  private void updateWeight(Gateway gateway) {
    double latencyWeight =
        nearest.stream()
            .mapToDouble(other -> computeLatencyWeight(gateway, other, NEAR_PERCENTILE))
            .min()
            .orElse(1);
    gateway.slow = latencyWeight < 1;
    gateway.weight = Math.min(latencyWeight, gateway.health.getSlowStartWeight());
  }

  /**
   * Returns 1 while the response time of {@code gateway} is within a limit that follows that of
   * {@code alternative}, and falls to 0 at twice that limit. The slope keeps a shifted load, which
   * slows the alternative, from oscillating.
   */
  private static double computeLatencyWeight(Gateway gateway, Gateway alternative, int percentile) {
    if (alternative.health.getSlowStartWeight() < 1 || alternative.health.wasRecentlyOverloaded()) {
      return 1;
    }
    long limitNanos =
        2 * alternative.health.getResponseTimeNanos(percentile) + RESPONSE_TIME_TOLERANCE_NANOS;
    double ratio = (double) gateway.health.getResponseTimeNanos(percentile) / (double) limitNanos;
    return Math.max(0, Math.min(1, 2 - ratio));
  }

  /**
   * Finds the gateways that are silent while an equally near one responds, and sends the probes
   * that this needs. Returns whether the ranking must be updated.
   */
  boolean detectStalls(long nowNanos) {
    boolean changed = false;
    for (Gateway gateway : gateways) {
      boolean stalled =
          gateway.health.isReachable()
              && (gateway.stalled ? gateway.health.isOverdue() : detectStall(gateway, nowNanos));
      changed |= stalled != gateway.stalled;
      gateway.stalled = stalled;
    }
    return changed;
  }

  /**
   * Gives up a silent gateway before its liveness timeout if the nearest responsive one has lost
   * the leader meanwhile. The calls then reach the next region before the election ends.
   */
  void confirmSuspects(long nowNanos) {
    for (Gateway gateway : gateways) {
      if (gateway.attemptCount > 0 && gateway.health.isSuspect()) {
        candidates.stream()
            .filter(other -> !other.health.isOverdue())
            .findFirst()
            .ifPresent(witness -> gateway.consultWitness(witness, nowNanos));
      }
    }
  }

  /** Returns whether {@code gateway} is unreachable, and its calls go to a more distant region. */
  boolean isRegionLost(Gateway gateway) {
    return !gateway.health.isReachable()
        && !nearest.isEmpty()
        && isClearlyNearer(gateway, nearest.get(0));
  }

  private boolean detectStall(Gateway gateway, long nowNanos) {
    if (gateway.attemptCount == 0) {
      return false;
    }
    GatewayHealth health = gateway.health;
    for (Gateway other : gateways) {
      if (canReplace(other, gateway)) {
        gateway.sendProbeIfSilent(nowNanos, gateway.waitStartNanos);
        if (health.isOverdue() && other.health.hasRespondedDuringSilenceOf(health)) {
          return true;
        }
        if (health.isSilent()) {
          other.sendProbeIfSilent(nowNanos, health.getProbeStartNanos());
        }
      }
    }
    return false;
  }

  /** A replica without a leader qualifies, because the silent one may be that leader. */
  private static boolean canReplace(Gateway other, Gateway gateway) {
    return !other.equals(gateway)
        && !other.stalled
        && (other.health.isReady() || other.health.hasLostLeader())
        && !isClearlyNearer(gateway, other);
  }

  /**
   * Distant gateways are probed rarely, so they still seem ready at the start of an election. Some
   * are also ready a round trip before the others at its end.
   */
  private static boolean mayAwaitElection(Gateway gateway, List<Gateway> ready) {
    return isClearlyNearer(gateway, ready.get(0))
        && (gateway.health.isJoiningNewTerm()
            || ready.stream()
                .allMatch(other -> gateway.health.lostLeaderAfterStatusOf(other.health)));
  }

  private static boolean isClearlyNearer(Gateway gateway, Gateway other) {
    long roundTripNanos = gateway.health.getRoundTripNanos();
    return other.health.getRoundTripNanos()
        > roundTripNanos + Math.max(MIN_TIE_TOLERANCE_NANOS, roundTripNanos / 10);
  }

  /**
   * Returns a refusal of credentials if every gateway has failed and one refused, or null.
   * Thread-safe.
   */
  @Nullable Response getRefusal() {
    return refusal;
  }

  private @Nullable Response findRefusal() {
    if (gateways.stream().anyMatch(gateway -> gateway.getLastFailure() == null)) {
      return null;
    }
    return gateways.stream()
        .map(Gateway::getRefusal)
        .filter(Objects::nonNull)
        .findFirst()
        .orElse(null);
  }

  /** Returns the gateways over which new calls are spread. */
  List<Gateway> getNearest() {
    return nearest;
  }

  /** Returns the number of gateways over which new calls are spread, at least 1. */
  int getSpreadCount() {
    return Math.max(1, nearest.size());
  }

  /** Returns the gateway for the next attempt of {@code call}, or null if none is reachable. */
  @Nullable Gateway selectGateway(Call call, int routingKey) {
    if (nearest.isEmpty()) {
      return null;
    }
    Gateway selected = nearest.get(Math.floorMod(routingKey, nearest.size()));
    if (call.lastGateway == null
        && !substitutes.isEmpty()
        && hashToFraction(routingKey) >= selected.health.getReturnShare()) {
      return substitutes.get(Math.floorMod(routingKey, substitutes.size()));
    }
    if (call.lastGateway == null
        && !nearestAtFullWeight.isEmpty()
        && hashToFraction(routingKey) >= selected.weight) {
      return nearestAtFullWeight.get(
          Math.floorMod(routingKey / nearest.size(), nearestAtFullWeight.size()));
    }
    if (call.lastGateway == null) {
      return leaderAffinity.redirectCall(call, selected);
    }
    if (!selected.equals(call.lastGateway)) {
      return selected;
    }
    if (nearest.size() > 1) {
      return nearest.get(Math.floorMod(routingKey + 1L, nearest.size()));
    }
    // Overload is not exported to another region.
    boolean overloaded = call.lastResponse != null && RetryPolicy.isOverloaded(call.lastResponse);
    return overloaded || candidates.size() == 1 || hasStalledNeighbor(selected)
        ? selected
        : candidates.get(1);
  }

  /** Stalls that alternate between equally near gateways come from their region's load. */
  private boolean hasStalledNeighbor(Gateway gateway) {
    for (Gateway other : gateways) {
      if (other.stalled && !isClearlyNearer(gateway, other)) {
        return true;
      }
    }
    return false;
  }

  /** Maps consecutive keys evenly to the range from 0 to below 1. */
  private static double hashToFraction(int routingKey) {
    return Integer.toUnsignedLong(routingKey * 0x9E3779B9) * 0x1p-32;
  }

  /**
   * Returns whether the attempts at {@code gateway} should move. During an election no replica is
   * ready, so they stay where they are.
   */
  boolean shouldAbandon(Gateway gateway, long nowNanos) {
    GatewayHealth health = gateway.health;
    if (health.isReady() || gateway.attemptCount == 0) {
      return false;
    }
    if (!health.isReachable()) {
      return !candidates.isEmpty();
    }
    return health.hasStableReadiness(nowNanos)
        && candidates.stream()
            .anyMatch(other -> other.health.isReady() && other.health.hasStableReadiness(nowNanos));
  }
}
