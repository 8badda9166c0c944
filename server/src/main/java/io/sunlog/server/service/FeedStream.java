package io.sunlog.server.service;

import io.sunlog.api.v1.LogPage;
import io.sunlog.api.v1.Outcome;
import io.sunlog.api.v1.ReadLogRequest;
import io.sunlog.api.v1.Response;
import io.sunlog.server.network.MemoryAccount;
import io.sunlog.server.translation.EncodedFields;
import io.sunlog.server.translation.Responses;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * One {@code StreamLog} call. A growing local feed does not prove that the replica is current, so
 * the stream repeats the read barrier, and ends when that fails. Entries do not wait for a barrier
 * in flight, but a page without entries is sent only as the result of one.
 */
final class FeedStream {
  private static final Duration BARRIER_INTERVAL = Duration.ofSeconds(1);

  /** How many consecutive barriers an overloaded gateway may refuse before the stream ends. */
  private static final int MAX_REFUSAL_COUNT = 3;

  /** How long the stream waits after a page for which the replica had no memory. */
  private static final Duration CAPACITY_RETRY_DELAY = Duration.ofMillis(250);

  private final FeedReader reader;
  private final FeedReader liveReader;
  private final MemoryAccount.Charge pageCharge;
  private final StreamLag lag = new StreamLag();
  private ReadLogRequest nextRequest;
  private long committedIndex;
  private long nextBarrierNanos;
  private int refusalCount;
  private volatile boolean cancelled;
  private @Nullable CompletableFuture<Response.Builder> pendingBarrier;

  /** {@code liveReader} builds the pages while {@link StreamLag#isLive} holds. */
  FeedStream(
      FeedReader reader, FeedReader liveReader, ReadLogRequest request, MemoryAccount account) {
    pageCharge = account.createProcessingCharge();
    this.reader = reader;
    this.liveReader = liveReader;
    this.nextRequest = request;
  }

  /** Blocks until {@code subscriber} is gone or a response is not OK. */
  void sendPages(FeedService.Subscriber subscriber) {
    try {
      boolean open =
          sendPage(subscriber, advancePosition(reader.readPage(nextRequest, pageCharge)));
      scheduleBarrier();
      // A page is built only when it can be sent, so a stalled stream holds none here.
      while (open && subscriber.waitUntilWritable()) {
        Response page = waitForPage();
        open = page != null && sendPage(subscriber, page);
      }
    } finally {
      pageCharge.setBytes(0);
    }
    subscriber.endStream();
  }

  /** Ends the wait for the next page. Any thread may call it. */
  void cancelStream() {
    cancelled = true;
    reader.wakeWaiters();
  }

  /** Returns whether the stream continues after {@code page}. */
  private boolean sendPage(FeedService.Subscriber subscriber, Response page) {
    boolean sent = subscriber.sendResponse(EncodedFields.encodePage(page).build());
    pageCharge.setBytes(0);
    return sent && page.getOutcome() == Outcome.OUTCOME_OK;
  }

  /** Returns the next page, or null after {@link #cancelStream}. */
  private @Nullable Response waitForPage() {
    while (!cancelled) {
      Response.Builder barrier = pollBarrier();
      if (barrier != null) {
        Response page =
            selectPageReader().readAfterBarrier(nextRequest, barrier, pageCharge).build();
        return advancePosition(
            FeedReader.isCapacityRefusal(page)
                ? barrier
                    .setLogPage(LogPage.newBuilder().setNextIndex(nextRequest.getFrom()))
                    .build()
                : page);
      }
      if (reader.hasReachedIndex(nextRequest.getFrom())) {
        Response.Builder header = Responses.createOk().setIndex(committedIndex);
        Response page = selectPageReader().scanPage(nextRequest, header, pageCharge).build();
        if (FeedReader.isCapacityRefusal(page)) {
          LockSupport.parkNanos(CAPACITY_RETRY_DELAY.toNanos());
          continue;
        }
        advancePosition(page);
        if (page.getOutcome() != Outcome.OUTCOME_OK || EncodedFields.hasEntries(page)) {
          return page;
        }
      } else {
        waitForProgress();
      }
    }
    return null;
  }

  /** Starts a barrier if one is due, and returns the response of one that has completed. */
  private Response.@Nullable Builder pollBarrier() {
    if (pendingBarrier == null && System.nanoTime() - nextBarrierNanos >= 0) {
      pendingBarrier = reader.submitBarrier();
    }
    if (pendingBarrier == null || !pendingBarrier.isDone()) {
      return null;
    }
    Response.Builder barrier = pendingBarrier.join();
    scheduleBarrier();
    if (barrier.getOutcome() == Outcome.OUTCOME_OK) {
      refusalCount = 0;
      return barrier.setIndex(Math.max(barrier.getIndex(), committedIndex));
    }
    boolean refused = barrier.getReason().equals(Responses.OVERLOADED);
    return refused && ++refusalCount <= MAX_REFUSAL_COUNT ? null : barrier;
  }

  private void scheduleBarrier() {
    pendingBarrier = null;
    nextBarrierNanos = System.nanoTime() + BARRIER_INTERVAL.toNanos();
  }

  private void waitForProgress() {
    CompletableFuture<Response.Builder> barrier = pendingBarrier;
    reader.waitUntil(
        () ->
            cancelled
                || reader.hasReachedIndex(nextRequest.getFrom())
                || (barrier != null && barrier.isDone()),
        barrier == null
            ? Duration.ofNanos(nextBarrierNanos - System.nanoTime())
            : BARRIER_INTERVAL);
  }

  /** Moves the stream to the end of {@code page}, and returns that. */
  private Response advancePosition(Response page) {
    nextRequest = nextRequest.toBuilder().setFrom(page.getLogPage().getNextIndex()).build();
    committedIndex = page.getIndex();
    lag.recordPage(nextRequest.getFrom(), committedIndex, System.nanoTime());
    return page;
  }

  private FeedReader selectPageReader() {
    return lag.isLive() ? liveReader : reader;
  }
}
