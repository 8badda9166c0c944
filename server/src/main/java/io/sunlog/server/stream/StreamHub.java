package io.sunlog.server.stream;

import io.netty.util.concurrent.EventExecutor;
import io.sunlog.api.v1.Outcome;
import io.sunlog.api.v1.ReadLogRequest;
import io.sunlog.api.v1.Request;
import io.sunlog.api.v1.Response;
import io.sunlog.api.v1.StreamSeatsRequest;
import io.sunlog.inventory.Limits;
import io.sunlog.server.network.ClientNetwork;
import io.sunlog.server.security.Caller;
import io.sunlog.server.security.Role;
import io.sunlog.server.translation.FeedTranslator;
import io.sunlog.server.translation.Responses;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves all seat streams and feed streams of a process, from one subscription for each watched
 * event and one for the feed. One thread publishes the topics, and runs while there are any.
 *
 * <p>A source that delivers changes is not thereby current, so the hub repeats a read barrier, and
 * ends all streams when that fails. New streams share the next barrier.
 */
public final class StreamHub {
  /** A snapshot of this many seats fits in a gRPC message of the default size. */
  public static final int MAX_EVENT_SEATS = 2_000_000;

  private static final Logger LOGGER = LoggerFactory.getLogger(StreamHub.class);
  private static final int MAX_WATCHED_EVENTS = 4096;

  /** No event has this id. */
  private static final String LOG_KEY = "";

  private static final long BARRIER_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();

  /** How many consecutive barriers an overloaded gateway may refuse before the streams end. */
  private static final int MAX_REFUSAL_COUNT = 3;

  private static final long POLL_INTERVAL_NANOS = Duration.ofMillis(10).toNanos();

  /** Each stream lengthens the interval between writes by about ten times the cost of one. */
  private static final long INTERVAL_NANOS_PER_STREAM = 100_000;

  private static final long MAX_INTERVAL_NANOS = Duration.ofMillis(400).toNanos();
  private static final int CLIENT_MEMORY_BYTES_PER_SEAT = 16;
  private static final int CLIENT_MEMORY_LOG_DIVISOR = 8;

  private final StreamSource source;
  private final ClientNetwork network;
  private final FailureRecorder failures;
  private final SeatBudget seatBudget;
  private final int maxStreamCount;
  private final Map<Executor, DeliveryLoop> loops = new HashMap<>();
  private final Map<String, Topic> topics = new HashMap<>();
  private int watcherCount;
  private int logFollowerCount;
  private long startedBarrierNumber;
  private long requestedBarrierNumber;
  private @Nullable Thread thread;

  /** Counts the unknown outcomes that the hub causes. */
  public interface FailureRecorder {
    void recordOverload();

    void recordTimeout();
  }

  public StreamHub(StreamSource source, ClientNetwork network, FailureRecorder failures) {
    this.source = source;
    this.network = network;
    this.failures = failures;
    // Watchers leave a quarter of the connections to buyers.
    maxStreamCount = network.getMaxConnections() - network.getMaxConnections() / 4;
    seatBudget =
        new SeatBudget(
            Math.max(MAX_EVENT_SEATS, network.getMemoryLimitBytes() / CLIENT_MEMORY_BYTES_PER_SEAT),
            failures::recordOverload);
  }

  public synchronized int getWatcherCount() {
    return watcherCount;
  }

  public synchronized int getLogFollowerCount() {
    return logFollowerCount;
  }

  /** Serves or refuses a seat stream. The event loop of {@code output} calls it. */
  public void streamSeats(StreamSeatsRequest request, Caller caller, StreamOutput output) {
    startStream(
        caller.admitOperation(Role.READ, "stream_seats"),
        output,
        () -> {
          Limits.checkEventId("event_id", request.getEventId());
          ResumeToken token = ResumeToken.parseToken(request.getResumeToken());
          return addWatcher(request.getEventId(), token, caller, output);
        });
  }

  /** Serves or refuses a stream of the change feed. The event loop of {@code output} calls it. */
  public void streamLog(ReadLogRequest request, Caller caller, StreamOutput output) {
    startStream(
        caller.admitOperation(Request.OperationCase.READ_LOG),
        output,
        () -> addLogFollower(FeedTranslator.validateRequest(request), caller, output));
  }

  /** {@code start} returns null, or the limit that the stream would exceed. */
  private void startStream(
      Response.@Nullable Builder refusal, StreamOutput output, Supplier<@Nullable String> start) {
    if (refusal != null) {
      output.endStream(refusal.build());
      return;
    }
    String exceededLimit;
    try {
      exceededLimit = start.get();
    } catch (IllegalArgumentException invalid) {
      output.endStream(Responses.createInvalid(invalid).build());
      return;
    }
    if (exceededLimit != null) {
      failures.recordOverload();
      output.endStream(
          Responses.createUnknown(
                  Responses.OVERLOADED, "this server already serves " + exceededLimit)
              .build());
    }
  }

  private synchronized @Nullable String addWatcher(
      String eventId, ResumeToken token, Caller caller, StreamOutput output) {
    if (watcherCount == maxStreamCount) {
      return maxStreamCount + " seat streams";
    }
    SeatTopic topic = (SeatTopic) topics.get(eventId);
    if (topic == null) {
      if (topics.size() - (topics.containsKey(LOG_KEY) ? 1 : 0) == MAX_WATCHED_EVENTS) {
        return "the seat streams of " + MAX_WATCHED_EVENTS + " events";
      }
      topic = new SeatTopic(seatBudget, failures::recordTimeout);
      topic.subscription = source.followSeats(eventId, token.index(), topic);
      topics.put(eventId, topic);
    }
    watcherCount++;
    topic.addFollower(new SeatWatcher(topic, joinTopic(eventId, topic, caller, output), token));
    return null;
  }

  private synchronized @Nullable String addLogFollower(
      ReadLogRequest request, Caller caller, StreamOutput output) {
    if (logFollowerCount == maxStreamCount) {
      return maxStreamCount + " feed streams";
    }
    LogTopic topic = (LogTopic) topics.get(LOG_KEY);
    if (topic == null) {
      topic =
          new LogTopic(
              network.getMemoryLimitBytes() / CLIENT_MEMORY_LOG_DIVISOR, failures::recordTimeout);
      topic.subscription = source.followLog(topic);
      topics.put(LOG_KEY, topic);
    }
    logFollowerCount++;
    topic.addFollower(
        new LogFollower(topic, joinTopic(LOG_KEY, topic, caller, output), source, request));
    return null;
  }

  private Follower.Context joinTopic(String key, Topic topic, Caller caller, StreamOutput output) {
    topic.followerCount++;
    requestedBarrierNumber = startedBarrierNumber + 1;
    topic.requestedBarrierNumber = requestedBarrierNumber;
    if (thread == null) {
      thread = Thread.ofPlatform().name("sunlog-stream").daemon().start(new Publisher());
    }
    LockSupport.unpark(thread);
    DeliveryLoop loop =
        loops.computeIfAbsent(
            network.getCurrentEventLoop(),
            eventLoop ->
                new DeliveryLoop(
                    (EventExecutor) eventLoop,
                    network.getCurrentAfterPollExecutor(),
                    network::hasRequestLoad));
    return new Follower.Context(
        output, caller, loop, requestedBarrierNumber, () -> leaveTopic(key, topic));
  }

  private synchronized void leaveTopic(String key, Topic topic) {
    topic.followerCount--;
    if (key.equals(LOG_KEY)) {
      logFollowerCount--;
    } else {
      watcherCount--;
    }
  }

  /** Removes the topics that have ended or have no follower, and returns the others. */
  private List<Topic> collectTopics() {
    List<Topic> ended = new ArrayList<>();
    List<Topic> remaining = new ArrayList<>();
    synchronized (this) {
      for (Iterator<Topic> each = topics.values().iterator(); each.hasNext(); ) {
        Topic topic = each.next();
        if (topic.followerCount == 0 || topic.getFailure() != null) {
          each.remove();
          ended.add(topic);
        } else {
          remaining.add(topic);
        }
      }
      if (remaining.isEmpty()) {
        thread = null;
      }
    }
    for (Topic topic : ended) {
      topic.subscription.cancel();
      topic.releaseResources();
      topic.wakeFollowers(0);
    }
    return remaining;
  }

  /** Returns the number of a barrier to start now, or 0 if it is neither due nor requested. */
  private synchronized long claimBarrier(boolean due, boolean servesRequests) {
    return due || (servesRequests && requestedBarrierNumber > startedBarrierNumber)
        ? ++startedBarrierNumber
        : 0;
  }

  private synchronized long computeIntervalNanos() {
    return Math.min(
        MAX_INTERVAL_NANOS, INTERVAL_NANOS_PER_STREAM * (watcherCount + logFollowerCount));
  }

  /** The state of the hub's thread. */
  private final class Publisher implements Runnable {
    private Topic.Confirmation confirmation = Topic.Confirmation.NONE;
    private @Nullable CompletableFuture<Response> pendingBarrier;
    private long barrierNumber;
    private long barrierEndNanos = System.nanoTime();
    private long publishNanos = barrierEndNanos - MAX_INTERVAL_NANOS;
    private int refusalCount;

    @Override
    public void run() {
      for (List<Topic> open = collectTopics(); !open.isEmpty(); open = collectTopics()) {
        long nowNanos = System.nanoTime();
        finishBarrier(open, nowNanos);
        startBarrier(nowNanos);
        long intervalNanos = computeIntervalNanos();
        long delayNanos =
            publishNanos + intervalNanos / FollowerGroup.PUBLICATIONS_PER_ROTATION - nowNanos;
        if (delayNanos <= 0) {
          publishNanos = nowNanos;
          open.forEach(topic -> publishTopic(topic, intervalNanos, nowNanos));
        }
        LockSupport.parkNanos(
            delayNanos <= 0 ? POLL_INTERVAL_NANOS : Math.min(delayNanos, POLL_INTERVAL_NANOS));
      }
    }

    private void publishTopic(Topic topic, long intervalNanos, long nowNanos) {
      try {
        if (topic.publishUpdates(confirmation, nowNanos)) {
          topic.wakeFollowers(intervalNanos);
        }
      } catch (RuntimeException | Error failure) {
        LOGGER.error("Ending the streams of a topic that cannot be published", failure);
        topic.abortStreams(
            Responses.createUnknown(Responses.OVERLOADED, "the stream has failed; reconnect")
                .build());
      }
    }

    private void startBarrier(long nowNanos) {
      if (pendingBarrier != null) {
        return;
      }
      barrierNumber =
          claimBarrier(nowNanos - barrierEndNanos >= BARRIER_INTERVAL_NANOS, refusalCount == 0);
      if (barrierNumber > 0) {
        Thread publisher = Thread.currentThread();
        pendingBarrier = source.submitBarrier();
        var _ = pendingBarrier.thenRun(() -> LockSupport.unpark(publisher));
      }
    }

    private void finishBarrier(List<Topic> open, long nowNanos) {
      if (pendingBarrier == null || !pendingBarrier.isDone()) {
        return;
      }
      Response barrier = pendingBarrier.join();
      pendingBarrier = null;
      barrierEndNanos = nowNanos;
      if (barrier.getOutcome() == Outcome.OUTCOME_OK) {
        refusalCount = 0;
        confirmation = new Topic.Confirmation(barrierNumber, barrier.getIndex(), nowNanos);
      } else if (!barrier.getReason().equals(Responses.OVERLOADED)
          || ++refusalCount > MAX_REFUSAL_COUNT) {
        refusalCount = 0;
        open.forEach(topic -> topic.abortStreams(barrier));
      }
    }
  }
}
