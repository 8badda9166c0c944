package io.sunlog.server.stream;

import java.util.ArrayDeque;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * The followers of one topic on one event loop. They are served in a rotation at a constant rate,
 * since a burst of writes would take the cores from the requests. See journal/paced-fan-out.md.
 */
final class FollowerGroup extends DeliveryLoop.Task {
  /** A follower that is served just before a publication misses this part of a rotation. */
  static final int PUBLICATIONS_PER_ROTATION = 4;

  private final DeliveryLoop loop;
  private final ArrayDeque<Follower> followers = new ArrayDeque<>();
  private final AtomicBoolean wakeUpPending = new AtomicBoolean();
  private int unservedCount;
  private long stepIntervalNanos;
  private long nextStepNanos;

  FollowerGroup(DeliveryLoop loop) {
    this.loop = loop;
    nextStepNanos = loop.getTimeNanos();
  }

  void addFollower(Follower follower) {
    followers.addLast(follower);
  }

  /** Serves each follower once more, within {@code rotationNanos}. Any thread may call it. */
  void wakeFollowers(long rotationNanos) {
    if (!wakeUpPending.getAndSet(true)) {
      loop.executeAction(() -> startRotation(rotationNanos));
    }
  }

  private void startRotation(long rotationNanos) {
    wakeUpPending.set(false);
    // Idle time allows no later burst, and a pause of the loop only a short one.
    long maxLagNanos = hasSteps() ? rotationNanos / PUBLICATIONS_PER_ROTATION : 0;
    nextStepNanos = loop.getTimeNanos() + Math.clamp(getDelayNanos(), -maxLagNanos, rotationNanos);
    unservedCount = followers.size();
    if (hasSteps()) {
      stepIntervalNanos = rotationNanos / unservedCount;
      loop.queueTask(this);
    }
  }

  @Override
  int runStep() {
    unservedCount--;
    nextStepNanos += stepIntervalNanos;
    Follower follower = followers.removeFirst();
    int sentBytes = follower.runStep();
    if (!follower.isClosed()) {
      followers.addLast(follower);
    }
    return sentBytes;
  }

  @Override
  boolean hasSteps() {
    return unservedCount > 0;
  }

  @Override
  long getDelayNanos() {
    return nextStepNanos - loop.getTimeNanos();
  }
}
