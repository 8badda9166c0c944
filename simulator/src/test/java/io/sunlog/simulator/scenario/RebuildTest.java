package io.sunlog.simulator.scenario;

import static io.sunlog.core.state.context.ProtocolEvent.SNAPSHOT_INSTALLED;
import static io.sunlog.core.state.context.ProtocolEvent.SNAPSHOT_SAVED;
import static io.sunlog.core.state.context.ProtocolEvent.SNAPSHOT_TRANSFER_STARTED;
import static io.sunlog.simulator.scenario.Messages.carriesChunkOf;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.model.message.Message;
import io.sunlog.core.model.message.TransferObject.SnapshotFile;
import io.sunlog.core.model.support.Limits;
import io.sunlog.simulator.cluster.Call;
import io.sunlog.simulator.cluster.ObservedEvent;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * virginia-2 is rebuilt from seoul-1, 176 ms away. Every commit needs seoul-1's acknowledgement,
 * which shares a queue with the snapshot.
 */
class RebuildTest extends Scenario {
  /** 1000 needs a heap of 24 GiB. */
  private static final long MEGABITS_PER_SECOND = Long.getLong("rebuild.megabits", 50);

  private static final int SMALL_STATE_BYTES = 6_000_000;

  private long sentBytes;

  @Test
  void rebuildFillsTheLinkWithAShortQueue() {
    long bytesPerSecond = MEGABITS_PER_SECOND * 125_000;
    long stateBytes = 16 * bytesPerSecond;
    startRebuild(stateBytes, bytesPerSecond, 1 << 20, ofMillis(4));
    Duration usualLatency = findP99Latency(loadCalls);
    int firstCall = loadCalls.size();
    long startNanos = cluster.getNowNanos();
    cluster.runFor(ofSeconds(6));
    long rampBytes = sentBytes;
    int firstSteadyCall = loadCalls.size();

    long endNanos = cluster.awaitEvent(SNAPSHOT_INSTALLED).timeNanos();

    double seconds = (endNanos - startNanos) / 1e9;
    double steadyShare = (stateBytes - rampBytes) / (seconds - 6) / bytesPerSecond;
    Duration steadyLatency = findP99Latency(loadCalls.subList(firstSteadyCall, loadCalls.size()));
    Duration latency = findP99Latency(loadCalls.subList(firstCall, loadCalls.size()));
    System.out.printf(
        " %.0f%% of the link in %.1f s, %.0f%% after 6 s; write p99 %s, %s after 6 s, %s"
            + " before%n",
        100 * stateBytes / seconds / bytesPerSecond,
        seconds,
        100 * steadyShare,
        latency,
        steadyLatency,
        usualLatency);
    assertThat(steadyShare).isGreaterThan(0.8);
    // A queue shows only once it exceeds the jitter, which is 7 ms on this path.
    assertThat(latency).isLessThan(usualLatency.plusMillis(10));
  }

  @Test
  void transferResumesAfterItsSourceHasRestartedWithALaterSnapshot() {
    startSmallRebuild();
    awaitSnapshotsOfSeoul(1);

    getReplica(SEOUL).losePower();
    cluster.runFor(ofSeconds(4));
    getReplica(SEOUL).startProcess();

    assertResumedWithALaterSnapshot();
  }

  @Test
  void transferResumesAfterItsSnapshotHasBeenDeleted() {
    startSmallRebuild();

    network.isolateReplicas(VIRGINIA_2);
    cluster.runFor(ofSeconds(10));
    awaitSnapshotsOfSeoul(1);
    network.healLink(VIRGINIA_2, SEOUL);
    network.healLink(VIRGINIA_2, TOKYO_1);

    assertResumedWithALaterSnapshot();
  }

  @Test
  void sourceThatStaysDownIsReplaced() {
    startSmallRebuild();

    getReplica(SEOUL).losePower();

    assertThat(cluster.awaitEvent(SNAPSHOT_TRANSFER_STARTED).detail()).endsWith("from tokyo-1");
    healAndCheckHistory();
  }

  private void startSmallRebuild() {
    startRebuild(SMALL_STATE_BYTES, 250_000, 32 << 10, ofMillis(100));
    pollUntil("two thirds of the snapshot", () -> sentBytes > 2 * SMALL_STATE_BYTES / 3);
  }

  private void assertResumedWithALaterSnapshot() {
    cluster.awaitEvent(SNAPSHOT_INSTALLED);
    assertThat(getEvents(SNAPSHOT_TRANSFER_STARTED))
        .map(ObservedEvent::detail)
        .hasSize(2)
        .doesNotHaveDuplicates()
        .allMatch(detail -> detail.endsWith("from seoul-1"));
    assertThat(sentBytes).isLessThan(SMALL_STATE_BYTES * 5 / 4);
    getReplica(VIRGINIA_2).losePower();
    healAndCheckHistory();
    assertThat(getReplica(VIRGINIA_2).getStopReason()).isNull();
  }

  /** Returns once the transfer has started. */
  private void startRebuild(
      long stateBytes, long bytesPerSecond, int snapshotIntervalBytes, Duration writeInterval) {
    builder.setStateMachines(
        replica -> new PaddedInventoryFactory(replica == SEOUL ? stateBytes : 0));
    builder.setLimits(new Limits.Builder().setSnapshotIntervalBytes(snapshotIntervalBytes).build());
    builder.setSegmentBytes(1 << 20);
    startCluster();
    getReplica(VIRGINIA_2).killProcess();
    startRecordLoad(TOKYO_1, writeInterval, 2000);
    awaitSnapshotsOfSeoul(3);
    network.capBandwidth(SEOUL, bytesPerSecond, ofSeconds(1));
    network.capBandwidth(VIRGINIA_2, bytesPerSecond, ofSeconds(1));
    for (int peer : getReplicasExcept(VIRGINIA_2, SEOUL, TOKYO_1)) {
      network.cutLink(VIRGINIA_2, peer);
    }
    network.dropMessages(
        envelope -> {
          if (carriesChunkOf(SnapshotFile.class).test(envelope)) {
            sentBytes += ((Message.Chunk) envelope.message()).data().length;
          }
          return false;
        });
    getReplica(VIRGINIA_2).wipeDisk();
    getReplica(VIRGINIA_2).startProcess();
    assertThat(cluster.awaitEvent(SNAPSHOT_TRANSFER_STARTED).detail()).endsWith("from seoul-1");
  }

  private void awaitSnapshotsOfSeoul(int count) {
    int total = Collections.frequency(getReporters(SNAPSHOT_SAVED), SEOUL) + count;
    pollUntil(
        "snapshots", () -> Collections.frequency(getReporters(SNAPSHOT_SAVED), SEOUL) >= total);
  }

  private static Duration findP99Latency(List<Call> calls) {
    List<Duration> latencies =
        calls.stream().filter(Call::isDone).map(Call::getLatency).sorted().toList();
    return latencies.get(latencies.size() * 99 / 100);
  }
}
