package io.sunlog.bench.monitor;

import io.sunlog.api.v1.ReplicaStatus;
import io.sunlog.client.Admin;
import io.sunlog.client.ClientOptions;
import io.sunlog.client.Endpoint;
import io.sunlog.client.Result;
import io.sunlog.client.SunlogClient;
import io.sunlog.client.Transport;
import io.sunlog.client.security.Credentials;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Polls the status of every replica, over connections that bypass the relay. Thread-safe. */
public final class StatusMonitor implements AutoCloseable {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
  private static final Duration LEADER_POLL_INTERVAL = Duration.ofMillis(10);
  private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(1);
  private static final int CLOCK_SAMPLE_COUNT = 8;
  private static final String LEADER_ROLE = "leader";

  private final SunlogClient client;
  private final @Nullable Credentials credentials;
  private final List<ReplicaProbe> probes;
  private final List<Consumer<ReplicaStatus>> listeners = new CopyOnWriteArrayList<>();
  private final AtomicInteger waiterCount = new AtomicInteger();
  private volatile boolean closed;

  private StatusMonitor(
      List<String> addresses, Transport transport, @Nullable Credentials credentials) {
    this.credentials = credentials;
    client =
        SunlogClient.connect(
            new ClientOptions(addresses)
                .setTransport(transport)
                .setCredentials(credentials)
                .setTimeout(STATUS_TIMEOUT));
    probes = client.getEndpoints().stream().map(ReplicaProbe::new).toList();
  }

  public static StatusMonitor start(
      List<String> addresses, Transport transport, @Nullable Credentials credentials) {
    StatusMonitor monitor = new StatusMonitor(addresses, transport, credentials);
    Thread.ofPlatform().daemon().name("status-monitor").start(monitor::pollReplicas);
    return monitor;
  }

  public static boolean isLeader(ReplicaStatus status) {
    return status.getRole().equals(LEADER_ROLE);
  }

  public Admin getAdmin() {
    return client.getAdmin();
  }

  /** Adds a listener that must not block. */
  public void addListener(Consumer<ReplicaStatus> listener) {
    listeners.add(listener);
  }

  /** Returns the status of the responsive replica that leads with the most recent log. */
  public Optional<ReplicaStatus> findLeaderStatus() {
    return getStatuses().stream()
        .filter(StatusMonitor::isLeader)
        .max(
            Comparator.comparingLong(ReplicaStatus::getTerm)
                .thenComparingLong(ReplicaStatus::getLastIndex));
  }

  /**
   * Waits for a status for which {@code matcher} returns a value. Meanwhile the leader is polled
   * every 10 ms.
   */
  public <T> Optional<T> awaitMatch(Function<ReplicaStatus, Optional<T>> matcher, Duration timeout)
      throws InterruptedException {
    BlockingQueue<T> firstMatch = new ArrayBlockingQueue<>(1);
    Consumer<ReplicaStatus> listener = status -> matcher.apply(status).ifPresent(firstMatch::offer);
    listeners.add(listener);
    waiterCount.incrementAndGet();
    try {
      return Optional.ofNullable(firstMatch.poll(timeout.toNanos(), TimeUnit.NANOSECONDS));
    } finally {
      waiterCount.decrementAndGet();
      listeners.remove(listener);
    }
  }

  /** Waits until a replica leads and returns its status. */
  public ReplicaStatus awaitLeader(Duration timeout) throws IOException, InterruptedException {
    return awaitMatch(status -> Optional.of(status).filter(StatusMonitor::isLeader), timeout)
        .orElseThrow(
            () ->
                new IOException(
                    "no replica was the leader within %d s: %s"
                        .formatted(timeout.toSeconds(), describeReplicas())));
  }

  /** Waits until every replica has answered, and returns the statuses in address order. */
  public List<ReplicaStatus> awaitAllStatuses(Duration timeout)
      throws IOException, InterruptedException {
    return awaitMatch(
            _ -> Optional.of(getStatuses()).filter(all -> all.size() == probes.size()), timeout)
        .orElseThrow(
            () ->
                new IOException(
                    "not every replica answered within %d s: %s"
                        .formatted(timeout.toSeconds(), describeReplicas())));
  }

  /**
   * Waits until every replica has applied {@code index}. They need not stop there, because holds go
   * on expiring.
   */
  public void awaitAppliedIndex(long index, Duration timeout)
      throws IOException, InterruptedException {
    Optional<Long> appliedCount =
        awaitMatch(
            _ ->
                Optional.of(
                        getStatuses().stream()
                            .filter(status -> status.getAppliedIndex() >= index)
                            .count())
                    .filter(count -> count == probes.size()),
            timeout);
    if (appliedCount.isEmpty()) {
      throw new IOException(
          "not every replica applied index %d within %d s: %s"
              .formatted(index, timeout.toSeconds(), describeReplicas()));
    }
  }

  @Override
  public void close() {
    closed = true;
    client.close();
  }

  /** Compares the wall clock with a replica's, by the fastest of several status requests. */
  public Optional<ClockOffset> measureClockOffset(String replicaId) {
    List<ClockOffset> samples = new ArrayList<>();
    findEndpoint(replicaId)
        .ifPresent(
            endpoint -> {
              for (int sample = 0; sample < CLOCK_SAMPLE_COUNT; sample++) {
                long sentMicros = ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
                if (client.getAdmin().getStatus(endpoint).join()
                    instanceof Result.Ok<ReplicaStatus> ok) {
                  long roundTripMicros =
                      ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now()) - sentMicros;
                  long offsetMicros =
                      sentMicros + roundTripMicros / 2 - ok.value().getWallClockMicros();
                  samples.add(new ClockOffset(replicaId, offsetMicros, roundTripMicros));
                }
              }
            });
    return samples.stream().min(Comparator.comparingLong(ClockOffset::roundTripMicros));
  }

  private Optional<Endpoint> findEndpoint(String replicaId) {
    for (ReplicaProbe probe : probes) {
      ReplicaStatus status = probe.status;
      if (status != null && status.getId().equals(replicaId)) {
        return Optional.of(probe.endpoint);
      }
    }
    return Optional.empty();
  }

  /** Asks {@code leaderId} itself for a move, as a baseline requires, and ignores the answer. */
  public void requestLeaderMove(String leaderId, String targetId) {
    findEndpoint(leaderId)
        .ifPresent(
            endpoint -> {
              SunlogClient leader =
                  SunlogClient.connect(
                      new ClientOptions(List.of(endpoint.toString())).setCredentials(credentials));
              var _ = leader.getAdmin().moveLeader(targetId).thenRunAsync(leader::close);
            });
  }

  /** Returns the latest status of each replica that answers. */
  public List<ReplicaStatus> getStatuses() {
    return probes.stream().map(probe -> probe.status).filter(Objects::nonNull).toList();
  }

  private String describeReplicas() {
    return probes.stream()
        .map(
            probe -> {
              ReplicaStatus status = probe.status;
              return status == null
                  ? probe.endpoint + " does not answer"
                  : "%s is %s at index %d"
                      .formatted(status.getId(), status.getRole(), status.getAppliedIndex());
            })
        .collect(Collectors.joining(", "));
  }

  private void pollReplicas() {
    long ticksPerPoll = POLL_INTERVAL.dividedBy(LEADER_POLL_INTERVAL);
    for (long tick = 0; !closed; tick++) {
      for (ReplicaProbe probe : probes) {
        ReplicaStatus status = probe.status;
        boolean urgent = waiterCount.get() > 0 && status != null && isLeader(status);
        if (urgent || tick % ticksPerPoll == 0) {
          probe.requestStatus();
        }
      }
      LockSupport.parkNanos(LEADER_POLL_INTERVAL.toNanos());
    }
  }

  /** One replica's latest status, which is null if the latest request failed. */
  private final class ReplicaProbe {
    private final Endpoint endpoint;
    private final AtomicBoolean requestPending = new AtomicBoolean();
    private volatile @Nullable ReplicaStatus status;

    ReplicaProbe(Endpoint endpoint) {
      this.endpoint = endpoint;
    }

    void requestStatus() {
      if (requestPending.compareAndSet(false, true)) {
        var _ = client.getAdmin().getCachedStatus(endpoint).thenAccept(this::recordResult);
      }
    }

    private void recordResult(Result<ReplicaStatus> result) {
      ReplicaStatus answer = result instanceof Result.Ok<ReplicaStatus> ok ? ok.value() : null;
      status = answer;
      requestPending.set(false);
      if (answer != null) {
        listeners.forEach(listener -> listener.accept(answer));
      }
    }
  }
}
