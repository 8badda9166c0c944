package io.sunlog.server.network;

import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoRegistration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps an event loop from polling its sockets again within the {@link ReadPacer}'s interval.
 * Tasks, which write the replies, run without a delay.
 */
final class PacedIoHandler implements IoHandler {
  private final IoHandler delegate;
  private final ReadPacer pacer;
  private final Supplier<ReadPacer.LoopCounter> currentCounter;
  private volatile @Nullable Thread parkedThread;
  private long nextPollNanos = System.nanoTime();

  PacedIoHandler(
      IoHandler delegate, ReadPacer pacer, Supplier<ReadPacer.LoopCounter> currentCounter) {
    this.currentCounter = currentCounter;
    this.delegate = delegate;
    this.pacer = pacer;
  }

  @Override
  public int run(IoHandlerContext context) {
    long waitNanos = nextPollNanos - System.nanoTime();
    if (waitNanos > 0) {
      // The thread announces its sleep before it checks for tasks, so no wake-up is lost.
      parkedThread = Thread.currentThread();
      if (context.canBlock()) {
        LockSupport.parkNanos(this, waitNanos);
      }
      parkedThread = null;
      if (nextPollNanos - System.nanoTime() > 0) {
        return 0;
      }
    }
    ReadPacer.LoopCounter counter = currentCounter.get();
    long earlierCount = counter.getRequestCount();
    int eventCount = delegate.run(context);
    if (counter.getRequestCount() != earlierCount) {
      long nowNanos = System.nanoTime();
      nextPollNanos = nowNanos + pacer.getIntervalNanos(nowNanos);
    }
    return eventCount;
  }

  @Override
  public void wakeup() {
    Thread thread = parkedThread;
    if (thread == null) {
      delegate.wakeup();
    } else {
      LockSupport.unpark(thread);
    }
  }

  @Override
  public void initialize() {
    delegate.initialize();
  }

  @Override
  public void prepareToDestroy() {
    delegate.prepareToDestroy();
  }

  @Override
  public void destroy() {
    delegate.destroy();
  }

  @Override
  public IoRegistration register(IoHandle handle) throws Exception {
    return delegate.register(handle);
  }

  @Override
  public boolean isCompatible(Class<? extends IoHandle> handleType) {
    return delegate.isCompatible(handleType);
  }
}
