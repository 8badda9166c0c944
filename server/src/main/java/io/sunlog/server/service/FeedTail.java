package io.sunlog.server.service;

import com.google.common.collect.Sets;
import io.sunlog.core.model.log.AppliedEntry;
import io.sunlog.inventory.Command;
import io.sunlog.node.FeedPage;
import io.sunlog.node.FeedUnavailableException;
import io.sunlog.node.SunlogNode;
import io.sunlog.server.stream.StreamSource;
import io.sunlog.server.translation.FeedTranslator;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads the end of the change feed for all streams, and decodes each entry once. Its thread runs
 * while there are subscribers. It is never interrupted, which would close the feed's file channel.
 */
final class FeedTail {
  private static final Logger LOGGER = LoggerFactory.getLogger(FeedTail.class);
  private static final int MAX_READ_COUNT = 4096;
  private static final int MAX_READ_BYTES = 1 << 20;
  private static final long IDLE_POLL_NANOS = Duration.ofMillis(250).toNanos();

  private final SunlogNode node;
  private final Set<Subscriber> subscribers = new LinkedHashSet<>();
  private volatile @Nullable Thread thread;
  private volatile boolean closed;

  /** Only the tail's thread calls it. */
  interface Subscriber {
    /** Returns the only event whose entries it needs, or an empty string for all entries. */
    String getEventId();

    /** Starts or continues after {@code index}. The entries up to it are not passed. */
    void skipTo(long index);

    /** {@code command} is null unless {@code entry} has executed one. */
    void acceptEntry(AppliedEntry entry, @Nullable Command command);

    /** Follows the entries up to {@code index}, which may be none, and each {@link #wakeThread}. */
    void finishBatch(long index);
  }

  FeedTail(SunlogNode node) {
    this.node = node;
  }

  synchronized StreamSource.Subscription addSubscriber(Subscriber subscriber) {
    subscribers.add(subscriber);
    if (thread == null) {
      thread = Thread.ofPlatform().name("sunlog-feed-tail").daemon().start(new Reader());
    }
    wakeThread();
    return () -> removeSubscriber(subscriber);
  }

  /** Any thread may call it. */
  void wakeThread() {
    LockSupport.unpark(thread);
  }

  void close() {
    closed = true;
    wakeThread();
  }

  private synchronized void removeSubscriber(Subscriber subscriber) {
    subscribers.remove(subscriber);
  }

  /** The calling thread must end if the result is empty. */
  private synchronized Set<Subscriber> copySubscribers() {
    if (subscribers.isEmpty() || closed) {
      thread = null;
      return Set.of();
    }
    return new HashSet<>(subscribers);
  }

  private final class Reader implements Runnable {
    private Set<Subscriber> current = Set.of();
    private Map<String, List<Subscriber>> subscribersByEvent = Map.of();
    private long lastIndex = node.getLastFeedIndex();
    private boolean failing;

    @Override
    public void run() {
      LongConsumer feedListener = _ -> wakeThread();
      node.addFeedListener(feedListener);
      while (updateSubscribers()) {
        boolean advanced = false;
        try {
          advanced = readBatch();
          current.forEach(subscriber -> subscriber.finishBatch(lastIndex));
        } catch (IOException | RuntimeException | Error failure) {
          recordFailure(failure);
          // Watchers continue from a snapshot, and feed followers get the error from their reads.
          skipTo(Math.max(lastIndex, node.getLastFeedIndex()));
        }
        if (!advanced || lastIndex >= node.getLastFeedIndex()) {
          LockSupport.parkNanos(IDLE_POLL_NANOS);
        }
      }
      node.removeFeedListener(feedListener);
    }

    private boolean updateSubscribers() {
      Set<Subscriber> latest = copySubscribers();
      if (!latest.equals(current)) {
        if (Collections.disjoint(latest, current)) {
          lastIndex = node.getLastFeedIndex();
        }
        Sets.difference(latest, current).forEach(added -> added.skipTo(lastIndex));
        current = latest;
        subscribersByEvent = latest.stream().collect(Collectors.groupingBy(Subscriber::getEventId));
      }
      return !latest.isEmpty();
    }

    private boolean readBatch() throws IOException {
      if (lastIndex >= node.getLastFeedIndex()) {
        return false;
      }
      FeedPage page = node.readFeed(lastIndex + 1, MAX_READ_COUNT, MAX_READ_BYTES);
      if (page.firstIndex() > lastIndex + 1) {
        skipTo(page.firstIndex() - 1);
        return true;
      }
      List<Subscriber> unfiltered = subscribersByEvent.getOrDefault("", List.of());
      for (AppliedEntry entry : page.records()) {
        Command command = FeedTranslator.findCommand(entry);
        for (Subscriber subscriber : unfiltered) {
          subscriber.acceptEntry(entry, command);
        }
        for (String eventId : command == null ? List.<String>of() : command.listEventIds()) {
          for (Subscriber subscriber : subscribersByEvent.getOrDefault(eventId, List.of())) {
            subscriber.acceptEntry(entry, command);
          }
        }
        lastIndex = entry.entry().getIndex();
      }
      failing = false;
      return !page.records().isEmpty();
    }

    private void skipTo(long index) {
      lastIndex = index;
      current.forEach(subscriber -> subscriber.skipTo(index));
    }

    private void recordFailure(Throwable failure) {
      if (!failing && !closed && !(failure instanceof FeedUnavailableException)) {
        LOGGER.error("Cannot follow the change feed after index {}", lastIndex, failure);
      }
      failing = true;
    }
  }
}
