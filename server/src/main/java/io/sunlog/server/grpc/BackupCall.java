package io.sunlog.server.grpc;

import io.grpc.stub.ServerCallStreamObserver;
import io.sunlog.api.v1.Response;
import io.sunlog.server.security.Caller;
import io.sunlog.server.service.BackupService;
import io.sunlog.server.service.Signal;
import java.time.Duration;
import java.util.concurrent.RejectedExecutionException;

/** Sends a backup with flow control. It must be created in the call's handler. */
final class BackupCall implements BackupService.Receiver {
  /** A client that reads nothing for this long loses its stream, which frees the thread. */
  private static final Duration STALL_TIMEOUT = Duration.ofMinutes(5);

  private final ServerCallStreamObserver<Response> call;
  private final Caller caller;
  private final Signal stateChange = new Signal();
  private boolean firstResponse = true;

  BackupCall(ServerCallStreamObserver<Response> call, Caller caller) {
    this.caller = caller;
    this.call = call;
    call.setOnReadyHandler(stateChange::wakeWaiters);
    call.setOnCancelHandler(stateChange::wakeWaiters);
    call.setOnCloseHandler(stateChange::wakeWaiters);
  }

  @Override
  public boolean sendResponse(Response response) {
    // The first response never waits: a refusal is sent from the event loop.
    boolean ready =
        firstResponse
            || stateChange.waitUntil(() -> call.isReady() || call.isCancelled(), STALL_TIMEOUT);
    firstResponse = false;
    if (!ready || call.isCancelled() || caller.isRevoked()) {
      return false;
    }
    return writeToCall(() -> call.onNext(response));
  }

  @Override
  public void endStream() {
    if (caller.isRevoked()) {
      writeToCall(() -> call.onError(AuthenticationInterceptor.REVOKED.asException()));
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
