package io.sunlog.simulator.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.sunlog.core.model.log.LogEntry;
import io.sunlog.core.model.log.WallClockOffset;
import io.sunlog.core.model.message.Message;
import io.sunlog.core.model.support.Timeouts;
import io.sunlog.core.state.context.ProtocolEvent;
import io.sunlog.simulator.cluster.Envelope;
import java.util.List;
import org.junit.jupiter.api.Test;

class WallTimeTest extends Scenario {
  @Test
  void feedFollowsTheLeadersClockAlthoughFewBatchesCarryIt() {
    startCluster();
    getReplica(TOKYO_1).setClockRate(1);
    List<Envelope> appends =
        recordMessages(
            envelope ->
                envelope.recipient() == SEOUL && envelope.message() instanceof Message.Append);
    long expectedOffsetMillis = measureClockOffset(1);
    startRecordLoad(TOKYO_1, ofMillis(20), 1);

    for (int seat = 2; seat <= 5; seat++) {
      cluster.runFor(ofSeconds(5));
      assertThat(measureClockOffset(seat))
          .isCloseTo(expectedOffsetMillis, within(2 * WallClockOffset.MAX_ERROR_MILLIS));
    }

    assertThat(
            appends.stream()
                .flatMap(envelope -> ((Message.Append) envelope.message()).entries().stream()))
        .hasSizeGreaterThan(900)
        .filteredOn(entry -> entry.getWallTimeMillis() != LogEntry.NO_WALL_TIME)
        .hasSizeBetween(5, 12);
    healAndCheckHistory();
  }

  @Test
  void replicaThatInstallsASnapshotReportsTheSameTimes() {
    builder.setLimits(SmallLimits.LIMITS);
    startCluster();
    getReplica(SEOUL).killProcess();
    startRecordLoad(TOKYO_1, ofMillis(20), 2000);
    cluster.runFor(ofSeconds(10));

    getReplica(SEOUL).startProcess();
    assertThat(cluster.awaitEvent(ProtocolEvent.SNAPSHOT_INSTALLED).replica()).isEqualTo(SEOUL);
    moveLeader(LONDON_1);

    healAndCheckHistory();
    assertThat(cluster.getAppliedEntries())
        .allMatch(applied -> applied.entry().getWallTimeMillis() != LogEntry.NO_WALL_TIME);
  }

  /** Sells {@code seat} at the leader, and returns the entry's wall time minus the true time. */
  private long measureClockOffset(int seat) {
    long submitMillis = cluster.getNowNanos() / Timeouts.MILLISECOND;
    int index = (int) sellSeat(TOKYO_1, seat).getResponse().getIndex();
    return cluster.getAppliedEntries().get(index - 1).entry().getWallTimeMillis() - submitMillis;
  }
}
