package io.sunlog.server.gateway;

import io.sunlog.api.FeedEntries;
import io.sunlog.api.v1.LogEntry;
import io.sunlog.api.v1.Outcome;
import io.sunlog.api.v1.ReadLogRequest;
import io.sunlog.api.v1.Request;
import io.sunlog.api.v1.Response;
import io.sunlog.client.ChangeFeed;
import io.sunlog.client.SunlogClient;
import io.sunlog.client.SunlogException;
import io.sunlog.server.network.MemoryAccount;
import io.sunlog.server.service.RequestForwarder;
import io.sunlog.server.stream.StreamSource;
import io.sunlog.server.translation.FeedKeys;
import io.sunlog.server.translation.FeedVersions;
import io.sunlog.server.translation.Responses;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Feeds a gateway's streams from one upstream stream for each topic. */
record UpstreamSource(SunlogClient client, OpeningQueue openings) implements StreamSource {
  private static final Duration POLL_TIMEOUT = Duration.ofSeconds(1);

  /** The index of a feed page is a barrier, unlike that of an inventory read. */
  @Override
  public CompletableFuture<Response> submitBarrier() {
    return requestPage(createRequest().setLimit(1).setIndexOnly(true).build());
  }

  @Override
  public Subscription followSeats(String eventId, long resumeIndex, SeatListener listener) {
    UpstreamSeats seats =
        new UpstreamSeats(upstream -> client.openSeatStream(eventId, upstream), openings, listener);
    seats.queueOpening();
    return seats;
  }

  @Override
  public Subscription followLog(LogListener listener) {
    return Thread.ofPlatform().name("sunlog-upstream-feed").daemon().start(() -> copyFeed(listener))
        ::interrupt;
  }

  @Override
  public CompletableFuture<Optional<Response>> readPage(
      ReadLogRequest request, long committedIndex, MemoryAccount.Charge charge) {
    return requestPage(request.toBuilder().clearIndexOnly().build())
        .thenApply(
            page -> Optional.of(page).filter(_ -> charge.trySetBytes(page.getSerializedSize())));
  }

  private CompletableFuture<Response> requestPage(ReadLogRequest request) {
    CompletableFuture<Response> page = new CompletableFuture<>();
    client.forwardRequest(
        Request.newBuilder().setReadLog(request).build(),
        (_, response) -> page.complete(RequestForwarder.translateFailure(response)));
    return page;
  }

  private void copyFeed(LogListener listener) {
    Response barrier = submitBarrier().join();
    if (barrier.getOutcome() != Outcome.OUTCOME_OK) {
      listener.endStreams(barrier);
      return;
    }
    listener.appendEntries(barrier.getIndex() + 1, List.of());
    try (ChangeFeed feed =
        client.openChangeFeed(createRequest().setFrom(barrier.getIndex() + 1).build())) {
      while (!Thread.interrupted()) {
        List<LogEntry> entries = feed.pollEntries(POLL_TIMEOUT);
        if (!entries.isEmpty()) {
          listener.appendEntries(
              entries.getFirst().getIndex(),
              entries.stream().map(UpstreamSource::encodeEntry).toList());
        }
      }
    } catch (InterruptedException cancelled) {
      Thread.currentThread().interrupt();
    } catch (SunlogException | IllegalStateException failure) {
      // The followers reconnect, and read any gap from a replica.
      listener.endStreams(
          Responses.createUnknown(Responses.TIMEOUT, String.valueOf(failure.getMessage())).build());
    }
  }

  private static EncodedEntry encodeEntry(LogEntry entry) {
    return new EncodedEntry(
        FeedKeys.listKeys(entry),
        FeedVersions.needsVersion2(entry.getWrite().getRequest()),
        entry.toByteString());
  }

  private static ReadLogRequest.Builder createRequest() {
    return ReadLogRequest.newBuilder().setFeedVersion(FeedEntries.LATEST_VERSION);
  }
}
