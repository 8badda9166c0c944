package io.sunlog.cli;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;

/**
 * Turns Ctrl-C and SIGTERM into an interrupt of the creating thread, and delays the JVM's exit
 * until that thread has cleaned up and closed the guard.
 */
final class ShutdownGuard implements AutoCloseable {
  private static final Duration CLEANUP_TIMEOUT = Duration.ofSeconds(60);

  private final Thread owner = Thread.currentThread();
  private final CountDownLatch closed = new CountDownLatch(1);

  private volatile boolean shuttingDown;

  ShutdownGuard() {
    Runtime.getRuntime().addShutdownHook(new Thread(this::interruptOwner, "shutdown-guard"));
  }

  boolean isShuttingDown() {
    return shuttingDown;
  }

  @Override
  public void close() {
    closed.countDown();
  }

  private void interruptOwner() {
    if (closed.getCount() > 0) {
      shuttingDown = true;
      owner.interrupt();
      var _ = Uninterruptibles.awaitUninterruptibly(closed, CLEANUP_TIMEOUT);
    }
  }
}
