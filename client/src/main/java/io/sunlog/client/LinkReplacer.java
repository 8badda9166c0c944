package io.sunlog.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.sunlog.api.v1.ReplicaStatus;
import org.jspecify.annotations.Nullable;

/**
 * Searches an endpoint for a ready replica while one of its links leads to a replica that is not
 * ready. Behind a TCP load balancer, each connection may reach another one. The old link keeps its
 * attempts until a better one is known, so an election moves none. Owned by the event loop.
 */
final class LinkReplacer {
  /** Longer than a fast election. */
  private static final long NOT_READY_TIMEOUT_NANOS = MILLISECONDS.toNanos(1_000);

  private static final long MIN_INTERVAL_NANOS = MILLISECONDS.toNanos(200);

  /** The interval doubles up to this, while new connections find no ready replica. */
  private static final long MAX_INTERVAL_NANOS = MILLISECONDS.toNanos(2_000);

  private final Dispatcher dispatcher;
  private final Gateway gateway;
  private @Nullable Link candidate;
  private long intervalNanos = MIN_INTERVAL_NANOS;
  private long lastSearchNanos;

  LinkReplacer(Dispatcher dispatcher, Gateway gateway) {
    this.dispatcher = dispatcher;
    this.gateway = gateway;
  }

  /** Call it at each tick. It may replace an element of {@code links}. */
  void checkLinks(@Nullable Link[] links, long nowNanos) {
    for (int index = 0; index < links.length; index++) {
      Link link = links[index];
      if (link != null && link.isNotReadySince(nowNanos - NOT_READY_TIMEOUT_NANOS)) {
        searchReplacement(index, link, nowNanos);
        return;
      }
    }
    close();
    intervalNanos = MIN_INTERVAL_NANOS;
    lastSearchNanos = nowNanos - MIN_INTERVAL_NANOS;
  }

  void close() {
    if (candidate != null) {
      candidate.close();
      candidate = null;
    }
  }

  private void searchReplacement(int index, Link link, long nowNanos) {
    Link probed = candidate;
    if (probed == null) {
      if (nowNanos - lastSearchNanos >= intervalNanos) {
        lastSearchNanos = nowNanos;
        candidate = new Link(dispatcher, gateway);
        candidate.sendCandidateProbe();
      }
      return;
    }
    ReplicaStatus status = probed.getLastStatus();
    ReplicaStatus oldStatus = link.getLastStatus();
    if (status != null
        && status.getReady()
        && !probed.isClosed()
        && (oldStatus == null || !oldStatus.getId().equals(status.getId()))) {
      candidate = null;
      intervalNanos = MIN_INTERVAL_NANOS;
      gateway.replaceLink(index, probed);
    } else if (status != null
        || probed.isClosed()
        || nowNanos - lastSearchNanos >= MAX_INTERVAL_NANOS) {
      close();
      intervalNanos = Math.min(2 * intervalNanos, MAX_INTERVAL_NANOS);
    }
  }
}
