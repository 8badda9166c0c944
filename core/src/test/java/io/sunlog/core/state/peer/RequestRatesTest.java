package io.sunlog.core.state.peer;

import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.tuning.GatewayLoad;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class RequestRatesTest {
  private static final int BUSY_GATEWAY = 0;
  private static final int QUIET_GATEWAY = 1;

  @ParameterizedTest
  @CsvSource({"40000, 32000, 0", "500000, 0, 1600", "500000, 3000, 3000", "500000, 32000, 4000"})
  void inputCollectsWithinTheSlackAndOnlyUnderLoad(
      long readsPerSecond, long slackMicros, long expectedMicros) {
    RequestRates rates = createRates(readsPerSecond);

    assertThat(rates.computeIterationIntervalNanos(QUIET_GATEWAY, slackMicros * 1000))
        .isEqualTo(expectedMicros * 1000);
  }

  @Test
  void gatewayOfASaleHasNoSmallShare() {
    RequestRates rates = createRates(500_000);

    assertThat(rates.hasSmallShare(BUSY_GATEWAY)).isFalse();
    assertThat(rates.hasSmallShare(QUIET_GATEWAY)).isTrue();
  }

  private static RequestRates createRates(long readsPerSecond) {
    RequestRates rates = new RequestRates(2, _ -> true);
    rates.recordLoad(BUSY_GATEWAY, createLoad(readsPerSecond * 19 / 20));
    rates.recordLoad(QUIET_GATEWAY, createLoad(readsPerSecond / 20));
    return rates;
  }

  private static GatewayLoad createLoad(long readCount) {
    return new GatewayLoad(1_000_000_000, readCount, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0);
  }
}
