package io.sunlog.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.api.v1.ReplicaStatus;
import io.sunlog.api.v1.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RouterTest {
  private static final String READY = "";

  private final Gateway first = createGateway("first");
  private final Gateway second = createGateway("second");
  private final Gateway far = createGateway("far");
  private final Router router = new Router(List.of(first, second, far));

  @BeforeEach
  void probeAllGateways() {
    recordProbes(0, READY, first, second, far);
    recordProbes(60_000, READY, first, second, far);
  }

  @Test
  void leavesRegionWithoutLeaderOnlyForGatewayThatWasReadyLater() {
    recordProbes(60_100, "no_leader", first, second);
    assertThat(measurePercentage(far)).isZero();

    recordProbes(60_500, READY, far);
    assertThat(measurePercentage(far)).isEqualTo(100);
  }

  @Test
  void leavesGatewayWithoutLeaderAtOnceForItsNeighbor() {
    recordProbes(60_100, "no_leader", first);

    assertThat(measurePercentage(second)).isEqualTo(100);
  }

  @Test
  void leavesDrainingRegionAtOnce() {
    recordProbes(60_100, "draining", first, second);

    assertThat(measurePercentage(far)).isEqualTo(100);
  }

  @Test
  void raisesShareOfRestartedGatewayGradually() {
    first.health.recordFailure();
    recordProbes(61_000, "learner", first);
    recordProbes(70_000, READY, first);
    assertThat(measurePercentage(first)).isZero();

    recordProbes(72_500, READY, first);
    assertThat(measurePercentage(first)).isBetween(10L, 15L);

    recordProbes(75_000, READY, first);
    assertThat(measurePercentage(first)).isEqualTo(50);
  }

  @Test
  void returnsToRestartedRegionWithinTwoSeconds() {
    first.health.recordFailure();
    second.health.recordFailure();
    recordProbes(70_000, READY, first);
    assertThat(measurePercentage(far)).isGreaterThanOrEqualTo(99);

    recordProbes(71_500, READY, first);
    assertThat(measurePercentage(first)).isBetween(20L, 30L);

    recordProbes(72_000, READY, first);
    assertThat(measurePercentage(first)).isEqualTo(100);
  }

  @Test
  void sendsEverythingToRestartedGatewayIfAllHaveRestarted() {
    List.of(first, second, far).forEach(gateway -> gateway.health.recordFailure());
    recordProbes(67_000, READY, far);
    recordProbes(70_000, READY, far, first);

    assertThat(measurePercentage(first)).isEqualTo(100);
  }

  @Test
  void sendsWritesToNearLeaderAndAsManyReadsToItsNeighbor() {
    recordLeader(second);

    List<Gateway> writeGateways = new ArrayList<>();
    List<Gateway> readGateways = new ArrayList<>();
    for (int routingKey = 0; routingKey < 1000; routingKey++) {
      if (routingKey % 5 == 0) {
        writeGateways.add(router.selectGateway(createWrite(), routingKey));
      } else {
        readGateways.add(router.selectGateway(createRead(), routingKey));
      }
    }

    assertThat(writeGateways).containsOnly(second);
    assertThat(readGateways).filteredOn(first::equals).hasSize(500);
  }

  @Test
  void spreadsWritesIfNoReadsBalanceThem() {
    recordLeader(second);

    assertThat(
            IntStream.range(0, 1000)
                .mapToObj(routingKey -> router.selectGateway(createWrite(), routingKey)))
        .filteredOn(second::equals)
        .hasSize(500 + LeaderAffinity.MAX_IMBALANCE);
  }

  @Test
  void doesNotSendWritesToDistantLeader() {
    recordLeader(far);

    assertThat(router.selectGateway(createWrite(), 0)).isEqualTo(first);
  }

  @Test
  void retriesWriteAtTheLeadersNeighbor() {
    recordLeader(second);
    Call write = createWrite();
    write.lastGateway = second;

    assertThat(router.selectGateway(write, 0)).isEqualTo(first);
    assertThat(router.selectGateway(write, 1)).isEqualTo(first);
  }

  private static Call createRead() {
    return new Call(Gateway.GET_STATUS, (request, response) -> {});
  }

  private static Call createWrite() {
    Request.Builder write = Request.newBuilder();
    write.getCreateOrderBuilder().setEventId("show");
    return new Call(write.build(), (request, response) -> {});
  }

  private void recordLeader(Gateway gateway) {
    recordStatus(
        60_100, ReplicaStatus.newBuilder().setReady(true).setRole("leader").build(), gateway);
  }

  private static Gateway createGateway(String host) {
    return new Gateway(
        null,
        new ConnectionFactory(Transport.STREAM, endpoint -> 1, null, null, null, true, false),
        Endpoint.parseAddress(host + ":1"));
  }

  private void recordProbes(long startMillis, String notReadyReason, Gateway... gateways) {
    ReplicaStatus status =
        ReplicaStatus.newBuilder()
            .setReady(notReadyReason.equals(READY))
            .setNotReadyReason(notReadyReason)
            .build();
    recordStatus(startMillis, status, gateways);
  }

  private void recordStatus(long startMillis, ReplicaStatus status, Gateway... gateways) {
    for (Gateway gateway : gateways) {
      gateway.health.recordProbeStart(MILLISECONDS.toNanos(startMillis));
      gateway.health.recordProbeResponse(
          MILLISECONDS.toNanos(startMillis + (gateway.equals(far) ? 200 : 1)), status);
    }
    router.updateRanking();
  }

  private long measurePercentage(Gateway gateway) {
    Call call = createRead();
    return IntStream.range(0, 100)
        .filter(routingKey -> gateway.equals(router.selectGateway(call, routingKey)))
        .count();
  }
}
