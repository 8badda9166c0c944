package io.sunlog.server.service;

import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.model.support.Timeouts;
import io.sunlog.core.state.ReplicaStatus.PeerStatus;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Sends a backup through one FIFO interface, and measures from its sixth to its 60th second. */
final class BackupRateTest {
  private static final long MAX_BYTES_PER_SECOND = 32 << 20;

  private final DoubleSummaryStatistics rates = new DoubleSummaryStatistics();
  private final DoubleSummaryStatistics queueMillis = new DoubleSummaryStatistics();

  @Test
  void usesMostOfASlowInterfaceWithAShortQueue() {
    runBackup(12.5e6, 0);

    assertThat(rates.getAverage()).isBetween(9e6, 12.5e6);
    assertThat(queueMillis.getAverage()).isLessThan(2);
    assertThat(queueMillis.getMax()).isLessThan(15);
  }

  @Test
  void staysAtTheMaximumOnAFastInterfaceAlthoughOnePeerIsSlow() {
    runBackup(1250e6, 50_000);

    assertThat(rates.getMin()).isEqualTo(rates.getMax()).isEqualTo((double) MAX_BYTES_PER_SECOND);
  }

  private void runBackup(double linkBytesPerSecond, int neighborDelayMicros) {
    BackupRate rate = new BackupRate(MAX_BYTES_PER_SECOND);
    int queueMicros = 0;
    for (int interval = 0; interval < 600; interval++) {
      double overload = rate.getBytesPerSecond() / linkBytesPerSecond - 1;
      queueMicros = Math.max(0, queueMicros + (int) (overload * 100_000));
      rate.updateRate(
          List.of(
              createPeer(0, 0),
              createPeer(1000, queueMicros + neighborDelayMicros),
              createPeer(32_000, queueMicros)),
          0,
          true,
          interval * Timeouts.HEARTBEAT_INTERVAL_NANOS);
      if (interval >= 50) {
        rates.accept(rate.getBytesPerSecond());
        queueMillis.accept(queueMicros / 1e3);
      }
    }
  }

  private static PeerStatus createPeer(int roundTripMicros, int delayMicros) {
    return new PeerStatus(
        true, false, true, roundTripMicros, roundTripMicros + delayMicros, 0, null);
  }
}
