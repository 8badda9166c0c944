package io.sunlog.bench.run;

import io.sunlog.api.v1.ReplicaStatus;
import io.sunlog.bench.monitor.StatusMonitor;
import io.sunlog.bench.monitor.Timeline;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;

/** Moves a baseline's leader according to a plan, and back after an election. */
final class LeaderOperator implements AutoCloseable {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);
  private static final Duration RETRY_INTERVAL = Duration.ofSeconds(2);
  private static final Duration INITIAL_MOVE_TIMEOUT = Duration.ofSeconds(60);

  /** A transfer stalls writes until its target has caught up, so a lagging replica is no target. */
  private static final long MAX_TARGET_LAG_ENTRIES = 50_000;

  private final LeaderPlan plan;
  private final StatusMonitor monitor;
  private final Timeline timeline;
  private volatile long clockStartNanoTime = System.nanoTime() + Duration.ofDays(365).toNanos();
  private volatile boolean closed;

  LeaderOperator(LeaderPlan plan, StatusMonitor monitor, Timeline timeline) {
    this.plan = plan;
    this.monitor = monitor;
    this.timeline = timeline;
  }

  /** Starts following the plan, and returns when the leader is in the plan's first region. */
  void moveInitialLeader() throws IOException, InterruptedException {
    Thread.ofPlatform().daemon().name("leader-operator").start(this::followPlan);
    String region = plan.getRegion(Long.MIN_VALUE);
    if (monitor
        .awaitMatch(
            status ->
                Optional.of(status)
                    .filter(StatusMonitor::isLeader)
                    .filter(leader -> leader.getRegion().equals(region)),
            INITIAL_MOVE_TIMEOUT)
        .isEmpty()) {
      throw new IOException(
          "the leader did not move to %s within %d s"
              .formatted(region, INITIAL_MOVE_TIMEOUT.toSeconds()));
    }
  }

  void setClockStart(long nanoTime) {
    clockStartNanoTime = nanoTime;
  }

  @Override
  public void close() {
    closed = true;
  }

  private void followPlan() {
    while (!closed) {
      String region = plan.getRegion(System.nanoTime() - clockStartNanoTime);
      boolean requested =
          monitor
              .findLeaderStatus()
              .filter(leader -> !leader.getRegion().equals(region))
              .map(leader -> requestMove(leader, region))
              .orElse(false);
      LockSupport.parkNanos((requested ? RETRY_INTERVAL : POLL_INTERVAL).toNanos());
    }
  }

  private boolean requestMove(ReplicaStatus leader, String region) {
    Optional<ReplicaStatus> target =
        monitor.getStatuses().stream()
            .filter(status -> status.getRegion().equals(region))
            .filter(status -> status.getLeader().equals(leader.getId()))
            .filter(
                status ->
                    leader.getAppliedIndex() - status.getAppliedIndex() < MAX_TARGET_LAG_ENTRIES)
            .max(Comparator.comparingLong(ReplicaStatus::getAppliedIndex));
    target.ifPresent(
        status -> {
          timeline.expectHandoff(status.getId());
          monitor.requestLeaderMove(leader.getId(), status.getId());
        });
    return target.isPresent();
  }
}
