package io.sunlog.node.loop;

import io.sunlog.core.model.request.OutcomeListener;
import io.sunlog.core.model.request.Request;
import io.sunlog.core.model.request.RequestSubmitter;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The channel of one event loop. It collects requests until the loop runs its tasks, and calls the
 * listeners there. Outcomes are dropped once the loop has stopped.
 */
final class EventLoopChannel extends QueueingHost implements RequestSubmitter {
  /** After this time a delivery lets the loop serve its other connections. */
  private static final long MAX_DELIVERY_NANOS = Duration.ofMillis(10).toNanos();

  private final Executor eventLoop;
  private final Runnable flushTask = this::flushBatches;
  private final Runnable deliveryTask = this::deliverResults;
  private final Consumer<Runnable> queryRunner = this::scheduleTask;
  private long deliveryStartNanos;

  EventLoopChannel(Ports ports, Executor eventLoop) {
    super(ports);
    this.eventLoop = eventLoop;
  }

  @Override
  public boolean checkCredit(boolean write) {
    return channel.checkCredit(write);
  }

  @Override
  public void submitRequest(Request request, OutcomeListener listener, long requestId) {
    deliverRefusal(channel.addRequest(request, listener, requestId), listener, requestId);
  }

  @Override
  public void recordRefusal(boolean write) {
    ports.counters().recordCallerRefusal(write);
    channel.recordCallerRefusal();
  }

  @Override
  public void recordDiscardedAnswer() {
    channel.recordDiscardedAnswer();
  }

  @Override
  public void scheduleFlush() {
    scheduleTask(flushTask);
  }

  @Override
  public void scheduleDelivery() {
    scheduleTask(deliveryTask);
  }

  @Override
  public boolean shouldYield() {
    return System.nanoTime() - deliveryStartNanos > MAX_DELIVERY_NANOS
        || (eventLoop instanceof MigratableEventLoop loop && loop.isTurnOver());
  }

  /** A lent loop takes no queries, as the protocol thread would wait for their scopes' locks. */
  @Override
  public @Nullable Consumer<Runnable> getQueryRunner() {
    return eventLoop instanceof MigratableEventLoop loop && loop.isLent() ? null : queryRunner;
  }

  private void deliverResults() {
    deliveryStartNanos = System.nanoTime();
    channel.deliverResults();
  }

  private void flushBatches() {
    channel.flushBatches();
    if (!ports.submissions().isEmpty()) {
      ports.wakeUp().run();
    }
  }

  private void scheduleTask(Runnable task) {
    try {
      eventLoop.execute(task);
    } catch (RejectedExecutionException stopped) {
      // The loop has closed its connections, so no listener remains.
    }
  }
}
