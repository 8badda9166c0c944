package io.sunlog.server.service;

import io.sunlog.api.v1.Response;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import org.jspecify.annotations.Nullable;

/**
 * The unsent responses of one connection. The owner bounds their number by limiting its requests in
 * flight. Only the connection's event loop uses it.
 */
public final class ResponseQueue implements ResponseSink {
  static final long MAX_QUEUED_BYTES = 32L << 20;

  private final Executor eventLoop;
  private final Runnable drainTask;
  private final Queue<Response> responses = new ArrayDeque<>(2);
  private boolean drainScheduled;
  private long queuedBytes;

  /** {@code listener} runs as one task of {@code eventLoop} for all responses that were added. */
  public ResponseQueue(Executor eventLoop, Runnable listener) {
    this.eventLoop = eventLoop;
    drainTask =
        () -> {
          drainScheduled = false;
          listener.run();
        };
  }

  @Override
  public void addResponse(Response response) {
    responses.add(response);
    queuedBytes += response.getSerializedSize();
    if (!drainScheduled) {
      drainScheduled = true;
      try {
        eventLoop.execute(drainTask);
      } catch (RejectedExecutionException stopped) {
        // The server is stopping and has closed the connection.
      }
    }
  }

  @Override
  public boolean isFull() {
    return queuedBytes > MAX_QUEUED_BYTES;
  }

  /** Removes the oldest response, or returns null. */
  public @Nullable Response pollResponse() {
    Response response = responses.poll();
    if (response != null) {
      queuedBytes -= response.getSerializedSize();
    }
    return response;
  }
}
