package io.sunlog.simulator.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.simulator.cluster.InventoryRequests;
import org.junit.jupiter.api.Test;

/** HANG-820. Each event has 3.3 MB, and a replica with the small heap keeps 6 MiB. */
class UnequalHeapsTest extends LivenessScenario {
  private static final int EVENT_COUNT = 6;
  private static final long SMALL_HEAP_BYTES = 32 << 20;
  private static final long LARGE_HEAP_BYTES = 1 << 30;

  @Test
  void writesResumeAfterALeaderWithALargerHeapFails() {
    startWithLargeHeapsAtTheFirst(1);
    applyToReplicas(replica -> replica.slowDisk(ofMillis(40), ofMillis(40)), getAllReplicas());
    for (int count = 0; count < 1000; count++) {
      submitWrite(
          TOKYO_1, InventoryRequests.createOrder("event-" + count % EVENT_COUNT, "ann", count));
      cluster.runFor(ofMillis(1));
    }
    cluster.runFor(ofSeconds(2));

    getReplica(TOKYO_1).killProcess();

    assertWritesResume(getReplicasExcept(TOKYO_1));
  }

  @Test
  void twoSmallHeapsDoNotMakeTheOtherReplicasEvict() {
    startWithLargeHeapsAtTheFirst(7);

    assertThat(getReplica(TOKYO_1).getResidentBytes()).isGreaterThan(EVENT_COUNT * 3_000_000L);
  }

  private void startWithLargeHeapsAtTheFirst(int replicaCount) {
    builder
        .setHeapSizes(replica -> replica < replicaCount ? LARGE_HEAP_BYTES : SMALL_HEAP_BYTES)
        .setVolumeSizes(_ -> 1L << 40);
    startCluster();
    for (int number = 0; number < EVENT_COUNT; number++) {
      awaitOk(submitWrite(TOKYO_1, InventoryRequests.createEvent("event-" + number, 10_000_000)));
    }
    cluster.runFor(ofSeconds(2));
  }
}
