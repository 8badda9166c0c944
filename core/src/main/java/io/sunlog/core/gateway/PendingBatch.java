package io.sunlog.core.gateway;

import io.sunlog.core.execution.StateLoads;
import io.sunlog.core.model.message.Message;
import io.sunlog.core.model.quorum.Membership;
import io.sunlog.core.model.request.Outcome;
import io.sunlog.core.model.request.PendingResults;
import io.sunlog.core.model.request.ResultBatch;
import io.sunlog.core.model.request.ResultSink;
import java.util.BitSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A batch that a gateway holds until each of its requests has an outcome. A {@link RequestChannel}
 * creates it, the protocol thread owns it, and any thread may deliver its results.
 */
public abstract sealed class PendingBatch implements ResultSink
    permits PendingCommandBatch, PendingQueryBatch {
  private final ResultSink clientSink;

  // Set at the admission, before another thread can have a result.
  long id;
  long arrivalNanos;
  @Nullable Mailbox<Delivery> deliveries;

  /** How long a proxied batch had waited at its own gateway. It counts toward the timeout. */
  long inheritedAgeNanos;

  /** Null for a batch of this replica's own clients. */
  @Nullable ProxyOrigin proxyOrigin;

  int attemptCount;
  long attemptNanos;
  long attemptTerm;
  int attemptExecutor = Membership.NO_REPLICA;

  /** Whether this replica has started to execute the batch itself. */
  boolean startedLocally;

  /** Whether it has {@link io.sunlog.core.model.request.Request.Read#stale} reads. */
  boolean stale;

  /** The number of outcomes that the protocol thread has seen. */
  int outcomeCount;

  private boolean blocked;

  /** Tells the protocol thread that {@code results} were delivered. */
  record Delivery(PendingBatch batch, ResultBatch results) {}

  PendingBatch(ResultSink clientSink) {
    this.clientSink = clientSink;
  }

  public abstract PendingResults getResults();

  public abstract int getRequestCount();

  /** Starts the loads that the requests will need. */
  public abstract void prefetchState(StateLoads loads);

  abstract long getSizeBytes();

  abstract Message createProxyMessage(long nowNanos);

  /**
   * Gives an unknown outcome to the requests whose callers have left. An earlier copy of such a
   * write may still take effect.
   */
  final void dropAbandonedRequests() {
    BitSet positions = clientSink.findAbandonedPositions();
    if (!positions.isEmpty()) {
      getResults().completePositions(positions, new Outcome.Unknown(Outcome.Reason.TIMEOUT));
    }
  }

  /** Returns whether it has had to wait for one of the {@link BlockedGrants}, or needs loads. */
  final boolean isBlocked() {
    return blocked;
  }

  final void markBlocked() {
    blocked = true;
    if (clientSink instanceof Waiters waiters) {
      waiters.markBlocked();
    }
  }

  /** Returns whether no caller waits for any request. */
  final boolean isAbandoned() {
    BitSet awaited = getResults().copyUnansweredPositions();
    awaited.andNot(clientSink.findAbandonedPositions());
    return awaited.isEmpty();
  }

  @Override
  public final void acceptResults(ResultBatch results) {
    if (deliveries != null) {
      deliveries.addItem(new Delivery(this, results), results.countAnswerBytes());
    }
    clientSink.acceptResults(results);
  }

  /** The gateway retains all batches' results until its next flush, refused ones included. */
  @Override
  public final boolean isFull() {
    return (deliveries != null && deliveries.isFull()) || clientSink.isFull();
  }

  @Override
  public final @Nullable Consumer<Runnable> getQueryRunner() {
    return clientSink.getQueryRunner();
  }
}
