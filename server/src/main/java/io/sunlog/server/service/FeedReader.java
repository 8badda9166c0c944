package io.sunlog.server.service;

import com.google.common.util.concurrent.Uninterruptibles;
import io.sunlog.api.v1.LogPage;
import io.sunlog.api.v1.Outcome;
import io.sunlog.api.v1.ReadLogRequest;
import io.sunlog.api.v1.Response;
import io.sunlog.core.model.log.AppliedEntry;
import io.sunlog.core.model.log.IndexRanges;
import io.sunlog.core.model.log.IndexSet;
import io.sunlog.core.model.log.Payload;
import io.sunlog.core.model.request.Request;
import io.sunlog.node.FeedPage;
import io.sunlog.node.FeedUnavailableException;
import io.sunlog.node.NodeConfiguration;
import io.sunlog.node.SunlogNode;
import io.sunlog.node.storage.FeedMatches;
import io.sunlog.server.network.MemoryAccount;
import io.sunlog.server.translation.FeedKeys;
import io.sunlog.server.translation.FeedTranslator;
import io.sunlog.server.translation.RequestTranslator;
import io.sunlog.server.translation.Responses;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Builds the change feed's pages. Its methods block the calling thread. They set their {@code
 * charge} to the size of the page, and the caller releases it.
 */
final class FeedReader implements AutoCloseable {

  private static final Logger LOGGER = LoggerFactory.getLogger(FeedReader.class);
  private static final int MAX_SCANNED_RECORDS = 100_000;

  // A scan ends with the entries that it has found, well before a client takes it for a failure.
  private static final long MAX_SCANNED_BYTES = 16L << 20;
  private static final long MAX_SCAN_NANOS = Duration.ofSeconds(1).toNanos();

  /** A page takes this part of the available memory, so pages shrink while many are unread. */
  private static final int AVAILABLE_MEMORY_DIVISOR = 16;

  private static final int MIN_PAGE_BYTES = 16 << 10;
  private static final Duration SCAN_PERMIT_TIMEOUT = Duration.ofSeconds(3);
  private static final String CAPACITY_REFUSAL =
      "the replica has no memory for another feed page at present";

  private static final int READ_BYTES = 1 << 20;
  private static final Duration CATCH_UP_TIMEOUT = Duration.ofSeconds(5);

  /** Whole pages of decoded records would survive collections while they wait for a permit. */
  private static final int SMALL_READ_COUNT = 1024;

  /** A read that follows a slower one is larger, to save round trips to a peer. */
  private static final long SLOW_READ_NANOS = Duration.ofMillis(25).toNanos();

  private final SunlogNode node;
  private final ServiceFailures failures;
  private final RequestTranslator requests;
  private final FeedTranslator entries;
  private final Semaphore encodingPermits;
  private final Semaphore scanPermits;

  /** Signals that the feed has grown. */
  private final Signal progress = new Signal();

  private final LongConsumer feedListener;
  private volatile boolean closed;

  /**
   * A thread holds one of {@code encodingPermits} while it converts entries, and one of {@code
   * scanPermits} while it has records or a page that is not charged.
   */
  FeedReader(
      SunlogNode node,
      NodeConfiguration configuration,
      Semaphore encodingPermits,
      Semaphore scanPermits) {
    this.scanPermits = scanPermits;
    this.encodingPermits = encodingPermits;
    this.node = node;
    failures = new ServiceFailures(node);
    requests = new RequestTranslator(configuration.clusterId());
    entries = new FeedTranslator(configuration.clusterId(), configuration.membership());
    feedListener = _ -> progress.wakeWaiters();
    node.addFeedListener(feedListener);
  }

  /** Starts a read barrier. An OK response's index covers every write acknowledged before now. */
  CompletableFuture<Response.Builder> submitBarrier() {
    Request barrier = new Request.ReadBarrier();
    CompletableFuture<Response.Builder> response = new CompletableFuture<>();
    node.submit(barrier, outcome -> response.complete(requests.translateOutcome(barrier, outcome)));
    return response;
  }

  /** Like {@link #readPage}, without entries. It needs neither the feed nor a thread. */
  CompletableFuture<Response> readEmptyPage(ReadLogRequest request) {
    LogPage page = LogPage.newBuilder().setNextIndex(request.getFrom()).build();
    return submitBarrier()
        .thenApply(
            barrier ->
                (barrier.getOutcome() == Outcome.OUTCOME_OK ? barrier.setLogPage(page) : barrier)
                    .build());
  }

  /** Returns a page whose index covers every write acknowledged before the call. */
  Response readPage(ReadLogRequest request, MemoryAccount.Charge charge) {
    Response page = readAfterBarrier(request, submitBarrier().join(), charge).build();
    // An open stream retries a capacity refusal, so only this one reaches a client.
    return isCapacityRefusal(page) ? failures.recordOverload(CAPACITY_REFUSAL).build() : page;
  }

  /** Adds a page to the response {@code barrier}, unless that is not OK. */
  private Response.Builder readAfterBarrier(
      ReadLogRequest request, Response.Builder barrier, MemoryAccount.Charge charge) {
    if (barrier.getOutcome() != Outcome.OUTCOME_OK) {
      return barrier;
    }
    long requiredIndex = Math.min(barrier.getIndex(), request.getFrom() + request.getLimit());
    if (!progress.waitUntil(() -> node.getLastFeedIndex() >= requiredIndex, CATCH_UP_TIMEOUT)) {
      return failures.recordTimeout(
          "this replica's feed has not reached index " + requiredIndex + "; try another replica");
    }
    return scanPage(request, barrier, charge);
  }

  @Override
  public void close() {
    closed = true;
    node.removeFeedListener(feedListener);
  }

  /** Adds a page to {@code response}, and raises its index to the feed's last one. */
  Response.Builder scanPage(
      ReadLogRequest request, Response.Builder response, MemoryAccount.Charge charge) {
    if (!Uninterruptibles.tryAcquireUninterruptibly(
        scanPermits, SCAN_PERMIT_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS)) {
      return Responses.createUnknown(Responses.OVERLOADED, CAPACITY_REFUSAL);
    }
    try {
      return request.getFrom() == 0
          ? fillFirstPage(request, response, charge)
          : fillPage(request, response, charge);
    } catch (FeedUnavailableException e) {
      return failures.recordTimeout(e.getMessage() + "; try another replica");
    } catch (IOException | RuntimeException e) {
      if (!closed) {
        LOGGER.error("Cannot read the change feed from index {}", request.getFrom(), e);
      }
      return failures.recordOverload("this replica cannot read its feed; try another replica");
    } finally {
      scanPermits.release();
    }
  }

  /** Returns whether {@code response} lacks its page only because memory is short. */
  static boolean isCapacityRefusal(Response response) {
    return response.getMessage().equals(CAPACITY_REFUSAL);
  }

  /** Starts at the first index kept, which can advance until the read. */
  private Response.Builder fillFirstPage(
      ReadLogRequest request, Response.Builder response, MemoryAccount.Charge charge)
      throws IOException {
    if (!FeedKeys.getKey(request).isEmpty()) {
      // The entries of a filtered page cannot show that earlier ones are missing.
      return fillPage(request, response, charge);
    }
    long firstIndex = node.getFirstFeedIndex();
    while (true) {
      Response.Builder page =
          fillPage(request.toBuilder().setFrom(firstIndex).build(), response, charge);
      if (!page.getReason().equals(Responses.LOG_COMPACTED)) {
        if (firstIndex > 1) {
          page.getLogPageBuilder().setTruncatedBefore(firstIndex);
        }
        return page;
      }
      firstIndex = page.getLogPage().getNextIndex();
    }
  }

  private Response.Builder fillPage(
      ReadLogRequest request, Response.Builder response, MemoryAccount.Charge charge)
      throws IOException {
    String key = FeedKeys.getKey(request);
    long from = Math.max(1, request.getFrom());
    Response.Builder siblingError = rejectSiblingIndex(request, response);
    if (siblingError != null) {
      return siblingError;
    }
    int targetBytes =
        Math.clamp(
            charge.getAccount().getAvailableBytes() / AVAILABLE_MEMORY_DIVISOR,
            MIN_PAGE_BYTES,
            PageBuilder.TARGET_PAGE_BYTES);
    PageBuilder page = new PageBuilder(request, from, entries, targetBytes);
    long scanStartNanos = System.nanoTime();
    long scannedBytes = 0;
    int scannedCount = 0;
    int maxReadCount = SMALL_READ_COUNT;
    long lastIndex;
    long readIndex;
    do {
      readIndex = page.getNextIndex();
      int maxCount = Math.min(maxReadCount, request.getLimit() - page.getEntryCount());
      FeedMatches found =
          key.isEmpty() ? null : node.findFeedRecords(key, readIndex, maxCount, READ_BYTES);
      if (found != null && found.nextIndex() > readIndex) {
        lastIndex = Math.max(node.getLastFeedIndex(), found.nextIndex() - 1);
      } else {
        long startNanos = System.nanoTime();
        FeedPage batch =
            node.readFeed(readIndex, key.isEmpty() ? maxCount : maxReadCount, READ_BYTES);
        maxReadCount =
            System.nanoTime() - startNanos > SLOW_READ_NANOS
                ? FeedTranslator.MAX_LIMIT
                : SMALL_READ_COUNT;
        if (readIndex < batch.firstIndex()) {
          if (readIndex > from) {
            // The next read reports the gap.
            break;
          }
          return reportGap(request, batch.firstIndex(), response);
        }
        found = new FeedMatches(batch.records(), readIndex + batch.records().size());
        lastIndex = batch.lastIndex();
      }
      response.setIndex(Math.max(response.getIndex(), lastIndex));
      encodingPermits.acquireUninterruptibly();
      try {
        page.addRecords(found.records());
      } finally {
        encodingPermits.release();
      }
      page.skipUnlessFull(found.nextIndex());
      scannedCount += found.records().size();
      for (AppliedEntry record : found.records()) {
        scannedBytes += record.entry().getEncoded().length + record.result().length;
      }
    } while (!page.isFull()
        && page.getNextIndex() > readIndex
        && page.getNextIndex() <= lastIndex
        && scannedCount < MAX_SCANNED_RECORDS
        // A waiting reader is delayed by one batch of each other reader, not by its whole scan.
        && !scanPermits.hasQueuedThreads()
        && scannedBytes < MAX_SCANNED_BYTES
        && System.nanoTime() - scanStartNanos < MAX_SCAN_NANOS);
    return charge.trySetBytes(page.getSizeBytes())
        ? page.addPageTo(response)
        : Responses.createUnknown(Responses.OVERLOADED, CAPACITY_REFUSAL);
  }

  /** Answers a read from an index that is not kept. {@code nextIndex} is the next that is. */
  private Response.Builder reportGap(
      ReadLogRequest request, long nextIndex, Response.Builder response) throws IOException {
    AppliedEntry recovery = findRecoveryEntry(nextIndex);
    return recovery != null && Math.max(1, request.getFrom()) > recovery.entry().getPreviousIndex()
        ? crossRecovery(request, recovery, response)
        : createCompactedResponse(request, nextIndex);
  }

  private Response.Builder createCompactedResponse(ReadLogRequest request, long nextIndex) {
    long from = Math.max(1, request.getFrom());
    LogPage.Builder gap =
        FeedTranslator.createGapPage(from, nextIndex, node.getStatus().lostIndexes());
    return Responses.createInvalid(
            Responses.LOG_COMPACTED,
            (request.getFrom() == 0 ? "with event, from defaults to " : "from is ")
                + from
                + ", but the first index kept is "
                + nextIndex
                + (gap.hasNextLostIndex()
                    ? "; a restore or recovery has lost the entries from " + gap.getNextLostIndex()
                    : ""))
        .setLogPage(gap);
  }

  /** Returns an error if another restore or recovery of this log's data has issued {@code from}. */
  private Response.@Nullable Builder rejectSiblingIndex(
      ReadLogRequest request, Response.Builder response) throws IOException {
    long from = request.getFrom();
    if (from < IndexRanges.MIN_START_INDEX) {
      return null;
    }
    long lastIndex = Math.max(response.getIndex(), node.getLastFeedIndex());
    IndexSet lostIndexes = node.getStatus().lostIndexes();
    if (lostIndexes.ranges().isEmpty()
        && lastIndex < IndexRanges.MIN_START_INDEX
        && IndexRanges.isInRandomRange(from)) {
      return Responses.createInvalid(
          Responses.INVALID_ARGUMENT,
          "from is %d, which is an index of a restored or recovered log, but this log ends at %d and is neither"
              .formatted(from, lastIndex));
    }
    IndexSet.Range lost = IndexRanges.findLostRange(lostIndexes, from, lastIndex);
    if (lost == null || (lost.first() <= from && from <= lost.last())) {
      return null;
    }
    long nextIndex = Math.max(lost.last() + 1, node.getFirstFeedIndex());
    AppliedEntry recovery = findRecoveryEntry(nextIndex);
    if (recovery != null && recovery.entry().getIndex() == lost.last() + 1) {
      return crossRecovery(request, recovery, response);
    }
    return Responses.createInvalid(
            Responses.LOG_COMPACTED,
            "from is %d, which is an index of another restore or recovery; this log continues at %d"
                .formatted(from, nextIndex))
        .setLogPage(FeedTranslator.createGapPage(lost.first(), nextIndex, lostIndexes));
  }

  private @Nullable AppliedEntry findRecoveryEntry(long index) throws IOException {
    return node.readFeed(index, 1, READ_BYTES).records().stream()
        .filter(record -> record.entry().decodePayload() instanceof Payload.Recovery)
        .findFirst()
        .orElse(null);
  }

  /** Only a consumer that has read none of the lost entries continues without an error. */
  private Response.Builder crossRecovery(
      ReadLogRequest request, AppliedEntry recovery, Response.Builder response) {
    long recoveryIndex = recovery.entry().getIndex();
    long lastKeptIndex = recovery.entry().getPreviousIndex();
    LogPage.Builder page = LogPage.newBuilder().addEntries(entries.translateEntry(recovery));
    if (request.getFrom() > lastKeptIndex + 1) {
      String message =
          "from is %d, but a recovery has lost the entries after index %d; discard them, and continue from %d"
              .formatted(request.getFrom(), lastKeptIndex, recoveryIndex);
      return Responses.createInvalid(Responses.ENTRIES_LOST, message)
          .setLogPage(page.setNextIndex(recoveryIndex));
    }
    if (!FeedKeys.getKey(request).isEmpty()) {
      page.clearEntries();
    }
    return response
        .setIndex(Math.max(response.getIndex(), node.getLastFeedIndex()))
        .setLogPage(page.setNextIndex(recoveryIndex + 1));
  }
}
