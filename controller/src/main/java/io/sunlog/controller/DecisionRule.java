package io.sunlog.controller;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a gain has lasted long enough. Each region has a timer for a large gain and one for
 * a small gain of its best plan, and a reversal score that lengthens the first.
 */
final class DecisionRule {
  private static final double LARGE_GAIN_SHARE = 0.25;
  private static final double LARGE_GAIN_MS = 5;
  private static final double DOMINANT_WRITE_GAIN_SHARE = 0.15;
  private static final double SMALL_GAIN_SHARE = 0.03;
  private static final double SMALL_GAIN_MS = 2.5;

  private static final double MIN_DELAY_SECONDS = 1.25;
  private static final double MAX_DELAY_SECONDS = 8;
  private static final double SMALL_GAIN_DELAY_SECONDS = 60;
  private static final double TIMER_DECREASE_FACTOR = 2;

  /** Each unit of reversal score above the free score multiplies the delay by the factor. */
  private static final double FREE_REVERSAL_SCORE = 1;

  private static final double REVERSAL_DELAY_FACTOR = 9;
  private static final double MAX_REVERSAL_SCORE = 3;
  private static final double REVERSAL_TIME_CONSTANT_SECONDS = 90;

  /** One arrival advances a timer by at most this much, so that idle time is no evidence. */
  private static final double MAX_SECONDS_PER_ARRIVAL = 0.1;

  /**
   * One region's state.
   *
   * @param deferred whether the large gain has outlasted the minimum delay without a change
   */
  record Timers(
      double largeGainSeconds, double smallGainSeconds, boolean deferred, double reversalScore) {}

  private final List<Timers> timers;

  DecisionRule(List<Timers> timers) {
    this.timers = new ArrayList<>(timers);
  }

  static List<Timers> createInitialState(int regionCount) {
    return Collections.nCopies(regionCount, new Timers(0, 0, false, 0));
  }

  List<Timers> exportState() {
    return List.copyOf(timers);
  }

  void advanceTimers(Candidate present, PlanSearch search, long arrivalCount, double elapsed) {
    double increase = Math.min(elapsed, arrivalCount * MAX_SECONDS_PER_ARRIVAL);
    double decrease = -TIMER_DECREASE_FACTOR * elapsed;
    for (int region = 0; region < timers.size(); region++) {
      Timers previous = timers.get(region);
      Candidate candidate = search.getBestInRegion(region);
      double large =
          Math.clamp(
              previous.largeGainSeconds()
                  + (hasLargeGain(present, candidate) ? increase : decrease),
              0,
              MAX_DELAY_SECONDS);
      // Noise takes a small gain below its threshold often, so only a loss counts against it.
      double smallStep = candidate != null && candidate.costMs() < present.costMs() ? 0 : decrease;
      double small =
          Math.clamp(
              previous.smallGainSeconds()
                  + (hasSmallGain(present, candidate) ? increase : smallStep),
              0,
              SMALL_GAIN_DELAY_SECONDS);
      double score =
          Smoothing.smoothValue(
              previous.reversalScore(), 0, elapsed, REVERSAL_TIME_CONSTANT_SECONDS);
      boolean deferred = previous.deferred() || large >= MIN_DELAY_SECONDS;
      if (deferred && large == 0) {
        // The deferred change would have been reversed by now: the demand still oscillates.
        score = Math.min(MAX_REVERSAL_SCORE, score + 1);
        deferred = false;
      }
      timers.set(region, new Timers(large, small, deferred, score));
    }
  }

  /** Returns why {@code best}, which leads from {@code region}, is due, or null if it is not. */
  @Nullable String findDueReason(Candidate present, Candidate best, int region) {
    Timers state = timers.get(region);
    if (hasLargeGain(present, best) && state.largeGainSeconds() >= computeDelay(state)) {
      return "large gain";
    }
    if (hasSmallGain(present, best) && state.smallGainSeconds() >= SMALL_GAIN_DELAY_SECONDS) {
      return "lasting small gain";
    }
    return null;
  }

  String describeWait(Candidate present, Candidate best, int region) {
    if (!hasSmallGain(present, best)) {
      return "a change in demand or latency: no permitted plan is significantly better";
    }
    Timers state = timers.get(region);
    boolean large = hasLargeGain(present, best);
    return String.format(
        Locale.ROOT,
        "the best plan's gain of %.1f ms to last %.1f s (%.1f s so far)",
        present.costMs() - best.costMs(),
        large ? computeDelay(state) : SMALL_GAIN_DELAY_SECONDS,
        large ? state.largeGainSeconds() : state.smallGainSeconds());
  }

  /** Lengthens the delay of the next change to a plan that leads from {@code region}. */
  void recordDeparture(int region) {
    double score = Math.min(MAX_REVERSAL_SCORE, timers.get(region).reversalScore() + 1);
    timers.set(region, new Timers(0, 0, false, score));
  }

  void resetTimers() {
    timers.replaceAll(state -> new Timers(0, 0, false, state.reversalScore()));
  }

  private static double computeDelay(Timers state) {
    double exponent = Math.max(0, state.reversalScore() - FREE_REVERSAL_SCORE);
    return Math.min(
        MAX_DELAY_SECONDS, MIN_DELAY_SECONDS * StrictMath.pow(REVERSAL_DELAY_FACTOR, exponent));
  }

  private static boolean hasLargeGain(Candidate present, @Nullable Candidate candidate) {
    if (candidate == null || !hasCostGain(present, candidate, SMALL_GAIN_SHARE, SMALL_GAIN_MS)) {
      return false;
    }
    return hasCostGain(present, candidate, LARGE_GAIN_SHARE, LARGE_GAIN_MS)
        || present.dominantWriteMs() - candidate.dominantWriteMs()
            >= Math.max(DOMINANT_WRITE_GAIN_SHARE * present.dominantWriteMs(), LARGE_GAIN_MS);
  }

  /** A smaller replication quorum at the same cost counts as a small gain. */
  private static boolean hasSmallGain(Candidate present, @Nullable Candidate candidate) {
    return candidate != null
        && (hasCostGain(present, candidate, SMALL_GAIN_SHARE, SMALL_GAIN_MS)
            || (candidate.leader() == present.leader()
                && candidate.replicationQuorum() < present.replicationQuorum()));
  }

  private static boolean hasCostGain(
      Candidate present, Candidate candidate, double share, double minimumMs) {
    return present.costMs() - candidate.costMs() >= Math.max(share * present.costMs(), minimumMs);
  }
}
