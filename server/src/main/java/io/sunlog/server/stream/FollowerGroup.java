package io.sunlog.server.stream;

import java.util.ArrayDeque;
import java.util.concurrent.atomic.AtomicBoolean;

/** The followers of one topic on one event loop. They are served in rotation. */
final class FollowerGroup extends DeliveryLoop.Task {
  private final DeliveryLoop loop;
  private final ArrayDeque<Follower> followers = new ArrayDeque<>();
  private final AtomicBoolean wakeUpPending = new AtomicBoolean();
  private int unservedCount;

  FollowerGroup(DeliveryLoop loop) {
    this.loop = loop;
  }

  void addFollower(Follower follower) {
    followers.addLast(follower);
  }

  /** Serves each follower once more. Any thread may call it. */
  void wakeFollowers() {
    if (!wakeUpPending.getAndSet(true)) {
      loop.executeAction(
          () -> {
            wakeUpPending.set(false);
            unservedCount = followers.size();
            if (hasSteps()) {
              loop.queueTask(this);
            }
          });
    }
  }

  @Override
  int runStep() {
    unservedCount--;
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
}
