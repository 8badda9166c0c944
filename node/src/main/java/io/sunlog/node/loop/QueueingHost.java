package io.sunlog.node.loop;

import io.sunlog.core.gateway.ChannelHost;
import io.sunlog.core.gateway.PendingBatch;
import io.sunlog.core.gateway.RequestChannel;
import io.sunlog.core.model.request.Outcome;
import io.sunlog.core.model.request.OutcomeListener;
import io.sunlog.core.model.request.Request;
import io.sunlog.node.metrics.NodeCounters;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The part of a channel's host that leads to the protocol thread. */
abstract class QueueingHost implements ChannelHost {
  /**
   * What all channels of a node share.
   *
   * @param wakeUp wakes the protocol thread
   */
  record Ports(
      Function<ChannelHost, RequestChannel> channelFactory,
      SubmissionQueue submissions,
      Runnable wakeUp,
      NodeCounters counters,
      WriteTrace trace,
      Consumer<RuntimeException> failureLogger) {}

  final Ports ports;
  final RequestChannel channel;

  QueueingHost(Ports ports) {
    this.ports = ports;
    channel = ports.channelFactory().apply(this);
  }

  /** The protocol thread is woken once for all batches of a flush. */
  @Override
  public final void submitBatch(PendingBatch batch) {
    ports.submissions().addBatch(batch);
  }

  @Override
  public final void submitControlRequest(Request.Control request, Consumer<Outcome> callback) {
    ports.submissions().addControlRequest(request, callback);
    ports.wakeUp().run();
  }

  @Override
  public final void recordUnknownOutcome(Outcome outcome) {
    ports.counters().recordOutcome(outcome);
  }

  @Override
  public final void recordBatchStage(BatchStage stage, long number, int commandCount) {
    ports.trace().recordBatch(stage, number, commandCount);
  }

  @Override
  public final void handleListenerFailure(RuntimeException failure) {
    ports.failureLogger().accept(failure);
  }

  /** Passes {@code refusal}, unless it is null, to {@code listener}. */
  final void deliverRefusal(@Nullable Outcome refusal, OutcomeListener listener, long requestId) {
    try {
      if (refusal != null) {
        listener.handleOutcome(requestId, 0, refusal);
      }
    } catch (RuntimeException failure) {
      handleListenerFailure(failure);
    }
  }
}
