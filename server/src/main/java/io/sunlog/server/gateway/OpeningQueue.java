package io.sunlog.server.gateway;

import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Limits the upstream seat streams that await their first response. Each costs a TLS handshake, and
 * thousands at once would all time out together. It is thread-safe, and has at most one opening for
 * each watched event.
 */
final class OpeningQueue {
  static final int MAX_STARTED_OPENINGS = 256;

  private static final Executor DELAYED_EXECUTOR =
      CompletableFuture.delayedExecutor(100, TimeUnit.MILLISECONDS);

  private final Set<Runnable> started = new HashSet<>();
  private final SequencedSet<Runnable> waiting = new LinkedHashSet<>();

  /** Runs {@code opening} now, or when another is removed. */
  void addOpening(Runnable opening) {
    synchronized (this) {
      waiting.add(opening);
    }
    startNextOpening();
  }

  /** Removes an opening that has a response. It may be absent. */
  void removeOpening(Runnable opening) {
    synchronized (this) {
      started.remove(opening);
    }
    startNextOpening();
  }

  /** Starts the next one after a delay, because a timeout cancels most of the waiting ones too. */
  synchronized void cancelOpening(Runnable opening) {
    waiting.remove(opening);
    if (started.remove(opening)) {
      var _ = CompletableFuture.runAsync(this::startNextOpening, DELAYED_EXECUTOR);
    }
  }

  private void startNextOpening() {
    Runnable opening = takeNextOpening();
    if (opening != null) {
      opening.run();
    }
  }

  /** The newest has the most time left before its watchers' timeout. */
  private synchronized @Nullable Runnable takeNextOpening() {
    if (waiting.isEmpty() || started.size() == MAX_STARTED_OPENINGS) {
      return null;
    }
    Runnable opening = waiting.removeLast();
    started.add(opening);
    return opening;
  }
}
