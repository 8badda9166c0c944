package io.sunlog.node.metrics;

import io.sunlog.core.context.ProtocolEvent;
import io.sunlog.core.request.Outcome;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;

/** Counts protocol events and unknown outcomes since the start. It is thread-safe. */
public final class NodeCounters {
  private final ConcurrentHashMap<Enum<?>, LongAdder> counts = new ConcurrentHashMap<>();

  public void recordEvent(ProtocolEvent event) {
    getCounter(event).increment();
  }

  /** Counts {@code outcome} if it is {@link Outcome.Unknown}. */
  public void recordOutcome(Outcome outcome) {
    if (outcome instanceof Outcome.Unknown unknown) {
      getCounter(unknown.reason()).increment();
    }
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
