package io.sunlog.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.sunlog.api.v1.LogEntry;
import io.sunlog.api.v1.LogPage;
import io.sunlog.api.v1.Outcome;
import io.sunlog.api.v1.ReadLogRequest;
import io.sunlog.api.v1.Response;
import io.sunlog.client.transport.Responses;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The committed log in order, from the nearest replica that has it. After a failure it continues at
 * the next index on another replica; it never skips or repeats an entry. It throws if no replica
 * serves it, so that an outage differs from an idle log. Not thread-safe.
 */
public final class ChangeFeed implements AutoCloseable {
  /** The reason of the {@link SunlogException} that reports an outage. */
  public static final String FEED_UNAVAILABLE = "feed_unavailable";

  private record Subscription(Endpoint endpoint, PageSource source) {}

  private static final String NO_REACHABLE_REPLICA = "no replica is reachable";
  private static final long HEALTH_CHECK_INTERVAL_NANOS = MILLISECONDS.toNanos(100);

  /** How long a replica may send no page. A current one sends a page about every second. */
  private static final Duration STALL_TIMEOUT = Duration.ofSeconds(5);

  private final SunlogClient client;
  private final ReadLogRequest request;
  private final StreamRefusals refusals;
  private final long stallTimeoutNanos;

  /** Expires when the subscription's replica sends no page. */
  private final OutageTimer stallTimer;

  /** Expires when no replica sends a page. */
  private final OutageTimer outageTimer;

  /** The replicas that failed since the last progress. */
  private final Set<Endpoint> failedEndpoints = new HashSet<>();

  private @Nullable Subscription subscription;
  private long lastPageNanos;

  /** A commit index that the replica's status had at {@link #sampleNanos}. */
  private long sampledCommitIndex = -1;

  private long sampleNanos;

  /** The time of the latest such sample that the feed has passed. */
  private long passedSampleNanos;

  /** How long one page may take to arrive. It doubles on expiry, until the feed has caught up. */
  private long transferTimeoutNanos;

  private long nextIndex;
  private long truncatedBefore;
  private boolean caughtUp;
  private String lastFailure = NO_REACHABLE_REPLICA;
  private boolean closed;

  ChangeFeed(SunlogClient client, ReadLogRequest request) {
    this(client, request, STALL_TIMEOUT);
  }

  ChangeFeed(SunlogClient client, ReadLogRequest request, Duration stallTimeout) {
    this.stallTimeoutNanos = stallTimeout.toNanos();
    this.transferTimeoutNanos = stallTimeoutNanos;
    this.stallTimer = new OutageTimer(stallTimeoutNanos);
    // The minimum leaves time for one failover.
    this.outageTimer =
        new OutageTimer(Math.max(client.getTimeout().toNanos(), 2 * stallTimeoutNanos));
    this.sampleNanos = System.nanoTime() - stallTimeoutNanos;
    this.client = client;
    this.request = request;
    this.refusals = new StreamRefusals(client);
    this.nextIndex = request.getFrom();
  }

  /** Returns the index at which a new feed continues this one. */
  public long getNextIndex() {
    return nextIndex;
  }

  /**
   * Returns the first index kept if the feed was opened at index 0 and earlier entries were no
   * longer kept, and otherwise 0. It is known once {@link #getNextIndex} is positive.
   */
  public long getTruncatedBefore() {
    return truncatedBefore;
  }

  /**
   * Returns whether the last page reached the end of the log, was polled less than 5 s ago, and
   * came from a replica that has not failed since.
   */
  public boolean isCaughtUp() {
    long nowNanos = System.nanoTime();
    return caughtUp
        && nowNanos - lastPageNanos < stallTimeoutNanos
        && nowNanos - passedSampleNanos < stallTimeoutNanos;
  }

  /**
   * Returns the next entries, or an empty list if none arrives within {@code timeout}.
   *
   * @throws SunlogException with reason {@code feed_unavailable} if no replica has served the feed
   *     for the client timeout, and at least 10 s (poll again to keep waiting); {@code
   *     log_compacted} if the cluster no longer keeps the next index; {@code entries_lost} if a
   *     recovery has lost entries that this feed returned, {@code log_gap} if a replica skipped an
   *     entry; or another if the request is invalid
   */
  public List<LogEntry> pollEntries(Duration timeout) throws InterruptedException {
    client.requireBlockingAllowed();
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    do {
      if (closed || client.isClosed()) {
        throw new IllegalStateException("the change feed or its client is closed");
      }
      long waitNanos = Math.min(deadlineNanos - System.nanoTime(), HEALTH_CHECK_INTERVAL_NANOS);
      List<LogEntry> entries = pollOnce(Math.max(0, waitNanos));
      if (!entries.isEmpty()) {
        return entries;
      }
      requireAvailability();
    } while (deadlineNanos - System.nanoTime() > 0);
    return List.of();
  }

  private void requireAvailability() {
    if (outageTimer.advanceTime(System.nanoTime())) {
      String message =
          "no replica has served the change feed at index %s for %s ms; last failure: %s"
              .formatted(
                  nextIndex, NANOSECONDS.toMillis(outageTimer.getTimeoutNanos()), lastFailure);
      throw new SunlogException(Responses.createUnknown(FEED_UNAVAILABLE, message));
    }
  }

  private List<LogEntry> pollOnce(long waitNanos) throws InterruptedException {
    Subscription current = subscription == null ? openSubscription() : subscription;
    if (current == null) {
      client.requireAcceptedCredentials();
      NANOSECONDS.sleep(waitNanos);
      failedEndpoints.clear();
      return List.of();
    }
    Response response = current.source().pollResponse(waitNanos);
    // Queued empty pages must not hide the entries or the failure that follow them.
    for (; response != null; response = current.source().pollResponse(0)) {
      if (response.getOutcome() != Outcome.OUTCOME_OK) {
        abandonSubscription();
        recordRefusal(current.endpoint(), response);
        return List.of();
      }
      acceptPage(current.endpoint(), response);
      lastPageNanos = current.source().getResponseNanos();
      compareWithStatus(current.endpoint());
      // Only a new stream can show that the end of the log is still where this one says.
      boolean outdated =
          caughtUp
              && current.source().hasFallenBehind()
              && System.nanoTime() - lastPageNanos > stallTimeoutNanos / 2;
      if (outdated) {
        current.source().close();
        subscription = null;
      }
      if (outdated || response.getLogPage().getEntriesCount() > 0) {
        return response.getLogPage().getEntriesList();
      }
    }
    if (isStalled(current)) {
      lastFailure = current.endpoint() + " sent no page";
      abandonSubscription();
    }
    return List.of();
  }

  /** Probes use another connection, and so reveal pages that are late on the stream's. */
  private void compareWithStatus(Endpoint endpoint) {
    if (nextIndex <= sampledCommitIndex) {
      return;
    }
    long previousSampleNanos = sampleNanos;
    sampleNanos = System.nanoTime();
    for (ReplicaView view : client.getReachableReplicas()) {
      if (view.endpoint().equals(endpoint)) {
        sampledCommitIndex = view.status().getCommitIndex();
      }
    }
    passedSampleNanos = nextIndex > sampledCommitIndex ? sampleNanos : previousSampleNanos;
  }

  private @Nullable Subscription openSubscription() {
    for (ReplicaView view : client.getReachableReplicas()) {
      Endpoint endpoint = view.endpoint();
      if (!failedEndpoints.contains(endpoint)) {
        ReadLogRequest resumed = request.toBuilder().setFrom(nextIndex).build();
        subscription = new Subscription(endpoint, client.openPageSource(endpoint, resumed));
        stallTimer.resetTime();
        return subscription;
      }
    }
    return null;
  }

  private void recordRefusal(Endpoint endpoint, Response response) {
    lastFailure = endpoint + ": " + new SunlogException(response).getMessage();
    if (refusals.recordFailure(endpoint, response)) {
      throw new SunlogException(response);
    }
  }

  /**
   * Checks that {@code response} continues the feed, and resets the timers if it advances the feed
   * or confirms its end.
   */
  private void acceptPage(Endpoint endpoint, Response response) {
    LogPage page = response.getLogPage();
    boolean filtered = !request.getEvent().isEmpty() || !request.getStream().isEmpty();
    long expectedIndex = nextIndex;
    for (LogEntry entry : page.getEntriesList()) {
      if (entry.hasRecovery() && entry.getRecovery().getLastKeptIndex() + 1 == expectedIndex) {
        expectedIndex = entry.getIndex();
      }
      requireIndex(endpoint, entry.getIndex(), expectedIndex, filtered);
      expectedIndex = entry.getIndex() + 1;
    }
    requireIndex(endpoint, page.getNextIndex(), expectedIndex, filtered);
    caughtUp = page.getNextIndex() > response.getIndex();
    if (page.getNextIndex() == nextIndex && !caughtUp) {
      return;
    }
    if (caughtUp) {
      transferTimeoutNanos = stallTimeoutNanos;
    }
    nextIndex = page.getNextIndex();
    truncatedBefore = Math.max(truncatedBefore, page.getTruncatedBefore());
    stallTimer.resetTime();
    outageTimer.resetTime();
    lastFailure = NO_REACHABLE_REPLICA;
    failedEndpoints.clear();
    refusals.recordProgress();
  }

  private void requireIndex(Endpoint endpoint, long index, long expectedIndex, boolean filtered) {
    boolean maySkip = filtered || expectedIndex == 0;
    if (index < expectedIndex || (index > expectedIndex && !maySkip)) {
      abandonSubscription();
      String message = endpoint + " sent index " + index + "; expected " + expectedIndex;
      throw new SunlogException(Responses.createUnknown("log_gap", message));
    }
  }

  private boolean isStalled(Subscription current) {
    long transferNanos = current.source().getTransferNanos();
    if (transferNanos > 0) {
      // The replica serves the feed, even if its probes wait behind the page. Only another replica
      // can show whether the slow link is this replica's or the client's.
      stallTimer.resetTime();
      outageTimer.resetTime();
      if (transferNanos < transferTimeoutNanos) {
        return false;
      }
      transferTimeoutNanos *= 2;
      return true;
    }
    Endpoint endpoint = current.endpoint();
    List<ReplicaView> views = client.getReachableReplicas();
    boolean reachable = views.stream().anyMatch(view -> view.endpoint().equals(endpoint));
    return (!reachable && !views.isEmpty()) || stallTimer.advanceTime(System.nanoTime());
  }

  private void abandonSubscription() {
    caughtUp = false;
    if (subscription != null) {
      failedEndpoints.add(subscription.endpoint());
      subscription.source().close();
      subscription = null;
    }
  }

  @Override
  public void close() {
    closed = true;
    abandonSubscription();
  }
}
