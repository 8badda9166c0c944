package io.sunlog.controller;

/**
 * The hot events of one home, from the time at which they have {@link #CLOSING_SHARE} of all
 * writes.
 *
 * @param open whether the sale counts for the objective
 * @param largeSeconds the time for which it has had the opening share, without interruption
 * @param smallSeconds the time for which it has had less than the closing share, less the time for
 *     which it has had more
 * @param openSeconds the time for which it has been open
 * @param peakWriteRate its highest write rate in that time
 */
record Sale(
    int region,
    boolean open,
    Load load,
    double ageSeconds,
    double largeSeconds,
    double smallSeconds,
    double openSeconds,
    double peakWriteRate) {
  static final double CLOSING_SHARE = 0.05;
  private static final double OPENING_SHARE = 0.1;

  /**
   * At a step, old shares meet new rates until the next reports. So a sale opens only once its
   * share has lasted this long, unless it has the majority.
   */
  private static final double CONFIRMATION_SECONDS = 0.45;

  private static final double MAJORITY_SHARE = 0.5;

  /**
   * For this long after it reaches the closing share, a sale may be rising to the opening share.
   */
  private static final double RISING_SECONDS = 1;

  /** A sale that is no longer new outlasts noise, and the missing rates after an election. */
  private static final double CLOSING_SECONDS = 1;

  private static final double NEW_SECONDS = 3;

  /** A new sale is credible once its events have outlasted a spike of 1 s and its last reports. */
  private static final double CREDIBLE_SECONDS = 1.35;

  /** At this rate, which few clients cannot produce, it is credible at its third observation. */
  private static final double SURGE_WRITE_RATE = 20_000;

  private static final double CREDIBLE_SURGE_SECONDS = 0.15;

  /**
   * A sale's writes at one observation.
   *
   * @param writeRate the writes per second to its events, from all regions
   * @param share that rate over all writes
   * @param busiestRate the writes per second to its busiest event
   * @param hotSeconds the time for which that event has been hot, with any home. A mean would count
   *     the older events that stale shares assign to a new sale.
   */
  record Load(
      int eventCount, double writeRate, double share, double busiestRate, double hotSeconds) {
    static final Load NONE = new Load(0, 0, 0, 0, 0);

    Load addEvent(double eventRate, double eventShare, double eventHotSeconds) {
      return new Load(
          eventCount + 1,
          writeRate + eventRate,
          share + eventShare,
          Math.max(busiestRate, eventRate),
          eventRate > busiestRate ? eventHotSeconds : hotSeconds);
    }
  }

  static Sale createNew(int region, Load load) {
    return new Sale(region, load.share() > MAJORITY_SHARE, load, 0, 0, 0, 0, load.writeRate());
  }

  Sale advanceTime(double elapsedSeconds, Load newLoad) {
    double large = newLoad.share() < OPENING_SHARE ? 0 : largeSeconds + elapsedSeconds;
    return new Sale(
        region,
        open || newLoad.share() > MAJORITY_SHARE || large >= CONFIRMATION_SECONDS,
        newLoad,
        ageSeconds + elapsedSeconds,
        large,
        newLoad.share() < CLOSING_SHARE
            ? smallSeconds + elapsedSeconds
            : Math.max(0, smallSeconds - elapsedSeconds),
        open ? openSeconds + elapsedSeconds : 0,
        Math.max(open ? peakWriteRate : 0, newLoad.writeRate()));
  }

  /** {@code superseded} is whether any sale {@link #isNewMajority}. */
  boolean hasEnded(boolean superseded) {
    // Otherwise a spike or an ended sale would leave its region's catalog open, at any share above
    // CLOSING_SHARE.
    if (isFading() || (open && superseded)) {
      return load.share() < OPENING_SHARE;
    }
    return load.share() < CLOSING_SHARE
        && (superseded || !open || isNew() || smallSeconds >= CLOSING_SECONDS);
  }

  boolean isNew() {
    return ageSeconds < NEW_SECONDS;
  }

  boolean isNewMajority() {
    return isNew() && load.share() > MAJORITY_SHARE;
  }

  /**
   * Returns whether it may be about to open, or to close.
   *
   * @param changing whether any open sale {@link #isNew}
   */
  boolean isUndecided(boolean changing) {
    return open
        ? load.share() < (changing ? OPENING_SHARE : CLOSING_SHARE) || isFading()
        : ageSeconds < RISING_SECONDS || largeSeconds > 0;
  }

  /**
   * Returns whether it has lost half of its writes just after opening. The shares of a spike's
   * events outlast the spike by up to a second at low rates.
   */
  private boolean isFading() {
    return open
        && openSeconds < NEW_SECONDS
        && load.share() <= MAJORITY_SHARE
        && 2 * load.writeRate() < peakWriteRate;
  }

  boolean isNewAndCredible() {
    return isNew()
        && (load.writeRate() >= SURGE_WRITE_RATE
            ? largeSeconds >= CREDIBLE_SURGE_SECONDS
            : largeSeconds >= CONFIRMATION_SECONDS
                && load.hotSeconds() >= CREDIBLE_SECONDS
                && load.hotSeconds() < NEW_SECONDS);
  }
}
