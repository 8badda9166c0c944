package io.sunlog.server.monitoring;

import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.model.log.Epoch;
import io.sunlog.core.model.log.FeedCoverage;
import io.sunlog.core.model.log.LogPosition;
import io.sunlog.core.model.message.Candidacy;
import io.sunlog.core.model.message.DurableWatermark;
import io.sunlog.core.model.message.ElectionState;
import io.sunlog.core.model.message.Message;
import io.sunlog.core.model.message.Telemetry;
import io.sunlog.core.model.message.VoterState;
import io.sunlog.core.tuning.GatewayLoad;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class TrafficTotalsTest {
  @Test
  void gatewaysAddTheirRatesAndWeighTheirLatencies() {
    TrafficTotals busy =
        TrafficTotals.subtractHeartbeats(
            createHeartbeat(1500, 130, 1300), createHeartbeat(1000, 100, 1000));
    TrafficTotals slow =
        TrafficTotals.subtractHeartbeats(
            createHeartbeat(9000, 10, 500), createHeartbeat(8000, 0, 0));

    assertThat(busy.addTotals(slow).describeRegion("north", 1))
        .isEqualTo(
            new TrafficHistory.RegionTraffic(
                "north", 70, 0, 70, 0, 7, 20.0, null, Map.of("leader", 40L)));
    assertThat(busy.addTotals(busy).describeRegion("north", 2).readsPerSecond()).isEqualTo(60);
  }

  @Test
  void restartOrRepeatedHeartbeatGivesNoTotals() {
    Message.Heartbeat earlier = createHeartbeat(1000, 100, 1000);

    assertThat(TrafficTotals.subtractHeartbeats(createHeartbeat(2000, 3, 30), earlier)).isNull();
    assertThat(TrafficTotals.subtractHeartbeats(earlier, earlier)).isNull();
  }

  private static Message.Heartbeat createHeartbeat(long timeMs, long readCount, long latencySumMs) {
    GatewayLoad load =
        new GatewayLoad(
            timeMs * 1_000_000,
            readCount,
            0,
            0,
            readCount,
            latencySumMs * 1000,
            0,
            0,
            0,
            0,
            0,
            0,
            0,
            0);
    return new Message.Heartbeat(
        Epoch.createRoot(1, 1),
        1,
        0,
        /* leader= */ 0,
        0,
        VoterState.VOTER,
        DurableWatermark.NONE,
        LogPosition.ORIGIN,
        /* commitIndex= */ 0,
        LogPosition.ORIGIN,
        false,
        false,
        true,
        true,
        false,
        Candidacy.UNKNOWN_DISTANCE,
        Candidacy.NONE,
        ElectionState.NONE,
        new int[1],
        new int[1],
        0,
        0,
        FeedCoverage.EMPTY,
        /* stateDigest= */ 0,
        new Telemetry(
            load, true, new long[] {readCount, 0, 0, 0}, readCount / 10, 0, null, List.of()));
  }
}
