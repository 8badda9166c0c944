package io.sunlog.server.gateway;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.sunlog.api.v1.Outcome;
import io.sunlog.api.v1.Response;
import io.sunlog.api.v1.SeatUpdate;
import io.sunlog.client.SeatStream;
import io.sunlog.client.SunlogClient;
import io.sunlog.server.service.RequestForwarder;
import io.sunlog.server.stream.ResumeToken;
import io.sunlog.server.stream.StreamSource;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Passes one event's upstream seat stream, which fails over by itself, to a topic. */
final class UpstreamSeats implements SeatStream.Listener, StreamSource.Subscription {
  private static final Executor REOPEN_EXECUTOR =
      CompletableFuture.delayedExecutor(250, TimeUnit.MILLISECONDS);

  /** No watcher gets a token with this tag, as the next snapshot replaces it. */
  private static final String ABSENT_LOG_TAG = "0";

  private final SunlogClient client;
  private final String eventId;
  private final StreamSource.SeatListener listener;
  private @Nullable SeatStream stream;
  private boolean cancelled;

  UpstreamSeats(SunlogClient client, String eventId, StreamSource.SeatListener listener) {
    this.client = client;
    this.eventId = eventId;
    this.listener = listener;
  }

  synchronized void openStream() {
    if (!cancelled) {
      stream = client.openSeatStream(eventId, this);
    }
  }

  @Override
  public synchronized void cancel() {
    cancelled = true;
    if (stream != null) {
      stream.close();
    }
  }

  @Override
  public synchronized void requestIndex() {
    if (stream != null) {
      stream.requestUpdate();
    }
  }

  @Override
  public void onUpdate(long index, SeatUpdate update) {
    if (update.getStates().isEmpty()) {
      listener.applyChanges(update.getChangesList(), index);
    } else {
      listener.replaceStates(
          ResumeToken.parseToken(update.getResumeToken()),
          update.getStates().getBytes(US_ASCII),
          index,
          List.of());
    }
  }

  @Override
  public void onEnd(Response cause) {
    if (cause.getOutcome() != Outcome.OUTCOME_REJECTED) {
      listener.endStreams(RequestForwarder.translateFailure(cause));
      return;
    }
    // The event is absent only as of this index. A later watcher may have seen its creation.
    long index = cause.getIndex();
    listener.replaceStates(new ResumeToken(index, ABSENT_LOG_TAG), new byte[0], index, List.of());
    var _ = CompletableFuture.runAsync(this::openStream, REOPEN_EXECUTOR);
  }
}
