package io.sunlog.node.loop;

import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.model.clock.ClockReading;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

class ProtocolClockTest {
  private static final long UPTIME_RESOLUTION_NANOS = 10_000_000;

  /** /proc/uptime is CLOCK_BOOTTIME, but a container may offset it, so durations are compared. */
  @Test
  @EnabledOnOs(OS.LINUX)
  void advancesWithTheUptime() throws IOException, InterruptedException {
    long outerStartNanos = readUptimeNanos();
    long startNanos = ProtocolClock.readNanos();
    long innerStartNanos = readUptimeNanos();
    Thread.sleep(100);
    long innerNanos = readUptimeNanos() - innerStartNanos;
    long elapsedNanos = ProtocolClock.readNanos() - startNanos;
    long outerNanos = readUptimeNanos() - outerStartNanos;

    assertThat(elapsedNanos)
        .isBetween(innerNanos - UPTIME_RESOLUTION_NANOS, outerNanos + UPTIME_RESOLUTION_NANOS);
  }

  /** The kernel writes each reading into a heap array, which a collection may move. */
  @Test
  void neitherClockGoesBackAcrossThreadsOrCollections() {
    AtomicReference<ClockReading> published = new AtomicReference<>(ProtocolClock.readClocks());
    IntStream.range(0, 400_000)
        .parallel()
        .forEach(
            count -> {
              if (count % 200_000 == 100_000) {
                System.gc();
              }
              ClockReading earlier = published.get();
              ClockReading later = ProtocolClock.readClocks();
              published.set(later);
              assertThat(later.bootNanos() - earlier.bootNanos()).isNotNegative();
              assertThat(later.rawNanos() - earlier.rawNanos()).isNotNegative();
            });
  }

  private static long readUptimeNanos() throws IOException {
    String uptime = Files.readString(Path.of("/proc/uptime"));
    return new BigDecimal(uptime.substring(0, uptime.indexOf(' '))).movePointRight(9).longValue();
  }
}
