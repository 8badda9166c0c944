package io.sunlog.bench.monitor;

import io.sunlog.api.FeedEntries;
import io.sunlog.api.v1.LogEntry;
import io.sunlog.api.v1.ReadLogRequest;
import io.sunlog.checker.HistoryWriter;
import io.sunlog.client.ChangeFeed;
import io.sunlog.client.ClientOptions;
import io.sunlog.client.SunlogClient;
import io.sunlog.client.SunlogException;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Copies the change feed into the history and the timeline, failing over between replicas. */
public final class FeedRecorder implements Closeable {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

  private final Timeline timeline;
  private final HistoryWriter<LogEntry> writer;
  private final Thread thread;
  private volatile Consumer<LogEntry> listener = _ -> {};
  private volatile long nextIndex;
  private volatile boolean closed;
  private volatile String outageSuffix = "";
  private volatile @Nullable Exception failure;

  private FeedRecorder(
      ClientOptions options, Timeline timeline, HistoryWriter<LogEntry> writer, long firstIndex) {
    this.timeline = timeline;
    this.writer = writer;
    this.nextIndex = firstIndex;
    this.thread =
        Thread.ofPlatform().daemon().name("feed-recorder").unstarted(() -> recordFeed(options));
  }

  public static FeedRecorder start(
      ClientOptions options, Timeline timeline, Path historyDirectory, long firstIndex)
      throws IOException {
    FeedRecorder recorder =
        new FeedRecorder(options, timeline, HistoryWriter.createFeed(historyDirectory), firstIndex);
    recorder.thread.start();
    return recorder;
  }

  /** Passes the further entries to {@code newListener} too, on the recorder's thread. */
  public void setListener(Consumer<LogEntry> newListener) {
    listener = newListener;
  }

  /** Waits until {@code index} is recorded, for as long as the feed advances in each timeout. */
  public void awaitIndex(long index, Duration progressTimeout)
      throws IOException, InterruptedException {
    long seenIndex = nextIndex;
    long progressNanoTime = System.nanoTime();
    while (true) {
      Exception cause = failure;
      if (cause != null) {
        throw new IOException("cannot record the change feed: " + cause.getMessage(), cause);
      }
      if (nextIndex > index) {
        return;
      }
      if (nextIndex > seenIndex) {
        seenIndex = nextIndex;
        progressNanoTime = System.nanoTime();
      } else if (System.nanoTime() - progressNanoTime > progressTimeout.toNanos()) {
        throw new IOException(
            "the change feed stopped before index %d of %d%s"
                .formatted(seenIndex, index, outageSuffix));
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }

  @Override
  public void close() throws IOException {
    closed = true;
    try (writer) {
      thread.join();
    } catch (InterruptedException interruption) {
      Thread.currentThread().interrupt();
      throw new IOException("interrupted while closing the change feed", interruption);
    }
  }

  private void recordFeed(ClientOptions options) {
    try (SunlogClient client = SunlogClient.connect(options);
        ChangeFeed feed =
            client.openChangeFeed(
                ReadLogRequest.newBuilder()
                    .setFrom(nextIndex)
                    .setFeedVersion(FeedEntries.LATEST_VERSION)
                    .build())) {
      while (!closed) {
        List<LogEntry> entries = pollEntries(feed);
        entries.forEach(writer::append);
        entries.forEach(listener);
        timeline.recordEntries(entries, System.nanoTime());
        nextIndex = feed.getNextIndex();
      }
    } catch (InterruptedException | RuntimeException cause) {
      failure = cause;
    }
  }

  /** A workload's faults can cause an outage. {@link #awaitIndex} reports one that does not end. */
  private List<LogEntry> pollEntries(ChangeFeed feed) throws InterruptedException {
    try {
      return feed.pollEntries(POLL_INTERVAL);
    } catch (SunlogException refusal) {
      if (!refusal.getResponse().getReason().equals(ChangeFeed.FEED_UNAVAILABLE)) {
        throw refusal;
      }
      outageSuffix = "; last outage: " + refusal.getResponse().getMessage();
      return List.of();
    }
  }
}
