package io.sunlog.node.metrics;

import io.sunlog.core.model.request.Outcome;
import io.sunlog.core.state.context.ProtocolEvent;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;

/** Counts protocol events and unknown outcomes since the start. It is thread-safe. */
public final class NodeCounters {
  private final ConcurrentHashMap<Enum<?>, LongAdder> counts = new ConcurrentHashMap<>();
  private final LongAdder expiredSessionCount = new LongAdder();
  private final LongAdder refusedReadCount = new LongAdder();
  private final LongAdder refusedWriteCount = new LongAdder();

  public void recordEvent(ProtocolEvent event) {
    getCounter(event).increment();
  }

  /** Counts {@code outcome} if it is {@link Outcome.Unknown} or {@link Outcome.SessionExpired}. */
  public void recordOutcome(Outcome outcome) {
    if (outcome instanceof Outcome.Unknown unknown) {
      Outcome.Reason reason = unknown.reason();
      getCounter(reason == Outcome.Reason.LIMITED ? Outcome.Reason.OVERLOADED : reason).increment();
    } else if (outcome instanceof Outcome.SessionExpired) {
      expiredSessionCount.increment();
    }
  }

  /** Counts a read or {@code write} that was refused before it reached the gateway. */
  public void recordCallerRefusal(boolean write) {
    (write ? refusedWriteCount : refusedReadCount).increment();
  }

  public long getCallerRefusalCount(boolean write) {
    return (write ? refusedWriteCount : refusedReadCount).sum();
  }

  public long getExpiredSessionCount() {
    return expiredSessionCount.sum();
  }

  public long getEventCount(ProtocolEvent event) {
    return getCounter(event).sum();
  }

  public long getUnknownOutcomeCount(Outcome.Reason reason) {
    return getCounter(reason).sum();
  }

  private LongAdder getCounter(Enum<?> key) {
    return counts.computeIfAbsent(key, _ -> new LongAdder());
  }
}
