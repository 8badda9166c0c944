package io.sunlog.core.gateway;

import io.sunlog.core.model.clock.CallerTime;
import io.sunlog.core.model.clock.ReplicaTime;
import io.sunlog.core.model.request.OutcomeListener;
import io.sunlog.core.model.request.QueryBatch;
import io.sunlog.core.model.request.Request;
import io.sunlog.core.model.support.Timeouts;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Collects a channel's reads into batches. A batch can use a lease only if all its reads can, so
 * reads share one only if their caller times are similar.
 */
final class QueryCollector {
  /**
   * Bounds the results that one batch holds at a time, and the reads that one conflict test sees.
   */
  static final int MAX_QUERY_COUNT = 256;

  private static final int TARGET_BYTES = 64 << 10;

  /** Bounds the linear search for a read's batch. */
  private static final int MAX_OPEN_BATCH_COUNT = 16;

  /** How far a read's required end of the lease may be from that of its batch's first read. */
  private static final long MAX_LEASE_END_DIFFERENCE_NANOS = 40 * Timeouts.MILLISECOND;

  private static final class OpenBatch {
    final QueryBatch.Builder builder = new QueryBatch.Builder();
    final Waiters waiters;

    /** Barriers have their own batches, as they are not counted as reads. */
    final boolean barriers;

    final boolean stale;

    final @Nullable CallerTime firstTime;
    @Nullable CallerTime combinedTime;

    OpenBatch(Waiters waiters, boolean barriers, boolean stale, @Nullable CallerTime firstTime) {
      this.waiters = waiters;
      this.barriers = barriers;
      this.stale = stale;
      this.firstTime = firstTime;
      combinedTime = firstTime;
    }
  }

  private final GatewayIntake intake;
  private final ResultDispatcher dispatcher;
  private final List<OpenBatch> openBatches = new ArrayList<>();

  QueryCollector(GatewayIntake intake, ResultDispatcher dispatcher) {
    this.intake = intake;
    this.dispatcher = dispatcher;
  }

  /** Adds {@code request}, or returns false if the open batches must be closed first. */
  boolean tryAddRead(
      Request.ReadRequest request, long scope, OutcomeListener listener, long requestId) {
    CallerTime time = request.callerTime();
    if (time != null && !time.isUsableBy(intake.bootId)) {
      time = null;
    }
    OpenBatch batch =
        findOrOpenBatch(
            request instanceof Request.ReadBarrier,
            request instanceof Request.Read read && read.stale(),
            time);
    if (batch == null
        || batch.builder.getCount() == MAX_QUERY_COUNT
        || batch.builder.getSizeBytes() >= TARGET_BYTES) {
      return false;
    }
    if (time != null && batch.combinedTime != null) {
      batch.combinedTime = batch.combinedTime.combineWith(time);
    }
    if (request instanceof Request.Read read) {
      batch.builder.addQuery(read.query(), scope);
    } else {
      batch.builder.addBarrier();
    }
    batch.waiters.addWaiter(
        batch.barriers ? dispatcher.createUncountedListener(listener) : listener, requestId, 0);
    return true;
  }

  void closeBatches(Consumer<PendingBatch> sink) {
    for (OpenBatch batch : openBatches) {
      var pending = new PendingQueryBatch(batch.builder, batch.combinedTime, batch.waiters);
      pending.stale = batch.stale;
      // A stale read takes the same time under every plan of the controller.
      if (!batch.barriers && !batch.stale) {
        boolean hasToken = batch.combinedTime != null;
        intake.loadMeter.recordReads(pending.getRequestCount(), hasToken);
        intake.scopeMeter.recordReads(pending.queries);
      }
      sink.accept(pending);
    }
    openBatches.clear();
  }

  private @Nullable OpenBatch findOrOpenBatch(
      boolean barrier, boolean stale, @Nullable CallerTime time) {
    for (OpenBatch batch : openBatches) {
      if (batch.barriers == barrier
          && batch.stale == stale
          && (batch.firstTime == null
              ? time == null
              : time != null && areSimilar(batch.firstTime, time))) {
        return batch;
      }
    }
    if (openBatches.size() == MAX_OPEN_BATCH_COUNT) {
      return null;
    }
    openBatches.add(new OpenBatch(new Waiters(dispatcher), barrier, stale, time));
    return openBatches.getLast();
  }

  private boolean areSimilar(CallerTime first, CallerTime second) {
    long leaseEndDifferenceNanos =
        (first.token().issueNanos() - second.token().issueNanos())
            + (first.elapsedNanos() - second.elapsedNanos()) * 100 / ReplicaTime.MIN_RATE_PERCENT;
    return Math.abs(leaseEndDifferenceNanos) <= MAX_LEASE_END_DIFFERENCE_NANOS
        && (first.token().equals(second.token())
            || Math.min(first.elapsedNanos(), second.elapsedNanos()) >= intake.minTokenAgeNanos);
  }
}
