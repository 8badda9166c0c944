package io.sunlog.server.service;

import io.sunlog.api.v1.Response;
import io.sunlog.server.translation.Responses;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Hands one connection's replies from any thread to its event loop, with one task for all that have
 * queued. The owner bounds their number by limiting its requests in flight. Their size is bounded
 * here: past the limit, large replies are replaced with "overloaded".
 */
public final class ReplyQueue {
  private static final long MAX_QUEUED_BYTES = 32L << 20;

  private final Executor eventLoop;
  private final Runnable drainTask;
  private final Queue<QueuedReply> replies = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean drainScheduled = new AtomicBoolean();
  private final AtomicLong queuedBytes = new AtomicLong();

  private record QueuedReply(long requestId, Reply reply) {}

  /** {@code listener} runs on {@code eventLoop} after replies were added. */
  public ReplyQueue(Executor eventLoop, Runnable listener) {
    this.eventLoop = eventLoop;
    drainTask =
        () -> {
          drainScheduled.set(false);
          listener.run();
        };
  }

  /** Adds a reply. Any thread may call it. */
  public void addReply(long requestId, Reply reply) {
    Reply queued = reply;
    if (reply.byteCount() > 0 && queuedBytes.get() > MAX_QUEUED_BYTES) {
      queued =
          Reply.wrapResponse(
              Responses.createUnknown(
                  Responses.OVERLOADED,
                  "this connection has more than "
                      + MAX_QUEUED_BYTES
                      + " bytes of unread responses"));
    }
    queuedBytes.addAndGet(queued.byteCount());
    replies.add(new QueuedReply(requestId, queued));
    if (!drainScheduled.get() && drainScheduled.compareAndSet(false, true)) {
      try {
        eventLoop.execute(drainTask);
      } catch (RejectedExecutionException stopped) {
        // The server is stopping and has closed the connection.
        replies.clear();
      }
    }
  }

  /** Builds and removes the oldest response, or returns null. */
  public @Nullable Response pollResponse() {
    QueuedReply next = replies.poll();
    if (next == null) {
      return null;
    }
    queuedBytes.addAndGet(-next.reply().byteCount());
    return next.reply().builder().get().setRequestId(next.requestId()).build();
  }
}
