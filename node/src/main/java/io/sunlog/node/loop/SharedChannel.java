package io.sunlog.node.loop;

import io.sunlog.core.model.request.Outcome;
import io.sunlog.core.model.request.OutcomeListener;
import io.sunlog.core.model.request.Request;
import java.util.function.Consumer;

/**
 * The channel of all threads without an event loop. They encode their requests under a lock. The
 * protocol thread closes the batches once in each iteration, and runs the callbacks.
 */
final class SharedChannel extends QueueingHost {
  private volatile boolean flushDue;
  private volatile boolean deliveryDue;
  private volatile boolean closed;

  SharedChannel(Ports ports) {
    super(ports);
  }

  /** Calls {@code callback} exactly once. Any thread may call it. */
  void submitRequest(Request request, Consumer<Outcome> callback) {
    OutcomeListener listener = (_, _, outcome) -> callback.accept(outcome);
    Outcome refusal;
    synchronized (this) {
      refusal = channel.addRequest(request, listener, 0);
    }
    deliverRefusal(refusal, listener, 0);
    if (closed) {
      close();
    }
  }

  @Override
  public void scheduleFlush() {
    flushDue = true;
    ports.wakeUp().run();
  }

  @Override
  public void scheduleDelivery() {
    deliveryDue = true;
    ports.wakeUp().run();
  }

  boolean isFlushDue() {
    return flushDue;
  }

  boolean isDeliveryDue() {
    return deliveryDue;
  }

  synchronized void flushBatches() {
    flushDue = false;
    channel.flushBatches();
  }

  void deliverResults() {
    deliveryDue = false;
    channel.deliverResults();
  }

  /** Runs the remaining callbacks, after the {@link SubmissionQueue} has been closed. */
  void close() {
    closed = true;
    flushBatches();
    deliverResults();
  }
}
