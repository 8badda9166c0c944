package io.sunlog.cli.logging;

import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.filter.Filter;
import ch.qos.logback.core.spi.FilterReply;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Limits the lines of each logger that serves connections. A caller can cause them at will, and
 * gRPC logs a stack trace for each malformed frame or message.
 */
final class ConnectionLogFilter extends Filter<ILoggingEvent> {
  static final int MAX_LINES_PER_INTERVAL = 10;
  static final Duration INTERVAL = Duration.ofMinutes(1);

  private static final List<String> LOGGER_PREFIXES =
      List.of(
          "io.grpc.",
          "io.netty.",
          "io.sunlog.server.http.HttpConnection",
          "io.sunlog.server.network.MemoryAccount");

  private final Map<String, LineCount> countsByLogger = new ConcurrentHashMap<>();

  private record LineCount(long intervalNumber, long count) {
    LineCount addCount(LineCount next) {
      return next.intervalNumber == intervalNumber
          ? new LineCount(intervalNumber, count + next.count)
          : next;
    }
  }

  @Override
  public FilterReply decide(ILoggingEvent event) {
    String loggerName = event.getLoggerName();
    if (LOGGER_PREFIXES.stream().noneMatch(loggerName::startsWith)) {
      return FilterReply.NEUTRAL;
    }
    LineCount line = new LineCount(event.getTimeStamp() / INTERVAL.toMillis(), 1);
    long count = countsByLogger.merge(loggerName, line, LineCount::addCount).count();
    return count <= MAX_LINES_PER_INTERVAL ? FilterReply.NEUTRAL : FilterReply.DENY;
  }
}
