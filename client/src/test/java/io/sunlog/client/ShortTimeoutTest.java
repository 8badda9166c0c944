package io.sunlog.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

/** The only replica reads ten requests a millisecond, and the client's timeout is 300 ms. */
class ShortTimeoutTest {
  private static final int CAPACITY_PER_MILLISECOND = 10;

  private final SimulatedClient client =
      new SimulatedClient(options -> options.setTimeout(Duration.ofMillis(300)));

  @Test
  void threeTimesTheCapacityGetsMostOfItAndEndsWithTheExcess() {
    client.neighbor.killProcess();
    client.far.killProcess();
    client.leader.readNanos = 1_000_000 / CAPACITY_PER_MILLISECOND;
    client.runLoad(3_000, 3 * CAPACITY_PER_MILLISECOND);

    assertThat(countAnswersOfOneSecond(3 * CAPACITY_PER_MILLISECOND))
        .isGreaterThan(800 * CAPACITY_PER_MILLISECOND);

    client.runLoad(1_000, 1);
    assertThat(countAnswersOfOneSecond(1)).isBetween(990L, 1010L);
  }

  private long countAnswersOfOneSecond(int requestsPerMillisecond) {
    client.resetCounts();
    client.runLoad(1_000, requestsPerMillisecond);
    return client.completions.stream()
        .filter(completion -> completion.response().equals(FakeReplica.OK))
        .count();
  }
}
