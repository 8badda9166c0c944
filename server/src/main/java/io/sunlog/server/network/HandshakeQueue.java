package io.sunlog.server.network;

import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;

/**
 * Starts the TLS handshakes of one event loop, in slices between its polls. A handshake costs as
 * much as dozens of requests, so a poll that ran them all would time out the open connections,
 * whose callers would add more handshakes. The newest starts first, since its caller is still
 * waiting. The cap on connections bounds the queue. See journal/hang-171-handshake-storm.md.
 */
final class HandshakeQueue {
  private static final long MAX_SLICE_NANOS = Duration.ofMillis(2).toNanos();

  private final Executor afterPollExecutor;
  private final LongSupplier clock;
  private final SequencedSet<Runnable> handshakes = new LinkedHashSet<>();
  private boolean scheduled;

  /** {@code clock} returns monotonic nanoseconds. */
  HandshakeQueue(Executor afterPollExecutor, LongSupplier clock) {
    this.afterPollExecutor = afterPollExecutor;
    this.clock = clock;
  }

  void addHandshake(Runnable handshake) {
    handshakes.add(handshake);
    scheduleSlice();
  }

  boolean isEmpty() {
    return handshakes.isEmpty();
  }

  void removeHandshake(Runnable handshake) {
    handshakes.remove(handshake);
  }

  private void scheduleSlice() {
    if (!scheduled && !handshakes.isEmpty()) {
      scheduled = true;
      afterPollExecutor.execute(this::runSlice);
    }
  }

  private void runSlice() {
    long startNanos = clock.getAsLong();
    try {
      while (!handshakes.isEmpty() && clock.getAsLong() - startNanos < MAX_SLICE_NANOS) {
        handshakes.removeLast().run();
      }
    } finally {
      scheduled = false;
      scheduleSlice();
    }
  }
}
