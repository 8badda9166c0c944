package io.sunlog.core.state.peer;

import io.sunlog.core.model.quorum.Membership;
import io.sunlog.core.model.support.ReplicaSets;
import io.sunlog.core.tuning.Observation;
import java.util.Arrays;
import java.util.function.IntToLongFunction;
import java.util.function.IntUnaryOperator;

/**
 * Compares the replicas' response times at one instant, as their peers report them. It uses no
 * earlier measurement as a baseline, so the result does not depend on how gradually they changed.
 * journal/slow-replicas.md has the measurements behind the thresholds.
 */
final class ResponseComparison {
  /** A replica is slow if its time exceeds this multiple of another's, plus a margin. */
  private static final int SLOWDOWN_FACTOR = 2;

  private static final long DELAY_MARGIN_MICROS = 10_000;
  private static final long ROUND_TRIP_MARGIN_MICROS = 500_000;

  /** The least delay that justifies the outage of an election. */
  private static final long SEVERE_DELAY_MICROS = 100_000;

  /** Round trips to the replicas of one region may differ by this fraction through their routes. */
  private static final int ROUTE_TOLERANCE_DIVISOR = 20;

  private static final long UNKNOWN = -1;

  /**
   * The parts of the response times that distance does not explain.
   *
   * @param baselineMicros the longest delay that more than f replicas have
   */
  private record Delays(IntToLongFunction microsByReplica, long baselineMicros) {
    long getMicros(int replica) {
      return microsByReplica.applyAsLong(replica);
    }
  }

  private final Membership membership;
  private final int[] regionSets;
  private final int healthyReplicas;
  private final int[][] roundTripMicros;
  private final int[][] jitterMillis;

  /** What half of the observers measure. */
  private final Delays agreedDelays;

  /** What two observers measure. A lost packet delays only one, so this shows losses sooner. */
  private final Delays reportedDelays;

  private final int distantReplicas;
  private final int unresponsiveReplicas;

  /**
   * Both matrices have a row for each observer. Only the rows of {@code healthyReplicas} are read.
   *
   * @param regionSets for each replica, the set of the replicas in its region
   */
  ResponseComparison(
      Membership membership,
      int[] regionSets,
      int healthyReplicas,
      int replicationQuorum,
      int[][] roundTripMicros,
      int[][] jitterMillis) {
    this.membership = membership;
    this.regionSets = regionSets;
    this.healthyReplicas = healthyReplicas;
    this.roundTripMicros = roundTripMicros;
    this.jitterMillis = jitterMillis;
    long[][] observations = new long[regionSets.length][];
    Arrays.setAll(observations, this::sortObservedDelays);
    agreedDelays = selectDelays(observations, count -> Math.min(count / 2, count - 2));
    reportedDelays = selectDelays(observations, count -> count - 2);
    distantReplicas =
        findQuorumOutliers(/* includesJitter= */ false) | findCommitOutliers(replicationQuorum);
    unresponsiveReplicas = distantReplicas | findQuorumOutliers(/* includesJitter= */ true);
  }

  /**
   * Returns the set of replicas that would be much better leaders than {@code replica}. It is
   * compared with its nearest peers outside the set {@code slowReplicas}, which may not lead.
   */
  int findBetterReplicas(int replica, int slowReplicas) {
    return findBetterReplicas(replica, slowReplicas, agreedDelays);
  }

  private int findBetterReplicas(int replica, int slowReplicas, Delays delays) {
    if (ReplicaSets.contains(unresponsiveReplicas, replica)) {
      return healthyReplicas & ~unresponsiveReplicas;
    }
    // A delay that the nearest replicas share comes from the region's load or network.
    int alternatives = healthyReplicas & ~slowReplicas & ~ReplicaSets.of(replica);
    int neighbors = alternatives & regionSets[replica];
    long marginMicros = DELAY_MARGIN_MICROS;
    if (neighbors == ReplicaSets.EMPTY) {
      int nearest = findNearestObserver(replica, alternatives);
      if (nearest == Membership.NO_REPLICA) {
        return ReplicaSets.EMPTY;
      }
      neighbors = alternatives & regionSets[nearest];
      marginMicros += roundTripMicros[nearest][replica];
    }
    int better = ReplicaSets.EMPTY;
    for (int other = 0; other < regionSets.length; other++) {
      long baselineMicros = Math.max(delays.getMicros(other), delays.baselineMicros());
      if (ReplicaSets.contains(neighbors, other)
          && delays.getMicros(replica) > SLOWDOWN_FACTOR * baselineMicros + marginMicros) {
        better |= ReplicaSets.of(other);
      }
    }
    return better;
  }

  /** Returns whether at least two observers find {@code replica} much worse than another. */
  boolean isReportedLate(int replica, int slowReplicas) {
    return findBetterReplicas(replica, slowReplicas, reportedDelays) != ReplicaSets.EMPTY;
  }

  /** Returns whether {@code source} reaches {@code target} far sooner through another replica. */
  boolean hasFasterDetour(int source, int target) {
    for (int proxies = findObservers(target); proxies != 0; proxies &= proxies - 1) {
      int proxy = Integer.numberOfTrailingZeros(proxies);
      long detourMicros = (long) roundTripMicros[source][proxy] + roundTripMicros[proxy][target];
      if (roundTripMicros[source][proxy] != Observation.UNREACHABLE
          && roundTripMicros[source][target]
              > SLOWDOWN_FACTOR * detourMicros + ROUND_TRIP_MARGIN_MICROS) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether even the fastest responses of {@code replica} are far too slow. */
  boolean isDistant(int replica) {
    return ReplicaSets.contains(distantReplicas, replica);
  }

  boolean isSeverelyDelayed(int replica) {
    return ReplicaSets.contains(unresponsiveReplicas, replica)
        || getDelayMicros(replica) >= SEVERE_DELAY_MICROS;
  }

  long getDelayMicros(int replica) {
    return agreedDelays.getMicros(replica);
  }

  /** {@code getIndex} chooses one of a replica's ascending observations from their count. */
  private Delays selectDelays(long[][] observations, IntUnaryOperator getIndex) {
    IntToLongFunction getMicros =
        replica -> {
          long[] observed = observations[replica];
          return observed.length < 2 ? 0 : observed[getIndex.applyAsInt(observed.length)];
        };
    long[] sorted = sortValues(healthyReplicas, getMicros);
    int baselineIndex =
        Math.max(sorted.length / 2, sorted.length - 1 - membership.getToleratedFailures());
    return new Delays(getMicros, sorted.length == 0 ? 0 : sorted[baselineIndex]);
  }

  private long[] sortObservedDelays(int replica) {
    return sortValues(
        findObservers(replica),
        observer ->
            1000L * jitterMillis[observer][replica] + computeExcessMicros(observer, replica));
  }

  /** Returns how far the round trip to {@code replica} exceeds the shortest one to its region. */
  private long computeExcessMicros(int observer, int replica) {
    int[] row = roundTripMicros[observer];
    long shortestMicros = row[replica];
    for (int others = regionSets[replica]; others != 0; others &= others - 1) {
      int other = Integer.numberOfTrailingZeros(others);
      if (other != observer && row[other] != Observation.UNREACHABLE) {
        shortestMicros = Math.min(shortestMicros, row[other]);
      }
    }
    return Math.max(0, row[replica] - shortestMicros - shortestMicros / ROUTE_TOLERANCE_DIVISOR);
  }

  /** Returns the set of replicas that answer all but f peers far later than the best one does. */
  private int findQuorumOutliers(boolean includesJitter) {
    long[] timesMicros = new long[regionSets.length];
    Arrays.setAll(timesMicros, replica -> computeQuorumMicros(replica, includesJitter));
    return findOutliers(timesMicros, timesMicros);
  }

  /**
   * Returns the set of replicas that reach a replication quorum far later than the best one reaches
   * an election quorum. Once a peer has failed, fewer than f distant ones can delay every commit.
   */
  private int findCommitOutliers(int replicationQuorum) {
    long[] commitMicros = new long[regionSets.length];
    long[] electionMicros = new long[regionSets.length];
    for (int replica = 0; replica < regionSets.length; replica++) {
      int target = replica;
      long[] times =
          sortValues(findObservers(target), observer -> roundTripMicros[observer][target]);
      commitMicros[replica] = getQuorumMicros(times, replicationQuorum);
      electionMicros[replica] = getQuorumMicros(times, membership.getElectionQuorum());
    }
    return findOutliers(commitMicros, electionMicros);
  }

  /** {@code quorumSize} includes the replica itself, which {@code sortedMicros} does not. */
  private static long getQuorumMicros(long[] sortedMicros, int quorumSize) {
    int index = quorumSize - 2;
    return index < 0 || index >= sortedMicros.length ? UNKNOWN : sortedMicros[index];
  }

  /** Compares each of {@code timesMicros} with the least of the healthy {@code baselinesMicros}. */
  private int findOutliers(long[] timesMicros, long[] baselinesMicros) {
    long bestMicros = Integer.MAX_VALUE;
    for (int replica = 0; replica < timesMicros.length; replica++) {
      if (baselinesMicros[replica] != UNKNOWN && ReplicaSets.contains(healthyReplicas, replica)) {
        bestMicros = Math.min(bestMicros, baselinesMicros[replica]);
      }
    }
    int outliers = ReplicaSets.EMPTY;
    for (int replica = 0; replica < timesMicros.length; replica++) {
      if (timesMicros[replica] > SLOWDOWN_FACTOR * bestMicros + ROUND_TRIP_MARGIN_MICROS) {
        outliers |= ReplicaSets.of(replica);
      }
    }
    return outliers;
  }

  private long computeQuorumMicros(int replica, boolean includesJitter) {
    long[] times =
        sortValues(
            findObservers(replica),
            observer ->
                roundTripMicros[observer][replica]
                    + (includesJitter ? 1000L * jitterMillis[observer][replica] : 0));
    // Up to f observers may be slow themselves.
    int index = times.length - 1 - membership.getToleratedFailures();
    return times.length < membership.getElectionQuorum() - 1 || index < 0 ? UNKNOWN : times[index];
  }

  private int findObservers(int replica) {
    int observers = ReplicaSets.EMPTY;
    for (int observer = 0; observer < regionSets.length; observer++) {
      if (observer != replica
          && ReplicaSets.contains(healthyReplicas, observer)
          && roundTripMicros[observer][replica] != Observation.UNREACHABLE) {
        observers |= ReplicaSets.of(observer);
      }
    }
    return observers;
  }

  private int findNearestObserver(int replica, int candidates) {
    int nearest = Membership.NO_REPLICA;
    for (int observers = candidates & findObservers(replica);
        observers != 0;
        observers &= observers - 1) {
      int observer = Integer.numberOfTrailingZeros(observers);
      if (nearest == Membership.NO_REPLICA
          || roundTripMicros[observer][replica] < roundTripMicros[nearest][replica]) {
        nearest = observer;
      }
    }
    return nearest;
  }

  private static long[] sortValues(int replicas, IntToLongFunction getValue) {
    long[] values = new long[ReplicaSets.countMembers(replicas)];
    int count = 0;
    for (int remaining = replicas; remaining != 0; remaining &= remaining - 1) {
      values[count++] = getValue.applyAsLong(Integer.numberOfTrailingZeros(remaining));
    }
    Arrays.sort(values);
    return values;
  }
}
