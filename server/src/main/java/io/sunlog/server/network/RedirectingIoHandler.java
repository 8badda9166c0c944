package io.sunlog.server.network;

import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoRegistration;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** The I/O handler of an event loop that does not always wait in it. */
final class RedirectingIoHandler implements IoHandler {
  private static final IoHandlerContext NON_BLOCKING =
      new IoHandlerContext() {
        @Override
        public boolean canBlock() {
          return false;
        }

        @Override
        public long delayNanos(long currentTimeNanos) {
          return 0;
        }

        @Override
        public long deadlineNanos() {
          return -1;
        }
      };

  private final IoHandler delegate;
  private final BooleanSupplier deferring;
  private volatile @Nullable Runnable wakeUp;

  /** While {@code deferring} is true, the sockets' events are left for a later poll. */
  RedirectingIoHandler(IoHandler delegate, BooleanSupplier deferring) {
    this.delegate = delegate;
    this.deferring = deferring;
  }

  /** Makes a new task call {@code wakeUp}. With null, it ends a wait for the sockets again. */
  void redirectWakeUps(@Nullable Runnable wakeUp) {
    this.wakeUp = wakeUp;
  }

  /** Returns the number of events. */
  int pollWithoutBlocking() {
    return delegate.run(NON_BLOCKING);
  }

  @Override
  public int run(IoHandlerContext context) {
    return delegate.run(context);
  }

  @Override
  public void wakeup() {
    Runnable redirected = wakeUp;
    if (redirected == null) {
      delegate.wakeup();
    } else {
      redirected.run();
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
    return new PersistentRegistration(delegate.register(new DeferringIoHandle(handle, deferring)));
  }

  @Override
  public boolean isCompatible(Class<? extends IoHandle> handleType) {
    return delegate.isCompatible(handleType);
  }
}
