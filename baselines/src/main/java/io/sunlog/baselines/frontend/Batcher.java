package io.sunlog.baselines.frontend;

import com.google.common.collect.Lists;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Collects items from any thread, and passes them on in batches on an event loop. The front end's
 * limit on pending requests bounds it.
 */
public final class Batcher<T> {
  private final EventLoops loops;
  private final long delayNanos;
  private final int maxBatchSize;
  private final Consumer<List<T>> consumer;
  private List<T> items = new ArrayList<>();

  /** With a {@code delay} of zero, a batch has what arrived in one iteration of the event loop. */
  public Batcher(EventLoops loops, Duration delay, int maxBatchSize, Consumer<List<T>> consumer) {
    this.loops = loops;
    this.delayNanos = delay.toNanos();
    this.maxBatchSize = maxBatchSize;
    this.consumer = consumer;
  }

  public void addItem(T item) {
    synchronized (this) {
      items.add(item);
      if (items.size() > 1) {
        return;
      }
    }
    if (delayNanos == 0) {
      loops.selectLoop().execute(this::flushItems);
    } else {
      var _ = loops.selectLoop().schedule(this::flushItems, delayNanos, TimeUnit.NANOSECONDS);
    }
  }

  private void flushItems() {
    List<T> flushed;
    synchronized (this) {
      flushed = items;
      items = new ArrayList<>();
    }
    Lists.partition(flushed, maxBatchSize).forEach(consumer);
  }
}
