package io.sunlog.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.api.v1.ReplicaStatus;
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
  void sendsEverythingToRestartedGatewayThatHasNoNeighbor() {
    first.health.recordFailure();
    second.health.recordFailure();
    recordProbes(70_000, READY, first);

    assertThat(measurePercentage(first)).isEqualTo(100);
  }

  private static Gateway createGateway(String host) {
    return new Gateway(
        null,
        new ConnectionFactory(Transport.STREAM, endpoint -> 1, null, null, null),
        Endpoint.parseAddress(host + ":1"));
  }

  private void recordProbes(long startMillis, String notReadyReason, Gateway... gateways) {
    ReplicaStatus status =
        ReplicaStatus.newBuilder()
            .setReady(notReadyReason.equals(READY))
            .setNotReadyReason(notReadyReason)
            .build();
    for (Gateway gateway : gateways) {
      gateway.health.recordProbeStart(MILLISECONDS.toNanos(startMillis));
      gateway.health.recordProbeResponse(
          MILLISECONDS.toNanos(startMillis + (gateway.equals(far) ? 200 : 1)), status);
    }
    router.updateRanking();
  }

  private long measurePercentage(Gateway gateway) {
    Call call = new Call(Gateway.GET_STATUS, (request, response) -> {});
    return IntStream.range(0, 100)
        .filter(routingKey -> gateway.equals(router.selectGateway(call, routingKey)))
        .count();
  }
}
