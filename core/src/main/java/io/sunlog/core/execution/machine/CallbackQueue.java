package io.sunlog.core.execution.machine;

import java.util.ArrayList;
import java.util.List;

/**
 * Carries callbacks from the executing threads to the protocol thread. Each piece of work that the
 * protocol thread has queued adds at most three, and one for each scope that it lacks, which bounds
 * the queue.
 */
public final class CallbackQueue {
  private final List<Runnable> callbacks = new ArrayList<>();

  public synchronized void addCallback(Runnable callback) {
    callbacks.add(callback);
  }

  /** Runs the callbacks in the order of their arrival. Only the protocol thread calls it. */
  public void runCallbacks() {
    takeCallbacks().forEach(Runnable::run);
  }

  private synchronized List<Runnable> takeCallbacks() {
    if (callbacks.isEmpty()) {
      return List.of();
    }
    List<Runnable> taken = List.copyOf(callbacks);
    callbacks.clear();
    return taken;
  }
}
