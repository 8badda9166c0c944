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
 * the next index on another replica; it never skips or repeats an entry. Not thread-safe.
 */
public final class ChangeFeed implements AutoCloseable {
  private record Subscription(Endpoint endpoint, PageSource source) {}

  private static final long HEALTH_CHECK_INTERVAL_NANOS = MILLISECONDS.toNanos(100);

  /** How long a subscription may make no progress while the next index is known to be committed. */
  private static final long STALL_TIMEOUT_NANOS = MILLISECONDS.toNanos(5_000);

  private final SunlogClient client;
  private final ReadLogRequest request;

  /** The replicas that failed since the last progress. */
  private final Set<Endpoint> failedEndpoints = new HashSet<>();

  /** The replicas that no longer have {@link #nextIndex}. */
  private final Set<Endpoint> compactedEndpoints = new HashSet<>();

  private @Nullable Response compactedResponse;
  private long firstCompactedNanos;
  private @Nullable Subscription subscription;
  private long stallStartNanos;
  private long nextIndex;
  private boolean closed;

  ChangeFeed(SunlogClient client, ReadLogRequest request) {
    this.client = client;
    this.request = request;
    this.nextIndex = request.getFrom();
  }

  /** Returns the index at which a new feed continues this one. */
  public long getNextIndex() {
    return nextIndex;
  }

  /**
   * Returns the next entries, or an empty list if none arrives within {@code timeout}.
   *
   * @throws SunlogException with reason {@code log_compacted} if no replica has the next index,
   *     {@code log_gap} if a replica skipped an entry, or another if the request is invalid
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
    } while (deadlineNanos - System.nanoTime() > 0);
    return List.of();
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
    if (response != null && response.getOutcome() != Outcome.OUTCOME_OK) {
      abandonSubscription();
      recordRefusal(current.endpoint(), response);
      return List.of();
    }
    if (response != null && acceptPage(current.endpoint(), response.getLogPage())) {
      return response.getLogPage().getEntriesList();
    }
    if (isStalled(current.endpoint())) {
      abandonSubscription();
    }
    return List.of();
  }

  private @Nullable Subscription openSubscription() {
    boolean anyReplicaMayHaveIndex = false;
    for (ReplicaView view : client.getReachableReplicas()) {
      Endpoint endpoint = view.endpoint();
      if (compactedEndpoints.contains(endpoint)) {
        continue;
      }
      anyReplicaMayHaveIndex = true;
      if (!failedEndpoints.contains(endpoint)) {
        ReadLogRequest resumed = request.toBuilder().setFrom(nextIndex).build();
        subscription = new Subscription(endpoint, client.openPageSource(endpoint, resumed));
        stallStartNanos = System.nanoTime();
        return subscription;
      }
    }
    // An unreachable replica may still have the index, so it gets the client timeout to return.
    if (compactedResponse != null
        && !anyReplicaMayHaveIndex
        && (compactedEndpoints.size() == client.getEndpoints().size()
            || System.nanoTime() - firstCompactedNanos >= client.getTimeout().toNanos())) {
      throw new SunlogException(compactedResponse);
    }
    return null;
  }

  private void recordRefusal(Endpoint endpoint, Response response) {
    if (response.getReason().equals("log_compacted")) {
      if (compactedResponse == null) {
        firstCompactedNanos = System.nanoTime();
      }
      compactedResponse = response;
      compactedEndpoints.add(endpoint);
    } else if (!RetryPolicy.isRetryable(response)) {
      throw new SunlogException(response);
    }
  }

  /** Checks that {@code page} continues the feed, and returns whether it advances it. */
  private boolean acceptPage(Endpoint endpoint, LogPage page) {
    boolean filtered = !request.getEvent().isEmpty();
    long expectedIndex = nextIndex;
    for (LogEntry entry : page.getEntriesList()) {
      requireIndex(endpoint, entry.getIndex(), expectedIndex, filtered);
      expectedIndex = entry.getIndex() + 1;
    }
    requireIndex(endpoint, page.getNextIndex(), expectedIndex, filtered);
    if (page.getNextIndex() == nextIndex) {
      return false;
    }
    nextIndex = page.getNextIndex();
    stallStartNanos = System.nanoTime();
    failedEndpoints.clear();
    compactedEndpoints.clear();
    compactedResponse = null;
    return true;
  }

  private void requireIndex(Endpoint endpoint, long index, long expectedIndex, boolean filtered) {
    boolean maySkip = filtered || expectedIndex == 0;
    if (index < expectedIndex || (index > expectedIndex && !maySkip)) {
      abandonSubscription();
      String message = endpoint + " sent index " + index + "; expected " + expectedIndex;
      throw new SunlogException(Responses.createUnknown("log_gap", message));
    }
  }

  private boolean isStalled(Endpoint endpoint) {
    List<ReplicaView> views = client.getReachableReplicas();
    if (views.stream().noneMatch(view -> view.endpoint().equals(endpoint))) {
      return !views.isEmpty();
    }
    if (views.stream().noneMatch(view -> view.status().getCommitIndex() >= nextIndex)) {
      stallStartNanos = System.nanoTime();
    }
    return System.nanoTime() - stallStartNanos >= STALL_TIMEOUT_NANOS;
  }

  private void abandonSubscription() {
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
