package io.sunlog.cli.logging;

import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.spi.LoggingEvent;
import ch.qos.logback.core.spi.FilterReply;
import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** SECURITY-340. */
class ConnectionLogFilterTest {
  private static final int MAX_COUNT = ConnectionLogFilter.MAX_LINES_PER_INTERVAL;

  private final ConnectionLogFilter filter = new ConnectionLogFilter();

  @Test
  void eachConnectionLoggerHasItsOwnLimitInEachInterval() {
    long nextMillis = ConnectionLogFilter.INTERVAL.toMillis();

    assertThat(countAcceptedLines("io.grpc.netty.NettyServerHandler", 0)).isEqualTo(MAX_COUNT);
    assertThat(countAcceptedLines("io.grpc.netty.NettyServerHandler", nextMillis - 1)).isZero();
    assertThat(countAcceptedLines("io.grpc.internal.SerializingExecutor", 0)).isEqualTo(MAX_COUNT);
    assertThat(countAcceptedLines("io.grpc.netty.NettyServerHandler", nextMillis))
        .isEqualTo(MAX_COUNT);
    assertThat(countAcceptedLines("io.sunlog.node.RunningNode", 0)).isEqualTo(1000);
  }

  @Test
  void standardErrorGetsFewLinesOfAFlood() {
    Logger logger = LoggerFactory.getLogger("io.grpc.Flooded");
    PrintStream original = System.err;
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    System.setErr(new PrintStream(output, true, StandardCharsets.UTF_8));
    try {
      IntStream.range(0, 1000).forEach(_ -> logger.warn("Stream Error"));
    } finally {
      System.setErr(original);
    }

    assertThat(output.toString(StandardCharsets.UTF_8).lines())
        .filteredOn(line -> line.contains("Stream Error"))
        .hasSizeBetween(MAX_COUNT, 2 * MAX_COUNT);
  }

  private long countAcceptedLines(String loggerName, long timeMillis) {
    LoggingEvent event = new LoggingEvent();
    event.setLoggerName(loggerName);
    event.setTimeStamp(timeMillis);
    return IntStream.range(0, 1000).filter(_ -> filter.decide(event) != FilterReply.DENY).count();
  }
}
