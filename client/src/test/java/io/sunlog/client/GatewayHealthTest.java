package io.sunlog.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.api.v1.ReplicaStatus;
import org.junit.jupiter.api.Test;

class GatewayHealthTest {
  private static final long MILLISECOND = 1_000_000;

  private static GatewayHealth createProbingHealth(long roundTripMillis) {
    GatewayHealth health = new GatewayHealth();
    health.recordProbeStart(0);
    health.recordProbeResponse(roundTripMillis * MILLISECOND, ReplicaStatus.getDefaultInstance());
    health.recordProbeStart(roundTripMillis * MILLISECOND);
    return health;
  }

  @Test
  void scalesTheLivenessTimeoutWithTheRoundTrip() {
    assertThat(createProbingHealth(1).recordElapsedTime(600 * MILLISECOND)).isTrue();
    assertThat(createProbingHealth(250).recordElapsedTime(1_000 * MILLISECOND)).isFalse();
    assertThat(createProbingHealth(1_000).recordElapsedTime(3_000 * MILLISECOND)).isFalse();
    assertThat(createProbingHealth(1_000).recordElapsedTime(4_000 * MILLISECOND)).isTrue();
  }

  @Test
  void countsAnyResponseAsLiveness() {
    GatewayHealth health = createProbingHealth(1);
    for (int count = 0; count < 100; count++) {
      assertThat(health.recordElapsedTime(400 * MILLISECOND)).isFalse();
      health.recordResponse(count * 400L * MILLISECOND);
    }
    assertThat(health.needsReconnect()).isFalse();
  }

  @Test
  void reconnectsAfterALongSilence() {
    GatewayHealth health = createProbingHealth(1);
    health.recordElapsedTime(6_000 * MILLISECOND);

    assertThat(health.isReachable()).isFalse();
    assertThat(health.needsReconnect()).isTrue();
  }
}
