package io.sunlog.simulator.scenario;

import static io.sunlog.core.state.context.ProtocolEvent.ELECTION_WON;
import static io.sunlog.core.state.context.ProtocolEvent.HANDOFF_COMPLETED;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;

import io.sunlog.core.model.request.Request;
import io.sunlog.core.tuning.TuningPolicy;
import io.sunlog.simulator.cluster.Call;
import io.sunlog.simulator.cluster.InventoryRequests;
import java.time.Duration;
import java.util.Arrays;
import org.junit.jupiter.api.BeforeEach;

/** A {@link Scenario} that measures the gaps between successful writes while a fault lasts. */
abstract class LivenessScenario extends Scenario {
  static final Duration MAX_WRITE_GAP = ofSeconds(10);

  /** The bytes a second of 1 Mbit/s. */
  static final int MEGABIT = 125_000;

  private static final Duration PROBE_INTERVAL = ofMillis(200);

  @BeforeEach
  void useLargeSegments() {
    builder.setSegmentBytes(1 << 20);
  }

  /**
   * Writes through {@code gateways} for {@code duration}, and returns the longest time for which
   * one of them acknowledged none.
   */
  Duration measureLongestWriteGap(Duration duration, int... gateways) {
    long endNanos = cluster.getNowNanos() + duration.toNanos();
    long[] lastSuccessNanos = new long[REPLICA_COUNT];
    Arrays.fill(lastSuccessNanos, cluster.getNowNanos());
    long longestGapNanos = 0;
    while (cluster.getNowNanos() < endNanos) {
      for (int gateway : gateways) {
        Call probe = submitWrite(gateway, InventoryRequests.appendRecord(1));
        probe.setCallback(
            () -> {
              if (probe.isOk()) {
                lastSuccessNanos[gateway] = cluster.getNowNanos();
              }
            });
      }
      cluster.runFor(PROBE_INTERVAL);
      for (int gateway : gateways) {
        longestGapNanos =
            Math.max(longestGapNanos, cluster.getNowNanos() - lastSuccessNanos[gateway]);
      }
    }
    return Duration.ofNanos(longestGapNanos);
  }

  /** Sets the extra round trip between {@code replica} and each of {@code peers}. */
  void delayLinks(int extraMillis, int replica, int... peers) {
    for (int peer : peers) {
      network.delayOneWay(replica, peer, ofMillis(extraMillis).dividedBy(2));
      network.delayOneWay(peer, replica, ofMillis(extraMillis).dividedBy(2));
    }
  }

  void cutLinks(int replica, int... peers) {
    Arrays.stream(peers).forEach(peer -> network.cutLink(replica, peer));
  }

  int countLeaderChanges() {
    return getEvents(ELECTION_WON).size() + getEvents(HANDOFF_COMPLETED).size();
  }

  void changePolicy(TuningPolicy.Setting setting, int value) {
    awaitOk(cluster.submitRequest(SEOUL, new Request.ChangePolicy(setting, value)));
  }
}
