package io.sunlog.server.stream;

import io.sunlog.api.v1.Response;
import io.sunlog.server.translation.Responses;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * One subscription and its followers. The source's thread adds to it, the hub's thread publishes
 * the additions at intervals, and the event loops read only what is published.
 */
abstract class Topic implements StreamSource.Listener {
  private static final Duration CATCH_UP_TIMEOUT = Duration.ofSeconds(5);

  /** The source of a busy event advances within this time, and so is never asked for its index. */
  private static final Duration INDEX_REQUEST_INTERVAL = Duration.ofMillis(250);

  private final Map<DeliveryLoop, FollowerGroup> groups = new ConcurrentHashMap<>();
  private final Set<StreamMessage.Encoding> encodings = ConcurrentHashMap.newKeySet();
  private final Runnable timeoutRecorder;
  private volatile @Nullable Response publishedFailure;
  private @Nullable Response failure;
  private Confirmation awaited = Confirmation.NONE;
  private Confirmation reached = Confirmation.NONE;
  private long latestBarrierNumber;
  private long lastSourceIndex = -1;

  /** When the source last advanced, or was asked for its index. */
  private long sourceContactNanos;

  // The hub's lock guards these.
  StreamSource.Subscription subscription = () -> {};
  int followerCount;

  /** The barrier that the newest follower waits for. */
  volatile long requestedBarrierNumber;

  /** A barrier that completed at {@code timeNanos}, with {@code index}. */
  record Confirmation(long barrierNumber, long index, long timeNanos) {
    static final Confirmation NONE = new Confirmation(0, 0, 0);
  }

  Topic(Runnable timeoutRecorder) {
    this.timeoutRecorder = timeoutRecorder;
  }

  /** Returns the index up to which the source has delivered, or -1 before its first call. */
  abstract long getSourceIndex();

  /**
   * Publishes what the source has added, and returns whether the followers have anything new.
   *
   * @param reached the last barrier that {@link #getSourceIndex} has reached
   * @param awaited a later barrier, or else {@code reached}
   */
  abstract boolean publishView(Confirmation reached, Confirmation awaited, long nowNanos);

  /** Releases what the topic holds of a shared budget. */
  void releaseResources() {}

  @Override
  public final synchronized void endStreams(Response response) {
    if (failure == null) {
      failure = response;
    }
  }

  /** Publishes {@code response} as the last one, without the pending additions. */
  final synchronized void abortStreams(Response response) {
    failure = response;
    publishedFailure = response;
  }

  /** Returns the last response of all streams, or null while they continue. */
  final @Nullable Response getFailure() {
    return publishedFailure;
  }

  /** Runs on the event loop of {@code follower}. */
  final void addFollower(Follower follower) {
    encodings.add(follower.output.getEncoding());
    groups.computeIfAbsent(follower.loop, FollowerGroup::new).addFollower(follower);
  }

  /** Encodes {@code message} on the calling thread, so that no event loop has to. */
  final StreamMessage encodeMessage(StreamMessage message) {
    encodings.forEach(message::getBytes);
    return message;
  }

  /**
   * Publishes the additions and the {@code latest} barrier, and returns whether the followers may
   * have anything to send. Only the hub's thread calls it.
   */
  final synchronized boolean publishUpdates(Confirmation latest, long nowNanos) {
    long sourceIndex = getSourceIndex();
    if (sourceIndex >= awaited.index()) {
      reached = sourceIndex >= latest.index() ? latest : awaited;
      awaited = latest;
    } else if (awaited.barrierNumber() == 0) {
      awaited = latest;
    } else if (failure == null && nowNanos - awaited.timeNanos() > CATCH_UP_TIMEOUT.toNanos()) {
      timeoutRecorder.run();
      failure =
          Responses.createUnknown(
                  Responses.TIMEOUT,
                  "this replica's feed has not reached index %d; try another replica"
                      .formatted(awaited.index()))
              .build();
    }
    if (sourceIndex != lastSourceIndex) {
      lastSourceIndex = sourceIndex;
      sourceContactNanos = nowNanos;
    } else if (sourceIndex >= 0
        && sourceIndex < latest.index()
        && requestedBarrierNumber > reached.barrierNumber()
        && nowNanos - sourceContactNanos >= INDEX_REQUEST_INTERVAL.toNanos()) {
      sourceContactNanos = nowNanos;
      subscription.requestIndex();
    }
    boolean changed = sourceIndex >= 0 && publishView(reached, awaited, nowNanos);
    publishedFailure = failure;
    // A heartbeat for the reached barrier can become due while the source is silent.
    boolean hasNewBarrier = latest.barrierNumber() != latestBarrierNumber;
    latestBarrierNumber = latest.barrierNumber();
    return changed || hasNewBarrier;
  }

  final void wakeFollowers(long rotationNanos) {
    groups.values().forEach(group -> group.wakeFollowers(rotationNanos));
  }
}
