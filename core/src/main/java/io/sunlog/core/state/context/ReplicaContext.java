package io.sunlog.core.state.context;

import static io.sunlog.core.model.support.Invariants.checkInvariant;

import io.sunlog.core.model.clock.ClockReading;
import io.sunlog.core.model.clock.LogClock;
import io.sunlog.core.model.clock.MedianWallClock;
import io.sunlog.core.model.clock.ReplicaTime;
import io.sunlog.core.model.disk.DiskRequest;
import io.sunlog.core.model.message.Message;
import io.sunlog.core.model.quorum.Membership;
import io.sunlog.core.model.support.Limits;
import io.sunlog.core.model.support.ReplicaSets;
import io.sunlog.core.model.support.Timeouts;
import io.sunlog.core.tuning.TuningPolicy;
import java.util.random.RandomGenerator;

/** What all parts of one replica share: its identity, the present time and its outputs. */
public final class ReplicaContext {
  private final ReplicaOptions options;
  private final RandomGenerator random;
  private final Effects effects;
  private final LogClock logClock;
  private final MedianWallClock medianWallClock;
  private ReplicaTime time;
  private long wallTimeMillis;
  private boolean flushRequested;
  private long flushDeadlineNanos;

  public ReplicaContext(
      ReplicaOptions options, RandomGenerator random, Effects effects, ClockReading now) {
    this.options = options;
    this.random = random;
    this.effects = effects;
    logClock = new LogClock(options.membership().getReplicaCount());
    medianWallClock = new MedianWallClock(options.self(), options.membership().getReplicaCount());
    time = ReplicaTime.startAt(now);
    wallTimeMillis = now.wallTimeMillis();
  }

  /** Measures the time since an event. */
  public final class Stopwatch {
    private boolean started;
    private long startNanos;

    private Stopwatch() {}

    public void restart() {
      started = true;
      startNanos = getNowNanos();
    }

    /** Returns the time since the last restart, or {@link Long#MAX_VALUE} if there was none. */
    public long getElapsedNanos() {
      return started ? getNowNanos() - startNanos : Long.MAX_VALUE;
    }

    public boolean hasElapsed(long timeoutNanos) {
      return getElapsedNanos() >= timeoutNanos;
    }

    /** Restarts, and returns true, if {@code intervalNanos} have elapsed. */
    public boolean restartIfElapsed(long intervalNanos) {
      boolean elapsed = hasElapsed(intervalNanos);
      if (elapsed) {
        restart();
      }
      return elapsed;
    }

    /**
     * Returns whether {@code intervalNanos} have elapsed, and otherwise requests a flush for when
     * they have. Call it during a flush.
     */
    public boolean hasElapsedOrRequestFlush(long intervalNanos) {
      boolean elapsed = hasElapsed(intervalNanos);
      if (!elapsed) {
        requestFlushBy(startNanos + intervalNanos);
      }
      return elapsed;
    }
  }

  /** Returns a stopwatch on which every timeout has elapsed. */
  public Stopwatch createStopwatch() {
    return new Stopwatch();
  }

  /** Returns a stopwatch that starts now. */
  public Stopwatch startStopwatch() {
    Stopwatch stopwatch = new Stopwatch();
    stopwatch.restart();
    return stopwatch;
  }

  /** A wait on the capped clock, which a clock that steps or is slewed cannot shorten. */
  public final class MinimumWait {
    private long endNanos;

    private MinimumWait() {}

    public void restart(long durationNanos) {
      endNanos = time.cappedNanos() + durationNanos;
    }

    /** Restarts the wait, unless more than {@code durationNanos} remain. */
    public void extendTo(long durationNanos) {
      restart(Math.max(durationNanos, getRemainingNanos()));
    }

    public long getRemainingNanos() {
      return Math.max(0, endNanos - time.cappedNanos());
    }

    public boolean hasEnded() {
      return getRemainingNanos() == 0;
    }
  }

  /** Starts a wait on whose length safety depends. A pause of the process does not count. */
  public MinimumWait startMinimumWait(long durationNanos) {
    MinimumWait wait = new MinimumWait();
    wait.restart(durationNanos);
    return wait;
  }

  public void advanceClocks(ClockReading now) {
    long previousNanos = time.cappedNanos();
    time = time.advanceTo(now);
    long stepNanos = time.cappedNanos() - previousNanos;
    logClock.addStep(
        stepNanos,
        now.wallTimeMillis() == 0
            ? stepNanos
            : Math.clamp(now.wallTimeMillis() - wallTimeMillis, 0, Integer.MAX_VALUE)
                * Timeouts.MILLISECOND);
    wallTimeMillis = now.wallTimeMillis();
  }

  /** Returns {@link ClockReading#wallTimeMillis}, on which no decision may depend. */
  public long getWallTimeMillis() {
    return wallTimeMillis;
  }

  public MedianWallClock getMedianWallClock() {
    return medianWallClock;
  }

  /** Returns the wall time that a minority of wrong clocks cannot advance, or 0 if unknown. */
  public long getMedianWallTimeMillis() {
    return medianWallClock.readMillis(wallTimeMillis, time);
  }

  public LogClock getLogClock() {
    return logClock;
  }

  public ReplicaTime getTime() {
    return time;
  }

  /** Returns the boot clock, which times intervals and timeouts. */
  public long getNowNanos() {
    return time.bootNanos();
  }

  /**
   * Asks the host to flush again at {@code deadlineNanos}, unless an input causes an earlier flush.
   * Each flush starts without requests, so deferred work repeats its request in every flush.
   */
  public void requestFlushBy(long deadlineNanos) {
    if (!flushRequested || deadlineNanos - flushDeadlineNanos < 0) {
      flushRequested = true;
      flushDeadlineNanos = deadlineNanos;
    }
  }

  public void clearFlushRequest() {
    flushRequested = false;
  }

  /** Returns the time until the earliest requested flush, or {@link Long#MAX_VALUE} for none. */
  public long getFlushDelayNanos() {
    return flushRequested ? Math.max(0, flushDeadlineNanos - getNowNanos()) : Long.MAX_VALUE;
  }

  public Membership getMembership() {
    return options.membership();
  }

  public int getReplicaCount() {
    return options.membership().getReplicaCount();
  }

  public int getSelf() {
    return options.self();
  }

  /** Returns the set of all replicas but this one. */
  public int getPeerSet() {
    return ReplicaSets.ofAll(getReplicaCount()) & ~ReplicaSets.of(getSelf());
  }

  public String getReplicaId(int replica) {
    return options.membership().getId(replica);
  }

  public long getBootId() {
    return options.bootId();
  }

  public String getSoftwareVersion() {
    return options.softwareVersion();
  }

  public Limits getLimits() {
    return options.limits();
  }

  public boolean isStrictRestart() {
    return options.strictRestart();
  }

  public TuningPolicy getConfiguredPolicy() {
    return options.policy();
  }

  public RandomGenerator getRandom() {
    return random;
  }

  public void sendMessage(int recipient, Message message) {
    multicastMessage(ReplicaSets.of(recipient), message);
  }

  public void multicastMessage(int recipients, Message message) {
    checkInvariant(
        (recipients & ~getPeerSet()) == 0,
        "recipient set %d is not within the peer set %d",
        recipients,
        getPeerSet());
    if (recipients != ReplicaSets.EMPTY) {
      effects.sendMessage(recipients, message);
    }
  }

  public void submitDiskRequest(DiskRequest request) {
    effects.submitDiskRequest(request);
  }

  public void reportEvent(ProtocolEvent event, String detail) {
    effects.reportEvent(event, detail);
  }
}
