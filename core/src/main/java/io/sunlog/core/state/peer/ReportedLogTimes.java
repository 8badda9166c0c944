package io.sunlog.core.state.peer;

import io.sunlog.core.model.log.LogPosition;
import io.sunlog.core.state.context.ReplicaContext;
import java.util.Comparator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Pairs the log time in a peer's replies with the last entry in its heartbeats. A log time is valid
 * only for that entry, since the next one may set it back.
 */
public final class ReportedLogTimes {
  /** No reply is known to belong to the peer's last entry. */
  public static final long UNKNOWN = -1;

  private record LogEnd(long bootId, LogPosition position) {}

  private final ReplicaContext context;
  private final @Nullable LogEnd[] logEnds;
  private final long[] changeNanos;
  private final long[] replyMillis;

  ReportedLogTimes(ReplicaContext context) {
    this.context = context;
    logEnds = new LogEnd[context.getReplicaCount()];
    changeNanos = new long[logEnds.length];
    replyMillis = new long[logEnds.length];
  }

  /**
   * Records a heartbeat, and returns a log time that its sender had at {@code lastPosition}, or
   * {@link #UNKNOWN}.
   */
  long recordHeartbeat(int peer, long bootId, LogPosition lastPosition) {
    LogEnd logEnd = new LogEnd(bootId, lastPosition);
    if (!logEnd.equals(logEnds[peer])) {
      logEnds[peer] = logEnd;
      changeNanos[peer] = context.getNowNanos();
      replyMillis[peer] = UNKNOWN;
    }
    return replyMillis[peer];
  }

  /** See {@link LogTimeBounds#findSharedLogTime}. */
  long findSharedLogTime(LogPosition position) {
    return IntStream.range(0, logEnds.length)
        .filter(peer -> logEnds[peer] != null && logEnds[peer].position().equals(position))
        .mapToObj(peer -> replyMillis[peer])
        .sorted(Comparator.reverseOrder())
        .skip(context.getMembership().getToleratedFailures())
        .findFirst()
        .orElse(UNKNOWN);
  }

  void recordReply(int peer, long sentNanos, long logTimeMillis) {
    if (sentNanos - changeNanos[peer] >= 0) {
      replyMillis[peer] = logTimeMillis;
    }
  }
}
