package io.sunlog.server.gateway;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.sunlog.api.v1.Outcome;
import io.sunlog.api.v1.Response;
import io.sunlog.api.v1.SeatUpdate;
import io.sunlog.client.SeatStream;
import io.sunlog.server.service.RequestForwarder;
import io.sunlog.server.stream.ResumeToken;
import io.sunlog.server.stream.StreamSource;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Passes one event's upstream seat stream, which fails over by itself, to a topic. */
final class UpstreamSeats implements SeatStream.Listener, StreamSource.Subscription {
  private static final Executor REOPEN_EXECUTOR =
      CompletableFuture.delayedExecutor(250, TimeUnit.MILLISECONDS);

  /** No watcher gets a token with this tag, as the next snapshot replaces it. */
  private static final String ABSENT_LOG_TAG = "0";

  private final Function<SeatStream.Listener, SeatStream> opener;
  private final OpeningQueue openings;
  private final Runnable opening = this::openStream;
  private final StreamSource.SeatListener listener;
  private @Nullable SeatStream stream;
  private boolean cancelled;

  UpstreamSeats(
      Function<SeatStream.Listener, SeatStream> opener,
      OpeningQueue openings,
      StreamSource.SeatListener listener) {
    this.opener = opener;
    this.openings = openings;
    this.listener = listener;
  }

  void queueOpening() {
    openings.addOpening(opening);
  }

  private synchronized void openStream() {
    if (!cancelled) {
      stream = opener.apply(this);
    }
  }

  @Override
  public synchronized void cancel() {
    cancelled = true;
    openings.cancelOpening(opening);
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
      openings.removeOpening(opening);
      listener.recordDeletion(update.getAbsentIndex());
      listener.replaceStates(
          ResumeToken.parseToken(update.getResumeToken()),
          update.getStates().getBytes(US_ASCII),
          index,
          List.of());
    }
  }

  @Override
  public void onInterruption(Response cause) {
    openings.removeOpening(opening);
  }

  @Override
  public void onEnd(Response cause) {
    openings.removeOpening(opening);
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
