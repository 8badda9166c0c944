package io.sunlog.node.loop;

import io.sunlog.core.Replica;
import io.sunlog.core.gateway.ChannelHost;
import io.sunlog.core.gateway.PendingBatch;
import io.sunlog.core.gateway.RequestChannel;
import io.sunlog.core.model.clock.ClockReading;
import io.sunlog.core.model.request.Outcome;
import io.sunlog.core.model.request.OutcomeListener;
import io.sunlog.core.model.request.Request;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** The channel of a host that runs a replica and its clients on one thread, in simulated time. */
public final class DirectChannel implements ChannelHost {
  private final Replica replica;
  private final Supplier<ClockReading> clocks;
  private final Executor taskScheduler;
  private final Executor queryScheduler;
  private final Executor deliveryScheduler;
  private final RequestChannel channel;

  /**
   * All schedulers must defer their tasks. The replica needs a flush after each of {@code
   * taskScheduler} and {@code queryScheduler}.
   */
  public DirectChannel(
      Replica replica,
      Supplier<ClockReading> clocks,
      Executor taskScheduler,
      Executor queryScheduler,
      Executor deliveryScheduler) {
    this.replica = replica;
    this.clocks = clocks;
    this.taskScheduler = taskScheduler;
    this.queryScheduler = queryScheduler;
    this.deliveryScheduler = deliveryScheduler;
    channel = replica.openChannel(this);
  }

  public void submitRequest(Request request, Consumer<Outcome> callback) {
    submitRequest(request, () -> false, callback);
  }

  /** {@code abandoned} is the request's {@link OutcomeListener#isAbandoned}. */
  public void submitRequest(
      Request request, BooleanSupplier abandoned, Consumer<Outcome> callback) {
    OutcomeListener listener =
        new OutcomeListener() {
          @Override
          public void handleOutcome(long requestId, long sequence, Outcome outcome) {
            callback.accept(outcome);
          }

          @Override
          public boolean isAbandoned() {
            return abandoned.getAsBoolean();
          }
        };
    Outcome refusal = channel.addRequest(request, listener, 0);
    if (refusal != null) {
      deliveryScheduler.execute(() -> callback.accept(refusal));
    }
  }

  @Override
  public void scheduleFlush() {
    taskScheduler.execute(channel::flushBatches);
  }

  @Override
  public void scheduleDelivery() {
    deliveryScheduler.execute(channel::deliverResults);
  }

  @Override
  public Consumer<Runnable> getQueryRunner() {
    return queryScheduler::execute;
  }

  @Override
  public void submitBatch(PendingBatch batch) {
    replica.submitBatch(batch, clocks.get());
  }

  @Override
  public void submitControlRequest(Request.Control request, Consumer<Outcome> callback) {
    replica.submitControlRequest(request, callback, clocks.get());
  }
}
