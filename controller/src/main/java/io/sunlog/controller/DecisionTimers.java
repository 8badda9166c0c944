package io.sunlog.controller;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a gain has lasted long enough. Each region collects evidence for its best plan at
 * the speed that the {@link DecisionRule} gives, and has a reversal score that raises the evidence
 * needed. A second timer takes any significant gain that lasts.
 */
final class DecisionTimers {
  private static final double MIN_DELAY_SECONDS = 1.25;
  private static final double MAX_DELAY_SECONDS = 8;
  private static final double FAILOVER_DELAY_SECONDS = 0.15;
  private static final double SMALL_GAIN_DELAY_SECONDS = 60;

  /**
   * While demand oscillates, a loss undoes this multiple of the evidence of an equal gain, so that
   * the region which is better on average collects it.
   */
  private static final double LOSS_WEIGHT = 1.15;

  private static final double MIN_DECREASE_SPEED = 0.25;
  private static final double MAX_DECREASE_SPEED = 2;

  /** Each unit of reversal score above the free score multiplies the delay by the factor. */
  private static final double FREE_REVERSAL_SCORE = 1;

  private static final double REVERSAL_DELAY_FACTOR = 9;
  private static final double MAX_REVERSAL_SCORE = 3;
  private static final double REVERSAL_TIME_CONSTANT_SECONDS = 90;

  /** A plan that was the best for less time than this was not worth its change. */
  private static final double MIN_USEFUL_SECONDS = 7;

  /** Evidence that has run back this far shows that the deferred change would be reversed. */
  private static final double REVERSAL_EVIDENCE_SECONDS = 0.5;

  /** One arrival advances a timer by at most this much, so that idle time is no evidence. */
  static final double MAX_SECONDS_PER_ARRIVAL = 0.1;

  /** If a plan for an opening soon loses its gain, openings get the usual delay for this long. */
  private static final double FALSE_OPENING_SECONDS = 600;

  private static final String OPENING = "opening sale";
  private static final String LARGE_GAIN = "large gain";
  private static final String MODERATE_GAIN = "moderate gain";
  private static final String SMALL_GAIN = "lasting small gain";

  /**
   * One region's state.
   *
   * @param gainMs the gain under which the evidence last grew
   * @param deferredSeconds the evidence when it last grew past the minimum delay, or 0
   */
  record Timers(
      double evidenceSeconds,
      double gainMs,
      double deferredSeconds,
      double smallGainSeconds,
      double reversalScore) {
    static Timers createStopped(double reversalScore) {
      return new Timers(0, 0, 0, 0, reversalScore);
    }
  }

  /**
   * What a successor inherits.
   *
   * @param planSeconds the time since the present plan became the best
   * @param planGainMs the gain for which it was chosen
   * @param openingPlan whether it was chosen early, for an opening sale
   * @param falseOpeningSeconds the time for which no further plan is chosen early
   */
  record State(
      List<Timers> regions,
      double planSeconds,
      double planGainMs,
      boolean openingPlan,
      double falseOpeningSeconds) {}

  private final DecisionRule rule;
  private final List<Timers> timers;
  private double planSeconds;
  private double planGainMs;
  private boolean openingPlan;
  private double falseOpeningSeconds;
  private boolean newDemand;

  DecisionTimers(DecisionRule rule, State state) {
    this.rule = rule;
    timers = new ArrayList<>(state.regions());
    planSeconds = state.planSeconds();
    planGainMs = state.planGainMs();
    openingPlan = state.openingPlan();
    falseOpeningSeconds = state.falseOpeningSeconds();
  }

  static State createInitialState(int regionCount) {
    return new State(
        Collections.nCopies(regionCount, Timers.createStopped(0)),
        MIN_USEFUL_SECONDS + MAX_DELAY_SECONDS,
        Double.MAX_VALUE,
        false,
        0);
  }

  /** Returns whether {@code reason} is a result of {@link #findDueReason}. */
  static boolean isGainReason(String reason) {
    return List.of(OPENING, LARGE_GAIN, MODERATE_GAIN, SMALL_GAIN).contains(reason);
  }

  State exportState() {
    return new State(
        List.copyOf(timers), planSeconds, planGainMs, openingPlan, falseOpeningSeconds);
  }

  void advanceTimers(
      CandidatePlan present,
      PlanSearch search,
      long arrivalCount,
      boolean isNewDemand,
      double elapsed) {
    newDemand = isNewDemand;
    planSeconds += elapsed;
    falseOpeningSeconds = Math.max(0, falseOpeningSeconds - elapsed);
    if (openingPlan
        && planSeconds < MIN_USEFUL_SECONDS
        && rule.computeSpeed(present, search.getBest(), newDemand, false) >= 1) {
      falseOpeningSeconds = FALSE_OPENING_SECONDS;
    }
    double increase = Math.min(elapsed, arrivalCount * MAX_SECONDS_PER_ARRIVAL);
    for (int region = 0; region < timers.size(); region++) {
      CandidatePlan candidate = search.getBestInRegion(region);
      timers.set(
          region,
          advanceRegion(
              timers.get(region),
              present,
              candidate == null ? present : candidate,
              increase,
              elapsed));
    }
  }

  /**
   * Returns why {@code best}, which leads from {@code region}, is due, or null if it is not.
   *
   * @param opening whether a lone sale has just opened, and is credible
   */
  @Nullable String findDueReason(
      CandidatePlan present, CandidatePlan best, int region, boolean failover, boolean opening) {
    Timers state = timers.get(region);
    double speed = computeSpeed(state, present, best);
    if (failover && speed >= 1 && state.evidenceSeconds() >= FAILOVER_DELAY_SECONDS) {
      return LARGE_GAIN;
    }
    if (speed > 0 && state.evidenceSeconds() >= computeDelay(state)) {
      return speed >= 1 ? LARGE_GAIN : MODERATE_GAIN;
    }
    if (opening && speed >= 1 && falseOpeningSeconds == 0 && !isOscillating(state)) {
      return OPENING;
    }
    if (hasSmallGain(present, best) && state.smallGainSeconds() >= SMALL_GAIN_DELAY_SECONDS) {
      return SMALL_GAIN;
    }
    return null;
  }

  String describeWait(CandidatePlan present, CandidatePlan best, int region) {
    if (!hasSmallGain(present, best)) {
      return "a change in demand or latency: no permitted plan is significantly better";
    }
    Timers state = timers.get(region);
    double speed = Math.max(1e-9, computeSpeed(state, present, best));
    return String.format(
        Locale.ROOT,
        "the best plan's gain of %.1f ms to last another %.1f s",
        present.costMs() - best.costMs(),
        Math.min(
            Math.max(0, computeDelay(state) - state.evidenceSeconds()) / speed,
            SMALL_GAIN_DELAY_SECONDS - state.smallGainSeconds()));
  }

  /**
   * Lengthens the delay of a return to {@code source} if its plan was the best only briefly, or
   * gained much less than leaving it does.
   */
  void recordChange(int source, int target, double gainMs, String reason) {
    double delaySeconds = timers.get(target).evidenceSeconds();
    double relativeGain = Math.min(1, 2 * planGainMs / Math.max(1, gainMs));
    double score =
        (planSeconds - delaySeconds) * relativeGain >= MIN_USEFUL_SECONDS
            ? 0
            : Math.min(MAX_REVERSAL_SCORE, timers.get(source).reversalScore() + 1);
    timers.set(source, Timers.createStopped(score));
    openingPlan = reason.equals(OPENING);
    planSeconds = delaySeconds;
    planGainMs = gainMs;
  }

  boolean hasOscillation() {
    return timers.stream().anyMatch(DecisionTimers::isOscillating);
  }

  void resetTimers() {
    timers.replaceAll(state -> Timers.createStopped(state.reversalScore()));
  }

  private Timers advanceRegion(
      Timers previous,
      CandidatePlan present,
      CandidatePlan candidate,
      double increase,
      double elapsed) {
    double gainMs = present.costMs() - candidate.costMs();
    double speed = computeSpeed(previous, present, candidate);
    double decreaseSpeed =
        !isOscillating(previous)
            ? MAX_DECREASE_SPEED
            : Math.clamp(
                LOSS_WEIGHT * -gainMs / Math.max(1, previous.gainMs()),
                MIN_DECREASE_SPEED,
                MAX_DECREASE_SPEED);
    double evidence =
        Math.clamp(
            previous.evidenceSeconds() + (speed > 0 ? speed * increase : -decreaseSpeed * elapsed),
            0,
            MAX_DELAY_SECONDS);
    // Noise takes a small gain below its threshold often, so only a loss counts against it.
    double smallStep = gainMs > 0 ? 0 : -MAX_DECREASE_SPEED * elapsed;
    double small =
        Math.clamp(
            previous.smallGainSeconds() + (hasSmallGain(present, candidate) ? increase : smallStep),
            0,
            SMALL_GAIN_DELAY_SECONDS);
    double score =
        Smoothing.smoothValue(previous.reversalScore(), 0, elapsed, REVERSAL_TIME_CONSTANT_SECONDS);
    double deferred =
        speed > 0 && evidence >= MIN_DELAY_SECONDS ? evidence : previous.deferredSeconds();
    if (deferred - evidence >= REVERSAL_EVIDENCE_SECONDS) {
      score = Math.min(MAX_REVERSAL_SCORE, score + 1);
      deferred = 0;
    }
    double recentGainMs =
        speed > 0
            ? Math.max(gainMs, Smoothing.smoothValue(previous.gainMs(), gainMs, elapsed, 1))
            : previous.gainMs();
    return new Timers(evidence, recentGainMs, deferred, small, score);
  }

  private double computeSpeed(Timers state, CandidatePlan present, CandidatePlan candidate) {
    return rule.computeSpeed(present, candidate, newDemand, isOscillating(state));
  }

  private static boolean isOscillating(Timers state) {
    return state.reversalScore() > FREE_REVERSAL_SCORE;
  }

  private static double computeDelay(Timers state) {
    double exponent = Math.max(0, state.reversalScore() - FREE_REVERSAL_SCORE);
    return Math.min(
        MAX_DELAY_SECONDS, MIN_DELAY_SECONDS * StrictMath.pow(REVERSAL_DELAY_FACTOR, exponent));
  }

  /** A smaller replication quorum at the same cost counts as a small gain. */
  private static boolean hasSmallGain(CandidatePlan present, CandidatePlan candidate) {
    return candidate.isSignificantlyCheaperThan(present)
        || (candidate.leader() == present.leader()
            && candidate.replicationQuorum() < present.replicationQuorum());
  }
}
