package io.sunlog.client;

import io.netty.channel.EventLoop;
import io.netty.util.concurrent.Future;
import io.sunlog.api.v1.Outcome;
import io.sunlog.api.v1.Response;
import io.sunlog.api.v1.SeatUpdate;
import io.sunlog.api.v1.StreamSeatsRequest;
import io.sunlog.client.transport.Responses;
import io.sunlog.client.transport.SeatConnection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The states of an event's seats as they change, from the nearest replica. After a failure it
 * resumes on another replica, for as long as it is open. It has no thread, and is thread-safe.
 */
public final class SeatStream implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(SeatStream.class);

  /** A current replica sends something every 3 s, and answers a new stream within 5 s. */
  private static final long SILENCE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(6);

  /**
   * The wait for a first response if another replica is reachable. Two such waits leave a third
   * replica time to answer before a gateway ends its streams, after 5 s.
   */
  private static final long OPENING_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(1500);

  /** After this many failures, all replicas may only be slow, and an attempt gets the full time. */
  private static final int MAX_EARLY_FAILURE_COUNT = 2;

  private static final long CHECK_INTERVAL_MILLIS = 250;

  /** The start of a resume token. The replica validates the rest. */
  private static final Pattern TOKEN_INDEX = Pattern.compile("[0-9]{1,18}");

  private final SunlogClient client;
  private final EventLoop loop;
  private final Listener listener;
  private final StreamRefusals refusals;
  private final Future<?> checkTask;

  /** The replicas that failed since the last update. */
  private final Set<Endpoint> failedEndpoints = new HashSet<>();

  private StreamSeatsRequest request;
  private long index;
  private @Nullable Attempt attempt;

  /** Stays open until its successor responds, so that the replica keeps the event's history. */
  private @Nullable Attempt replacedAttempt;

  private volatile boolean current;
  private volatile boolean closed;

  /** It runs on an event loop of the client, so it must not block. */
  public interface Listener {
    /**
     * Takes a snapshot, changes, or a heartbeat without either. {@link SeatStates} applies them.
     *
     * @param index the log index as of which the seats' states are then exact
     */
    void onUpdate(long index, SeatUpdate update);

    /** Reports that a replica has failed, so that updates may be late until the next one. */
    default void onInterruption(Response cause) {}

    /** Reports the end, such as {@code event_not_found}. {@link #close} does not cause it. */
    default void onEnd(Response cause) {}
  }

  SeatStream(SunlogClient client, EventLoop loop, StreamSeatsRequest request, Listener listener) {
    this.client = client;
    this.loop = loop;
    this.request = request;
    this.listener = listener;
    // An HTTP heartbeat has no index, and can be the first update of a resumed stream.
    Matcher token = TOKEN_INDEX.matcher(request.getResumeToken());
    index = token.lookingAt() ? Long.parseLong(token.group()) : 0;
    refusals = new StreamRefusals(client);
    // The random delay spreads the reconnections of many streams.
    checkTask =
        loop.scheduleWithFixedDelay(
            this::checkAttempt,
            ThreadLocalRandom.current().nextLong(1, CHECK_INTERVAL_MILLIS),
            CHECK_INTERVAL_MILLIS,
            TimeUnit.MILLISECONDS);
  }

  /** Returns whether the stream's replica has sent an update and has not failed since. */
  public boolean isCurrent() {
    return current && !closed;
  }

  @Override
  public void close() {
    closed = true;
    checkTask.cancel(false);
    if (!loop.isShuttingDown()) {
      loop.execute(this::closeAttempt);
    }
  }

  /**
   * Requests an update that covers every write acknowledged before this call, without the wait for
   * a heartbeat. It opens a new connection, and does nothing while the stream is not current.
   */
  public void requestUpdate() {
    if (!loop.isShuttingDown()) {
      loop.execute(
          () -> {
            if (isCurrent() && attempt != null && replacedAttempt == null) {
              replacedAttempt = attempt;
              attempt = new Attempt(attempt.endpoint);
            }
          });
    }
  }

  private void closeReplacedAttempt() {
    if (replacedAttempt != null) {
      replacedAttempt.connection.close();
      replacedAttempt = null;
    }
  }

  void startAttempt() {
    loop.execute(this::checkAttempt);
  }

  private void checkAttempt() {
    if (closed) {
      return;
    }
    Response refusal = client.findRefusal();
    List<Endpoint> reachable =
        client.getReachableReplicas().stream().map(ReplicaView::endpoint).toList();
    if (client.isClosed()) {
      close();
    } else if (attempt != null) {
      boolean leavesEarly =
          !attempt.hasBytes
              && failedEndpoints.size() < Math.min(MAX_EARLY_FAILURE_COUNT, reachable.size() - 1);
      long timeoutNanos = leavesEarly ? OPENING_TIMEOUT_NANOS : SILENCE_TIMEOUT_NANOS;
      if (System.nanoTime() - attempt.lastBytesNanos > timeoutNanos
          || (!reachable.isEmpty() && !reachable.contains(attempt.endpoint))) {
        if (leavesEarly && reachable.contains(attempt.endpoint)) {
          client.silentEndpoints.recordFailure(attempt.endpoint);
        }
        attempt.onResponse(Responses.createUnreachable(attempt.endpoint + " sent no update"));
        // This attempt has already waited, so the next one need not wait for another check.
        checkAttempt();
      }
    } else if (refusal != null) {
      endStream(refusal);
    } else {
      reachable.stream()
          .filter(endpoint -> !failedEndpoints.contains(endpoint))
          .min(Comparator.comparing(client.silentEndpoints::isSilent))
          .ifPresentOrElse(endpoint -> attempt = new Attempt(endpoint), failedEndpoints::clear);
    }
  }

  private void closeAttempt() {
    current = false;
    closeReplacedAttempt();
    if (attempt != null) {
      attempt.connection.close();
      attempt = null;
    }
  }

  private void endStream(Response cause) {
    close();
    notifyListener(() -> listener.onEnd(cause));
  }

  private void notifyListener(Runnable call) {
    try {
      call.run();
    } catch (RuntimeException | Error e) {
      LOGGER.error("The listener of the seat stream of {} failed", request.getEventId(), e);
    }
  }

  private final class Attempt implements SeatConnection.Listener {
    final Endpoint endpoint;
    final SeatConnection connection;
    long lastBytesNanos = System.nanoTime();
    boolean hasBytes;

    Attempt(Endpoint endpoint) {
      this.endpoint = endpoint;
      connection = client.openSeatConnection(endpoint, loop, request, this);
    }

    @Override
    public void onSocketBytes() {
      lastBytesNanos = System.nanoTime();
      hasBytes = true;
    }

    @Override
    public void onResponse(Response response) {
      if (closed || !equals(attempt)) {
        return;
      }
      if (response.getOutcome() == Outcome.OUTCOME_OK) {
        // A gRPC connection reports only large reads as socket bytes.
        onSocketBytes();
        acceptUpdate(response);
      } else if (!refusals.recordFailure(endpoint, response)) {
        failedEndpoints.add(endpoint);
        closeAttempt();
        notifyListener(() -> listener.onInterruption(response));
      } else {
        endStream(response);
      }
    }

    private void acceptUpdate(Response response) {
      String token = response.getSeatUpdate().getResumeToken();
      if (!token.isEmpty()) {
        request = request.toBuilder().setResumeToken(token).build();
        index = response.getIndex();
      }
      current = true;
      closeReplacedAttempt();
      failedEndpoints.clear();
      refusals.recordProgress();
      SeatUpdate update =
          response.getSeatUpdate().toBuilder().setResumeToken(request.getResumeToken()).build();
      notifyListener(() -> listener.onUpdate(index, update));
    }
  }
}
