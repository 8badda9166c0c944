package io.sunlog.server.grpc;

import io.grpc.Status;
import io.grpc.stub.ServerCallStreamObserver;
import io.sunlog.api.v1.Response;
import io.sunlog.server.security.Caller;
import io.sunlog.server.service.FeedService;
import io.sunlog.server.service.Signal;
import java.time.Duration;
import java.util.concurrent.RejectedExecutionException;

/** Sends a feed stream with flow control. It must be created in the call's handler. */
final class FeedSubscriber implements FeedService.Subscriber {
  /** A client that reads nothing for this long loses its stream, which frees a thread. */
  private static final Duration STALL_TIMEOUT = Duration.ofMinutes(5);

  /** After this time it loses its stream if another client needs the thread. */
  private static final Duration EVICTION_TIMEOUT = Duration.ofSeconds(3);

  private static final Status EVICTED =
      Status.UNAVAILABLE.withDescription("the stream was not read, and another client needs it");

  private final ServerCallStreamObserver<Response> call;
  private final Caller caller;
  private final Signal stateChange = new Signal();
  private boolean firstResponse = true;
  private volatile long waitStartNanos;
  private volatile boolean waiting;
  private volatile boolean evicted;
  private volatile Runnable cancellationListener = () -> {};

  FeedSubscriber(ServerCallStreamObserver<Response> call, Caller caller) {
    this.caller = caller;
    this.call = call;
    call.setOnReadyHandler(stateChange::wakeWaiters);
    call.setOnCancelHandler(
        () -> {
          stateChange.wakeWaiters();
          cancellationListener.run();
        });
    call.setOnCloseHandler(stateChange::wakeWaiters);
  }

  @Override
  public void setCancellationListener(Runnable listener) {
    cancellationListener = listener;
  }

  @Override
  public boolean sendResponse(Response response) {
    // The first response never waits: a refusal is sent from the event loop.
    boolean ready = firstResponse || waitUntilWritable();
    firstResponse = false;
    if (!ready || call.isCancelled() || caller.isRevoked()) {
      return false;
    }
    return writeToCall(() -> call.onNext(response));
  }

  @Override
  public boolean waitUntilWritable() {
    waitStartNanos = System.nanoTime();
    waiting = true;
    boolean signalled =
        stateChange.waitUntil(() -> call.isReady() || call.isCancelled() || evicted, STALL_TIMEOUT);
    waiting = false;
    return signalled && !call.isCancelled() && !evicted;
  }

  @Override
  public boolean evictIfStalled() {
    if (waiting && System.nanoTime() - waitStartNanos >= EVICTION_TIMEOUT.toNanos()) {
      evicted = true;
      stateChange.wakeWaiters();
    }
    return evicted;
  }

  @Override
  public void endStream() {
    if (caller.isRevoked() || evicted) {
      Status status = evicted ? EVICTED : AuthenticationInterceptor.REVOKED;
      writeToCall(() -> call.onError(status.asException()));
    } else {
      writeToCall(call::onCompleted);
    }
  }

  /** Returns false if the server has stopped the connection's event loop. */
  private static boolean writeToCall(Runnable write) {
    try {
      write.run();
      return true;
    } catch (RejectedExecutionException stopped) {
      return false;
    }
  }
}
