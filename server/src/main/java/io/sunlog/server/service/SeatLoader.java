package io.sunlog.server.service;

import com.google.protobuf.ByteString;
import io.sunlog.api.v1.Response;
import io.sunlog.api.v1.SeatChange;
import io.sunlog.core.model.log.AppliedEntry;
import io.sunlog.core.model.request.Outcome;
import io.sunlog.core.model.request.Request;
import io.sunlog.inventory.Command;
import io.sunlog.inventory.Limits;
import io.sunlog.inventory.Query;
import io.sunlog.inventory.QueryCodec;
import io.sunlog.inventory.Result;
import io.sunlog.inventory.ResultCodec;
import io.sunlog.node.SunlogNode;
import io.sunlog.server.stream.StreamHub;
import io.sunlog.server.translation.FeedTranslator;
import io.sunlog.server.translation.RequestTranslator;
import io.sunlog.server.translation.Responses;
import io.sunlog.server.translation.SeatChangeTranslator;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Optional;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Reads what a seat stream starts with. No method blocks. */
final class SeatLoader implements AutoCloseable {
  /** A watcher that resumes from further back gets a snapshot. */
  private static final int MAX_SCANNED_ENTRIES = 100_000;

  private static final int MAX_READ_COUNT = 4096;
  private static final int MAX_READ_BYTES = 1 << 20;
  private static final int MAX_QUEUED_SCANS = 64;
  private static final long SCAN_TIMEOUT_MILLIS = 500;
  private static final long RETRY_DELAY_MILLIS = 100;
  private static final int MAX_RETRY_COUNT = 5;

  /** A read is complete although its event has grown by the expected size divided by this. */
  private static final int GROWTH_DIVISOR = 4;

  private final SunlogNode node;
  private final RequestTranslator requests;
  private final ThreadPoolExecutor scanThread =
      new ThreadPoolExecutor(
          0,
          1,
          10,
          TimeUnit.SECONDS,
          new ArrayBlockingQueue<>(MAX_QUEUED_SCANS),
          Thread.ofPlatform().name("sunlog-feed-resume").daemon().factory(),
          new ThreadPoolExecutor.DiscardPolicy());

  /**
   * An event's states, from linearizable reads at {@code minIndex} to {@code maxIndex}.
   *
   * @param seatCount if more than the length of {@code states}, the event is larger than expected
   *     and must be read again
   * @param creationIndex that of an event with this id during the read, or 0 if it is unknown
   * @param failure if not null, the other components have no meaning
   */
  @SuppressWarnings("ArrayRecordComponent") // The one receiver takes the array.
  record Ranges(
      byte[] states,
      int seatCount,
      long minIndex,
      long maxIndex,
      long creationIndex,
      @Nullable Response failure) {
    static Ranges createFailure(Response failure) {
      return new Ranges(new byte[0], 0, 0, 0, 0, failure);
    }
  }

  /** {@code creationIndex} is 0 unless the result has it. {@code response} never does. */
  private record Answer(Response response, long creationIndex) {}

  SeatLoader(SunlogNode node, RequestTranslator requests) {
    this.node = node;
    this.requests = requests;
  }

  /**
   * Reads the event's seat count and about {@code expectedSeatCount} seats. All reads start at
   * once, so that an entry rarely comes between their indexes.
   */
  CompletableFuture<Ranges> readRanges(String eventId, int expectedSeatCount) {
    int readSeatCount = expectedSeatCount + expectedSeatCount / GROWTH_DIVISOR + 1;
    List<CompletableFuture<Answer>> reads = new ArrayList<>();
    reads.add(submitQuery(new Query.GetEvent(eventId, /* withSections= */ false), 0));
    for (int from = 0; from < readSeatCount; from += Limits.MAX_RANGE_SEATS) {
      int count = Math.min(Limits.MAX_RANGE_SEATS, readSeatCount - from);
      reads.add(submitQuery(new Query.GetSeatRange(eventId, from, count), 0));
    }
    return CompletableFuture.allOf(reads.toArray(CompletableFuture[]::new))
        .thenApply(
            _ -> joinRanges(reads.stream().map(CompletableFuture::join).toList(), readSeatCount));
  }

  /** Returns the changes after {@code afterIndex}, or empty if they are not known quickly. */
  CompletableFuture<Optional<List<SeatChange>>> readChanges(
      String eventId, long afterIndex, long lastIndex) {
    if (lastIndex - afterIndex > MAX_SCANNED_ENTRIES) {
      return CompletableFuture.completedFuture(Optional.empty());
    }
    CompletableFuture<Optional<List<SeatChange>>> result = new CompletableFuture<>();
    scanThread.execute(
        () -> {
          try {
            result.complete(scanChanges(eventId, afterIndex, lastIndex, result::isDone));
          } catch (IOException unreadable) {
            result.complete(Optional.empty());
          }
        });
    return result.completeOnTimeout(Optional.empty(), SCAN_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
  }

  @Override
  public void close() {
    scanThread.shutdown();
  }

  private Optional<List<SeatChange>> scanChanges(
      String eventId, long afterIndex, long lastIndex, BooleanSupplier timedOut)
      throws IOException {
    List<SeatChange> changes = new ArrayList<>();
    for (long index = afterIndex + 1; index <= lastIndex; ) {
      int maxCount = (int) Math.min(MAX_READ_COUNT, lastIndex + 1 - index);
      List<AppliedEntry> entries =
          timedOut.getAsBoolean()
              ? List.of()
              : node.readFeed(index, maxCount, MAX_READ_BYTES).records();
      if (entries.isEmpty()) {
        return Optional.empty();
      }
      for (AppliedEntry entry : entries) {
        Command command = FeedTranslator.findCommand(entry);
        if (command != null && command.listEventIds().contains(eventId)) {
          var added =
              SeatChangeTranslator.translateChanges(index, eventId, command, entry.result());
          if (added == null) {
            return Optional.empty();
          }
          changes.addAll(added);
        }
        index++;
      }
    }
    return Optional.of(changes);
  }

  /** Retries a refusal, because a failure ends all streams of the event. */
  private CompletableFuture<Answer> submitQuery(Query query, int refusalCount) {
    var read = new Request.Read(QueryCodec.encodeQuery(query));
    CompletableFuture<Outcome> outcome = new CompletableFuture<>();
    Executor executor =
        refusalCount == 0
            ? Runnable::run
            : CompletableFuture.delayedExecutor(
                refusalCount * RETRY_DELAY_MILLIS, TimeUnit.MILLISECONDS);
    executor.execute(() -> node.submit(read, outcome::complete));
    return outcome.thenComposeAsync(
        result -> {
          Response response = requests.translateOutcome(read, result).build();
          long creationIndex =
              response.hasEvent()
                      && result instanceof Outcome.Answered answered
                      && ResultCodec.decodeResult(answered.result())
                          instanceof Result.EventCounts counts
                  ? counts.creationIndex()
                  : 0;
          return response.getReason().equals(Responses.OVERLOADED) && refusalCount < MAX_RETRY_COUNT
              ? submitQuery(query, refusalCount + 1)
              : CompletableFuture.completedFuture(new Answer(response, creationIndex));
        });
  }

  /** {@code reads} has the event's counts, and then the ranges of {@code readSeatCount} seats. */
  private static Ranges joinRanges(List<Answer> reads, int readSeatCount) {
    ByteString states = ByteString.EMPTY;
    LongSummaryStatistics indexes = new LongSummaryStatistics();
    for (Answer answer : reads.subList(1, reads.size())) {
      Response range = answer.response();
      // A range of an absent event, or beyond the last seat, is rejected and has no states.
      if (!range.hasSeatRange()
          && range.getOutcome() != io.sunlog.api.v1.Outcome.OUTCOME_REJECTED) {
        return Ranges.createFailure(range);
      }
      ByteString rangeStates = range.getSeatRange().getStatesBytes();
      states = states.concat(rangeStates);
      indexes.accept(range.getIndex());
      if (rangeStates.size() < Limits.MAX_RANGE_SEATS) {
        break;
      }
    }
    boolean complete = states.size() < readSeatCount;
    // The counts need inventory version 3, which a starting replica may not know to be enabled.
    Response counts = reads.getFirst().response();
    int estimate =
        counts.hasEvent()
            ? counts.getEvent().getSeats()
            : Math.min(2 * readSeatCount, StreamHub.MAX_EVENT_SEATS);
    int seatCount = complete ? states.size() : Math.max(readSeatCount, estimate);
    if (seatCount > StreamHub.MAX_EVENT_SEATS) {
      return Ranges.createFailure(
          Responses.createInvalid(
                  Responses.TOO_LARGE,
                  "an event with a seat stream may have at most %d seats; read this one in ranges"
                      .formatted(StreamHub.MAX_EVENT_SEATS))
              .build());
    }
    return new Ranges(
        complete ? states.toByteArray() : new byte[0],
        seatCount,
        indexes.getMin(),
        indexes.getMax(),
        reads.getFirst().creationIndex(),
        null);
  }
}
