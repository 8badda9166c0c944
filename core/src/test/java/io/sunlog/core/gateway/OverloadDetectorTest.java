package io.sunlog.core.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.model.clock.ClockReading;
import io.sunlog.core.model.request.Request;
import io.sunlog.core.model.support.Timeouts;
import org.junit.jupiter.api.Test;

class OverloadDetectorTest {
  private final ChannelFixture fixture = new ChannelFixture();
  private final OverloadDetector detector =
      new OverloadDetector(fixture.context, fixture.replica.local(), fixture.intake);

  /** 5,000 requests a second arrive, while the late answers still show a demand of 100. */
  @Test
  void growingQueueIsAnOverloadOnlyOnceARequestHasWaitedOneSecond() {
    for (int ageMillis = 100; ageMillis <= 1000; ageMillis += 100) {
      sampleInterval(ageMillis);
      assertThat(detector.isOverloaded()).as("overloaded after %d ms", ageMillis).isFalse();
    }

    sampleInterval(1100);

    assertThat(detector.isOverloaded()).isTrue();
  }

  @Test
  void fewAnswersInTheSecondAfterAnElectionAreNoOverload() {
    for (int ageMillis = 100; ageMillis <= 1700; ageMillis += 100) {
      if (ageMillis == 500) {
        fixture.replica.mutable().terms().observeTerm(2);
      }
      sampleInterval(ageMillis);
      assertThat(detector.isOverloaded()).as("overloaded after %d ms", ageMillis).isFalse();
    }

    sampleInterval(1800);

    assertThat(detector.isOverloaded()).isTrue();
  }

  private void sampleInterval(int oldestAgeMillis) {
    for (int count = 0; count < 500; count++) {
      fixture.addRequest(new Request.Read(new byte[1]));
    }
    fixture.channel.flushBatches();
    long ageNanos = oldestAgeMillis * Timeouts.MILLISECOND;
    fixture.context.advanceClocks(new ClockReading(ageNanos, ageNanos));
    detector.recordAnswers(/* writes= */ false, AdmissionGate.computeWork(10, 10), ageNanos);
    detector.sampleLoad(ageNanos, /* leaderReachable= */ true);
  }
}
