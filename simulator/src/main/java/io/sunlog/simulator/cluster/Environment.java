package io.sunlog.simulator.cluster;

import io.sunlog.core.model.quorum.Membership;
import io.sunlog.simulator.invariant.Coverage;
import io.sunlog.simulator.invariant.LogMonitor;
import io.sunlog.simulator.invariant.MachineClock;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.function.Consumer;

/** What all parts of one simulated cluster share. */
final class Environment {
  static final String CLUSTER_ID = "simulation";
  private static final long DIGEST_MULTIPLIER = 0x9e3779b97f4a7c15L;

  final ClusterBuilder options;

  /** Whether the replicas bound the age of their states, as a node always does. */
  boolean staleReadsEnabled;

  final Membership membership;
  final SplittableRandom random;
  final Scheduler scheduler = new Scheduler();
  final Coverage coverage = new Coverage();
  final List<MachineClock> clocks = new ArrayList<>();
  final LogMonitor logs;
  final List<Consumer<ObservedEvent>> eventListeners = new ArrayList<>();
  private long digest;

  Environment(ClusterBuilder options) {
    this.options = options;
    membership = options.topology.membership();
    random = new SplittableRandom(options.seed);
    logs = new LogMonitor(membership, coverage, scheduler::getNowNanos, clocks);
  }

  long getDigest() {
    return digest;
  }

  void addToDigest(long value) {
    digest = (Long.rotateLeft(digest, 23) ^ value ^ scheduler.getNowNanos()) * DIGEST_MULTIPLIER;
  }

  boolean isTracing() {
    return options.trace != null;
  }

  void traceLine(int replica, String text) {
    if (options.trace != null) {
      options.trace.accept(
          String.format(
              Locale.ROOT,
              "%10.6f %-12s %s",
              scheduler.getNowNanos() / 1e9,
              membership.getId(replica),
              text));
    }
  }

  /** Calls the listeners after the present step, before any other simulated time passes. */
  void publishEvent(ObservedEvent event) {
    addToDigest(event.detail().hashCode());
    traceLine(event.replica(), event.kind() + " " + event.detail());
    scheduler.scheduleAction(
        0, () -> List.copyOf(eventListeners).forEach(listener -> listener.accept(event)));
  }
}
